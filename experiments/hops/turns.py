#!/usr/bin/env python3
"""turns.py BUILD_DIR LOADS VARIANT...: each variant and load gets a fresh pair on the disk of $TMPDIR, with $TVX set to it.
For each load: writes a second or p50/p99 in microseconds, and a database's commits' p99. Then, for a and for b, the
percent of a core of the loop, the courier and all other threads. Then the disk's MB, writes and flushes a second.
For `calm`, the percents are microseconds a write. $DIR_B gives b another disk."""
import glob, json, os, subprocess, sys, tempfile
build, loads = sys.argv[1:3]
disk = tempfile.gettempdir()
if "URI_A" not in os.environ:
    for variant in sys.argv[3:]:
        pair = [os.path.dirname(__file__) + "/pair.sh", f"{build}/twinvol", disk, os.environ.get("DIR_B", disk)]
        print(variant, end=" ", flush=True)
        for load in loads.split(","):
            subprocess.run(pair + [f"{__file__} {build} {load} 2>&1"], env={**os.environ, "TVX": variant}, stderr=subprocess.DEVNULL)
        print()
    sys.exit()
a, b, load = os.environ["URI_A"], os.environ["URI_B"], loads
seconds, flags = {
    "one": (0.6, f"{a} --connections 1 --depth 1"),
    "via": (0.4, f"{b} --connections 1 --depth 1"),
    "few": (0.6, f"{a} --connections 1 --rate 500"),
    "calm": (2, f"{a} --connections 1 --rate 50"),
    "even": (1.5, a),
    "db": (4, f"{a} --traffic database"),
    "twice": (3.2, f"{a} --traffic database --rate 30000"),
    "sat": (1, f"{a} --depth 32"),
    "d16": (0.6, f"{a} --depth 4"),
    "d48": (0.6, f"{a} --depth 12"),
    "big": (1, "--rw=randwrite --bs=1m --iodepth=8"),
    "wal": (1, "--rw=write --bs=24k --thinktime=700"),
}[load]
def counts():
    found = []
    for pid in os.environ["A"], os.environ["B"]:
        times = [0, 0, 0]
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                name, time = open(f"{task}/comm").read(), int(open(f"{task}/schedstat").read().split()[0])
            except OSError:
                continue
            if not name.startswith("name"):  # That one works once for each client.
                times[0 if task.endswith(f"/{pid}") else 1 if name == "courier\n" else 2] += time / 1e7 * (200 if load == "calm" else 1)
        found += times
    device = os.stat(disk).st_dev
    stat = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat"
    stat = list(map(int, open(stat).read().split())) if os.path.exists(stat) else [0] * 17
    return found + [stat[6] * 512 / 1e6, stat[4] - stat[15], stat[15]]
with tempfile.TemporaryDirectory(dir="/dev/shm") as out:
    before = counts()
    if load in ("big", "wal"):
        fio = f"fio --name=j --ioengine=nbd --uri={a} {flags} --size=2g --runtime=1 --output-format=json --output={out}/j"
        subprocess.run(fio.split(), capture_output=True, check=True)
        text = open(f"{out}/j").read()
        it = json.loads(text[text.index("{"):])["jobs"][0]["write"]
        shown = "%.0f" % (it["iops"] if load == "big" else it["clat_ns"]["percentile"]["50.000000"] / 1000)
    else:
        subprocess.run(f"{build}/twinvol-bench load {flags} --seconds {seconds} --out {out}".split(), capture_output=True, check=True)
        figures = json.load(open(f"{out}/report.json"))["figures"]
        it = {f["measure"]["name"]: f["values"][0] for f in figures[::-1]}
        shown = f"{it['per second'] / 1000:.0f}k" if load in ("d16", "d48", "sat") else f"{it['p50 us']:.0f}/{it['p99 us']:.0f}"
        shown += "".join(f"+{f['values'][0]:.0f}" for f in figures if "commits" in f["row"] and f["measure"]["name"] == "p99 us")
rates = [f"{(now - then) / seconds:.0f}" for now, then in zip(counts(), before)]
print(load, shown, *(",".join(rates[at:at + 3]) for at in (0, 3, 6)), end="; ")
