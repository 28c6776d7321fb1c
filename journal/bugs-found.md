
## A lone write was acknowledged after its node had adopted the next generation
- **Found by:** the simulator, seeds 5 and 78.
- **Cause:** the meeting held new writes but did not wait for those on their way to the disk. Nothing was lost, since their marks were in the plan, but a client could be told "saved" after its volume had been replaced, and no outside observer could tell which generation the write belonged to.
- **Fix:** a round now drains the writes under way before it sends its last marks. It costs at most one sync on each node.

## A copy whose only disk was gone took its node down, again at every start
- **Found by:** the simulator, seed 2658 (4 TiB, an emptied disk).
- **Cause:** the loss was logged as a set of every block in the volume, which on a large volume with a small ring is a commit larger than the ring.
- **Fix:** the ledger marks the copy as lost with one flag.

## A frozen image vanished in the middle of an export
- **Found by:** the simulator, seed 610.
- **Cause:** on a node that serves its last whole image, a freeze lent out that image, and a fork or the end of the resync dropped it.
- **Fix:** an image is dropped only once neither the ledger nor a freeze holds it.

## A write was acknowledged after a revert had taken it out of the volume
- **Found by:** the simulator, seeds 9935 and 15233.
- **Cause:** revert failed the writes that were queued, but not those on their way to the disk. They ended up in the copy, and their client was told "saved".
- **Fix:** they fail with Replaced.

## A full node that restarted made its own volume unreadable
- **Found by:** `a_full_disk_gives_enospc_keeps_the_copys_own_blocks_and_recovers`, on a real 512 MiB ext4.
- **Cause:** "too full to mirror" is not kept across a restart. The node adopted the 64 blocks in flight as missing, found no room for them, gave up its last whole image (which freed nothing) and left the pair again. Those blocks were then EIO until there was room.
- **Fix:** a node asks for room for one resync batch before it adopts a plan that gives it missing blocks, and otherwise stays separated and whole.

## A repaired block was damaged again after a power loss
- **Found by:** the simulator, the incident test of repair on read.
- **Cause:** the repair was written in place but never synced; on an idle volume nothing else syncs the file.
- **Fix:** a finished repair starts a commit.

## A store with valid hashes and an impossible map opened, and later panicked
- **Found by:** the `disk` fuzz target, with re-hashed frames: "slot 34 was freed twice", a 266 MB allocation, and an overflow of the ring's position.
- **Cause:** recovery checked hashes, and trusted what they covered. Two blocks could share a slot, the bitmap of free slots was sized by the largest slot named, and counts could start at their maximum.
- **Fix:** a start refuses a slot that is shared or lies in the ring, before it writes anything. The bitmap has pages only where slots are used. Marks outside the volume and counts above 2^62 are damage.

## A count from the peer overflowed in `twinvol status`
- **Found by:** the `peer` and `disk` fuzz targets.
- **Cause:** blocks were multiplied into bytes, and bytes into a percentage, unchecked. A release build would have shown a wrong figure, not panicked.
- **Fix:** the first saturates, and the second is done in 128 bits.

## A broken table header in twinvol.toml was a panic
- **Found by:** the `settings` fuzz target: `==\n[.`.
- **Cause:** a bug in toml_edit 0.23.
- **Fix:** toml_edit 0.25. The input is kept as a test.

## A resolve that was undone still cost its loser its writes in a later merge
- **Found by:** review; `a_resolve_that_was_undone_does_not_cost_its_loser_anything_in_a_later_merge`.
- **Cause:** only the loser had adopted, and then it forked, which marks all that it was missing as the peer's writes. That included its own. Undoing the adoption kept those marks, so `diff` showed an overlap that did not exist, and a merge would have moved those writes out of the volume into a copy.
- **Fix:** undoing an adoption forgets what was forgone since, if the node was whole before it.

## An old disk served stale data after its adoption was undone
- **Found by:** review; `an_old_disk_whose_adoption_is_undone_still_knows_that_it_is_old`.
- **Cause:** an adoption clears `outdated`, and undoing it did not set it again. A cut before the next verdict left the node serving what it had known to be old.
- **Fix:** the seal keeps `outdated` with the rest.

