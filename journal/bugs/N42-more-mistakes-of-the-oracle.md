# N42: more failures that were the oracle's mistakes

Status: not a bug
Found by: the simulator (27015783, 28054357, 27004214 `--holds` and 42001023 `--restores`), mostly as part of N36.

## How it showed

A restored node was current without an acknowledged write, a copy read older data, a client was fenced for no reason, and a block was unreadable after a power loss.

## Changed tests

- **An `accept` that was refused** (`accept-on-a-failed-disk-beside-a-restored-peer`, `two-accepts-beside-a-restored-peer`). A machine was rolled back to just before a mirrored sale, and the other disk, which had that sale as a write in flight, failed.
  That is excuse 6: a power loss at the moment of the backup leaves the same bytes. The oracle let it pass until somebody asked for `accept`, and from then on let pass what that gave up *in place of* the writes in flight. It now lets both pass, each under its own unchanged conditions.
  It also let a refused `accept` give up writes. It now takes that back at the refusal, which is stricter. It does not if another `accept`, a restore or a decision came between the command and its answer.
- **The check of one replica was applied to the next** (`a-copy-reads-old-data-after-two-promotions`). A node's replica became a copy, and a new replica of the peer's promoted volume began and ended before `status` had shown its feed. The oracle asked it for a write that the promotion had taken out of that volume, and that two copies still held.
  What a replica must hold now belongs to the name under which it is listed, and follows it if it is renamed. The first replica and its copy are checked as before. The second is checked as it would have been had `status` shown its feed.
- **A client that is new within one turn** (`loses-the-hold-without-cause`, `a-client-that-was-never-let-in-is-new`). A holder's connection dropped, a new client opened and wrote, and the holder was fenced, as it must be. The new client had the name of one that had just left cleanly, or had gone before it was let in, so `status` never showed that it was new.
  The oracle looked for holders that were away when such a client asked. It now looks when the client is let in, as it does for every other new client.
- **A power loss in the first start after a restore** (`a-power-loss-in-the-first-start-of-a-snapshot`). The rule of [N33](N33-three-mistakes-of-the-oracle.md) for a snapshot's pages that were not yet durable was applied after `lose_power`, and not after `lose_power_while_starting`. It is now applied after both.
- **A write that was given up, and then gives way** (`a-write-that-was-given-up-gives-way`). An operator gave up a failed disk, which came back with a write that passed for one in flight. That was kept in a copy on both nodes, and the operator released the copy.
  The oracle did not count a write that had been given up as being in that copy, and so missed it after the release. It now leaves such a write out only while the disk is out, as it does everywhere else. The fix of L21 has since taken that story out of this corner.
- **The peer's disk goes during an `empty`** (`the-peers-disk-goes-during-empty`). At the answer, the oracle made the peer's disk owe what the emptied one had owed, unless that disk had been replaced. It forgot the replacement once the new disk had a link, and so asked an empty disk for every write. Both nodes reported the loss.
  It now remembers the replacement until the answer. A peer's disk that was not replaced owes what it did.
- **A client that the memo never knew as a holder** (`a-format-in-flight-at-a-power-loss`). A client was connected from before the peer's last write, and sent the write that made the volume exclusive. Its node lost power before the memo had that, and fenced it at the next meeting.
  The memo is then that of a run in which this client had gone before the peer's write, and another sent the format. There it must be fenced. The oracle already forgot such a client's cache at a stop, and now also forgets what it had surely seen. That allows only a fence.
  One of 2,000 neighbours still shows a needless fence, and has not been traced.
- **A node that wakes after meeting a stranger** (`a-lone-writer-wakes-beside-a-stranger`). A node that has written alone need not look for its peer when it wakes, since no meeting can bring it anything newer. The oracle ended that at every meeting, also at one with a misnamed node, which takes none of those writes. It now ends it only at a meeting with the peer.

## Tests

Each of those stories failed before its correction. They now pass, and so do 4,000 neighbours of the first story in each item.
