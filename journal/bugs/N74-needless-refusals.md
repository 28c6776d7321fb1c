# N74: Rare orders of faults cost a needless fence, copy or error

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: the simulator, in fresh seeds, and among the neighbours of its stories.

All the seeds that this file once listed have been traced. N75 to N77 were bugs, and are fixed. N78 to N85 were mistakes of the oracle. So were those of [N122](N122-four-mistakes-of-the-oracle.md), and [N128](N128-a-hung-memo-brings-a-loss-back.md) is fixed. Seven kinds are left. None loses a write or gives a wrong answer.

## A client is fenced for its own first write

A client's first write makes an `auto` volume exclusive on the peer, and its own node is killed before its memo says that the client has written. At the next meeting the client is fenced, until `hold --unfence`.
The history names only the node whose clients wrote, so that write might be another client's, and the fence is the safe answer. To avoid it, every client's first write would have to wait for the memo.

The same happens if the memo still says that the client once opened the volume while its node was alone (seed 41011115 `--swarm`). An attempt saved the end of that state at each meeting. The extra commit held up a meeting on a slow disk until the peer wrote alone, as `a_first_lone_write_waits_for_a_meeting_that_is_slow_but_moving` showed. A divergence is worse than the fence, so that was undone.

## A copy of writes in flight holds an acknowledged write

A diverged node acknowledges a write, its peer merges, and the node is killed before its store says that the write was confirmed (seeds 58071328, 71022639 and 71064176 `--swarm`). The write is then in doubt, and a merge may have replaced such a write, so its blocks are also kept in a copy. The volume has them too, and an operator releases the copy.
The memo's stamp names that write. But a stamp can also name a write that was only in flight, so it does not prove that the copy is needless.
Seeds 7405106 `--swarm --with trims,impatience` and 7700287 `--switches --with trims,impatience,snapshots` are the same, with `resolve --merge` and a power loss (`the-winner-of-a-merge-loses-power`).

## A write fails as late after a hung disk

A follower switches, and the link is lost before the leader hears of that, so the leader's marks still have the writes that it mirrored meanwhile. The follower's disk then hangs for five seconds under a write to one of those blocks, and it sends that write as a guest (`overtaken-without-need`).
The leader refuses a late write in every block that it has marked. The client gets an error, and nothing has changed. Only a meeting of two disks clears such marks, since what a disk that is out says may not be durable. [Q214](Q214-a-late-write-after-a-switch-that-the-peer-missed.md) has mended this.

## Clients are closed a second time after an `accept`

A node's disk drops out under a mirrored write, and the node makes that write again as a guest. Its disk comes back, outdated, and an operator accepts it while the peer is out of reach (`a-guests-connection-is-closed-without-need`; seeds 71000329, 71097799 and 71086183 `--holds`).
The `accept` puts the whole volume into the stamp, with the write that was in flight, since on a backup that may be an acknowledged sale. The peer has that write under another number.
So when they meet, the node's volume seems to go back, and it closes its clients, which fences any holders. The write ends in the volume and in a copy of writes in flight.
To leave it out of the stamp would let a reader see such a sale of a backup go.
Seeds 75400622, 76400576, 80025067 and 80004651 `--swarm` are the same, with a disk that has failed or was full. The stories that begin `a-guest-is-closed-twice` are made from three of them; 80025067 shrinks to the one with a full disk, but seldom fails.

## A divergence over a write that both nodes have

A follower's write reaches the leader just before a cut, and the follower makes it again alone. Its machine goes back to before that, and the pair becomes level with the leader's form of the write. Then a backup with the lone form is put back (`a-false-divergence-after-two-restores`).
The leader's form is no longer in doubt, so each side has a write that the other lacks by its number. Both are kept until a `resolve`, and the old disk serves nothing meanwhile.

## A divergence after an `accept` that was not needed

