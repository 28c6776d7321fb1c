//! A node stands still with writes in flight, and its peer's clients rewrite those blocks. The
//! old writes must never land on top of the new ones.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use twinvol_rig::nbd::{Client, Error, Request, Stream};
use twinvol_rig::{Builder, Node, PATIENCE, Pair, RaiseOnDrop, Side};

use crate::support::*;

/// What each connection sends: little enough to fit in the socket of a node that reads nothing.
const EACH: u64 = 25;
/// The peer's clients rewrite these.
const CONTESTED: Range<u64> = 0..3 * EACH;
const ALL: Range<u64> = 0..4 * EACH;

#[derive(Clone, Copy)]
enum Tills {
    GiveUp,
    KeepWaiting,
}

/// Four connections to the node that stands still, and what they have sent.
struct Stale {
    clients: Vec<Client>,
    sent: Record,
}

impl Stale {
    fn connect(victim: &Node) -> Stale {
        let sent = Record::written(victim, ALL);
        Stale { clients: (0..4).map(|_| victim.client()).collect(), sent }
    }

    fn send(&mut self, connections: Range<usize>) {
        for n in connections {
            let first = n as u64 * EACH;
            self.sent.send(&mut self.clients[n], first..first + EACH).unwrap();
        }
    }

    /// The peer rewrites the contested blocks, and then `wake` lets the victim go on.
    #[track_caller]
    fn overtake(mut self, pair: &Pair, victim: Side, tills: Tills, wake: impl FnOnce()) {
        if let Tills::GiveUp = tills {
            for mut client in self.clients.drain(..) {
                client.set_timeout(Duration::from_millis(100)).unwrap();
                let _ = self.sent.receive(&mut client, EACH.try_into().unwrap());
            }
        }
        let newer = Record::written(pair.node(victim.other()), CONTESTED);
        wake();
        for client in &mut self.clients {
            let outcome = self.sent.receive(client, EACH.try_into().unwrap());
            assert!(matches!(outcome, Ok(()) | Err(Error::Failed(_))), "no reply: {outcome:?}");
        }
        let (mut record, victim) = (self.sent, pair.node(victim));
        record.add(newer);
        victim.wait_until("the closed connections are gone", PATIENCE, |status| {
            status["clients"] == self.clients.len()
        });
        pair.assert_level(&record);

        // What is sent after the wake is not late.
        let mut client = self.clients.pop().unwrap_or_else(|| victim.client());
        record.try_write(&mut client, ALL).unwrap();
        pair.assert_level(&record);
        assert!(divergence_copies(victim).is_empty());
    }
}

/// An impatient node may leave, and must get the same writes right.
#[track_caller]
fn assert_separations(pair: &Pair, count: u64) {
    if !twinvol_rig::is_twin() {
        assert_eq!(pair.a.count("separations_total"), count);
    }
}

/// For writes that cannot be answered yet. Requests are read in order, so a later one's reply tells.
fn wait_until_taken(client: &mut Client) {
    client.read(ALL.end * BLOCK, 4096).unwrap();
}

fn unread_through_a_pause(depot: Builder, tills: Tills) {
    let pair = depot.start();
    for side in Side::BOTH {
        let victim = pair.node(side);
        let mut stale = Stale::connect(victim);
        assert!(victim.pause());
        stale.send(0..4);
        stale.overtake(&pair, side, tills, || victim.resume());
    }
}

#[test]
fn writes_abandoned_in_the_socket_of_a_paused_node_do_not_land_late() {
    unread_through_a_pause(depot(), Tills::GiveUp);
    unread_through_a_pause(depot().nbd_over_tcp(), Tills::GiveUp);
}

#[test]
fn writes_that_wait_in_the_socket_of_a_paused_node_do_not_land_late() {
    unread_through_a_pause(depot(), Tills::KeepWaiting);
    unread_through_a_pause(depot().nbd_over_tcp(), Tills::KeepWaiting);
}

#[test]
fn writes_abandoned_in_a_pause_too_short_to_separate_do_not_land_late() {
    let pair = depot().config(NEVER_GIVE_UP).start();
    for side in Side::BOTH.into_iter().cycle().take(40) {
        let (victim, mut successor) = (pair.node(side), pair.node(side.other()).client());
        let mut stale = Stale::connect(victim);
        // The pause finds these anywhere between the socket and the link.
        stale.send(0..2);
        assert!(victim.pause());
        stale.send(2..4);
        stale.clients.drain(..).for_each(Client::hang_up);

        let mut newer = Record::default();
        newer.send(&mut successor, CONTESTED).unwrap();
        wait_until_taken(&mut successor);
        victim.resume();
        newer.receive(&mut successor, CONTESTED.count()).unwrap();
        victim.wait_until("the closed connections are gone", PATIENCE, |it| it["clients"] == 0);
        stale.sent.add(newer);
        pair.assert_level(&stale.sent);
    }
    assert_separations(&pair, 0);
}

