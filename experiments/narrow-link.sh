#!/bin/bash
# One write at a time over a link of 200 kbit/s with a long queue. Prints the share of waits over 0.1 s.
# Usage, as root: narrow-link.sh TWINVOL SIDE PAUSE_SECONDS. See journal/bugs/U373-*.md.
[ -n "$IS_INSIDE" ] || IS_INSIDE=1 exec unshare --net --mount "$0" "$@"
twinvol=$1 dir=$(mktemp -dp /dev/shm)
trap 'kill $(jobs -p); wait; rm -r "$dir"' EXIT
mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip netns add a && ip netns add b && ip link add va netns a type veth peer name vb netns b
for it in "a 1 2" "b 2 1"; do
    read -r node own peer <<<"$it"
    ip -n "$node" addr add "10.9.0.$own/24" dev "v$node" && ip -n "$node" link set "v$node" up
    "$twinvol" init "$dir/$node" --volume v --node "$node" --size 1GiB --nbd "unix:$dir/$node/nbd" \
        --listen "10.9.0.$own:7788" --peer "10.9.0.$peer:7788" >"$dir/$node.key" 2>/dev/null
done
for it in "a b" "b a"; do
    read -r node peer <<<"$it"
    "$twinvol" trust "$dir/$node" "$(cat "$dir/$peer.key")" &>/dev/null
    ip netns exec "$node" "$twinvol" serve "$dir/$node" 2>/dev/null &
done
sleep 3
(sleep 4; for node in a b; do
    ip netns exec $node tc qdisc replace dev v$node root tbf rate 200kbit burst 128k latency 100ms
done) &
timeout 90 python3 - "$dir/$2/nbd" "$3" <<'END'
import os, random, socket, struct, sys, time
server = socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
read = lambda length: server.recv(length, socket.MSG_WAITALL)
read(18)
server.send(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
read(10)
waits, end = [0], time.time() + 44
while (began := time.time()) < end:
    head = struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, random.randrange(200000) * 4096, 4096)
    server.sendall(head + os.urandom(4096))
    assert read(16)[4:8] == bytes(4)
    waits.append(time.time() - began)
    time.sleep(float(sys.argv[2]))
print(f"{sum(it for it in waits if it > 0.1) / 40:.1%} of 40 s; the longest {max(waits):.2f} s")
END
