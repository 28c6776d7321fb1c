# N410: A writer that restarts with lone writes waits 0.7 s at the next cut

Status: fixed
Found by: a storm at 310ae4ea, in which the only writer of a pair waited 526 ms.

A node knew only of the writes since its start. So it met its peer, got level and granted a full lease before its clients were back, and the link was cut 0.2 s later.

At a meeting it now counts as the last writer if the history shows that its own clients made all of its lone writes: `a_writer_that_restarts_with_lone_writes_is_impatient_from_its_meeting_on`.

The 0.7 s after a node's first write to a pair that was level at its start are still not covered. Both nodes would have to begin impatient, and two writers that both began in a blip would then diverge.
