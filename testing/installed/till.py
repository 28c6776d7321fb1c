"""A till, which sells through the service's address and remembers each sale that was confirmed."""

import itertools
import subprocess
import threading
import time

ADDRESS = "192.0.2.10"
# It notices within seconds that a server has died, but waits for one that only pauses.
OPTIONS = "user=postgres sslmode=disable connect_timeout=2 tcp_user_timeout=2000 keepalives_idle=1 keepalives_interval=1"
NUMBERS = itertools.count(1)


def psql(address):
    return ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", f"host={address} {OPTIONS}"]


def stored_sales(address=ADDRESS):
    """None if the database does not answer."""
    done = subprocess.run([*psql(address), "-c", "table sales"], capture_output=True, timeout=120)
    return set(map(int, done.stdout.split())) if done.returncode == 0 else None


class Till(threading.Thread):
    def __init__(self, address=ADDRESS):
        super().__init__(daemon=True)
        self.address, self.is_open = address, True
        self.sales = []  # Each with when it was confirmed.
        self.connections = 0
        self.start()

    def run(self):
        while self.is_open:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            with subprocess.Popen(psql(self.address), bufsize=0, **pipes) as session:
                self.connections += 1
                while self.is_open and self.sell(session):
                    time.sleep(0.02)
            time.sleep(0.05)

    def sell(self, session):
        number = next(NUMBERS)
        try:
            session.stdin.write(b"insert into sales values (%d);\n\\echo sold\n" % number)
        except BrokenPipeError:
            return False
        if is_sold := session.stdout.readline() == b"sold\n":
            self.sales.append((number, time.monotonic()))
        return is_sold

    def close(self):
        self.is_open = False
        self.join()

    def confirmed(self):
        return {number for number, _ in list(self.sales)}

    def longest_gap(self, since):
        times = [since] + [at for _, at in list(self.sales) if at > since]
        return max(later - earlier for earlier, later in itertools.pairwise(times))
