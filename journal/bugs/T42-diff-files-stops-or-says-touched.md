# T42: `diff --files` names nothing, or calls a changed file `touched`

Status: fixed
Found by: an independent test with stock tools.

## How it showed

One encrypted directory, or a path of over 4,096 bytes, ended the command. A file was `touched` after a
punched hole, a zeroed range or a reflink over it.

## Cause

An encrypted file cannot be opened to ask for its extents, and a directory was opened by its whole path. Only
a written block or a new size counted as new contents.

## Why the checks missed it

They changed files only by writing to them.

## Fix

An encrypted file is judged by its times, under the name that the kernel shows without the key. Directories
are opened name by name. The two sides' extents and inline data are compared. A separated node has nothing to
compare with, so there a new modification time counts as `written`.

## What else was considered

Skipping whatever cannot be read would pass off a damaged file system as a short list, so other errors still
fail.

## Test

`files_are_named_beside_an_encrypted_directory_and_a_very_deep_one`,
`a_file_whose_contents_change_without_a_write_to_its_blocks_is_called_written`. Inline data has no test.

## Cost

8 bytes for each file. Until the nodes meet, a file that was only given a new date is called `written`.

A later test found that a file which one side only gave a new date is called `written` if the other wrote into
a hole of it. The two versions are then the same as if the first had punched that hole, and the other had
written in place. `written` was kept, since `touched` would hide that change.
