//! A real ext4 or XFS on a disk that forgets whatever was not flushed, direct writes included.
//!
//! ```text
//! the node's directory -> ext4 -> loop device -> FUSE file (device) -> memory (medium)
//! ```
//!
//! A power loss takes four steps, in this order: hang the disk, send the node SIGKILL,
//! [`Disk::lose_power`], and once the node is gone, [`Disk::power_on`]. The hang ensures that the
//! node is never told of a flush that did not happen. Needs root.

mod device;
mod file_system;
mod image;
mod medium;

use std::fs;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FallocateFlags, fallocate};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use twinvol_load::Content;

use device::Device;
pub use device::Health;
pub use file_system::FileSystem;
use image::Image;
pub use medium::{Platter, Unflushed};

const DISK_BYTES: u64 = 8 << 30;
const FILLER: &str = "filler";
/// `data/blocks` begins with them. See `docs/architecture.md`.
pub(crate) const SUPERBLOCKS: u64 = 2;

pub struct Disk {
    device: Device,
    file: PathBuf,
    file_system: FileSystem,
    mount_point: PathBuf,
    _session: fuser::BackgroundSession,
}

impl Disk {
    /// Formats a new disk with ext4 and mounts it, using `mount_point.img` as well.
    pub fn new(mount_point: &Path) -> Result<Disk> {
        Disk::with_file(mount_point, mount_point.with_extension("img"))
    }

    /// `file` is where the kernel is shown the device.
    pub fn with_file(mount_point: &Path, file: PathBuf) -> Result<Disk> {
        Disk::with(FileSystem::Ext4, mount_point, file)
    }

    pub fn with(file_system: FileSystem, mount_point: &Path, file: PathBuf) -> Result<Disk> {
        Disk::with_size(file_system, mount_point, file, DISK_BYTES)
    }

    /// It takes memory only for what is written.
    pub fn with_size(
        file_system: FileSystem,
        mount_point: &Path,
        file: PathBuf,
        bytes: u64,
    ) -> Result<Disk> {
        fs::create_dir_all(mount_point)?;
        fs::write(&file, [])?;
        let device = Device::default();
        device.with(|drive| drive.bytes = bytes);
        let session = fuser::spawn_mount(device.clone(), &file, &fuser::Config::default())
            .context("cannot mount FUSE; the drill needs root and /dev/fuse")?;
        let mount_point = mount_point.to_owned();
        let disk = Disk { device, file, file_system, mount_point, _session: session };
        run(file_system.mkfs().arg(&disk.file))?;
        disk.mount()?;
        Ok(disk)
    }

    /// From now on, flushed pages go to this empty file, so the disk can hold more than memory does.
    /// A backup of it is then good only until the next flush. Blocks of `content` take eight bytes each.
    pub fn keep_in(&self, image: fs::File, content: Option<Content>) -> Result<()> {
        image.set_len(self.device.with(|drive| drive.bytes))?;
        self.device.with(|drive| drive.medium.image = Some(Image::new(image, content)));
        Ok(())
    }

    pub fn set_health(&self, health: Health) {
        self.device.with(|drive| drive.health = health);
    }

    pub fn set_flush_time(&self, time: Duration) {
        self.device.with(|drive| drive.flush_time = time);
    }

    /// During `work`, the sectors that begin with `mark` cannot be read. The file system's own are
    /// spared, or it would give up for good. Returns how many reads failed.
    pub fn fail_reads(&self, mark: [u8; 4], work: impl FnOnce()) -> u64 {
        self.device.with(|drive| drive.unreadable = Some(mark));
        work();
        self.device.with(|drive| {
            drive.unreadable = None;
            std::mem::take(&mut drive.failed_reads)
        })
    }

    /// Hangs the disk in the flush after the next `flushes`, or at `limit` if it does not come.
    pub fn hang_in_flush(&self, flushes: u32, limit: Duration) {
        self.set_health(Health::HangsAfterFlushes(flushes));
        self.wait_until_hung(limit);
    }

    /// Waits for [`Health::HangsAfterFlushes`] to run out, and hangs the disk at `limit` anyway.
    /// Returns whether it ran out.
    pub fn wait_until_hung(&self, limit: Duration) -> bool {
        self.device.wait_until_hung(limit);
        self.device.with(|drive| {
            drive.tripwire = None;
            std::mem::replace(&mut drive.health, Health::Hung) == Health::Hung
        })
    }

    /// Arranges a hang `flushes` after the next write to these `blocks` of one of the files.
    pub fn hang_after_write_to(
        &self,
        files: &[PathBuf],
        blocks: Range<u64>,
        flushes: u32,
    ) -> Result<()> {
        let output = Command::new("filefrag").args(["-e", "-b4096"]).args(files).output()?;
        let extent = |line: &str| {
            let numbers = line.split([':', '.', ' ']).filter(|word| !word.is_empty()).take(6);
            let numbers: Vec<u64> = numbers.map(|word| word.parse().ok()).collect::<Option<_>>()?;
            let [_, logical, _, physical, _, length] = numbers[..] else { return None };
            let at = |block: u64| (physical + length.min(block.saturating_sub(logical))) * 4096;
            Some(at(blocks.start)..at(blocks.end)).filter(|it| !it.is_empty())
        };
        let ranges: Vec<_> =
            String::from_utf8_lossy(&output.stdout).lines().filter_map(extent).collect();
        ensure!(!ranges.is_empty(), "{files:?} have no blocks on the disk");
        self.device
            .with(|drive| drive.tripwire = Some((ranges, Health::HangsAfterFlushes(flushes))));
        Ok(())
    }

