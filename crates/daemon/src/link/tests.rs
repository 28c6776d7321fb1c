//! Two real links over loopback, turned by hand. The clock is simulated, so load cannot fail them.

use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;

use mio::{Events, Poll};
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::system::net::{TcpInfo, listen_tcp};

use super::*;

struct End {
    poll: Poll,
    link: Link,
    now: Duration,
    /// The kind of each.
    turn: Turn,
    up: Option<LinkId>,
    links_made: u32,
    messages: Vec<Bytes>,
}

fn listener() -> (Socket, SocketAddr) {
    let socket = listen_tcp(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

fn keys() -> [SecretKey; 2] {
    [(); 2].map(|()| SecretKey::generate().unwrap())
}

impl End {
    fn new(listener: Socket, peer: SocketAddr, key: &SecretKey, trusted: &SecretKey) -> End {
        End::with_paths([listener], &[peer], key, trusted)
    }

    fn with_paths<const N: usize>(
        listeners: [Socket; N],
        peer: &[SocketAddr],
        key: &SecretKey,
        trusted: &SecretKey,
    ) -> End {
        let peer = peer.iter().map(|it| it.to_string().parse().unwrap());
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), token::WAKER).unwrap());
        let credentials = Credentials::new(key, &[trusted.public()]).unwrap();
        let (peer, periods) =
            (Addresses::new(peer.collect()).unwrap(), twinvol_mirror::Config::default().periods());
        let mut link = Link::new(&peer, credentials, periods, waker).unwrap();
        for (place, listener) in listeners.into_iter().enumerate() {
            link.listen(place, listener, poll.registry()).unwrap();
        }
        End {
            poll,
            link,
            now: Duration::ZERO,
            turn: Turn::Full,
            up: None,
            links_made: 0,
            messages: Vec::new(),
        }
    }

    fn reload(&mut self, key: &SecretKey, trusted: &[&SecretKey]) -> mpsc::Receiver<()> {
        let trusted = Vec::from_iter(trusted.iter().map(|key| key.public()));
        let (done, waiting) = mpsc::channel();
        self.link.set_credentials(Credentials::new(key, &trusted).unwrap(), done);
        waiting
    }

    fn live(&mut self) -> &mut Live {
        self.link.live.as_mut().unwrap()
    }

    fn tls(&mut self) -> &rustls::Connection {
        self.live().in_use().unwrap().tls()
    }

    /// Those of the paths that are up.
    fn tokens(&self) -> Vec<mio::Token> {
        let Some(live) = &self.link.live else { return Vec::new() };
        let up = live.connections.iter().enumerate().filter(|(path, _)| live.is_up(*path));
        up.map(|(_, connection)| connection.as_ref().unwrap().token).collect()
    }

    fn turn(&mut self) {
        let (mut events, mut scratch) = (Events::with_capacity(64), vec![0; 64 << 10]);
        let _interrupted = self.poll.poll(&mut events, Some(Duration::from_millis(1)));
        events.iter().for_each(|event| self.link.note_readiness(event));
        self.now += Duration::from_millis(5);
        self.link.receive(self.now, self.turn, &mut scratch, |event| match event {
            Event::Message { bytes, .. } => self.messages.push(bytes),
            Event::LinkDown(_) => self.up = None,
            _ => {}
        });
        self.link.send();
        self.link.send_bulk();
        let written = Written { has_lone_writes: false, tip: &Tip::default() };
        let made =
            self.link.connect(self.now, Wish::Wanted, written, self.poll.registry(), &mut scratch);
        if let Some(Event::LinkUp(id)) = made {
            self.up = Some(id);
            self.links_made += 1;
        }
    }
}

fn run_until<const N: usize>(mut ends: [&mut End; N], done: impl Fn(&[&mut End; N]) -> bool) {
    for _ in 0..10_000 {
        if done(&ends) {
            return;
        }
        ends.iter_mut().for_each(|end| end.turn());
    }
    panic!("it never happened");
}

