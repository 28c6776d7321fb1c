#!/usr/bin/env python3
"""a promotes a snapshot while b is catching up. No disk fails, so every listed copy must be readable. CONTROL=1: b is level first."""
from lab import *
a, b = pair(64 << 20); a.tv("snapshot", "s", check=True)
if not CONTROL: a.tv("resync", "--limit", "1MiB", check=True)
cut(); wait_for("separated", a, b)
with Nbd(a) as c: c.write(0, b"x" * (16 << 20))
mend(); wait(lambda: b.status()["linked"]); time.sleep(2)
a.tv("promote", "s", "--yes", check=True); time.sleep(1); a.tv("resync", "--resume"); time.sleep(2)
say(a.state(), a.tv("resolve", "--winner", "a", "--yes").stdout); wait_for("connected", a, b); time.sleep(2)
for n in a, b: say(n.tv("copies").stdout, n.health())
verdict(1, "BUG: a copy is reported as unreadable on both nodes, though nothing was lost") if "COPY_UNREADABLE" in a.health() else verdict(0, "OK")
