//! The fibre between the rooms: two network namespaces, a veth pair, and nftables to cut it.
//!
//! The namespaces have no names. They live while a descriptor or a process refers to them, so
//! nothing is left behind and the caller's own network is never touched. Needs root.

use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::Arc;
use std::thread;

use nix::sched::{CloneFlags, setns, unshare};

use crate::{Side, join, run, tied_command};

const DEVICE: &str = "fibre";
const LAN: &str = "lan";

#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    fn new() -> Namespace {
        let file = on_spare_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).expect("making a network namespace needs root");
            File::open("/proc/thread-self/ns/net").expect("/proc is mounted")
        });
        Namespace(Arc::new(file))
    }

    /// A [`tied_command`] that runs inside.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = tied_command("nsenter");
        command.arg(format!("--net={}", self.path())).arg("--").arg(program);
        command
    }

    /// Runs `work` inside. Sockets that it opens stay there, and can be used from anywhere.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        on_spare_thread(|| {
            setns(&*self.0, CloneFlags::CLONE_NEWNET).expect("the namespace is ours");
            work()
        })
    }

    fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    fn ip(&self, arguments: &str) {
        run(self.command("ip").args(arguments.split(' '))).ok();
    }
}

/// A namespace is a property of a thread, and the caller's must keep its own.
fn on_spare_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| join(scope.spawn(work)))
}

/// Each fault replaces the one before.
#[derive(Debug)]
pub struct Link {
    rooms: [Namespace; 2],
}

impl Link {
    /// Each side's address on the link.
    pub const HOSTS: [&str; 2] = ["192.0.2.1", "192.0.2.2"];
    /// The same on the second path, if there is one.
    pub const LAN_HOSTS: [&str; 2] = ["198.51.100.1", "198.51.100.2"];

    #[expect(clippy::new_without_default, reason = "it needs root, and runs programs")]
    pub fn new() -> Link {
        let link = Link { rooms: [Namespace::new(), Namespace::new()] };
        link.rooms.iter().for_each(|room| room.ip("link set lo up"));
        link.lay(DEVICE, Link::HOSTS);
        link
    }

    /// A second path between the rooms. Only the faults that name it touch it.
    pub fn add_lan(&self) {
        self.lay(LAN, Link::LAN_HOSTS);
    }

    fn lay(&self, device: &str, hosts: [&str; 2]) {
        let far = self.rooms[1].path();
        self.rooms[0].ip(&format!("link add {device} type veth peer name {device} netns {far}"));
        for (room, host) in self.rooms.iter().zip(hosts) {
            room.ip(&format!("address add {host}/24 dev {device}"));
            room.ip(&format!("link set {device} up"));
        }
    }

    /// As a wire does. Otherwise many packets cross as one, and are lost as one.
    pub fn carry_single_packets(&self) {
        self.rooms.iter().for_each(|room| room.ip(&format!("link set {DEVICE} gso_max_segs 1")));
    }

    /// Gives the fibre's routes these options of `ip route`, which overrule a socket's own.
    pub fn route_with(&self, options: &str) {
        for (room, far) in self.rooms.iter().zip(Link::HOSTS.iter().rev()) {
            room.ip(&format!("route replace {far} dev {DEVICE} {options}"));
        }
    }

    pub fn namespace(&self, side: Side) -> &Namespace {
        &self.rooms[side.index()]
    }

    /// Silently drops everything, both ways.
    pub fn cut(&self) {
        self.filter(["drop"; 2]);
    }

    pub fn cut_lan(&self) {
        self.filter_on(LAN, ["drop"; 2]);
    }

    pub fn cut_with_lan(&self) {
        self.filter_on(&format!("{{ {DEVICE}, {LAN} }}"), ["drop"; 2]);
    }

    /// Drops what `sender` sends. It still hears the other side.
    pub fn cut_from(&self, sender: Side) {
        self.filter(Side::BOTH.map(|side| if side == sender { "accept" } else { "drop" }));
    }

    /// Drops this share of the packets at random, each way.
    pub fn lose(&self, percent: u8) {
        assert!(percent < 100, "to lose everything, cut the link");
        let rule = format!("numgen random mod 100 < {percent} drop");
        self.filter([&rule, &rule]);
    }

    /// Drops whatever exceeds this rate, each way.
    pub fn narrow(&self, kilobytes_per_second: u32) {
        let rule = format!("limit rate over {kilobytes_per_second} kbytes/second drop");
        self.filter([&rule, &rule]);
    }

    /// Queues what each side sends, with these options of `tc-tbf`. Healing does not end it.
    pub fn queue(&self, options: &str) {
        let arguments = format!("qdisc replace dev {DEVICE} root tbf {options}");
        for room in &self.rooms {
            run(room.command("tc").args(arguments.split(' '))).ok();
        }
    }

    /// Each side drops the arriving packets that have more bytes, as a switch with a small MTU does.
    pub fn drop_packets_over(&self, limits: [u32; 2]) {
        self.carry_single_packets();
        let [a, b] = limits.map(|bytes| format!("meta length > {bytes} drop"));
        self.filter([&a, &b]);
    }

    pub fn heal(&self) {
        self.filter(["accept"; 2]);
    }

    fn filter(&self, rules: [&str; 2]) {
        self.filter_on(DEVICE, rules);
    }

    /// Packets are dropped on arrival: a drop on the way out would be reported to the sender.
    fn filter_on(&self, devices: &str, rules: [&str; 2]) {
        thread::scope(|scope| {
            for (room, rule) in self.rooms.iter().zip(rules) {
                let script = format!(
                    "add table inet rig; \
                     add chain inet rig arriving {{ type filter hook input priority 0; }}; \
                     flush chain inet rig arriving; \
                     add rule inet rig arriving iifname {devices} {rule}"
                );
                scope.spawn(move || run(room.command("nft").arg(script)).ok());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    /// Every fault test rests on the link really doing what it is told.
    #[test]
    fn faults_drop_what_they_say_and_healing_ends_them() {
        const SENT: usize = 100;
        let link = Link::new();
        let address = |side: Side| (Link::HOSTS[side.index()], 9);
        let sockets = Side::BOTH
            .map(|side| link.namespace(side).enter(|| UdpSocket::bind(address(side)).unwrap()));
        let delivered = || {
            Side::BOTH.map(|from| {
                for _ in 0..SENT {
                    sockets[from.index()].send_to(b"?", address(from.other())).unwrap();
                }
                let receiver = &sockets[from.other().index()];
                receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
                std::iter::from_fn(|| receiver.recv(&mut [0]).ok()).count()
            })
        };
        crate::wait_until("the link is up", || delivered() == [SENT, SENT]);
        link.cut();
        assert_eq!(delivered(), [0, 0]);
        link.cut_from(Side::A);
        assert_eq!(delivered(), [0, SENT]);
        link.lose(50);
        assert!(delivered().iter().all(|count| (15..85).contains(count)));
        link.heal();
        assert_eq!(delivered(), [SENT, SENT]);
    }
}
