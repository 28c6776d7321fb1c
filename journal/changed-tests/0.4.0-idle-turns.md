# The cost of an idle turn beside many copies

`hundreds_of_such_copies_do_not_slow_a_turn` timed a turn before it made the copies, and again minutes later. Once, on a machine whose load had risen meanwhile, the ratio was 4.9.
It now times two pairs in turns, which gave 1.16. The copies, the tries and the limit of 4 are the same. It is still a timed test, and should become a count. Nobody else has checked this change.