/// More than a socket takes from a client of a node that reads nothing.
const BACKLOG: Range<u64> = 0..8192;
/// The first are in the node's socket, and the others in the client's own kernel.
const REWRITTEN: [u64; 5] = [0, 20, 40, 100, 200];

/// Sends until nothing more is taken, and ends the connection. That end waits behind the data.
fn die_with_a_backlog(mut client: Client, sent: &mut Record, blocks: Range<u64>) {
    client.set_timeout(Duration::from_millis(200)).unwrap();
    assert!(matches!(sent.send(&mut client, blocks), Err(Error::TimedOut)));
    client.hang_up();
}

/// A client of `heir` rewrites some blocks, and then `wake` lets the dead client's node go on.
#[track_caller]
fn rewrite(pair: &Pair, mut heir: Client, mut sent: Record, blocks: &[u64], wake: impl FnOnce()) {
    let mut newer = Record::default();
    newer.send(&mut heir, blocks.iter().copied()).unwrap();
    wake();
    newer.receive(&mut heir, blocks.len()).unwrap();
    heir.disconnect().unwrap();
    for node in pair.nodes() {
        node.wait_until("the closed connections are gone", PATIENCE, |it| it["clients"] == 0);
    }
    sent.add(newer);
    pair.assert_level(&sent);
}

#[test]
fn the_tcp_backlog_of_a_client_that_died_in_a_pause_does_not_land_late() {
    for side in Side::BOTH {
        for heirs in Side::BOTH {
            let pair = depot().nbd_over_tcp().config(NEVER_GIVE_UP).start();
            let (victim, mut sent) = (pair.node(side), Record::default());
            let (client, heir) = (victim.client(), pair.node(heirs).client());
            assert!(victim.pause());
            die_with_a_backlog(client, &mut sent, BACKLOG);
            rewrite(&pair, heir, sent, &REWRITTEN, || victim.resume());
        }
    }
}

#[test]
fn the_tcp_backlog_of_a_client_does_not_land_late_though_its_last_packets_are_lost() {
    for side in Side::BOTH {
        let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP).start();
        let (victim, mut sent) = (pair.node(side), Record::default());
        let (client, mut heir) = (victim.client(), victim.client());
        let nft = |script: &str| _ = twinvol_rig::run(victim.command("nft").arg(script)).ok();
        assert!(victim.pause());
        die_with_a_backlog(client, &mut sent, BACKLOG);
        let mut newer = Record::default();
        newer.send(&mut heir, REWRITTEN).unwrap();
        // Neither its reset gets through, nor its end.
        nft("add table inet loss; \
             add chain inet loss arriving { type filter hook input priority 0; }; \
             add rule inet loss arriving iifname lo tcp flags & (rst | fin) != 0 drop");
        victim.resume();
        newer.receive(&mut heir, REWRITTEN.len()).unwrap();
        // It is the length of the fault. No length may let the old writes through.
        std::thread::sleep(Duration::from_millis(2500));
        nft("delete table inet loss");
        heir.disconnect().unwrap();
        victim.wait_until("the closed connections are gone", PATIENCE, |it| it["clients"] == 0);
        sent.add(newer);
        pair.assert_level(&sent);
    }
}

#[test]
fn a_forwarded_write_is_not_awaited_by_a_client_that_died_behind_a_tcp_backlog() {
    for side in Side::BOTH {
        let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP).start();
        let (victim, mut sent) = (pair.node(side), Record::default());
        let (client, heir) = (victim.client(), pair.node(side.other()).client());
        // Its first writes fill its quota, and wait for the link. So the rest is not read.
        pair.link().cut();
        die_with_a_backlog(client, &mut sent, BACKLOG);
        rewrite(&pair, heir, sent, &[0, 500, 1030, 1100], || pair.link().heal());
    }
}

#[test]
fn the_tcp_backlog_of_a_client_that_died_behind_a_hung_disk_does_not_land_late() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let depot = depot().dir(Side::A, disk.join("node")).nbd_over_tcp();
    let pair = depot.config(NEVER_GIVE_UP).start();
    let (client, heir, mut sent) = (pair.a.client(), pair.a.client(), Record::default());
    let hang = disk.hang();
    die_with_a_backlog(client, &mut sent, BACKLOG);
    rewrite(&pair, heir, sent, &[0, 1030, 1060, 1100], || drop(hang));
}

