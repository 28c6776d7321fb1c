# N23: A write that a cut interrupts can take effect twice

Status: fixed
Found by: the list of promises of fd06d48, as its limit X20.

## How it showed

A follower's write reaches the leader, and the link is reset before its reply. A client of the leader reads it, and overwrites it. The follower then forwards it again, and it replaces the newer write, while its own client is still waiting.

## Cause

A write in flight is applied again after a cut, whether or not the peer has it already.

## Fix

It is still applied again, since only that makes it count as written and brings it to both disks. But **where the volume has an earlier try, the next one writes what those blocks hold now** (`requests/tries.rs`, `Needs::to_keep`).

- A volume has a try if its history has that try's stamp. So the answer follows the version through restarts, switches and restores, and is the same alone, as leader and as guest.
- A node that never heard back does not know the stamp. So each node keeps a *receipt* for each of its peer's unanswered writes, in the commit that holds the write, and sends them in its hello (`versions/receipts.rs`).
- A receipt names the write by a random number. A machine that is restored with its memory uses its tokens and stamps again, and a new write must never pass for one that has been applied. For the same reason a stamp that the peer has without a receipt does not count.
- At each meeting, only the tries in the serving volume are kept. A follower's old volume can lose a try's data to a write through the peer, and keep its stamp.
  The first version also did that at a meeting in which no volume serves, and so forgot a try on a disk that was out. The simulator found it (the story `a-write-outlasts-a-meeting-with-a-failed-leader`).
- A follower that is behind puts the newer data into its replica only. Its volume takes its own client's data, so that it is never a mix.
- A write that has taken effect cannot land late, so it is not refused as `Overtaken`. That also ends the story `overtaken-without-cause` of H16.
- An interrupted write keeps its place while it waits for a read.
- A merged history has the writes in flight that gave way. So a decision waits until each node's interrupted writes are answered. The loser also finishes its long trims first, and begins no others meanwhile. They used to begin again after the switch (N32), which made their first pieces take effect twice.

A block counts as still holding the write's own data if it has that data's checksum, as in a repair. So the usual second try reads nothing.

## Tests

`once.rs` among the simulator's incidents. Most of its tests run whole blocks, parts of blocks and trims: after a plain reset, with a restart of the leader, with the roles changed, through a node that is behind, as a guest, and alone on the follower. The first is the original case.
Each of those fails without the fix, and so does the random seed 44000242, now that the oracle looks for it. `a_try_that_only_the_followers_old_volume_has_does_not_count` fails if every try is kept at a meeting.
The test of a long trim on the loser of a merge was not run on the old code. No test restores a machine with its memory in the middle of a session, since the simulator cannot.

## Changed tests

- The oracle let a write that was still open cover any other. Now one that a node has shown stays under every write that begins there later (`Write::under`), unless a disk or a volume was replaced in between. That is stricter.
- The oracle let a write fail for damage to its edges. It now lets an interrupted write fail for damage to any of its blocks, on the same terms (`Write::may_keep`), and likewise a guest's trim that is long enough for its first pieces to be made again (N30). That is the cost below, and allows only an error.
- The oracle demanded that a write acknowledged alone outlasts the earlier writes of a peer that stands still. That held only because the second try overwrote whatever had landed on the first, which is this bug.
  If both writes were awaited on one link, and after the later one began the peer had a turn on it and a node took a message from it, the leader may have ordered them either way before the cut, and they overlap in time. The earlier may then be on top, but only until a read shows the later (`Write::may_be_overtaken_by`).
  A write whose client had gone, or whose node already stood still, is held to the old rule. The stories `two-interrupted-writes-keep-their-order` and `...-in-a-pause` show the case.
- `s10_ten_thousand_flaps_with_one_writer_stay_automatic_and_bounded` compared the follower's shown history at the end with that at flap 1,000. That number swings between 26 and 32 with the moment of the last switch, and `status` never shows more than 32, so the check could fail only by chance. It now demands that each node *remembers* at most the configured 32.

## Cost

Protocol 14. Each mirrored write has about 15 more bytes on the link and 25 to 50 in the peer's log, and each turn that sends writes draws one random number. The speed was not measured.
The receipts are a new note, which an older store lacks and an older release ignores, so the store's format keeps its number.

A second try that is mirrored fails with EIO if a block that has been written over the first cannot be read on either disk, or if over 32 MiB have been written into one piece of a trim. Made alone, it is only marked, and succeeds.
While a `resolve` waits for the loser's long trim, writes that are queued behind another long trim wait too.

## Attempts that failed

Failing every write that may have been applied would give EIO for a hiccup. Judging by the blocks' data alone cannot tell a write that was overwritten from one that never arrived.
