# An independent check of the new code in 0.4.0's core

The tester wrote none of it. The difference from 0.3.0 was read for former replicas, copies under holes, full disks, the log's end,
a guest's calls, retried writes, K45 and the routing of requests. Of the event loop, only its stop and part of its data disk's file were read.

## What it found

| Bug | What | Found by |
|---|---|---|
| [U40](bugs/U40-the-older-block-waits-in-memory.md) | A start's older block was lost if its copy had to wait for room | Its author |
| [U41](bugs/U41-an-upgrade-drops-a-listed-copy.md) | An upgrade dropped a copy that 0.3.0 had listed, and could give a false loss | Reading |
| [U42](bugs/U42-no-wait-for-a-guest-of-0.3.0.md) | A host did not wait for a paused guest of 0.3.0 | Its author |

The random runs found nothing.

## What held

| What was tried | How much | Result |
|---|---|---|
| Simulated walks with slow fetches, promotions, releases, resolves, rot, full disks, restores and new disks | About 500 seeds, of which 253 had a former replica and 74 a copy under holes | No failure |
| Simulated power losses within sales and decisions, half of them as the memo hangs, and then a start that cannot read the log's end. Formats 7 and 8 | 1,825 seeds of 8 starts | No loss, and no false one. Another 56 began two promotions at once, which the oracle cannot follow. One reported damage that had been injected, and that the oracle did not know of |
| Real daemons under recorded load, with cuts, pauses, kills, power losses, hung disks and operators' commands | 22 rounds of 18 s | No broken promise |
| The same, with one node on 0.3.0, and the other on either release at each start | 22 rounds | One trim lost to the peer's write in a merge. G55 allows that for a hole, but the checker cannot tell, and that was not traced |
| A former replica beside a real 0.3.0: a release, a new disk on the peer, a return and another upgrade | Once each | Only U41. With the new disk, what had arrived was listed and the rest was a loss |
| A full 0.3.0 shrinks a copy beside this release, which has room, or is full too | Once each | This node's copy stayed whole. After an upgrade and with room, the other grew back, and `verify` passed |

Both walks are now in `walks.rs`, in a tidier form.

## Copies under holes can pile up

Each resync that meets a new hole can make one, and they count towards the limits of copies of writes in flight. With that limit set to 4 in a divergence,
each hole still got its copy. Health warned, sales went on, and `resolve` was refused at 6, as it is at 640 by default, until some are released.
That warning now names both kinds. By the code, the nodes cannot meet beyond 1,536, and a release of these needs no link. That was not run.

## Two disks that a divergence has filled

With 200 MiB of data on disks of 420 MiB, both nodes overwrote until both gave ENOSPC. `resolve` refused. There is a way out that needs no larger disk:
on the loser, `promote` the replica, export the copy that its volume has become, and release that. The pair then became `connected`, and `verify` passed.
In another run that replica was partial, which needs `--force` and leaves a second copy. Both nodes sold again; that run was not taken further.

## Judged, and left

- A guest's write that waits for its memo can land after the host's answered one. The older write has not been answered, so both were in flight together,
  and no answered write is older than one that it replaces. G38 says so.
- A `release` of a copy that has yet to arrive also ends its former replica, even if the whole copy has rotted meanwhile. The operator has given up those writes.

## Wrong guesses

- K45's note seemed to be wiped by a host's first write after a start. The start reads it first.
- A long unanswered write seemed to leave holes with no copy. It was many commits, and the later ones vouched for the earlier. Damage to those is plain damage.

## Not tried

U20's EIO across meetings, a former replica in real daemons on a faulty disk, and anything at a depot's size.
