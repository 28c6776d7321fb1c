# What the five rules for the edges changed in the drills

The drills were brought up to the rules without reading the store, the mirror, the daemon or the simulator. Numbers are those of
[the list of promises](../../testing/drill/PROMISES.md). No seed, load or time limit of an existing scenario was changed. New scenarios do
change which rounds a seed deals, and so do the new choices in `lost-disk` and `backup`.

## What is allowed now, and was not

| Check | Change | Reason |
|---|---|---|
| 38 | A write that was never acknowledged may be read and then vanish, once. It may take no acknowledged write with it | Rule 4 |
| 35 | After a whole directory is rolled back in place, a sale may be only in a copy of writes in flight, if all such sales were acknowledged in the last 250 ms before the power failed. Backups that are copied back (34) get no such allowance | Rule 3 names this price. The sale is still demanded |
| 14 | A diverged node may go on counting blocks as being on one disk, up to those of the copies that its peer lacks, once the peer has no more than those left to fetch | The count now includes copies, and those need not cross before the pair is level |
| 11 | An opening may be refused, with a reason, by a node that has no usable disk and no peer | Rule 2. Before, a failed opening was not recorded at all, so any other refusal is now caught |
| 22 to 24, D1 | Copies of writes in flight are left out of the lists that must agree on both nodes. Their contents still do not count | Rule 3 lists them with the others, on one node |
| `move` | A client that attaches to the other node before the unmount may be refused. It then has one attempt, 100 ms after the unmount, as any other | Rule 2 |
| `backup` | A disk that was rolled back in place may refuse to serve until `accept` | Rule 1 |

## Excuses that are gone or narrower

| Check | Before | Now |
|---|---|---|
| 11 | A connection could be closed after it had read a write in doubt | It may not |
| 3, 4; D3 | A node that had written through its peer was never restarted alone, or need not show those sales | It is restarted alone, and must show them or answer nothing. The block drill still spares a node whose whole directory failed |
| D7 | A read-only mount that is remounted was a known limit, and not played | It is among the 200 rounds, and may not change a byte |
| D10 | A loss had to be reported only if the survivor had met the lost node since, or was down and had not been accepted. Only the survivor was asked | Every loss must be reported, by both nodes, and one `accept` must clear both |
| D10 | A loss could be reported although the lost node had said that everything was mirrored | Only if the link timed out in between |
| D11 | A disk that was rolled back in place could serve alone | Only if the rollback undoes less than 1.5 s. The read-only export is tried too |
| D5 | The second mount had to fail | The opening must be refused, and name the holder's process. The read-only export must answer |
| 44 to 46 | The block drill never looked at losses, findings or doubt copies | It does so after every round |

## New scenarios, against the release binary of 2b84136

Seed 1. Each was run only with other new or changed scenarios, and a failed round was followed by a fresh pair.

| Scenario | Promise | Rounds that broke it |
|---|---|---|
| `outdated` | 3 and 4: acknowledged writes read as old data | 4 of 4 |
| `lost-writes` | 43: no loss is reported | 4 of 4 |
| `lone-copy` | 47, counted under 22: the node says 0, and the peer cannot export the copy | 4 of 4 |
| `fetch-fills` | 48: up to 5,042 sales fail | 7 of 8 |
| `power-unattended` | 45: an ordinary copy after a power loss | 2 of 8 |
| `outdated`, with databases | D11 | 6 of 6 |
| `lasting-fence` | D7: the fenced client sells, and D4: the file system is damaged | 4 of 6 |
| `read-only-standby` | D7: the stale mount changes the volume | 6 of 6 |
| `catching-up` | D15: the mount hangs | 6 of 6 |
| `power-cuts` | D16: health stays critical | 4 of 6 |
| `lost-disk` | D10 | 3 of 6 |

One pass of all the older block scenarios breaks nothing on that binary, so the new checks of every round raise no alarm of their own.

## Smaller changes

- The disks' ext4 reserves no blocks for root, so that the free space which a node measures is what it can use.
- A power loss also strikes a node's separate data disk.
- The database drill waits for every dead client's hold to end before it takes the volume's image, since that is now an opening.
- Its short test plays 17 rounds instead of 12, which is still each scenario once.

## Where the new checks were themselves wrong

These were mended before any run on the new code.

- `read-only-standby` passed 8 of 8 rounds on 2b84136, because the stale mount's few writes happened to spare the sales. It now compares checksums of the whole volume.
- 45 took `DAMAGE_SEEN` for a needless alarm after the drill itself had flipped bits.
- `fetch-fills` ran `resolve` before the node had seen that there was room again.

Two checks were made stricter after the first run on the new code had shown a loss of the whole volume as "up to 1 block". 43 no longer spares
the last 1.5 s of sales when it judges a loss's count, and `empty-directories` now judges that count too.

**One older check was wrong, and failed a round that kept every promise** (`old-disk`, seed 1, on the core of 1f0c85f). It took a write for mirrored if its node said `connected`
with one and the same history before and after. But a restored node had written alone and then lost a `resolve` to a peer that had written nothing, which
leaves the history as it began. That inference is no longer made across a `resolve` that the node lost. Such writes are demanded in the copy
instead, under 22. The round was not played again: its record was checked again, and passes. A hand-made record shows that a copy which lacks the write is still caught.
This change has yet to be checked independently.

**The new allowance in 14 was wrong too** (`power-checkpoint`, seed 1, on the core of 8926c5c). It wanted the peer's `missing_blocks` to be 0, but that count includes a copy which the peer has yet
to fetch: both counts stood at 5,919, exactly that copy's blocks. Both must now be within the blocks of such copies. This has yet to be checked independently as well.
