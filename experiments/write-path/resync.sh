# resync beside 15k/s, then idle
T=${BIN:-target/release}; X=$T/${EXE:-twinvol}; D=${D:-/tmp/resync}; rm -rf $D; mkdir -p $D; L="$T/twinvol-bench load nbd://127.0.0.1:23411 --out /tmp/o"
ka=$($X init $D/a --volume v --node a --size 4TiB --listen 127.0.0.1:23401 --peer 127.0.0.1:23402 --nbd 127.0.0.1:23411 2>/dev/null)
kb=$($X init $D/b --volume v --node b --size 4TiB --listen 127.0.0.1:23402 --peer 127.0.0.1:23401 --nbd 127.0.0.1:23412 2>/dev/null)
$X trust $D/a $kb 2>/dev/null; $X trust $D/b $ka 2>/dev/null
$X serve $D/a 2>$D/a.log & A=$!; $X serve $D/b 2>$D/b.log & B=$!; sleep 0.5; kill $B; wait $B
$L --depth 64 --seconds 5 >/dev/null
$X serve $D/b 2>>$D/b.log & B=$!; sleep 0.3
m(){ $X status $D/b --json | grep -o '"missing_blocks": *[0-9]*' | grep -o '[0-9]*$'; }
st(){ for n in a b; do grep ^ST $D/$n.log | tail -n1; done; }
m0=$(m); $L --seconds 2.2 | grep '^|' | tail -n +3 | head -1 | tr -s ' ' | cut -d'|' -f4-7 | tr -d '\n'; m1=$(m); st >$D/s; sleep 1.7; m2=$(m); echo " loaded $(((m0-m1)/2200))k/s idle $(((m1-m2)/1700))k/s left $m2"; cat $D/s; st
kill $A $B; wait; rm -rf $D; sync
