#!/usr/bin/env python3
"""Both disks are full, and a divergence copy is held. Both nodes crash, and the winner trims data that the copy has too.
CONTROL=1 releases the copy first."""
from lab import *

MIB: int = 1 << 20


def takes(node: Node, offset: int, length: int) -> bool:
    try:
        with Nbd(node) as client:
            client.write(offset, os.urandom(length))
    except NbdError:
        return False
    return True


a, b = pair(1024 * MIB, disk="200m")
assert all(takes(a, at * MIB, MIB) for at in range(60))
cut()
wait_for("separated", a, b)
assert takes(a, 0, B) and takes(b, B, B)
mend()
wait_for("diverged", a, b)
a.tv("resolve", "--winner", "a", "--yes", check=True)
wait_for("connected", a, b)
if CONTROL:
    a.tv("release", a.status()["copies"][0]["id"], "--yes", check=True)
assert not all(takes(a, at * MIB, MIB) for at in range(60, 1000))
for node in a, b:
    node.stop(9)
for node in a, b:
    node.start()
with Nbd(a) as client:
    client.trim(MIB, 47 * MIB)
for _ in range(45):
    if all(takes(a, at * B, B) for at in range(1000)):
        verdict(0, "sales go on")
    time.sleep(1)
verdict(1, f"sales fail 45 s after the trim: {a.health()}")
