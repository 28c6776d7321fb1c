//! The address at which clients find the service.
//!
//! Whether another machine has it is asked by ARP, which no firewall drops. `arping` takes a whole second
//! for that, which a move cannot spare.
//!
//! Each question is sent from no address, as is usual for a probe, and also from the machine's own, since
//! a switch that inspects ARP may drop the first kind. A router with local proxy ARP answers the second
//! kind for any address, so such an answer counts only from a card that has been heard to run the service,
//! or if the address then answers a ping too.

use std::fmt;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::str::FromStr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use neli::consts::nl::NlmF;
use neli::consts::rtnl::{Ifa, RtAddrFamily, RtScope, Rtm};
use neli::consts::socket::NlFamily;
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::rtnl::{Ifaddrmsg, IfaddrmsgBuilder, RtattrBuilder};
use neli::utils::Groups;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{InterfaceFlags, if_nametoindex};
use socket2::{Domain, Protocol, Socket, Type};
use twinvol_service::runner::{Probe, SELLERS_PROBE_INTERVAL};

use crate::arp::{self, ARP, Card, Frame, Message, Standing};
use crate::peers_card;

/// A probe asks this many times, and waits this long for each answer.
const QUESTIONS: u32 = 3;
const ANSWER_TIME: Duration = Duration::from_millis(60);
const SILENCE_HOLDS: Duration = Duration::from_secs(1);
const LONGEST_FRAME: usize = 64;
/// ICMP's type, code, checksum, identifier and number.
const ECHO_REQUEST: [u8; 8] = [8, 0, 0xf7, 0xfe, 0, 0, 0, 1];
const ECHO_REPLY: [u8; 8] = [0, 0, 0xff, 0xfe, 0, 0, 0, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    ip: Ipv4Addr,
    prefix: u32,
}

/// When a probe ended that nobody had answered.
pub(crate) struct Silence(Instant);

/// Hears the questions of another seller.
pub(crate) struct Rival {
    socket: Socket,
    ip: Ipv4Addr,
    heard: Option<(Standing, Instant)>,
    reserved_at: Option<Instant>,
}

impl Rival {
    pub(crate) fn standing(&self) -> Option<Standing> {
        let (standing, at) = self.heard?;
        (at.elapsed() < SELLERS_PROBE_INTERVAL).then_some(standing)
    }

    pub(crate) fn reserves(&self) -> bool {
        self.reserved_at.is_some_and(|at| at.elapsed() < SELLERS_PROBE_INTERVAL)
    }

    /// Does not wait.
    pub(crate) fn listen(&mut self) {
        let (began, mut bytes) = (Instant::now(), [0; LONGEST_FRAME]);
        while began.elapsed() < ANSWER_TIME
            && let Ok(length) = self.socket.read(&mut bytes)
        {
            let frame = Frame::parse(&bytes[..length]).filter(|it| it.target == self.ip);
            let told = frame.and_then(|it| Some((it.card, it.message?)));
            let Some((card, message)) = told.filter(|it| is_foreign(it.0)) else { continue };
            peers_card::set(card);
            match message {
                Message::Sells(standing) => self.heard = Some((standing, began)),
                Message::Reserves => self.reserved_at = Some(began),
                Message::Holds => {}
            }
        }
    }
}

/// Another card of this machine's may be on the same network, and answer for it.
fn is_foreign(card: Card) -> bool {
    getifaddrs().is_ok_and(|cards| {
        cards.filter_map(|it| it.address?.as_link_addr()?.addr()).all(|it| it != card)
    })
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Address, Self::Err> {
        let parse = || {
            let (ip, prefix) = text.split_once('/')?;
            let prefix = prefix.parse().ok().filter(|it| (1..=30).contains(it))?;
            Some(Address { ip: ip.parse().ok()?, prefix })
        };
        let address =
            parse().ok_or("write an IPv4 address with its network's prefix, like 192.0.2.10/24")?;
        let (ip, hosts) = (address.ip, u32::MAX >> address.prefix);
        if [0, hosts].contains(&(ip.to_bits() & hosts)) || ip.is_loopback() || ip.is_multicast() {
            return Err("no machine on a network can have that address");
        }
        Ok(address)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.ip, self.prefix)
    }
}

fn own_addresses() -> impl Iterator<Item = (String, Ipv4Addr)> {
    let ip = |it: InterfaceAddress| {
        // An address with a label, such as eth0:1, is listed under that.
        let interface = it.interface_name.split(':').next()?.to_owned();
        Some((interface, it.address?.as_sockaddr_in()?.ip()))
    };
    getifaddrs().into_iter().flatten().filter_map(ip)
}

