#!/bin/bash
# usage: cycle.sh "KNOB=VALUE ..." COMMAND_PREFIX [bench args]
n=$1; p=$2; shift 2; export $n
printf '#!/bin/sh\n[ "$1" = serve ] && exec %s %s "$@"\nexec %s "$@"\n' "$p" $PWD/target/release/twinvol $PWD/target/release/twinvol > /tmp/w.sh; chmod +x /tmp/w.sh
B=/tmp/w.sh; [ -z "$p" ] && B=target/release/twinvol
target/release/twinvol-bench cycle --binary $B --split ${SPLIT:-10} --phase 0.6 --idle-blocks 0 --out /tmp/o "$@" >/tmp/o.txt 2>&1 || tail -3 /tmp/o.txt
python3 - "$n" <<'P'
import sys,re
t=open('/tmp/o.txt').read()
o=sys.argv[1]
for l in t.split('\n'):
    c=[x.strip() for x in l.split('|')]
    if len(c)>6 and c[1] in('connected','resync','resolve'): o+=' %s:%s'%(c[1][:5],'/'.join(c[2:6] if c[1]=='resync' else c[3:5]))
    if len(c)>2 and 'length of split' in c[1]: o+=' lvl '+c[2]
print(o)
P