fn link_and_talk(a: &mut End, b: &mut End) {
    run_until([a, b], |ends| ends.iter().all(|end| end.up.is_some()));
    let message: Bytes = (0..=250).cycle().take(3 << 20).collect();
    for end in [&mut *a, &mut *b] {
        end.messages.clear();
        end.link.queue(end.up.unwrap(), Lane::Writes, vec![message.clone()]);
    }
    run_until([a, b], |ends| ends.iter().all(|end| end.messages == [message.clone()]));
}

#[test]
fn nodes_that_dial_at_once_choose_the_same_connection() {
    let ([key_a, key_b], (socket_a, at_a), (socket_b, at_b)) = (keys(), listener(), listener());
    let mut a = End::new(socket_a, at_b, &key_a, &key_b);
    let mut b = End::new(socket_b, at_a, &key_b, &key_a);
    for round in 1..=10 {
        link_and_talk(&mut a, &mut b);
        assert_eq!((a.links_made, b.links_made), (round, round));
        a.link.reset(a.now, a.up.take().unwrap());
    }
}

#[test]
fn one_direction_of_dialling_is_enough_even_through_a_crowd() {
    let [one, other] = keys();
    for (key_a, key_b) in [(&one, &other), (&other, &one)] {
        let ((socket_a, _), (socket_b, at_b), (_deaf, nowhere)) =
            (listener(), listener(), listener());
        let _silent_crowd: Vec<_> = (0..100).map(|_| TcpStream::connect(at_b).unwrap()).collect();
        let mut a = End::new(socket_a, at_b, key_a, key_b);
        link_and_talk(&mut a, &mut End::new(socket_b, nowhere, key_b, key_a));
    }
}

#[test]
fn a_restarted_peer_waits_until_the_old_link_falls_silent() {
    let [one, other] = keys();
    for (key_a, key_b) in [(&one, &other), (&other, &one)] {
        let ((socket_a, at_a), (socket_b, at_b)) = (listener(), listener());
        let mut a = End::new(socket_a, at_b, key_a, key_b);
        let mut old_b = End::new(socket_b, at_a, key_b, key_a);
        link_and_talk(&mut a, &mut old_b);

        let mut new_b = End::new(listener().0, at_a, key_b, key_a);
        while new_b.now < Duration::from_secs(1) {
            old_b.link.queue(1, Lane::Control, vec!["beat".into()]);
            [&mut old_b, &mut a, &mut new_b].into_iter().for_each(End::turn);
        }
        assert_eq!((a.links_made, new_b.links_made), (1, 0));
        run_until([&mut a, &mut new_b], |[a, _]| a.links_made == 2);
        link_and_talk(&mut a, &mut new_b);
    }
}

#[test]
fn a_wrong_key_gets_no_link_and_both_operators_are_told() {
    let ([key_a, key_b], (socket_a, at_a), (socket_b, at_b)) = (keys(), listener(), listener());
    let mut a = End::new(socket_a, at_b, &key_a, &key_b);
    let mut b = End::new(socket_b, at_a, &key_b, &SecretKey::generate().unwrap());
    run_until([&mut a, &mut b], |ends| ends.iter().all(|end| end.now > Duration::from_secs(1)));
    for end in [a, b] {
        assert_eq!(end.links_made, 0);
        assert!(end.link.problem(end.now).unwrap().contains(&key_a.public().to_string()));
    }
}

fn linked(key_a: &SecretKey, key_b: &SecretKey) -> (End, End) {
    let ((socket_a, at_a), (socket_b, at_b)) = (listener(), listener());
    let mut a = End::new(socket_a, at_b, key_a, key_b);
    let mut b = End::new(socket_b, at_a, key_b, key_a);
    link_and_talk(&mut a, &mut b);
    (a, b)
}

