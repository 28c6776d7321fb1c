#!/usr/bin/env python3
"""Times `twinvol fleet` against 500 real pairs, healthy and then with every kind of silence.

    sudo unshare --net --mount experiments/fleet/measure.py target/release/twinvol [SCREENSHOT.png]

It needs nftables, qemu-utils, about 25 GB of memory and two minutes; and chromium for a screenshot.
"""
import collections, json, os, signal, socket, statistics, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

BINARY, PAIRS = os.path.abspath(sys.argv[1]), 500
assert [name for _, name in socket.if_nameindex()] == ["lo"], "run this under unshare --net --mount"
NODES = [(pair, side) for pair in range(PAIRS) for side in (0, 1)]
scratch = tempfile.TemporaryDirectory(dir="/dev/shm")
os.chdir(scratch.name)
os.environ["XDG_CONFIG_HOME"] = scratch.name
each = lambda work, items: list(ThreadPoolExecutor(8).map(work, items))
run = lambda *words: subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()
home = lambda node: f"./{node[0]}-{node[1]}"
port = lambda base, node: base + 2 * node[0] + node[1]
drop = lambda rule: run("nft", f"add rule inet test input {rule} drop")


def init(node):
    at = lambda base, node: f"127.0.0.1:{port(base, node)}"
    return run(BINARY, "init", home(node), "--volume", f"depot-{node[0]:03}", "--node", "ab"[node[1]],
               "--size", "4TiB", "--listen", at(10000, node), "--peer", at(10000, (node[0], 1 - node[1])),
               "--admin", at(20000, node), "--nbd", f"unix:{home(node)}.nbd")


def enlist(node):
    run(BINARY, "trust", home(node), keys[node[0], 1 - node[1]])
    run(BINARY, "operator", "add", home(node), "kim", operator)
    return run(BINARY, "fleet", "line", home(node))


def fleet(*words, cores=()):
    start = time.monotonic()
    output = subprocess.run([*cores, BINARY, "fleet", *words, "--json"], capture_output=True).stdout
    return time.monotonic() - start, json.loads(output)


def conditions(status):
    return dict(collections.Counter(pair["condition"] for pair in status["pairs"]))


def wait_for(condition, count):
    for _ in range(60):
        if conditions(fleet("status")[1]).get(condition) == count:
            return
        time.sleep(1)
    sys.exit(f"never {count} {condition}: {conditions(fleet('status')[1])}")


def measure(label):
    for where, cores in (("all cores", ()), ("2 cores", ("taskset", "-c", "0,1")),
                         ("1 core", ("taskset", "-c", "0"))):
        cpu = sum(os.times()[2:4])
        runs = [fleet("status", cores=cores) for _ in range(7)]
        times = [seconds for seconds, _ in runs]
        errors = [[n["error"][:28] for p in status["pairs"] for n in p["nodes"] if n["error"]] for _, status in runs]
        print(f"{label}, {where}: median {statistics.median(times):.2f} s, worst {max(times):.2f} s;",
              f"{(sum(os.times()[2:4]) - cpu) / len(runs):.2f} s of CPU;",
              f"unanswered {[len(some) for some in errors]}; load {os.getloadavg()[0]:.0f}", flush=True)
    print(" ", conditions(runs[-1][1]), dict(collections.Counter(errors[-1])))


def act(*words):
    seconds, steps = fleet(*words)
    print(*words, f"{seconds:.2f} s", dict(collections.Counter(step["outcome"] for step in steps)))


def flood(node, seconds=10):
    """Replays a real ClientHello at a node, which answers each with a key exchange and a signature."""
    with socket.create_server(("127.0.0.1", 9999)) as tap:
        open("tap", "w").write(f"tap 127.0.0.1:9999 {keys[node]}")
        fleet("status", "--inventory", "tap", "--timeout", "200ms")
        hello = tap.accept()[0].recv(65536)
    start, times = time.monotonic(), []
    ticks = lambda: sum(map(int, open(f"/proc/{daemons[node].pid}/stat").read().split()[13:15]))
    before, flooders = ticks(), []
    for _ in range(4):
        flooders.append(os.fork())
        if flooders[-1] == 0:
            held = collections.deque(maxlen=100)
            try:
                while time.monotonic() < start + seconds:
                    held.append(socket.create_connection(("127.0.0.1", port(20000, node)), None, ("127.0.0.2", 0)))
                    held[-1].send(hello)
            finally:
                os._exit(0)
    while time.monotonic() < start + seconds:
        taken, status = fleet("status", f"depot-{node[0]:03}")
        times.append((taken, status["health"] == "ok"))
    cores = (ticks() - before) / os.sysconf("SC_CLK_TCK") / (time.monotonic() - start)
    print(f"flooded: the node took {cores:.2f} of a core; status worked {sum(ok for _, ok in times)} of",
          f"{len(times)} times, median {statistics.median(taken for taken, _ in times):.2f} s")
    for flooder in flooders:
        os.waitpid(flooder, 0)


run("ip", "link", "set", "lo", "up")
run("nft", "add table inet test; add chain inet test input { type filter hook input priority 0; }")
operator = run(BINARY, "fleet", "keygen")
keys = dict(zip(NODES, each(init, NODES)))
lines = each(enlist, NODES)
write_inventory = lambda: open("twinvol/inventory", "w").write("\n".join(lines))
write_inventory()
daemons = {}
try:
    for node in NODES:
        daemons[node] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", BINARY, "serve", home(node)],
                                         stderr=subprocess.DEVNULL)
    wait_for("connected", PAIRS)
    measure("healthy")
    flood((499, 0))

    drop("tcp dport 10000-10199")
    wait_for("separated", 100)
    each(lambda node: run("qemu-io", "-f", "raw", "-c", f"write {node[1]}M {64 * (1 + node[0])}k",
                          f"nbd+unix:///?socket={home(node)}.nbd"), NODES[:200])
    run("nft", "flush chain inet test input")
    wait_for("diverged", 100)
    act("resolve", "--all", "--winner", "a", "--dry-run")
    act("resolve", "depot-0?1", "depot-0?2", "depot-0?3", "depot-0?4", "depot-0?5", "depot-0?6",
        "depot-0?7", "depot-0?8", "depot-0?9", "--winner", "a", "--yes")
    wait_for("connected", PAIRS - 10)
    act("release", "--all", "--yes")

    drop("tcp dport 20200-20239")
    for pair in range(120, 140):
        daemons[pair, 1].kill()
        daemons[pair + 20, 1].send_signal(signal.SIGSTOP)
    # A name server that never answers.
    open("resolv.conf", "w").write("nameserver 127.0.0.1\n")
    run("mount", "--bind", "resolv.conf", "/etc/resolv.conf")
    drop("udp dport 53")
    lines[320:340] = [line.replace("127.0.0.1", f"node-{n}.example") for n, line in enumerate(lines[320:340])]
    write_inventory()
    time.sleep(2)
    measure("40 black-holed, 20 killed, 20 frozen, 20 unresolvable")

    for picture in sys.argv[2:]:
        daemons["page"] = subprocess.Popen([BINARY, "fleet", "serve"])
        time.sleep(1)
        run("chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--window-size=1080,1100",
            f"--screenshot={picture}", "http://127.0.0.1:7780/")
finally:
    for daemon in daemons.values():
        daemon.kill()
    for daemon in daemons.values():
        daemon.wait()