#[test]
fn a_tcp_backlog_that_is_still_awaited_is_written_though_it_fills_the_quota() {
    let pair = depot().nbd_over_tcp().config(NEVER_GIVE_UP).start();
    for victim in pair.nodes() {
        let (mut client, mut other) = (victim.client(), victim.client());
        let mut sent = Record::default();
        assert!(victim.pause());
        // It goes first, so nearly all of the backlog must wait until its client has been seen.
        let all = Request::Trim { offset: 0, length: (BACKLOG.end * BLOCK).try_into().unwrap() };
        other.halves().0.send(0, all).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| sent.send(&mut client, 0..3000).unwrap());
            std::thread::sleep(Duration::from_millis(200));
            victim.resume();
        });
        assert!(other.halves().1.receive().unwrap().result.is_ok());
        sent.receive(&mut client, 3000).unwrap();
        pair.assert_level(&sent.part(100..3000));
    }
}

#[test]
fn busy_tcp_clients_that_write_the_same_blocks_are_not_closed_by_a_cut() {
    /// Far more than a node would read past a client's quota.
    const WRITES: u64 = 14_000;
    let pair = depot().cuttable().nbd_over_tcp().start();
    let clients = [(); 4].map(|()| pair.a.client());
    pair.link().cut();
    std::thread::scope(|scope| {
        for (mut sender, mut receiver) in clients.map(Client::split) {
            scope.spawn(move || {
                for n in 0..WRITES {
                    let offset = fastrand::u64(BACKLOG) * BLOCK;
                    let write = Request::Write { offset, data: &[7; 4096], fua: false };
                    sender.send(n, write).expect("a live client stays connected");
                }
            });
            scope.spawn(move || {
                for _ in 0..WRITES {
                    let reply = receiver.receive().expect("a live client stays connected");
                    assert!(reply.result.is_ok());
                }
            });
        }
    });
}

/// A leads, as in any new pair. One node is paused, a client sends one write and dies, and another writes that block.
fn die_in_a_pause([victim, heirs, paused]: [Side; 3], die: impl Fn(&Node, Client)) {
    let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP).start();
    // A paused socket takes a small one whole. A leader that wakes needs longer for a large one than for the heir's.
    let data = vec![7; if victim == paused { 4096 } else { 512 << 10 }];
    let (victim, paused) = (pair.node(victim), pair.node(paused));
    let (mut client, mut heir) = (victim.client(), pair.node(heirs).client());
    assert!(paused.pause());
    client.halves().0.send(1, Request::Write { offset: BLOCK, data: &data, fua: false }).unwrap();
    die(victim, client);
    std::thread::sleep(Duration::from_millis(100));
    let mut newer = Record::default();
    newer.send(&mut heir, [1]).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    paused.resume();
    newer.receive(&mut heir, 1).unwrap();
    outlive_the_dead(&pair, victim, heir, &newer);
}

const DEAD_TABLE: &str =
    "add table inet dead; add chain inet dead arriving { type filter hook input priority 0; }";

fn port(client: &mut Client) -> u16 {
    let Stream::Tcp(socket) = client.halves().0.stream() else { panic!("it is TCP") };
    socket.local_addr().unwrap().port()
}

/// Nothing more comes from this client, not even its end.
fn lose_power(node: &Node, mut client: Client) {
    let port = port(&mut client);
    let silence = format!(
        "{DEAD_TABLE}; \
         add rule inet dead arriving iifname lo tcp sport {port} drop; \
         add rule inet dead arriving iifname lo tcp dport {port} drop"
    );
    twinvol_rig::run(node.command("nft").arg(silence)).ok();
}

/// Lets `victim` find out that its client has gone.
#[track_caller]
fn outlive_the_dead(pair: &Pair, victim: &Node, heir: Client, newer: &Record) {
    // It is the length of the fault.
    std::thread::sleep(Duration::from_millis(300));
    twinvol_rig::run(victim.command("nft").arg("add table inet dead; delete table inet dead")).ok();
    rewrite(pair, heir, newer.clone(), &[], || {});
}

#[test]
fn the_write_of_a_tcp_client_whose_host_died_in_a_pause_does_not_land_late() {
    use Side::{A, B};
    for places in [[A, A, A], [B, B, B], [B, A, A], [B, A, B]] {
        die_in_a_pause(places, lose_power);
    }
}

