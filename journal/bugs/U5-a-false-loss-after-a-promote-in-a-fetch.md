# U5: A promote in a fetch, and then a new disk, report a false loss

Status: fixed
Found by: an independent test with real daemons.

## How it showed

`b` promoted a copy while `a` was fetching `b`'s version, and `a` then got a new disk. Both reported that sales of `b` were lost, and `verify` failed. Both had every one of them in a whole copy.

## Cause

`a` made its half-fetched replica a partial copy ([T69](T69-a-promote-leaves-a-partial-copy.md)), and both nodes listed that. A listed copy that no disk has is a loss, and a partial one names no writes by which it could be excused. A whole replica had the same fate if `b` had sold more before it promoted.

## Options

| Option | Outcome |
|---|---|
| Let the replica go on as this node's instance of the peer's copy | Built twice. It [lost a sale](N164-a-needless-partial-copy.md), and then left sales out of a promoted volume. It also fails if the peer has sold more |
| Drop the replica | Its sales are on one disk until the copy has arrived |
| List it with the writes that bound it, and end it on both nodes by itself | Not built. It needs a new field in the protocol and a release that no operator has asked for, and the peer fetches a useless copy |
| Keep it as a replica is kept: on this node alone, until the copy has arrived | Chosen |

## Fix

At the meeting, a replica whose writes are all in a copy that the peer has whole becomes a *former replica* (`versions/former.rs`), and that copy's name is recorded with it. The peer and the memo never hear of it, so its loss is none. It is listed, and can be read and promoted, while the peer is away or the disk is full.

It ends when that copy is whole here, with every block readable, or is released. It becomes an ordinary copy as soon as the other may never arrive whole: the peer meets without it, its fetch ends with holes, or it is released in a cut.
It is stored as a copy with a second note, so 0.3.0 takes it for the partial copy that it would have made.

## Tests

`a_new_disk_after_a_promotion_in_a_fetch_is_no_loss`, and three `a_former_replica_*`. The planted bugs `former-replica-*` show that they fail without the rule.

## Cost

The copy is fetched in full, and takes room beside the former replica until it is whole. A node of 0.3.0 still lists a partial copy, and so has the bug.
