# N76: A stamp that only the peer names passes for lost

Status: fixed
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

In a long divergence, one node was outdated. The other reported a loss of writes that its own volume had (seed 58080505, with room for 8 generations).

## Cause

A node that forgets a generation passes on only the parents that it names itself. The outdated node's stamp was named only there. Its hello had the parents that proved the stamp, but the other node knew those generations already, and ignored them.

## Fix

A node adds the parents that its peer has for a generation to its own. They are facts of the same kind as the generations that it learns from the peer.

## Tests

`what_only_the_peer_names_is_provable_once_its_history_is_learnt`, which fails without the fix. The seed passes; it could not be shrunk to a story.

## Cost

A few more generations are written again after a meeting, and only once the history is full.
