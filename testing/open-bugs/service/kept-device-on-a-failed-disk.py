#!/usr/bin/env python3
"""The seller's disk fails, and then its database crashes once, while a shell sits in the mount. Somebody must
sell again. CONTROL=1 leaves the shell out. Needs TWINVOL, CHECKOUT and GUESTS."""
import sys; sys.dont_write_bytecode = True
from guestlab import *

def case(depot, seller, standby, control=CONTROL):
    calm(depot)
    if not control:
        seller.run("systemd-run -q -u shell sh -c 'cd /srv/depot; sleep 9999'")
    seller.run("""perl -e 'open F, "/var/lib/twinvol/depot/data"; $f = pack "L", 1; ioctl F, 0x8004587d, $f or die $!'""")
    until("the disk has failed", lambda: depot.status(seller).get("state") == "failed", 40)
    time.sleep(5); depot.await_sales(seconds=60)
    seller.attempt(f"systemctl kill -s KILL {DATABASE}"); time.sleep(5)
    sales = len(depot.till.sales)
    sells = within(80, lambda: len(depot.till.sales) > sales + 5)
    for it in (seller, standby): show(it, "twinvol service status depot")
    return None if sells else "nobody sells for 85 s, beside a sound standby"

if __name__ == "__main__": main(case)
