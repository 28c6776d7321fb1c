"""What befalls the depot. Each scenario begins with all well, and every confirmed sale is looked for after it."""

import json
import os
import re
import shlex
import socket
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from depot import DATABASE, SET
from guests import NETWORKS, cut, host, until
from till import ADDRESS, Till

SCENARIOS = {}
# These depend on the file system, and so run on XFS too.
ON_XFS = ["bound_elsewhere", "kept_device", "fenced_device", "killed_runner", "dead_seller", "growth"]
RUNNER = "twinvol-service@depot"


def scenario(function):
    SCENARIOS[function.__name__] = function


def refused(guest, script, words):
    done = guest.attempt(script)
    assert done.returncode in (1, 2) and words in done.stderr, f"`{script}` gave {done}"


def signal(name):
    return f"systemctl kill -s {name} twinvol@depot"


def cut_both(is_cut=True):
    cut("fibre", is_cut)
    cut("tills", is_cut)


def reunite(depot, winner):
    """After both have served, with the till closed."""
    loser = depot.other(winner)
    cut("fibre", False)
    depot.await_state("diverged")
    until("one has stopped", lambda: depot.service(loser) == "standby")
    winner.run(f"twinvol resolve depot --winner {winner.name} --yes")
    depot.await_state("connected")
    for copy in depot.status(loser)["copies"]:
        loser.run(f"twinvol release depot {copy['id']} --yes")
    reopen_till(depot)


def reopen_till(depot):
    earlier, depot.till = depot.till, Till()
    depot.till.sales[:0] = earlier.sales


def write_units(depot, units):
    files = "".join(f"cat >'/run/systemd/system/{name}' <<'END'\n{text}\nEND\n" for name, text in units.items())
    depot.on_both(lambda it: it.run(f"{files}systemctl daemon-reload"))


def is_active(guest, unit):
    return guest.run(f"systemctl show -P ActiveState '{unit}'") == "active"


@contextmanager
def also_starting(depot, seller, unit):
    """Gives what `service set` has said on the seller."""
    depot.other(seller).run(f"{SET} --start {unit}")
    said = seller.run(f"{SET} --start {unit} 2>&1")
    until("it runs", lambda: is_active(seller, unit))
    assert depot.settle()[0] is seller
    yield said
    depot.on_both(lambda it: it.run(f"{SET} --yes; sync"))


def await_second_volume(depot):
    until("cams is connected", lambda: all("state: connected" in it.attempt("twinvol status cams").stdout for it in depot.guests))


@contextmanager
def second_volume(depot, seller, standby):
    """It is called cams."""
    token = seller.run(f"""twinvol init /var/lib/twinvol/cams --volume cams --node {seller.name} --size 128MiB \
        --listen 0.0.0.0:7790 --peer {standby.name}.example:7790 --nbd unix:/run/twinvol/cams.sock >&2
        twinvol invite cams""")
    standby.run(f"twinvol join /var/lib/twinvol/cams {token}")
    await_second_volume(depot)
    yield
    remove = "twinvol service unset cams || true; systemctl disable --now twinvol@cams; rm -rf /var/lib/twinvol/cams /srv/cams; sync"
    depot.on_both(lambda it: it.run(remove))


@contextmanager
def dropping_arp(rule):
    """As a switch does, between any two of its ports."""
    host(f"""nft 'add table bridge switch; add chain bridge switch frames {{ type filter hook forward priority 0; }}
        add rule bridge switch frames {rule} drop'""")
    yield
    host("nft delete table bridge switch")


def bad_input(depot):
    """On a pair that has no service yet."""
    a, plain = depot.a, "twinvol service set depot --takeover 30s --mount"
    for script, words in [
        ("twinvol service set depot --mount /srv/depot", "cannot tell a long cut from a dead node"),
        (f"{plain} /srv/absent", "there is no directory /srv/absent"),
        (f"{plain} /run", "something is mounted on /run"),
        (f"{plain} /etc", "/etc is not empty"),
        (f"{plain} /srv/depot --mkdir --format ext4 --start absent", 'no unit "absent"'),
        (f"{plain} /srv/depot --mkdir --format ext4 --start ssh", "ssh.service is running"),
        (f"{plain} /srv/depot --mkdir --format ext4 --address 192.0.2.254/24", "another machine has the address"),
        (f"{plain} /srv/depot --mkdir --format ext4 --address 192.0.2.1/24", "is this machine's own"),
        (f"{plain} /srv/depot --mkdir --format ext4 --start ssh.socket", "neither a service nor a target"),
        (f"{plain} /srv/depot --mkdir", "the volume has no file system; add"),
        (
            f"""udevadm settle; rmmod nbd; echo 'install nbd /bin/false' >/etc/modprobe.d/no.conf
            trap 'rm /etc/modprobe.d/no.conf' EXIT; {plain} /srv/depot --mkdir --format ext4""",
            "this kernel has no nbd module",
        ),
        (
            f"""modprobe nbd; udevadm settle; nbd-client -unix /run/twinvol/depot.sock -N depot /dev/nbd0
            trap 'nbd-client -d /dev/nbd0' EXIT; {plain} /srv/depot --mkdir --format ext4""",
            "uses the volume on a",
        ),
        ("twinvol service move depot b", "this node has no service"),
    ]:
        refused(a, script, words)
    a.run("test ! -e /etc/twinvol; test ! -e /srv/depot; ! ls /etc/systemd/system/*/twinvol-service*")
    assert depot.status(a)["used_bytes"] == 0
    refused(depot.b, f"twinvol join /var/lib/twinvol/again {depot.token}", "has been used")
    depot.b.run("test ! -e /var/lib/twinvol/again")


@scenario
def move(depot, seller, standby):
    """It must leave alone a device that is in use."""
    standby.run("modprobe nbd; udevadm settle; nbd-client -unix /run/twinvol/depot.sock -N depot.ro /dev/nbd0")
    for asked in [seller, seller, standby, standby]:
        began, moves = time.monotonic(), len(depot.audited(seller, "move"))
        took = asked.run(f"TIMEFORMAT=%R; {{ time twinvol service move depot {standby.name} >/dev/null; }} 2>&1")
        assert depot.settle() == (standby, seller)
        assert len(depot.audited(seller, "move")) == moves + 1
        logs = [it.run(f"journalctl -u {RUNNER} -n 5") for it in (seller, standby)]
        units = sum(float(re.findall(r"units took (\S+) s", log)[-1]) for log in logs)
        gap = depot.till.longest_gap(began)
        print(f"  {float(took) - units:.2f} s beyond the units' {units:.2f} s; no sale for {gap:.2f} s")
        seller, standby = standby, seller
    standby.run("dd if=/dev/nbd0 of=/dev/null iflag=direct count=1; nbd-client -d /dev/nbd0")


@scenario
def busy_mount(depot, seller, standby):
    connections = depot.till.connections
    seller.run("systemd-run -q -u idle -p Type=exec -p WorkingDirectory=/srv/depot sleep 999")
    refused(standby, f"twinvol service move depot {standby.name}", "/srv/depot is in use by sleep (pid")
    refused(seller, "twinvol service stop depot", "/srv/depot is in use by sleep (pid")
    seller.run("systemctl stop idle")
    assert depot.settle()[0] is seller and depot.till.connections == connections


@scenario
def bound_elsewhere(depot, seller, standby):
    """A move is refused. A restart keeps the other mount alive, and the runner's end loses no closed file."""
    move = f"twinvol service move depot {standby.name}"
    seller.run("mkdir -p /srv/depot/logs /export")
    for folder in ("/srv/depot/logs", "/srv/depot"):
        seller.run(f"systemd-run -q -u idle -p Type=exec -p BindReadOnlyPaths={folder}:/export sleep 999")
        refused(seller, move, "the mount /export of sleep (pid")
        seller.run("systemctl stop idle")
        assert depot.settle()[0] is seller
    seller.run("mount --bind /srv/depot/logs /export")
    refused(seller, move, "the mount /export")
    failures = len(depot.audited(seller, "fail"))
    seller.run(f"for i in $(seq 25); do seq $i 999 >/export/$i; done; systemctl kill -s KILL {DATABASE}")
    until("it has failed", lambda: depot.audited(seller, "fail")[failures:])
    assert depot.settle()[0] is seller
    seller.run(f"for i in $(seq 26 50); do seq $i 999 >/export/$i; done; systemctl stop {RUNNER}")
    refused(seller, "echo late >/export/late", "Input/output error")
    until("it has moved", lambda: depot.service(standby) == "serving")
    standby.run("for i in $(seq 50); do seq $i 999 | cmp - /srv/depot/logs/$i; done")
    seller.run(f"umount /export; systemctl start {RUNNER}")


