//! The file system on the volume.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatVfsMountFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};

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

/// Writes out what it can, and leaves the file system to those who still use it.
pub(crate) fn abandon(point: &str) -> Result<()> {
    let _it_may_be_dead = File::open(point).map(rustix::fs::syncfs);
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
    let Ok(device) = fs::metadata(point).map(|it| it.dev()) else { return Ok(()) };
    let mounts = fs::read_to_string("/proc/self/mountinfo")?;
    let points =
        mounts.lines().filter_map(|line| Some(line.split(' ').nth(4)?.replace(r"\040", " ")));
    let inner = points.filter(|it| it != point && Path::new(it).starts_with(point));
    let processes = fs::read_dir("/proc")?.flatten();
    let users = processes.filter_map(|process| describe_user(&process.path(), device, units));
    let obstacles = Vec::from_iter(inner.map(|it| format!("the mount {it}")).chain(users).take(8));
    ensure!(obstacles.is_empty(), "{point} is in use by {}; end that first", obstacles.join(", "));
    Ok(())
}

fn describe_user(process: &Path, device: u64, units: &[String]) -> Option<String> {
    let pid: u32 = process.file_name()?.to_str()?.parse().ok()?;
    let groups = fs::read_to_string(process.join("cgroup")).ok()?;
    if groups.split(['/', '\n']).any(|group| units.iter().any(|unit| unit == group)) {
        return None;
    }
    let open = fs::read_dir(process.join("fd")).ok()?.flatten().map(|it| it.path());
    let mut files = ["cwd", "root", "exe"].map(|it| process.join(it)).into_iter().chain(open);
    // Another of its files may be on a server that hangs.
    let is_on_device = |file| {
        rustix::fs::statx(CWD, file, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
            .is_ok_and(|it| rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor) == device)
    };
    let command = fs::read_to_string(process.join("comm")).ok()?;
    files.any(is_on_device).then(|| format!("{} (pid {pid})", command.trim_end()))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::tool;

    /// A file system in the file `image`, mounted on `point`. That takes root.
    struct Mounted {
        image: String,
        point: String,
        _scratch: TempDir,
    }

    impl Mounted {
        fn new() -> Mounted {
            let scratch = TempDir::with_prefix("twinvol-mount-").unwrap();
            let [image, point] =
                ["image", "a point"].map(|it| format!("{}/{it}", scratch.path().display()));
            tool::run("mkfs.ext4", ["-q", &image, "32M"]).unwrap();
            tool::run("mount", ["--mkdir", &image, &point]).unwrap();
            Mounted { image, point, _scratch: scratch }
        }
    }

    impl Drop for Mounted {
        fn drop(&mut self) {
            let _ = abandon(&self.point);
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
    fn a_closed_file_reaches_the_volume_before_a_busy_mount_is_abandoned() {
        let Mounted { image, point, .. } = &Mounted::new();
        let _user = File::create(format!("{point}/open")).unwrap();
        fs::write(format!("{point}/sale"), "a sale").unwrap();
        abandon(point).unwrap();
        let as_detached = format!("{image}-as-detached");
        fs::copy(image, &as_detached).unwrap();
        tool::run("mount", [&as_detached, point.as_str()]).unwrap();
        assert_eq!(fs::read(format!("{point}/sale")).unwrap(), b"a sale");
    }
}
