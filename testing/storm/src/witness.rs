//! A record of a machine's own stalls, made by probes that owe nothing to the node.
//!
//! A pair that was not cut may still go alone, because its machine or network stood still. This
//! tells that from a node that gave up for no reason.

use std::fs::File;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use twinvol_rig::join;

use crate::acknowledgements::Acknowledgements;
use crate::clock::Clock;

const PACKET_PAUSE: Duration = Duration::from_millis(10);
const SYNC_PAUSE: Duration = Duration::from_millis(50);
/// Half of a node's shortest patience.
const LEAST_STALL_SECONDS: f64 = 0.015;
/// Of each probe.
const LONGEST_KEPT: usize = 200;
/// The two nodes learn of a split within this time of each other.
const NEAR_SECONDS: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Probe {
    /// A thread that was due to run did not.
    Scheduler,
    /// One block was written and synced.
    Disk,
    /// Nothing came from the other machine, although a packet was due.
    Silence,
    /// A packet went to the other machine, and word of it came back.
    RoundTrip,
    /// The kernel had sent data by TCP, and got no acknowledgement. A network may hold up one flow alone.
    Unacknowledged,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub probe: Probe,
    pub span: Range<f64>,
    /// Of the link, if it concerns only one.
    pub port: Option<u16>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub stalls: Vec<Stall>,
    pub median_round_trip: f64,
    /// How far the other machine's clock is ahead of this one's.
    pub peer_ahead_seconds: f64,
    pub packets_received: u32,
    pub packets_lost: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Packet {
    number: u32,
    sent: f64,
    /// Of the last packet that the sender got: its arrival less its departure, each by its own clock.
    way_there: Option<f64>,
}

pub(crate) struct Witness {
    socket: UdpSocket,
    file: File,
    /// Of the links that are never cut.
    pub link_ports: Vec<u16>,
    way_here: Mutex<Option<f64>>,
}

impl Probe {
    pub(crate) const ALL: [Probe; 5] =
        [Probe::Scheduler, Probe::Disk, Probe::Silence, Probe::RoundTrip, Probe::Unacknowledged];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Probe::Scheduler => "scheduler",
            Probe::Disk => "disk",
            Probe::Silence => "silence",
            Probe::RoundTrip => "round trip",
            Probe::Unacknowledged => "unacknowledged TCP",
        }
    }

    fn took(self, span: Range<f64>) -> Option<Stall> {
        Some(Stall { probe: self, span, port: None })
            .filter(|it| it.seconds() >= LEAST_STALL_SECONDS)
    }
}

impl Stall {
    pub(crate) fn seconds(&self) -> f64 {
        self.span.end - self.span.start
    }
}

impl Testimony {
    /// What concerns the link at `port`: the longest stalls, and those just before one of the `moments`.
    pub(crate) fn about(&self, port: u16, moments: impl Iterator<Item = f64> + Clone) -> Testimony {
        let mut seen = [0; Probe::ALL.len()];
        let stalls = self.stalls.iter().filter(|it| it.port.is_none_or(|its| its == port));
        let kept = stalls.filter(|Stall { probe, span, .. }| {
            seen[*probe as usize] += 1;
            seen[*probe as usize] <= LONGEST_KEPT
                || moments.clone().any(|it| (span.start..span.end + NEAR_SECONDS).contains(&it))
        });
        Testimony { stalls: kept.cloned().collect(), ..*self }
    }
}