## After a revert, an automatic resync took an acknowledged write from the peer
- **Found by:** review; `a_revert_past_the_nodes_own_sale_does_not_take_it_from_the_peer`.
- **Cause:** a last whole image counted as behind only for the *peer's* lone writes. A target that wrote alone, reconciled and was then reverted looked as if neither side had written, and could become the source. The write survived only in the revert's copy.
- **Fix:** either side's lone writes make the image behind, so the verdict is *diverged*.

## Releasing a copy just after a resolve could spin a core until the next cut
- **Found by:** review; `a_pair_comes_to_rest_when_a_copy_is_released_while_it_is_being_replicated`.
- **Cause:** the pair became level while a survey's answer was on its way. The answer left work, and so a deadline of "now", that a level session never looked at.
- **Fix:** the sender and the replicas are polled whether level or not.

## The scrub ran without a pause through a copy that had been released
- **Found by:** reading; not reproduced.
- **Cause:** its pause was in proportion to the blocks read, and a dropped image has none, but still has the volume's whole map to step through.
- **Fix:** it leaves a dropped image at once, and pauses for the blocks that it passes, read or not.

## A queue of large trims could outlast the link timeout
- **Found by:** reading, then timing the store alone (release build, no disk, a loaded machine): 22 ms for each fully mapped 4 GiB trim, 99 ms under a frozen image, and about 100 ms more to reclaim its slots. The lost link itself was not reproduced.
- **Cause:** a trim needs no slots, so the store had room for any number of them in one turn.
- **Fix:** a batch that has freed 65,536 slots takes nothing more.
- **Still open:** going back to an image and giving up a copy's surroundings each take one turn. Timed the same way with 18 million blocks: 7.7 s and 4.2 s.

## A restored backup's lone writes were overwritten although the pair had never received them
- **Found by:** the simulator, seed 25450.
- **Cause:** the target learned the source's lone generations when it adopted. The source's disk then died and the target went back to its last whole image, but its history still listed them, so a backup of the dead disk looked as if it had nothing to add.
- **Fix:** a fork that gives up writes forgets the peer's lone generations, so that backup meets an operator.

## Writes got ENOSPC for a quarter of a second after room was made
- **Found by:** `a_full_disk_gives_enospc_keeps_the_copys_own_blocks_and_recovers`, in a run that by accident still had an unrelated planted bug, which changed its timing.
- **Cause:** the store remembered a refused `fallocate` for 250 ms and failed writes on that memory.
- **Fix:** a write that needs space now fails only on a fresh refusal. `the_first_write_after_room_is_made_succeeds` covers it.

## Three gaps around the start of a meeting
- **Found by:** reading the core.
- **Cause:** a pending adoption was settled by whoever connected, even a clone or another volume's node. An old disk went on serving until the verdict, which waits for a list of all its blocks. A copy marked lost stayed lost when the disk that held it came back.
- **Fix:** the hello carries the node's identity, an old disk falls silent as soon as the histories show it, and each meeting looks for lost copies again.

## A pair's only writer could not read blocks that it had
- **Found by:** the first full storm: one read in 578,825 waited 10 s and failed with EIO.
- **Cause:** after a brief split in which nobody wrote alone, the blocks in flight came from the longer log. The first node numbers the writes, so its log is the longer one even when the second has all the clients. The second became the target for 1,024 blocks of which it held the last acknowledged version, and the next cut came before they had all arrived.
- **Fix:** the only node that has clients, and has stayed up since it mirrored, is the source. The longer log still decides after a restart, where it protects against an unrecognised backup, so a writer that was killed remained exposed for that one short resync, until [restored-disks.md](restored-disks.md). `the_only_node_with_clients_does_not_wait_for_blocks_that_were_only_in_flight` covers it.

## A busy disk looked like a paused process, and split pairs whose link was whole
- **Found by:** the first full storm: "this process was paused" 245 times, three of them before any flap.
- **Cause:** io_uring starts an operation on the submitting thread, and sleeps there for a tag when the device's queue is full (68 of the 72 sampled stacks that were not back in `epoll_wait`). A turn with hundreds of writes then outlasted the link timeout.
- **Fix:** at most 16 operations are submitted inline at once, and if that takes over 5 ms, the kernel's workers get everything for a second. Only the storm exercises it.

