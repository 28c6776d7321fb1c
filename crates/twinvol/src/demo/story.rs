//! What happens in the demo.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use twinvol_host::units::{self, block_bytes};
use twinvol_nbd_client::{self as nbd, Client, Request};
use twinvol_recover::case::Origin;

use super::depot::{Depot, PATIENCE, Server};
use super::sales;
use super::screen::Screen;

/// The sales ledger has one line in each of the volume's first blocks.
const LINE_BYTES: u32 = 64;
/// The camera index is scattered over the whole volume, the hardest case for a resync.
const CAMERA_BLOCKS: u64 = 16_384;
const CAMERA_STRIDE_BLOCKS: u64 = 65_521;
const WRITES_IN_FLIGHT: u64 = 64;
/// Unlimited, the resync would be over before the bar was drawn.
const RESYNC_LIMIT: &str = "16MiB";
/// A node that has only just become the only writer still waits as long as two writers do.
const LINK_SETTLES: Duration = Duration::from_secs(1);

const FIRST_SALE: &str = "08:02 Alder Halt, single, 4.20";
const LONE_SALE: &str = "09:15 Brook End, return, 7.80";
const MIDDAY_SALE: &str = "11:40 Cinder Hill, single, 3.10";
const NORTHS_SALE: &str = "14:31 Dunmoor, return, 12.40";
const SOUTHS_SALE: &str = "14:32 Elm Cross, season, 96.00";
/// Both offices take the next free line, and neither can know of the other.
const CONTESTED_LINE: u64 = 4;
const NORTHS_LAST_SALE: &str = "17:05 Fern Bank, single, 2.90";
const SOUTHS_LAST_SALE: &str = "17:06 Gorse Lane, return, 9.60";
const LAST_LINE: u64 = 5;
const NEXT_DAYS_SALE: &str = "07:48 Hazel Moor, single, 5.30";

const DATABASE: &str = "CREATE TABLE sales (ticket TEXT PRIMARY KEY, fare REAL, refunded INT);
    INSERT INTO sales VALUES ('N-1', 4.20, 0), ('S-1', 7.80, 0);";

struct Story<'a> {
    depot: &'a Depot,
    screen: &'a Screen,
    north: &'a Server,
    south: &'a Server,
}

pub(super) fn tell(depot: &Depot, screen: &Screen, keep: bool) -> Result<()> {
    let [north, south] = depot.servers();
    let story = Story { depot, screen, north, south };
    story.mirror()?;
    story.cut()?;
    story.resync()?;
    story.diverge()?;
    story.resolve()?;
    story.audit()?;
    story.lose_a_disk()?;
    story.back_up()?;
    story.recover()?;
    if !keep {
        screen.chapter(
            "No sale was lost. `twinvol demo --keep` leaves the pair running for you to try.",
        )?;
    }
    Ok(())
}