@scenario
def kept_device(depot, seller, standby):
    """The service fails beside a container. That refuses a stop, but makes way once this node cannot start."""
    program = "/usr/lib/postgresql/15/bin/postgres"
    seller.run("""mkdir -p /srv/depot/logs /export
        systemd-run -q -u idle -p Type=exec -p BindPaths=/srv/depot/logs:/export sleep 999""")
    inside = f"/proc/{seller.run('systemctl show -P MainPID idle')}/root/export"
    failures = len(depot.audited(seller, "fail"))
    seller.run(f"twinvol service start depot; chmod -x {program}; systemctl kill -s KILL {DATABASE}")
    until("it has failed three times", lambda: depot.audited(seller, "fail")[failures + 2 :])
    for guest in depot.guests:
        refused(guest, "twinvol service stop depot", "the mount /export of sleep (pid")
    shut_down = """perl -e 'open F, "/var/lib/twinvol/depot/data"; $f = pack "L", 1; ioctl F, 0x8004587d, $f or die $!'"""
    seller.run(f"{shut_down}; date >{inside}/first; sync {inside}/first")
    until("its disk has failed", lambda: depot.status(seller).get("state") == "failed")
    seller.run(f"for i in $(seq 20); do echo $i >{inside}/kept-$i; done")
    until("it has moved", lambda: depot.service(standby) == "serving")
    refused(seller, f"echo late >{inside}/late", "Input/output error")
    standby.run("for i in $(seq 20); do echo $i | cmp - /srv/depot/logs/kept-$i; done")
    assert "was shut down" in depot.audited(seller, "stop")[-1]["reason"]
    seller.run(f"chmod +x {program}; sync")
    seller.pull_plug()
    seller.power_on()
    seller.await_boot()


@scenario
def bare_mount_point(depot, seller, standby):
    """Nothing can write there, and no socket that would start a writer is taken."""
    refused(standby, "touch /srv/depot/sale", "Operation not permitted")
    standby.run(r"""cd /run/systemd/system; printf '[Service]\nExecStart=sleep 999\n' >till.service
        printf '[Unit]\nPartOf=till.service\n[Socket]\nListenStream=7000\n' >till.socket
        systemctl daemon-reload; systemctl start till.socket""")
    for unit in ("till.socket", "till"):
        refused(standby, f"{SET} --start {unit}", "till.socket is neither a service nor a target")
    # As 0.2.0 has left it.
    guard = "/etc/systemd/system/till.socket.d/twinvol-service-depot.conf"
    said = standby.run(f"""chattr -i /srv/depot; sed -i 's/"postgresql.service"/&, "till.socket"/' /etc/twinvol/depot.json
        install -D /etc/systemd/system/postgresql.service.d/twinvol-service-depot.conf {guard}; dpkg -i /root/twinvol.deb""")
    assert "till.socket cannot be started" in said and "After=" not in standby.run(f"cat {guard}")
    until("it warns", lambda: "SERVICE_UNSAFE" in depot.alarms(standby))
    refused(standby, "touch /srv/depot/sale", "Operation not permitted")
    standby.run("systemctl stop till.socket; twinvol service unset depot; rmdir /srv/depot")
    standby.run(f"{SET}; sync")
    refused(standby, "touch /srv/depot/sale", "Operation not permitted")


@scenario
def systemd_reexec(depot, seller, standby):
    connections = depot.till.connections
    for attempt in range(6):
        seller.run(f"systemctl daemon-reexec; sleep 1.{attempt}")
    assert depot.settle()[0] is seller and depot.till.connections == connections


@scenario
def crash_loop(depot, seller, standby):
    """At a pace that systemd's own limit never ends."""
    drop_in, program = f"/etc/systemd/system/{DATABASE}.service.d/restart.conf", "/usr/lib/postgresql/15/bin/postgres"
    seller.run(rf"""printf '[Service]\nRestart=on-failure\nRestartSec=5\n' >{drop_in}; systemctl daemon-reload
        chmod -x {program}; systemctl kill -s KILL {DATABASE}""")
    until("it has moved", lambda: depot.service(standby) == "serving")
    seller.run(f"chmod +x {program}; rm {drop_in}; sync; systemctl daemon-reload; twinvol service move depot {seller.name}")


@scenario
def simple_crash_loop(depot, seller, standby):
    """Each start of such a unit succeeds. Health stays critical on both nodes all the same."""
    unit = r"[Service]\nExecStart=false\nRestart=always\nRestartSec=5\n"
    starts = len(depot.audited(seller, "start"))
    seller.run(f"""twinvol service start depot
        printf '{unit}' >/run/systemd/system/job.service; systemctl daemon-reload; {SET} --start job""")
    until("it says so", lambda: "job.service has crashed" in depot.status(standby)["service"]["reason"])
    time.sleep(20)
    while len(depot.audited(seller, "start")) < starts + 3:
        assert all("NOT_SERVING" in it for it in depot.on_both(depot.alarms))
    seller.run(f"{SET} --yes; sync")


@scenario
def hung_unit(depot, seller, _):
    """Without --check. This expects the limit of K39, and fails once that is gone."""
    depot.till.close()
    seller.run(f"systemctl kill -s STOP {DATABASE}")
    time.sleep(35)
    assert not any("NOT_SERVING" in it for it in depot.on_both(depot.alarms)), "K39 is fixed, so demand the alarm"
    print("  as expected, nobody notices that nothing sells")
    seller.run(f"systemctl kill -s CONT {DATABASE}")
    reopen_till(depot)


@scenario
def optional_unit(depot, seller, standby):
    """A camera's indexer comes, crashes for two minutes, neither starts nor stops, and goes. The till keeps its connection."""
    camera = """[Service]\nType=notify\nNotifyAccess=all\nTimeoutSec=1h\nWorkingDirectory=/srv/depot
        ExecStart=sh -c 'echo >>camera; test ! -e /run/crashes || exit 1; test -e /run/hangs && trap "" TERM || systemd-notify --ready; exec sleep 999'"""
    write_units(depot, {"camera.service": camera, "shop.target": "[Unit]\nWants=camera.service"})
    with_camera = f"{SET} --optional camera"
    refused(seller, f"{with_camera} --start shop.target", "since shop.target waits for it")
    refused(seller, f"{with_camera} --start camera", "named by both")
    connections, entries = depot.till.connections, depot.audited(seller, "start") + depot.audited(seller, "fail")

    def is_undisturbed():
        now = depot.audited(seller, "start") + depot.audited(seller, "fail")
        return depot.till.connections == connections and now == entries

    def await_warning(is_raised):
        until("both say so", lambda: all(("UNIT_FAILED" in it) == is_raised for it in depot.on_both(depot.alarms)))

    for guest in (standby, seller):
        assert "The changes are made" in guest.run(f"{with_camera} 2>&1")
    until("it runs", lambda: is_active(seller, "camera"))
    refused(standby, "systemctl start camera", "Assertion failed")
    seller.run("touch /run/crashes; systemctl kill -s KILL camera")
    await_warning(True)
    began = time.monotonic()
    while time.monotonic() < began + 120:
        assert all("UNIT_FAILED" in it and "NOT_SERVING" not in it for it in depot.on_both(depot.alarms))
        time.sleep(3)
    starts = int(seller.run("rm /run/crashes; wc -l </srv/depot/camera"))
    print(f"  it was started {starts} times; no sale for {depot.till.longest_gap(began):.2f} s")
    await_warning(False)
    assert starts >= 5 and is_active(seller, "camera") and is_undisturbed()

    standby.run("touch /run/hangs")
    for target in (standby, seller):
        seller.run(f"timeout 100 twinvol service move depot {target.name}")
        assert depot.settle()[0] is target and not is_active(depot.other(target), "camera")
        await_warning(target is standby)
    standby.run("rm /run/hangs")
    connections, entries = depot.till.connections, depot.audited(seller, "start") + depot.audited(seller, "fail")
    refused(seller, SET, "leave the service, and stop: camera.service")
    depot.on_both(lambda it: it.run(f"{SET} --yes; sync"))
    until("it has stopped", lambda: not is_active(seller, "camera"))
    assert is_undisturbed()


@scenario
def checked_unit(depot, seller, standby):
    """K39: a database that hangs is restarted, though a camera writes on. One that is busy or starts slowly is not."""
    text = r"""%i $HOME "a  b" `id` \n; #"""
    ask = f"/usr/lib/postgresql/15/bin/psql -X -h {ADDRESS} -U postgres -c 'select 1'"
    check = f"printf %s '{text}' >/run/checked.new; mv /run/checked.new /run/checked\ntest ! -e /run/refuses && {ask}"
    camera = "[Service]\nExecStart=sh -c 'while sleep 2; do dd if=/dev/zero of=/srv/depot/frame count=1 conv=fsync status=none; done'"
    write_units(depot, {"camera.service": camera})
    connections, failures = depot.till.connections, len(depot.audited(seller, "fail"))

    def await_alarm(is_raised):
        until("both say so", lambda: all(("NOT_SERVING" in it) == is_raised for it in depot.on_both(depot.alarms)))

    def assert_is_left_alone(words):
        time.sleep(90)
        assert all("NOT_SERVING" in it for it in depot.on_both(depot.alarms))
        assert words in depot.status(standby)["service"]["reason"] and not depot.audited(seller, "fail")[failures:]

    seller.run(ask)
    depot.on_both(lambda it: it.run(f"{SET} --optional camera --check {shlex.quote(check)}"))
    assert until("it has run", lambda: seller.attempt("cat /run/checked").stdout) == text
    time.sleep(10)
    standby.run("test ! -e /run/checked")
    seller.run("touch /run/refuses")
    assert_is_left_alone("the check fails")
    assert depot.till.connections == connections
    depot.till.close()
    seller.run("twinvol service stop depot; twinvol service start depot")
    assert_is_left_alone("has not passed since the start")
    seller.run("rm /run/refuses")
    reopen_till(depot)
    await_alarm(False)
    depot.await_sales()

    began = time.monotonic()
    seller.run(f"systemctl kill -s STOP {DATABASE}")
    await_alarm(True)
    print(f"  the alarm came after {time.monotonic() - began:.0f} s")
    failure = until("it has failed", lambda: depot.audited(seller, "fail")[failures:])
    assert "its units have hung" in failure[0]["reason"], failure
    assert depot.settle()[0] is seller
    print(f"  {failure[0]['reason']}; no sale for {depot.till.longest_gap(began):.2f} s")
    seller.run(f"rm /run/checked; until test -e /run/checked; do sleep 1; done; sleep 8; systemctl kill -s STOP {DATABASE}")
    await_alarm(True)
    standby.run(f"timeout 100 twinvol service move depot {standby.name}")
    assert depot.settle()[0] is standby and len(depot.audited(seller, "fail")) == failures + 1
    depot.on_both(lambda it: it.run(f"{SET} --yes; sync"))


