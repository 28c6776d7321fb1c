# L23: a full history gives a false "old disk", a false `diff` and false losses; so does a crash after `release`

Status: fixed
Found by: the review of fd06d48.

## How it showed

After 2,048 flaps, a divergence in which one side stood still was taken for an old disk, and `diff` showed every block. With a short history the simulator found false losses, needless copies and closed connections.
A crash after `release` could raise a loss of the released writes.

## Cause

The history forgot its oldest generation even while a version or the memo named it, and with it the path from newer generations to that one.
After a crash, the memo's file can be older than the store's note. Its writes were put under watch again, although a release had given them up since.

## Fix

`History::trim` spares every generation that the volume, the replica, a copy, the memo or the peer's hello names. A generation that follows a forgotten one takes over its named parents, so a proof between named generations is never lost.
The history still has at most 4,096 generations, and the newest half are always kept. The stamp is raised to the common version at each meeting.
An older memo file brings back no write of a version that has been given up.

A backup that is older than the history is named by nothing, and is still left to an operator.

## Tests

`history::a_divergence_in_which_one_side_stands_still_is_never_taken_for_an_old_disk`, `history::a_long_divergence_whose_meetings_come_to_nothing_keeps_both_versions`, and the stories `replaced-without-cause` and `false-loss-of-an-earlier-generation-after-a-release` were seen to fail without the fix.
There are also `a_named_generation_stays_provable_however_many_follow_it`, and the stories `false-loss*` and `outdated-with-a-short-history`, which are the original cases. The 2,049 flaps with real processes were not run again.

## Cost

With a full history, each new generation costs one pass over it. That was not measured.

## Attempts that failed

To spare only the tips of a divergence left gaps, which passed for losses. To take a write as given up with any later one of its generation hid a real second loss.

## Changed tests

The oracle no longer excuses anything by a short history, unless a disk or a volume has been replaced. `replaced-without-cause` is no longer a known failure; 1,500 of its neighbours do not show it either. Both changes are stricter.
