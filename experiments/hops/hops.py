#!/usr/bin/env python3
"""hops.py TWINVOL_BENCH [--raw|--sums FLAGS...]: inside pair.sh, times each hop of a lone write by the kernel's tracepoints.
Prints the median microseconds from the leader's read of the request until each step, or with --raw some of the trace.
With --sums it prints each call's count a second, and its mean microseconds or KiB."""
import collections, os, re, statistics, subprocess, sys, tempfile
calls = "recvfrom sendmsg pwritev2 pwrite64 fdatasync write io_uring_enter".split() + ["epoll_wait", "futex", "fallocate"] * ("--sums" in sys.argv)
events = [f"syscalls:sys_{side}_{call}" for call in calls for side in ("enter", "exit")]
events += ["sched:sched_waking", "block:block_rq_issue", "block:block_rq_complete"]
flags = sys.argv[3:] or ["--connections", "1", "--depth", "1"]
with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
    load = [sys.argv[1], "load", os.environ["URI_A"], "--seconds", "1", "--out", scratch, *flags]
    said = subprocess.run(["perf", "record", "-qaB", "-m", "1024", "-o", f"{scratch}/t", "-e", ",".join(events), "--", *load], capture_output=True)
    print(*said.stdout.decode().splitlines()[-1].split()[3:8:2], end=": ")
    text = subprocess.run(["perf", "script", "-i", f"{scratch}/t", "-F", "comm,pid,cpu,time,event,trace"], capture_output=True, text=True).stdout
nodes, trace = {os.environ["A"]: "a", os.environ["B"]: "b"}, []
for comm, pid, cpu, at, event, rest in re.findall(r"(?m)^ *(.+?) +(\d+) +\[(\d+)\] +([\d.]+): +\w+:(\w+): (.*)", text):
    if event.startswith("block"):
        kind = rest.split()[1]
        name = ("flush" if kind == "FF" else "meta" if "M" in kind else "data") + ("(" if "issue" in event else ")")
        if kind != "FF" and "+ 0 " in rest:
            continue
    elif pid in nodes:
        what = "wakes " + rest.split()[0][5:9] if event == "sched_waking" else re.sub("sys_(enter|exit)_", "", event) + "()"["exit" in event]
        name = f"{nodes[pid]}.{comm[:4] if comm[:4] in ('disk', 'memo') else 'loop'} {what}"
    else:
        continue
    trace.append((float(at) * 1e6, name, cpu, rest))
if "--raw" in sys.argv:
    part = trace[len(trace) // 2:][:330]
    for at, name, cpu, rest in part:
        print(f"{at - part[0][0]:.0f} {name} c{int(cpu)}", rest if name.endswith(")") and "." in name else rest.split()[2] if name[:5] == "data(" else "")
    sys.exit()
if "--sums" in sys.argv:
    began, sums = {}, collections.defaultdict(list)
    for at, name, _, rest in trace:
        if "." not in name and name.endswith("("):
            kib = int(rest.split()[2]) >> 10
            sums["read" if "R" in rest.split()[1] else name + "<>"[kib > 8] + ">" * (kib > 200)].append(kib)
        elif name.endswith("("):
            began[name[:-1]] = at
        elif name[:-1] in began:
            sums[name[:-1]].append(at - began.pop(name[:-1]))
    print("; ".join(f"{name} {len(it)}x{statistics.mean(it):.0f}" for name, it in sorted(sums.items())))
    sys.exit()
starts = [i for i, it in enumerate(trace) if it[1] == "a.loop recvfrom)" and it[3] == "0x101c"]
times = collections.defaultdict(list)
for first, end in zip(starts, starts[1:]):
    seen = collections.Counter()
    for at, name, _, _ in trace[first + 1:end]:
        seen[name] += 1
        times[name, seen[name]].append(at - trace[first][0])
    times["next", 1].append(trace[end][0] - trace[first][0])
usual = [(statistics.median(it), name) for (name, _), it in times.items() if len(it) > len(starts) / 2 and "recvfrom(" not in name]
print("; ".join(f"{at:.0f} {name}" for at, name in sorted(usual)))
