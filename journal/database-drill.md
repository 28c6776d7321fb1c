# The database drill

**Problem.** The block-level drill cannot see a sale that is lost while every block is right. `make database-drill` checks at the user's level, with PostgreSQL
and SQLite on ext4. It was written independently, without reading the implementation. [The promises](../testing/drill/PROMISES.md#who-may-write-the-database-drill)
say what it plays and checks.

## Runs

All were on one machine with 32 cores that was busy with other work, with PostgreSQL 15 and SQLite 3.40. Eight pairs play 200 rounds in 5 to 6 minutes.

| Daemon | Flags | Rounds | Failed | Sales committed | Lost |
|---|---|---|---|---|---|
| 26a97ce | `--rounds 12` | 12 | 3, by findings 1 and 2 | 16,357 | 0 |
| 26a97ce | `--seed 2 --rounds 72` | 72 | 21, by the same | not noted | 0 |
| 88fa734 | none (seed 1) | 200 | 1, by finding 3 | 223,324 | 0 |
| ecb92b2 | `--seed 3 --rounds 48 --only lost-disk,move` | 48 | 0 | 74,133 | 0 |
| a0734b4 | none | 200 | 0 | 238,705 | 0 |
| a0734b4 | `--seed 2 --rounds 160 --only anything,stall,idle-mount,take,move` | 160 | 0 | 112,598 | 0 |
| 98c04c7 | none | 200 | 0 | 239,532 | 0 |
| **327b05c** | none | **200** | **0** | **242,530** | **0** |

The run at 98c04c7 had 138 power losses, 114 cuts, 47 kills, 28 hung disks, 18 pauses, 17 restored backups, 17 destroyed disks and 58 resolved divergences.
All 200 volumes and 58 whole copies passed fsck and the databases' checks. 47,769 sales were found only in a copy. Another 9,883 were on one disk only when that was destroyed; each such loss was
reported, and they are not counted as lost. 39 evicted mounts tried to sell, 12 of them through QEMU, and none could.

## It can fail

| Daemon | Flags | Rounds that lost sales | Sales lost |
|---|---|---|---|
| 26a97ce | `--access shared --rounds 4 --only idle-mount,two-mounts` | 3 of 4 | 1,939 of 3,819 |
| 3511fa8 | `--config '' --rounds 12 --only idle-mount,two-mounts,merge --max-failures 12` | 10 of 12 | 6,522 of 28,700 |

If PostgreSQL will not start on an image, none of that image's sales counts as found. `make test` repeats the first of these, and requires it to lose sales.

## What it found

1. **After a forced hold or a loss, the audit log no longer verified.** Those entries had the key `node` twice. Fixed in 88fa734.
2. **A planned move through nbdfuse was refused for the grace period,** since nbdfuse never sends `NBD_CMD_DISC`. Since 88fa734 a hold ends with its process.
3. **A holder whose disk hung got EIO, though its peer had no client,** and SQLite failed a sale (seed 1, round 148). The fix is taken to be 89918c1, "no write is overtaken by itself". The
   failure depended on timing, and showed in 1 of 17 rounds of `move`; it has not in the 90 since.
4. **A read-only mount on the standby that is remounted writable can destroy the file system.** It is granted the hold with a stale cache. ext4's checksums mostly stop it in time, but in 2 of 17 rounds fsck
   failed and PostgreSQL would not start. This is not fixed: [the options](who-may-write.md#options) say why, and the guarantees state it. `--only read-only-standby` plays it.

## Choices

- **Two NBD clients.** QEMU reconnects by itself, so only it can test a fence, or a mount that outlives the daemon. nbdfuse showed finding 2.
- **The ledger believes a node only when that makes the check stricter.** A link that times out on a starved machine therefore fails no round, and no timeout had to be raised.
- **Only `data/` is on the disk that loses power,** as in the guide. So a mount can be missing, and `status` still answers while the disk hangs. The block-level drill covers the audit log's power losses.
- **The seed fixes each round's scenario and choices,** whatever the number of pairs. The timing is the machine's.

## Tests that changed

- After ecb92b2 made a survivor that was down record a loss, `lost-disk` gained the case in which nobody runs `accept` before the disk is replaced.
- In the block-level drill, a backup that was copied back used to sell alone at once. Now it must first answer no read for 3 s, is then accepted, and sells. Promise 34 is checked as before.