#[test]
fn a_link_moves_to_a_new_key_even_if_that_is_trusted_only_later() {
    let ([old, new], [key_b, _]) = (keys(), keys());
    let (mut a, mut b) = linked(&old, &key_b);
    let done = a.reload(&new, &[&key_b]);
    a.turn();
    assert!(done.try_recv().is_err(), "the peer has not noted the key yet");
    run_until([&mut a, &mut b], |_| done.try_recv().is_ok());
    b.reload(&key_b, &[&old, &new]);
    b.reload(&key_b, &[&new]);
    link_and_talk(&mut a, &mut b);
    assert_eq!((a.links_made, b.links_made), (1, 1));

    b.reload(&key_b, &[&old]);
    b.turn();
    assert_eq!(b.up, None);
}

#[test]
fn a_thief_gains_nothing_by_proving_a_key_of_its_own() {
    let ([old, new], [key_b, thiefs]) = (keys(), keys());
    let (mut thief, mut b) = linked(&old, &key_b);
    let done = thief.reload(&thiefs, &[&key_b]);
    run_until([&mut thief, &mut b], |_| done.try_recv().is_ok());
    b.reload(&key_b, &[&new]);
    b.turn();
    assert_eq!(b.up, None);
}

#[test]
fn a_proof_from_another_connection_or_from_the_other_end_is_false() {
    let ([old, new], [key_b, _]) = (keys(), keys());
    let ((mut a, mut b), (mut thief, mut other_b)) = (linked(&old, &key_b), linked(&old, &key_b));
    let proof = key_proof::make(a.tls(), &new);
    assert_eq!(key_proof::check(b.tls(), &proof).unwrap(), new.public());
    for end in [&mut a, &mut thief, &mut other_b] {
        assert!(key_proof::check(end.tls(), &proof).is_err());
    }
    other_b.reload(&key_b, &[&old, &new]);
    thief.live().outbox.push_key_proof(proof);
    run_until([&mut thief, &mut other_b], |[_, other_b]| other_b.up != Some(1));
}

#[test]
fn nobody_waits_for_a_proof_on_a_link_that_has_gone() {
    let ([old, new], [key_b, _]) = (keys(), keys());
    let (mut a, _silent) = linked(&old, &key_b);
    let done = a.reload(&new, &[&key_b]);
    a.link.reset(a.now, a.up.unwrap());
    done.try_recv().unwrap();
}

#[test]
fn the_link_delivers_to_a_peer_that_does_not_run_and_counts_on_over_its_next_link() {
    let [key_a, key_b] = keys();
    let (mut a, mut b) = linked(&key_a, &key_b);
    a.link.queue(1, Lane::Writes, vec![vec![0; 30 << 20].into()]);
    run_until([&mut a], |[a]| a.link.deadline(Wish::None) > a.now);
    let mut looks = (0..10_000).map(|_| (a.turn(), a.link.delivery().unwrap()).1);
    let before = looks.find(|it| it.has_arrived).unwrap();
    assert!(before.acknowledged_bytes > 3 << 20);
    a.link.reset(a.now, a.up.take().unwrap());
    assert_eq!(a.link.delivery(), None);
    link_and_talk(&mut a, &mut b);
    assert!(a.link.delivery().unwrap().acknowledged_bytes > before.acknowledged_bytes + (2 << 20));
}

/// Each listens on two ports, and `b` knows so many of `a`'s.
fn linked_twice(key_a: &SecretKey, key_b: &SecretKey, known: usize) -> (End, End) {
    let [(a0, at_a0), (a1, at_a1), (b0, at_b0), (b1, at_b1)] = [(); 4].map(|()| listener());
    let mut a = End::with_paths([a0, a1], &[at_b0, at_b1], key_a, key_b);
    let mut b = End::with_paths([b0, b1], &[at_a0, at_a1][..known], key_b, key_a);
    run_until([&mut a, &mut b], |ends| ends.iter().all(|end| end.tokens().len() == 2));
    (a, b)
}