@scenario
def moves_in_a_hang(depot, seller, standby):
    """Q76: neither a move that is refused, nor one that comes before the alarm, keeps a hang from being ended."""
    move = f"twinvol service move depot {standby.name}"
    check = f"/usr/lib/postgresql/15/bin/psql -X -h {ADDRESS} -U postgres -c 'select 1' && touch /run/passed"
    write_units(depot, {"stuck.service": "[Service]\nExecStart=sleep 9999\nExecStop=sh -c 'test ! -e /run/stuck || sleep 9999'\nTimeoutStopSec=1h"})
    with also_starting(depot, seller, "stuck"):
        # That forgets the failures of earlier scenarios. A third would move the service.
        seller.run(f"twinvol service start depot; rm -f /run/passed; {SET} --start stuck --check {shlex.quote(check)}")
        failures = len(depot.audited(seller, "fail"))
        seller.run(f"until test -e /run/passed; do sleep 1; done; sleep 2; systemctl kill -s STOP {DATABASE}")
        refused(seller, f"cd /srv/depot; {move}; exit $?", "/srv/depot is in use")
        failure = until("it has failed", lambda: depot.audited(seller, "fail")[failures:], 180)
        assert "its units have hung" in failure[0]["reason"], failure
        assert depot.settle()[0] is seller
        seller.run(f"touch /run/stuck; timeout 240 {move}; rm /run/stuck")
        assert depot.settle()[0] is standby


@scenario
def leftover_job(depot, seller, standby):
    """Q75: an optional unit leaves a process with an open file, as Debian's cron does."""
    write_units(depot, {"jobs.service": "[Service]\nExecStart=sh -c 'sleep 9999 >>/srv/depot/report & exec sleep 9999'\nKillMode=process"})
    depot.on_both(lambda it: it.run(f"{SET} --optional jobs"))
    until("its job runs", lambda: seller.attempt("fuser /srv/depot/report").returncode == 0)
    seller.run(f"twinvol service move depot {standby.name}")
    depot.on_both(lambda it: it.run(f"{SET} --yes; sync"))


@scenario
def dead_system_disk(depot, seller, standby):
    """Q73: the runner can start no program, so nothing would restart the database."""
    seller.run("""sync; systemd-run -q perl -e 'sleep 3; open F, "/"; ioctl F, 0x8004587d, $_ = pack "L", 1'""")
    until("the standby says so", lambda: "NOT_SERVING" in depot.alarms(standby))
    until("it has moved", lambda: depot.service(standby) == "serving", 180)
    seller.pull_plug()
    seller.power_on()
    seller.await_boot()


@scenario
def hung_systemd(depot, seller, standby):
    """Q255: a debugger holds systemd, which so neither answers nor refuses. The till sells on meanwhile."""
    seize, interrupt = "syscall(101, 0x4206, 1, 0, 0)", "syscall(101, 0x4207, 1, 0, 0)"
    began = time.monotonic()
    seller.run(f"setsid perl -e '{seize} and die $!; {interrupt}; sleep 1 until -e q(/run/let-go)' </dev/null &>/dev/null &")
    until("the standby says so", lambda: "NOT_SERVING" in depot.alarms(standby))
    until("it has moved", lambda: depot.service(standby) == "serving", 120)
    depot.await_sales()
    print(f"  it moved after {time.monotonic() - began:.0f} s; no sale for {depot.till.longest_gap(began):.2f} s")
    seller.run("touch /run/let-go; systemctl show -P Version; sleep 2; rm /run/let-go")


@scenario
def slow_dependent(depot, seller, standby):
    """Q253: systemd first stops a unit that needs the database. That is busy for over a minute, and nothing is killed."""
    depot.till.close()
    stop = "sh -c 'for i in $$(seq 75); do dd if=/dev/zero of=/var/tmp/report count=1 conv=fsync status=none; sleep 1; done'"
    unit = f"[Unit]\nRequires={DATABASE}.service\nAfter={DATABASE}.service\n[Service]\nExecStart=sleep 9999\nExecStop={stop}\nTimeoutStopSec=1h"
    write_units(depot, {"report.service": unit})
    kills = f"journalctl -u {RUNNER} | grep -c 'killing what is left' || true"
    earlier = seller.run(kills)
    seller.run(f"systemctl start report; twinvol service move depot {standby.name}")
    assert seller.run(kills) == earlier and depot.service(standby) == "serving"
    reopen_till(depot)


@scenario
def virtual_machine(depot, seller, standby):
    """QEMU, as the manual starts it, boots counter.s from a second volume. No answered count is ever given again."""
    address, image = "192.0.2.11", seller.work / "counter"
    vm = f"twinvol service set cams --no-mount --start vm --address {address}/24"
    manual = (Path(__file__).parents[2] / "docs/service.md").read_text()
    disk = re.search(r"-blockdev .*\n.*drive=depot.*", manual)[0].replace("depot", "cams")
    machine = "-accel tcg,tb-size=16 -m 16 -nodefaults -display none -serial tcp:0.0.0.0:7000,server=on,wait=off"
    write_units(depot, {"vm.service": f"[Service]\nExecStart=qemu-system-x86_64 {machine} {disk}"})
    host(f"as --32 -o {image}.o {Path(__file__).parent}/counter.s; objcopy -O binary {image}.o {image}")
    counts = [0]

    def sells():
        try:
            with socket.create_connection((address, 7000), timeout=5) as line:
                line.sendall(b"+")
                answers = line.makefile("rb")
                # No count reaches 256, so a zero is the end of an answer to a till that had given up.
                answer = answers.read(1).strip(b"\0") or answers.read(1)
                answer += answers.read(1)
        except OSError:
            return False
        if len(answer) == 2:
            counts.append(int.from_bytes(answer, "little"))
            assert counts[-1] > counts[-2], f"a write that was answered is missing: {counts}"
        return len(answer) == 2

    def await_sales(guest):
        for _ in range(10):
            until("the virtual machine sells", sells, 240)
        return guest.run("pgrep qemu-system")

    with second_volume(depot, seller, standby), open(image) as sector:
        seller.run("cat >/root/vm.img; truncate -s 128M /root/vm.img; twinvol import cams /root/vm.img --yes", stdin=sector)
        refused(seller, vm, "access=exclusive")
        depot.on_both(lambda it: it.run("twinvol set cams access=exclusive"))
        await_second_volume(depot)
        for guest in (seller, standby):
            guest.run(f"{vm}; twinvol service start cams; sync")
        process = await_sales(seller)
        refused(standby, "systemctl start vm", "Assertion failed")
        assert all("Nothing has changed" in it for it in depot.on_both(lambda it: it.run(f"{vm} 2>&1")))
        seller.run("systemctl restart twinvol@cams")
        assert await_sales(seller) == process
        seller.run("twinvol hold cams --release --yes")
        until("the standby says so", lambda: "no unit has the volume open" in standby.run("twinvol service status cams"))
        assert await_sales(seller) != process
        for target in (standby, seller):
            await_second_volume(depot)
            seller.run(f"twinvol service move cams {target.name}")
            await_sales(target)
            depot.other(target).run("! pgrep qemu-system")
        # Q71: the old guest is gone before its successor sells.
        await_second_volume(depot)
        seller.run("systemctl stop twinvol@cams")
        until("it is taken over", lambda: standby.attempt("pgrep qemu-system").returncode == 0, 240)
        seller.run("! pgrep qemu-system")
        await_sales(standby)
        seller.run("systemctl start twinvol@cams")
        await_second_volume(depot)
        until("it moves back", lambda: seller.attempt(f"twinvol service move cams {seller.name}").returncode == 0)
        await_sales(seller)
        await_second_volume(depot)
        began = time.monotonic()
        seller.pull_plug()
        await_sales(standby)
        print(f"  it sold again {time.monotonic() - began:.0f} s after the seller's death, and has counted to {counts[-1]}")
        seller.power_on()
        seller.await_boot()
        until("it stands by", lambda: "it runs on" in seller.attempt("twinvol service status cams").stdout)
        standby.run("twinvol service stop cams")


