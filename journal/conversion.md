# Converting stores of formats 4 to 6

## The problem

600 servers have full stores of up to 4 TiB in an older format, and no second disk. Each may have copies, a replica, marks, and commits that only its memo carries.

## The options

| | Room | Out of service | |
|---|---|---|---|
| Empty the node, and fill it from its peer | None | Hours, on one disk | A diverged node cannot do it |
| Keep the old engine running while the map is written | The map | Seconds | Two engines for good, and a log of what changes meanwhile |
| **Write the map at the first start, and move no data** | The map, less the idle checkpoint | 20 s a TiB | The peer serves meanwhile, but not while the second node converts, since the releases do not mirror |

The map and the log are new files, and the dump goes to the checkpoint file that is not in use. One superblock's rewrite then changes the format.

The first version started the old engine, converted what that held, and opened the result afresh. So the node never heard of the blocks that were found damaged,
or of the commits that were put back, and a store that was cut short could no longer be exported. Now the reader only reads, and hands its findings on.

## Measured

Single runs on an overloaded machine, with a real disk. The store was forged with `synthetic::fill` of e75a101d: full, with one version, its slots in no order, and no data.

| A full 4 TiB | Time | Peak memory |
|---|---|---|
| Loading the old map | 8 s | |
| Checking and converting | 70 s, nearly all on one core | 8.8 GiB, where e75a101d reads it in 8.6 |
| Running afterwards | | 164 MiB |

Packing has since been shared among up to 16 threads. On a machine with a load of 75, 512 GiB then took 9 s, which shows no gain. It was not timed on a quiet one.

Its map took 12 GiB, since cells are left an eighth empty, and each checkpoint 1.1.

## The pause of an upgrade

The standby converts while the seller sells, but the two releases do not mirror. So the standby is behind when it is done, and only a converted seller can bring it level.

| Order | The depot stands still for |
|---|---|
| The standby, and then the seller | The seller's conversion |
| Stop the sales, convert the level standby, and sell there | The standby's conversion |
| Convert the standby, stop the sales, copy the seller's changed ranges by NBD, and sell on the standby | Seconds. Not built: each depot would diverge, and a copy that broke off would leave a torn file system that nothing reports |

No order helps, so the conversion itself was shortened. Up to 16 threads pack parts of 4 GiB while one writes the last round's pages.

| A full 1 TiB, forged as above, on tmpfs | Three runs, in turns | Of a core | Peak memory |
|---|---|---|---|
| One thread | 28.5, 25.3 and 31.9 s | 12 to 18 s | 2.23 GiB |
| **16** | 10.7, 18.1 and 14.7 s | 12 to 16 s | 2.37 to 2.43 GiB |

The machine's load was 80 to 130 on 32 cores. Parts were first cut by block numbers, which for the tests' large and nearly empty volumes meant a great many threads. They are now cut by the old map's leaves.

## Reading a stopped one

The commands convert it in memory, so that they have one way to read. The old map is freed as the new one grows.

| | Peak memory for each TiB |
|---|---|
| e75a101d | 2.2 GiB |
| Each page kept in the buffer that it was framed in (4 TiB) | 7.1 GiB |
| **Each page copied out of that** (1 TiB) | 2.6 GiB, and 13 s |

Freeing the old map was expected to be enough. Only the measurement showed the buffers. Reading the old map directly would save the last 0.4 GiB and the wait, but every command would need two paths.

## What real binaries found

`testing/upgrade-steps` and `testing/incidents/old_formats` use what earlier commits wrote. The room that a refusal named was too little for a store that had been copied with holes.
See also [N330](bugs/N330-a-crash-while-commits-are-put-back.md) and [N331](bugs/N331-an-upgrade-forgets-a-clean-stop.md).