#[test]
fn a_dead_clients_write_that_only_the_network_has_delayed_does_not_land_late() {
    for (side, heirs) in Side::BOTH.into_iter().flat_map(|it| Side::BOTH.map(|heirs| (it, heirs))) {
        let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP).start();
        let victim = pair.node(side);
        let (mut client, mut heir) = (victim.client(), pair.node(heirs).client());
        let nft = |script: String| _ = twinvol_rig::run(victim.command("nft").arg(script)).ok();
        let rule =
            format!("add rule inet dead arriving iifname lo tcp sport {}", port(&mut client));
        nft(format!("{DEAD_TABLE}; {rule} drop"));
        Record::default().send(&mut client, [1]).unwrap();
        let mut newer = Record::default();
        newer.try_write(&mut heir, [1]).unwrap();
        // From now on it hears nothing, like a host that has died with a packet on its way.
        nft(format!("flush table inet dead; {} drop", rule.replace("sport", "dport")));
        // It is the length of the fault.
        std::thread::sleep(Duration::from_millis(1500));
        client.hang_up();
        outlive_the_dead(&pair, victim, heir, &newer);
    }
}

#[test]
fn the_write_of_a_client_that_died_after_asking_to_disconnect_does_not_land_late() {
    die_in_a_pause([Side::B, Side::A, Side::A], |_, mut client| {
        // So the node is awake, and reads the end at once.
        wait_until_taken(&mut client);
        client.disconnect().unwrap();
    });
}

#[test]
fn a_small_write_that_waited_for_a_slow_disk_to_read_its_block_does_not_land_late() {
    wait_for_turn();
    let mut disk = FaultyDisk::new();
    let depot = depot().dir(Side::A, disk.join("node")).cuttable().nbd_over_tcp();
    let pair = depot.config(NEVER_GIVE_UP).start();
    Record::written(&pair.a, [1]);
    let (mut client, mut heir, mut newer) = (pair.a.client(), pair.a.client(), Record::default());
    wait_for_rest(&pair.a);
    disk.drop_cache();
    let hang = disk.hang();
    client
        .halves()
        .0
        .send(0, Request::Write { offset: BLOCK, data: &[7; 512], fua: false })
        .unwrap();
    lose_power(&pair.a, client);
    std::thread::sleep(Duration::from_millis(100));
    newer.send(&mut heir, [1]).unwrap();
    wait_until_taken(&mut heir);
    drop(hang);
    newer.receive(&mut heir, 1).unwrap();
    outlive_the_dead(&pair, &pair.a, heir, &newer);
}

/// The write is read only after the resync, so the newer one has never come through the feed.
#[test]
fn a_write_that_waited_for_the_quota_during_a_resync_does_not_land_late() {
    let pair = depot().cuttable().nbd_over_tcp().start();
    let (mut client, mut heir) = (pair.b.client(), pair.a.client());
    let (large, block) = (Request::Read { offset: 0, length: 32 << 20 }, 10_000);
    heir.write(0, &vec![1; 32 << 20]).unwrap();
    // They take no replies. Eight at a time fill the quota, until they are closed as stalled.
    let mut readers = Vec::from_iter((0..80).map(|_| pair.b.client()));
    readers.iter_mut().for_each(|reader| reader.halves().0.send(0, large).unwrap());
    std::thread::sleep(Duration::from_millis(100));
    let stale = Request::Write { offset: block * BLOCK, data: &[7; 4096], fua: false };
    client.halves().0.queue(0, large).unwrap();
    client.halves().0.send(1, stale).unwrap();
    lose_power(&pair.b, client);
    pair.separate();
    let mut newer = Record::default();
    newer.try_write(&mut heir, [block]).unwrap();
    pair.link().heal();
    pair.wait_for("connected");
    readers.into_iter().for_each(Client::hang_up);
    pair.b.wait_until("the readers are gone", PATIENCE, |it| it["clients"].as_u64() <= Some(1));
    outlive_the_dead(&pair, &pair.b, heir, &newer);
}

