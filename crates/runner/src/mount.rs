//! The file system on the volume.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatVfsMountFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Setter, opcode};
use rustix::mount::{MountFlags, UnmountFlags};

/// A namespace that is just being made or ended keeps a file system for a moment after its unmount.
const RELEASE_LIMIT: Duration = Duration::from_secs(1);

/// Fails unless [`shut_down`] is sure to work on it.
pub(crate) fn check_kind(file_system: &str) -> Result<()> {
    ensure!(
        ["ext3", "ext4", "xfs"].contains(&file_system),
        "the volume holds {file_system}, which twinvol cannot shut down safely, so a program outside \
         the service could lose its last writes at a stop; move the files to ext4 or XFS, as \
         \"File systems\" in service.md says"
    );
    Ok(())
}

/// The daemon's user and the peer can write any block, so nothing on it may give privileges.
pub(crate) fn mount(device: &str, point: &str, file_system: &str) -> Result<()> {
    ensure!(!is_mounted(point), "something else is mounted on {point}; unmount that");
    // A dead mount that some process still holds would keep XFS from mounting its successor.
    let options = (file_system == "xfs").then_some(c"nouuid");
    rustix::mount::mount(
        device,
        point,
        file_system,
        MountFlags::NOSUID | MountFlags::NODEV,
        options,
    )
    .with_context(|| format!("cannot mount the volume on {point} as {file_system}"))
}

