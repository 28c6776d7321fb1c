# An independent check of the tests that changed since e75a101d

A fault test may only be replaced by one as strict. A reviewer who wrote none of these changes read those that came with the [paged store](../paged-store.md), up to 6f59c95c. The verdicts are model-labelled. A row that names no run rests on reading. The reviewer's own mends have had no second check.

## What is still weaker

| What | Evidence |
|---|---|
| e9a839a1 allows one seller on a lossy link 110 ms, not 100 | A limit was raised, and the system was not fixed. It is the open bug [N340](../bugs/N340-a-very-lossy-link-holds-a-write.md), and older: 1 seed of 998 shows it on either format |
| The fix of [N300](../bugs/N300-a-restored-holder-beside-a-crashed-peer.md) fences a holder if both nodes lose power within its first write | No restore is needed for that. Its story fails with 21 of 64 seeds, and is listed under [N74](../bugs/N74-needless-refusals.md), as are two more that nobody has traced |
| A full volume needs 3% and 1 GiB beside its size, and needed 1% and 20 GiB | That is the design's price: 63 GiB more at 4 TiB. The changelog now says so |
| The oracle counts a disk that cannot read its map as hung (27951490, 1656c2c5), and the incidents with passing errors spare the map (2325f04d) | Format 6 knew at once which blocks it could not read. Now requests wait for the page, and two bad blocks in a cell fail the whole disk |
| Writes wait for the whole of a dump that replaces a full journal, once the log is full | Format 6 gave ENOSPC after 1 s. With a dump of 2 s and a tiny log they waited 1.9 s, and none failed |
| The real tests of flapping and overwriting (7fd3991b, 5d669a60, c2bd10ed) | They allowed all files 1 MiB of growth. Now the log may take 12 MiB, the map 8 and spare slots 22, on disks of 64 MiB only. Exact checks remain in the simulator and the store's model |
| 818ad3a8 takes two unreadable blocks under the last head for a torn commit, and writes over them | A start used to refuse. An acknowledged commit there now rests on the memo, as one with wrong bytes always did |
| The peer's fuzzer has no patience (22e3fe30) | The only writer's early leaving, which is the default, is not fuzzed |
| The tests of N370 and N371 each replay one seed | A change of timing can empty the first, and fail the second although nothing is fixed |
| Old tests without a successor by name | Two on giving slots back for ever to a disk that another program fills. And for format 7, a forged slot that two blocks share, and marks outside the volume |

## What was unsound, and is mended

| What | Evidence | Outcome |
|---|---|---|
| [N301](../bugs/N301-a-meeting-without-the-disk-hides-a-loss.md) was half fixed | If the seller's disk died between the first meeting and the peer's fetch, the sale went in silence, in 83 of 150 cases. None did if the seller had run 200 ms longer | Fixed in 875e3e8d. In 1,792 cases of seven orders of faults, the sale was then kept, set aside in a copy, or reported |
| So was N300 | A reset within the first meeting let the stale holder write in 34 of 192 cases, and a kill in 89 | The same commit |
| cfb920c8: the drill's `damaged-metadata` flipped nothing in the log or the checkpoints | It looked for the superblock's magic. No node of 8 saw damage | 18 of 18 do, and lose nothing. It fails if it finds nothing to flip |
| 92c38c7b: `emptied` seldom reached `empty` | 1 round of 4 on one pair, and 4 of 4 on new pairs | It has a pair of its own |
| 287b5c98 deleted eight tests of refused room | The checkpoints' pauses are still in the product | Six are ported, and pass. One of them has the new rule for a full journal |
| 2e705501 let the simulator's overwritten files grow by 32 blocks | At rest they are equal, with 10 shifts of the seed, patient or not | That is checked again |

## What is sound

| Change | Verdict |
|---|---|
| [N231](../bugs/N231-flaps-outrun-the-history.md), and the end of its expected failure | On format 6 with the fix, none of the 3,000 neighbours fails. On format 7 none fails even without it, so that story guards nothing there. The new incident does fail without it |
| 27951490, the simulator's sizes and the leak check | No leak is allowed, and a limited disk is fuller than before |
| 2e705501 and d7fdee27, slow disks of twice the latency | Format 6 leaves the distant link with disks of 8 ms, and stays at 12. Format 7 leaves at 12, and stays at 16. So for a commit of the same length it is no worse. Both leave it with fast disks |
| 2e705501, the interrupted write | The old form ends in a divergence, so it never reached its check |
| 2e705501, the rest, and 3d34b9f4 | As strict. Its message omits two longer logs and a larger cache, none beyond a real store's |
| 2f065eb1, moved stories | Each still demands its known failure. Two were rewritten, and may show it by another path. The oracle excuses a page only if the backup's last commits lack it |
| 25185c1e, 18284e09, 88ddf76f | The oracle or its driver was wrong |
| b5db5554 | It blinded one rule of the oracle, unmarked. 7c66793b mended that |
| dbf1a65e, a rollback and a write that was only read | The oracle asked more than was promised. It still demands every acknowledged write |
| b9292b37, a write in the turn of a promotion | Only its body marks it. It admits only the peer's unacknowledged writes, on a connected node, and excuses no loss |
| 15013791, writes that cross beside a hung disk | Either order is right for writes that are in flight together. It no longer judges rivals within 20 ms |
| 02062acc | It drops an expected failure, unmarked. Seed 1267 passes, and a direct test replaces it |
| 7fd3991b, 4328baaf, 8a815a71, the sizes of full disks | The same checks, and one more. Both tests of `empty` also passed once without their new sweep |
| 976b67de, 5147138b, 77d9b43d, 709af033 | The same faults, where the data now lies |
| 5eb3e4a8, 2a129783 | They mend only a setup |
| cfb920c8, `cut-short` | Of 8 rounds, 5 were refused and 3 started |
| The old engine's model test | The new one has the same contents as its model, with crashes, rot and full disks |

## The slow resync behind 92c38c7b

The old `emptied` took 21 to 49 s a round at a load of 70. Later, at a load of about 55, its 256 MiB took 10 to 15 s on a full disk beside writers, and 3 to 9 s without them. Single runs on a roomy disk took 8 and 10 s.
That shows no large cost of the full disk, but the machine was too busy to rule one out. It was not traced.
