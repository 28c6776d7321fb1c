//! A pair, perhaps with a second path or a disk that can hang.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::TempDir;
use twinvol_rig::{Node, Pair, Side, run, tied_command, within};

use crate::load::{Endpoint, Load, Pattern, Record, Spec, check};
use crate::setup::{Subject, VOLUME_BYTES, bytes_of, scratch};

/// For each writer. Two never write the same block.
pub(super) const WORKING_SET: u64 = 100_000;
const SETTLING: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default)]
pub(super) struct Layout {
    pub has_long_timer: bool,
    /// The nodes then do the work of a network card, so this is only for faults that count packets.
    pub has_single_packets: bool,
    pub has_two_paths: bool,
    pub faulty_disk: Option<Side>,
}

pub(super) struct Site {
    pub pair: Pair,
    /// After the pair, so that the daemons are gone before their files.
    disk: Option<FreezableDisk>,
    _dirs: [TempDir; 2],
}

impl Site {
    pub(super) fn start(subject: &Subject, layout: Layout) -> Result<Site> {
        let dir = |side: Side| scratch(&subject.dirs[side.index()], bytes_of(6 * WORKING_SET));
        let dirs = [dir(Side::A)?, dir(Side::B)?];
        let home = |side: Side| dirs[side.index()].path().join(side.name());
        let disk = layout.faulty_disk.map(|side| FreezableDisk::mount(&home(side))).transpose()?;
        let mut builder = Pair::builder(&subject.binary).size_bytes(VOLUME_BYTES).nbd_over_tcp();
        builder = if layout.has_two_paths { builder.two_paths() } else { builder.cuttable() };
        builder = Side::BOTH.into_iter().fold(builder, |it, side| it.dir(side, home(side)));
        let pair = subject.config.iter().fold(builder, |it, toml| it.config(toml)).init();
        if layout.has_single_packets {
            pair.link().carry_single_packets();
        }
        // Debian's congestion control, whatever this machine has.
        let timer = if layout.has_long_timer { " rto_min 200ms" } else { "" };
        pair.link().route_with(&format!("congctl cubic{timer}"));
        pair.start();
        pair.wait_for("connected");
        Ok(Site { pair, disk, _dirs: dirs })
    }

    pub(super) fn load(&self, side: Side, spec: &Spec) -> Result<Load> {
        let first = side.index() as u64 * WORKING_SET;
        let spec = spec.clone().pattern(Pattern::WorkingSet(first..first + WORKING_SET));
        spec.remembered().start(&Endpoint::volume_of(self.pair.node(side)))
    }

    pub(super) fn check(&self, sides: &[Side], record: &Record) -> Result<()> {
        sides.iter().try_for_each(|side| {
            let volume = Endpoint::volume_of(self.pair.node(*side));
            check(side.name(), &volume, record.contents()).map(drop)
        })
    }

    /// Waits until the pair is level or diverged, and returns whether it is diverged.
    pub(super) fn settle(&self) -> bool {
        let mut states = Default::default();
        let has_settled = within(SETTLING, || {
            // Each `status` starts a process, and many of those would show in the waits.
            sleep(Duration::from_millis(200));
            states = self.pair.nodes().map(Node::try_status).map(|it| Some(it?["state"].clone()));
            let all_say = |state| states.iter().all(|it| it.as_ref().is_some_and(|it| it == state));
            all_say("connected") || all_say("diverged")
        });
        assert!(has_settled, "the pair is still {states:?}");
        states[0] == Some("diverged".into())
    }

    /// Resets the link under a writer, until the nodes begin to forget generations.
    pub(super) fn fill_history(&self, writer: Side) -> Result<()> {
        let (node, load) = (self.pair.node(writer), self.load(writer, &Spec::per_second(500))?);
        let mut remembered = 0;
        while node.count("remembered_generations") > remembered || remembered == 0 {
            remembered = node.count("remembered_generations");
            for reset in 0..60 {
                let peer = twinvol_rig::Link::HOSTS[writer.other().index()];
                run(node.command("ss").args(["--kill", "--tcp", "dst", peer])).ok();
                // After three brief links in a row, the next is not dialled at once.
                sleep(Duration::from_millis(if reset % 3 == 0 { 105 } else { 15 }));
            }
        }
        self.settle();
        load.finish().map(drop)
    }

    pub(super) fn hang_disk(&self, length: Duration) -> Result<()> {
        let disk = self.disk.as_ref().expect("the layout has a faulty disk");
        disk.tell("--freeze")?;
        sleep(length);
        disk.tell("--unfreeze")
    }
}

/// A node's `data`, as ext4 on a loop device. A process that writes to a frozen file system cannot
/// be killed. So a shell looks after it, which thaws and unmounts it however the benchmark ends.
struct FreezableDisk(Child);

impl FreezableDisk {
    const KEEPER: &str = r#"trap '' PIPE; while read how && fsfreeze $how "$0"; do echo; done
        fsfreeze --unfreeze "$0" 2>/dev/null; umount --lazy "$0""#;

    fn mount(home: &Path) -> Result<FreezableDisk> {
        let (image, data) = (home.with_extension("disk"), home.join("data"));
        fs::create_dir_all(&data)?;
        File::create(&image)?.set_len(8 << 30)?;
        run(tied_command("mkfs.ext4").args(["-q", "-b", "4096"]).arg(&image)).ok();
        run(tied_command("mount").args(["-o", "loop,noinit_itable"]).arg(&image).arg(&data)).ok();
        let mut keeper = Command::new("sh");
        keeper.args(["-c", Self::KEEPER]).arg(&data).process_group(0);
        let disk = FreezableDisk(keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        fs::remove_dir(data.join("lost+found"))?;
        Ok(disk)
    }

    fn tell(&self, how: &str) -> Result<()> {
        writeln!(self.0.stdin.as_ref().expect("it is piped"), "{how}")?;
        let answers = std::os::fd::AsFd::as_fd(self.0.stdout.as_ref().expect("it is piped"));
        File::from(answers.try_clone_to_owned()?).read_exact(&mut [0]).context("fsfreeze failed")
    }
}

impl Drop for FreezableDisk {
    fn drop(&mut self) {
        let _this_closes_its_input_first = self.0.wait();
    }
}
