//! The node's and the fleet's pages, in a real browser. Screenshots go to `target/tmp/pages`.

use std::net::TcpStream;

use serde_json::json;
use twinvol_rig::{Process, run, tied_command, unused_address, wait_until};

use crate::support::*;

const TABLE: &str =
    "label: gpt\nstart=1MiB, size=500MiB, name=tickets\nsize=300MiB, name=rosters\nname=logs";
/// A partition table makes the volume exclusive, and the writers here never disconnect cleanly.
const KEEP_HOLDS: &str = "hold_grace = '1h'";
const MARKUP: &str = "<img/src=x/onerror=alert(1)>";

/// Runs of blocks that thin out from `start_mib`, as a file system's might.
fn scattered(start_mib: u64, runs: u64) -> impl Iterator<Item = u64> {
    (0..runs).flat_map(move |run| {
        let start = (start_mib + 2 * run + run * run / 12) * MIB / BLOCK;
        start..start + 1 + (run * 37 + start_mib) % (200 / (1 + run / 3))
    })
}

#[test]
fn a_nodes_page_follows_a_divergence_to_its_end_without_being_reloaded() {
    let pair = depot().http().config("peer_search = '0s'").config(KEEP_HOLDS).start();
    partition(&pair.a, TABLE);
    pair.b.stop();
    Record::written(&pair.a, 5000..5010);
    pair.b.start();
    pair.wait_for("connected");
    let on_a = Vec::from_iter(scattered(20, 45).chain(scattered(820, 14)));
    let on_b = Vec::from_iter(scattered(20, 6).chain(scattered(520, 32)));
    diverge_without_replicas(&pair, on_a, on_b);

    let mut browser = Browser::start();
    browser.open(pair.a.settings.http.as_ref().unwrap());
    browser.evaluate("window.neverReloaded = true");
    assert_eq!(browser.text("h1"), "depot is diverged");
    assert_eq!(browser.text(".node h2"), "a holder diverged | b holder diverged");
    assert_eq!(browser.text(".partitions text"), "1 tickets | 2 rosters | 3 logs");
    // Where each strip's last bar is drawn, in MiB: the last runs start at 860, 32 and 662.
    let last_bars = browser.evaluate(
        "all('.strip').map(strip => {
            const [whole, bar] = [strip, strip.lastChild].map(e => e.getBoundingClientRect());
            return 2 * Math.round(512 * (bar.left + bar.width / 2 - whole.left) / whole.width - 0.5);
        })",
    );
    assert_eq!(last_bars, json!([860, 32, 662]));
    let lanes = "['side-0', 'shared', 'side-1'].map(lane => all('.generation.' + lane).length)";
    assert_eq!(browser.evaluate(lanes), json!([2, 2, 1]));
    browser.screenshot("diverged");

    browser.wait_for("#resync", "paused");
    pair.advance_resync(&pair.b);
    browser.wait_until("all('progress')[0].value >= 10 && text('#resync').includes('paused')");
    browser.screenshot("resyncing");

    pair.limit_resync(RESUME);
    resolve(&pair.a, "a", &["--disconnect-clients"]).ok();
    browser.wait_for("h1", "connected");
    assert_eq!(browser.text("#map"), "");
    assert_mentions(&browser.text("#copies"), copy_id(&pair.a.copies()[0]));
    // The loser's writes are no part of the volume's history. They are in the table of copies.
    assert_eq!(browser.evaluate(lanes), json!([2, 2, 0]));
    assert_mentions(&browser.text("#copies"), "b's version of");
    browser.screenshot("connected-with-a-copy");

    pair.b.stop();
    Record::written(&pair.a, scattered(300, 20));
    browser.wait_for("#map", "unknown");
    assert_eq!(browser.text(".node h2"), "a holder separated | b unknown");
    browser.resize(390, 800);
    browser.prefer_dark();
    assert_eq!(browser.evaluate("document.body.scrollWidth <= innerWidth"), true);
    browser.screenshot("separated-on-a-phone");
    assert_eq!(browser.complaints, [""; 0]);

    assert_eq!(browser.evaluate("all('#stale')[0].hidden"), true);
    pair.a.stop();
    browser.wait_until("!all('#stale')[0].hidden");
    pair.start();
    browser.wait_until("all('#stale')[0].hidden && text('h1').includes('connected')");
    assert_eq!(browser.evaluate("window.neverReloaded"), true);
}

#[test]
fn the_fleets_page_needs_only_a_read_only_key_and_shows_markup_as_text() {
    let fleet = Fleet::new();
    let pairs = ["bath", "hull", "leeds", "york"]
        .map(|name| fleet.enlist(name, depot().config(KEEP_HOLDS)));
    let (key_file, key) = fleet.keygen("page.key");
    for node in pairs.iter().flat_map(|pair| pair.nodes()) {
        let dir = text(&node.settings.dir);
        run(tied_command(BINARY).args(["operator", "add", dir, "page", &key, "--read-only"])).ok();
    }
    let [_, hull, leeds, york] = &pairs;
    // Any client of any node can name a partition.
    partition(&york.a, &format!("label: gpt\nname=\"{MARKUP}\""));
    diverge_by_turns(york, scattered(20, 30), scattered(60, 20));
    hull.b.stop();
    Record::written(&hull.a, 0..300);
    leeds.b.stop();
    Record::written(&leeds.a, 0..900);
    leeds.limit_resync(PAUSE);
    leeds.b.start();
    leeds.wait_for("resyncing");

    let address = unused_address();
    let mut command = fleet.command(BINARY);
    command.args(["fleet", "serve", "--key", &key_file, "--http", &address, "--timeout", "30s"]);
    let _server = Process::spawn(command);
    wait_until("it listens", || TcpStream::connect(&address).is_ok());
    let mut browser = Browser::start();
    browser.open(&address);
    assert_eq!(browser.text("h1"), "3 pairs of 4 need watching");
    assert_eq!(browser.text(".pair a"), "york | hull | leeds | bath");
    assert_eq!(
        browser.text(".pair td:nth-child(2) .pill"),
        "diverged | separated | resyncing | connected"
    );
    browser.screenshot("fleet");

    fleet.append(&format!("ely {MARKUP} {key}"));
    browser.wait_for(".problem", MARKUP);
    let only_our_image = "all('img').length == 1";
    assert_eq!(browser.evaluate(only_our_image), true);

    browser.evaluate("all('.pair a')[0].click()");
    browser.wait_for("h1", "york is diverged");
    browser.wait_until("document.readyState == 'complete'");
    assert_eq!(browser.text(".node h2"), "a holder diverged | b holder diverged");
    assert_eq!(browser.text(".partitions text"), format!("1 {MARKUP}"));
    assert_eq!(browser.evaluate(only_our_image), true);
    assert_eq!(browser.evaluate("all('.generation .ring').length"), 2);
    browser.screenshot("fleet-pair");
    assert_eq!(browser.complaints, [""; 0]);
}
