//! The address at which clients find the service.
//!
//! Whether another machine has it is asked by ARP, which no firewall drops. `arping` takes a whole second
//! for that, which a move cannot spare.
//!
//! A seller's question has its seniority where the frame's padding would be. Without their link, two
//! sellers have no other way to learn which is the later. Between two runs, it reserves the address there.

use std::fmt;
use std::io::Read;
use std::net::Ipv4Addr;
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
use socket2::{Domain, Socket, Type};
use twinvol_service::runner::{Probe, SELLERS_PROBE_INTERVAL};

/// A probe asks this many times, and waits this long for each answer.
const QUESTIONS: u32 = 3;
const ANSWER_TIME: Duration = Duration::from_millis(60);
const SILENCE_HOLDS: Duration = Duration::from_secs(1);

/// The type of frame, and then that it maps IPv4 addresses to Ethernet's.
const ARP: [u8; 8] = [8, 6, 0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const FRAME_BYTES: usize = 42;
/// It is followed by the milliseconds, as a big-endian `u64`, and by 1 if that seller is still starting.
const SENIORITY: [u8; 8] = *b"twinvol1";
const RESERVED: [u8; 8] = *b"twinvolR";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    ip: Ipv4Addr,
    prefix: u32,
}

/// When a probe ended that nobody had answered.
pub(crate) struct Silence(Instant);

/// What a seller says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Standing {
    pub(crate) seniority: Duration,
    pub(crate) is_starting: bool,
}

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
        let (began, mut frame) = (Instant::now(), [0; 64]);
        while began.elapsed() < ANSWER_TIME
            && let Ok(bytes) = self.socket.read(&mut frame)
        {
            let told = standing_in(&frame[..bytes], self.ip).filter(|_| is_foreign(&frame));
            self.heard = told.map(|it| (it, began)).or(self.heard);
            if marked(&frame[..bytes], self.ip, RESERVED).is_some() && is_foreign(&frame) {
                self.reserved_at = Some(began);
            }
        }
    }
}

fn padding(standing: Standing) -> Vec<u8> {
    let millis = u64::try_from(standing.seniority.as_millis()).unwrap_or(u64::MAX);
    [&SENIORITY[..], &millis.to_be_bytes(), &[standing.is_starting.into()]].concat()
}

/// What follows `mark` in a question for `ip`.
fn marked(frame: &[u8], ip: Ipv4Addr, mark: [u8; 8]) -> Option<&[u8]> {
    let (question, padding) = frame.split_at_checked(FRAME_BYTES)?;
    padding.strip_prefix(&mark).filter(|_| question.ends_with(&ip.octets()))
}

fn standing_in(frame: &[u8], ip: Ipv4Addr) -> Option<Standing> {
    let (millis, rest) = marked(frame, ip, SENIORITY)?.split_first_chunk()?;
    let seniority = Duration::from_millis(u64::from_be_bytes(*millis));
    Some(Standing { seniority, is_starting: rest.starts_with(&[1]) })
}

/// Another card of this machine's may be on the same network, and answer for it.
fn is_foreign(frame: &[u8]) -> bool {
    getifaddrs().is_ok_and(|cards| {
        cards.filter_map(|it| it.address?.as_link_addr()?.addr()).all(|it| frame[22..28] != it)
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
    pub(crate) fn is_ours(self) -> bool {
        own_addresses().any(|(_, ip)| ip == self.ip)
    }

    /// The one that has an address in the same network.
    pub(crate) fn interface(self) -> Result<String> {
        let is_near =
            |ip: Ipv4Addr| (ip.to_bits() ^ self.ip.to_bits()).leading_zeros() >= self.prefix;
        own_addresses().find(|(_, ip)| is_near(*ip)).map(|(name, _)| name).with_context(|| {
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
        let (socket, _) = self.request_from(Ipv4Addr::UNSPECIFIED)?;
        socket.set_nonblocking(true)?;
        Ok(Rival { socket, ip: self.ip, heard: None, reserved_at: None })
    }

    pub(crate) fn reserve(self) {
        if let Ok((socket, question)) = self.request_from(Ipv4Addr::UNSPECIFIED) {
            let _the_cable_may_be_out = socket.send(&[&question[..], &RESERVED].concat());
        }
    }

    pub(crate) fn probe_telling(self, standing: Option<Standing>) -> Probe {
        let ask = || {
            let (mut socket, mut question) = self.request_from(Ipv4Addr::UNSPECIFIED)?;
            question.extend(standing.into_iter().flat_map(padding));
            socket.set_read_timeout(Some(ANSWER_TIME))?;
            for _ in 0..QUESTIONS {
                socket.send(&question)?;
                let (asked, mut frame) = (Instant::now(), [0; FRAME_BYTES]);
                while asked.elapsed() < ANSWER_TIME {
                    let is_whole = socket.read(&mut frame).is_ok_and(|bytes| bytes == FRAME_BYTES);
                    let has_it = frame[12..20] == ARP && frame[28..32] == self.ip.octets();
                    if is_whole && has_it && is_foreign(&frame) {
                        return Ok(Probe::Answers);
                    }
                }
            }
            anyhow::Ok(Probe::Silent)
        };
        ask().unwrap_or(Probe::NoNetwork)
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

    /// Takes it, unless this machine has it, and tells the network where it is. A network manager may
    /// remove it at any time, and so this is done again and again.
    pub(crate) fn hold(self, silence: Option<Silence>) -> Result<()> {
        if !self.is_ours() {
            let interface = self.interface()?;
            if silence.is_none_or(|Silence(at)| at.elapsed() >= SILENCE_HOLDS) {
                self.check_free()?;
            }
            self.change(Rtm::Newaddr, NlmF::CREATE, &interface)
                .with_context(|| format!("cannot give {interface} the address {self}"))?;
        }
        if let Ok((socket, announcement)) = self.request_from(self.ip) {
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

    /// A socket on its network, and a frame that asks everybody there for it.
    fn request_from(self, sender: Ipv4Addr) -> Result<(Socket, Vec<u8>)> {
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
        let (everybody, unknown, sender, target) =
            ([255; 6], [0; 6], sender.octets(), self.ip.octets());
        let parts: [&[u8]; 8] =
            [&everybody, &own, &ARP, &REQUEST, &own, &sender, &unknown, &target];
        Ok((socket, parts.concat()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sellers_question_for_this_address_tells_a_seniority() {
        let (ip, time) = (Ipv4Addr::new(192, 0, 2, 10), Duration::from_millis(61_500));
        let frame = |padding: &[u8]| [&[0; 38][..], &ip.octets(), padding, &[0; 2]].concat();
        let standing = Standing { seniority: time, is_starting: true };
        let told = frame(&padding(standing));
        assert_eq!(standing_in(&told, ip), Some(standing));
        assert_eq!(standing_in(&told, Ipv4Addr::new(192, 0, 2, 11)), None);
        assert_eq!(standing_in(&told[..57], ip), None);
        assert_eq!(standing_in(&frame(&[0; 16]), ip), None);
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