impl Witness {
    /// Its packets use the UDP `port` on both machines, and its syncs a nameless file in `dir`.
    pub(crate) fn new(peer_host: &str, port: u16, dir: &Path) -> Result<Witness> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot use UDP port {port}"))?;
        socket.connect((peer_host, port)).with_context(|| format!("cannot reach {peer_host}"))?;
        socket.set_read_timeout(Some(Duration::from_secs(1)))?;
        let file = tempfile::tempfile_in(dir)?;
        Ok(Witness { socket, file, link_ports: Vec::new(), way_here: Mutex::new(None) })
    }

    pub(crate) fn watch(&self, clock: Clock, span: &Range<f64>) -> Result<Testimony> {
        clock.sleep_until(span.start);
        let (mut testimony, scheduler, disk) = thread::scope(|scope| {
            let sending = scope.spawn(|| self.send(clock, span.end));
            let syncing = scope.spawn(|| self.sync(clock, span.end));
            (self.receive(clock, span.end), join(sending), join(syncing))
        });
        testimony.stalls.extend(scheduler?.into_iter().chain(disk?));
        testimony.stalls.sort_by(|one, other| other.seconds().total_cmp(&one.seconds()));
        Ok(testimony)
    }

    fn send(&self, clock: Clock, end: f64) -> Result<Vec<Stall>> {
        let (mut stalls, mut due) = (Vec::new(), clock.now());
        let mut acknowledgements = Some(&self.link_ports[..])
            .filter(|it| !it.is_empty())
            .map(Acknowledgements::new)
            .transpose()?;
        for number in (0..).take_while(|_| clock.now() < end) {
            let way_there = *self.way_here.lock().unwrap_or_else(PoisonError::into_inner);
            let sent = clock.now();
            stalls.extend(Probe::Scheduler.took(due..sent));
            // It began and ended between two looks.
            let half = PACKET_PAUSE.as_secs_f64() / 2.0;
            for (port, span) in acknowledgements.iter_mut().flat_map(|it| it.look(sent)) {
                let stall = Probe::Unacknowledged.took(span.start - half..span.end + half);
                stalls.extend(stall.map(|it| Stall { port: Some(port), ..it }));
            }
            let packet = postcard::to_stdvec(&Packet { number, sent, way_there });
            let _the_peer_counts_it_as_lost = self.socket.send(&packet.unwrap_or_default());
            due = sent + PACKET_PAUSE.as_secs_f64();
            clock.sleep_until(due);
        }
        Ok(stalls)
    }

    fn receive(&self, clock: Clock, end: f64) -> Testimony {
        let (mut testimony, mut bytes) = (Testimony::default(), [0; 64]);
        let (mut due, mut sent_count, mut trips) = (f64::INFINITY, 0, Vec::new());
        while clock.now() < end {
            let Ok(length) = self.socket.recv(&mut bytes) else { continue };
            let Ok(packet) = postcard::from_bytes::<Packet>(&bytes[..length]) else { continue };
            let now = clock.now();
            let way_here = now - packet.sent;
            *self.way_here.lock().unwrap_or_else(PoisonError::into_inner) = Some(way_here);
            testimony.stalls.extend(Probe::Silence.took(due..now));
            if let Some(way_there) = packet.way_there {
                let trip = way_there + way_here;
                testimony.stalls.extend(Probe::RoundTrip.took(now - trip..now));
                trips.push((trip, (way_there - way_here) / 2.0));
            }
            due = now + PACKET_PAUSE.as_secs_f64();
            testimony.packets_received += 1;
            sent_count = sent_count.max(packet.number + 1);
        }
        testimony.stalls.extend(Probe::Silence.took(due..end - 1.0));
        // All the packets that one stall holds up tell of it, and the first tells the most.
        testimony.stalls.dedup_by(|next, kept| {
            let is_same = next.probe == kept.probe && next.span.start < kept.span.end;
            if is_same && next.seconds() > kept.seconds() {
                std::mem::swap(next, kept);
            }
            is_same
        });
        testimony.packets_lost = sent_count.saturating_sub(testimony.packets_received);
        trips.sort_by(|one, other| one.0.total_cmp(&other.0));
        (testimony.median_round_trip, testimony.peer_ahead_seconds) =
            trips.get(trips.len() / 2).copied().unwrap_or((f64::NAN, 0.0));
        testimony
    }

    fn sync(&self, clock: Clock, end: f64) -> Result<Vec<Stall>> {
        let mut stalls = Vec::new();
        while clock.now() < end {
            let start = clock.now();
            let written = self.file.write_all_at(&[1; 4096], 0);
            written.and_then(|()| self.file.sync_data()).context("the disk's probe failed")?;
            stalls.extend(Probe::Disk.took(start..clock.now()));
            thread::sleep(SYNC_PAUSE);
        }
        Ok(stalls)
    }
}
