#!/usr/bin/python3
"""The longest turns of two real daemons' event loops, on a forged full map with a large copy.

    cargo build --release -p twinvol -p twinvol-store --features twinvol-store/synthetic --bins --example forge
    TWINVOL=target/release/twinvol FORGE=target/release/examples/forge experiments/long-turns/run.py [GiB]

The forge and the daemons must be of format 6: build them at e75a101d.
It needs root, and for the default of 4,096 GiB about 36 GB of memory. The stores are in memory too.
A turn is timed by the gap between two beats of the watchdog, which are due every 5 ms. The processor time
that the loop used in a gap tells its own work from a busy machine's delays.
"""
from pair import *

GIB = 1 << 30
SIZE = int(sys.argv[1] if len(sys.argv) > 1 else 4096) * GIB
worst = {}


def sh(*command):
    subprocess.run(command, check=True)


def start(node):
    path = f"{node.dir}.notify{time.time()}"
    systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    systemd.bind(path)
    with open(node.log, "a") as log:
        process = node.process = subprocess.Popen(
            [BIN, "serve", node.dir], stdout=log, stderr=log,
            env={**os.environ, "NOTIFY_SOCKET": path, "WATCHDOG_USEC": "20000"})
    is_ready = threading.Event()

    def watch():
        stat, last = os.open(f"/proc/{process.pid}/schedstat", os.O_RDONLY), None
        with contextlib.suppress(OSError):
            while True:
                if b"WATCHDOG=1" in systemd.recv(999):
                    now = time.monotonic(), int(os.pread(stat, 99, 0).split()[0]) / 1e9
                    if last:
                        gaps = (new - old for new, old in zip(now, last))
                        worst[node.name] = tuple(map(max, worst.get(node.name, (0, 0)), gaps))
                    last = now
                    is_ready.set()

    threading.Thread(target=watch, daemon=True).start()
    until("a start", lambda: is_ready.is_set() or process.poll() is not None, 900)
    assert process.poll() is None


def drop_checkpoints(node):
    """A running node never reads them, and they would double the memory that this takes."""
    with contextlib.suppress(OSError):
        while True:
            for name in "checkpoint-a", "checkpoint-b":
                os.truncate(f"{node.data}/{name}", 0)
            time.sleep(1)


