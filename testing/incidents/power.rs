//! A power loss of either node or both, under load, needs no operator unless both sides wrote.
//!
//! Both of a server's disks forget what was not flushed, and its client dies with it.

use twinvol_drill::disk::{Disk, FileSystem, Unflushed};
use twinvol_rig::nbd::Client;
use twinvol_rig::{PATIENCE, Side};

use crate::failed_disk::with_data_in;
use crate::support::*;

use Server::{First, Second};
use Step::{BothOff, Off, On, Sell};

/// The first is the one that is selling when a story begins.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Server {
    First,
    Second,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Off(Server),
    BothOff,
    On(Server),
    /// A new local client opens the volume there, and sells until that server loses power.
    Sell(Server),
}

const STORIES: &[&[Step]] = &[
    &[Off(First), On(First), Sell(First)],
    &[Off(First), Sell(Second), On(First)],
    &[Off(Second), On(Second)],
    &[BothOff, On(First), Sell(First), On(Second)],
    &[BothOff, On(Second), On(First)],
    &[Off(Second), Off(First), On(Second), On(First)],
    &[Off(Second), Off(First), On(First), Sell(First), On(Second)],
    &[Off(First), Sell(Second), Off(Second), On(First), On(Second)],
    &[Off(First), Off(Second), On(Second), Sell(Second), On(First)],
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cut {
    Never,
    /// The link goes with the power, while writes are in flight.
    WithThePower,
    /// The first server is selling alone by then.
    Before,
}

struct Seller {
    side: Side,
    load: Load,
    /// The load may be reading when the power goes, so this makes sure of writes in flight.
    last_gasp: Client,
    _process: LocalProcess,
}

impl Seller {
    #[track_caller]
    fn start(pair: &Servers, side: Side, record: &Record, first_block: u64) -> Seller {
        let node = pair.node(side);
        if !pair.node(side.other()).is_running() {
            node.wait_until("it misses its peer", PATIENCE, |status| status["linked"] == false);
        }
        let (_process, [client, last_gasp]) = LocalProcess::open_twice(node);
        let load = Load::over(client, node, record, first_block..first_block + 500);
        Seller { side, load, last_gasp, _process }
    }
}

fn play(pair: &Servers, first: Side, story: &[Step], cut: Cut, record: &mut Record) {
    let side = |server| if server == First { first } else { first.other() };
    let mut sellers = vec![Seller::start(pair, first, record, 0)];
    if cut == Cut::Before {
        pair.separate();
        sellers.iter().for_each(|seller| seller.load.assert_advancing());
    }
    for (index, &step) in story.iter().enumerate() {
        let victims = match step {
            Off(server) => vec![side(server)],
            BothOff => Side::BOTH.to_vec(),
            On(server) => {
                pair.node(side(server)).start();
                continue;
            }
            Sell(server) => {
                let first_block = 1000 * sellers.len() as u64;
                sellers.push(Seller::start(pair, side(server), record, first_block));
                continue;
            }
        };
        let mut doomed;
        (doomed, sellers) =
            sellers.into_iter().partition::<Vec<_>, _>(|seller| victims.contains(&seller.side));
        pair.lose_power(&victims, || {
            for Seller { last_gasp, .. } in &mut doomed {
                record.send(last_gasp, 500..508).unwrap();
            }
            if index == 0 && cut == Cut::WithThePower {
                pair.link().cut();
            }
        });
        doomed.into_iter().for_each(|seller| seller.load.finish_interrupted(record));
        sellers.iter().for_each(|seller| seller.load.assert_advancing());
    }

    if cut != Cut::Never {
        pair.link().heal();
    }
    for node in pair.nodes() {
        node.wait_until("it is level", PATIENCE, |status| {
            assert_eq!(status["switch_waits"], false, "it waits for a dead client: {status}");
            assert_ne!(status["state"], "diverged", "only one side wrote: {status}");
            status["state"] == "connected"
        });
    }
    assert_healthy(pair);
    sellers.into_iter().for_each(|seller| seller.load.finish(record));
    for node in pair.nodes() {
        pair.nodes().iter().for_each(|node| wait_for_holders(node, &[]));
        let mut client = node.client();
        record.assert_in(&mut client, &node.settings.name);
        client.disconnect().unwrap();
    }
    pair.a.run("verify", &[]).ok();
}

/// One pair goes through all the stories, and its nodes take turns at being the first.
fn no_power_loss_needs_an_operator(access: &str, cut: Cut) {
    // No test can wait for this grace period, so a dead client's hold must end without it.
    let config = format!("access = '{access}'\nhold_grace = '1h'\npeer_search = '100ms'");
    let (pair, mut record) = (Servers::start(depot().config(&config)), Record::default());
    let has_one_writer = |story: &&&[Step]| cut != Cut::Before || !story.contains(&Sell(Second));
    for (story, first) in STORIES.iter().filter(has_one_writer).zip(Side::BOTH.into_iter().cycle())
    {
        eprintln!("{first:?} is the first in {story:?}");
        play(&pair, first, story, cut, &mut record);
    }
}

#[test]
fn power_losses_need_no_operator_on_a_shared_volume() {
    no_power_loss_needs_an_operator("shared", Cut::Never);
}

#[test]
fn power_losses_need_no_operator_on_an_exclusive_volume() {
    no_power_loss_needs_an_operator("exclusive", Cut::Never);
}

#[test]
fn power_losses_that_take_the_link_too_need_no_operator_on_a_shared_volume() {
    no_power_loss_needs_an_operator("shared", Cut::WithThePower);
}

#[test]
fn power_losses_that_take_the_link_too_need_no_operator_on_an_exclusive_volume() {
    no_power_loss_needs_an_operator("exclusive", Cut::WithThePower);
}

#[test]
fn power_losses_in_a_cut_need_no_operator_on_a_shared_volume() {
    no_power_loss_needs_an_operator("shared", Cut::Before);
}

#[test]
fn power_losses_in_a_cut_need_no_operator_on_an_exclusive_volume() {
    no_power_loss_needs_an_operator("exclusive", Cut::Before);
}

#[test]
fn power_losses_need_no_operator_on_a_shared_volume_with_clients_on_both_nodes() {
    let (pair, mut record) = (Servers::start(depot()), Record::default());
    for first in Side::BOTH {
        for story in [
            &[Sell(Second), Off(First), On(First)][..],
            &[Sell(Second), BothOff, On(First), On(Second)],
        ] {
            eprintln!("{first:?} is the first in {story:?}");
            play(&pair, first, story, Cut::Never, &mut record);
        }
    }
}

#[test]
fn an_answered_commit_has_its_echo_after_a_power_loss_even_beside_a_snapshot() {
    wait_for_turn();
    for (file_system, reflink) in [(FileSystem::Ext4, "never"), (FileSystem::Xfs, "always")] {
        let scratch = tempfile::tempdir().unwrap();
        let [root, image] = ["disk", "image"].map(|it| scratch.path().join(it));
        let disk = Disk::with(file_system, &root, image).unwrap();
        let pair = with_data_in(depot(), Side::A, &root.join("data"));
        tool("sync", &["--file-system", text(&root)]);
        pair.a.wait_until("it has twins", PATIENCE, |status| status["store_format"] == 8);
        let [log, twin, copy] = ["data/log", "data/log-twin", "copy"].map(|it| root.join(it));
        let (mut client, sale) = (pair.a.client(), [0x5a; 4096]);
        (0..10).for_each(|_| client.write(0, &[1; 4096]).unwrap());
        tool("cp", &[&format!("--reflink={reflink}"), text(&twin), text(&copy)]);
        tool("sync", &["--file-system", text(&root)]);

        client.write(0, &sale).unwrap();
        disk.lose_power(Unflushed::AllLost, &mut fastrand::Rng::with_seed(0));
        pair.a.kill();
        disk.power_on().unwrap();
        let [log, twin] = [log, twin].map(|it| std::fs::read(it).unwrap());
        let blocks = Vec::from_iter(log.chunks(sale.len()));
        let head = blocks[blocks.iter().position(|it| *it == sale).unwrap() - 2];
        assert!(twin.chunks(sale.len()).any(|it| it == head), "no echo on {file_system:?}");
    }
}
