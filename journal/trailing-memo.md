# One sync for a level pair

The mode has been [removed](bugs/Q17-a-trailing-memo-hides-a-loss.md). Its code is [a patch](../experiments/trailing-memo.patch).

## The problem

A mirrored write waits for two syncs on each node, and the second is on the boot disk. `trailing_memo` spared it by letting no write wait for the memo. Then a kill was enough to hide a
rollback, lone writes lost their only witness, and a flipped bit could drop a sale ([T106](bugs/T106-a-flipped-bit-beside-a-late-memo.md)).

## Why it stays off

One sync cannot tell these runs apart. A small model that tries every run of three writes found the first two pairs in each quicker design, and not in the default.

| Harmless | Harmful |
|---|---|
| The power fails just before a commit lands | The commit is answered, the power fails, and the disk goes back |
| A blackout comes before the peer has the write | The write is answered, and the peer's machine goes back |
| The last commit is torn | It was whole, and has been damaged |

The rule on old disks comes before speed. Every phase but the level one needs the exact memo anyway.

## The rules

1. **Only a level pair's writes are quick,** and only beside a peer whose hello has the new field.
2. **A reply needs a fresh memo:** a durable one that names a write of the last 250 ms. It is synced every 100 ms, or 2,048 writes. The exact memo must also be written, so a kill loses nothing.
3. **That memo has a ceiling:** the node may have confirmed 4,096 more. It counts only beside an empty or outdated disk, and goes in the next lull. Without it, a disk that dies with the power makes its machine pass for a backup.
4. **A commit's parity also covers its data.** So one damaged block is mended ([twins](twins.md)).
5. **A copy of writes in flight is unsettled if both nodes were down.** The store notes that from the meeting until the pair is level, and the copy has it in its salt.

The ceiling follows all that 0.3.0 reads of a save, and that release passes a salt on unread. So none of this needs a new format.
[Q17](bugs/Q17-a-trailing-memo-hides-a-loss.md) lists what was given up.

## The options

| | Outcome |
|---|---|
| Nobody waits, as in 0.3.0 | See above |
| A divergence whenever the evidence is ambiguous | It closes case 3 only. On real daemons 9 of 20 ordinary blackouts then needed an operator, and none of 20 without it |
| Carrying mirrored commits, as 0.2.0 did | It closes cases 1, 2 and 5, but the boot disk stays on the path |
| Keeping an unreadable last commit | A power loss alone would then cost the older block ([T5](bugs/T05-a-torn-sector-costs-the-older-block.md)) |
| Counting `sent` for every machine that might be restored | It changed what the default reports. Now it counts only for an outdated disk |

The prototype's figures, as medians of three runs in turns on an overloaded machine. Only the large ratios mean anything.

| | 0.3.0's default | Without the stamp | These rules | Without the written memo |
|---|---|---|---|---|
| One in flight beside a memo's flush of 2 ms, p50, ms | 9.3 | 5.3 | 1.3 | 0.7 |
| With 8 ms | 22.0 | 14.1 | 1.7 | 1.0 |
| GB a day to the memo's disk, at 1,000 writes a second | 198 | 109 | 15 | 11 |

The written memo costs a round trip to its thread. A mapped file in `/run` should spare that, but each start would have to merge it.

## Traps

- Saves that are only written are timed too, or a node with a hung memo learns 100 ms late that it has stood still.
- Such a save names no commit for the log's end. Whatever else relies on a commit asks for a save that is synced.
- A cached save must never count as fresh in the default. `Fresh` names nothing until a level write has been logged under the setting.

## What was run

Syncs on the seller for 2,000 writes, one in flight, counted with `strace`. Each save wrote two pages.

| | The memo's | The stamp's |
|---|---|---|
| By default | 2,004 | 93 |
| With the setting | 32 | 35 |
| With it, beside the real 0.3.0 | 2,003 | 68 |

Of the first 10,500 random schedules with the setting, two failed. Both were case 3, which the oracle then learnt. No failure was of another kind.
