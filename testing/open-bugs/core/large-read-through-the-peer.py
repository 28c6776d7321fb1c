#!/usr/bin/env python3
"""b is behind, on a link of RATE (20 Mbit/s), while a sells. A client of b reads 32 MiB. It must get a's data, and the link
must stay. b has a new disk, or with EMPTY=0 has missed a cut. CONTROL=1 reads the same in pieces of 256 KiB."""
from lab import *
M = 1 << 20; a, b = pair(128 * M); a.tv("resync", "--pause", check=True); c = Nbd(a); c.write(0, b"o" * 32 * M)
if os.environ.get("EMPTY") != "0": b.stop(); sh("rm b/data/*")
else: cut()
wait_for("separated", a); c.write(0, b"n" * 32 * M); mend(); b.proc or b.start(); wait_for("resyncing", a, b)
sh("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate %s burst 128k latency 20ms" % os.environ.get("RATE", "20mbit")); slowest = [0]
def sell():
    while True:
        t = time.time()
        try: c.write(64 * M, b"s" * B)
        except Exception: return
        slowest[0] = max(slowest[0], time.time() - t); time.sleep(.01)
threading.Thread(target=sell, daemon=True).start(); time.sleep(3); before = a.status()["separations_total"]; step = 256 << 10 if CONTROL else 32 * M
r = Nbd(b, "depot.ro")
try: got = set(b"".join(r.read(o, step) for o in range(0, 32 * M, step))[::B].decode())
except (NbdError, OSError) as e: got = repr(e)
say("read:", got, "splits:", a.status()["separations_total"] - before, "slowest sale:", slowest, "\n" + a.log(6))
verdict(0, "OK") if got == {"n"} else verdict(1, f"BUG: on a sound link, the read gave {got}")
