"""A pair on plain directories, in a network namespace of its own, and a small NBD client. Needs root and nftables."""
import atexit, ctypes, json, os, random, shutil, signal, socket, struct, subprocess as sp, sys, tempfile, threading, time, traceback
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("timeout", ["timeout", "-k", "20", os.environ.get("LIMIT", "290"), "unshare", "-nm", sys.executable, "-B", "-u"] + sys.argv, dict(os.environ, IN_NAMESPACE="1"))
B = 4096; CONTROL = os.environ.get("CONTROL") == "1"; TWINVOL = os.path.realpath(os.environ["TWINVOL"])
WORK = tempfile.mkdtemp(); os.chdir(WORK); T0 = time.time(); nodes = []; mounts = []
def say(*a): print("%6.1f" % (time.time() - T0), *a, flush=True)
def sh(c, check=True):
    r = sp.run(c, shell=True, capture_output=True, text=True)
    if check and r.returncode: raise RuntimeError(f"{c}: {r.stderr}")
    return r.stdout.strip()
def verdict(code, text): print(text); sys.exit(code)
@atexit.register
def clean_up():
    for n in nodes:
        if n.proc: n.proc.kill(); n.proc.wait()
    if os.environ.get("KEEP_LOGS"): sh(f"mkdir -p $KEEP_LOGS; cp {WORK}/*.log $KEEP_LOGS", False)
    for m in mounts: sh("umount -l " + m, False)
    os.chdir("/"); shutil.rmtree(WORK, ignore_errors=True)
