"""Two Debian guests, a and b, and the three networks between them. Use it only in a network namespace
of its own."""

import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

# The bridge of each network, and its addresses. This machine is .254 on the first and the last.
NETWORKS = {"test": "203.0.113", "fibre": "198.51.100", "tills": "192.0.2"}
# Some virtual machines have a /dev/kvm without the processor's help, which runs no stock kernel.
HAS_HARDWARE = {"vmx", "svm"} & set(Path("/proc/cpuinfo").read_text().split())
ACCELERATOR = "kvm" if HAS_HARDWARE and os.access("/dev/kvm", os.W_OK) else "tcg"
# Otherwise an emulated guest asks a device for the time, and a node that reads the clock spends most of its own on that.
CLOCK = "tsc=reliable"
# An emulator does not speculate, and is slow at the kernel's defences against that.
MITIGATIONS = "mitigations=off" if ACCELERATOR == "tcg" else ""


def host(command):
    subprocess.run(command, shell=True, check=True, timeout=60)


def until(what, condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {seconds} s in vain until {what}")
        time.sleep(0.1)
    return result


def make_networks():
    for bridge, network in NETWORKS.items():
        host(f"ip link add {bridge} up type bridge")
        if bridge != "fibre":
            host(f"ip address add {network}.254/24 dev {bridge}")
        for guest in "ab":
            host(f"ip tuntap add {bridge}-{guest} mode tap")
            host(f"ip link set {bridge}-{guest} master {bridge} up")


def cut(bridge, is_cut=True):
    """Silently keeps the guests from each other. This machine still reaches both."""
    for guest in "ab":
        host(f"bridge link set dev {bridge}-{guest} isolated {'on' if is_cut else 'off'}")


class Guest:
    def __init__(self, name, image, work):
        self.name, self.image, self.work, self.process = name, image, work, None
        self.number = " ab".index(name)
        self.address = f"{NETWORKS['test']}.{self.number}"
        overlay = ["qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", image / "base.img"]
        subprocess.run([*overlay, work / f"{name}.root"], check=True)
        with open(work / f"{name}.data", "wb") as data:
            data.truncate(8 << 30)

    def power_on(self):
        self.ssh("-O", "exit", self.address)
        emulator = shutil.which("qemu-system-x86_64") or self.image / "qemu/qemu-system-x86_64"
        command = [emulator, "-accel", ACCELERATOR, "-kernel", self.image / "vmlinuz"]
        command += ["-initrd", self.image / "initrd", "-append"]
        command += [f"root=/dev/vda rw console=ttyS0 quiet net.ifnames=0 systemd.hostname={self.name} {CLOCK} {MITIGATIONS}"]
        command += f"""-cpu max,la57=off -smp 2 -m 1536 -nodefaults -display none -no-reboot
            -monitor unix:{self.name}.monitor,server,nowait
            -serial file:{self.name}.console -drive file={self.name}.root,format=qcow2,if=virtio
            -drive file={self.name}.data,format=raw,if=virtio,discard=unmap""".split()
        for card, bridge in enumerate(NETWORKS):
            mac = f"02:00:00:00:0{card}:0{self.number}"
            command += ["-netdev", f"tap,id={bridge},ifname={bridge}-{self.name},script=no,downscript=no"]
            command += ["-device", f"virtio-net-pci,netdev={bridge},romfile=,mac={mac}"]
        self.process = subprocess.Popen(command, cwd=self.work, stdin=subprocess.DEVNULL)

    def tell_hypervisor(self, command):
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.settimeout(60)
            monitor.connect(str(self.work / f"{self.name}.monitor"))
            monitor.sendall(f"{command}\ninfo status\n".encode())
            next(line for line in monitor.makefile("rb") if b"VM status" in line)

    def await_boot(self):
        until(f"{self.name} has booted", lambda: self.attempt("true").returncode == 0, 300)

    def pull_plug(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def ssh(self, *arguments, stdin=subprocess.DEVNULL):
        """All share one login, since a busy emulated guest may take minutes over another."""
        command = ["ssh", "-F", "none", "-q", "-i", self.image / "key", "-o", "ConnectTimeout=30"]
        command += ["-o", "StrictHostKeyChecking=no", "-o", "UserKnownHostsFile=/dev/null"]
        command += ["-o", "KexAlgorithms=curve25519-sha256", "-o", "ControlMaster=auto"]
        command += ["-o", "ControlPersist=yes", "-S", f"{self.name}.ssh", "-l", "root", *arguments]
        return subprocess.run(command, cwd=self.work, stdin=stdin, capture_output=True, text=True, timeout=300)

    def attempt(self, script, **options):
        return self.ssh(self.address, f"set -e; {script}", **options)

    def run(self, script, **options):
        done = self.attempt(script, **options)
        assert done.returncode == 0, f"on {self.name}, `{script}` failed: {done.stdout}{done.stderr}"
        return done.stdout.strip()
