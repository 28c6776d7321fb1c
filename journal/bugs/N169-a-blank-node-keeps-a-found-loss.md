# N169: A node with a blank disk kept a loss whose writes had come back

Status: fixed
Found by: the simulator, in seed 73400195 `--restores`.

## How it showed

Both nodes knew of a loss. One then got a blank disk, and the other a backup that was still being filled, with those writes in a whole replica.
The second node logged the loss as found at each meeting, and then heard of it again from the first, and reported it anew. Nothing was lost.

## Cause

Two empty directories are as a rule two missing mounts, so a blank node judges no losses beside an empty peer. It looked only at the peer's volume, and a disk that is being filled has none.

## The fix

A peer with a whole replica or a whole copy does not count as empty (`find_losses` in `versions/losses.rs`). Both nodes then judge from the same facts.

## Test

The story `a-blank-node-keeps-a-loss-that-is-found` failed without the fix.

## Cost

None.
