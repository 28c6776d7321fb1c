# N320: damage to the map was mended, and never reported

Status: fixed

**What happened.** A bit flipped in a page of `map`. The next read or scrub made the page again from its parity, and the sweep rewrote it. Health stayed OK, and nothing was logged or counted.

**Why.** The node asked the store for damaged metadata only at a start, which is the only time that format 6 read any.

**The fix.** It asks in each turn. Damage is reported when it is found, and the mending when it is done.

**Tests.** `the_scrub_mends_a_page_of_the_map_that_nobody_reads` and `a_read_mends_a_page_of_the_map_without_the_peer`, with real daemons.
