//! What befalls a pair in many incidents, and what its operator does.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use twinvol_rig::nbd::Request;
use twinvol_rig::{Node, Output, PATIENCE, Pair, Side, wait_until, within};

use super::{BLOCK, FaultyDisk, Record, copy_dir, data_dir, pages, store_files, text, tool};

pub(crate) const PAUSE: &[&str] = &["--pause"];
pub(crate) const RESUME: &[&str] = &["--resume"];
/// Keeps a pair linked however long a test holds up one of its nodes.
pub(crate) const NEVER_GIVE_UP: &str =
    "patience = '0s'\nlink_timeout = '60s'\ndisk_timeout = '60s'";

/// Steps that most incidents have.
pub(crate) trait Incident {
    /// Heals the link, and waits until both nodes are in `state`.
    fn rejoin(&self, state: &str);

    /// Waits until the pair is level, and checks both nodes against the record and each other.
    fn assert_level(&self, record: &Record);

    /// Waits until the pair is diverged, with both versions whole on both disks.
    fn wait_for_replicas(&self);

    /// Waits until the nodes agree that they are `connected` or `diverged`, and says which.
    fn settle(&self) -> String;

    /// Lets the resync run at this rate, or not at all.
    fn limit_resync(&self, option: &[&str]);

    /// Lets a paused resync move about a third of its blocks, and pauses it again.
    fn advance_resync(&self, target: &Node);

    /// The bytes that both nodes have sent for resyncs since they started.
    fn resync_bytes(&self) -> u64;
}

impl Incident for Pair {
    #[track_caller]
    fn rejoin(&self, state: &str) {
        self.link().heal();
        self.wait_for(state);
    }

    #[track_caller]
    fn assert_level(&self, record: &Record) {
        self.wait_for("connected");
        for node in self.nodes() {
            assert_eq!((node.count("changed_blocks"), node.count("missing_blocks")), (0, 0));
            if node.status()["access"] == "exclusive" {
                record.assert_in(&mut node.reader(), &node.settings.name);
            } else {
                record.assert_on(node);
            }
        }
        self.a.run("verify", &[]).ok();
    }

    #[track_caller]
    fn wait_for_replicas(&self) {
        for node in self.nodes() {
            node.wait_until("both versions are on both disks", PATIENCE, |status| {
                let any = |field: &str| status[field].as_u64() > Some(0);
                status["state"] == "diverged" && !any("missing_blocks") && !any("unmirrored_blocks")
            });
        }
    }

    #[track_caller]
    fn settle(&self) -> String {
        let mut states = [String::new(), String::new()];
        wait_until("the pair settles", || {
            states = self.nodes().map(Node::state);
            states == ["connected"; 2] || states == ["diverged"; 2]
        });
        states[0].clone()
    }

    #[track_caller]
    fn limit_resync(&self, option: &[&str]) {
        for node in self.nodes().into_iter().filter(|node| node.is_running()) {
            node.run("resync", option).ok();
        }
    }

    #[track_caller]
    fn advance_resync(&self, target: &Node) {
        let has_work = |status: &Value| status["missing_blocks"].as_u64() > Some(0);
        let status = target.wait_until("blocks are missing", PATIENCE, has_work);
        let missing = status["missing_blocks"].as_u64().unwrap();
        // Five seconds for all of it leaves a slow machine time to pause before the end.
        self.limit_resync(&["--limit", &(missing * BLOCK / 5).to_string()]);
        target.wait_until("a third has moved", PATIENCE, |status| {
            status["missing_blocks"].as_u64().unwrap() <= missing * 2 / 3
        });
        self.limit_resync(PAUSE);
        assert!(target.count("missing_blocks") > 0, "the resync ignored its limit");
    }

    fn resync_bytes(&self) -> u64 {
        self.nodes().iter().map(|node| node.count("resync_bytes_sent_total")).sum()
    }
}

/// Runs `resolve` without a question.
pub(crate) fn resolve(on: &Node, winner: &str, options: &[&str]) -> Output {
    on.run("resolve", &[&["--winner", winner, "--yes"], options].concat())
}

/// Each node writes while the other is stopped, which needs no firewall. Returns what each wrote.
pub(crate) fn diverge_by_turns(
    pair: &Pair,
    on_a: impl IntoIterator<Item = u64>,
    on_b: impl IntoIterator<Item = u64>,
) -> [Record; 2] {
    let written = write_by_turns(pair, on_a, on_b);
    pair.a.start();
    pair.wait_for("diverged");
    written
}

/// The same, but with the resync paused, so that each version stays on one disk.
pub(crate) fn diverge_without_replicas(
    pair: &Pair,
    on_a: impl IntoIterator<Item = u64>,
    on_b: impl IntoIterator<Item = u64>,
) {
    write_by_turns(pair, on_a, on_b);
    pair.limit_resync(PAUSE);
    pair.a.start();
    pair.wait_for("diverged");
}

fn write_by_turns(
    pair: &Pair,
    on_a: impl IntoIterator<Item = u64>,
    on_b: impl IntoIterator<Item = u64>,
) -> [Record; 2] {
    pair.b.stop();
    let on_a = Record::written(&pair.a, on_a);
    pair.a.stop();
    pair.b.start();
    [on_a, Record::written(&pair.b, on_b)]
}

