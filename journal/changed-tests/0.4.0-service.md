# The service's tests in 0.4.0

| Test | Why it changed | What replaces it |
|---|---|---|
| The simulator's judge: "has woken after a takeover, hears that, and sells on", twice, and "has served for longer" | [The rule](../two-sellers.md) counts writes, and not time | "stops, though it has sold more than its peer", and "hears a seller that has sold more, and sells on". Both allow four writes for those in flight |
| `a_seller_that_wakes_makes_way_for_a_peer_that_tells_no_seniority`, `a_woken_seller_makes_way_for_an_old_runner_that_it_hears_late`, and one half of `a_standby_that_boots_in_a_cut_hears_that_its_peer_serves_whatever_its_release` | They modelled 0.2.0's runner, beside which nothing runs | The other half stays. Installed, `beside_the_last_runner` has the real runner of 0.3.0 |
| `a_clock_that_is_set_is_no_outage` | No clock is read | Nothing |
| `only_a_sellers_question_for_this_address_tells_a_seniority` | The frame has changed | The same name, on a real interface, and the three tests of `arp.rs` |
| T26's script with a second restart | It expects the seller with the shorter run to stop | `restarts_of_its_daemon_do_not_stop_the_seller_that_has_written_more` |
| Installed: `frozen_in_a_cut`, `suspended_in_a_cut`, `frozen_in_two_cuts` | The audited reason has other words | The new words. The same node must stop |
| Installed: `simple_crash_loop`, `halt_in_a_start`, `the_peer_sets_nothing`, `stop_after_killed_runner`, `frozen_in_two_cuts` | A `service set` that takes a unit away now asks | It gets `--yes` |
| The simulator's judge: the least that a node has sold apart | A takeover's recovery does not count, and the judge cannot tell it from the sales of a start | It leaves out the writes of each start that has ended. `the_recovery_of_a_needless_takeover` is new |
| Installed: `frozen_in_a_cut` and its kin | It failed twice on a slow host. The freeze outlasted `WatchdogSec=`, and the restarted daemon made way before it wrote, so the pair was level where a divergence was awaited | Only after such a restart, a level pair is taken too. The same node must stop, and every sale is looked for |
| Installed: `lost_carrier`, which is new | In its first run the move began on time, but one wait of 120 s had to cover the takeover, a stop and a slow start | One wait for the move, and the usual one for sales |
| Installed: `package_update`, which is new | It also ran PostgreSQL's `postinst` by hand, which fails outside `dpkg` | Only `invoke-rc.d`, by which that script starts the unit |
| `a_seller_is_heard_where_frames_from_no_address_are_dropped` | A machine that has never sent a runner's question cannot be told from a proxy ([U70](../bugs/U70-proxy-arp-keeps-the-service-down.md)) | The same name. The seller asks until it has been heard, and is then as silent as before |

These came with [the count of sales](../two-sellers.md#counting-sales), and were [checked by somebody who did not write them](0.4.0-third-check.md).

| Test | Why it changed | What replaces it |
|---|---|---|
| The simulator's judge: its three comparisons of two sellers | It counted writes, by the runner's own word on a recovery, and allowed four | It counts what the tills were told. One sale against none has no allowance, and three failures do not excuse it. Writes are compared as before if neither has sold |
| The simulator's judge: `Yield` and `Abort` | Two new rules give them | Each is also allowed after 60 s without systemd, or 30 s without a disk and a link, respectively |
| The simulator's runner | The real one has changed | A seller takes its address back, a hung stop ends after 60 s, a busy mount refuses a move at once, and a guest is killed after 90 s without its daemon |
| The planted bug `service-recovery-counts` | Its test's seller has sales, which now outweigh any recovery | `a_recovery_does_not_count_where_no_till_is_seen`. The old test stays |
| The planted bug `service-busier-seller-stops` | It turned the writes round, which no longer decide there | It turns the sales round |
| `an_ipv4_client_of_an_ipv6_listener_has_its_ipv4_address` | It parsed lines of `/proc/net/tcp6`, which is not read any more | The same name, on real sockets |
| `a_process_that_computes_is_at_work` | Its code moved to `work.rs` | The same test, there |
| Installed: `virtual_machine` | Q71 | It has one more fault, a daemon that stays down |
