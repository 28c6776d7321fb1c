# Q45: What a depot writes runs commands at head office, exhausts its memory, or leads root elsewhere

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

A line in a pack ran a command through the manual's recipe. Twelve records of 9 KB made `check`, `prune` and `restore` abort in 3 GiB. A link called `kept/data` had root's prune delete another folder's files.

## Cause

The recipe did arithmetic on a pack's text. Every object could decompress to 1 GiB, and all records were kept. Paths in a folder were opened whole.

## Fix

The recipe matches each name, key and line against a pattern, and refuses links. Each kind of object has a limit, and a record or a layer may decompress only to a multiple of what is stored.
All records together have 1 GiB, and all layers 256 MiB beyond what the objects at the target account for. A pack's runs are read one by one, and a restored file waits on disk. A folder's paths are opened part by part, through no link.

## Cost

A target whose `sent` or `kept` is a link is refused. A record can name an audit log of 5 GiB. A thief's objects can still make `check` and `prune` fail until they are dropped or deleted.

## Test

`each_kind_of_object_has_a_limit`, `no_link_in_a_folder_is_followed`, and `the_recipe_runs_nothing_that_a_backup_holds`.