impl Address {
    pub(crate) fn ip(self) -> Ipv4Addr {
        self.ip
    }

    fn is_near(self, ip: Ipv4Addr) -> bool {
        (ip.to_bits() ^ self.ip.to_bits()).leading_zeros() >= self.prefix
    }

    pub(crate) fn is_ours(self) -> bool {
        own_addresses().any(|(_, ip)| ip == self.ip)
    }

    /// The one that has an address in the same network.
    pub(crate) fn interface(self) -> Result<String> {
        own_addresses().find(|(_, ip)| self.is_near(*ip)).map(|(name, _)| name).with_context(|| {
            format!("this machine has no address of its own in the network of {self}; give it one")
        })
    }

    pub(crate) fn check_label(self) -> Result<()> {
        let Ok(label) = self.interface() else { return Ok(()) };
        ensure!(
            if_nametoindex(label.as_str()).is_ok(),
            "an address has the label {label}, which does not name its interface; use one like eth0:1"
        );
        Ok(())
    }

    pub(crate) fn probe(self) -> Probe {
        self.probe_telling(None)
    }

    pub(crate) fn rival(self) -> Result<Rival> {
        let (socket, _) = self.open()?;
        socket.set_nonblocking(true)?;
        Ok(Rival { socket, ip: self.ip, heard: None, reserved_at: None })
    }

    pub(crate) fn reserve(self) {
        if let Ok((socket, card)) = self.open() {
            let _the_cable_may_be_out = self.ask(&socket, card, Some(Message::Reserves));
        }
    }

    pub(crate) fn probe_telling(self, message: Option<Message>) -> Probe {
        let probe = || {
            let (mut socket, card) = self.open()?;
            socket.set_read_timeout(Some(ANSWER_TIME))?;
            for _ in 0..QUESTIONS {
                self.ask(&socket, card, message)?;
                let (asked, mut bytes) = (Instant::now(), [0; LONGEST_FRAME]);
                while asked.elapsed() < ANSWER_TIME {
                    let frame =
                        socket.read(&mut bytes).ok().and_then(|it| Frame::parse(&bytes[..it]));
                    if frame.is_some_and(|it| self.is_claimed_by(&it)) {
                        return Ok(Probe::Answers);
                    }
                }
            }
            anyhow::Ok(Probe::Silent)
        };
        probe().unwrap_or(Probe::NoNetwork)
    }

    fn is_claimed_by(self, frame: &Frame) -> bool {
        let may_be_a_proxys =
            frame.is_reply && !frame.target.is_unspecified() && frame.target != self.ip;
        frame.sender == self.ip
            && is_foreign(frame.card)
            && (!may_be_a_proxys || peers_card::get() == Some(frame.card) || self.answers_ping())
    }

