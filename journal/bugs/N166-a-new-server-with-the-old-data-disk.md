# N166: A sound data disk on a new server has no way back, and the guide erases it

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node sold in a cut, and then its system disk died. On a new server, with the old data disk mounted, `serve` and `status` advised `init`, and `init` refused: "choose another directory".
The guide's only steps for a new server began with `mkfs` of the data disk. After those both nodes were `connected` and healthy, and the 10 lone sales were gone. No loss was reported, since the memo had gone too. That broke promise O6, also in 4758c70.

## Cause

`Directory::init` refused any store. The one way that worked was to run `init` on the bare directory and mount the disk over it. No document gave that, and the guide's line in `/etc/fstab` forbids it.

## Fix

`init` keeps a store that has neither settings nor a memo beside it, if its volume, node and size are those that were asked for. It only reads the store, and writes a key and the settings.
So the daemon starts from the same files as after the undocumented way, and judges the disk as it did then. A store of another node, or one that cannot be opened, is refused with the words "do not erase".
If the memo is there, only the settings were lost. `init` still refuses then, and names a new section of the runbook. Since [N175](N175-init-removes-a-memo.md) it does so beside an empty data disk too.

The guide has a section for the case. It warns before `mkfs`, and the runbook and the messages lead to it.

## Tests

All are in `guide.rs`, and use real processes. `the_guide_brings_the_lone_sales_of_a_sound_data_disk_back_on_a_new_server` and `the_guide_brings_both_versions_back_on_a_new_server_if_the_other_node_has_sold_too` take their commands from the guide.
The others are `init_changes_nothing_on_an_old_data_disk_and_refuses_that_of_another_node` and `the_runbook_leads_back_from_the_loss_of_the_settings_alone`. All four fail without the fix.
The steps for `/etc/fstab` and systemd were not run.

## Cost

None in speed, and no format changes. `init` now also accepts the disk of another depot that has the same names and size, since a new server has nothing to tell it by. It says that it has kept data.

## What it cannot do

An operator who formats the disk all the same loses its lone sales without a report, since no surviving disk knows of them.
