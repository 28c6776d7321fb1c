#!/usr/bin/env python3
"""waits.py TWINVOL_BENCH LOADS VARIANT...: who waits for a core beside a node that polls, and behind whom.
A variant is BINARY:FLAGS. With `s` node a is a service, with `n` neither node polls, with `m` b is in memory, with `t` the
scheduler is traced, and with `c` a process spins on each core. The flags also go to $TVX. LOADS are `one`, `few` or `even`."""
import collections, json, os, re, socket, subprocess as sp, sys, tempfile, time
bench, loads, *variants = sys.argv[1:]
if "URI_A" not in os.environ:
    for variant in variants:
        binary, _, flags = variant.partition(":")
        env = {**os.environ, "TVX": flags, "SETTING": 'busy_poll = "0s"' * ("n" in flags), "NAME": os.path.basename(variant)}
        if "s" in flags: env["NOTIFY_SOCKET"] = "@nobody"
        disk, pair = tempfile.gettempdir(), os.path.dirname(__file__) + "/../hops/pair.sh"
        sp.run(["timeout", "100", pair, binary, disk, "/dev/shm" if "m" in flags else disk, f"{__file__} {bench} {loads}"], env=env)
    sys.exit()
flags, seconds = os.environ["TVX"], os.environ.get("SECONDS_EACH", "2")
LOADS = {"one": "--connections 1 --depth 1", "few": "--connections 1 --rate 1000", "even": ""}

def waits(path):
    """Of over 0.5 ms, by the thread, why it was runnable, and the thread that had its core longest."""
    ready, running, last, found = {}, {}, {}, collections.defaultdict(list)
    node = {int(it): name for name in "AB" for it in os.listdir(f"/proc/{os.environ[name]}/task")}
    name = lambda comm, pid, prio: node.get(pid, "") + re.sub(r"[-/:\d]+.*", "", comm)[:7] + "!" * (prio < 100)
    for line in sp.run(["perf", "script", "-i", path, "-F", "cpu,time,trace"], capture_output=True, text=True).stdout.splitlines():
        cpu, at, rest = line.split(None, 2); at = float(at[:-1])
        if it := re.match(r"prev_comm=(.*) prev_pid=(\d+) prev_prio=(-?\d+) prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+) next_prio=(-?\d+)", rest):
            old, new = int(it[2]), int(it[6])
            turns = running.setdefault(cpu, collections.deque(maxlen=200))
            turns.append((last.get(cpu, at), at, name(it[1], old, int(it[3])))); last[cpu] = at
            ready.pop(old, 0)
            if old and it[4][0] == "R": ready[old] = (at, "gave", cpu)
            since, why, its_cpu = ready.pop(new, (at, "", cpu))
            if at - since > 5e-4:
                held = collections.Counter()
                for began, ended, who in running.get(its_cpu, ()): held[who] += max(0, ended - max(began, since))
                found[name(it[5], new, int(it[7])), why, max(held, key=held.get, default="?")].append(at - since)
        elif it := re.match(r"comm=.* pid=(\d+) prio=\S+ target_cpu=(\d+)", rest):
            ready.setdefault(int(it[1]), (at, "woke", f"[{it[2]}]"))
    worst = sorted(found.items(), key=lambda it: -sum(it[1]))[:5]
    return "; ".join(f"{who} {why}<{behind} {len(it)}x {sum(it) * 1e3:.0f}/{max(it) * 1e3:.1f}" for (who, why, behind), it in worst)

holder = sp.Popen(["qemu-io", "-f", "raw", os.environ["URI_A"] + "/v", "-c", "sleep 100000"])
spinners = [sp.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(os.cpu_count() * ("c" in flags))]
try:
    time.sleep(2 if "s" in flags else 0.2)
    assert ("_RR" in sp.getoutput("chrt -p $A")) == ("s" in flags)
    for load in loads.split(","):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as out:
            trace = f"perf record -q -a -m 4096 -e sched:sched_switch,sched:sched_wakeup -o {out}/trace --" * ("t" in flags)
            sp.run(f"{trace} {bench} load {os.environ['URI_A']} {LOADS[load]} --seconds {seconds} --out {out}".split(), stdout=sp.DEVNULL, check=True)
            it = {f["measure"]["name"]: f["values"][0] for f in json.load(open(f"{out}/report.json"))["figures"][::-1]}
            print(os.environ["NAME"].replace("twinvol", ""), load, f"{it['p50 us']:.0f} {it['p99 us']:.0f}", waits(f"{out}/trace") if trace else "", flush=True)
finally:
    for it in [holder, *spinners]: it.kill()