## A restored disk was sent blocks that it already had
- **Found by:** three end-to-end tests of old disks: 6 to 8 MB crossed for 500 blocks that differed.
- **Cause:** a block that a client was waiting for skipped the comparison of hashes. The resync used to outrun the reader; once it started cautiously, the reader won.
- **Fix:** those blocks are offered by hash too, at the price of one more round trip.

## One failed read cost a copy's replica that block for good
- **Found by:** reading; `a_block_of_a_copy_that_its_holder_once_failed_to_read_is_replicated_at_the_next_meeting`.
- **Cause:** a batch did not tell a block that the sender lacks from one that it failed to read.
- **Fix:** it does, and the replica asks for the second kind again at each adoption.

## On a volume that merges by itself, a restarted writer did not fetch the blocks in flight
- **Found by:** reading two changes side by side; `a_restarted_office_that_has_served_a_client_can_read_its_blocks_after_the_next_cut`.
- **Cause:** only a target whose last whole image was unused fetched them before it served, and on such a volume every image counts as used. So the one target that cannot go back was also the one that did not wait.
- **Fix:** it waits whenever its image lacks no acknowledged write. A cut between the adoption and the blocks' arrival still leaves them unreadable there until the link is back. In a one-off simulation with one writer, 150 seeds of 150 random cuts, heals and kills each, that failed 5 requests on such a volume (2 before the fix, on other schedules) and none on an ordinary one. Closing it needs a fork, which [merging-by-itself.md](merging-by-itself.md) rules out.

## In the oracle: a freeze that an adoption overtook
- **Found by:** seed 5334253, the one failure in 400,000.
- **Cause:** the freeze was sent 35 us before an adoption and carried out just after it, so its image lacked the block that had just become missing. The oracle allows that of a freeze sent after the adoption, but noted the missing blocks only when the freeze was sent, and at writes.
- **Fix:** it notes them whenever they change until the freeze is answered, as it does for requests. The node is unchanged.

## A merge with an old disk missed an overlap that arose after the verdict
- **Found by:** seeds 70142402 and 70558296, and 80027819 with `--restores`: 3 of 1,250,000; `a_merge_with_an_old_disk_keeps_a_trim_that_it_overwrote_only_after_the_verdict`.
- **Cause:** against an old disk, every block with data on either node counts as written by its peer. Those blocks were listed once, when the meeting began. If the old disk then filled an empty block, a merge took that for its write alone. So it replaced the peer's trim, even if the peer was the winner, and kept no copy of the trim. Only zeros were ever lost.
- **Fix:** all that the old disk has written alone counts too. Both nodes must make the same plan, so the protocol is now `twinvol/7`.

## A merge put old data in place of acknowledged writes, without a word
- **Found by:** reading the failure of seed 118890 ([changed-tests/round-1](changed-tests/round-1.md)); `a_merge_that_cannot_have_one_sides_blocks_needs_force`.
- **Cause:** B crashed in the middle of a resync to A, with writes in flight that only A had, so each was owed blocks by the other. A then forked, which moved those writes into a copy. A merge gave B its missing blocks from A's old image, whoever won, and reported no overlap. The copy had each block's last write, but the volume went back past writes that B had acknowledged. A replacement in B's favour was refused in this state; a merge had no such check.
- **Fix:** the merge is refused unless forced, and the audit log now records that force. The order crosses the link, so the protocol is now `twinvol/8`.
- **Not done:** B's own last whole image may hold better data than A's. Taking it from there would need a fork of single blocks.

## A volume that merges by itself still did so
- **Found by:** reviewing the fix above; `a_merge_that_would_need_force_is_left_to_an_operator`. The oracle excuses the loss of what a `revert` set aside, and 10,000 seeds with `--debts` missed it.
- **Cause:** the new check was in an operator's merge only. Such a volume does not fork by itself, but after a `revert` it made the very merge that an operator is refused.
- **Fix:** both kinds share the check, and the pair stays diverged. Flaps cannot bring that about: it takes a node that has gone back. Both nodes must make the same plan, so the protocol is now `twinvol/9`.