#[test]
fn messages_arrive_once_and_in_order_while_connections_of_two_paths_are_reset_in_turn() {
    for known in [1, 2] {
        let ([key_a, key_b], mut rng) = (keys(), fastrand::Rng::with_seed(known as u64));
        let ((mut a, mut b), mut sent) = (linked_twice(&key_a, &key_b, known), Vec::new());
        for round in 0..20 {
            for _ in 0..5 {
                let mut message = vec![0; rng.usize(..200_000)];
                rng.fill(&mut message);
                sent.push(Bytes::from(message));
                for end in [&mut a, &mut b] {
                    end.link.queue(1, Lane::Writes, vec![sent[sent.len() - 1].clone()]);
                }
            }
            a.turn();
            let old = [a.tokens(), b.tokens()];
            let end = if rng.bool() { &mut a } else { &mut b };
            let failure = Some(ErrorKind::ConnectionReset.into());
            end.live().connections[round % 2].as_mut().unwrap().failure = failure;
            run_until([&mut a, &mut b], |ends| {
                ends.iter()
                    .zip(&old)
                    .all(|(end, old)| end.tokens().len() == 2 && end.tokens() != *old)
            });
        }
        run_until([&mut a, &mut b], |ends| ends.iter().all(|end| end.messages.len() >= sent.len()));
        assert!(a.messages == sent && b.messages == sent);
        assert_eq!((a.links_made, b.links_made), (1, 1));
    }
}

#[test]
fn both_paths_move_to_a_new_key_and_both_end_when_it_is_untrusted() {
    let ([old, new], [key_b, _]) = (keys(), keys());
    let (mut a, mut b) = linked_twice(&old, &key_b, 2);
    let tokens = b.tokens();
    b.reload(&key_b, &[&old, &new]);
    let done = a.reload(&new, &[&key_b]);
    run_until([&mut a, &mut b], |_| done.try_recv().is_ok());
    b.reload(&key_b, &[&new]);
    link_and_talk(&mut a, &mut b);
    assert_eq!(b.tokens(), tokens);

    b.reload(&key_b, &[&old]);
    b.turn();
    assert_eq!(b.up, None);
}

#[test]
fn a_trusted_connection_that_cannot_name_the_link_does_not_join_it() {
    let [key_a, key_b] = keys();
    let (mut a, mut b) = linked_twice(&key_a, &key_b, 1);
    a.live().name[0] ^= 1;
    a.live().connections[1].as_mut().unwrap().failure = Some(ErrorKind::ConnectionReset.into());
    run_until([&mut a, &mut b], |[_, b]| b.tokens().len() == 1);
    for joined in [2, 1, 2, 1] {
        run_until([&mut a, &mut b], |[a, b]| {
            assert_eq!(b.tokens().len(), 1);
            a.tokens().len() == joined
        });
    }
}

#[test]
fn a_connection_that_backs_off_on_a_working_path_counts_as_heard_once_and_a_paused_peer_never() {
    for is_deaf in [false, true] {
        let [key_a, key_b] = keys();
        let (mut a, mut b) = linked(&key_a, &key_b);
        if is_deaf {
            const RETURN: u16 = 6;
            let drop_all = [socket2::SockFilter::new(RETURN, 0, 0, 0)];
            b.live().in_use().unwrap().stream.socket().attach_filter(&drop_all).unwrap();
        }
        a.link.queue(1, Lane::Control, vec!["beat".into()]);
        a.link.send();
        let has_settled = (0..30_000).any(|_| {
            std::thread::sleep(Duration::from_millis(1));
            let tcp = TcpInfo::of(a.live().in_use().unwrap().stream.socket()).unwrap();
            if is_deaf { tcp.is_backing_off } else { tcp.acknowledged_bytes >= tcp.given_bytes }
        });
        assert!(has_settled);
        let mut heard = 0;
        for millis in (0..2000).step_by(5) {
            std::thread::sleep(Duration::from_millis(1));
            let now = a.now + Duration::from_millis(millis);
            a.link.receive(now, Turn::Full, &mut [0; 64], |it| {
                heard += u8::from(matches!(it, Event::Heard(_)))
            });
        }
        assert_eq!(heard, u8::from(is_deaf));
    }
}