def settle(nodes, seconds):
    """Until the work in the background is done."""
    def ticks():
        return sum(int(open(f"/proc/{it.process.pid}/schedstat").read().split()[0]) for it in nodes)
    for _ in range(seconds // 2):
        before = ticks()
        time.sleep(2)
        if ticks() - before < 2e8:
            return


@contextlib.contextmanager
def phase(name, *nodes, seconds=240):
    since, cuts = time.time(), [it.status()["separations_total"] for it in nodes]
    yield
    settle(nodes, seconds)
    for node, before in zip(nodes, cuts):
        wall, cpu = worst.pop(node.name, (0, 0))
        memory = next(l.split()[1] for l in open(f"/proc/{node.process.pid}/status") if l.startswith("VmRSS"))
        print(f"{name:28} {node.name}: longest gap {wall * 1e3:5.0f} ms, most work in one {cpu * 1e3:5.0f} ms; "
              f"{node.status()['separations_total'] - before} cuts; {time.time() - since:4.0f} s; "
              f"{int(memory) >> 10} MiB; load {os.getloadavg()[0]:.0f}", flush=True)


def must(done):
    assert done.returncode == 0, done.stdout + done.stderr


def diverge(pair, block):
    pair.cut(), pair.a.wait("separated"), pair.b.wait("separated")
    for node in pair.a, pair.b:
        client = node.client()
        client.pwrite(sale(ord(node.name)), block * BLOCK), client.shutdown()
    pair.cut(False), pair.a.wait("diverged"), pair.b.wait("diverged")
    time.sleep(2)


def trim(node, first, length):
    """As the kernel's client does: a queue of the longest requests."""
    client, step = node.client(), min(2 * GIB, length)
    requests = [client.aio_trim(step, at) for at in range(first, first + length, step)]
    while client.aio_in_flight():
        client.poll(-1)
    assert all(map(client.aio_command_completed, requests))
    client.shutdown()


def prepare(pair):
    for node in pair.a, pair.b:
        pair.mount("-t", "ramfs", "none", node.data)


with Pair(f"{SIZE // GIB}GiB", prepare) as pair:
    a, b = pair.a, pair.b
    for node in a, b:
        node.setting('scrub_per_second = "0"')
    pair.start()
    diverge(pair, 0)
    must(a.run("resolve", "--winner", "a", "--yes")), a.wait("connected"), b.wait("connected")
    diverge(pair, 1)
    pair.cut(), a.wait("separated"), b.wait("separated"), a.stop(), b.stop()
    sh(os.environ["FORGE"], b.data, "b")

    # Only a tmpfs can be full. It would really take what the checkpoints reserve, so the rest runs on a ramfs.
    kept, full = pair.root + "/kept", pair.root + "/full"
    pair.mount("-t", "tmpfs", "-o", "size=20G", "none", full)
    os.mkdir(kept), sh("cp", b.dir + "/memo", b.dir + "/audit.log", kept)
    sh("cp", *(f"{b.data}/{name}" for name in ("checkpoint-a", "checkpoint-b", "seal")), full)
    with open(b.data + "/blocks", "rb") as old, open(full + "/blocks", "wb") as new:
        new.write(old.read(64 << 20)), new.truncate(os.path.getsize(old.name))
    sh("mount", "-o", f"remount,size={shutil.disk_usage(full).used + (1 << 20)}", full)
    sh("mount", "--bind", full, b.data)
    try:
        start(b)
        with phase("a full disk", b, seconds=10):
            # The slots that the copy gives up are holes here, so the write that takes one fails.
            client = b.client()
            with contextlib.suppress(nbd.Error):
                client.pwrite(sale(1, 8192), 0)
            assert "for lack of space" in open(b.log).read()
        b.stop(signal.SIGKILL)
    finally:
        sh("umount", "-l", b.data), sh("umount", "-l", full)
    sh("cp", kept + "/memo", kept + "/audit.log", b.dir)

    for node in b, a:
        if node is a:
            sh(os.environ["FORGE"], a.data, "a")
        # A ramfs shows no free space, so the room has to be inside the file.
        os.truncate(node.data + "/blocks", os.path.getsize(node.data + "/blocks") + 64 * GIB)
        start(node)
        threading.Thread(target=drop_checkpoints, args=(node,), daemon=True).start()

    def copies():
        return [it["id"] for it in a.status()["copies"]]

    def step(name, work):
        with phase(name, a, b):
            work()

    def reach(state):
        a.wait(state, 600), b.wait(state, 600)

    large = next(it["id"] for it in a.status()["copies"] if not it.get("replica"))
    step("the meeting", lambda: (pair.cut(False), reach("diverged")))
    step("resolve", lambda: (must(a.run("resolve", "--winner", "b", "--yes", timeout=600)), reach("connected")))
    step("trims, mirrored", lambda: trim(a, SIZE // 2, SIZE // 64))
    pair.cut(), reach("separated")
    step("trims, alone", lambda: trim(a, SIZE // 4, SIZE // 64))
    step("their resync", lambda: (pair.cut(False), reach("connected")))
    pair.cut(), reach("separated")
    b.stop(signal.SIGKILL)
    (other,) = set(copies()) - {large}
    with phase("promote, and again at once", a, seconds=20):
        must(a.run("promote", large, "--yes", timeout=600))
        while (done := a.run("promote", other, "--yes", timeout=600)).returncode:
            assert "try again" in done.stderr, done.stderr
            time.sleep(2)
    a.stop(signal.SIGKILL)
