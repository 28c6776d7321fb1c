#!/usr/bin/env python3
"""Times `fleet audit` on real daemons, whose logs begin with so many days of 40 cuts.

usage: unshare --net audit.py TWINVOL SCRATCH PAIRS DAYS
"""

import hashlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

TWINVOL, SCRATCH, PAIRS, DAYS = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
CUT = '"event":"cut","cause":"silent","was_mirroring":true,"changed_blocks":0,"in_flight_blocks":0,"missing_blocks":0'


def run(*words: object) -> str:
    return subprocess.run([TWINVOL, *map(str, words)], check=True, capture_output=True, text=True).stdout.strip()


def old_log() -> str:
    head, lines = "0" * 64, []
    for number in range(1, DAYS * 40 * 4 + 1):
        body = f'{{"number":{number},"volume":"v","node":"a","time":"2026-01-01T00:00:00.000Z",{CUT}'
        head = hashlib.sha256((head + body).encode()).hexdigest()
        lines.append(f'{body},"hash":"{head}"}}\n')
    return "".join(lines)


def make(root: Path, pair: int, operator: str, log: str) -> list[str]:
    host, keys = f"127.1.{pair // 250}.{pair % 250 + 1}", []
    nodes = [root / f"{pair}{name}" for name in "ab"]
    for at, node in enumerate(nodes):
        keys.append(run("init", node, "--volume", "v", "--node", "ab"[at], "--size", "1GiB", "--listen", f"{host}:{7000 + at}",
                        "--peer", f"{host}:{7001 - at}", "--admin", f"{host}:{7010 + at}", "--nbd", f"unix:{node}.nbd"))
        run("operator", "add", node, "kim", operator, "--read-only")
        (node / "audit.log").write_text(log)
    for node, key in zip(nodes, reversed(keys)):
        run("trust", node, key)
    return [run("fleet", "line", node, "--pair", f"p{pair}") for node in nodes]


def main(root: Path) -> None:
    operator, log = run("fleet", "keygen", "--key", root / "key"), old_log()
    with ThreadPoolExecutor(8) as pool:
        lines = sum(pool.map(lambda pair: make(root, pair, operator, log), range(PAIRS)), [])
    (root / "inventory").write_text("\n".join(lines))
    nodes = [root / f"{pair}{name}" for pair in range(PAIRS) for name in "ab"]
    daemons = [subprocess.Popen([TWINVOL, "serve", node], stderr=subprocess.DEVNULL) for node in nodes]
    try:
        time.sleep(15)
        for label in ("first", "again"):
            began = time.monotonic()
            print(run("fleet", "audit", "--all", "-i", root / "inventory", "--key", root / "key", "--archive", root / "archive"))
            print(f"{label}: {time.monotonic() - began:.1f} s for logs of {len(log) / 1e6:.1f} MB", flush=True)
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with TemporaryDirectory(dir=SCRATCH) as folder:
    main(Path(folder))
