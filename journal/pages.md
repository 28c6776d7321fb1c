# The pages

**Problem.** A read-only page for a node and for the fleet, inside the binary, showing text from other machines.

**Chosen.** HTML and SVG drawn by the server with `maud`, which escapes by default, and a short script that
fetches the page again. Drawing in the browser from JSON was the alternative, not built: it would have repeated
the wording and the units in a second language, and left the graph's layout without a unit test. A content
security policy forbids inline script and style, so sizes are SVG attributes.

- The map takes a pass over every mark, and anyone can ask for it. So it is kept for 10 s, and only one caller
  waits for it: otherwise a hung disk could take all the threads that `/metrics` needs.
- A bar's height is logarithmic, with a floor. One sale must show beside a bulk import.
- A node does not learn its peer's generations until the divergence is resolved. Its page draws one for the peer,
  from the time of the peer's first write. The fleet's page asks both, and draws them all.
- A page that cannot refresh turns grey and says so.

The tests drive Chromium over its DevTools pipe, so they need no driver, and can check the refresh.

**Changed after looking at the screenshots.** The link was grey in every state. The peer's card was empty unless
diverged. A side that is unknown looked the same on the map as one that wrote nothing; it is hatched now. The
graph's labels touched its curves.
