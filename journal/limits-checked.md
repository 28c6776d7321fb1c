# The limits, checked

Release 0.3.0 listed some thirty entries as bugs which were thought to be none. Each reason was checked at 01225d62 by a reviewer who had written none of the code,
from the code, the bug's file and its test. None loses a write that could have been kept, so all are now among [the limits](../docs/guarantees.md#limits-that-no-two-nodes-can-avoid).
Three proofs cover less than their entries did, and those entries were split.

**A later review undid most of that.** Two runs that look alike to this design prove too little if a second memo, a ticket or a refusal would tell them apart.
So K15, K16, K23, K30, K39, K44, K46, K54, T247 and those that err on the safe side are open bugs again, but for K26 and K28. [The last check of the documents](checks-0.4.0-documents.md#the-limits) has what stays.

## The faults leave no right answer

| Entry | One run | The other | Verdict |
|---|---|---|---|
| [K15](bugs/K15-sales-beside-a-memo-that-is-out.md) | The power fails in a cut | The memo's disk fails, the node sells, the power fails and the data disk goes back | Holds, given promise 2. Only to refuse that sale would part them, and a boot disk would then stop a sound depot |
| [K23](bugs/K23-a-dead-clients-delayed-write.md), shared | A proxy delivers a dead client's write | A live client sends it last | Holds |
| K24 | The peer died in the blackout | It sold on behind a cut | Holds. The volume may be old, and nothing is overwritten |
| [K41](bugs/K41-an-empty-node-waits.md) | The silent peer's block is empty | It holds a sale | Holds |
| [K44](bugs/N201-a-stalled-disk-fails-a-newer-write.md) | A write reaches a stalled node just before the peer's lone one | Just after | **Holds only for writes close together.** In its test the peer wrote before it dialled, which a better handshake could tell. A much older write is listed as avoidable |
| [K46](bugs/N139-a-tcp-client-can-be-asked-only-four-times.md) | The client lives | It died after the last byte that can go ahead of a reply | **Holds for the flapping link.** Long trims and zeros stay a bug |
| K54 | A silent caller is a slow operator; the peer is busy | It is one of a flood; it pretends | Holds |
| K55 | Neither log had the entry | Both roots put all files back | **Holds for two roots.** Against one, the other node could tell, so that stays a bug |
| [T247](bugs/T247-a-retired-logs-change-is-logged-again.md) | The retired log has the change | The file was edited since | Holds. An entry too many is the safe answer |
| [T5](bugs/T05-a-torn-sector-costs-the-older-block.md) | The power tears an unanswered write | It was answered, and its sector went bad | Holds for the EIO, once the memo is lost. The older block is kept |
| [K17](bugs/K17-a-resync-goes-on-without-a-block.md) | The sector reads tomorrow | It never does | Holds for the EIO. The older block is kept |
| [K35](bugs/K35-a-pipe-or-a-reconnect-spoils-a-backup.md) | A pipe leads to a new file | Over a chain's base | Holds |
| [K39](bugs/K39-a-hung-unit-or-a-lost-cable.md) | A unit is idle | It hangs | Holds, for a program that knows nothing of the application |
| [K30](bugs/K30-a-chown-after-a-crash.md), after 0.2.0 | A `chown` | A restore in place | Holds without birth times |

K9, K38, T50 and T62 are limits of room: the data that must be kept does not fit. T61 is not, since the room is there and only comes late. It costs one ENOSPC, and is listed as avoidable.

## They err on the safe side

Each expected failure stopped at its needless copy, alarm or error, and so showed nothing after it. Each now goes on to the way out, reads the sales back, and fails only in its last line.
No loss was found.

| Entry | What its test now shows first |
|---|---|
| K25 | Its test had one busy writer, and never diverged. A new one has two, diverges with the shipped patience, and finds both sides' sales on both nodes |
| K26 | A `release` and a `resolve` lead out, and both sides' sales are kept |
| K27 | Both volumes have the write |
| K30 | Every sale is read after a meeting, and after an `accept` |
| K38 | Once there is room, every sale is read, and the refused write has left old or new blocks |
| K40 | The old disk gives an error and no old data, the other node serves, and a `resolve` keeps every sale |
| K44 | After the error, both nodes have the peer's write |
| T62 | With room, the pair becomes level with every sale |

K28, K43, N74, T110 and T220 are stories. None of their failures ends a run, so the pair settles and the oracle reads all back, and any other failure fails the test.
T220 had a gap: none of its 64 seeds shows it, and the later seed that does was judged only for that. It must now reach its end with no other failure.

T220's cause had only been guessed. Its story shows the copy with 6 of 704 further seeds when a node remembers 8 generations, and with none of them at the real 4,096.
K28's shows its divergence with 36 of 64 seeds, and with none. So the guarantees name that edge for both.

T61's remainder and K41's wait beside a slow peer have no test of their own.
