# Changed tests of 0.4.0: those that failed when heartbeats moved

All are in the simulator, and had passed by the luck of their seeds.

## A link that is wide again

`long_waits::a_narrow_link_hardly_freezes_the_only_writer` gives a pair 2 s to be level once a link of 8 KB/s is sound again. Its limits, load and seeds are as they were.

**It was wrong about when the fault ends.** The simulator fixed a message's crossing time when it began. So a hello of 22 KB that had just begun took its 2.7 s although the link was sound by then, and no
node could have met the limit. That depended on the phase alone: with `TWINVOL_SIM_SHIFT` from 1 to 6 it failed twice at 8fc41983.

The test now ends the fault with `widen_link`, which lets that message cross at the new pace too. No other test uses that. An independent check found it as strict, and saw the old one fail without the change.

## A seller that wakes beside a rival

`service::a_seller_that_wakes_in_a_cut_and_finds_its_address_taken_stops` woke A in the moment in which B had started, and wanted A stopped within 5 s.

**It was wrong about who stops.** By the manual that is the one that has written less, and A has its held writes against B's first one or two. With the seeds 1 to 16, B stopped 14 times, and A twice, after 2 to 8 s.

B now sells for 10 s first. The limit is the same, and there are eight seeds for one. A second test keeps the old moment, and wants one seller to be left, with no further start.

## Checked by somebody else

- The wide link is as strict. Without the change to the heartbeats, the old test failed with the shifts 2 and 3.
- The first seller's test is as strict. The second had no limit on the time with two sellers, but for its 100 s. It now allows 10 s, and that seller must stay.
  That is still more than the old 5 s, which only one lucky seed had met. The manual promises no time.

## Three twins

Each failed only with the short or the shipped patience. The shares are of runs with other values of `TWINVOL_SIM_SHIFT`, before heartbeats moved and after. No limit has changed.

| Test | Passed | What was wrong | Now |
|---|---|---|---|
| `leads::the_only_writer_comes_to_pay_one_round_trip_on_either_node` | 6 and 19 of 24 | It took a mean of 60 writes, of which one rare delay moves that by 0.15 crossings | The mean of 300. It passed 12 of 12 |
| `comparisons::sales_go_on_while_a_promoted_copy_is_compared_and_are_all_in_the_old_volumes_map` | 40 and 45 of 60 | The mean of eight seeds had to be 6, where the true one is about 6.25 | 64 seeds, the old ones among them, and each must still meet its own limits. The margin stays thin: it passed 7 of 9 |
| `unseen::a_write_that_the_memo_holds_up_for_long_fails_though_its_client_still_waits` | 196 and 194 of 200 | It took the guest's first write to have arrived after 58 ms, but a rare delay is up to 100. That write, whose client still waits, then rightly lands last | It waits until that has arrived. It passed 100 of 100 |

Somebody else checked these three. The last two are as strict. The longer mean of the first would have hidden a change of the lead that came one round late, so the test now demands that change before it measures.

## No seed is excused any more

`KNOWN` in `random.rs` excused two schedules that met K43, and demanded that they do. Both now keep every promise, as do the others of their test, so the list is gone.
The limit itself is still there, and no fixed seed meets it. Which of that day's changes of timing moved them was not traced.
