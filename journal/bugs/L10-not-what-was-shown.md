# L10: `accept`, `resolve` and `hold --take` act on something other than what they showed

Status: fixed
Found by: the review of fd06d48.

## How it showed

The state changed while the operator read the question. A yes to a loss of 16 blocks began a blank volume. A yes to "this node was down" cleared a loss that was never shown.
`resolve` decided a later divergence, and `hold --take` fenced a later client.

## Cause

The request named only the command, and the node decided afresh what that meant. The question of `accept` was also put together from `status`, by other rules than the node's.

## Fix

Each request carries what was shown (`api/shown.rs`), and the node compares it in the same turn in which it acts. The control socket no longer offers the requests that carried nothing.

| Command | Carries | Is refused if |
|---|---|---|
| `accept` | The node's own `Acceptance`: each loss, the writes out of reach, which volume is adopted, and a hash of the disk and the writes that this is about | Any of it differs |
| `resolve` | The divergence's name, as `fleet resolve` did already | It is another divergence, or a side has gone back, which now changes the name |
| `hold --take`, linked | The holders' names | Another client holds. The peer checks that, since the asker's list may be old |
| `hold --take`, not linked | That there was no link | There is one now |
| `hold --release`, `--unfence` | The names | There is a holder, or a fenced client, that was not named |

A client that was named and has since gone does not stop the command. With `--yes`, `accept` and `hold` start again by themselves for up to 5 s if the state is changing just then, and print each new description.

An independent tester found that the name came back once the older side was accepted. It now has a number in it that each `accept` of an old disk draws anew, and the names of the copies that were made
since the common version, which show a side that went back with its memo. `a_yes_to_a_winner_is_no_yes_to_its_older_self` fails without that.
If an operator releases that new copy while the question is still open, a side that went back with its memo has its old name again.

## Tests

- With real daemons and a terminal, in `as_shown.rs`: `a_yes_to_a_loss_starts_no_blank_volume...`, `a_yes_to_having_been_down_clears_no_loss`, `resolve_decides_no_later_divergence_than_it_showed` and
  `the_hold_is_taken_from_no_later_client_than_was_named`. All fail with the binary of fd06d48.
- Simulated, in `as_shown.rs`: the three `a_yes_to_` tests, and the five about the hold. They use the new commands, so they were not run without the fix.

Both original cases pass.

## Cost

Protocol 13 has two more messages, `EvictOnly` and `Spared`. A `hold --take` that named a client, and under which the link fails, is no longer carried out at the next meeting, where it could have hit anybody.
The command fails as before, and must be given again. If the link fails between the peer's eviction and its confirmation, only the peer's audit log has the entry.
The command line needs a daemon of its own version for these commands. The admin API is unchanged.

## Attempts that failed

Asking for the status again after the answer, and comparing, left a gap between that and the request, and covered only `accept`.

## Changed tests

The admin API's table of who may ask what has lost the row of `Query::Resolve`, which no longer exists, and has gained one for `PreviewAccept`.
The simulator tells its oracle of each new command as of the plain one, so they are held to the same rules.
