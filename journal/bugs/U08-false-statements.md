# U8: False statements, and lines that were dropped in silence

Status: fixed
Found by: tests with stock tools, and a trial as an operator.

## The fleet said `UNMIRRORED 0 B` beside a dead writer

It showed what the nodes that answered knew. Unless both were seen, the amount is now `?` or ends in `+`, and sorts first. The JSON keeps its number, and gains `all_seen`.
Test: `what_only_a_silent_node_may_have_is_not_called_nothing`.

## A settled copy asked to be settled

`COPIES_HELD` counted every copy, while the fleet counted the unsettled ones. Both now do the latter. The room of a settled copy has its own warnings.
Test: `a_settled_copy_asks_for_nothing`.

## Two subvolumes of one btrfs passed for two disks

Each has a device number of its own, which is no disk's. The mount table now gives the source, and sysfs the other devices of that btrfs. From there the old walk through partitions, LVM, RAID and encryption
goes on. It goes by names, since the daemon's unit hides `/dev`. Datasets of one ZFS pool and namespaces of one NVMe drive count as one disk too; neither was tried. The file behind a loop device or a virtual disk is not followed.
Test: `subvolumes_and_partitions_of_one_disk_are_one_disk`.

## `join` dropped `admin` and `http`

An address of the inviting node's own cannot be the other's, and nothing shows what that should be. The token now names each that it leaves out, `nbd` too. `invite` prints the options, and `join` says what is missing and how to set it.
Test: `join_names_each_address_of_the_other_node_that_it_does_not_take`.

## A comment in `INVENTORY.keys` let the old key pass again

Lines that were not exactly two keys were skipped. The file is now read as the inventory is, in any order. A bad line is an error, and costs the node whose key is in it. An open last line no longer swallows the next.
Test: `a_retired_key_stays_refused_however_its_line_is_edited`.

## Messages that hid their cause

`init` warns of a port that a volume beside it has, and `join` names that cause. `init` on a disk says to make a file system. The fleet's `blocked` names its problems. The README gives `cargo install` its package.
Tests: `init_and_join_name_a_port_that_another_volume_has`, `init_says_what_to_do_with_a_disk_or_a_file`.
