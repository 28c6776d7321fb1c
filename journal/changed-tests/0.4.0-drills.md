# Drills that changed in 0.4.0

| Test | Why | What replaces it |
|---|---|---|
| The database drill's D10, for files that were copied back | It demanded a *possible* loss. That is promised only if the other node saw the server go (G56). One that was down reports a loss of unknown size, which stands for the files too (G35). Round 122 of seed 1 failed on that in both tries | If the other node was down at the restore, a loss of that node with no size counts as the report. If it was up, or the loss has a size, the possible loss is demanded as before |
| The drill's `accept-under-holder` | It began by copying the data to a disk of its own. That counts as a restore, after which an exclusive volume refuses a process as old as the drill (K22). So no round got as far as its check | The node gets a blank disk of its own, and is filled from its peer. The rest is unchanged |
| The database drill's opening for D5 and D15 | The drill opened the volume itself. After an earlier round's restore it was refused for its age (K22), so the reason named no holder, as in round 30 of seed 40403. D15 passed on that refusal without being tried | A new `qemu-io` opens it, with the same 12 s. D5 demands the holder's process in the reason, as before |
