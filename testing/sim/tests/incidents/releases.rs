//! A peer of another release, which is played by editing the messages of B.

use bytes::Bytes;
use ciborium::{Value, cbor};
use twinvol_mirror::{Event, Export, Formats, Reply, Request, Rule, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_store::offset_of;

use crate::bare::{Depot, HELLO, HOLD, Link, SALE, STANDING, edit_tagged, edited, remove_field};

const PULSE: u8 = 3;
const LEASE: u8 = 15;

/// B has written alone, and the link then stays up.
fn linked(link: Link) -> Depot {
    link_up(Depot::start(Depot::after_a_sale(B), 2), link)
}

fn link_up(mut depot: Depot, link: Link) -> Depot {
    depot.link += 1;
    depot.nodes.iter_mut().for_each(|node| node.handle(depot.now, Event::LinkUp(depot.link)));
    depot.run(link);
    depot
}

fn with_greeting(from: Side, message: Bytes, edit: impl FnOnce(&mut Value)) -> Option<Bytes> {
    Some(if from == B && message[0] == HELLO { edited(&message, edit) } else { message })
}

fn field<'a>(value: &'a mut Value, tags: &[u8]) -> &'a mut Value {
    tags.iter().fold(value, |value, &tag| {
        &mut value.as_map_mut().unwrap().iter_mut().find(|(it, _)| *it == tag.into()).unwrap().1
    })
}

fn be_release(greeting: &mut Value, release: &str, [oldest, newest]: [u32; 2]) {
    *field(greeting, &[0, 0]) = release.into();
    *field(greeting, &[0, 1]) = cbor!({ 0 => oldest, 1 => newest }).unwrap();
}

fn edit_hello(greeting: &mut Value, edit: impl FnOnce(&mut Value)) {
    edit_tagged(field(greeting, &[1]).as_bytes_mut().unwrap(), edit);
}

/// To every structure, at any depth.
fn add_fields(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(add_fields),
        Value::Map(fields) if fields.iter().any(|(tag, _)| tag.is_integer()) => {
            fields.iter_mut().for_each(|(_, it)| add_fields(it));
            fields.insert(0, (99.into(), cbor!({ 0 => ["new", 1.5, null] }).unwrap()));
        }
        _ => {}
    }
}

#[test]
fn a_node_levels_with_a_later_release_that_has_more_fields_messages_and_protocols() {
    let depot = Depot::start(Depot::after_a_sale(B), 2).with_long_leases();
    let mut depot = link_up(depot, &mut |from, message| match (from, message[0]) {
        (B, STANDING | PULSE | HOLD | LEASE) => Some(edited(&message, add_fields)),
        _ => with_greeting(from, message, |greeting| {
            be_release(greeting, "9.1.0", [17, 18]);
            field(greeting, &[0, 2]).as_array_mut().unwrap().push(7.into());
            *field(greeting, &[0, 3]) = cbor!({ 0 => 99, 1 => 99 }).unwrap();
            edit_hello(greeting, |hello| {
                let generations = field(hello, &[4, 7]).as_array_mut().unwrap();
                let newest = generations.last_mut().unwrap().as_array_mut().unwrap();
                newest.resize(20, Value::Null);
                newest.push("new".into());
                add_fields(hello);
            });
            add_fields(greeting);
        }),
    });
    let status = depot.nodes[A].status();
    assert_eq!(status.state, State::Connected);
    assert_eq!((status.peer_version.as_deref(), status.protocol), (Some("9.1.0"), Some(17)));
    assert_eq!(status.formats, Some(Formats::OURS));
    let read = Request::Read { export: Export::Volume, offset: offset_of(1), length: 1 };
    assert_eq!(depot.ask(A, read), Reply::Data(vec![vec![SALE].into()]));
}

#[test]
fn a_peer_is_sent_no_message_that_it_does_not_know_and_the_link_ends_if_it_needs_that() {
    let depot = linked(&mut |from, message| {
        assert!(from == B || message[0] != HOLD);
        with_greeting(from, message, |greeting| {
            // All of the hold's but the first, which lists the clients.
            field(greeting, &[0, 2]).as_array_mut().unwrap()[usize::from(HOLD)] = (!1u64).into();
        })
    });
    assert_eq!(depot.verdicts[A], Some(Rule::OneWrote));
    assert!(depot.has_objected[A] && !depot.nodes[A].status().linked);
}

#[test]
fn a_release_with_no_protocol_in_common_is_named_though_its_hello_cannot_be_read() {
    for (protocols, older) in [([98, 99], "this"), ([1, 2], "the other")] {
        let mut depot = linked(&mut |from, message| {
            with_greeting(from, message, |greeting| {
                be_release(greeting, "7.0\n", protocols);
                edit_hello(greeting, |hello| *hello = "something else".into());
            })
        });
        let (status, ours) = (depot.nodes[A].status(), env!("CARGO_PKG_VERSION"));
        assert_eq!((status.rule, status.protocol), (Some(Rule::OtherProtocol), None));
        let advice = format!("twinvol {ours} and the other 7.0?; upgrade and restart {older} node");
        assert!(status.problems.iter().any(|it| it.contains(&advice)), "{:?}", status.problems);
        depot.write(A, 2, 7);
        assert_eq!(depot.nodes[A].status().changed_blocks, 1);
    }
}

#[test]
fn a_hello_without_its_tip_or_with_an_impossible_one_costs_the_link() {
    let edits: [fn(&mut Value); 2] = [
        |hello| remove_field(field(hello, &[4]), 1),
        |hello| *field(hello, &[4, 1]) = cbor!({ [1, 2] => 0 }).unwrap(),
    ];
    for edit in edits {
        let depot =
            linked(&mut |from, message| with_greeting(from, message, |it| edit_hello(it, edit)));
        assert!(depot.has_objected[A] && depot.verdicts[A].is_none());
        let problems = depot.nodes[A].status().problems;
        assert!(problems.iter().any(|it| it.contains("cannot read the other's")), "{problems:?}");
    }
}
