#!/usr/bin/env python3
"""Times many variants of a resync in one run, beside a steady load. It needs root.

    lab.py BENCH BINARY DIR_A DIR_B --prepare 60
    lab.py BENCH BINARY DIR_A DIR_B paused '' 'TVW=64 TVR=256' 'perf TVW=272'

The source is kept between calls, and the target is a new disk. Each variant's words go to /dev/shm/tv, which
a binary with switches.patch reads. A line has the rate, the writes' p50, p99, p99.9 and slowest in ms, and the
busiest threads' shares of a core. It reads nothing back: `twinvol-bench` does.
"""
import argparse, collections, glob, json, os, re, shutil, subprocess as sp, sys, time

if not os.environ.get("IN_NAMESPACE"):
    os.environ["IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-u", *sys.argv])
sp.run("ip link set lo up mtu 1500".split(), check=True)

parser = argparse.ArgumentParser()
for name in ("bench", "binary", "a", "b"):
    parser.add_argument(name)
parser.add_argument("--prepare", help="seconds of scattered writes")
parser.add_argument("--seconds", type=float, default=4)
parser.add_argument("variants", nargs="*")
parser.add_argument("--rate", default="15000")
parser.add_argument("--warm", type=float, default=15)
args = parser.parse_intermixed_args()
PORTS = {"a": (7001, 7002, 10809), "b": (7002, 7001, 10810)}
DIRS, URI, OUT = {"a": args.a, "b": args.b}, "nbd://127.0.0.1:10809/depot", "/dev/shm/lab/b.out"
os.makedirs(OUT, exist_ok=True)


def ask(binary: str, command: str, node: str, *words: str) -> str:
    return sp.run([binary, command, DIRS[node], *words], text=True, capture_output=True, timeout=60).stdout.strip()


def status(binary: str, node: str) -> dict:
    return json.loads(ask(binary, "status", node, "--json") or "{}")


def wait(is_true) -> None:
    end = time.time() + 60
    while not is_true():
        assert time.time() < end, "it took too long"
        time.sleep(0.1)


def renew(binary: str, node: str) -> None:
    shutil.rmtree(DIRS[node], ignore_errors=True)
    own, other, nbd = (f"127.0.0.1:{it}" for it in PORTS[node])
    ask(binary, "init", node, *f"--volume depot --node {node} --size 4TiB --listen {own} --peer {other} --nbd {nbd}".split())
    if os.path.exists(DIRS["b"]):
        for it, peer in ("ab", "ba"):
            ask(binary, "trust", it, ask(binary, "key", peer))


def tied(words: list[str], **more) -> sp.Popen:
    return sp.Popen(["setpriv", "--pdeathsig", "KILL", "--", *words], **more)


def serve(binary: str, node: str, settings: list[str]) -> sp.Popen:
    return tied(["env", *settings, binary, "serve", DIRS[node]], stdout=open(f"{OUT}/{node}.log", "w"), stderr=sp.STDOUT)


def load(*words: str) -> sp.Popen:
    return tied([args.bench, "load", URI, "--out", OUT, *words], stdout=sp.PIPE, stderr=sp.STDOUT, text=True)


def ticks(process: sp.Popen) -> collections.Counter:
    found = collections.Counter()
    for path in glob.glob(f"/proc/{process.pid}/task/*/stat"):
        try:
            name, rest = re.match(r"\d+ \((.*)\) (.*)", open(path).read()).groups()
        except OSError:
            continue
        found["loop" if path.split("/")[4] == str(process.pid) else name] += sum(map(int, rest.split()[11:13]))
    return found


def disk_reads() -> int:
    return max(int(it.split()[3]) for it in open("/proc/diskstats"))


def prepare(binary: str) -> None:
    shutil.rmtree(args.b, ignore_errors=True)
    renew(binary, "a"), renew(binary, "b")
    # Short laps of the sweep scatter the blocks as a split of 20 minutes does.
    a, b = (serve(binary, it, ["TVBURST=1000"]) for it in "ab")
    wait(lambda: status(binary, "a").get("state") == "connected")
    b.terminate(), b.wait()
    load("--depth", "128", "--seconds", args.prepare).communicate()
    print(status(binary, "a")["changed_blocks"], "blocks")
    a.terminate(), a.wait()


def run(binary: str) -> None:
    renew(binary, "b")
    shutil.rmtree(traces := f"{OUT}/traces", ignore_errors=True)
    os.makedirs(traces)
    a = serve(binary, "a", [f"TWINVOL_TRACE={traces}"])
    wait(lambda: status(binary, "a").get("state"))
    ask(binary, "resync", "a", "--pause")
    b = serve(binary, "b", [f"TWINVOL_TRACE={traces}"])
    wait(lambda: status(binary, "b").get("missing_blocks"))
    phases, marks, lines = f"{OUT}/phases", [], []
    seconds = args.warm + len(args.variants) * (args.seconds + 0.6)
    sales = load("--rate", args.rate, "--working-set", "200000", "--seconds", str(seconds), "--phases", phases, "--traced", f"{traces}/a")
    time.sleep(args.warm)
    for index, words in enumerate(args.variants):
        open("/dev/shm/tv", "w").write(words)
        ask(binary, "resync", "a", "--pause" if "paused" in words else "--resume")
        time.sleep(0.4)
        reads = disk_reads()
        missing, before, began = status(binary, "b")["missing_blocks"], [ticks(a), ticks(b)], time.time()
        for name, it in zip("ab", (a, b) if "perf" in words else ()):
            tied(f"perf record -q -g -F 2000 -o {OUT}/../{name}.perf -p {it.pid} -- sleep {args.seconds - 1}".split())
        if "blk" in words:
            events = "block:block_rq_issue,block:block_rq_complete,ext4:ext4_sync_file_enter,ext4:ext4_sync_file_exit"
            tied(f"perf record -q -a -m 4096 -e {events} -o /dev/shm/blk.perf -- sleep 2".split())
        time.sleep(args.seconds)
        after, ended, left = [ticks(a), ticks(b)], time.time(), status(binary, "b")["missing_blocks"]
        marks += [(began, f"v{index}"), (ended, "gap")]
        open(phases, "w").write("".join(f"{at} {name}\n" for at, name in marks))
        busy = [" ".join(f"{k[0]}{v / (ended - began):.0f}" for k, v in (y - x).most_common(3)) for x, y in zip(before, after)]
        lines.append((f"{words}: {(missing - left) / (ended - began) / 1000:.0f}k/s", f"{(disk_reads() - reads) / (ended - began) / 1000:.0f}k reads a {busy[0]} b {busy[1]}"))
    rows = [it.split("|") for it in sales.communicate()[0].splitlines() if re.match(r"\| v\d+ ", it)]
    for (rate, busy), row in zip(lines, rows):
        print(rate, *(f"{float(it) / 1000:.1f}" for it in row[3:7]), busy)
    a.terminate(), a.wait(), b.kill(), b.wait()
    os.remove("/dev/shm/tv")


prepare(args.binary) if args.prepare else run(args.binary)
