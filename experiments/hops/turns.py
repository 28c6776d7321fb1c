#!/usr/bin/env python3
"""turns.py BUILD_DIR LOADS VARIANT...: each variant gets a fresh pair on the disk of $TMPDIR, with $TVX set to it.
For each load: writes a second or p50/p99 in microseconds, then the cores of a's loop, b's loop and both daemons.
For `calm` those are milliseconds a write, and `db` adds its commits' p99. $DIR_B gives b another disk."""
import glob, json, os, subprocess, sys, tempfile, time
build, loads = sys.argv[1:3]
if "URI_A" not in os.environ:
    for variant in sys.argv[3:]:
        disk, pair = tempfile.gettempdir(), os.path.dirname(__file__) + "/pair.sh"
        print(variant, end=" ", flush=True)
        subprocess.run([pair, f"{build}/twinvol", disk, os.environ.get("DIR_B", disk), f"{__file__} {build} {loads} 2>&1"], env={**os.environ, "TVX": variant}, stderr=subprocess.DEVNULL)
    sys.exit()
a, b = os.environ["URI_A"], os.environ["URI_B"]
flags = {
    "one": f"{a} --seconds 0.6 --connections 1 --depth 1",
    "via": f"{b} --seconds 0.4 --connections 1 --depth 1",
    "few": f"{a} --seconds 0.6 --connections 1 --rate 500",
    "calm": f"{a} --seconds 2 --connections 1 --rate 50",
    "even": f"{a} --seconds 1.5",
    "db": f"{a} --seconds 8 --traffic database",
    "sat": f"{a} --seconds 1 --depth 32",
}
def cpu():
    pids = [os.environ["A"], os.environ["B"]]
    counts = lambda it: not open(it.replace("schedstat", "comm")).read().startswith("name")  # That one works once for each client.
    of = lambda pid, task: sum(int(open(it).read().split()[0]) for it in glob.glob(f"/proc/{pid}/task/{task}/schedstat") if counts(it)) / 1e9
    return [of(pid, pid) for pid in pids] + [sum(of(pid, "*") for pid in pids)]
for load in loads.split(","):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as out:
        before = cpu()
        if load == "big":
            fio = f"fio --name=j --ioengine=nbd --uri={a} --rw=write --bs=1m --size=2g --iodepth=8 --runtime=1 --output-format=json --output={out}/j"
            subprocess.run(fio.split(), capture_output=True, check=True)
            text = open(f"{out}/j").read()
            shown, seconds = "%.0f" % json.loads(text[text.index("{"):])["jobs"][0]["write"]["iops"], 1
        else:
            subprocess.run(f"{build}/twinvol-bench load {flags[load]} --out {out}".split(), capture_output=True, check=True)
            figures = json.load(open(f"{out}/report.json"))["figures"]
            it = {f["measure"]["name"]: f["values"][0] for f in figures[::-1]}
            shown = f"{it['per second'] / 1000:.0f}k" if load == "sat" else f"{it['p50 us']:.0f}/{it['p99 us']:.0f}"
            seconds = float(flags[load].split()[2]) * (it["per second"] / 1000 if load == "calm" else 1)
            shown += "".join(f"+{f['values'][0]:.0f}" for f in figures if "commits" in f["row"] and f["measure"]["name"] == "p99 us")
    print(load, shown, ",".join(f"{(now - then) / seconds:.2f}".lstrip("0") for now, then in zip(cpu(), before)), end="; ")
print()
