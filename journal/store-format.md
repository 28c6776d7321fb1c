# The store's log, checkpoints and checksums

**Problem.** At 15,000 writes/s there are about 5,000 commits a second, each padded to 4 KiB: 20 MB/s
of log. A full 4 TiB map is 8 GiB. If the log could be trimmed only by saving the map, even a 1 GiB log
would force an 8 GiB write every 50 s, and a fresh node may take only 32 MiB of disk.

| Option | Why not, or why |
|---|---|
| Log, then whole-map checkpoint | The arithmetic above |
| Write back dirty map pages | Uniform writes dirty a page each: doubles the writes |
| **Ring, then packed journal, then snapshot** | The journal costs about 15 bytes a write. A snapshot is due only when the journal is half its size, or 512 MiB (since [shortened](large-maps.md)) |

All three are estimates; only the last was built.

**Snapshots without stopping.** A copy-on-write tree would make one trivially, but uniform writes would
copy a 32 KiB leaf each: 4 GiB in an 8 s snapshot of a full map. A fuzzy snapshot is wrong once an
image is frozen during it. So each map keeps the old values of just the blocks that change ahead of
the scan. Sets are small enough to share in 4 GiB chunks.

**xxh3, not CRC32C.** The plan was CRC32C. But a block that ends in its own CRC32C, as ext4's metadata
blocks nearly do, has the same CRC whatever it holds. An older version left in a reused slot would then
pass recovery's check for a torn write, and the peer's other version would pass as a repair.

**Two holes found while writing recovery**, before any test:
- After a restart every unreferenced slot is free, including slots that the last, unvouched commits
  name. Reusing one and crashing again would make an acknowledged commit look torn. So opening a
  store first records in the superblocks that everything replayed is synced.
- The last commit has no successor to vouch for it, so damage to it would pass as a torn tail for ever.
  An empty commit now follows 50 ms after the last real one.

**Checkpoint space is reserved before slots are.** Otherwise slots could take the last of the disk, and
the record that releases a copy to make room could not be written.