@scenario
def target_members(depot, seller, standby):
    """U2: what a target pulls in is guarded, moved and watched. The machine's own units stay free."""
    kiosk = "[Service]\nWorkingDirectory=/srv/depot\nExecStart=sleep 999"
    write_units(depot, {"shop.target": "[Unit]\nWants=kiosk.service network-online.target", "kiosk.service": kiosk})
    with also_starting(depot, seller, "shop.target"):
        refused(standby, "systemctl start kiosk", "Assertion failed")
        standby.run("! ls /etc/systemd/system/*network*.d/twinvol-service*")
        seller.run(f"twinvol service move depot {standby.name}")
        failures = len(depot.audited(standby, "fail"))
        standby.run("systemctl kill -s KILL kiosk")
        failure = until("it has failed", lambda: depot.audited(standby, "fail")[failures:])
        assert "kiosk.service is failed" in failure[0]["reason"], failure
        until("it runs again", lambda: is_active(standby, "kiosk"))


@scenario
def pulled_in_units(depot, seller, standby):
    """U2 and U9: a unit like Debian's NFS server, with one that it needs, one that it wants, one that it shares,
    two parts that systemd skips, and one with an escaped name."""
    sleeps, gate = "[Service]\nExecStart=sleep 999", r"gate@north\x2dside.service"
    write_units(depot, {
        "files.service": f"[Unit]\nRequires=mountd.service\nWants=camera.service statd.service gss.service pam.service {gate}\n{sleeps}",
        "mountd.service": f"[Unit]\nDefaultDependencies=no\nBindsTo=files.service\n{sleeps}",
        "camera.service": sleeps,
        "statd.service": f"[Unit]\nDefaultDependencies=no\n{sleeps}",
        "gss.service": f"[Unit]\nPartOf=files.service\nConditionPathExists=/etc/absent\n{sleeps}",
        "pam.service": f"[Unit]\nPartOf=files.service\n{sleeps}\nExecCondition=false",
        "gate@.service": f"[Unit]\nPartOf=files.service\n{sleeps}",
    })
    with also_starting(depot, seller, "files") as said:
        assert "stay free, since the machine may need them too: statd.service." in said and is_active(seller, gate), said
        refused(standby, "systemctl start camera", "Assertion failed")
        standby.run("systemctl start statd; systemctl stop statd")
        connections, failures = depot.till.connections, len(depot.audited(seller, "fail"))
        for unit in ("camera", "statd"):
            seller.run(f"systemctl kill -s KILL {unit}; sleep 0.5")
            until("it runs again", lambda: is_active(seller, unit))
        seller.run("systemctl stop camera")
        until("both say so", lambda: all("NOT_SERVING" in it for it in depot.on_both(depot.alarms)))
        assert depot.till.connections == connections and len(depot.audited(seller, "fail")) == failures
        seller.run("systemctl kill -s KILL mountd")
        failure = until("it has failed", lambda: depot.audited(seller, "fail")[failures:])
        assert "mountd.service is failed" in failure[0]["reason"], failure
        until("they run again", lambda: is_active(seller, "mountd") and is_active(seller, "camera"))
    seller.run("systemctl stop statd")


@scenario
def stuck_stopping(depot, seller, standby):
    """U2: its main process is dead, and systemd would wait an hour for a worker."""
    unit = """[Service]\nExecStart=sh -c '(trap "" TERM; exec sleep 999) & exec sleep 999'\nTimeoutStopSec=1h\nKillSignal=TERM"""
    write_units(depot, {"stuck.service": unit})
    with also_starting(depot, seller, "stuck"):
        # That forgets the failures of earlier scenarios. A third would move the service.
        seller.run("twinvol service start depot")
        failures = len(depot.audited(seller, "fail"))
        seller.run("systemctl kill --kill-whom=main -s KILL stuck")
        until("both say so", lambda: all("NOT_SERVING" in it for it in depot.on_both(depot.alarms)), 25)
        assert "stuck.service is deactivating" in depot.status(standby)["service"]["reason"]
        until("it runs again", lambda: depot.audited(seller, "fail")[failures:] and is_active(seller, "stuck"))
        seller.run("sed -i s/=TERM/=KILL/ /run/systemd/system/stuck.service; systemctl daemon-reload")


@scenario
def repeated_set(depot, seller, standby):
    """U4: nothing is taken from the service unasked, and no other service gets its units."""
    connections, settings = depot.till.connections, seller.run("cat /etc/twinvol/depot.json")
    forgetful = SET.replace(" --start postgresql", "")
    refused(seller, forgetful, f"leave the service, and stop: postgresql.service {DATABASE}.service")
    refused(seller, SET.split(" --address")[0] + " --takeover 30s", f"from {ADDRESS}/24 to none")
    assert "leave the service" in seller.run(f"{forgetful} --dry-run --yes")
    assert seller.run(f"{SET} --dry-run; {SET}") == "Nothing would change."
    assert seller.run("cat /etc/twinvol/depot.json") == settings and depot.till.connections == connections
    traces = f"stat -c %y /etc/twinvol/depot.json; systemctl show -P InvocationID {RUNNER} {DATABASE}"
    for guest in depot.guests:
        before = guest.run(traces)
        assert "Nothing has changed" in guest.run(f"{SET} --format {depot.file_system} 2>&1") and guest.run(traces) == before
    standby.run(f"chattr -i /srv/depot; rm /etc/systemd/system/{DATABASE}.service.d/twinvol-*; systemctl disable --now {RUNNER}")
    repairs = standby.run(f"{SET} --dry-run")
    assert len(repairs.splitlines()) == 4 and f"{repairs}\nThe changes are made" in standby.run(f"{SET} 2>&1"), repairs
    assert standby.run(f"{SET} --dry-run; sync") == "Nothing would change." and depot.till.connections == connections
    with second_volume(depot, seller, standby):
        cams = "twinvol service set cams --mount /srv/cams --mkdir --takeover 30s --format ext4"
        refused(standby, f"{cams} --start {DATABASE}", f"{DATABASE}.service belongs to the service depot")
        assert "gets a new ext4" in standby.run(f"{cams} --dry-run; test ! -e /srv/cams; test ! -e /etc/twinvol/cams.json")
        assert json.loads(standby.run("twinvol status cams --json"))["used_bytes"] == 0


@scenario
def package_update(depot, seller, standby):
    """U9: a package's script starts its unit, which must neither fail nor run. The guard is one of 0.3.0's."""
    guard = "/etc/systemd/system/postgresql.service.d/twinvol-service-depot.conf"
    standby.run(f"sed -i s/^Condition/Assert/ {guard}; systemctl daemon-reload; systemctl restart {RUNNER}")
    until("the runner has renewed it", lambda: standby.attempt("invoke-rc.d postgresql start").returncode == 0, 60)
    assert not is_active(standby, "postgresql") and not is_active(standby, DATABASE)


@scenario
def btrfs(depot, seller, standby):
    """U1: no new service takes it. One that 0.3.0 has set sells, warns, and loses no closed file at a shutdown."""
    cams = "twinvol service set cams --mount /srv/cams --mkdir --takeover never"
    image = seller.work / "btrfs"
    host(f"rm -f {image}; truncate -s 128M {image}; mkfs.btrfs -Mq {image} >/dev/null; gzip -f1 {image}")
    with second_volume(depot, seller, standby), open(f"{image}.gz") as packed:
        seller.run("zcat | dd of=/root/fs bs=1M iflag=fullblock conv=sparse; twinvol import cams /root/fs --yes", stdin=packed)
        refused(seller, cams, "holds btrfs, which twinvol cannot shut down safely")
        seller.run("""mkdir /srv/cams; sed s/depot/cams/g /etc/twinvol/depot.json |
            jq '.file_system = "btrfs" | .plan.units = [] | .plan.address = null | del(.named, .minor)' >/etc/twinvol/cams.json
            systemctl start twinvol-service@cams""")
        until("it sells and warns", lambda: re.search("(?s)serving.*SERVICE_UNSAFE.*btrfs", seller.attempt("twinvol service status cams").stdout))
        for guest in (seller, standby):
            assert "WARNING: the volume holds btrfs" in guest.run(f"{cams} 2>&1")
        seller.run("mount --mkdir --bind /srv/cams /mnt/kiosk")
        refused(seller, "twinvol service stop cams", "the mount /mnt/kiosk")
        # The next commit of its own would come after 30 s.
        seller.run(f"""sync /mnt/kiosk; systemctl stop --no-block twinvol-service@cams
            for i in $(seq 999); do echo sold >/mnt/kiosk/$i || break; echo $i; sleep 0.5; done >/root/written; umount /mnt/kiosk""")
        until("it has moved", lambda: standby.attempt("mountpoint /srv/cams").returncode == 0)
        written = set(seller.run("cat /root/written").split())
        sold = "cd /srv/cams; grep -ls sold * || true"
        assert written and written <= set(standby.run(sold).split())
        manual = (Path(__file__).parents[2] / "docs/service.md").read_text().split("## File systems")[1].split("##")[0]
        standby.run("\n".join(re.findall(r"a\$ sudo (.*)", manual)).replace("depot", "cams"))
        assert "WARNING" not in standby.run(f"{cams} 2>&1; twinvol service start cams; rm /var/tmp/*.img")
        assert standby.run("findmnt -no FSTYPE /srv/cams") == "ext4" and written <= set(standby.run(sold).split())


