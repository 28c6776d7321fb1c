#!/usr/bin/python3
"""G38. b's memo hangs, and a, the only writer, leaves. A write that is then sent to b waits for that memo,
and must not land on a newer one that a acknowledges meanwhile. Needs $DISK."""
import sys; sys.dont_write_bytecode = True
from rig import *
def case():
    bad, at = 0, 1 << 20
    for i in range(10):
        P = Pair(settings='patience = "30ms"\npeer_patience = "250ms"', disks=dict(a=0, b=2), every_us=0); a, b = client(P, 'a'), client(P, 'b')
        def sell(): t = now(); a.pwrite(block('sale'), 1 << 24); sleep(.002); return now() - t
        end = now() + 3.5
        while now() < end: sell()
        P.disks['b'][0].ctl('hang'); t0 = now()
        while sell() < .2 and now() < t0 + 2: pass
        sent = now() - t0; old = send(b, 'older', at); a.pwrite(block('newer'), at); acked = now() - t0
        answer = reply(b, old); done = now() - t0
        P.disks['b'][0].ctl('on'); P.wait('connected'); final = text_at(a, at)
        print(f'older was sent at {sent:.2f} s, and got {answer} at {done:.2f} s; newer was acknowledged at {acked:.2f} s; a reads {final}'); bad += final != 'newer' and acked < done - .05; P.close()
    return bad, 10, 'a write that a hung memo held up landed on a newer, acknowledged one'
run(case)