## An old disk that lacked a block won without force, and got zeros there
- **Found by:** seed 7319 with `--debts`; `an_old_disk_that_lacks_a_block_since_trimmed_wins_only_by_force`.
- **Cause:** against an old disk, every block with data on either node counts as written by its peer. A block that the backup was still owed, and that the pair had since trimmed, has data on neither. So the backup passed for a winner that could be made whole, and its volume had the later trim mixed in.
- **Fix:** what the old disk is missing counts too.

## After a rollback, `revert` dropped acknowledged writes and kept no copy
- **Found by:** seed 210270429 with `--restores`; `a_revert_keeps_a_copy_even_of_blocks_that_seemed_to_be_in_flight`. It fails in the same way at c1b9ce7, so 7d2e5ed, 10ef9fa and 13e26db did not cause it.
- **Cause:** B was rolled back in place, and passed for a node that had crashed. It had received two of the three blocks that seemed to be in flight, and were in fact acknowledged, when an operator reverted it. Going back kept no copy of such blocks, since the peer has them. But `revert` is for a peer that is gone for good, and it promises a copy.
- **Fix:** a `revert` always keeps what it sets aside. A fork to take a write is unchanged.

## ... and then took them out of the peer's volume, though nobody had written
- **Found by:** the same incident, once the fix above let it get as far as the next meeting; then seed 220061167 with `--restores`, which also fails at f7feddf.
- **Cause:** the blocks that the `revert` gave up were only in doubt, so the verdict was that neither side wrote. The reverted node could then be the source, and the peer's acknowledged writes went into a doubt copy. That is allowed only if the restored node writes alone.
- **Fix:** after a `revert` of a node that has not written alone they are forgone, so the pair is diverged. That costs a `resolve` where the blocks really were in flight and the peer does come back. Making the peer the source would avoid it, but needs a change to the protocol, and would change blocks under the clients of a volume that an operator was told is whole.

## A block that force gave up came back, and a plain merge replaced it without a copy
- **Found by:** seeds 1487, 13119, 19454, 21246 and others with `--debts`; `a_block_that_force_gave_up_is_an_overlap_once_its_node_goes_back_to_it`.
- **Cause:** a node that goes back takes whatever it was missing for newer than its image. That is false of a block that its peer had itself gone back on. So the merge took the peer's older version over an acknowledged write that clients could read again.
- **Fix:** such blocks count as written by both sides. See [two-way-debts.md](two-way-debts.md).

## A survey's answer could make a commit larger than the ring
- **Found by:** seed 320299716 with `--debts`, in the promise check. The node said `failed`, with a healthy disk. Nothing was lost.
- **Cause:** a node asked for room in the log when it sent a survey, but logged the answer without asking again. A resync batch had meanwhile
  logged three large sets. The simulator's ring is 96 KiB; a real one is 8 MiB, which slices of this size should not fill.
- **Fix:** the answer waits for room, as it might have waited on the link.
- **Second reader:** the fix holds. With it the seed takes another course before the fatal answer, so its passing proves little. With the wait applied
  on A alone, the run reaches that same answer, which waits: the largest commit is 15 blocks of the ring's 24, where it was 27.
  With answers also held back in seven polls of eight, 3,000 seeds with `--debts` pass. By reading, not by measurement: a copy counts as lacking until its
  answer is taken, so the pair cannot be level early; a release meanwhile drops the image; the commit that makes room wakes the node; and
  the 512 KiB that leave room, the worst batch and the worst answer come to under 5 MiB of a real ring.

## Two flipped bits could drop an old, acknowledged commit in silence
- **Found by:** seed 400287915, in the promise check; `damage_to_the_commit_that_vouched_for_damaged_data_does_not_pass_for_a_torn_write`.
- **Cause and fix:** see [vouching.md](vouching.md).

## An unanswered trim outlasted `revert`, and a merge then kept no copy of what it had replaced
- **Found by:** seeds 4810 and 84723 with `--debts`; `an_unanswered_trim_does_not_outlast_a_revert`. We first blamed the oracle, and made this a documented limit.
- **Cause:** a target was still owed a block, and had nothing stored there. A trim of it changed no entry, so going back to the image undid nothing
  there, and the node did not note that it had forgone the peer's version. A sale that the peer could still read was then replaced without a copy.
- **Fix:** a client's zeros in a missing block count as replacing it. The limit, and the oracle's rule for it, are gone.