def failed(*e): traceback.print_exception(*e); print("COULD NOT SET THE CASE UP"); clean_up(); os._exit(2)
sys.excepthook = failed
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "TIMED OUT"))
sh("ip link set lo up; mount -t tmpfs none /run && mkdir /run/twinvol")
class NbdError(Exception): pass
class Nbd:
    def __init__(s, node, export="depot", context=None):
        s.s = socket.socket(socket.AF_UNIX); s.s.settimeout(float(os.environ.get("NBD_WAIT", 60))); s.s.connect(node.sock); s.get(18); s.s.sendall(struct.pack(">I", 3))
        name = struct.pack(">I", len(export)) + export.encode()
        if context: s.opt(8, b""); s.has_context = bool(s.opt(10, name + struct.pack(">II", 1, len(context)) + context.encode()))
        s.size = [struct.unpack(">Q", d[2:10])[0] for d in s.opt(7, name + b"\0\0") if d[:2] == b"\0\0"][0]
    def get(s, n):
        b = bytearray(n); v = memoryview(b)
        while v:
            k = s.s.recv_into(v)
            if not k: raise NbdError("closed")
            v = v[k:]
        return bytes(b)
    def opt(s, o, d):
        s.s.sendall(b"IHAVEOPT" + struct.pack(">II", o, len(d)) + d); out = []
        while True:
            _, _, t, n = struct.unpack(">QIII", s.get(20)); d = s.get(n)
            if t == 1: return out
            if t >> 31: raise NbdError("refused: " + d.decode())
            out.append(d)
    def send(s, t, off, n, data=b"", flags=0): s.s.sendall(struct.pack(">IHHQQI", 0x25609513, flags, t, 1, off, n) + data)
    def reply(s):
        _, e, _ = struct.unpack(">IIQ", s.get(16))
        if e: raise NbdError(f"errno {e}")
    def write(s, off, data): s.send(1, off, len(data), data); s.reply()
    def read(s, off, n): s.send(0, off, n); s.reply(); return s.get(n)
    def trim(s, off, n): s.send(4, off, n); s.reply()
    def zero(s, off, n, flags=0): s.send(6, off, n, flags=flags); s.reply()
    def extents(s):
        off, out = 0, []
        while off < s.size:
            s.send(7, off, min(s.size - off, 0xffff0000))
            while True:
                _, f, t, _, n = struct.unpack(">IHHQI", s.get(20)); d = s.get(n)
                if t >> 15: raise NbdError(f"status {d}")
                if t == 5:
                    for l, k in struct.iter_unpack(">II", d[4:]): out.append((off // B, (off + l) // B, k)); off += l
                if f & 1: break
        return out
    def close(s):
        try: s.send(2, 0, 0); s.s.recv(1)
        except OSError: pass
        s.s.close()
    def __enter__(s): return s
    def __exit__(s, *_): s.close()
class Node:
    def __init__(s, name, size, settings=(), disk=None):
        s.name, s.dir, s.sock, s.proc = name, f"{WORK}/{name}", f"{WORK}/{name}.sock", None; port = 7001 + (name == "b"); nodes.append(s)
        if disk: os.makedirs(s.dir + "/data"); sh(f"mount -t tmpfs -o size={disk} none {s.dir}/data"); mounts.append(s.dir + "/data")
        s.tv("init", "--volume", "depot", "--node", name, "--size", f"{size // 1024}KiB", "--listen", f"127.0.0.1:{port}", "--peer", f"127.0.0.1:{14003 - port}", "--nbd", "unix:" + s.sock, check=True)
        s.tv("set", "machine_budget=off", "busy_poll=0s", *settings, check=True)
    def tv(s, cmd, *a, check=False, timeout=120):
        r = sp.run([TWINVOL, cmd, s.dir, *a], capture_output=True, text=True, timeout=timeout, stdin=sp.DEVNULL)
        if check and r.returncode: raise RuntimeError(f"{s.name} {cmd} {a}: {r.stdout} {r.stderr}")
        return r
    def json(s, cmd): return json.loads(s.tv(cmd, "--json", check=True).stdout)
    def start(s):
        s.proc = sp.Popen([TWINVOL, "serve", s.dir], stderr=open(f"{WORK}/{s.name}.log", "a"), stdin=sp.DEVNULL)
        while not s.status():
            if s.proc.poll() is not None: raise RuntimeError("no start: " + s.log())
            time.sleep(.03)
    def stop(s, sig=15): s.proc.send_signal(sig); s.proc.wait(); s.proc = None
    def status(s):
        try: j = json.loads(s.tv("status", "--json").stdout); return j if "linked" in j else {}
        except ValueError: return {}
    def state(s): return s.status().get("state")
    def health(s): return s.tv("health").stdout.strip().split("|")[0]
    def log(s, n=12): return "".join(open(f"{WORK}/{s.name}.log").readlines()[-n:])
    def places(s, wanted):
        """Each (file, offset) of data/ whose 4 KiB block satisfies wanted()."""
        for name in os.listdir(s.dir + "/data"):
            path = f"{s.dir}/data/{name}"; f = os.open(path, os.O_RDONLY); at = 0
            try:
                while True:
                    at = os.lseek(f, at, os.SEEK_DATA); end = os.lseek(f, at, os.SEEK_HOLE)
                    for o in range(at, end, B):
                        if wanted(os.pread(f, B, o)): yield path, o
                    at = end
            except OSError: os.close(f)
    def rot(s, data):
        found = list(s.places(lambda d: d == data))
        for path, o in found: f = os.open(path, os.O_WRONLY); os.pwrite(f, bytes([data[2000] ^ 1]), o + 2000); os.close(f)
        return [(os.path.basename(p), o) for p, o in found]
def wait(f, secs=60, what=""):
    end = time.time() + secs
    while not f():
        if time.time() > end or any(n.proc and n.proc.poll() is not None for n in nodes):
            raise RuntimeError(f"not {what}: " + "\n".join(n.tv("status").stdout + n.log() for n in nodes))
        time.sleep(.05)
def wait_for(state, *ns, secs=60): wait(lambda: all(n.state() == state for n in ns), secs, state)
def pair(*a, **k):
    x, y = Node("a", *a, **k), Node("b", *a, **k)
    x.tv("trust", y.tv("key").stdout.strip(), check=True); y.tv("trust", x.tv("key").stdout.strip(), check=True)
    x.start(); y.start(); wait_for("connected", x, y); return x, y
def cut(): sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp dport { 7001, 7002 } drop; add rule inet cut in tcp sport { 7001, 7002 } drop'")
def mend(): sh("nft delete table inet cut", False)
def twins():
    """Two states of a page with a counter, whose 32-bit checksums are equal."""
    h = ctypes.CDLL("libxxhash.so.0").XXH3_64bits; h.restype = ctypes.c_uint64; h.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    page, seen = lambda i: (b"tickets sold: %d" % i).ljust(B, b" "), {}
    for i in range(1 << 22):
        j = seen.setdefault(h(page(i), B) & 0xffffffff, i)
        if j != i: return page(j), page(i + CONTROL)
