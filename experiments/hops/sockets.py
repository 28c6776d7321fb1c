#!/usr/bin/env python3
"""sockets.py TWINVOL_BENCH LOADS VARIANT...: times loads over TCP, on a fresh pair for each variant and group of loads.
A variant is BINARY[:SWITCHES], and its switches go to $TVX. LOADS are groups, parted by `/`, of names, parted by commas.
a is on the disk of $TMPDIR, and so is b, unless the group begins with `m:`, which puts it in memory. $ROUNDS repeats all in turns.
Each line has the median (worst), then the percent of a core of a's loop, a's other threads, b's loop and b's others.
$BESIDE is a command to run beside each load, with the nodes' processes in $A and $B."""
import collections, glob, json, os, statistics, subprocess as sp, sys, tempfile, time
bench, loads, *variants = sys.argv[1:]
if "URI_A" not in os.environ:
    rows, disk = collections.defaultdict(list), tempfile.gettempdir()
    for turn in range(int(os.environ.get("ROUNDS", 1))):
        for group in loads.split("/"):
            for variant in variants[:: -1 if turn % 2 else 1]:
                binary, _, switches = variant.partition(":")
                place, _, names = group.rpartition(":")
                pair = [os.environ.get("PAIR", os.path.dirname(__file__) + "/pair.sh"), binary, disk, "/dev/shm" if place else disk]
                ran = sp.run(["timeout", "100", *pair, f"{__file__} {bench} {names}"], env={**os.environ, "TVX": switches}, stdout=sp.PIPE, text=True)
                for load, *figures in map(json.loads, ran.stdout.splitlines()):
                    rows[place + ":" * bool(place) + load, os.path.basename(variant)].append(figures)
    for (load, variant), runs in sorted(rows.items(), key=lambda it: it[0][0]):
        columns = list(zip(*runs))
        worst = lambda at: (min if len(columns) == 5 or at == 2 else max)(columns[at])
        shown = [f"{statistics.median(it):.0f}" + (f"({worst(at):.0f})" if at < len(columns) - 4 else "") for at, it in enumerate(columns)]
        print(load, variant, *shown[:-4], "|" + ",".join(shown[-4:]))
    sys.exit()
uri, seconds = os.environ["URI_A"], float(os.environ.get("SECONDS_EACH", 1))
OURS = {"one": "--connections 1 --depth 1", "few": "--connections 1 --rate 500", "calm": "--connections 1 --rate 50", "even": "",
        "db": "--traffic database", "db4": "--traffic database --rate 60000", "sat": "--depth 32 --working-set 400000"}
FIOS = {"big": "--rw=randwrite --bs=1m --iodepth=8", "huge": "--rw=randwrite --bs=32m --iodepth=2",
        "reads": "--rw=randread --bs=4k --iodepth=32 --numjobs=4", "flood": "--rw=randread --bs=4k --iodepth=128 --numjobs=4",
        "commit": "--rw=write --bs=4k --offset=8g", "fill": "--rw=write --bs=1m --iodepth=8 --time_based=0 --runtime=20"}

def fio(name, longer=0):
    size = "1g" if name in ("big", "huge") else "256m"
    flags = f"--name=j --ioengine=nbd --uri={uri} --size={size} --time_based --runtime={int((seconds + longer) * 1000)}ms {FIOS[name]}"
    return sp.Popen(["fio", *flags.split(), "--group_reporting", "--output-format=json"], stdout=sp.PIPE, text=True)

def result(job):
    text = job.communicate()[0]
    it = json.loads(text[text.index("{"):])["jobs"][0]
    it = max(it["read"], it["write"], key=lambda it: it["iops"])
    latencies = [it["clat_ns"]["percentile"][at] / 1000 for at in ("50.000000", "99.000000")]
    return latencies, it["iops"] / 1000 if it["bw"] < 8 * it["iops"] else it["bw"] / 1024

def cpu():
    found = []
    for pid in int(os.environ["A"]), int(os.environ["B"]):
        loop = int(open(f"/proc/{pid}/schedstat").read().split()[0]) / 1e9
        found += [loop, time.clock_gettime(~pid << 3 | 2) - loop]
    return found

def measure(load):
    if load.startswith("commit+"):
        other = fio(load[7:], 0.3)
        time.sleep(0.15)
        return result(fio("commit"))[0] + [result(other)[1]]
    if load in FIOS:
        latencies, rate = result(fio(load))
        return latencies if load == "commit" else [rate]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as out:
        check = f"--check {os.environ['URI_B']}" * (load in ("one", "even"))
        sp.run(f"{bench} load {uri} {OURS[load]} --seconds {seconds} --out {out} {check}".split(), stdout=sp.DEVNULL, check=True)
        it = {f["measure"]["name"]: f["values"][0] for f in json.load(open(f"{out}/report.json"))["figures"][::-1]}
    return [it["per second"] / 1000] if load == "sat" else [it["p50 us"], it["p99 us"]]

for load in loads.split(","):
    if load == "fill":
        result(fio(load))
        continue
    beside, before = sp.Popen(os.environ.get("BESIDE", ":"), shell=True, stdout=sys.stderr), cpu()
    figures = measure(load)
    print(json.dumps([load, *figures, *(100 * (now - then) / seconds for now, then in zip(cpu(), before))]), flush=True)
    beside.wait()
