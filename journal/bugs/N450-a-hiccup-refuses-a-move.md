# N450: A hiccup of the link refuses a move, or doubles its outage

Status: fixed
Found by: the guests' logs, and then by a move that was refused there.

The only writer leaves a peer that is some 40 ms late, and the two are level again within a second. On busy emulated guests that happened about every 15 s.

- `service move` and `grow` were refused in that moment, and the package would have left the old daemon running. Each now waits up to 5 s for the pair to be level, so a refusal in a real cut takes that long. Test: `a_move_waits_for_a_pair_that_is_level_a_moment_later`.
- If the link ended just as the seller had stopped, that started again at once, and had to stop once more. It now waits 3 s, which a real cut at that moment adds to the outage. Test: `a_seller_that_has_stopped_for_a_move_waits_out_a_flap_but_not_a_cut`.
