#!/usr/bin/env python3
"""A snapshot, an ordinary resync of b, 40 lone sales on b. Each frame of b's log after the first sale is ruined in turn.
A salvage may lack that frame's write. CONTROL=1: no snapshot and no resync."""
from lab import *
a, b = pair(16 << 20); m = {}; worst = 0
def w(n, ks):
    with Nbd(n) as c:
        for k in ks: m[k] = os.urandom(B); c.write(k * B, m[k])
w(a, range(10))
if not CONTROL:
    a.tv("snapshot", "s", check=True); w(a, range(10, 15))
    b.stop(); wait_for("separated", a); w(a, range(20, 30)); b.start(); wait_for("connected", a, b)
a.stop(); wait_for("separated", b); w(b, range(100, 140)); b.stop()
first = next(b.places(lambda d: d == m[0]))[1]
for p, o in list(b.places(lambda d: d[:4] == b"TWNp")):
    f = os.open(p, os.O_RDWR); old = os.pread(f, 2 * B, o)
    if not p.endswith("/log") or o < first or os.pread(f, B, o - B) == old[:B]: continue
    os.pwrite(f, os.urandom(2 * B), o); sh("rm -f img"); r = b.tv("export", "--salvage", "img", check=True); os.pwrite(f, old, o)
    d = open("img", "rb").read(); lost = sum(d[k * B:k * B + B] != m[k] for k in range(100, 140)); worst = max(worst, lost)
    if lost > 1: say(f"frame at block {o // B}: exit 0, lacks {lost} of 40 lone sales;", r.stderr[:125])
verdict(*((1, "BUG: the image lacks sales whose commits are intact") if worst > 1 else (0, "OK")))