    /// The same for a write by the sweep of the store in `data`: to its map, or else to its slots.
    pub fn hang_after_sweep(&self, data: &Path, to_map: bool, flushes: u32) -> Result<()> {
        let (name, first) = if to_map { ("map", 0) } else { ("blocks", SUPERBLOCKS) };
        self.hang_after_write_to(&[data.join(name)], first..u64::MAX, flushes)
    }

    /// Takes all the free space, until [`Disk::make_room`].
    pub fn fill(&self) -> Result<()> {
        let filler = fs::File::create(self.mount_point.join(FILLER))?;
        let take = |bytes| {
            let end = filler.metadata()?.len().cast_signed();
            anyhow::Ok(fallocate(&filler, FallocateFlags::empty(), end, bytes).is_ok())
        };
        // What it is refused, ext4 takes a part of, and XFS may not.
        for power in (12..=33).rev() {
            while take(1 << power)? {}
        }
        // Or the next power loss would make room.
        Ok(filler.sync_all()?)
    }

    /// As [`Disk::fill`], but for `bytes`.
    pub fn fill_leaving(&self, bytes: u64) -> Result<()> {
        self.fill()?;
        let filler = fs::File::options().write(true).open(self.mount_point.join(FILLER))?;
        filler.set_len(filler.metadata()?.len().saturating_sub(bytes))?;
        Ok(filler.sync_all()?)
    }

    pub fn make_room(&self) -> Result<()> {
        fs::remove_file(self.mount_point.join(FILLER))?;
        // Or the next power loss would bring the filler back.
        Ok(fs::File::open(&self.mount_point)?.sync_all()?)
    }

    /// Flips one bit in every page that holds exactly one of `blocks`, and counts those.
    pub fn flip_bits(&self, blocks: &[Vec<u8>], rng: &mut fastrand::Rng) -> usize {
        self.device.with(|drive| drive.medium.flip_bits(blocks, rng))
    }

    /// Returns how many pages were at stake. From now on the disk answers, so that the kernel can
    /// let go of it, but keeps nothing.
    pub fn lose_power(&self, unflushed: Unflushed, rng: &mut fastrand::Rng) -> usize {
        self.device.with(|drive| {
            drive.health = Health::Working;
            drive.medium.lose_power(unflushed, rng)
        })
    }

    /// Drops all that the kernel remembers of the disk, and mounts what was safe.
    pub fn power_on(&self) -> Result<()> {
        self.restore(self.backup())
    }

    /// What a snapshot of the device would hold at this moment.
    pub fn backup(&self) -> Platter {
        self.device.with(|drive| drive.medium.safe())
    }

    pub fn restore(&self, platter: Platter) -> Result<()> {
        self.unmount()?;
        self.device.with(|drive| drive.medium.restore(platter));
        self.mount()
    }

    fn mount(&self) -> Result<()> {
        // `mount -o loop` would first look at every loop device, and wait for any that hangs.
        let output = Command::new("losetup").args(["--find", "--show"]).arg(&self.file).output()?;
        ensure!(output.status.success(), "no loop device: {output:?}");
        let device = String::from_utf8(output.stdout)?;
        let options = [self.file_system.mount_options(), &[device.trim_end()]].concat();
        let mounted = run(Command::new("mount").args(options).arg(&self.mount_point));
        // While it is mounted, this only makes it go with the mount.
        run(Command::new("losetup").args(["--detach", device.trim_end()]))?;
        mounted
    }

    pub fn unmount(&self) -> Result<()> {
        self.set_health(Health::Working);
        if !self.attached()? {
            return Ok(());
        }
        // The kernel closes a dead process's io_uring files a little after the process is gone.
        let deadline = Instant::now() + Duration::from_secs(20);
        while let Err(error) = run(Command::new("umount").arg(&self.mount_point)) {
            if Instant::now() > deadline {
                return Err(error);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        // A namespace that copied the mount would keep the file system, and its cache, alive.
        while self.attached()? {
            ensure!(Instant::now() < deadline, "{} is still in use", self.file.display());
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    fn attached(&self) -> Result<bool> {
        Ok(fs::read_dir("/sys/block")?.flatten().any(|device| {
            let backing = fs::read_to_string(device.path().join("loop/backing_file"));
            backing.is_ok_and(|path| Path::new(path.trim_end()) == self.file)
        }))
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            eprintln!("{error:#}");
        }
    }
}

/// Moves this process's mounts to a namespace of their own, so that they go when it ends, however it
/// ends. Call it before starting any thread, and keep the result.
///
/// The last process to leave a namespace unmounts its ext4, which writes to the FUSE file. If that
/// were this process it would wait for itself, so a child stays until our end of its pipe closes.
pub fn make_mounts_private() -> Result<Child> {
    unshare(CloneFlags::CLONE_NEWNS).context("the drill needs root")?;
    let none = None::<&str>;
    mount(none, "/", none, MsFlags::MS_REC | MsFlags::MS_PRIVATE, none)?;
    let mut keeper = Command::new("cat");
    keeper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    Ok(keeper.spawn()?)
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("{command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