impl Story<'_> {
    fn mirror(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("1. Two servers in two rooms, and one 4 TiB volume")?;
        depot.wait_for("connected")?;
        screen.check(north.client()?.size_bytes() == 4 << 40, "north and south are connected")?;
        self.sell_on_both_disks(north, 1, FIRST_SALE, south)
    }

    fn cut(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("2. A digger cuts the fibre, and the till hardly notices")?;
        std::thread::sleep(LINK_SETTLES);
        depot.fibre.set_cut(true);
        let start = Instant::now();
        write_ledger(north, 2, LONE_SALE)?;
        let delay = start.elapsed().as_millis();
        screen.say(&format!("north sells: {LONE_SALE}"))?;
        let noticed = north.status()?["state"] == "separated";
        screen.check(noticed, &format!("the sale waited {delay} ms, and north went on alone"))?;

        write_camera_index(north)?;
        screen.say("north's cameras write their index, all over the volume")?;
        let changed = north.count("changed_blocks")?;
        screen.check(
            changed == CAMERA_BLOCKS + 1,
            &format!("it marked {} as changed", units::blocks(changed)),
        )?;
        screen.check(ledger(&mut south.client()?, 2)?.is_empty(), "south has heard none of it")
    }

    fn resync(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("3. The fibre is mended. Only north wrote, so nobody needs to decide")?;
        screen.say(&format!(
            "south catches up by itself (slowed to {RESYNC_LIMIT}/s, so that you can watch)"
        ))?;
        depot
            .servers()
            .iter()
            .try_for_each(|server| server.run("resync", &["--limit", RESYNC_LIMIT]).map(drop))?;
        let (total, sent_before) =
            (north.count("changed_blocks")?, north.count("resync_bytes_sent_total")?);
        depot.fibre.set_cut(false);
        depot.wait_until("south is level", || {
            let status = south.status()?;
            if let Some(missing @ 1..) = status["missing_blocks"].as_u64() {
                screen.progress(total.saturating_sub(missing), total)?;
            }
            Ok(status["state"] == "connected")
        })?;
        screen.progress(total, total)?;
        depot.wait_for("connected")?;
        depot
            .servers()
            .iter()
            .try_for_each(|server| server.run("resync", &["--resume"]).map(drop))?;

        let sent = north.count("resync_bytes_sent_total")? - sent_before;
        let only_changes = sent <= block_bytes(total + total / 10);
        screen.check(
            only_changes,
            &format!("only the changes crossed the link: {} of 4 TiB", units::size(sent)),
        )?;
        screen.check(ledger(&mut south.client()?, 2)? == LONE_SALE, "south has the sale")?;
        self.sell_on_both_disks(south, 3, MIDDAY_SALE, north)?;
        self.operator(north, "verify", &[])
    }

    fn diverge(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("4. Another cut, and this time both rooms sell")?;
        depot.fibre.set_cut(true);
        self.sell(north, CONTESTED_LINE, NORTHS_SALE)?;
        self.sell(south, CONTESTED_LINE, SOUTHS_SALE)?;
        screen.say("Both went into the same line of the ledger. The fibre is mended.")?;
        depot.fibre.set_cut(false);
        depot.wait_for("diverged")?;
        let untouched = ledger(&mut north.client()?, CONTESTED_LINE)? == NORTHS_SALE
            && ledger(&mut south.client()?, CONTESTED_LINE)? == SOUTHS_SALE;
        screen.check(untouched, "the pair has diverged, and neither sale was overwritten")?;
        self.operator(north, "diff", &[])
    }

    fn resolve(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("5. An operator picks the winner")?;
        depot.wait_until("south has no clients", || Ok(south.count("clients")? == 0))?;
        self.operator(north, "resolve", &["--winner", "north", "--yes"])?;
        depot.wait_for("connected")?;
        let line = ledger(&mut south.client()?, CONTESTED_LINE)?;
        screen.check(line == NORTHS_SALE, &format!("connected again, and south now reads: {line}"))
    }

    fn audit(&self) -> Result<()> {
        let Story { depot, screen, north, .. } = self;
        screen.chapter("6. The auditor asks: where is south's sale?")?;
        self.operator(north, "copies", &[])?;
        for server in depot.servers() {
            let copies = server.json("copies")?;
            let uri = copies[0]["uri"].as_str().context("no divergence copy is listed")?;
            let mut copy = Client::connect(&uri.parse()?, PATIENCE)?;
            let line = ledger(&mut copy, CONTESTED_LINE)?;
            let whole = ledger(&mut copy, 1)? == FIRST_SALE && ledger(&mut copy, 2)? == LONE_SALE;
            screen.check(
                whole && line == SOUTHS_SALE,
                &format!("the copy on {} reads: {line}", server.name),
            )?;
        }
        screen
            .say("It is the whole volume as south had it, and it stays until someone releases it.")
    }

    fn lose_a_disk(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("7. They diverge again, and south's disk dies before anyone decides")?;
        depot.fibre.set_cut(true);
        self.sell(north, LAST_LINE, NORTHS_LAST_SALE)?;
        self.sell(south, LAST_LINE, SOUTHS_LAST_SALE)?;
        depot.fibre.set_cut(false);
        depot.wait_for("diverged")?;
        depot.wait_until("north has south's version", || {
            Ok(south.count("unmirrored_blocks")? == 0)
        })?;
        screen.say("The fibre is mended, and each node fetches the other's version.")?;
        south.lose_disk()?;
        screen.say("south's disk is destroyed.")?;
        let read_newest_copy = |server: &Server| -> Result<String> {
            let copies = server.json("copies")?;
            let Some(uri) = copies[1]["uri"].as_str() else { return Ok(String::new()) };
            ledger(&mut Client::connect(&uri.parse()?, PATIENCE)?, LAST_LINE)
        };
        depot.wait_until("north lists its replica", || Ok(!read_newest_copy(north)?.is_empty()))?;
        let line = read_newest_copy(north)?;
        screen
            .check(line == SOUTHS_LAST_SALE, &format!("north's replica of south reads: {line}"))?;

        screen.say("south gets an empty disk, and is filled from north.")?;
        south.start()?;
        depot.wait_for("connected")?;
        let has_both = ledger(&mut south.client()?, LAST_LINE)? == NORTHS_LAST_SALE
            && read_newest_copy(south)? == SOUTHS_LAST_SALE;
        screen.check(has_both, "south has north's sale in the volume, and its own in a copy")
    }

    fn back_up(&self) -> Result<()> {
        let Story { screen, north, south, .. } = self;
        screen.chapter("8. Each night a snapshot, and a backup of only what has changed")?;
        let [full, changes] = ["mon.img", "tue.qcow2"].map(|it| south.dir.with_file_name(it));
        self.operator(north, "snapshot", &["mon"])?;
        self.operator(south, "export", &["--snapshot", "mon", &full.to_string_lossy()])?;
        self.sell(north, LAST_LINE, NEXT_DAYS_SALE)?;
        self.operator(north, "snapshot", &["tue"])?;
        self.operator(
            south,
            "export",
            &["--snapshot", "tue", "--since", "mon", &changes.to_string_lossy()],
        )?;
        let listed = south.json("snapshots")?;
        let uri = listed[0]["uri"].as_str().context("no snapshot is listed")?;
        let line = ledger(&mut Client::connect(&uri.parse()?, PATIENCE)?, LAST_LINE)?;
        screen.check(
            line == NORTHS_LAST_SALE,
            &format!("Monday's snapshot on south still reads: {line}"),
        )
    }

    fn recover(&self) -> Result<()> {
        let Story { depot, screen, north, south } = self;
        screen.chapter("9. With the sales in a database, the loser's go back in")?;
        if !sales::is_installed() {
            return screen.say("Install sqlite3 to see this part.");
        }
        sales::run(&north.uri, DATABASE)?;
        depot.wait_for("connected")?;
        depot.fibre.set_cut(true);
        sales::run(&north.uri, "UPDATE sales SET refunded = 1 WHERE ticket = 'N-1';")?;
        sales::run(&south.uri, "INSERT INTO sales VALUES ('S-2', 96.00, 0);")?;
        screen.say("In another cut, north refunds ticket N-1, and south sells S-2. north wins.")?;
        depot.fibre.set_cut(false);
        depot.wait_for("diverged")?;
        depot.wait_until("south has no clients", || Ok(south.count("clients")? == 0))?;
        north.run("resolve", &["--winner", "north", "--yes"])?;
        depot.wait_for("connected")?;

        let copies = north.json("copies")?;
        let copy = copies.as_array().and_then(|it| it.iter().rfind(|it| it["in_flight"] != true));
        let field = |name| copy.and_then(|it| it[name].as_str()).context("the copy has no base");
        let (id, base, loser) = (field("id")?, field("base_uri")?.parse()?, field("uri")?.parse()?);
        let origin =
            Origin { loser: south.name.into(), copy: Some(id.into()), ..Origin::default() };
        let case = north.dir.with_file_name("case");
        screen.say("The demo mounts nothing, so it hands the file to the part of `twinvol recover` that compares:")?;
        let summary = sales::recover([&base, &loser, &north.uri], origin, &case)?;
        screen.transcript(&format!("cat {}/summary.txt", case.display()), &summary)?;

        let sql = fs::read_to_string(case.join("changes.sql"))?;
        sales::run(&north.uri, &sql)?;
        let rows = sales::run(&north.uri, "SELECT ticket, refunded FROM sales ORDER BY ticket;")?;
        screen
            .check(rows == "N-1|1\nS-1|0\nS-2|0", "S-2 is recovered, and N-1 is still refunded")?;
        screen.check(sales::run(&north.uri, &sql).is_err(), "the SQL does not apply twice")?;
        self.operator(north, "settle", &[id, "--evidence", &case.to_string_lossy()])
    }

    fn sell(&self, server: &Server, line: u64, sale: &str) -> Result<()> {
        write_ledger(server, line, sale)?;
        self.screen.say(&format!("{} sells: {sale}", server.name))
    }

    fn sell_on_both_disks(
        &self,
        seller: &Server,
        line: u64,
        sale: &str,
        other: &Server,
    ) -> Result<()> {
        self.sell(seller, line, sale)?;
        let is_seen = ledger(&mut other.client()?, line)? == sale;
        self.screen.check(is_seen, &format!("{} has it too", other.name))
    }

    fn operator(&self, server: &Server, subcommand: &str, arguments: &[&str]) -> Result<()> {
        let typed = [&["twinvol", subcommand, server.name], arguments].concat().join(" ");
        self.screen.transcript(&typed, &server.run(subcommand, arguments)?)
    }
}

fn write_ledger(server: &Server, line: u64, sale: &str) -> Result<()> {
    Ok(server.client()?.write(block_bytes(line), sale.as_bytes())?)
}

fn ledger(client: &mut Client, line: u64) -> Result<String> {
    let bytes = client.read(block_bytes(line), LINE_BYTES)?;
    Ok(String::from_utf8_lossy(&bytes).trim_end_matches('\0').to_owned())
}

fn write_camera_index(server: &Server) -> Result<()> {
    let (mut sender, mut receiver) = server.client()?.split();
    let mut frame = [0; twinvol_store::BLOCK_BYTES];
    for batch in 0..CAMERA_BLOCKS / WRITES_IN_FLIGHT {
        for cookie in 1..=WRITES_IN_FLIGHT {
            fastrand::fill(&mut frame);
            let offset = block_bytes((batch * WRITES_IN_FLIGHT + cookie) * CAMERA_STRIDE_BLOCKS);
            sender.queue(cookie, Request::Write { offset, data: &frame, fua: false })?;
        }
        sender.push()?;
        for _ in 0..WRITES_IN_FLIGHT {
            receiver.receive()?.result.map_err(nbd::Error::Failed)?;
        }
    }
    Ok(())
}
