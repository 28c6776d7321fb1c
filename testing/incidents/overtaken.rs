//! An older write is held up, or made again, after a newer one to its block has been acknowledged.
//! Each case aims at a window of some milliseconds, so it is played many times.

use std::collections::HashMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use twinvol_rig::nbd::{Client, Request};
use twinvol_rig::{Builder, Pair, Side, Twin, run, wait_until};

use crate::failed_disk::put_data_in;
use crate::support::*;

fn impatient_depot() -> Builder {
    depot().cuttable().config("patience = '30ms'\npeer_patience = '250ms'")
}

fn page(text: &str) -> Vec<u8> {
    format!("{text:4096}").into_bytes()
}

fn text_at(client: &mut Client, offset: u64) -> String {
    String::from_utf8_lossy(&client.read(offset, 4096).unwrap()).trim_end().into()
}

fn send(client: &mut Client, offset: u64, data: &[u8]) {
    client.halves().0.send(0, Request::Write { offset, data, fua: false }).unwrap();
}

/// Returns how long that took.
fn sell(till: &mut Client) -> Duration {
    let began = Instant::now();
    till.write(16 * MIB, &page("sale")).unwrap();
    began.elapsed()
}

fn become_the_only_writer(pair: &Pair, till: &mut Client) {
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(3500) {
        sell(till);
        sleep(Duration::from_millis(2));
    }
    pair.wait_for("connected");
}

/// T3, G38.
#[test]
fn a_write_that_sat_through_a_short_pause_does_not_land_on_a_newer_one() {
    let pair = impatient_depot().start();
    for turn in 0..20 {
        let (mut a, mut b, at) = (pair.a.client(), pair.b.client(), (256 + turn) * BLOCK);
        become_the_only_writer(&pair, &mut a);
        sell(&mut a);
        assert!(pair.b.pause());
        sleep(Duration::from_millis(5));
        send(&mut b, at, &page("older"));
        sleep(Duration::from_millis(5));
        a.write(at, &page("newer")).unwrap();
        assert_eq!(text_at(&mut a, at), "newer");
        pair.b.resume();
        let answer = b.halves().1.receive();
        assert_eq!(pair.settle(), "connected", "the older got {answer:?}");
        for node in pair.nodes() {
            assert_eq!(text_at(&mut node.client(), at), "newer", "the older got {answer:?}");
        }
    }
}

/// T3, G38.
#[test]
fn a_write_that_a_hung_memo_held_up_does_not_land_on_a_newer_one() {
    wait_for_turn();
    for _ in 0..10 {
        let mut disk = FaultyDisk::new();
        let pair = impatient_depot().dir(Side::B, disk.join("node")).init();
        put_data_in(&pair.b, &pair.scratch().join("data"));
        pair.start();
        pair.wait_for("connected");
        let (mut a, mut b) = (pair.a.client(), pair.b.client());
        become_the_only_writer(&pair, &mut a);

        let (hang, began) = (disk.hang(), Instant::now());
        // A slow sale is the one for which `a` has left.
        while sell(&mut a) < Duration::from_millis(200) && began.elapsed() < Duration::from_secs(2)
        {
            sleep(Duration::from_millis(2));
        }
        send(&mut b, MIB, &page("older"));
        a.write(MIB, &page("newer")).unwrap();
        let acknowledged = Instant::now();
        b.set_timeout(Duration::from_secs(20)).unwrap();
        let answer = b.halves().1.receive();
        let was_held_up = acknowledged.elapsed() > Duration::from_millis(50);
        drop(hang);
        assert_eq!(pair.settle(), "connected", "the older got {answer:?}");
        assert!(text_at(&mut a, MIB) == "newer" || !was_held_up, "the older got {answer:?}");
    }
}

/// Two states of a page with a counter, whose checksums are equal.
pub(crate) fn pages_with_one_checksum() -> [Vec<u8>; 2] {
    let (state, mut seen) = (|count: u32| page(&format!("tickets sold: {count}")), HashMap::new());
    let twin =
        |count| Some([seen.insert(twinvol_store::checksum(0, &state(count)), count)?, count]);
    (0..1 << 22).find_map(twin).expect("32 bits repeat within 22").map(state)
}

/// T105. A long write is made in pieces, and a blink of the link has the earlier ones made again.
#[test]
fn a_piece_that_is_made_again_does_not_undo_a_newer_write_with_its_checksum() {
    Twin::Shipped.run(|| {
        let [old, new] = pages_with_one_checksum();
        let pair = depot().cuttable().size_bytes(64 * MIB).start();
        // This only makes the long write last.
        pair.link().queue("rate 100mbit burst 256k latency 500ms");
        let mut long = vec![0; 32 << 20];
        for _ in 0..3 {
            fastrand::fill(&mut long);
            long[..old.len()].copy_from_slice(&old);
            let (mut till, mut loader) = (pair.a.client(), pair.a.client());
            till.write(0, &page("before")).unwrap();
            send(&mut loader, 0, &long);
            wait_until("its first piece is made", || till.read(0, 4096).unwrap() == old);
            till.write(0, &new).unwrap();
            assert!(till.read(0, 4096).unwrap() == new);

            let reset = ["--kill", "state", "established", "( dport = :7788 or sport = :7788 )"];
            assert_mentions(&run(pair.a.command("ss").args(reset)).ok(), ":7788");
            loader.halves().1.receive().unwrap().result.unwrap();
            pair.wait_for("connected");
            assert!(till.read(0, 4096).unwrap() == new, "the long write took effect twice");
        }
    });
}