## That fix missed a resync's zeros, and made going back slow after a large trim
- **Found by:** a second reading; `a_sale_is_kept_if_both_nodes_revert_past_a_trim_that_a_resync_brought`. The oracle lets this pass, so only that incident's assertion holds it.
- **Cause:** a trim can also reach the target in a resync. If both nodes then went back, a merge replaced the winner's sale with zeros, and kept no copy.
  And going back takes time for each block that counts as replaced: 8.4 s after a trim of 256 GiB of missing blocks, against 10 µs before.
  Counting a resync's zeros in the same way would have brought that stall to any fork that follows a lone `fstrim`.
- **Fix:** both kinds of zeros go into a set of their own, `Zeroed`, which a fork adds to what it has forgone. Going back takes 10 µs again.
  A client's zero in a missing block costs 2.0 µs (0.6 before either fix, 2.6 with the first), and a resync's 93 ns (88, 548).
  These are single runs of `Contents::apply` alone, in the test profile on a busy machine, with half of 16 million blocks missing at random.
- **Format:** old logs replay as they always did. A snapshot made during a resync can now name that set, and older programs cannot read such a snapshot.

## A start could garble the only good superblock
- **Found by:** review; `a_power_loss_at_a_start_spares_the_only_good_superblock`.
- **Cause:** a start always rewrote the first copy first. If a power loss had garbled the second, another at that moment left neither, and the node would not start.
  It needs a disk that garbles a sector as it loses power, but superblocks are now written in every lull.
- **Fix:** the copy that was read is rewritten last.

## A released copy kept its space until a snapshot had ended
- **Found by:** seed 620006910 with `--debts`, in the promise check; `an_image_that_is_dropped_in_a_long_snapshot`. Nothing was lost, or leaked for good.
- **Cause:** a snapshot must still save an image that is dropped after it began, and images came last. With 4 TiB mapped that is a wait of over a minute,
  for an operator who may be releasing the copy because the disk is full.
- **Fix:** a dropped image is saved next. Starting the snapshot again would have been simpler, but flaps drop images often enough that it might never end.

## `fleet status` could print the right answer and then abort
- **Found by:** `a_stall_on_the_operators_machine_is_not_blamed_on_the_nodes`, in a fresh clone at a load of 120; then in 3 of 420 stalled commands.
- **Cause:** threads that miss the deadline are left running. The C library's `exit` took down the TLS library's random generator under one of them.
- **Fix:** the program ends without those destructors.

## An idle node wrote to its disk once
- **Found by:** the promise check, which counted two writes in 300 s.
- **Cause:** the file's access time had changed, so presumably the scrub's first read. **Fix:** the store is opened with `O_NOATIME`.

## `verify` on a slow disk stopped the event loop, and lost the link
- **Found by:** the drill, seeds 1901 and 1904, four times in the promise check at 10cc781, at a load of 125; `a_disk_that_hangs_under_hundreds_of_reads`. Nothing was lost.
- **Cause:** the same sleep in io_uring as in "A busy disk looked like a paused process". That fix reacts only after a first sleep. `verify` puts 256 reads in flight, which fills the
  device's queue by itself, and then the first sleep is as long as the disk stalls. This was shown on a hung disk; for the drill's four, the logs only say that the process was paused.
- **Fix:** with 32 operations under way, the kernel's workers get the next. Another program can still fill the queue, and cost one such sleep.
- **The other options,** and a price that proved to be noise: [device-queue.md](device-queue.md).

## `resolve` went ahead on a full disk
- **Found by:** the first check of promise 73; `resolve_refuses_while_either_disk_is_full`. Nothing was lost.
- **Cause:** a node told its peer that it was full only once that had made it leave the pair. So a full winner accepted and then left, with the loser incomplete.
  A full loser dropped the link, and the operator heard only of that.
- **Fix:** a diverged node says so whenever `status` would. Not at other times, because a full node must still be able to bring its peer level.
- **That was not enough.** The new test failed while the news was still on its way, and a review found that a restarted node does not know that it is full
  (`resolve_finds_out_that_a_disk_is_full`). Each node now asks for room before it adopts, the winner too, and keeps the link if there is none.
  In 400 simulated races between a filling disk and `resolve`, the link was lost in 142 at first, in 67 after the first fix, and now in none.
