# Growing a volume

## The problem

Growing meant exporting, wiping both nodes and importing: by extrapolation eight hours without sales for 4 TB, and it dropped the copies.
The paged store makes its own part one record. What is left is for two nodes to agree on a size, through cuts, restores and new disks.

## The options

These were reasoned, and only the last was built.

| | For | Against |
|---|---|---|
| The size belongs to a version, and growing is a numbered write | The history orders it, and a copy has its size for nothing | A replica is then larger than the volume beside it, so every bound in the core needs a version. A promotion shrinks a device under its client |
| Two phases, with a prepared state on disk | Nothing grows unless both will | A node that is cut off while prepared is in doubt, and a restored disk still needs a rule of its own |
| **The size only rises, and two disks take the larger** | No state in between. One rule covers a cut, a backup and a new disk | An interrupted `grow` may still take effect |

The new blocks are zeros in every version, so growing changes no version, and needs no place among the writes. It holds none up, and costs each node one commit.

## Details that were not obvious

- **The peer grows first**, since its answer is also the check of its disk. It answers before its commit is durable, in the most urgent lane. Otherwise one of its clients could write a new block that the other node lacks.
- **At a meeting the smaller node grows and says hello again**, so nothing after the hello knows of two sizes. A size that the volume has never had is still refused, which is why the first one is remembered and passed on.
- **`twinvol.toml` is not rewritten.** If its `size` could make a pair grow, a typing mistake and an empty disk would do so for good, without a check of either disk.
- **A copy's size is not in its listing.** The nodes take two unequal listings under one name for two copies, and a backup would have the unstamped one. Sizes are a map of their own, merged by taking the smaller.
- **NBD cannot announce a size.** The runner sets the kernel's device by netlink, and the daemon lets an open connection use the new blocks.
- **The check is for a full volume**, although `init` only warns. A file system that has grown cannot be shrunk under its mount.
