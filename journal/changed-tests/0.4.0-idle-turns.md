# The cost of an idle turn beside many copies

`hundreds_of_such_copies_do_not_slow_a_turn` timed a turn before it made the copies, and again minutes later. Once, on a machine whose load had risen meanwhile, the ratio was 4.9.
It now times two pairs in turns, which gave 1.16. The copies, the tries and the limit of 4 are the same.

**Checked by somebody else:** that was as strict, but still a timed test. It now counts the processor's instructions, by stepping through the turns in a traced copy of the process.
That sees any work, as the clock did, and does not depend on the machine's load. The ratio is 1.11, so the limit is now 2.
