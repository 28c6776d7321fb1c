# A fixed schedule that meets K43

Store format 8 has more disk operations, so each schedule makes other draws. Seed 5000000000069, with `--lasting --with trims,impatience`, now meets K43:
the only writer leaves a slow link, its disk refuses the lone commit, and the write gets ENOSPC although the peer could have taken it. Nothing is lost.

K43 is a limit in the guarantees, and its cure diverged the pair. The seeds and the oracle are as they were. `KNOWN` in `random.rs` names that one seed and its
one message. The schedule still runs to its end, any other failure in it counts, and the test fails if that error no longer occurs.

# An unreadable head at `attach`

`attach_does_not_write_over_a_sale_whose_head_it_cannot_read` demanded a refusal, but format 8 mends that head from its echo. It also did not wait for the conversion.
It now waits, removes the ring's file so that the store has format 7, and demands all that it did. `attach_mends_a_sales_unreadable_head_from_its_echo` keeps the
ring, and demands that `attach` succeeds and that the sale reads back.

# The second office opens too early

`every_ticket_sold_on_either_side_of_a_cut_is_in_the_volume_or_the_copy` relied on 200 sales taking longer than the 700 ms in which b notices the cut. In memory and with
two syncs they once took less, and b rightly refused the opening, 26 ms before it lost the link. The test now waits until b has no link. Nothing else in it has changed.
