#!/bin/bash
# Kills the seller under a database's peak, moves the load to its peer, and starts it again.
# Usage, as root: rejoin.sh TWINVOL TWINVOL_BENCH DIR_OF_SELLER DIR_OF_SUCCESSOR
# With FULL=1, the volume's 4 TiB are forged first.
# See journal/bugs/U14-writes-wait-as-a-seller-rejoins.md.
[ -n "$IS_INSIDE" ] || IS_INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
twinvol=$1 bench=$2 a=$(mktemp -dp "$3")/a b=$(mktemp -dp "$4")/b
trap 'kill $(jobs -p); wait; rm -r "${a%/a}" "${b%/b}"' EXIT

init() {
    "$twinvol" init "$1" --volume depot --node "${1##*/}" --size 4TiB --nbd "unix:$1/nbd" \
        --listen "127.0.0.1:$2" --peer "127.0.0.1:$3" 2>/dev/null
}
load() {
    timeout 90 "$bench" load --traffic database --seconds "$2" "${@:3}" \
        "nbd+unix:///?socket=$1/nbd"
}
start() {
    "$twinvol" serve "$a" 2>"$a.log" & seller=$!
    "$twinvol" serve "$b" 2>"$b.log" &
    sleep "$1"
}
key_a=$(init "$a" 7788 7789) key_b=$(init "$b" 7789 7788)
"$twinvol" trust "$a" "$key_b" &>/dev/null
"$twinvol" trust "$b" "$key_a" &>/dev/null
start 2
if [ -n "$FULL" ]; then
    kill $(jobs -p)
    wait
    "$bench" forge "$a" "$b" >&2 || exit
    start 5
fi
load "$a" 60 &>/dev/null &
sleep 5
kill -9 $seller
sleep 1

echo "$(date +%s.%N) alone" >"$b.phases"
load "$b" 16 --phases "$b.phases" & successor=$!
sleep 4
echo "$(date +%s.%N) rejoin" >>"$b.phases"
"$twinvol" serve "$a" 2>/dev/null &
wait $successor
tail -n +7 "$a.log" "$b.log"
