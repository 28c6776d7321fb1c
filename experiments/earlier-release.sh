#!/bin/bash
# usage: earlier-release.sh OLD NEW. A pair of OLD gets a copy, snapshots and backups, and is killed. NEW must have every byte, and continue the chains.
set -euo pipefail
[ $$ = 1 ] || exec timeout -s KILL 240 unshare --net --pid --mount-proc --fork --kill-child "$0" "$@"
ip link set lo up; old=$(realpath $1) new=$(realpath $2) bin=$(realpath $1) work=$(mktemp -d); mount -t tmpfs none $work; cd $work
trap 'echo "FAILED $old at line $LINENO: $BASH_COMMAND"; tail -n 4 a.log b.log' ERR; set -E
trap 'cd /; umount -l $work; rmdir $work' EXIT
declare -A pid; did=
on() { $bin $2 $work/$1 "${@:3}" 2>>said || { tail -n 3 said >&2; false; }; }
uri() { echo "nbd+unix:///${2-}?socket=$work/$1.sock"; }
start() { for n; do $bin serve $work/$n 2>>$n.log & pid[$n]=$!; done; }
stop() { for n in ${@:2}; do kill -$1 ${pid[$n]}; wait ${pid[$n]} 2>/dev/null || true; done; }
await() { for n in ${@:2}; do for _ in $(seq 600); do [[ $($bin status $work/$n --json 2>/dev/null || true) != *"\"state\": \"$1\""* ]] || continue 2; sleep .1; done; false; done; }
sell() { /usr/bin/python3 -m nbd -u "$(uri $1)" -c "
import os, random
f = open('$2', 'r+b')
for i in range(600):
    n = random.choice([100, 4096, 4096, 4096, 20000, 300000]); at = random.randrange((96 << 20) - n); at -= at % 4096 * (i % 3 > 0); d = os.urandom(n) if i % 9 else bytes(n)
    h.pwrite(d, at) if i % 9 else h.zero(n, at); f.seek(at); f.write(d)
f.close()"; }
same() { qemu-img compare -q -f raw -F raw $1 "$2"; }
has() { $old help $1 >/dev/null 2>&1; }
init() { on $1 init --volume depot --node $1 --size 96MiB --listen 127.0.0.1:$2 --peer 127.0.0.1:$3 --nbd unix:$work/$1.sock; }
ka=$(init a 7001 7002) kb=$(init b 7002 7001); on a trust "$kb" >/dev/null; on b trust "$ka" >/dev/null
start a b; await connected a b; truncate -s 96M now; sell a now; cp now lost
stop TERM b; sell a now; stop TERM a; start b; await separated b; sell b lost; start a; await diverged a b
on a resolve --winner a --yes >/dev/null; await connected a b; copy=$(on a copies --json | jq -r '.[0].id')
night() { cp now $1; on a snapshot $1 >/dev/null; on ${3-a} export --snapshot $1 ${2:+--since $2} $1.$([ $2 ] && echo qcow2 || echo img) >/dev/null; }
if has snapshot; then night mon ''; sell a now; night tue mon; sell a now; did="$did snapshots chain"; fi
if has backup; then mkdir office; for n in a b; do $bin backup set $work/$n --to file://$work/office >/dev/null 2>>said; done; $bin backup run $work/a >/dev/null 2>>said; sell a now; $bin backup run $work/a >/dev/null 2>>said; did="$did office"; fi
stop KILL b; sell a now; stop KILL a
bin=$new
for life in 1 2; do start a b; await connected a b
  for n in a b; do same now "$(uri $n)"; same lost "$(uri $n copy-$copy)"
    if has snapshot; then for s in mon tue; do on $n export --snapshot $s - | cmp - $s; done; fi
    on $n audit >/dev/null; on $n status --json | jq -e '.losses + .possible_losses == []' >/dev/null; done
  on a verify >/dev/null; sell b now; sleep 2; [ $life = 2 ] || stop KILL a b; done
if has snapshot; then night wed tue b; qemu-img convert -O raw wed.qcow2 back; cmp back now; fi
if has backup; then $bin backup run $work/b >/dev/null 2>>said; $bin backup check file://$work/office >/dev/null 2>>said; cp now sent; sell a now; on a restore --from file://$work/office --yes >/dev/null; await connected a b; same sent "$(uri b)"; fi
echo "ok $old: volume copy$did"