/// The source of the last resync orders the pair's writes, so its own reach its disk first.
pub(crate) fn let_lead(pair: &Pair, side: Side, record: &mut Record, block: u64) {
    pair.node(side.other()).stop();
    record.write(pair.node(side), [block]);
    pair.node(side.other()).start();
    pair.wait_for("connected");
}

/// Takes a backup of `b`'s directory, as an administrator would: with the daemon stopped.
pub(crate) fn back_up(pair: &Pair) -> PathBuf {
    let backup = pair.scratch().join("backup");
    pair.b.stop();
    copy_dir(&pair.b.settings.dir, &backup);
    pair.b.start();
    pair.wait_for("connected");
    backup
}

/// Copies a running node's directory once its disk rests, which is what a snapshot would hold.
pub(crate) fn snapshot(pair: &Pair, node: &Node) -> PathBuf {
    let snapshot = pair.scratch().join(format!("{}-snapshot", node.settings.name));
    wait_for_rest(node);
    copy_dir(&node.settings.dir, &snapshot);
    snapshot
}

/// A store takes format 8 just after its first meeting.
pub(crate) fn wait_for_twins(pair: &Pair) {
    wait_until("both stores have format 8", || {
        pair.nodes().iter().all(|node| node.status()["store_format"] == 8)
    });
}

pub(crate) fn wait_for_rest(node: &Node) {
    wait_until("the disk rests", || {
        let syncs = node.count("disk_syncs_total");
        !within(Duration::from_millis(500), || node.count("disk_syncs_total") > syncs)
    });
}

/// Returns once all that was written has left `node`'s log. It uses the volume's last MiB, and takes ten
/// seconds, unless the disk is so small that a few MiB fill the log.
pub(crate) fn sweep(node: &Node) {
    let end = node.client().size_bytes() / BLOCK;
    let last = Record::written(node, [end - 1]).content(end - 1);
    let is_swept = || !pages(&data_dir(node).join("blocks"), |page| page == last).is_empty();
    for _ in (0..24).take_while(|_| !is_swept()) {
        Record::written(node, end - 256..end - 1);
    }
    Record::default().trim(node, end - 256..end - 1);
    wait_until("the log is swept", || {
        wait_for_rest(node);
        is_swept()
    });
    wait_for_rest(node);
}

/// Puts the store in `data` back into the node's own files, and leaves no sign of a copy, as when a disk
/// is rolled back.
pub(crate) fn roll_back_store(node: &Node, data: &Path) {
    for name in store_files() {
        tool("cp", &["--sparse=always", text(&data.join(name)), text(&data_dir(node))]);
    }
}

/// The same for the memo. Its stamp goes back with it, and so names its last save.
pub(crate) fn roll_back_memo(node: &Node, memo: &Path) {
    write_memo_without_times(node, std::fs::read(memo).unwrap());
    let file = std::fs::read(node.settings.dir.join("memo")).unwrap();
    let sequence = |slot: &[u8]| u64::from_be_bytes(slot[32..40].try_into().unwrap());
    let last = file.chunks(64 << 10).map(sequence).max().unwrap();
    let (saved, now) = (last >> 10, std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
    let stamp = node.settings.dir.join("memo-stamp");
    // A snapshot takes the inode back too, with its attributes.
    let _it_may_be_gone = std::fs::remove_file(&stamp);
    std::fs::write(&stamp, format!("{saved:020} {now:020} {last:020} {saved:020}\n")).unwrap();
    let date = std::time::UNIX_EPOCH + Duration::from_micros(saved);
    std::fs::File::open(stamp).unwrap().set_modified(date).unwrap();
}

/// A test cannot keep the file's times. So each slot gets the next sequence number, which gives no time
/// to hold them against.
pub(crate) fn write_memo_without_times(node: &Node, mut file: Vec<u8>) {
    let hash = |body: &[u8]| aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, body);
    for slot in file.chunks_mut(64 << 10) {
        let (sum, body) = slot.split_at_mut(32);
        let length = 12 + u32::from_be_bytes(body[8..12].try_into().unwrap()) as usize;
        if let Some(body) = body.get_mut(..length).filter(|it| hash(it).as_ref() == sum) {
            let sequence = u64::from_be_bytes(body[..8].try_into().unwrap());
            body[..8].copy_from_slice(&(sequence + 1).to_be_bytes());
            sum.copy_from_slice(hash(body).as_ref());
        }
    }
    std::fs::write(node.settings.dir.join("memo"), file).unwrap();
}

/// Kills the node, and starts it on a copy of `backup`.
pub(crate) fn restore(node: &Node, backup: &Path) {
    node.kill();
    node.wipe();
    copy_dir(backup, &node.settings.dir);
    node.start();
}

/// No write on either node is answered while `disk` hangs. The pair must [`NEVER_GIVE_UP`].
#[track_caller]
pub(crate) fn assert_writes_wait_for(disk: &mut FaultyDisk, pair: &Pair) {
    for writer in pair.nodes() {
        let (mut sender, mut receiver) = writer.client().split();
        let hang = disk.hang();
        sender.send(0, Request::Write { offset: 0, data: &[1; 4096], fua: false }).unwrap();
        receiver.stream().set_timeout(Duration::from_millis(500)).unwrap();
        let early = receiver.try_receive().unwrap();
        assert!(early.is_none(), "{} did not wait for the disk", writer.settings.name);
        drop(hang);
        receiver.stream().set_timeout(PATIENCE).unwrap();
        receiver.receive().unwrap().result.unwrap();
    }
}