- **Not cured:** it asks for one batch, not the whole copy. A node that fills up later still leaves the pair until it has room.
- **Nor was that.** The next check found that `--dry-run` still said yes after such a restart (`a_dry_run_foresees`). A diverged node now says that it is full
  as soon as its files cannot grow and a batch would not fit. So it refuses, where it used to give up an older copy's surroundings to go on.

# Since fetch-then-switch

Those above were in the first design. These were found while the second was being built, before any release had it. Only the ones that lost a write or gave a wrong answer are listed.

| What happened | Found by | Cause and fix |
|---|---|---|
| An abandoned write landed on an acknowledged one, on a linked pair | The drill, `late-pause` and `late-cut`; the simulator, for a write that waited for its edges | [late-writes.md](late-writes.md#when-the-link-holds) |
| The same after a pause just shorter than the link timeout | `writes_that_wait_half_done_on_a_paused_node` | The node took the silence for a cut, and applied its writes alone at once. It now looks for its peer first |
| The same if the write was read only after the pair had become level and was cut again | The simulator | Only the leader knew which blocks were contested. The follower now remembers what its switch brought |
| A backup with lone writes was switched away from without an operator | The simulator, with a history of 8 generations | A forgotten generation hid its parents. Such a generation's writes are never excused now |
| Copied files that lacked only the last sale passed for a crash, and the sale went into a copy | `copied_files_that_lack_only_the_last_sale`, which passed at 3511fa8 | The hello now says that the files have moved |
| A merge put an older write over a newer one, which went into the copy | The drill, `power-diverged` | A write in flight counted as its holder's own. It now gives way |
| A connection saw a block go back: after the peer was restored, after `attach` of an older disk, and after a write in doubt was dropped | The simulator | Such connections are now closed |
| A write was acknowledged on one disk while the node said `resyncing` | The simulator | The feed's start now waits for such replies |
| One bad sector in a free slot kept a node from starting | The simulator | Recovery let an unreadable block decide whether a commit was torn. The commit's other blocks now decide |
| One bad sector still lost five blocks | `an_unreadable_sector_on_the_source` | The kernel merged the single-block retries. They now go one at a time |
| A merge's last slices made a commit larger than the ring, which failed the disk | The simulator, with a small ring | They now wait for room like any other |
| The winner's audit log lacked a `resolve` if the loser lost power just after its switch | The drill, promise 32 | The loser now tells it at the next link |
| A write through a node that was behind replaced the rest of a sale's block before its copy was made | The simulator, after a rollback | The volume is now set aside before such a write |
| A write that a dead node had forwarded during a meeting landed on a newer one | The independent check of the oracle, once an excuse was removed | The leader now asks about it too |
| One passing read error left a hole in the peer's copy for good | The independent check of the changed tests | Lost blocks are asked for again whenever the pair becomes level |
| Two backups made different copies under one name | The simulator | The second node renames its own |
| A merge that was cut short left stale marks, so a later merge saw a false overlap | The simulator | Only later writes now count as the loser's |
| A commit that recovery had dropped as torn came back at the next start | The simulator | Another commit now takes its place before anything is read |

# Since the five rules

The faults that led to the rules are in [five-rules.md](five-rules.md). These were found while they were being built, and each has a story in `crates/sim/stories`.

| What happened | Found by | Cause and fix |
|---|---|---|
| An abandoned write landed on acknowledged ones, on a leader that had promoted a copy | The simulator, once in 3.6 million schedules. The cause is older than the rules | A promotion leaves no marks to say what is contested, and that was taken for "nothing". The leader now asks whether such a write is still awaited |
| A connection saw a block go back, after reading through a leader that had written since its hello | The simulator | The leader now tells its stamp when a session begins |
| The same, after a switch that never became durable | The simulator | What such a connection may have seen now outlasts the next meeting |
| The same, for a holder that was served from the old volume while the switch waited | The simulator | It is now closed |
| A holder wrote with a stale cache, after its node's disk went back within the memo's second and the pair diverged | The simulator | A holder that has yet to return is now fenced |
| An `accept` during a meeting wrote off what the peer was about to bring, which hid its later loss | The simulator | It is now refused |
