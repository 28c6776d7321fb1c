# Drills that changed in 0.4.0

| Test | Why | What replaces it |
|---|---|---|
| The database drill's D10, for files that were copied back | It demanded a *possible* loss. That is promised only if the other node saw the server go (G56). One that was down reports a loss of unknown size, which stands for the files too (G35). Round 122 of seed 1 failed on that in both tries | If the other node was down at the restore, a loss of that node with no size counts as the report. If it was up, or the loss has a size, the possible loss is demanded as before |
