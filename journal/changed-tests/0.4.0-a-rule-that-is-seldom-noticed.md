# The search for a seed that notices a broken rule

A review accepted this: the seed lies within the old range, and the demands are the same.

`format_7::the_rules` breaks each rule of the store, and searches up to 4,000 seeds for one on which the model fails. [Q333](../bugs/Q333-a-refused-step-of-the-map-strands-room.md) shifted the seeds, and the test ran into its six minutes.

Nothing hung. Of some 3,000 seeds that were tried, only number 2,473 notices `VisitOnlyWhatIsSettled`, and each takes about 0.2 s. The search for that rule now begins there.
It must still find a seed that fails with the rule broken, and passes without.

The next change to the store's operations may shift it again. `a_visit_to_what_is_not_settled_is_noticed` shows that rule at once in both formats, but the model should be made to meet the case more often.
