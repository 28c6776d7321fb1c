# R10: a connection sees a sale go back; a copy's map and `diff` lack trims; a partial copy gives old data for its own blocks

Status: fixed
Found by: the review of fd06d48.

## How it showed

1. A machine was restored to the moment of a sale, served it, and then followed a peer that lacked it. The connection stayed open, and read the older data.
2. Beside a restored disk, a copy's map and `diff` left out the blocks that a side had trimmed.
3. A partial copy marked a block as its side's, said that nothing was unreadable, and gave the data from before the cut.

## Cause

1. Writes in flight could vanish under a reader.
2. Where marks prove nothing, only blocks with data counted as changed.
3. A replica begins as a branch of the volume, and nothing hid the blocks that had yet to arrive.

## Fix

1. A connection that has read a write in doubt is closed if the peer lacks that write. It is spared if the peer says that it saw the cut and went on alone (`made_again`), since it then acknowledged that write only by making it again.
2. Such a side counts every block as changed that has data on either side, and its copy marks every block that differs.
3. A block of a replica is unreadable from when it is known to be missing until it arrives. One that holds an earlier write of the peer's stays readable, since that may be the only instance of a sale.

## Tests

1. The stories `ordinary-4613101` and `ordinary-4619766`, and `a_plain_cut_closes_no_connection_that_has_read_a_write_which_the_peer_made_again`.
2. The stories `ordinary-4077749` and `swarm-6017839`, and `diff_beside_an_old_disk_shows_what_was_trimmed_since_its_backup`.
3. `a_partial_copy_gives_what_had_arrived_and_no_older_data_in_place_of_the_rest`, and the stories `a-replica-gives-old-data-for-a-block-that-never-arrived` and `a-replica-hides-*`.

Each was seen to fail without its fix. The original cases pass.

## Cost

After a crash, a connection that has read a write in flight may be closed although nobody was told of that write. Beside an old disk, `diff` shows more blocks.
A partial copy gives EIO where it gave older data, so `export` needs `--zero-unreadable`, and health warns of its holes. A resync keeps a second set of the missing blocks; the time and memory were not measured. The hello and the ledger have a new field.

## Attempts that failed

Closing every such reader closed connections after one plain cut, which an independent tester of the store found with the drill.
Hiding every missing block outside the replica's map hid sales that had arrived in doubt, or under an earlier map. The simulator found both.

## Changed tests

- **The drill has a new excuse, which is weaker than before.** A connection may be closed at a meeting if it has read a block of a write that was under way as the nodes parted, and was never acknowledged.
  A machine that is restored to the moment of a sale has the same bytes, so no node can keep that connection and promise 38. The last assertion of `only_a_write_that_nobody_was_told_of_may_vanish` is turned round for that.
  `a_connection_that_has_read_a_write_in_flight_may_be_closed_at_the_meeting` holds the excuse's bounds. The simulator's `a_connection_may_see_such_a_write_go_back_...` became `a_connection_that_has_read_such_a_write_is_closed_when_it_goes`.
- `gone_for_good::the_survivor_has_a_whole_file_system_...` and `export::a_stopped_node_that_is_empty_or_half_filled_...` export a partial copy with `--zero-unreadable`. The first also checks that it is refused without.
