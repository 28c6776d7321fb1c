#!/bin/bash
# pair.sh TWINVOL DIR_A DIR_B COMMAND: runs COMMAND beside a connected pair, in a network of their own.
# It finds their processes in $A and $B, and their volumes in $URI_A and $URI_B. $SETTING is a line for their configuration.
set -eu
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
ip route change local 127.0.0.1 dev lo table local congctl cubic
twinvol=$1 a=$(mktemp -dp "$2") b=$(mktemp -dp "$3")
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$a" "$b"' EXIT
init() { "$twinvol" init "$1/n" --volume v --node $2 --size 4TiB --listen 127.0.0.1:$3 --peer 127.0.0.1:$4 --nbd 127.0.0.1:$5 2>/dev/null; }
key_a=$(init "$a" a 7001 7002 7003) key_b=$(init "$b" b 7002 7001 7004)
[ -z "${SETTING:-}" ] || sed -i "1i $SETTING" {"$a","$b"}/n/twinvol.toml
"$twinvol" trust "$a/n" $key_b &>/dev/null
"$twinvol" trust "$b/n" $key_a &>/dev/null
"$twinvol" serve "$a/n" 2>"$a/log" & export A=$!
"$twinvol" serve "$b/n" 2>"$b/log" & export B=$!
until "$twinvol" status "$b/n" --json 2>/dev/null | grep -q '"state": *"connected"'; do sleep 0.1; done
URI_A=nbd://127.0.0.1:7003 URI_B=nbd://127.0.0.1:7004 bash -c "$4"
