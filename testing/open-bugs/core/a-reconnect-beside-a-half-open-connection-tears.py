#!/usr/bin/env python3
"""QEMU on another host reads depot@now. A firewall resets its idle connection, towards the client only. CONTROL=1: the node sees it end too (restart)."""
from lab import *
def remote_host(*ns):
    """A second namespace, 10.9.0.2, for the backup server. The first node serves NBD at 10.9.0.1. Returns a command prefix."""
    sh("ip netns add c; ip link add v0 type veth peer name v1 netns c; ip addr add 10.9.0.1/24 dev v0; ip link set v0 up; ip -n c addr add 10.9.0.2/24 dev v1; ip -n c link set v1 up; ip -n c link set lo up")
    ns[0].stop(); ns[0].tv("set", "nbd=10.9.0.1:10809", "nbd_insecure=true", check=True); ns[0].start(); wait_for("connected", *ns); return "ip netns exec c "
a,b=pair(16<<20); C=remote_host(a,b)
def put(ch):
    with Nbd(b) as c: c.write(0,ch*2*B)
put(b"1"); q=sp.Popen(C.split()+["qemu-io","-r","--image-opts","driver=nbd,server.type=inet,server.host=10.9.0.1,server.port=10809,export=depot@now,reconnect-delay=15"],stdin=-1,stdout=-1,text=True,bufsize=1); atexit.register(q.kill)
print("read -v 0 8",file=q.stdin); time.sleep(1)
sh(C+"nft 'add table inet y; add chain inet y o { type filter hook output priority 0; }; add rule inet y o tcp sport %s tcp flags & rst == 0 reject with tcp reset'"%sh(C+"ss -Htn").split()[3].split(":")[1])
if CONTROL: a.stop(); a.start(); wait_for("connected",a,b)
put(b"2"); out=q.communicate("read -v 4096 8\n")[0]; say(out); assert "11111111" in out
verdict(1,"BUG: one reader got two moments, with no error") if "22222222" in out else verdict(0,"OK")
