# W7: Two ways to report a loss that is none

Status: fixed
Found by: other seeds for a simulated incident, and once in 142 replacements of a disk under real daemons.

## A sale that the peer had only heard of

[N57](N57-a-false-loss-of-a-write-that-was-heard-of.md) has the history spare the generations that the peer may be watching. That list was saved up to a second after the hello had told of them, and for a generation that began on a link, only when the link was lost. A power loss forgot it. Once the history had turned over, nothing showed that the volume had the sale. With a daemon's history that takes over 2,000 generations without a meeting.

A new generation on that list is now in the commit that the hello waits for, or in that of its first write. It costs one commit at a meeting after lone writes. N57's limit of 16 such generations stays.

Tests: `a_sale_that_the_peer_has_only_heard_of_does_not_come_to_pass_for_lost`, on 40 seeds, and `a_sale_that_was_told_to_a_peer_without_a_disk_does_not_come_to_pass_for_lost`.

## A write that was once in flight

The follower was killed with writes that only the leader had. The resync made them common. They were never answered, so the leader's watermark lacked them, and later writes of the follower's clients do not stand for them. The leader's data disk was then replaced before the next meeting, and the follower restarted. It found common writes that the leader's memo did not know, and took that for a restored machine.

The first guess was a memo that overload had made late. The log had no such warning, and its "15 blocks to send" pointed to the cause.

The leader's watermark now takes in the common version when its peer switches. Before that, the memo's extent shows that it has known those writes, so it counts too, and a feed that has such writes starts only once it is saved. That costs one save of the memo at such a meeting, and nothing for each write.
Raising the watermark at the feed's start instead would report writes that nobody was told of as lost with their disk.

Tests: `a_write_that_was_in_flight_at_a_crash_does_not_make_a_new_data_disk_a_loss`, with real daemons, and the first two of the simulator's `sound_memos.rs`.

[lucky-seeds](../lucky-seeds.md) has the search for more.
