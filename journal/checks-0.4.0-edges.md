# An independent check of 0.4.0's backups, tools and tickets

The tester wrote none of this code. It read the changes since 0.3.0, and then used real daemons and stock clients in network namespaces, also beside the real 0.3.0.
Each of the three bugs came from reading the code, and then aiming at it.

## Found and fixed

- [U30](bugs/U30-a-rewritten-chain-restores-wrongly.md): of 22 chains that `qemu-img` had rewritten or that were cut short, four went on and restored wrongly, and two sound ones were refused.
- [U31](bugs/U31-the-nightly-job-stays-on-a-former-seller.md): the nightly job stayed on a former seller. The changelog also lacked the step for a job beside two sellers.
- [U32](bugs/U32-a-retired-key-passes-in-an-edited-file.md): two ways for a retired key to pass.

## Found, judged and left

| What | Why it stays |
|---|---|
| With no service that hears the other node, two nodes that have sold in a cut each give their own version, with exit 0 and a warning | Neither can know. No file is replaced, but a pipe's reader can replace one, and a job that stops at the first success misses the other's sales. They are still on that node's disk. To refuse would undo U6 |
| Both daemons are killed under load, and one starts again. In four of six runs the stopped one said "has newer writes", and the running one refused too. 0.3.0 went only by lone writes | The writes were in flight, but after a crash they look like ones that a rollback has taken. To go by the confirmed writes would pass such a rollback. It ends when either node sells or both run |
| `nbdcopy` through nbdkit's `retry` gave a torn `NAME@now` with exit 0, in one of seven places of the cut | This is the old map of holes in the guarantees. It took a volume of 64 MiB whose data was one run from its start. At 1 GiB each cut failed or gave one moment, since the next block status skips ahead. `qemu-img` with `reconnect-delay` never tore |
| `cp` and `cat` fail on `NAME@now` under `nbdfuse` | They fail loudly. The changelog and the manual now name `nbdfuse` |
| A salvage around a ruined merge counts no blocks, and exits 0 | From reading: nothing is left to count them by. It needs `--salvage`, replaces no file, and says what may be missing and where that is |
| `import --size` overrules a longer file system | From reading: it is the operator's word, the warning shows with `--yes` too, and a copy keeps the old volume |
| A probe from another host with a mount's ticket can end that mount at its next write to those bytes | From reading, and not tried. The manual gives each program its own ticket |

## What held

- **`NAME@now` and a reused snapshot's name,** at 5 GiB: `nbdcopy` with and without threads, `qemu-img convert`, `compare`, `map` and `measure`, `nbdinfo` with a dirty bitmap, and both nbdkit and `qemu-nbd` as relays.
  At 512 MiB also `qemu-img dd`, `nbddump`, and `qemu-storage-daemon`'s `blockdev-backup`.
- **A stopped node's export** beside a peer that had restarted, been killed, taken a snapshot, opened the volume or imported, and beside 0.3.0 in both roles.
- **A salvage** of 750 MiB with a damaged log, four times beside a daemon that was refused again and again, once into a slow pipe.
- **Full qcow2 backups** pass `qemu-img check`, carry an increment of 0.3.0, and are refused by `import`. A raw base that 0.3.0 named `.qcow2` goes on.
- **`join`** in both directions between 0.3.0 and 0.4.0.
- **Tickets** with `nbdcopy`, `qemu-img`, fio and nbdkit, beside 0.3.0. One was void after a write on either node, an import on either node, a `promote`, a write in a cut or while its node was down, and a write while its node ran 0.3.0.
- **A proxy that holds back a dead client's request:** a write, a large write, a trim, a zeroing or a write with a disconnect changed nothing that a later connection had read or written, in 30 combinations.
- **A QEMU that reconnects** wrote on through an upgrade, a return to 0.3.0 and a kill. A long-lived program opened again after kills and new data disks. After its node was rebuilt it was refused, also after a further restart.
- **Loopback** refused another user each kind of export, also in the old handshake, and followed `nbd_insecure` at once. That user can still list the exports.
- **`check-upgrade`** named a holder in another PID namespace and a TCP port, and passed a local QEMU.
- **Files as people save them:** 23 forms of the inventory, 10 of its keys and 27 of the settings were read rightly or refused.

## Not run

The package's scripts were only read. There was no program of 0.2.0, no kernel's client, no TLS, no client on another host, and no real runner: U31's test has a stand-in.
