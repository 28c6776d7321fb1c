# A hiccup as the only writer is killed

An independent tester agreed that its assumption was wrong, and that its demands are the same.

`what_is_taken_and_released_in_a_cut_reaches_the_other_node_and_then_a_new_disk` failed once in a full run, and in 2 of 560 repeats on a busy machine. The pair reported a loss after the disk was replaced.

A build that logged its clock showed why. The test had the incidents' patience of 30 ms, and the standby stood still for 24 ms just as the writer was killed.
It cannot tell that from having been left, and the writer then came back empty. So the report is right, and the test took for granted that no such hiccup comes.

It now has the shipped patience, with which that takes a third of a second. Its steps and demands are unchanged.
