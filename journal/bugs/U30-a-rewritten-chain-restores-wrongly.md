# U30: `export --since` goes on over a chain that QEMU has rewritten, and the result restores wrongly

Status: fixed
Found by: an independent test of the backups, with stock `qemu-img`.

## How it showed

After `qemu-img commit wed.qcow2`, the file `tue.qcow2` holds Wednesday. `--since tue` exited 0, and its image restored with a block that had been trimmed since.
`--since wed` over that file was refused, although it is right. A wrong `rebase -u`, a commit into the base, and a converted base that was cut short passed too.

Beside that, a blank qcow2 image replaced one with data if the two files had the same length.

## Cause

An increment was judged by the snapshot in its header, which QEMU keeps whatever it writes. The older files were checked only for their length.

## Fix

A chain is taken at its word only while it is as `export` left it: each header is `export`'s own and names the snapshot that the next one expects, and no mark is outdated.
Any other is read as QEMU would read it, and compared with the snapshot (`export/restored.rs`). That one reader replaces the three that there were, and also says whether an image is blank.

Comparing every chain would read the whole volume each night, against O72. Going by marks alone would do so wherever the file system has no extended attributes.

## Tests

`a_chain_that_qemu_has_rewritten_goes_on_only_from_the_snapshot_that_it_restores_to` and `a_blank_qcow2_image_replaces_only_a_blank_one_whatever_its_length` failed before.

## Cost

A rewritten chain is compared at each `--since`, until the next full backup. What lies in compressed clusters, or in a file that is not at hand, still goes by the header.
A raw base with no mark has nothing that would show a change, so it was compared only while it was the newest file, until [Q262](Q262-a-pipe-replaces-a-chains-base.md).
