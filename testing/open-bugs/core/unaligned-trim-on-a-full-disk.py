#!/usr/bin/env python3
"""A node that is alone fills its disk, and trims 50 MiB from sector 63. CONTROL=1 trims from sector 64."""
from lab import *

MIB: int = 1 << 20
a, b = pair(1024 * MIB, disk="150m")
b.stop()
with Nbd(a) as client:
    at: int = 0
    for length in MIB, B:
        try:
            while True:
                client.write(at, os.urandom(length))
                at += length
        except NbdError:
            pass
    try:
        client.trim((64 if CONTROL else 63) * 512, 50 * MIB)
    except NbdError as error:
        verdict(1, f"the trim fails: {error}")
verdict(0, "the trim is taken")