impl End {
    /// Whatever the traffic, and on any machine.
    fn lend(&mut self) {
        self.link.cores = MIN_CORES_FOR_COURIER;
        self.link.lend(self.poll.registry());
        assert!(self.live().in_use().unwrap().stream.tls().is_none());
    }
}

#[test]
fn each_lane_keeps_its_order_however_often_the_courier_takes_and_returns_the_connection() {
    let [key_a, key_b] = keys();
    let (mut a, mut b) = linked(&key_a, &key_b);
    [&mut a, &mut b].into_iter().for_each(|end| end.messages.clear());
    let (lanes, mut sent) = ([Lane::Control, Lane::Writes, Lane::Bulk], Vec::new());
    for index in 0..400_usize {
        let (lane, length) = (lanes[index % 3], [1, 500, 9000, 20, 150_000][index % 5]);
        let message = [&[lane as u8][..], &index.to_le_bytes().repeat(length)].concat();
        sent.push(Bytes::from(message));
        for (end, period) in [(&mut a, 7), (&mut b, 11)] {
            end.link.queue(1, lane, vec![sent[index].clone()]);
            match index % period {
                0 | 3 => end.lend(),
                2 => end.live().end_loan(),
                5 => end.turn(),
                _ => end.link.send(),
            }
        }
    }
    run_until([&mut a, &mut b], |ends| ends.iter().all(|end| end.messages.len() == sent.len()));
    for messages in [&mut sent, &mut a.messages, &mut b.messages] {
        messages.sort_by_key(|message| message[0]);
    }
    assert!(a.messages == sent && b.messages == sent);
}

#[test]
fn brief_turns_lose_no_message_and_keep_each_lanes_order() {
    let [key_a, key_b] = keys();
    let (mut a, mut b) = linked(&key_a, &key_b);
    b.messages.clear();
    let (lanes, mut sent) = ([Lane::Writes, Lane::Control, Lane::Bulk], Vec::new());
    for index in 0..600_usize {
        let (lane, length) = (lanes[index % 3], [1, 500, 9000, 20][index % 4]);
        sent.push(Bytes::from([&[lane as u8][..], &index.to_le_bytes().repeat(length)].concat()));
        a.link.queue(1, lane, vec![sent[index].clone()]);
        a.turn();
        b.lend();
        b.turn = if index % 5 == 4 { Turn::Full } else { Turn::Brief };
        b.turn();
    }
    run_until([&mut a, &mut b], |[_, b]| b.messages.len() == sent.len());
    [&mut sent, &mut b.messages].into_iter().for_each(|all| all.sort_by_key(|it| it[0]));
    assert!(b.messages == sent);
}

#[test]
fn a_key_changes_and_a_link_ends_while_the_courier_has_its_connection() {
    let ([key_a, key_b], [new_a, _]) = (keys(), keys());
    let (mut a, mut b) = linked(&key_a, &key_b);
    b.reload(&key_b, &[&key_a, &new_a]);
    [&mut a, &mut b].into_iter().for_each(End::lend);
    let noted = a.reload(&new_a, &[&key_b]);
    run_until([&mut a, &mut b], |_| noted.try_recv().is_ok());
    b.reload(&key_b, &[&new_a]);
    link_and_talk(&mut a, &mut b);
    assert_eq!((a.links_made, b.links_made), (1, 1));

    [&mut a, &mut b].into_iter().for_each(End::lend);
    b.reload(&key_b, &[&key_a]);
    run_until([&mut a, &mut b], |ends| ends.iter().all(|end| end.up.is_none()));
}