A follower's write reaches the leader just before a cut, and the follower makes it again alone. Its disk then hangs, an operator accepts the loss of that write on the leader, and the disk comes back (seed 80000538, `a-false-divergence-after-an-accept`).
A stamp that has been given up watches nothing, so the follower watches all that the leader's volume has beyond its own (`watch_what_is_left`). That includes the leader's form of the write, which is only in doubt. A write that the peer watches may have been acknowledged, so it counts as written, and the pair diverges until a `resolve`.
The follower cannot tell from a hello which of those writes are in doubt, and one that is may still be a sale of its own on a backup. To watch less would let such a sale go unreported, so no change was tried.

## A write fails as late after a pause in the middle of a `resolve`

The loser is paused just as it has switched to a promoted volume, and the link is reset, so the winner hears of the decision only at the next meeting. A write that sat through that pause gets EIO, although nobody has written its block meanwhile (seed 1434, `a-loser-is-paused-as-it-switches`).
74529b7 does the same. Nothing changes on either disk. The rule that refuses it has not been traced.

## A write gives way to an old disk's discard

A leader's hung memo held up a meeting, which made its waiting writes late. Its peer had just been restored, and the backup named holes that it had discarded seconds before. The leader refused its writes there
(seed 25000000000098 `--restores --with trims,early-writes`).
This is mended: a node ignores the discards of an outdated disk that is from before it last saw that peer (`meeting/met.rs`). `schedules_keep_every_promise_when_a_replica_is_ahead_of_its_source` fails without that.
A hello does not date discards, so a current peer's older ones could still cost such a refusal. The oracle does not allow that, and 1,500 aimed runs did not show it.

## Tests

The stories that still fail, such as `a-doubt-copy-with-no-doubt`, have a `known` line, so `no_story_fails_unless_it_is_listed_with_that_failure` demands their failure.
`a-first-write-that-no-memo-has` showed that fence on a node whose disk is out, which [N54](N54-a-guests-unanswered-write.md) has ended.

## What is left

[K28](K28-needless-alarms-after-restores.md) and [K48](K48-accept-closes-clients-twice.md) have since ended most of what follows an `accept`, and [K47](K47-a-holder-is-fenced-for-its-own-first-write.md) the fence. Each of the others errs on the safe side.

`another-needless-late-write` was the oracle's mistake, like seed 5000000000109 `--swarm`. A memo hung for 0.7 s or more, and the peer's client wrote those blocks meanwhile. The oracle allows that refusal, but forgot the hang as soon as another began.

## Not traced

About one fresh schedule in 20,000 still has a lesser failure, and those of the last runs were not traced. Among them are 82081139 `--restores`, 82193320 and 79008613 `--holds` at 6e431fa or later, and 73500494 `--lasting`, a false divergence.

Seed 710001031 closes a client without need after an `accept`. Its story, `a-client-is-closed-after-a-failed-disk-and-an-accept`, failed with 41 of 64 seeds, and with 38 at 74529b7. K48 has since ended that.

Of 50,000 fresh schedules at 218fb709, none had a grave failure and five had a lesser one. Only the last row was traced.

| Seed | Story | Fails, of 64 seeds | At 74529b7 |
|---|---|---|---|
| 720001611 `--restores` | `a-copy-is-not-found-after-a-restore` | 8 | 8 |
| 720015652 | `another-needless-close` | 13 | 8 |
| 720000466 `--swarm` | `another-needless-late-write` | 60 | 63 |
| 720006156 `--holds`, 720001523 `--swarm` | `the-oracle-misses-a-restored-holders-grace`. The hold rightly lapses after its 1.5 s, so this is the oracle's mistake | 64 | 0 |

50,000 more at 6df6d17a added three needless closes and a needless fence. None was traced. Their stories are `a-third-needless-close` and `another-needless-fence`. Seed 5000730001941 has thousands of blocks, and the oracle's last audit had not ended after three minutes.

Three more stories came from 53,000 fresh schedules on format 7. `both-lose-power-within-a-holders-first-write` is the price of [N300](N300-a-restored-holder-beside-a-crashed-peer.md)'s fix.
`an-accept-on-a-full-disk-closes-a-client` and `a-disk-breaks-after-an-accept` were not traced.
