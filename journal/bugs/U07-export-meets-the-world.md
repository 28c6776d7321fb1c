# U7: `export` throws a backup away, never finishes a salvage, and misjudges chains

Status: fixed
Found by: tests with stock tools, and a trial as an operator.

## On exFAT and sshfs, `--overwrite` threw the finished backup away

It compared inode numbers, which these file systems make up anew once the kernel has dropped an inode. The export now holds the old file with `O_PATH`, which
keeps the inode, and which no server hears of. It compares the length too. sshfs was tried once, outside the tests.
Test: `a_backup_is_replaced_where_inodes_are_numbered_afresh`.

## A salvage gave way to a daemon that could not start

[T46](T46-an-export-or-a-port-stops-the-start.md) ends an export when the daemon wants the store, and the unit tries twice a second. With `--salvage` or `--zero-unreadable`, the export now
makes the start's own checks first. If they refuse the store, it keeps only the locks of the store's files. The daemon cannot open those, but starts on an empty data
directory. An export that meets such a daemon at its socket waits for it to go away.

Never giving way with `--salvage` would bring T46 back for a job that always passes it. A note that the last start was refused would outlast the repair, and needs a disk that takes writes.
The cost is a second recovery in such an export. If a read error passes meanwhile, the daemon waits for the salvage. A daemon that fails for its settings or certificates still ends the export, which says to stop the unit.
Tests: `a_salvage_of_a_damaged_log_finishes_beside_further_starts`, `a_salvage_of_a_file_that_is_cut_short_finishes_beside_further_starts`, `a_salvage_of_a_sound_store_gives_way_to_its_daemon`.

## A rebased chain was called cut short

An increment records the size of its base, and `qemu-img rebase` keeps that record while it changes the base. A shorter base now passes if it still has the mark that `export` gave it,
or if the increments over it have all of the snapshot's data beyond its end. Skipping the check for any rebased file would have passed a base that really is cut short.
Test: `a_chain_that_is_rebased_across_a_growth_goes_on_unless_its_base_is_cut_short`.

## A full backup named `.qcow2` was raw

Once it was shipped away, the next increment took it for qcow2, and the chain did not open. It is now a qcow2 image. Refusing the name would have stopped jobs that keep their chain at hand.
`qemu-img commit` outdates its header, so it is checked as a raw base is: by its mark, or by comparing it with the snapshot. A raw base of that name still goes on, and is made raw again
if an increment beside it expects that. A name that contradicts what must be written, as for an increment named `.img`, gets a warning.
Tests: `a_full_backup_that_is_named_qcow2_is_one_and_its_chain_restores_elsewhere`, `a_chain_whose_raw_base_is_named_qcow2_goes_on_and_that_base_can_be_made_again`.
