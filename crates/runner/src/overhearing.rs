//! Overhears the answers that leave this machine for the service's clients.
//!
//! The daemon sees only the members' own TCP sockets. A till may also use UDP, or reach a proxy, a container or a
//! bridged guest. Its question and the answer still pass one of this machine's cards, whoever handles them.
//! See `journal/two-sellers.md`.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{LinkAddr, recvfrom};
use socket2::{Domain, SockFilter, Socket, Type};

use crate::address::{self, Address};

const EVERY_PROTOCOL: u16 = 3;
const IPV4: u32 = 0x0800;
/// `PACKET_OUTGOING`.
const OUTGOING: u8 = 4;
const TCP: u8 = 6;
const UDP: u8 = 17;
const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const ACK: u8 = 0x10;
/// The longest header of IP, and the fixed part of TCP's.
const HEADER_BYTES: u16 = 80;
/// A lower port of UDP is a server's, such as that of NTP.
const FIRST_CLIENTS_PORT: u16 = 1024;

/// A question that has waited this long is forgotten.
const LONGEST_ANSWER: Duration = Duration::from_secs(5);
/// So is a connection to another machine's server, once it has been idle for this long.
const LONGEST_IDLE: Duration = Duration::from_secs(3600);
/// Cards and addresses come and go.
const FILTER_LIFE: Duration = Duration::from_secs(10);
/// A flood takes neither the runner's memory nor its time.
const MOST_FLOWS: usize = 10_000;
const MOST_PACKETS: usize = 4096;
/// Of cards, and of addresses. A filter's length and its jumps are limited.
const MOST_TESTS: usize = 200;

pub(crate) struct Ear {
    socket: Socket,
    filtered_at: Instant,
    flows: Flows,
}

#[derive(Default)]
struct Flows(BTreeMap<Ends, (Flow, Instant)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Ends {
    protocol: u8,
    near: SocketAddrV4,
    far: SocketAddrV4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flow {
    /// This side has opened it, and so is the client.
    Outbound,
    Asked,
    /// It counts once the client has acknowledged this number. A frozen seller's tills have gone.
    Answered(u32),
}

#[derive(Clone, Copy, Debug)]
struct Packet {
    ends: Ends,
    is_outgoing: bool,
    data_bytes: u32,
    /// These three are TCP's.
    flags: u8,
    sequence: u32,
    acknowledged: u32,
}

impl Ear {
    pub(crate) fn open(address: Option<Address>) -> io::Result<Ear> {
        let protocol = i32::from(EVERY_PROTOCOL.to_be());
        let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(protocol.into()))?;
        socket.set_nonblocking(true)?;
        socket.attach_filter(&filter(address))?;
        let mut ear = Ear { socket, filtered_at: Instant::now(), flows: Flows::default() };
        // Those came before the filter.
        ear.listen(address);
        Ok(Ear { flows: Flows::default(), ..ear })
    }

    /// How many answers have left since the last call. It does not wait.
    pub(crate) fn listen(&mut self, address: Option<Address>) -> u32 {
        let now = Instant::now();
        if now >= self.filtered_at + FILTER_LIFE {
            let _the_last_one_stays = self.socket.attach_filter(&filter(address));
            self.filtered_at = now;
        }
        self.flows.forget_old(now);
        let (mut bytes, mut answers) = ([0; HEADER_BYTES as usize], 0);
        for _ in 0..MOST_PACKETS {
            let Ok((length, from)) = recvfrom::<LinkAddr>(self.socket.as_raw_fd(), &mut bytes)
            else {
                break;
            };
            let is_outgoing = from.is_some_and(|it| it.pkttype() == OUTGOING);
            let packet = Packet::parse(&bytes[..length], is_outgoing);
            answers += u32::from(packet.is_some_and(|it| self.flows.follow(it, now)));
        }
        answers
    }
}

/// Lets the headers of IPv4 through, if they pass a card that leads to other machines. The machine's own addresses
/// are left out, since the link, its operators and its monitoring use those.
fn filter(address: Option<Address>) -> Vec<SockFilter> {
    const LOAD: u16 = 0x20;
    const JUMP_IF_EQUAL: u16 = 0x15;
    const RETURN: u16 = 0x06;
    /// `SKF_AD_PROTOCOL` and `SKF_AD_IFINDEX`.
    const PROTOCOL: u32 = 0xffff_f000;
    const INTERFACE: u32 = PROTOCOL + 8;
    const SOURCE: u32 = 12;
    const DESTINATION: u32 = 16;

    let cards = cards(address);
    let own = address::own_addresses().map(|(_, ip)| ip);
    let own = own.filter(|&ip| Some(ip) != address.map(Address::ip)).take(MOST_TESTS);
    let own = Vec::from_iter(own);
    let load = |what| SockFilter::new(LOAD, 0, 0, what);
    let test = |value, if_so, if_not| SockFilter::new(JUMP_IF_EQUAL, if_so, if_not, value);
    let keep = |bytes| SockFilter::new(RETURN, 0, 0, bytes);

    let mut program = vec![load(PROTOCOL), test(IPV4, 1, 0), keep(0), load(INTERFACE)];
    // A match jumps over the other cards' tests, and over the refusal.
    let jumps = (1..=u8::try_from(cards.len()).expect("they are few")).rev();
    program.extend(cards.iter().zip(jumps).map(|(&card, jump)| test(card, jump, 0)));
    program.push(keep(0));
    for place in [SOURCE, DESTINATION] {
        program.push(load(place));
        program.extend(own.iter().flat_map(|ip| [test(ip.to_bits(), 0, 1), keep(0)]));
    }
    program.push(keep(HEADER_BYTES.into()));
    program
}

/// The indexes of the real ones, and of the address's. Between two containers, a packet passes neither.
fn cards(address: Option<Address>) -> Vec<u32> {
    let own = address.and_then(|it| it.interface().ok());
    let leads_out = |name: &String| {
        own.as_ref() == Some(name) || Path::new("/sys/class/net").join(name).join("device").exists()
    };
    let cards = getifaddrs().into_iter().flatten().filter(|it| leads_out(&it.interface_name));
    let indexes = cards.filter_map(|it| it.address?.as_link_addr()?.ifindex().try_into().ok());
    indexes.take(MOST_TESTS).collect()
}

impl Packet {
    fn parse(bytes: &[u8], is_outgoing: bool) -> Option<Packet> {
        let short = |at: usize| Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?));
        let long = |at: usize| Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?));
        let (at, protocol) = (usize::from(bytes.first()? & 15) * 4, *bytes.get(9)?);
        let is_first_fragment = short(6)? & 0x1fff == 0;
        let (header_bytes, flags, sequence, acknowledged) = match protocol {
            TCP if is_first_fragment => {
                let [words, flags] = short(at + 12)?.to_be_bytes();
                (usize::from(words >> 4) * 4, flags, long(at + 4)?, long(at + 8)?)
            }
            UDP if is_first_fragment => (8, 0, 0, 0),
            _ => return None,
        };
        let end = |ip, port| Some(SocketAddrV4::new(Ipv4Addr::from(long(ip)?), short(port)?));
        let (source, destination) = (end(12, at)?, end(16, at + 2)?);
        let (near, far) = if is_outgoing { (source, destination) } else { (destination, source) };
        let data_bytes =
            usize::from(short(2)?).saturating_sub(at + header_bytes).try_into().ok()?;
        let ends = Ends { protocol, near, far };
        Some(Packet { ends, is_outgoing, data_bytes, flags, sequence, acknowledged })
    }
}