/// The leader asks about its write, and a byte that is sent then comes after seconds' worth of replies.
#[test]
fn a_live_tcp_client_that_takes_its_replies_slowly_is_not_closed() {
    use std::io::Read;
    let pair = depot().nbd_over_tcp().config(NEVER_GIVE_UP).start();
    let (mut slow, mut other) = (pair.b.client(), pair.a.client());
    other.write(0, &vec![1; 16 << 20]).unwrap();
    let Stream::Tcp(socket) = slow.halves().0.stream() else { panic!("it is TCP") };
    let mut socket = socket.try_clone().unwrap();
    socket2::SockRef::from(&socket).set_recv_buffer_size(64 << 10).unwrap();
    slow.halves().0.send(0, Request::Read { offset: 0, length: 16 << 20 }).unwrap();
    socket.read_exact(&mut [0; 16]).unwrap();
    assert!(pair.a.pause());
    let write = Request::Write { offset: BLOCK, data: &vec![7; 512 << 10], fua: false };
    slow.halves().0.send(1, write).unwrap();
    std::thread::sleep(Duration::from_millis(100));
    Record::default().send(&mut other, [1]).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    pair.a.resume();
    let mut piece = vec![0; 64 << 10];
    for count in 0..256 {
        socket.read_exact(&mut piece).expect("a live client stays connected");
        std::thread::sleep(Duration::from_millis(if count < 20 { 150 } else { 0 }));
    }
    socket.read_exact(&mut piece[..16]).expect("its write is answered");
    assert_eq!(piece[4..8], [0; 4], "without an error");
}

#[test]
fn the_dead_connections_of_one_host_are_waited_for_together() {
    for side in Side::BOTH {
        let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP).start();
        let (victim, mut heir) = (pair.node(side), pair.a.client());
        let data = vec![7; if side == Side::A { 4096 } else { 512 << 10 }];
        let clients = [(); 16].map(|()| victim.client());
        assert!(pair.a.pause());
        for mut client in clients {
            let write = Request::Write { offset: BLOCK, data: &data, fua: false };
            client.halves().0.send(1, write).unwrap();
            lose_power(victim, client);
        }
        let mut newer = Record::default();
        newer.send(&mut heir, [1]).unwrap();
        std::thread::sleep(Duration::from_millis(20));
        pair.a.resume();
        let began = std::time::Instant::now();
        newer.receive(&mut heir, 1).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        newer.try_write(&mut heir, [2]).unwrap();
        // One after another, they would take 15 s or more.
        assert!(began.elapsed() < Duration::from_secs(8), "it took {:?}", began.elapsed());
        outlive_the_dead(&pair, victim, heir, &newer);
    }
}

