# Changes to the simulator's tests for the hold

| Test | Change | Why |
|---|---|---|
| `backups::copied_files_that_lack_only_the_last_sale…`, `an_old_disk_that_wins_leaves_a_trim…`, `files_that_were_moved_and_lack_nothing…` | The restored node must first refuse a write, and is then accepted. The rest is as it was | Files that are copies serve nothing alone |
| `divergence::resolve_refuses_while_the_loser_has_clients` | It counts the loser's clients straight after the decision, and not after the final reads | The node now counts connections itself, and those reads open one |
| `lying_peer::f4_a_node_that_knows_that_both_wrote…` | The forged field is two bytes later | `Standing` has two more fields before it |
| Every story and schedule | A connection that makes a request now counts as a client. `set_clients` opens idle ones | The same |
| The end of every schedule | The operator also accepts two emptied nodes, which the oracle allows only after a disk was replaced | They no longer form a blank pair by themselves |
