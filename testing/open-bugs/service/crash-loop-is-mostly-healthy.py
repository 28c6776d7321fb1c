#!/usr/bin/env python3
"""The service's only unit (Type=simple, RestartSec=5) exits at once, for ever. Health must mostly be critical.
CONTROL=1 leaves Restart= out. Needs TWINVOL, CHECKOUT and GUESTS."""
import sys; sys.dont_write_bytecode = True
from guestlab import *

def case(depot, seller, standby, control=CONTROL):
    restart = "" if control else r"Restart=always\nRestartSec=5\n"
    depot.on_both(lambda it: it.run(rf"""printf '[Service]\nExecStart=false\n{restart}' >/run/systemd/system/job.service
        systemctl daemon-reload; twinvol service set depot --mount /srv/depot --address {ADDRESS}/24 --start job"""))
    time.sleep(45)
    seen, end = [], time.monotonic() + 70
    while time.monotonic() < end:
        seen.append(any("NOT_SERVING" in it for it in depot.on_both(depot.alarms))); time.sleep(1)
    say(f"NOT_SERVING in {sum(seen)} of {len(seen)} samples")
    if sum(seen) < len(seen) / 2:
        return "nothing runs, and health is mostly not critical"

if __name__ == "__main__": main(case)