/// After each pause the writes must wait for their clients, while the others go on with that block.
#[test]
fn live_tcp_clients_that_all_write_one_block_are_neither_starved_nor_closed_by_pauses() {
    let pair = depot().nbd_over_tcp().config(NEVER_GIVE_UP).start();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _end = RaiseOnDrop(&is_over);
        for mut client in [&pair.a, &pair.a, &pair.b, &pair.b].map(Node::client) {
            let is_over = &is_over;
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    client.write(0, &[7; 4096]).expect("a live client is served");
                }
            });
        }
        for node in pair.nodes().into_iter().cycle().take(10) {
            assert!(node.pause());
            std::thread::sleep(Duration::from_millis(50));
            node.resume();
            node.client().write(0, &[8; 4096]).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

#[test]
fn a_long_tcp_request_succeeds_although_others_keep_writing_inside_it() {
    use Side::{A, B};
    for (side, others) in [(A, A), (A, B), (B, B), (B, A)] {
        let pair = depot().size_bytes(4096 * MIB).nbd_over_tcp().config(NEVER_GIVE_UP).start();
        let (mut client, is_over) = (pair.node(side).client(), &AtomicBool::new(false));
        std::thread::scope(|scope| {
            let _end = RaiseOnDrop(is_over);
            for mut other in [(); 3].map(|()| pair.node(others).client()) {
                scope.spawn(move || {
                    while !is_over.load(Ordering::Relaxed) {
                        other
                            .write(if fastrand::bool() { 15 } else { 4000 } * MIB, &[7; 4096])
                            .unwrap();
                    }
                });
            }
            for _ in 0..5 {
                client.write(0, &vec![1; 16 << 20]).expect("a live client's write succeeds");
                if (side, others) != (B, A) {
                    client
                        .halves()
                        .0
                        .send(0, Request::Trim { offset: 0, length: 4095 << 20 })
                        .unwrap();
                    assert!(client.halves().1.receive().unwrap().result.is_ok(), "its trim failed");
                }
            }
        });
    }
}

/// G38 fails a contested write that sat through half of `link_timeout` on a node that stood still.
/// A busy machine can make any pause that long, and the node's bystander then has a gap as long.
#[derive(Default)]
struct LongStalls {
    gaps: Mutex<Vec<Range<Instant>>>,
    failed: Mutex<Vec<Range<Instant>>>,
}

impl LongStalls {
    const LEAST: Duration = Duration::from_millis(350);

    fn bystander_served(&self, last: &mut Instant) {
        let since = std::mem::replace(last, Instant::now());
        if *last - since >= Self::LEAST {
            self.gaps.lock().unwrap().push(since..*last);
        }
    }

    fn contested_write(&self, write: impl FnOnce() -> Result<(), Error>) {
        let sent = Instant::now();
        match write() {
            Err(Error::Failed(5)) => self.failed.lock().unwrap().push(sent..Instant::now()),
            outcome => outcome.expect("a live client is served"),
        }
    }

    #[track_caller]
    fn assert_explained(&self, node: &Node) {
        let (gaps, log) = (self.gaps.lock().unwrap(), node.log());
        assert!(!log.contains("cannot be asked again"), "a live client's write has failed");
        for write in self.failed.lock().unwrap().iter() {
            let sat_through = gaps.iter().any(|gap| gap.start < write.end && write.start < gap.end);
            assert!(
                sat_through && log.contains("waited while this node stood still"),
                "a live client's write has failed in no long stall: {write:?}, {gaps:?}"
            );
        }
    }
}

/// The same load on Unix sockets shows what the machine can do at that time.
#[test]
fn tcp_clients_that_all_write_one_block_starve_no_bystander_after_short_stalls() {
    let pairs = [depot().nbd_over_tcp().start(), depot().start()];
    let (is_over, sales) = (&AtomicBool::new(false), <[[AtomicU64; 2]; 2]>::default());
    let (mut rounds, stalls) = ([Vec::new(), Vec::new()], <[[LongStalls; 2]; 2]>::default());
    std::thread::scope(|scope| {
        let _end = RaiseOnDrop(is_over);
        for ((pair, sales), stalls) in pairs.iter().zip(&sales).zip(&stalls) {
            for side in Side::BOTH.into_iter().cycle().take(6) {
                let (mut client, stalls) = (pair.node(side).client(), &stalls[side.index()]);
                scope.spawn(move || {
                    while !is_over.load(Ordering::Relaxed) {
                        stalls.contested_write(|| client.write(0, &[7; 4096]));
                    }
                });
            }
            for side in Side::BOTH {
                let (mut bystander, index) = (pair.node(side).client(), side.index());
                scope.spawn(move || {
                    let mut last = Instant::now();
                    while !is_over.load(Ordering::Relaxed) {
                        bystander.write((1 + index as u64) << 20, &[8; 4096]).unwrap();
                        sales[index].fetch_add(1, Ordering::Relaxed);
                        stalls[index].bystander_served(&mut last);
                    }
                });
            }
        }
        // One stall does not always set it off.
        for _ in 0..40 {
            for side in Side::BOTH.into_iter().cycle().take(8) {
                pairs.iter().for_each(|pair| assert!(pair.node(side).pause()));
                std::thread::sleep(Duration::from_millis(20));
                pairs.iter().for_each(|pair| pair.node(side).resume());
                std::thread::sleep(Duration::from_millis(250));
            }
            for (index, rounds) in rounds.iter_mut().enumerate() {
                let [tcp, unix] = sales.each_ref().map(|it| it[index].swap(0, Ordering::Relaxed));
                rounds.push((tcp, unix));
            }
        }
    });
    for rounds in rounds {
        for (at, &(tcp, _)) in rounds.iter().enumerate() {
            // Only a machine that slows the twin too excuses fewer than 60. A crowded one may favour
            // one pair for a moment, so the twin's speed counts only if it lasts.
            let nearby = &rounds[at.saturating_sub(1)..rounds.len().min(at + 2)];
            let unix = nearby.iter().map(|&(_, unix)| unix).min().unwrap();
            assert!(tcp >= (unix / 3).min(60), "a bystander is starved in round {at}: {rounds:?}");
        }
        let (tcp, unix) = rounds.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        assert!(4 * tcp > unix, "a bystander is starved: {rounds:?}");
    }
    for node in pairs[0].nodes() {
        assert!(!node.log().contains("answers, but too slowly"), "it has left a sound peer");
    }
    for (pair, stalls) in pairs.iter().zip(&stalls) {
        pair.nodes().into_iter().zip(stalls).for_each(|(node, it)| it.assert_explained(node));
    }
}

#[test]
fn writes_abandoned_in_a_cut_too_short_to_separate_do_not_land_late() {
    let pair = depot().cuttable().config(NEVER_GIVE_UP).start();
    for side in Side::BOTH {
        let (victim, mut successor) = (pair.node(side), pair.node(side.other()).client());
        let mut stale = Stale::connect(victim);
        pair.link().cut();
        stale.send(0..4);
        stale.clients.iter_mut().for_each(wait_until_taken);
        stale.clients.drain(..).for_each(Client::hang_up);
        victim.wait_until("the closed connections are gone", PATIENCE, |it| it["clients"] == 0);

        let mut newer = Record::default();
        newer.send(&mut successor, CONTESTED).unwrap();
        wait_until_taken(&mut successor);
        pair.link().heal();
        newer.receive(&mut successor, CONTESTED.count()).unwrap();
        stale.sent.add(newer);
        pair.assert_level(&stale.sent);
    }
    assert_separations(&pair, 0);
}

/// The victim has taken the writes, and is paused while it waits for a peer that never gets them.
fn half_done_at_a_pause(tills: Tills) {
    let pair = depot().cuttable().config("patience = '0s'\nlink_timeout = '3s'").start();
    for side in Side::BOTH {
        let victim = pair.node(side);
        let mut stale = Stale::connect(victim);
        pair.link().cut();
        stale.send(0..4);
        stale.clients.iter_mut().for_each(wait_until_taken);
        assert!(victim.pause());
        stale.overtake(&pair, side, tills, || {
            pair.link().heal();
            victim.resume();
        });
    }
}

#[test]
fn writes_abandoned_half_done_on_a_paused_node_do_not_land_late() {
    half_done_at_a_pause(Tills::GiveUp);
}

#[test]
fn writes_that_wait_half_done_on_a_paused_node_do_not_land_late() {
    half_done_at_a_pause(Tills::KeepWaiting);
}

fn behind_a_hung_disk(tills: Tills) {
    wait_for_turn();
    for side in Side::BOTH {
        let mut disk = FaultyDisk::new();
        let pair = depot().dir(side, disk.join("node")).start();
        let mut stale = Stale::connect(pair.node(side));
        let hang = disk.hang();
        // Some come before the node has noticed, and some after.
        stale.send(0..2);
        pair.node(side).wait_for("failed");
        let taken = pair.node(side).count("client_writes_total");
        stale.send(2..4);
        // A write that is only just being read could rightly come after one that starts later.
        twinvol_rig::within(Duration::from_secs(2), || {
            pair.node(side).count("client_writes_total") >= taken + 2 * EACH
                && pair.node(side.other()).count("changed_blocks") >= 2 * EACH
        });
        stale.overtake(&pair, side, tills, || drop(hang));
    }
}

#[test]
fn writes_abandoned_behind_a_hung_disk_do_not_land_late() {
    behind_a_hung_disk(Tills::GiveUp);
}

#[test]
fn writes_that_wait_behind_a_hung_disk_do_not_land_late() {
    behind_a_hung_disk(Tills::KeepWaiting);
}

#[test]
fn abandoned_writes_make_no_divergence_on_a_node_that_wakes_without_its_peer() {
    let pair = depot().cuttable().start();
    for side in Side::BOTH {
        let victim = pair.node(side);
        let mut stale = Stale::connect(victim);
        assert!(victim.pause());
        stale.send(0..4);
        stale.overtake(&pair, side, Tills::GiveUp, || {
            pair.link().cut();
            victim.resume();
            // This is answered only once the node has given up looking for its peer.
            victim.client().read(0, 4096).unwrap();
            assert_eq!(victim.count("changed_blocks"), 0);
            pair.link().heal();
        });
    }
}

/// The leader asks whether that client's write is still awaited, and every write waits for the answer.
#[test]
fn a_silent_tcp_client_of_the_follower_does_not_part_the_pair() {
    let pair =
        depot().cuttable().nbd_over_tcp().config("patience = '0s'\nlink_timeout = '3s'").start();
    let mut record = Record::default();
    let_lead(&pair, Side::A, &mut record, 0);
    let separations = pair.a.count("separations_total");
    let (mut silent, mut till) = (pair.b.client(), pair.a.client());
    assert!(pair.b.pause());
    Record::default().send(&mut silent, 3000..3016).unwrap();
    let drop_all = "add table inet loss; \
        add chain inet loss arriving { type filter hook input priority 0; }; \
        add rule inet loss arriving iifname lo meta l4proto tcp drop";
    twinvol_rig::run(pair.b.command("nft").arg(drop_all)).ok();
    // So the follower forwards the silent client's writes before it reads the last of these.
    let (data, mut sales) = (&vec![1; 1 << 20], Record::default());
    let (sender, _) = till.halves();
    (1..9).for_each(|it| {
        sender.queue(it, Request::Write { offset: it << 20, data, fua: false }).unwrap()
    });
    sales.send(&mut till, [3000]).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    pair.b.resume();
    (0..9).for_each(|_| _ = till.halves().1.receive().unwrap());
    std::thread::sleep(Duration::from_millis(200));
    Record::default().try_write(&mut till, [3000, 1]).unwrap();
    assert_separations(&pair, separations);
}

/// A guest cannot write alone, and each of its sessions needs a sign of life, which takes a byte.
/// Returns the client, and what became of its write.
fn outlast_five_sessions() -> (Pair, Client, Result<(), Error>) {
    let pair = depot().cuttable().nbd_over_tcp().config(NEVER_GIVE_UP);
    let pair = pair.config("peer_search = '60s'").start();
    std::fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    pair.b.wait_for("failed");
    Record::written(&pair.b, [0]);
    let (mut client, data) = (pair.b.client(), &vec![7; 32 << 20]);
    pair.link().narrow(500);
    client.halves().0.send(1, Request::Write { offset: 0, data, fua: false }).unwrap();
    for _ in 0..8 {
        // It is the length of a session, in which the client acknowledges its byte.
        std::thread::sleep(Duration::from_millis(300));
        pair.a.kill();
        pair.link().heal();
        pair.b.wait_until("the link is lost", PATIENCE, |it| it["linked"] == false);
        pair.link().narrow(500);
        pair.a.start();
        pair.b.wait_until("they have met", PATIENCE, |it| it["serving_through_peer"] == true);
    }
    pair.link().heal();
    // With this behind it, the first write's client has 1.5 s and not 30 s.
    pair.b.client().write(0, &[8; 4096]).unwrap();
    let reply = client.halves().1.receive();
    let outcome = reply.and_then(|it| it.result.map(drop).map_err(Error::Failed));
    (pair, client, outcome)
}

#[test]
fn a_live_tcp_client_that_has_acknowledged_all_four_early_bytes_is_not_closed() {
    let (_pair, mut client, _) = outlast_five_sessions();
    client.write(0, &[9; 4096]).expect("it is still connected");
}

/// It can be asked only four times (N139).
#[test]
#[should_panic = "a live client's write failed"]
fn a_live_tcp_clients_write_that_outlasts_five_sessions_succeeds() {
    let (.., outcome) = outlast_five_sessions();
    assert!(!matches!(outcome, Err(Error::Failed(_))), "a live client's write failed");
}

twinvol_rig::twins! {
    writes_abandoned_in_a_pause_too_short_to_separate_do_not_land_late,
    the_tcp_backlog_of_a_client_that_died_in_a_pause_does_not_land_late,
    the_tcp_backlog_of_a_client_does_not_land_late_though_its_last_packets_are_lost,
    a_forwarded_write_is_not_awaited_by_a_client_that_died_behind_a_tcp_backlog,
    the_tcp_backlog_of_a_client_that_died_behind_a_hung_disk_does_not_land_late,
    a_tcp_backlog_that_is_still_awaited_is_written_though_it_fills_the_quota,
    the_write_of_a_tcp_client_whose_host_died_in_a_pause_does_not_land_late,
    the_write_of_a_client_that_died_after_asking_to_disconnect_does_not_land_late,
    a_small_write_that_waited_for_a_slow_disk_to_read_its_block_does_not_land_late,
    a_live_tcp_client_that_takes_its_replies_slowly_is_not_closed,
    the_dead_connections_of_one_host_are_waited_for_together,
    live_tcp_clients_that_all_write_one_block_are_neither_starved_nor_closed_by_pauses,
    writes_abandoned_in_a_cut_too_short_to_separate_do_not_land_late,
    writes_abandoned_half_done_on_a_paused_node_do_not_land_late,
    writes_that_wait_half_done_on_a_paused_node_do_not_land_late,
    a_silent_tcp_client_of_the_follower_does_not_part_the_pair,
}

/// Keepalive does not run while a reply is on its way.
#[test]
fn the_connection_of_a_host_that_dies_with_a_reply_on_its_way_ends_in_a_minute() {
    let pair = depot().cuttable().nbd_over_tcp().start();
    let mut client = pair.a.client();
    client.halves().0.send(0, Request::Read { offset: 0, length: 32 << 20 }).unwrap();
    wait_until_taken(&mut client);
    lose_power(&pair.a, client);
    std::thread::sleep(Duration::from_secs(60));
    twinvol_rig::wait_until("it is closed", || pair.a.count("clients") == 0);
}
