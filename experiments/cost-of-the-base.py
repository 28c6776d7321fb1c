#!/usr/bin/env python3
"""What the base costs a node that is alone, also through flaps, and what it spares a divergence.

Usage, as root: unshare --net cost-of-the-base.py TWINVOL FOLDER_OF_A FOLDER_OF_B [SECONDS]

Both nodes have 1 GiB of data, which fio overwrites at random, 15,000 times a second.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

BINARY, SECONDS = sys.argv[1], int((sys.argv[4:] or [12])[0])
DIRS = {name: f"{folder}/base-{name}" for name, folder in zip("ab", sys.argv[2:4])}
nodes: dict[str, subprocess.Popen] = {}


def twinvol(*words: str) -> str:
    return subprocess.run([BINARY, *words], check=True, capture_output=True, text=True).stdout


def status(name: str) -> dict:
    try:
        return json.loads(twinvol("status", DIRS[name], "--json"))
    except subprocess.CalledProcessError:
        return {"state": None}


def wait(is_done) -> float:
    began = time.time()
    while not is_done():
        assert time.time() < began + 120, "it never ends"
        time.sleep(0.05)
    return time.time() - began


def start(name: str) -> None:
    nodes[name] = subprocess.Popen([BINARY, "serve", DIRS[name]], stderr=subprocess.DEVNULL)
    wait(lambda: status(name)["state"])


def stop(name: str) -> None:
    nodes[name].terminate()
    nodes[name].wait()


def fio(name: str, *options: str) -> subprocess.Popen:
    uri = status(name)["uri"]
    job = ["--name=load", "--ioengine=nbd", f"--uri={uri}", "--size=1g", "--iodepth=64", "--refill_buffers"]
    return subprocess.Popen(["fio", *job, "--output-format=json", *options], stdout=subprocess.PIPE)


def sell(name: str, seconds: int, seed: int) -> subprocess.Popen:
    rate = ["--rate_iops=15000", "--time_based", f"--runtime={seconds}"]
    return fio(name, "--rw=randwrite", "--bs=4k", "--norandommap", f"--randseed={seed}", *rate)


def spent() -> tuple[float, int]:
    pid = nodes["a"].pid
    ticks = sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK"), int(open(f"/proc/{pid}/io").read().split()[3])


def phase(title: str, seed: int, meanwhile=lambda: None) -> None:
    before, load = spent(), sell("a", SECONDS, seed)
    meanwhile()
    text = load.communicate()[0].decode()
    writes = json.loads(text[text.index("{") :])["jobs"][0]["write"]
    count, times = writes["total_ios"], writes["clat_ns"]["percentile"]
    cpu, written = (after - first for after, first in zip(spent(), before))
    print(
        f"{title}: {count // SECONDS}/s, p50 {times['50.000000'] // 1000} p99 {times['99.000000'] // 1000} us,",
        f"{cpu / count * 1e6:.0f} us CPU, {written / count / 4096:.2f} blocks a write,",
        f"{status('a')['used_bytes'] >> 20} MiB used",
    )


def flap() -> None:
    for _ in range(SECONDS // 2):
        stop("b")
        time.sleep(0.6)
        start("b")
        time.sleep(1.2)


def are(state: str) -> bool:
    return all(it["state"] == state and not it["missing_blocks"] for it in map(status, "ab"))


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
try:
    keys = {}
    for name, own, peer in [("a", 7001, 7002), ("b", 7002, 7001)]:
        addresses = ["--listen", f"127.0.0.1:{own}", "--peer", f"127.0.0.1:{peer}"]
        names = ["--volume", "v", "--node", name, "--nbd", f"unix:{DIRS[name]}.nbd", "--access", "shared"]
        keys[name] = twinvol("init", DIRS[name], "--size", "1GiB", *names, *addresses).strip()
    for name, peer in ["ab", "ba"]:
        twinvol("trust", DIRS[name], keys[peer])
        start(name)
    wait(lambda: are("connected"))
    fio("a", "--rw=write", "--bs=1m").communicate()
    phase("flaps", 1, flap)
    wait(lambda: are("connected"))
    stop("b")
    phase("separated", 2)
    stop("a")
    start("b")
    sell("b", SECONDS // 3, 3).communicate()
    start("a")
    seconds = wait(lambda: are("diverged"))
    sent = sum(status(name)["resync_bytes_sent_total"] for name in "ab")
    print(f"divergence: whole after {seconds:.1f} s, {sent >> 20} MiB sent")
finally:
    for node in nodes.values():
        node.send_signal(signal.SIGKILL)
        node.wait()
    for folder in DIRS.values():
        shutil.rmtree(folder, ignore_errors=True)
