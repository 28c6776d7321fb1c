# N234: The only writer leaves a slow peer just as its own disk fails or fills

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: 7 of 22,000 fresh schedules with [the short patience](../impatience.md), at 6df6d17a. None of 28,000 without it showed this.

## How it shows

A request fails with EIO or ENOSPC, although the peer was in reach. Nothing is lost.

Seeds 17000778000242 `--holds` and 17000410000155 once showed the same.
Seeds 7300904 `--swarm --with trims,impatience` and 7400053 `--holds --with impatience` shrink to the open case below: `the-only-writer-leaves-with-a-trim-as-its-disk-breaks` and `a-holder-leaves-as-its-disk-fills`.

## Cause

A write that has been made alone fails with its disk, since it may or may not be on it. There are two ways to get there.

- **Fixed:** a follower's disk had failed already. Its writes had only been forwarded, so nothing had shown that. With half of its patience left, a follower now makes a commit, and leaves only once that is durable.
  The story `the-only-writer-leaves-as-its-disk-fails` no longer fails. Without the wait for that commit, it still did with 1 seed of 64.
- **Fixed:** a leader's disk broke after its write was durable, and before it left (seed 11000000000066 `--switches`). It now makes that commit too.
- **Open:** the disk works until the node has left, and refuses the first lone write. The story `the-only-writer-leaves-as-its-disk-fills` lists that as known.
  To send that write through the peer, the node would have to disown a generation that its disk may hold.
  `experiments/disown-a-first-lone-write.patch` does that. No request fails in either story then, but a full disk comes back with that generation: all 4 seeds that were traced ended diverged, with the seller outdated. That is worse than one error, so it was left out.
  The memo would have to name the disowned generation, in a new format, and the returning disk would have to put its writes in doubt.
  A failed commit may have landed. If that disk came back, it and the peer would each have a lone write, and the pair would be diverged, with the seller's side outdated. The window is one commit long: after it, the peer lacks a sale, and the error is needed.

## Cost

One commit before a node leaves.