impl Flows {
    /// Returns whether a client now has an answer. A packet that passes two cards counts once.
    fn follow(&mut self, packet: Packet, now: Instant) -> bool {
        let Packet { ends, is_outgoing, data_bytes, flags, sequence, acknowledged } = packet;
        let (was, has_data) = (self.0.remove(&ends).map(|(flow, _)| flow), data_bytes > 0);
        let has_arrived = |end: u32| flags & ACK != 0 && acknowledged.wrapping_sub(end) < 1 << 31;
        let (flow, counts) = match (was, is_outgoing) {
            _ if flags & RST != 0 => (None, false),
            _ if flags & (SYN | ACK) == SYN => (is_outgoing.then_some(Flow::Outbound), false),
            _ if ends.protocol == UDP && ends.far.port() < FIRST_CLIENTS_PORT => (None, false),
            (None, false) => (has_data.then_some(Flow::Asked), false),
            (Some(Flow::Asked), true) if has_data && ends.protocol == UDP => (None, true),
            (Some(Flow::Asked), true) if has_data => {
                (Some(Flow::Answered(sequence.wrapping_add(data_bytes))), false)
            }
            (Some(Flow::Answered(end)), false) if has_arrived(end) => {
                (has_data.then_some(Flow::Asked), true)
            }
            _ => (was, false),
        };
        self.0.extend(flow.filter(|_| self.0.len() < MOST_FLOWS).map(|it| (ends, (it, now))));
        counts
    }

    fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, &mut (flow, at)| {
            now < at + if flow == Flow::Outbound { LONGEST_IDLE } else { LONGEST_ANSWER }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::thread;

    use nix::sched::{CloneFlags, unshare};

    use super::*;

    const SERVICE: &str = "192.0.2.10";
    const OWN: &str = "192.0.2.1";
    const GUEST: &str = "198.51.100.2";
    const TILL: &str = "192.0.2.99";

    fn shell(script: &str) {
        crate::tool::run("sh", ["-ec", script]).unwrap();
    }

    /// Opens sockets in a new network, whose `eth0` is joined to `cable` in this thread's.
    fn behind<T: Send + 'static>(cable: &str, ip: &str, router: &str, open: fn() -> T) -> T {
        let host = rustix::thread::gettid().as_raw_nonzero();
        let script = format!(
            "ip link add eth0 up type veth peer {cable} netns {host}; ip address add {ip}/24 dev eth0
             nsenter -t {host} -n sh -c 'ip link set {cable} up; ip address add {router}/24 dev {cable}'
             ip route add default via {router}"
        );
        let far = thread::spawn(move || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            shell(&script);
            open()
        });
        far.join().unwrap()
    }

    fn tcp() -> Socket {
        Socket::new(Domain::IPV4, Type::STREAM, None).unwrap()
    }

    fn udp(ip: &str) -> UdpSocket {
        UdpSocket::bind((ip, 7000)).unwrap()
    }

    fn listener() -> TcpListener {
        TcpListener::bind("0.0.0.0:7000").unwrap()
    }

    /// Three questions, and the last acknowledges the second answer.
    fn talk(client: Socket, server: &TcpListener, ip: &str) -> [TcpStream; 2] {
        client.connect(&SocketAddrV4::new(ip.parse().unwrap(), 7000).into()).unwrap();
        let mut ends = [client.into(), server.accept().unwrap().0];
        for turn in 0..5 {
            ends[turn % 2].write_all(b"+").unwrap();
            ends[1 - turn % 2].read_exact(&mut [0]).unwrap();
        }
        ends
    }

    /// Q70. The card sees each packet before the socket at its end does.
    #[test]
    fn answers_over_udp_and_from_a_guest_are_heard_and_the_machines_own_are_not() {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        let (till, [to_guest, to_container, to_own], tills_server) =
            behind("tills", TILL, OWN, || (udp(TILL), [tcp(), tcp(), tcp()], listener()));
        let (guest, guests_client) = behind("guest", GUEST, "198.51.100.1", || (listener(), tcp()));
        let neighbour = behind("other", "203.0.113.2", "203.0.113.1", tcp);
        shell(&format!(
            "ip address add {SERVICE}/24 dev tills; echo 1 >/proc/sys/net/ipv4/ip_forward
             nft 'add table nat; add chain nat ports {{ type nat hook prerouting priority 0; }}
                  add rule nat ports ip daddr {SERVICE} tcp dport 7000 dnat {GUEST}'"
        ));
        let address = format!("{SERVICE}/24").parse().ok();
        let mut ear = Ear::open(address).unwrap();

        for (ip, answers) in [(SERVICE, 1), (OWN, 0)] {
            let server = udp(ip);
            till.send_to(b"+", (ip, 7000)).unwrap();
            let (_, from) = server.recv_from(&mut [0]).unwrap();
            for _ in 0..2 {
                server.send_to(b"sold", from).unwrap();
                till.recv(&mut [0; 4]).unwrap();
            }
            assert_eq!(ear.listen(address), answers, "UDP to {ip}");
        }
        let own = listener();
        for (what, client, server, ip, answers) in [
            ("a guest", to_guest, &guest, GUEST, 2),
            ("a container's port", to_container, &guest, SERVICE, 2),
            ("the machine itself", to_own, &own, OWN, 0),
            ("a guest's own errand", guests_client, &tills_server, TILL, 0),
            ("two containers", neighbour, &guest, GUEST, 0),
        ] {
            let _open = talk(client, server, ip);
            assert_eq!(ear.listen(address), answers, "{what}");
        }
    }

    #[test]
    fn an_answer_to_a_till_that_has_gone_does_not_count() {
        let end = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7000);
        let ends = Ends { protocol: TCP, near: end, far: end };
        let asks = Packet {
            ends,
            is_outgoing: false,
            data_bytes: 1,
            flags: ACK,
            sequence: 0,
            acknowledged: u32::MAX,
        };
        let answers = Packet { is_outgoing: true, sequence: u32::MAX, ..asks };
        let takes = Packet { data_bytes: 0, acknowledged: 0, ..asks };
        for (last, counts) in
            [(takes, true), (asks, false), (Packet { flags: RST | ACK, ..takes }, false)]
        {
            let mut flows = Flows::default();
            let counted = [asks, answers, last].map(|it| flows.follow(it, Instant::now()));
            assert_eq!(counted, [false, false, counts], "{last:?}");
        }
    }
}