@scenario
def halt_in_a_start(depot, seller, standby):
    """A move that hangs is critical. Neither a move back nor a stop waits for the unit."""
    standby.run(rf"""printf '[Service]\nType=oneshot\nExecStart=sleep 999\n' >/run/systemd/system/slow.service
        systemctl daemon-reload; {SET} --start slow""")

    def move_in_vain():
        depot.settle()
        standby.run(f"systemd-run -q --collect twinvol service move depot {standby.name}")
        until("it is starting", lambda: standby.run("systemctl show -P ActiveState slow") == "activating")

    move_in_vain()
    until("health is critical", lambda: "NOT_SERVING" in depot.alarms(standby))
    standby.run(f"twinvol service move depot {seller.name}; journalctl | grep 'a later command has taken the place'")
    move_in_vain()
    standby.run(f"timeout 60 systemctl stop {RUNNER}; ! mountpoint -q /srv/depot && ! pgrep -x postgres")
    until("it has moved back", lambda: depot.service(seller) == "serving")
    depot.await_state("connected")
    standby.run(f"{SET} --yes; sync")


@scenario
def no_other_way_to_start(depot, seller, standby):
    refused(standby, f"systemctl start {DATABASE}", "Assertion failed")
    standby.run(f"{SET} --takeover 31s")
    until("the seller warns", lambda: "SERVICE_DIFFERS" in depot.alarms(seller))
    standby.run("twinvol service unset depot; ! ls /etc/systemd/system/*/twinvol-service*")
    standby.run(f"{SET}; sync")
    until("both are well", lambda: depot.on_both(depot.alarms) == [set(), set()])


@scenario
def only_root_sets_it(depot, seller, standby):
    assert seller.run("ps -o user= -p $(systemctl show -P MainPID twinvol@depot)") == "twinvol"
    refused(seller, f"cd /; sudo -u twinvol {SET} --start ssh", "only root")
    refused(seller, "cd /; sudo -u twinvol touch /etc/twinvol/depot.json", "Permission denied")
    assert {"nosuid", "nodev"} <= set(seller.run("findmnt -no OPTIONS /srv/depot").split(","))


@scenario
def the_peer_sets_nothing(depot, seller, standby):
    """Root on the seller chooses neither what the standby runs and mounts, nor who is root there."""
    unit = r"[Service]\nExecStart=sleep 999\n"
    depot.on_both(lambda it: it.run(f"printf '{unit}' >/run/systemd/system/own.service; systemctl daemon-reload; mkdir -p /srv/own"))
    settings = standby.run("cat /etc/twinvol/depot.json")
    seller.run("""install -m 4755 /usr/bin/id /srv/depot/id; mknod -m 666 /srv/depot/zero c 1 5
        twinvol service set depot --yes --mount /srv/own --start own --address 192.0.2.11/24 --fence 'touch /run/fenced'""")
    until("it runs its own", lambda: seller.attempt("systemctl is-active own").returncode == 0)
    depot.await_state("connected")
    seller.run(f"twinvol service move depot {standby.name}")
    assert depot.settle()[0] is standby and standby.run("cat /etc/twinvol/depot.json") == settings
    standby.run("! mountpoint /srv/own && ! systemctl is-active own && ! ip address | grep 192.0.2.11/")
    assert standby.run("cd /; sudo -u twinvol /srv/depot/id -un") == "twinvol"
    refused(standby, "head -c 1 /srv/depot/zero", "Permission denied")
    standby.run("rm /srv/depot/id /srv/depot/zero")
    seller.run(f"{SET} --yes; sync")


@scenario
def settings(depot, seller, standby):
    """The daemons take up new ports and a new key in their sandboxes, under the mount."""
    connections, daemon = depot.till.connections, "systemctl show -P MainPID twinvol@depot"
    daemons = depot.on_both(lambda it: it.run(daemon))
    for port in (7799, 7788):
        depot.on_both(lambda it: it.run(f"twinvol set depot listen=0.0.0.0:{port} peer={depot.other(it).name}.example:{port}"))
        depot.await_state("connected")
        seller.run(f"ss -Htn state established | grep :{port}")
    standby.run(f"twinvol trust depot {seller.run('twinvol rotate-key depot')}")
    seller.run("twinvol rotate-key depot --finish")
    refused(seller, "twinvol set depot http=0.0.0.0:5432", "nothing is changed")
    for guest in depot.guests:
        refused(guest, "twinvol set depot nbd=unix:/run/twinvol/other.sock", "service unset")
        refused(guest, "twinvol import depot /root/twinvol.deb --yes", "service stop")
    assert depot.on_both(lambda it: it.run(daemon)) == daemons and depot.till.connections == connections


@scenario
def fleet(depot, seller, standby):
    """The operator works on the standby, with an inventory from before the seller's new key."""
    key = standby.run("twinvol fleet keygen")
    for guest in depot.guests:
        line = guest.run(f"""twinvol set depot admin=0.0.0.0:7789 >&2; twinvol operator add depot operator {key} >&2
            twinvol fleet line depot --address {guest.name}.example:7789""")
        standby.run(f"echo '{line}' >>~/.config/twinvol/inventory")
    standby.run(f"twinvol trust depot {seller.run('twinvol rotate-key depot')}")
    seller.run("twinvol rotate-key depot --finish")
    standby.run("twinvol fleet set --all --yes scrub_per_second=2MiB")
    depot.on_both(lambda it: it.run("grep '^scrub_per_second.*2MiB' /var/lib/twinvol/depot/twinvol.toml"))
    for guest in (standby, seller):
        guest.run(f"systemctl stop {RUNNER}")
    until("the fleet says so", lambda: "not_serving" in standby.attempt("twinvol fleet status").stdout)
    said = standby.attempt("twinvol fleet status --timeout 30s").stdout
    assert said.startswith("ERR") and "2 node(s) run twinvol" in said, said
    depot.on_both(lambda it: it.run(f"systemctl start {RUNNER}"))


@scenario
def backups(depot, seller, standby):
    """The unit sends them in its sandbox, beside the sales, and starts again with its node."""
    unit, target = "twinvol-backup@depot", "file:///var/backups/depot"

    def newest():
        return (depot.status(standby).get("backup") or {}).get("newest")

    assert not is_active(standby, unit)
    standby.run(f"install -d -o twinvol /var/backups/depot; twinvol backup set depot --to {target} --every 3s")
    until("a backup is whole", newest)
    standby.run(f"systemctl stop {unit}")
    until("that is noticed", lambda: "BACKUP_OLD" in standby.attempt("twinvol health depot").stdout)
    last = newest()
    standby.run("systemctl restart twinvol@depot")
    until("they go on", lambda: newest() not in (None, last))
    standby.run(f"twinvol backup prune {target} --keep 1")
    last = newest()
    until("they go on after the prune", lambda: newest() != last)
    standby.run(f"twinvol backup unset depot; twinvol backup check {target}")
    assert not is_active(standby, unit) and not newest()
    depot.await_state("connected")
    for snapshot in json.loads(seller.run("twinvol snapshots depot --json")):
        seller.run(f"twinvol release depot {snapshot['name']} --yes")


@scenario
def missing_disk(depot, seller, standby):
    """The daemon keeps trying, and writes nothing into the bare directory."""
    data, mount = "/var/lib/twinvol/depot/data", "var-lib-twinvol-depot-data.mount"
    standby.run(f"systemctl stop twinvol@depot {mount}; systemctl mask --runtime {mount}; rm {data}-mount")
    standby.attempt("systemctl start twinvol@depot")
    until("it has tried again", lambda: int(standby.run("systemctl show -P NRestarts twinvol@depot")) > 1)
    standby.run(f"journalctl -u twinvol@depot | grep 'nothing is mounted there'; test -z \"$(ls -A {data})\"")
    standby.run(f"systemctl unmask --runtime {mount}; systemctl start {mount}")


@scenario
def encrypted_disk(depot, seller, standby):
    """The guide's LUKS under data/. Its node sells, and boots unattended after a shutdown and after a blackout."""
    guide = (Path(__file__).parents[2] / "docs/guide.md").read_text().split("## Encrypting the data disk")[1].split("\n## ")[0]
    recipe = [it.replace("/dev/sdb", "/dev/vdb") for it in re.findall(r"both\$ (.*)", guide) if "apt install" not in it]
    data, receipt = "/var/lib/twinvol/depot/data", "a-receipt-in-the-clear"

    def fit_disk(commands):
        standby.run(f"systemctl stop twinvol@depot; umount {data}; sed -i '\\,{data},d' /etc/fstab")
        for command in commands:
            standby.run(command)
        refused(standby, "twinvol attach depot", "not running")
        standby.run("systemctl start twinvol@depot")
        assert depot.settle()[0] is seller

    fstab = standby.run(f"grep {data} /etc/fstab")
    fit_disk(["blkdiscard -f /dev/vdb; udevadm settle", *recipe])
    seller.run(f"yes {receipt} | head -c 1M >/srv/depot/receipts; sync /srv/depot/receipts; twinvol service move depot {standby.name}")
    assert depot.settle()[0] is standby
    standby.attempt("systemctl poweroff")
    standby.process.wait(180)
    depot.await_sales()
    assert "shutting down" in depot.audited(seller, "start")[-1]["reason"]
    for guest, count in [(seller, 0), (standby, 1)]:
        host(f"grep -qaF {receipt} {guest.work}/{guest.name}.data; test $? = {count}")
    standby.power_on()
    standby.await_boot()
    assert depot.settle()[0] is seller

    seller.run(f"twinvol service move depot {standby.name}")
    assert depot.settle()[0] is standby
    depot.on_both(lambda it: it.pull_plug())
    standby.power_on()
    standby.await_boot()
    depot.await_sales(seconds=300)
    assert standby.run(f"findmnt -no SOURCE {data}") == "/dev/mapper/depot"
    depot.check_sales(depot.till.confirmed())
    seller.power_on()
    seller.await_boot()
    assert depot.settle()[0] is standby
    standby.run(f"rm /srv/depot/receipts; twinvol service move depot {seller.name}")
    assert depot.settle()[0] is seller
    fit_disk([f"""systemctl stop systemd-cryptsetup@depot; rm /etc/crypttab /etc/depot.key; echo '{fstab}' >>/etc/fstab
        wipefs -qa /dev/vdb; mkfs.ext4 -q -L twinvol-depot /dev/vdb; systemctl daemon-reload; udevadm settle; mount {data}; sync"""])


