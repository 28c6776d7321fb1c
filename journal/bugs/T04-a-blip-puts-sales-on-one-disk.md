# T4: a blip puts sales on one disk

Status: fixed

**Found by:** an independent review of the design of 0.2.0.

**How it showed.** The seller died 100 ms into a cut. The standby lacked 47 to 53 acknowledged sales,
3 times of 3. At 5% packet loss, 74% of writes were on one disk.

**Cause.** By default the only writer went on alone after 30 ms for the link, or 250 ms for the peer.
No limit can both leave a cut link so soon and stay with a sound one that is as late. The tests
checked how soon it left, and took a lone write after any cut for right.

**Fix.** The defaults are `patience = "700ms"` and `peer_patience = "1s"`. `patience = "0s"` was the
other option, but it holds a write for 3.7 s on a trickling link, against 0.74 s. The short settings
stay as an option. T3 and T18 are not fixed by this: they remain with those, and beside a peer of 0.2.0.

**Test.** `with_the_defaults_a_blip_puts_no_sale_on_one_disk`, in the simulator.

**Cost.** The only writer's longest wait, as a median of three with 0.2.0 under either setting: 706 ms
for 35 at a cut, 708 for 259 beside a stopped peer, 1,239 for 37 in quick flaps, 318 for 43 at 5% loss.
