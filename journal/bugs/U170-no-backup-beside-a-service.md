# U170: A packaged node with a service sends no backup

Status: fixed
Found by: the first run of the installed scenario `backups`, before the release.

## How it showed

Each attempt ended with "cannot read /etc/twinvol/depot.json: Permission denied", and health said `BACKUP_OLD`.

## Cause

A backup took the service's settings along. That file is root's alone, and the unit runs as the daemon's user. Every other test runs as root, or has no service.

## Fix

The file is left out. Its fence command may have a password, which belongs in no backup.

## Test

Installed, `backups`, which failed before.