def strike_daemon(depot, seller, faults):
    """Under load. Nothing may fail, and nothing start."""
    connections, starts = depot.till.connections, depot.on_both(lambda it: depot.audited(it, "start"))
    seller.run("""dmesg -C; systemd-run -q --collect -u load fio --name=load --directory=/srv/depot --size=16m --rw=randrw \
        --direct=1 --ioengine=libaio --iodepth=16 --verify=crc32c --verify_backlog=64 --verify_fatal=1 \
        --rate_iops=150 --time_based --runtime=1h""")
    time.sleep(15)
    for name, script in faults:
        began = time.monotonic()
        seller.run(script)
        depot.await_sales()
        depot.await_state("connected")
        print(f"  {name}: no sale for {depot.till.longest_gap(began):.2f} s")
    seller.run("systemctl is-active load; systemctl stop load; ! dmesg | grep -E 'I/O error|EXT4-fs error'")
    assert depot.till.connections == connections, "the till lost its connection"
    assert depot.on_both(lambda it: depot.audited(it, "start")) == starts


@scenario
def killed_daemon(depot, seller, standby):
    faults = [("a crash", signal("KILL")), ("a restart", "systemctl restart twinvol@depot")]
    strike_daemon(depot, seller, faults * 3)


@scenario
def upgrade(depot, seller, standby):
    """Each daemon runs the new file afterwards. A package that replaces 0.1.0 restarts nothing."""
    install = "dpkg -i /root/twinvol.deb"
    is_new = "test /proc/$(systemctl show -P MainPID twinvol@depot)/exe -ef /usr/bin/twinvol"
    standby.run("sed -i '/^Package: twinvol$/,/^Version/s/^Version: .*/Version: 0.1.0+1/' /var/lib/dpkg/status")
    assert "does not mirror" in standby.run(f"{install}; ! {is_new}")
    standby.run(f"{install}; {is_new}")
    assert depot.settle()[0] is seller
    strike_daemon(depot, seller, [("an upgrade", f"{install}; {is_new}")])


@scenario
def stalled_daemon(depot, seller, standby):
    """For longer than any default timeout of the kernel's, and than the takeover."""
    pause = f"{signal('STOP')}; sleep 40; {signal('CONT')}"
    stop = "systemctl stop twinvol@depot; sleep 40; systemctl start twinvol@depot"
    strike_daemon(depot, seller, [("a pause of 40 s", pause), ("a stop of 40 s", stop)])


@scenario
def fenced_device(depot, seller, standby):
    failures = len(depot.audited(seller, "fail"))
    seller.run("systemd-run -q -u idle -p WorkingDirectory=/srv/depot sleep 999; twinvol hold depot --release --yes")
    failure = until("it has failed", lambda: depot.audited(seller, "fail")[failures:])
    assert "fenced" in failure[0]["reason"], failure
    depot.await_sales()
    seller.run("systemctl stop idle")


@scenario
def evicted_nbd_client(depot, seller, standby):
    """T208: the runbook's step must end the requests that the kernel had sent."""
    runbook = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
    detach = re.search(r"With `nbd-client`, first run `([^`]*)`", runbook)[1]
    seller.run("""twinvol service stop depot; udevadm settle
        nbd-client -unix /run/twinvol/depot.sock -N depot /dev/nbd0
        systemd-run -q --collect fio --name=busy --filename=/dev/nbd0 --readonly --rw=randread --direct=1 \
            --ioengine=libaio --iodepth=32 --time_based --runtime=999""")

    def in_flight():
        return sum(map(int, seller.run("cat /sys/block/nbd0/inflight").split()))

    until("it is busy", lambda: in_flight() > 16)
    standby.run("twinvol hold depot --take --yes")
    time.sleep(3)
    print(f"  {in_flight()} requests were left in flight")
    seller.attempt(detach)
    until("they have ended", lambda: not in_flight() and seller.attempt("pgrep -x fio").returncode == 1)
    seller.run("twinvol service start depot")


@scenario
def hidden_processes(depot, seller, standby):
    """U74: the daemon cannot see the runner, and has fenced an nbd-client and the runner's last device."""
    drop_in = "/run/systemd/system/twinvol@depot.service.d/hidden.conf"
    restart = "systemctl daemon-reload; systemctl restart twinvol@depot"
    # An earlier scenario's fence would keep this one's nbd-client out.
    seller.attempt("twinvol hold depot --unfence --yes")
    seller.run(rf"""twinvol service stop depot; printf '[Service]\nProtectProc=invisible\n' | install -Dm644 /dev/stdin {drop_in}; {restart}""")
    depot.await_state("connected")
    seller.run("""udevadm settle; nbd-client -unix /run/twinvol/depot.sock -N depot /dev/nbd0; twinvol status depot | grep 'a process (pid'
        twinvol hold depot --release --yes; nbd-client -d /dev/nbd0; twinvol service start depot""")
    assert depot.settle()[0] is seller
    failures = len(depot.audited(seller, "fail"))
    seller.run("twinvol hold depot --release --yes")
    until("it has failed", lambda: depot.audited(seller, "fail")[failures:])
    assert depot.settle()[0] is seller
    seller.run(f"twinvol hold depot --unfence --yes || true; rm {drop_in}; {restart}")


@scenario
def killed_runner(depot, seller, standby):
    failures = len(depot.audited(seller, "fail"))
    seller.run(f"systemctl kill -s KILL {RUNNER}")
    until("that is audited", lambda: depot.audited(seller, "fail")[failures:])


@scenario
def stop_after_killed_runner(depot, seller, standby):
    """It is confirmed only once the next runner has stopped a slow unit."""
    seller.run(rf"""printf '[Service]\nExecStart=sleep 999\nExecStop=sleep 20\n' >/run/systemd/system/tardy.service
        systemctl daemon-reload; {SET} --start tardy""")
    until("it runs", lambda: seller.attempt("systemctl is-active tardy").returncode == 0)
    assert depot.settle()[0] is seller
    seller.run(f"systemctl kill -s KILL {RUNNER}; twinvol service stop depot")
    assert seller.run("systemctl show -P ActiveState tardy") == "inactive"
    seller.run(f"{SET} --yes; sync; twinvol service start depot")


@scenario
def failing_unit(depot, seller, standby):
    seller.run(f"chmod -x /usr/lib/postgresql/15/bin/postgres; systemctl kill -s KILL {DATABASE}")
    until("it has moved", lambda: depot.service(standby) == "serving")
    seller.run(f"chmod +x /usr/lib/postgresql/15/bin/postgres; sync; twinvol service move depot {seller.name}")


@scenario
def failing_in_a_cut(depot, seller, standby):
    """The standby lacks the cut's sales, so it waits for them."""
    program, starts = "/usr/lib/postgresql/15/bin/postgres", depot.audited(standby, "start")
    failures = len(depot.audited(seller, "fail"))
    seller.run("twinvol service start depot")
    cut("fibre")
    depot.await_sales()
    seller.run(f"chmod -x {program}; systemctl kill -s KILL {DATABASE}")
    until("it has failed three times", lambda: depot.audited(seller, "fail")[failures + 2 :])
    until("the standby hears it", lambda: "trying to start again" in depot.status(standby)["service"]["reason"])
    time.sleep(45)
    assert depot.audited(standby, "start") == starts and "NOT_SERVING" in depot.alarms(standby)
    cut("fibre", False)
    until("it has moved", lambda: depot.service(standby) == "serving")
    seller.run(f"chmod +x {program}; sync; twinvol service move depot {seller.name}")


@scenario
def cut_fibre(depot, seller, standby):
    """The standby even reboots meanwhile."""
    connections, starts = depot.till.connections, depot.audited(standby, "start")
    cut("fibre")
    time.sleep(40)
    standby.pull_plug()
    standby.power_on()
    standby.await_boot()
    until("it hears the address", lambda: depot.service(standby) == "standby")
    standby.run("! mountpoint -q /srv/depot && ! pgrep -x postgres")
    cut("fibre", False)
    assert depot.audited(standby, "start") == starts and depot.till.connections == connections


