#!/usr/bin/env python3
"""b's disk is short of room for a while, so its three copies shrink. It then gets a's size again, on which all of them fit.
CONTROL=1: b is refilled from nothing instead, as in T44."""
from lab import *
M = 1 << 20; V = 256 * M; a, b = pair(V, disk="850M")
def fill(n):
    with Nbd(n) as c:
        for o in range(0, V, M): c.write(o, os.urandom(M))
sh("mount -o remount,size=460M b/data"); fill(a)
for i in range(3):
    cut(); wait_for("separated", a, b)
    for n in a, b:
        with Nbd(n) as c: c.write(i * B, os.urandom(B))
    mend(); wait_for("diverged", a, b); a.tv("resolve", "--winner", "a", "--yes", check=True); wait_for("connected", a, b)
fill(b); fill(b); time.sleep(3)
assert all(c["unreadable_blocks"] for c in b.json("copies"))
if CONTROL: b.stop(); sh("rm b/data/*")
sh("mount -o remount,size=850M b/data")
if CONTROL: b.start()
time.sleep(45)
for n in a, b: s = n.status(); say(n.name, s["state"], s["space"]["room_bytes"] >> 20, "MiB of room", [c["unreadable_blocks"] for c in s["copies"]], [f["id"] for f in s["findings"]])
verdict(int(s["state"] != "connected" or any(c["unreadable_blocks"] for c in s["copies"])), "b is " + s["state"])
