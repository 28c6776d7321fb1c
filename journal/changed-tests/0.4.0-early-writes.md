# Tests that changed with early writes

| Test | Change | As strict? |
|---|---|---|
| `KNOWN` in `random.rs` | With this timing, neither of its two seeds meets K43, and no other of those 1,500 does. The list is gone | Stricter: those schedules must keep every promise. The stories still show K43 |
| The planted bugs `replica-runs-ahead` and `replica-hears-before-the-memo` | They now touch only writes through the node that is behind | Both are found by the new `nor_does_a_node_that_is_behind_get_its_own_write_back_before_that` |

No simulated peer lacks early writes. So only real daemons beside 0.3.0 take the source's own writes the old way.