@scenario
def dropped_probes(depot, seller, standby):
    """U3: the switch drops ARP frames from 0.0.0.0, and announcements too, so that nothing is overheard."""
    starts = depot.audited(standby, "start")
    standby.run(f"{SET} --takeover 10s")
    with dropping_arp("arp saddr ip 0.0.0.0"):
        host(f"nft add rule bridge switch frames arp operation request arp saddr ip {ADDRESS} drop")
        cut("fibre")
        time.sleep(40)
        assert depot.audited(standby, "start") == starts and depot.service(standby) == "standby"
        cut("fibre", False)
        depot.await_state("connected")
    standby.run(f"{SET}; sync")
    with dropping_arp('iifname "tills-*" ether type arp'):
        until("both warn", lambda: all("SERVICE_UNSAFE" in it for it in depot.on_both(depot.alarms)), 60)
    until("both are well", lambda: not any("SERVICE_UNSAFE" in it for it in depot.on_both(depot.alarms)))


@scenario
def flaps(depot, seller, standby):
    connections, starts = depot.till.connections, depot.audited(standby, "start")
    for flap in range(40):
        cut_both()
        time.sleep(8 if flap % 10 == 0 else 1.2)
        cut_both(False)
        time.sleep(1.2)
    assert depot.audited(standby, "start") == starts and depot.till.connections == connections


@scenario
def dead_seller(depot, seller, standby):
    began = time.monotonic()
    seller.pull_plug()
    until("health is critical", lambda: "NOT_SERVING" in depot.alarms(standby), 25)
    depot.await_sales()
    reason = depot.audited(standby, "start")[-1]["reason"]
    print(f"  {reason}; no sale for {depot.till.longest_gap(began):.2f} s")
    assert reason.endswith("for 30 s") and "UNPLANNED_TAKEOVER" in depot.alarms(standby)
    depot.check_sales(depot.till.confirmed())
    seller.power_on()
    seller.await_boot()
    assert depot.settle()[0] is standby and "UNPLANNED_TAKEOVER" not in depot.alarms(standby)


@scenario
def standby_behind(depot, seller, standby):
    """The seller dies in a resync. The standby starts neither at its time, nor after a restart."""
    starts = depot.audited(standby, "start")
    standby.run(f"{SET} --alone-after 1s")
    cut("fibre")
    seller.run("twinvol resync depot --pause; head -c 4M /dev/urandom >/srv/depot/late; sync /srv/depot/late")
    cut("fibre", False)
    depot.await_state("resyncing")
    time.sleep(2)
    seller.pull_plug()
    time.sleep(40)
    standby.run(f"systemctl restart twinvol@depot {RUNNER}")
    time.sleep(20)
    assert depot.audited(standby, "start") == starts and "NOT_SERVING" in depot.alarms(standby)
    standby.run(SET)
    seller.power_on()
    seller.await_boot()
    assert depot.settle()[0] is seller


@scenario
def frozen_seller(depot, seller, standby):
    """Its whole machine stands still until the standby has taken over."""
    seller.process.send_signal(SIGSTOP)
    depot.await_sales()
    seller.process.send_signal(SIGCONT)
    until("it has made way", lambda: depot.service(seller) == "standby")
    assert depot.settle()[0] is standby


@scenario
def frozen_in_a_cut(depot, seller, standby):
    """It wakes after the takeover, and hears only the address."""
    freeze_in_a_cut(depot, seller, standby, seller.process.send_signal, SIGSTOP, SIGCONT)


@scenario
def suspended_in_a_cut(depot, seller, standby):
    """The same, but its clock stands still too."""
    freeze_in_a_cut(depot, seller, standby, seller.tell_hypervisor, "stop", "cont")


def freeze_in_a_cut(depot, seller, standby, send, stop, go_on, then=lambda: None):
    restarts = "systemctl show -P NRestarts twinvol@depot"
    stops, earlier = len(depot.audited(seller, "stop")), seller.run(restarts)
    send(stop)
    cut("fibre")
    depot.await_sales()
    depot.till.close()
    send(go_on)
    stop = until("it has made way", lambda: depot.audited(seller, "stop")[stops:])
    assert "has the address too, and has written more" in stop[0]["reason"], stop
    print(f"  {stop[0]['reason']}")
    then()
    if seller.run(restarts) != earlier:
        # It stood still for longer than its watchdog allows. The new daemon may have made way before any write.
        cut("fibre", False)
        if until("they meet", lambda: {depot.status(seller).get("state")} & {"connected", "diverged"}) == {"connected"}:
            return reopen_till(depot)
    reunite(depot, standby)


@scenario
def beside_the_last_runner(depot, seller, standby):
    """An upgrade leaves the seller's runner as it is. That one and this release's each make way for the other."""
    drop_in = f"/run/systemd/system/{RUNNER}.service.d/earlier.conf"
    with open(os.environ["EARLIER_RELEASE"]) as binary:
        standby.run(rf"""install -D /dev/stdin /opt/earlier/twinvol
            printf '[Service]\nExecStart=\nExecStart=/opt/earlier/twinvol service run depot\n' | install -Dm644 /dev/stdin {drop_in}
            systemctl daemon-reload; systemctl restart {RUNNER}""", stdin=binary)
    refused(standby, f"{SET} --check true", "this node's runner runs twinvol 0.3.0, which does not know --check")
    for frozen in (seller, standby):
        assert depot.settle()[0] is frozen
        freeze_in_a_cut(depot, frozen, depot.other(frozen), frozen.process.send_signal, SIGSTOP, SIGCONT)
    standby.run(f"rm {drop_in}; systemctl daemon-reload; systemctl restart {RUNNER}")


@scenario
def sold_in_a_start(depot, seller, standby):
    """U400: the seller wakes while the standby's database sells, and systemd still calls that starting."""
    drop_in = f"/run/systemd/system/{DATABASE}.service.d/late.conf"
    standby.run(rf"""printf '[Service]\nTimeoutStartSec=1h\nExecStartPost=sh -c "until test -e /run/go; do sleep 2; done"\n' |
        install -Dm644 /dev/stdin {drop_in}; rm -f /run/go; systemctl daemon-reload""")

    def end_the_start():
        assert standby.run(f"systemctl show -P ActiveState {DATABASE}") == "activating"
        standby.run(f"touch /run/go; rm {drop_in}; systemctl daemon-reload")

    freeze_in_a_cut(depot, seller, standby, seller.process.send_signal, SIGSTOP, SIGCONT, end_the_start)


@scenario
def frozen_in_two_cuts(depot, seller, standby):
    """It wakes after the takeover, and hears the address only much later. The standby has sold, but is still starting."""
    stops = len(depot.audited(seller, "stop"))
    standby.run(rf"""printf '[Service]\nType=oneshot\nExecStart=sh -c "until test -e /run/go; do sleep 2; done"\n' \
        >/run/systemd/system/late.service; rm -f /run/go; systemctl daemon-reload; {SET} --start late""")
    depot.till.close()
    seller.process.send_signal(SIGSTOP)
    cut_both()
    until("the standby has taken over", lambda: ADDRESS in standby.run("ip address"))
    until("its database is up", lambda: is_active(standby, DATABASE))
    standby.run("cd /; seq -f 'insert into sales values (-%g);' 100 | sudo -u postgres psql -qv ON_ERROR_STOP=1")
    seller.process.send_signal(SIGCONT)
    time.sleep(15)
    cut("tills", False)
    stop = until("it has made way", lambda: depot.audited(seller, "stop")[stops:], 40)
    assert "has the address too, and has written more" in stop[0]["reason"], stop
    print(f"  {stop[0]['reason']}")
    standby.run("touch /run/go")
    reunite(depot, standby)
    standby.run(f"{SET} --yes; sync")


@scenario
def quiet_seller(depot, seller, standby):
    """U73: it hears a standby that has written far more, but only to recover, beside a side unit that is up."""
    stops = depot.audited(seller, "stop")
    standby.run(rf"""cd /run/systemd/system; printf '[Service]\nExecStart=sleep 999\n' >side.service
        printf '[Service]\nType=oneshot\nExecStart=sh -c "%s; touch /run/recovered; exec sleep 999 </srv/depot/replayed"\n' \
            'dd if=/dev/zero of=/srv/depot/replayed bs=4k count=1000 oflag=dsync' >replay.service
        printf '[Unit]\nWants=replay.service\nAfter=replay.service\n' | install -Dm644 /dev/stdin {DATABASE}.service.d/after.conf
        rm -f /run/recovered; systemctl daemon-reload; {SET} --start side --start replay""")
    cut("fibre")
    depot.await_sales()
    depot.till.close()
    cut("tills")
    until("the standby has recovered", lambda: standby.attempt("test -e /run/recovered").returncode == 0, 180)
    earlier = len(depot.audited(standby, "stop"))
    cut("tills", False)
    stop = until("the standby has made way", lambda: depot.audited(standby, "stop")[earlier:], 40)
    print(f"  {stop[0]['reason']}")
    assert depot.audited(seller, "stop") == stops
    standby.run(f"rm -r /run/systemd/system/{DATABASE}.service.d; systemctl daemon-reload; {SET} --yes; sync")
    reunite(depot, seller)


@scenario
def replugged_seller(depot, seller, standby):
    """Q70: it has the sales, and loses its address while its cable is out. The standby writes far more, for no till."""
    stops = len(depot.audited(standby, "stop"))
    cut("fibre")
    until("it is alone", lambda: depot.status(seller).get("state") == "separated")
    depot.await_sales()
    depot.till.close()
    seller.tell_hypervisor("set_link tills off")
    until("the standby has taken over", lambda: depot.service(standby) == "serving", 180)
    standby.run("dd if=/dev/zero of=/srv/depot/housekeeping bs=4k count=1000 oflag=dsync")
    seller.run("systemctl restart systemd-networkd; sleep 3")
    seller.tell_hypervisor("set_link tills on")
    stop = until("the standby has made way", lambda: depot.audited(standby, "stop")[stops:])
    print(f"  {stop[0]['reason']}")
    reunite(depot, seller)