    /// A router only passes that on. This machine would answer its own, and may take the address meanwhile.
    fn answers_ping(self) -> bool {
        let ping = || {
            let mut socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::ICMPV4))?;
            socket.connect(&SocketAddrV4::new(self.ip, 0).into())?;
            socket.set_read_timeout(Some(ANSWER_TIME))?;
            socket.send(&ECHO_REQUEST)?;
            let mut bytes = [0; LONGEST_FRAME];
            let length = socket.read(&mut bytes)?;
            std::io::Result::Ok(bytes[..length].ends_with(&ECHO_REPLY))
        };
        !self.is_ours() && ping().unwrap_or(false) && !self.is_ours()
    }

    fn ask(self, socket: &Socket, card: Card, message: Option<Message>) -> Result<()> {
        let own = own_addresses().map(|(_, ip)| ip).find(|&it| self.is_near(it) && it != self.ip);
        for sender in [Ipv4Addr::UNSPECIFIED].into_iter().chain(own) {
            socket.send(&arp::question(card, sender, self.ip, message))?;
        }
        Ok(())
    }

    /// For [`Self::hold`], which then need not wait for answers that will not come.
    pub(crate) fn probe_ahead(self) -> JoinHandle<Result<Option<Silence>>> {
        thread::spawn(move || self.check_free())
    }

    fn check_free(self) -> Result<Option<Silence>> {
        let probe = self.probe();
        ensure!(probe != Probe::Answers, "another machine has the address {}", self.ip);
        Ok((probe == Probe::Silent).then(|| Silence(Instant::now())))
    }

    /// For a start, which fails if another machine has it.
    pub(crate) fn hold(self, silence: Option<Silence>) -> Result<()> {
        if !self.is_ours() && silence.is_none_or(|Silence(at)| at.elapsed() >= SILENCE_HOLDS) {
            self.check_free()?;
        }
        self.keep()
    }

    /// Takes it, unless this machine has it, and tells the network where it is. A network manager may remove
    /// it at any time, and so a seller does this again and again. It does not ask first: a rival that has
    /// taken over meanwhile must hear this seller, which may be the one with the sales.
    pub(crate) fn keep(self) -> Result<()> {
        if !self.is_ours() {
            let interface = self.interface()?;
            self.change(Rtm::Newaddr, NlmF::CREATE, &interface)
                .with_context(|| format!("cannot give {interface} the address {self}"))?;
        }
        if let Ok((socket, card)) = self.open() {
            let announcement = arp::question(card, self.ip, self.ip, None);
            let _the_cable_may_be_out = socket.send(&announcement);
        }
        Ok(())
    }

    pub(crate) fn let_go(self) -> Result<()> {
        own_addresses().filter(|(_, ip)| *ip == self.ip).try_for_each(|(interface, _)| {
            self.change(Rtm::Deladdr, NlmF::empty(), &interface)
                .with_context(|| format!("cannot take the address {self} from {interface}"))
        })
    }

    fn change(self, kind: Rtm, flags: NlmF, interface: &str) -> Result<()> {
        let attribute =
            |name| RtattrBuilder::default().rta_type(name).rta_payload(self.ip.octets()).build();
        let message = IfaddrmsgBuilder::default()
            .ifa_family(RtAddrFamily::Inet)
            .ifa_prefixlen(self.prefix.try_into()?)
            .ifa_scope(RtScope::Universe)
            .ifa_index(if_nametoindex(interface)?)
            .rtattrs([attribute(Ifa::Local)?, attribute(Ifa::Address)?].into_iter().collect())
            .build()?;
        let (router, _) = NlRouter::connect(NlFamily::Route, None, Groups::empty())?;
        router
            .send::<_, _, Rtm, Ifaddrmsg>(kind, flags | NlmF::ACK, NlPayload::Payload(message))?
            .try_for_each(|answer| answer.map(drop).map_err(|error| anyhow!("{error}")))
    }

    /// A socket on its network, and this machine's hardware address there.
    fn open(self) -> Result<(Socket, Card)> {
        let name = self.interface()?;
        let link = getifaddrs()?
            .filter(|it| {
                it.interface_name == name && it.flags.contains(InterfaceFlags::IFF_RUNNING)
            })
            .find_map(|it| it.address?.as_link_addr().copied())
            .context("the interface is down")?;
        let own = link.addr().context("the interface has no hardware address")?;
        let protocol = i32::from(u16::from_ne_bytes([ARP[0], ARP[1]]));
        let socket = Socket::new(Domain::PACKET, Type::RAW, Some(protocol.into()))?;
        nix::sys::socket::bind(socket.as_raw_fd(), &link)?;
        Ok((socket, own))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;

    use nix::sched::{CloneFlags, unshare};

    use super::*;

    const ADDRESS: Address = Address { ip: Ipv4Addr::new(192, 0, 2, 10), prefix: 24 };
    const STANDING: Standing = Standing { seniority: Duration::from_secs(61), is_starting: true };

    fn shell(script: &str) {
        crate::tool::run("sh", ["-ec", script]).unwrap();
    }

    /// Puts this thread on a network of its own, and the seller's thread at the other end of its cable.
    /// The seller drops pings, and ARP frames from 0.0.0.0. It lasts until the returned sender is dropped.
    fn beside_a_seller(seller: fn()) -> mpsc::Sender<()> {
        const FILTER: &str = "nft 'add table arp switch; \
            add chain arp switch frames { type filter hook input priority 0; }; \
            add rule arp switch frames arp saddr ip 0.0.0.0 drop; \
            add table ip firewall; add chain ip firewall pings { type filter hook input priority 0; }; \
            add rule ip firewall pings icmp type echo-request drop'";
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        let standby = rustix::thread::gettid().as_raw_nonzero();
        let ((ready, is_ready), (stays, leaves)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            shell(&format!(
                "ip link add eth0 up type veth peer eth0 netns {standby}; {FILTER}
                 ip address add 192.0.2.1/24 dev eth0; ip address add {ADDRESS} dev eth0"
            ));
            ready.send(()).unwrap();
            while leaves.recv_timeout(ANSWER_TIME) == Err(mpsc::RecvTimeoutError::Timeout) {
                seller();
            }
        });
        is_ready.recv().unwrap();
        shell("ip address add 192.0.2.2/24 dev eth0; ip link set eth0 up");
        assert!(comes_true(|| ADDRESS.open().is_ok()), "the cable has no link");
        stays
    }

    fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
        (0..100).any(|_| {
            thread::sleep(ANSWER_TIME);
            condition()
        })
    }

    /// Once it has been heard to sell, it sends nothing unasked, so there is nothing to overhear.
    #[test]
    fn a_seller_is_heard_where_frames_from_no_address_are_dropped() {
        let _seller = beside_a_seller(|| {
            if peers_card::get().is_none() {
                ADDRESS.probe_telling(Some(Message::Sells(STANDING)));
            }
        });
        let mut rival = ADDRESS.rival().unwrap();
        assert!(comes_true(|| {
            rival.listen();
            rival.standing().is_some()
        }));
        assert!(comes_true(|| ADDRESS.probe() == Probe::Answers));
        assert_eq!("192.0.2.11/24".parse::<Address>().unwrap().probe(), Probe::Silent);
    }

    /// U70. Its runner sends nothing.
    #[test]
    fn a_seller_that_was_never_heard_is_found_by_a_ping_where_frames_from_no_address_are_dropped() {
        let _seller = beside_a_seller(|| shell("nft flush ruleset ip"));
        assert!(comes_true(|| ADDRESS.probe() == Probe::Answers));
        assert_eq!(peers_card::get(), None);
    }

    /// The seller's runner has fallen silent by the time that this one restarts.
    #[test]
    fn a_runner_that_restarts_still_hears_the_seller_where_frames_from_no_address_are_dropped() {
        static HAS_BEEN_HEARD: AtomicBool = AtomicBool::new(false);
        let _seller = beside_a_seller(|| {
            if !HAS_BEEN_HEARD.load(Relaxed) {
                ADDRESS.probe_telling(Message::of_seller(None));
            }
        });
        let folder = tempfile::tempdir().unwrap();
        let [kept, lost] = ["kept", "lost"].map(|it| folder.path().join(it));
        peers_card::keep_in(kept.clone());
        let mut rival = ADDRESS.rival().unwrap();
        assert!(comes_true(|| {
            rival.listen();
            peers_card::read(&kept).is_some()
        }));
        assert_eq!(rival.standing(), None);
        HAS_BEEN_HEARD.store(true, Relaxed);
        // The first keeper goes on with its own file.
        let copy = folder.path().join("copy");
        std::fs::copy(kept, &copy).unwrap();
        peers_card::keep_in(lost);
        assert_eq!(ADDRESS.probe(), Probe::Silent);
        peers_card::keep_in(copy);
        assert!(comes_true(|| ADDRESS.probe() == Probe::Answers));
    }

    /// U70. The machine at the other end is a router with local proxy ARP, and nobody has the address.
    #[test]
    fn a_router_that_answers_for_every_address_does_not_keep_the_service_from_one() {
        let _router = beside_a_seller(|| {
            shell(
                "nft flush ruleset ip; cd /proc/sys/net/ipv4; echo 0 >neigh/eth0/proxy_delay
                 echo 1 >conf/eth0/forwarding; echo 1 >conf/eth0/proxy_arp_pvlan",
            );
        });
        let free = "192.0.2.11/24".parse::<Address>().unwrap();
        assert!(comes_true(|| {
            std::net::UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"", (free.ip, 9)).unwrap();
            crate::tool::run("ip", ["neighbour"]).unwrap().contains("lladdr")
        }));
        assert_eq!(free.probe(), Probe::Silent);
        free.hold(None).unwrap();
    }

    /// Q70.
    #[test]
    fn a_seller_takes_its_address_back_from_a_rival_and_a_start_does_not() {
        let _rival = beside_a_seller(|| _ = ADDRESS.probe_telling(Some(Message::Sells(STANDING))));
        let mut rival = ADDRESS.rival().unwrap();
        assert!(comes_true(|| {
            rival.listen();
            rival.standing().is_some()
        }));
        assert!(ADDRESS.hold(None).is_err() && !ADDRESS.is_ours());
        ADDRESS.keep().unwrap();
        assert!(ADDRESS.is_ours());
    }

    #[test]
    fn only_a_sellers_question_for_this_address_tells_a_seniority() {
        let _seller = beside_a_seller(|| _ = ADDRESS.probe_telling(Some(Message::Sells(STANDING))));
        let mut other = "192.0.2.11/24".parse::<Address>().unwrap().rival().unwrap();
        let mut rival = ADDRESS.rival().unwrap();
        assert!(comes_true(|| {
            rival.listen();
            rival.standing() == Some(STANDING)
        }));
        other.listen();
        assert_eq!(other.standing(), None);
    }

    #[test]
    fn only_a_hosts_address_with_its_prefix_is_taken() {
        assert_eq!("192.0.2.10/24".parse::<Address>().unwrap().to_string(), "192.0.2.10/24");
        for bad in
            ["192.0.2.10", "192.0.2.10/32", "192.0.2.0/24", "192.0.2.255/24", "2001:db8::1/64"]
        {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
