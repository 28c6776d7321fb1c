# S6a: a node with a hyphen in its name does not ask for its data disk

Status: fixed

**How it showed.** `systemctl start twinvol@ticket-sales` did not mount `/var/lib/twinvol/ticket-sales/data`.

**Cause.** The unit wanted `var-lib-twinvol-%i-data.mount`. In a mount's name a hyphen is `\x2d`, and no specifier escapes one.

**Fix.** The unit wants `twinvol-data@%i.target`, which has `RequiresMountsFor=`. The daemon cannot have that line itself, since it would then stop with its disk, and `WantsMountsFor=` needs systemd 256.

**Test.** `packaging/check-deb` looks for the mount's job in the installed package's transaction.
