# U72: On btrfs, an open file takes writes after the shutdown, and loses them

Status: fixed
Found by: what U1's fix had left.

## How it showed

A program outside the service had a file open for writing as the runner ended. Its later writes succeeded, and never reached the volume.

## Cause

Debian 12's btrfs has no shutdown, and cannot be made read-only while a file is open for writing.

## Fix

It is first remounted `sync`, which also holds for files that are open. So each write reaches the volume or fails. A freeze would leave the writer and the machine's shutdown waiting for good; it was not tried.

## Test

`without_a_shutdown_an_open_file`.

## Cost

`sync` does not cover changes through `mmap`, and on btrfs a rename or a deletion. Such a service still raises `SERVICE_UNSAFE`.
