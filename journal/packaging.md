# Packaging, the service and the guide

**Problem.** A small team installs, upgrades and repairs 600 nodes. Until now a node was a binary
run by hand, as whoever started it.

## How it was checked

The build machine has no systemd as its first process, and no `nbd` or `drbd` module. Debian's
`user-mode-linux` has both modules, so the guide ran on two such kernels (6.1), each booting a
debootstrapped Debian 12 with systemd 252, joined by a bridge in a network namespace. A script took the
commands out of `docs/guide.md` and ran them as a user with sudo, answering yes to apt. `nbd-client`
and `qemu-utils` were already in the image, which had no route to a mirror. Steps 1 to 5 took 56 s of
machine time. Not run: a QEMU guest, libvirt, and any other release of Debian or systemd.

Seen there, under the real unit:

| | |
|---|---|
| Sandbox | No capabilities, seccomp on, an io_uring descriptor open and in use. `systemd-analyze security`: 1.4. Another node's directory is read-only |
| Ready | With no peer, as `joining`. A start held up for 20 s, with the watchdog set to 3 s, was not killed |
| Watchdog | A stopped daemon was killed within a minute, and its file system was mounted again 5 s later |
| `/run/twinvol` | A file made by one instance outlived it, and so did the other's socket |
| Power off | Unmount, detach, stop, in that order; a file that had not been synced was on the other node |
| Purge while mounted | Unmounted cleanly; the file system was back after installing again |

`make test` holds the rest, without systemd: `service.rs`, `upgrade.rs`, `import.rs`, and `package.rs`
with the real dpkg on an overlay. Four planted faults each failed their test: a purge that deletes
data, a blocking notification, `init` following a link, and `serve` staying root. Lintian has no
error or warning.

## Decisions

**Whose files.** The service is not root, but operators type `sudo`.
- `sudo -u twinvol` in every command: forgotten once, it leaves a file that stops the service.
- `StateDirectory=` repairs ownership, but `systemctl clean` then deletes a volume. `DynamicUser=`
  needs it too.
- `chown` after each file is made: every future file must remember it.
- Chosen: `init` and `serve`, run by root, become the directory's owner. The other commands stay root,
  so that `export` can write anywhere and the audit log sees who asked.

**The watchdog** is fed from the event loop's turn, through a socket that never blocks. A thread of its
own would go on feeding it while the loop is stuck. The limit is 60 s because a restart costs the
kernel's client its mount; it is a judgement, not a measurement. Starting has no limit at all, and
not `EXTEND_TIMEOUT_USEC`: a recovery that is killed only begins again.

**An upgrade restarts nothing**, against Debian's habit, for the same reason.

**A script around `dpkg-deb`**, and not `cargo-deb` or debhelper, neither of which was tried. Their
worth is in generated maintainer scripts, and ours must differ from those at every step.

**The manuals come from the binary** (`twinvol manuals`), so they cannot lag behind it. A test fails if
`Settings` has a key that the page lacks. `clap_mangen`'s synopsis printed `<--winner>` with no value,
so clap's own usage line stands there instead.

**No `import` command.** A 100 GiB image with 512 MiB of data and 256 MiB of written zeros, into a pair
on one busy machine (load average 56), one run each:

| | Time | Space on the peer |
|---|---|---|
| `qemu-img convert -n -W --target-is-zero` | 1.9 s | 512 MiB |
| `qemu-img convert -n -W` | 2.9 s | 512 MiB |
| `nbdcopy --destination-is-zero` | 2.0 s | 512 MiB |
| `nbdcopy` | 1.4 s | 512 MiB |

The guide uses `qemu-img`, which also reads qcow2 and compares. It first had `--target-is-zero`, on the
guess that zeroing would be slow. It is not, and the flag is wrong on a used volume, so it went.

**Two link protocols** were already safe: TLS refuses the connection, and both nodes are `separated`.
But the advice was only "run the same version". The trap is the usual next step of a rolling upgrade,
moving clients to the new node, which lacks the latest writes. `status` now warns against that.

## Wrong guesses

- That the kernel's client fails its requests when the server dies. With no timeout, those already sent
  wait for ever (Linux 6.1). The unmount hung, and since systemd unmounts before it restarts, the
  watchdog's restart took **four and a half minutes**. A timeout would turn every honest wait into an
  error, so the guide's drop-in detaches the client when the daemon ends. That made it 5 s.
- That a node which is cut off while mounted always ends in a harmless divergence. Going through the
  verdicts showed otherwise: if it writes nothing, the pair reconnects with two mounts. twinvol
  cannot see a mount, so the guide warns of it.
