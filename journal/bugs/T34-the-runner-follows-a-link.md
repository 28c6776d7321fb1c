# T34: The daemon's user can make the runner mount root's volume

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

That user replaced the NBD socket with a link into `/root`, moved the service, and read a file of that volume.

## Cause

Root connected through a directory of that user's. `only_root_sets_it` tried only the settings.

## Fix

The runner follows only links that are root's, in directories that are root's all the way. It opens the rest of the path without links, and connects through that descriptor.

## Test

`a_link_in_another_users_directory_is_not_followed`.

## Cost

A socket behind any other link is refused.