pub fn is_mounted(point: &str) -> bool {
    let found = rustix::fs::statx(CWD, point, AtFlags::empty(), StatxFlags::empty());
    found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

pub fn unmount(point: &str) -> Result<()> {
    match rustix::mount::unmount(point, UnmountFlags::NOFOLLOW) {
        Ok(()) | Err(Errno::INVAL | Errno::NOENT) => Ok(()),
        Err(error) => {
            check_unused(point, &[])?;
            Err(error).with_context(|| format!("cannot unmount {point}"))
        }
    }
}

/// The kernel lets go of a device only with the last mount in any namespace, and the last open file.
pub(crate) fn has_file_system(device: &str) -> bool {
    let exclusively = OFlags::EXCL | OFlags::CLOEXEC;
    rustix::fs::open(device, exclusively, Mode::empty()).err() == Some(Errno::BUSY)
}

/// Unmounts it, and sees that this has ended the file system. If not, it is mounted as before.
pub(crate) fn release(device: &str, point: &str, file_system: &str) -> Result<()> {
    let ours = Mount::at(point);
    unmount(point)?;
    let began = Instant::now();
    while has_file_system(device) {
        if began.elapsed() >= RELEASE_LIMIT {
            let others = ours.map_or(Ok(Vec::new()), |it| mounts_of(it.device, &[], |_| true));
            mount(device, point, file_system)?;
            check_unused(point, &[])?;
            refuse(point, others?)?;
            bail!("{point} is in use by a mount that no process shows; end that first");
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Takes it from the mount point, whatever is in the way. Returns that, if the file system lives on, and
/// so still needs its device.
pub(crate) fn withdraw(device: &str, point: &str, file_system: &str) -> Option<String> {
    let obstacle = format!("{:#}", release(device, point, file_system).err()?);
    eprintln!("detaching the mount, although {obstacle}");
    let _it_may_be_dead = File::open(point).map(rustix::fs::syncfs);
    let works = check(point).is_ok();
    let _it_may_be_gone = abandon(point);
    works.then_some(obstacle)
}

/// Writes everything out and shuts the file system down, in one step. Whoever still has it, by whatever
/// mount, gets errors from then on, and so fills no cache that would be lost with the device.
#[allow(unsafe_code)]
pub(crate) fn shut_down(device: &str, point: &str) -> Result<()> {
    /// `EXT4_IOC_SHUTDOWN`, which is also `XFS_IOC_GOINGDOWN`.
    const SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
    const FREEZE_FIRST: u32 = 0;
    let root = File::open(point).with_context(|| format!("cannot open {point}"))?;
    ensure!(Mount::at(point).is_some_and(|it| it.source == device), "{point} is not the volume");
    let _it_may_be_dead = rustix::fs::syncfs(&root);
    // SAFETY: this request only reads a `u32` from its argument.
    unsafe { rustix::ioctl::ioctl(&root, Setter::<SHUTDOWN, u32>::new(FREEZE_FIRST)) }
        .or_else(|_| make_read_only(&root, point))
        .with_context(|| format!("cannot shut down the file system on {point}"))
}

/// The next best for a kind that [`check_kind`] refuses. It holds for every mount of the file system,
/// but fails while any file is open for writing. Each later write then waits for the device, and so
/// fails once that has gone.
fn make_read_only(root: &File, point: &str) -> Result<(), Errno> {
    let (began, flags) =
        (Instant::now(), MountFlags::SYNCHRONOUS | MountFlags::NOSUID | MountFlags::NODEV);
    let _it_may_be_dead = rustix::mount::mount_remount(point, flags, "");
    loop {
        match rustix::mount::mount_remount(point, flags | MountFlags::RDONLY, "") {
            Err(Errno::BUSY) if began.elapsed() < RELEASE_LIMIT => {
                std::thread::sleep(Duration::from_millis(20));
            }
            outcome => {
                return outcome.inspect_err(|_| _ = rustix::fs::syncfs(root));
            }
        }
    }
}

/// Leaves the file system to those who still use it.
pub(crate) fn abandon(point: &str) -> Result<()> {
    Ok(rustix::mount::unmount(point, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW)?)
}

/// After an I/O error a file system turns read-only, or fails every sync.
pub(crate) fn check(point: &str) -> Result<()> {
    let failed = || format!("the file system on {point} has failed");
    let root = File::open(point).with_context(failed)?;
    root.sync_all().with_context(failed)?;
    ensure!(!rustix::fs::fstatvfs(&root)?.f_flag.contains(StatVfsMountFlags::RDONLY), failed());
    ensure!(is_mounted(point), "{point} was unmounted");
    Ok(())
}

/// Names whatever would keep it from being unmounted, once these units have stopped.
pub(crate) fn check_unused(point: &str, units: &[String]) -> Result<()> {
    let (Ok(root), Some(Mount { device, .. })) = (fs::metadata(point), Mount::at(point)) else {
        return Ok(());
    };
    let own = Mount::seen_by(Path::new("/proc/self")).into_iter().filter(|it| {
        it.point != point && (it.device == device || Path::new(&it.point).starts_with(point))
    });
    let mut mounts = Vec::from_iter(own.map(|it| format!("the mount {}", it.point)));
    if mounts.is_empty() {
        // Another namespace's mount of the whole may go with ours. Only `release` can tell.
        mounts = mounts_of(device, units, |it| !it.is_whole)?;
    }
    let processes = fs::read_dir("/proc")?.flatten();
    let users = processes.filter_map(|process| describe_user(&process.path(), root.dev(), units));
    let devices = fs::read_dir("/sys/block").into_iter().flatten().flatten();
    let loops = devices.filter_map(|it| {
        let file = fs::read_to_string(it.path().join("loop/backing_file")).ok()?;
        Path::new(&file).starts_with(point).then(|| format!("/dev/{}", it.file_name().display()))
    });
    refuse(point, mounts.into_iter().chain(users).chain(loops.filter(|_| units.is_empty())))
}

fn refuse(point: &str, obstacles: impl IntoIterator<Item = String>) -> Result<()> {
    let obstacles = Vec::from_iter(obstacles.into_iter().take(8));
    ensure!(obstacles.is_empty(), "{point} is in use by {}; end that first", obstacles.join(", "));
    Ok(())
}

struct Mount {
    /// On btrfs this is neither the number of `source`, nor the one that its files show.
    device: u64,
    /// It shows the file system's root, and not just a folder.
    is_whole: bool,
    point: String,
    source: String,
}

impl Mount {
    /// The uppermost.
    fn at(point: &str) -> Option<Mount> {
        Mount::seen_by(Path::new("/proc/self")).into_iter().rfind(|it| it.point == point)
    }

    fn seen_by(process: &Path) -> Vec<Mount> {
        let parse = |line: &str| {
            let mut fields = line.split(' ').skip(2);
            let (major, minor) = fields.next()?.split_once(':')?;
            Some(Mount {
                device: rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?),
                is_whole: fields.next()? == "/",
                point: fields.next()?.replace(r"\040", " ").replace(r"\134", r"\"),
                source: fields.skip_while(|it| *it != "-").nth(2)?.to_owned(),
            })
        };
        let table = fs::read(process.join("mountinfo")).unwrap_or_default();
        String::from_utf8_lossy(&table).lines().filter_map(parse).collect()
    }
}

/// Names one of the device's mounts in each namespace that has a process outside these units.
fn mounts_of(device: u64, units: &[String], counts: fn(&Mount) -> bool) -> Result<Vec<String>> {
    let mut namespaces = BTreeSet::new();
    let mut describe = |process: &Path| {
        let namespace =
            fs::read_link(process.join("ns/mnt")).ok().filter(|it| !namespaces.contains(it))?;
        let owner = describe_outsider(process, units)?;
        namespaces.insert(namespace);
        let mount =
            Mount::seen_by(process).into_iter().find(|it| it.device == device && counts(it))?;
        Some(format!("the mount {} of {owner}", mount.point))
    };
    Ok(fs::read_dir("/proc")?.flatten().filter_map(|it| describe(&it.path())).collect())
}

/// `None` if the process has ended.
pub(crate) fn is_in_units(process: &Path, units: &[String]) -> Option<bool> {
    let groups = fs::read_to_string(process.join("cgroup")).ok()?;
    Some(groups.split(['/', '\n']).any(|group| units.iter().any(|unit| unit == group)))
}

fn describe_outsider(process: &Path, units: &[String]) -> Option<String> {
    let pid: u32 = process.file_name()?.to_str()?.parse().ok()?;
    if is_in_units(process, units)? {
        return None;
    }
    let command = fs::read_to_string(process.join("comm")).ok()?;
    Some(format!("{} (pid {pid})", command.trim_end()))
}

fn describe_user(process: &Path, device: u64, units: &[String]) -> Option<String> {
    describe_outsider(process, units).filter(|_| uses(process, device))
}

/// As [`uses`] takes it.
pub(crate) fn device_at(point: Option<&str>) -> Result<Option<u64>> {
    Ok(point.map(fs::metadata).transpose()?.map(|it| it.dev()))
}

pub(crate) fn uses(process: &Path, device: u64) -> bool {
    let open = fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|it| it.path());
    let mut files = ["cwd", "root", "exe"].map(|it| process.join(it)).into_iter().chain(open);
    // Another of its files may be on a server that hangs.
    let is_on_device = |file| {
        rustix::fs::statx(CWD, file, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
            .is_ok_and(|it| rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor) == device)
    };
    files.any(is_on_device)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tempfile::TempDir;

    use super::*;
    use crate::tool;

    /// A file system in the file `image`, mounted on `point`. That takes root.
    struct Mounted {
        image: String,
        point: String,
        device: String,
        _scratch: TempDir,
    }

    impl Mounted {
        fn new() -> Mounted {
            Mounted::of("ext4")
        }

        fn of(kind: &str) -> Mounted {
            let scratch = TempDir::with_prefix("twinvol-mount-").unwrap();
            let [image, point] =
                ["image", "a point"].map(|it| format!("{}/{it}", scratch.path().display()));
            File::create(&image).unwrap().set_len(320 << 20).unwrap();
            // mkfs.btrfs looks at every mount, and other tests' may hang.
            let script = "mount --bind /dev/null /proc/$$/mounts; exec mkfs.$0 -q \"$1\"";
            tool::run("unshare", ["--mount", "sh", "-ec", script, kind, &image]).unwrap();
            tool::run("mount", ["--mkdir", &image, &point]).unwrap();
            let device = tool::run("findmnt", ["-no", "SOURCE", &point]).unwrap();
            Mounted { image, point, device, _scratch: scratch }
        }

        fn elsewhere(&self) -> String {
            format!("{}-bound", self.image)
        }

        fn bind(&self) -> String {
            tool::run("mount", ["--mkdir", "--bind", &self.point, &self.elsewhere()]).unwrap();
            self.elsewhere()
        }
    }

    impl Drop for Mounted {
        fn drop(&mut self) {
            let _ = abandon(&self.point);
            let _ = abandon(&self.elsewhere());
        }
    }

    #[test]
    fn a_mount_that_is_in_use_stays_and_its_user_is_named() {
        let Mounted { point, .. } = &Mounted::new();
        let user = File::create(format!("{point}/open")).unwrap();
        let refusal = unmount(point).unwrap_err().to_string();
        assert!(refusal.contains(&format!("(pid {})", std::process::id())), "{refusal}");
        check(point).unwrap();
        drop(user);
        unmount(point).unwrap();
        assert!(check(point).is_err());
    }

    #[test]
    fn a_file_system_that_is_bound_elsewhere_stays_and_that_mount_is_named() {
        let mounted @ Mounted { point, device, .. } = &Mounted::new();
        let bound = mounted.bind();
        for outcome in [check_unused(point, &[]), release(device, point, "ext4")] {
            let refusal = outcome.unwrap_err().to_string();
            assert!(refusal.contains(&bound), "{refusal}");
        }
        check(point).unwrap();
    }

    #[test]
    fn no_mount_takes_a_write_after_a_shutdown() {
        let mounted @ Mounted { point, device, .. } = &Mounted::new();
        let bound = mounted.bind();
        shut_down(device, point).unwrap();
        assert!(fs::write(format!("{bound}/sale"), "a sale").is_err());
    }

    #[test]
    fn a_shutdown_keeps_each_closed_file_and_takes_no_more_whatever_the_kind() {
        for kind in ["ext3", "ext4", "xfs", "btrfs"] {
            let mounted @ Mounted { image, point, device, .. } = &Mounted::of(kind);
            let bound = mounted.bind();
            for outcome in [check_unused(point, &[]), release(device, point, kind)] {
                let refusal = outcome.unwrap_err().to_string();
                assert!(refusal.contains(&bound), "{kind}: {refusal}");
            }
            fs::write(format!("{bound}/sale"), "the last sale of the day").unwrap();
            shut_down(device, point).unwrap();
            tool::run("grep", ["-q", "the last sale of the day", image]).expect(kind);
            assert!(fs::write(format!("{bound}/late"), "a sale").is_err(), "{kind}");
        }
    }

    #[test]
    fn only_a_kind_that_is_shut_down_under_an_open_file_is_taken() {
        for kind in ["ext3", "ext4", "xfs", "btrfs"] {
            let Mounted { image, point, device, .. } = &Mounted::of(kind);
            let mut open = File::create(format!("{point}/open")).unwrap();
            open.write_all(b"the last sale of the day").unwrap();
            let is_shut = shut_down(device, point).is_ok() && open.write_all(b"late").is_err();
            assert!(is_shut || check_kind(kind).is_err(), "{kind}");
            assert_eq!(check_kind(kind).is_ok(), kind != "btrfs");
            tool::run("grep", ["-q", "the last sale of the day", image]).expect(kind);
        }
    }

    /// U72. A new kernel can shut btrfs down, so this goes straight to what an older one is left with.
    #[test]
    fn without_a_shutdown_an_open_file_takes_no_write_that_the_volume_lacks() {
        let Mounted { image, point, .. } = &Mounted::of("btrfs");
        let mut open = File::create(format!("{point}/open")).unwrap();
        assert_eq!(make_read_only(&File::open(point).unwrap(), point), Err(Errno::BUSY));
        open.write_all(b"a sale after closing time").unwrap();
        tool::run("grep", ["-q", "a sale after closing time", image]).unwrap();
    }

    #[test]
    fn only_the_bare_mount_point_is_protected() {
        let outer = Mounted::new();
        let point = &format!("{}/inner", outer.point);
        let sell = || fs::write(format!("{point}/sale"), "a sale");
        tool::run("mount", ["--mkdir", "-t", "tmpfs", "tmpfs", point]).unwrap();
        crate::bare::protect(point, true).unwrap();
        sell().unwrap();
        abandon(point).unwrap();
        assert!(sell().is_err());
        crate::bare::protect(point, false).unwrap();
        crate::bare::check_empty(point).unwrap();
        sell().unwrap();
        assert!(crate::bare::check_empty(point).is_err());
    }

    #[test]
    fn a_closed_file_reaches_the_volume_before_a_busy_mount_is_abandoned() {
        let Mounted { image, point, device, .. } = &Mounted::new();
        let _user = File::create(format!("{point}/open")).unwrap();
        fs::write(format!("{point}/sale"), "a sale").unwrap();
        assert!(withdraw(device, point, "ext4").is_some() && !is_mounted(point));
        let as_detached = format!("{image}-as-detached");
        fs::copy(image, &as_detached).unwrap();
        tool::run("mount", [&as_detached, point.as_str()]).unwrap();
        assert_eq!(fs::read(format!("{point}/sale")).unwrap(), b"a sale");
    }
}