@scenario
def stranded_seller(depot, seller, standby):
    """It has the sales, and the link returns before its cable to the tills. This expects Q431, and fails once that is gone."""
    stops = len(depot.audited(standby, "stop"))
    cut("fibre")
    until("it is alone", lambda: depot.status(seller).get("state") == "separated")
    depot.await_sales()
    depot.till.close()
    seller.tell_hypervisor("set_link tills off")
    until("the standby has taken over", lambda: depot.service(standby) == "serving", 180)
    cut("fibre", False)
    depot.await_state("diverged")
    stop = until("the standby makes way; if Q431 is fixed, demand sales", lambda: depot.audited(standby, "stop")[stops:])
    until("both say so", lambda: all("SERVICE_UNREACHABLE" in it for it in depot.on_both(depot.alarms)))
    print(f"  as expected, nothing sells: {stop[0]['reason']}")
    seller.tell_hypervisor("set_link tills on")
    reunite(depot, seller)


@scenario
def old_outage(depot, seller, standby):
    """The seller's daemon is back before the takeover, so it is the earlier seller."""
    stops = depot.audited(seller, "stop")
    cut("fibre")
    seller.run("systemctl stop twinvol@depot; sleep 32; systemctl start twinvol@depot")
    depot.await_sales()
    depot.till.close()
    cut("tills")
    until("the standby has taken over", lambda: depot.service(standby) == "serving")
    cut("tills", False)
    until("they hear each other", lambda: "SERVICE_UNREACHABLE" in depot.alarms(seller))
    time.sleep(10)
    assert depot.audited(seller, "stop") == stops
    reunite(depot, seller)


@scenario
def second_path(depot, seller, standby):
    """The service moves over it while the fibre is cut, and is still taken over."""

    def set_paths(*networks):
        paths = lambda it: json.dumps([f"{NETWORKS[name]}.{depot.other(it).number}:7788" for name in networks])
        depot.on_both(lambda it: it.run(f"twinvol set depot peer='{paths(it)}'"))
        depot.await_state("connected")

    set_paths("fibre", "tills")
    time.sleep(5)
    cut("fibre")
    until("health warns", lambda: "PATH_DOWN" in depot.alarms(seller))
    depot.await_state("connected")
    seller.run(f"twinvol service move depot {standby.name}")
    assert depot.settle()[0] is standby
    standby.pull_plug()
    depot.await_sales()
    standby.power_on()
    standby.await_boot()
    assert depot.settle()[0] is seller
    cut("fibre", False)
    set_paths("fibre")


@scenario
def unreachable(depot, seller, standby):
    """Another machine takes the address. Then the seller's card loses its link."""
    starts = depot.audited(seller, "start")

    def await_alarm(is_raised):
        until("both say so", lambda: all(("SERVICE_UNREACHABLE" in it) == is_raised for it in depot.on_both(depot.alarms)))

    standby.run(f"ip address add {ADDRESS}/24 dev eth2")
    await_alarm(True)
    refused(seller, f"twinvol service move depot {standby.name}", "another machine has the address")
    standby.run(f"ip address del {ADDRESS}/24 dev eth2")
    await_alarm(False)
    seller.run("ip link set eth2 down")
    await_alarm(True)
    seller.run("ip link set eth2 up")
    await_alarm(False)
    assert depot.audited(seller, "start") == starts


@scenario
def lost_carrier(depot, seller, standby):
    """K39: the seller's cable to the tills is pulled."""
    moves = len(depot.audited(seller, "move"))
    seller.tell_hypervisor("set_link tills off")
    move = until("it has left", lambda: depot.audited(seller, "move")[moves:])
    depot.await_sales()
    assert move[0]["asker"]["name"] == "twinvol" and depot.service(seller) == "standby", move
    seller.tell_hypervisor("set_link tills on")


@scenario
def stranger(depot, seller, standby):
    """In a cut, the standby tells the seller from another machine at the address."""
    cut("fibre")
    time.sleep(35)
    assert "NOT_SERVING" not in depot.alarms(standby)
    depot.till.close()
    cut("fibre", False)
    depot.await_state("connected")
    host(f"ip address add {ADDRESS}/24 dev tills")
    seller.pull_plug()
    until("it says so", lambda: "not heard to serve" in depot.status(standby)["service"]["reason"])
    assert "NOT_SERVING" in depot.alarms(standby)
    host(f"ip address del {ADDRESS}/24 dev tills")
    reopen_till(depot)
    seller.power_on()
    seller.await_boot()


@scenario
def labelled_address(depot, seller, standby):
    own = f"192.0.2.{standby.number}/24 dev eth2"
    standby.run(f"systemctl stop systemd-networkd.socket systemd-networkd; ip address del {own}; ip address add {own} label eth2:1")
    seller.pull_plug()
    depot.await_sales()
    standby.run("systemctl start systemd-networkd")
    seller.power_on()
    seller.await_boot()


@scenario
def fence(depot, seller, standby):
    standby.run(f"{SET} --fence 'sleep 999 & test -e /run/switched-off'")
    failures = len(depot.audited(standby, "fail"))
    seller.pull_plug()
    until("the fence has failed", lambda: depot.audited(standby, "fail")[failures:], 25)
    standby.run("! mountpoint -q /srv/depot && touch /run/switched-off")
    depot.await_sales()
    assert depot.audited(standby, "fence")
    standby.run(SET)
    seller.power_on()
    seller.await_boot()


@scenario
def shutdown(depot, seller, standby):
    began = time.monotonic()
    seller.attempt("systemctl poweroff")
    seller.process.wait(180)
    depot.await_sales()
    print(f"  no sale for {depot.till.longest_gap(began):.2f} s")
    assert "shutting down" in depot.audited(standby, "start")[-1]["reason"]
    seller.power_on()
    seller.await_boot()


@scenario
def blackout(depot, seller, standby):
    """The standby boots first. Then there is another, after which the seller is alone for long."""
    for first in (standby, seller):
        depot.on_both(lambda it: it.pull_plug())
        first.power_on()
        first.await_boot()
        until("health is critical", lambda: "NOT_SERVING" in depot.alarms(first))
        if first is seller:
            depot.await_sales()
        depot.other(first).power_on()
        depot.other(first).await_boot()
        seller, standby = depot.settle()


@scenario
def stop_and_start(depot, seller, standby):
    standby.run("twinvol service stop depot")
    depot.on_both(lambda it: it.run(f"systemctl restart twinvol@depot {RUNNER}"))
    time.sleep(8)
    assert depot.on_both(depot.service) == ["stopped", "stopped"]
    standby.run("twinvol service start depot")


@scenario
def growth(depot, seller, standby):
    """Asked of each node in turn. The file system grows under the database."""
    connections = depot.till.connections
    refused(standby, "twinvol grow depot 9GiB", "has no room")
    for guest, gib in [(seller, 3), (standby, 4)]:
        guest.run(f"twinvol grow depot {gib}GiB")
        device = seller.run("findmnt -no SOURCE /srv/depot").strip()
        if guest is standby:
            until("the device has grown", lambda: int(seller.run(f"blockdev --getsize64 {device}")) == gib << 30)
        grow = "xfs_growfs /srv/depot" if depot.file_system == "xfs" else f"resize2fs {device}"
        size = seller.run(f"{grow} >&2; df -B1 --output=size /srv/depot | tail -1")
        assert int(size) > 0.9 * (gib << 30), size
        depot.await_sales()
    assert depot.till.connections == connections, "the till was disturbed"
    seller.run(f"twinvol service move depot {standby.name}")


@scenario
def two_sellers(depot, seller, standby):
    """Each room has a till. Both rooms' sales must be found afterwards."""
    depot.till.close()
    tills = [Till(it.address) for it in (seller, standby)]
    cut_both()
    depot.await_sales(tills[1])
    cut_both(False)
    depot.await_state("diverged")
    until("the later seller has stopped", lambda: depot.service(standby) == "standby")
    print(f"  {depot.audited(standby, 'stop')[-1]['reason']}")
    assert tills[0].connections == 1, "the earlier seller was disturbed"
    for till in tills:
        till.close()
    seller.run(f"twinvol resolve depot --winner {seller.name} --yes")
    depot.await_state("connected")
    copy = next(it for it in depot.status(standby)["copies"] if not it["in_flight"])
    kept = standby.run(f"""
        cd /var/lib/twinvol; twinvol export depot --copy {copy["id"]} case.img >&2; mount --mkdir case.img /mnt/case
        echo 'table sales' | sudo -u postgres /usr/lib/postgresql/15/bin/postgres --single \
            -D /etc/postgresql/15/main -c data_directory=/mnt/case/pg postgres
        umount /mnt/case; rm case.img; twinvol release depot {copy["id"]} --yes""")
    assert tills[1].confirmed() <= set(map(int, re.findall(r'number = "(\d+)"', kept)))
    earlier, depot.till = depot.till, Till()
    depot.till.sales[:0] = earlier.sales + tills[0].sales
