#!/usr/bin/env python3
"""A long write is made in pieces. Its first block is read, and then overwritten by an acknowledged write with the same 32-bit checksum.
The link blinks, so the earlier pieces are made again. The newer write must stay. CONTROL=1: the checksums differ."""
from lab import *
M = 1 << 20; old, new = twins(); a, b = pair(64 * M); bad = tries = 0
sh("tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 500ms")  # this only makes the long write last
for turn in range(3):
    with Nbd(a) as x, Nbd(a) as y:
        x.write(0, b"w" * B); y.send(1, 0, 32 * M, old + os.urandom(32 * M - B))
        while x.read(0, B) != old: pass
        x.write(0, new); assert x.read(0, B) == new
        sh("ss -K dport = 7001 or dport = 7002", False); y.reply(); wait_for("connected", a, b)
        now = x.read(0, B); say(now[:24], "; acknowledged:", new[:24]); bad += now != new
verdict(int(bad > 0), f"the long write took effect twice {bad} times of 3")
