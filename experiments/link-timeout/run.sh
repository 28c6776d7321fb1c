#!/bin/bash
# usage: run.sh 15000|60000|resync [CONDITION...]
# Six pairs at once: five timeouts on tmpfs, and 150 ms alone on the disk. For each it prints
# false splits / seconds / writes a second / m: longest write, ms / c: stall at a cut, ms, or p: bytes a packet.
BIN=${BIN:-target/release}
load="--rate $1"; [ "$1" = resync ] && load="--rate 15000 --resync-mib ${MIB:-3000}"
shift
work=$(mktemp -d); mkdir "$work/memory"; mount -t tmpfs -o size=60g none "$work/memory"
for condition in ${@:-clean 1 10 busy}; do
    loss=0 hogs=() pairs=()
    case $condition in
        clean) ;;
        busy) for _ in $(seq $((4 * $(nproc)))); do yes >/dev/null & hogs+=($!); done ;;
        *) loss=$condition ;;
    esac
    cases=${CASES:-memory/150 memory/300 memory/500 memory/700 memory/1000 disk/150}
    for case in $cases; do
        mkdir -p "$work/$case"
        timeout $((${WINDOW:-9} + 26)) $BIN/twinvol-bench timeout --binary $BIN/twinvol $load --loss $loss --seconds ${WINDOW:-9} \
            --config "link_timeout = '${case##*/}ms'" --dir "$work/$case" --out "$work/$case" >"$work/$case/out" 2>"$work/$case/err" &
        pairs+=($!)
    done
    wait "${pairs[@]}"
    [ ${#hogs[@]} = 0 ] || kill "${hogs[@]}"
    echo -n "$condition:"
    for case in $cases; do echo -n " $(grep -m1 . "$work/$case/out" || tail -n 3 "$work/$case/err" | head -c 120)"; done
    echo
    [ -z "$LOGS" ] || cat "$work"/*/*/?.log
    rm -rf "$work"/memory/* "$work/disk"
done
umount "$work/memory"; rm -r "$work"
