//! File systems on loop devices: on an NBD export, on a small file, or on a disk that misbehaves.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use twinvol_rig::{Node, Output, Process, run, tied_command, wait_until, within};

use super::{pages, text, tool};

/// An NBD export as a file, through nbdfuse. This needs no NBD driver in the kernel.
pub(crate) struct FuseFile {
    nbdfuse: Process,
    mount_point: TempDir,
}

impl FuseFile {
    /// `source` is what nbdfuse takes after the path: a URI, or `--command` and a server.
    pub(crate) fn new(source: &[&str]) -> FuseFile {
        let mount_point = TempDir::with_prefix("twinvol-fuse-").unwrap();
        let mut command = tied_command("nbdfuse");
        command.arg(mount_point.path().join("disk")).args(source);
        let file = FuseFile { nbdfuse: Process::spawn(command), mount_point };
        wait_until("nbdfuse has mounted", || file.path().exists());
        file
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.mount_point.path().join("disk")
    }

    /// What the nodes should call this client.
    pub(crate) fn name(&self) -> String {
        format!("nbdfuse (pid {}, user root)", self.nbdfuse.id())
    }

    fn drop_cache(&self) {
        tool("dd", &[&format!("if={}", text(&self.path())), "iflag=nocache", "count=0"]);
    }
}

impl Drop for FuseFile {
    fn drop(&mut self) {
        self.nbdfuse.resume();
        run(tied_command("umount").arg("--lazy").arg(self.mount_point.path()));
        // It exits, and so stops being a client, once the loop device has let go.
        self.nbdfuse.wait(Duration::from_secs(10));
    }
}

/// For `twinvol mount`. Whatever a test leaves mounted there goes with it.
pub(crate) struct MountPoint(pub(crate) PathBuf);

impl MountPoint {
    pub(crate) fn new() -> MountPoint {
        MountPoint(TempDir::with_prefix("twinvol case-").unwrap().keep())
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        run(tied_command("umount").arg("--lazy").arg(&self.0));
        let _ = fs::remove_dir(&self.0);
    }
}

/// Gives the volume a new partition table, from a script for `sfdisk`.
pub(crate) fn partition(node: &Node, script: &str) {
    let volume = FuseFile::new(&[&node.uri().to_string()]);
    let sfdisk = r#"echo "$1" | sfdisk --quiet --no-tell-kernel --wipe always "$2""#;
    tool("sh", &["-c", sfdisk, "sh", script, text(&volume.path())]);
}

pub(crate) fn copy_part(image: &Path, bytes: &Range<u64>, to: &Path) {
    let (from, to) = (format!("if={}", text(image)), format!("of={}", text(to)));
    let (skip, count) =
        (format!("skip={}", bytes.start), format!("count={}", bytes.end - bytes.start));
    tool(
        "dd",
        &[&from, &to, &skip, &count, "iflag=skip_bytes,count_bytes", "bs=1M", "conv=sparse"],
    );
}

/// An ext4 image, mounted through a loop device that goes away with the mount.
pub(crate) struct Mount {
    mount_point: TempDir,
}

impl Mount {
    pub(crate) fn format(image: &Path) {
        Mount::mkfs(image, &(0..fs::metadata(image).unwrap().len()));
    }

    fn mkfs(image: &Path, bytes: &Range<u64>) {
        // No reserve for root, who runs the tests; and no background writes to disturb them.
        let options = format!("lazy_itable_init=0,lazy_journal_init=0,offset={}", bytes.start);
        let blocks = ((bytes.end - bytes.start) / 4096).to_string();
        tool("mkfs.ext4", &["-q", "-b", "4096", "-m", "0", "-E", &options, text(image), &blocks]);
    }

    pub(crate) fn new(image: &Path) -> Mount {
        Mount::with(image, "loop")
    }

    /// Such small inodes have no room for them.
    pub(crate) fn without_birth_times() -> Mount {
        let image = tempfile::NamedTempFile::with_prefix("twinvol-image-").unwrap();
        tool("mkfs.ext4", &["-q", "-I", "128", text(image.path()), "1G"]);
        Mount::new(image.path())
    }

    /// A new file system in one partition of the image.
    pub(crate) fn format_part(image: &Path, bytes: &Range<u64>) -> Mount {
        Mount::mkfs(image, bytes);
        Mount::part(image, bytes)
    }

    pub(crate) fn part(image: &Path, bytes: &Range<u64>) -> Mount {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        Mount::with(image, &format!("loop,offset={offset},sizelimit={length}"))
    }

    fn with(image: &Path, options: &str) -> Mount {
        Mount::try_with(image, options).unwrap()
    }

    pub(crate) fn try_with(image: &Path, options: &str) -> Result<Mount, Output> {
        let mount_point = TempDir::with_prefix("twinvol-mount-").unwrap();
        let arguments = ["-t", "ext4", "-o", options, text(image), text(mount_point.path())];
        let mount = run(tied_command("mount").args(arguments));
        if mount.succeeded() { Ok(Mount { mount_point }) } else { Err(mount) }
    }

    /// A file system of its own, small enough to fill.
    pub(crate) fn small(size_bytes: u64) -> Mount {
        let image = tempfile::NamedTempFile::with_prefix("twinvol-image-").unwrap();
        image.as_file().set_len(size_bytes).unwrap();
        Mount::format(image.path());
        Mount::new(image.path())
    }

    pub(crate) fn in_memory(size_bytes: u64) -> Mount {
        let mount_point = TempDir::with_prefix("twinvol-mount-").unwrap();
        tool(
            "mount",
            &[
                "-t",
                "tmpfs",
                "-o",
                &format!("size={size_bytes}"),
                "tmpfs",
                text(mount_point.path()),
            ],
        );
        Mount { mount_point }
    }

    pub(crate) fn small_xfs(size_bytes: u64) -> Mount {
        let image = tempfile::NamedTempFile::with_prefix("twinvol-image-").unwrap();
        image.as_file().set_len(size_bytes).unwrap();
        tool("mkfs.xfs", &["-q", text(image.path())]);
        let mount_point = TempDir::with_prefix("twinvol-mount-").unwrap();
        tool("mount", &["-o", "loop", text(image.path()), text(mount_point.path())]);
        Mount { mount_point }
    }

    pub(crate) fn small_btrfs(size_bytes: u64) -> Mount {
        let image = tempfile::NamedTempFile::with_prefix("twinvol-image-").unwrap();
        image.as_file().set_len(size_bytes).unwrap();
        // It looks at the file behind every loop mount, and gives up at one that a killed test has left.
        let hidden = "mount --bind /dev/null /proc/$$/mounts; exec mkfs.btrfs -q $0";
        tool("unshare", &["--mount", "sh", "-ec", hidden, text(image.path())]);
        let mount_point = TempDir::with_prefix("twinvol-mount-").unwrap();
        tool("mount", &["-o", "loop", text(image.path()), text(mount_point.path())]);
        Mount { mount_point }
    }

    pub(crate) fn join(&self, name: &str) -> PathBuf {
        self.mount_point.path().join(name)
    }

    /// Takes all the free space, until [`make_room`](Self::make_room).
    pub(crate) fn fill(&self) {
        // It keeps what it got when it runs out of space.
        run(tied_command("fallocate").args(["--length", "1TiB"]).arg(self.join("ballast")))
            .refused();
    }

    /// A store's log takes what it finds during a burst, and later gives that back as room.
    pub(crate) fn fill_but_for(&self, bytes: u64) {
        let placeholder = self.join("placeholder");
        tool("fallocate", &["--length", &bytes.to_string(), text(&placeholder)]);
        self.fill();
        fs::remove_file(placeholder).unwrap();
        tool("sync", &["--file-system", text(self.mount_point.path())]);
    }

    /// Written, since a full XFS reserves nothing of what it is asked for. It adds to what it has.
    pub(crate) fn fill_by_writing(&self) {
        let ballast = format!("of={}", text(&self.join("ballast")));
        let dd = ["if=/dev/zero", &ballast, "bs=64k", "oflag=direct,append", "conv=notrunc"];
        run(tied_command("dd").args(dd)).refused();
    }

    /// Leaves an XFS not one block. The ballast is written here and there.
    /// For those extents XFS draws on its reserve.
    pub(crate) fn overfill(&self) {
        use std::os::unix::fs::FileExt;
        let ballast = fs::File::create(self.join("ballast")).unwrap();
        let take = |bytes| {
            let end = ballast.metadata().unwrap().len();
            rustix::fs::fallocate(&ballast, rustix::fs::FallocateFlags::empty(), end, bytes).is_ok()
        };
        (12..30).rev().for_each(|power| while take(1 << power) {});
        (0..3000).for_each(|at| ballast.write_all_at(&[1; 4096], at * 8192).unwrap());
        ballast.sync_all().unwrap();
        // What this borrows goes back to that reserve, so that no free block is left.
        let punch = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        assert!((0..1000).any(|_| rustix::fs::fallocate(&ballast, punch, 1 << 40, 4096).is_err()));
    }

    /// The kernel closes io_uring's files a little after their process has let go of them.
    fn unmount(&self) -> bool {
        let unmount = || run(tied_command("umount").arg(self.mount_point.path())).succeeded();
        within(Duration::from_secs(10), unmount)
    }

    /// The same file system in a second place.
    pub(crate) fn bind(&self) -> Mount {
        let mount_point = TempDir::with_prefix("twinvol-mount-").unwrap();
        tool("mount", &["--bind", text(self.mount_point.path()), text(mount_point.path())]);
        Mount { mount_point }
    }

    pub(crate) fn make_room(&self) {
        fs::remove_file(self.join("ballast")).unwrap();
        tool("sync", &["--file-system", text(self.mount_point.path())]);
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if !self.unmount() {
            run(tied_command("umount").arg("--lazy").arg(self.mount_point.path()));
            assert!(std::thread::panicking(), "a file system was still in use");
        }
    }
}

/// An ext4 that commits its journal only when it is asked to, and can lose all that it has not synced.
pub(crate) struct UnbackedDisk {
    mount: Mount,
    files: TempDir,
}

impl UnbackedDisk {
    const OPTIONS: &str = "loop,commit=600";

    pub(crate) fn new() -> UnbackedDisk {
        let files = TempDir::with_prefix("twinvol-image-").unwrap();
        let image = files.path().join("image");
        File::create(&image).unwrap().set_len(256 << 20).unwrap();
        Mount::format(&image);
        UnbackedDisk { mount: Mount::with(&image, Self::OPTIONS), files }
    }

    pub(crate) fn join(&self, name: &str) -> PathBuf {
        self.mount.join(name)
    }

    /// It is then mounted again in the same place. Whoever used it must have been killed.
    pub(crate) fn lose_power(&self) {
        let [image, durable] = ["image", "durable"].map(|name| self.files.path().join(name));
        tool("cp", &["--sparse=always", text(&image), text(&durable)]);
        assert!(self.mount.unmount(), "the disk is still in use");
        fs::rename(durable, &image).unwrap();
        tool("mount", &["-t", "ext4", "-o", Self::OPTIONS, text(&image), text(&self.join(""))]);
    }
}

/// A file system whose device can fail or hang: ext4, loop, nbdfuse, and nbdkit's memory.
pub(crate) struct FaultyDisk {
    mount: Mount,
    device: FuseFile,
    /// Writes fail while the file `fail` exists here.
    control: TempDir,
}

impl FaultyDisk {
    pub(crate) fn new() -> FaultyDisk {
        FaultyDisk::formatted_by(Mount::format, 0)
    }

    /// A write takes so long that it can be made to fail on its way.
    pub(crate) fn slow() -> FaultyDisk {
        FaultyDisk::formatted_by(Mount::format, 30)
    }

    /// With these options of `mkfs.ext4`.
    pub(crate) fn formatted_with(options: &[&str]) -> FaultyDisk {
        let format = |image: &Path| {
            tool("mkfs.ext4", &[&["-q"], options, &[text(image), "256M"]].concat());
        };
        FaultyDisk::formatted_by(format, 0)
    }

    fn formatted_by(format: impl FnOnce(&Path), write_millis: u32) -> FaultyDisk {
        let control = TempDir::with_prefix("twinvol-fault-").unwrap();
        let trigger = format!("error-pwrite-file={}/fail", text(control.path()));
        let server =
            ["--command", "nbdkit", "-s", "--log=null", "--filter=delay", "--filter=error"];
        let delay = format!("delay-write={write_millis}ms");
        let settings = ["memory", "1G", "error-pwrite-rate=100%", &trigger, &delay];
        let device = FuseFile::new(&[&server[..], &settings].concat());
        format(&device.path());
        FaultyDisk { mount: Mount::new(&device.path()), device, control }
    }

    pub(crate) fn join(&self, name: &str) -> PathBuf {
        self.mount.join(name)
    }

    pub(crate) fn fail(&self) {
        File::create(self.control.path().join("fail")).unwrap();
    }

    /// The device's file has a cache of its own, which would hide a failed write or a hung read.
    pub(crate) fn drop_cache(&self) {
        self.device.drop_cache();
    }

    /// The same for the file system's own blocks.
    pub(crate) fn forget_metadata(&self) {
        let device = tool("findmnt", &["-n", "-o", "SOURCE", text(self.mount.mount_point.path())]);
        tool("blockdev", &["--flushbufs", device.trim()]);
        self.drop_cache();
    }

    /// Ends the failure and mounts afresh, in the same place, as after a reboot.
    pub(crate) fn repair(&self) {
        fs::remove_file(self.control.path().join("fail")).unwrap();
        self.remount();
    }

    pub(crate) fn remount(&self) {
        let (mount_point, device) = (self.join(""), self.device.path());
        assert!(self.mount.unmount(), "the failed disk is still in use");
        tool("mount", &["-t", "ext4", "-o", "loop", text(&device), text(&mount_point)]);
    }

    /// Nothing completes until the guard is dropped.
    pub(crate) fn hang(&mut self) -> impl Drop {
        struct Hung<'a>(&'a mut Process);
        impl Drop for Hung<'_> {
            fn drop(&mut self) {
                self.0.resume();
            }
        }
        assert!(self.device.nbdfuse.pause(), "a thread of nbdfuse did not stop");
        Hung(&mut self.device.nbdfuse)
    }
}

/// A file system whose device can lose one sector. It is slow: a shell serves each request.
pub(crate) struct ScratchedDisk {
    mount: Mount,
    device: FuseFile,
    /// Holds the `image`, and the first and last offset that are `bad`. Writes fail while `bad-writes` exists.
    files: TempDir,
}

impl ScratchedDisk {
    pub(crate) fn new() -> ScratchedDisk {
        let files = TempDir::with_prefix("twinvol-scratched-").unwrap();
        let (image, bad) = (files.path().join("image"), files.path().join("bad"));
        File::create(&image).unwrap().set_len(256 << 20).unwrap();
        Mount::format(&image);
        fs::write(&bad, "-1 -1").unwrap();
        let (image, bad) = (text(&image), text(&bad));
        let read = format!(
            "pread=read first last <{bad}; \
             if [ $last -ge $4 ] && [ $first -lt $(($4 + $3)) ]; then echo EIO >&2; exit 1; fi; \
             dd if={image} skip=$4 count=$3 bs=1M iflag=skip_bytes,count_bytes status=none"
        );
        let write = format!(
            "pwrite=if [ -e {bad}-writes ]; then echo EIO >&2; exit 1; fi; \
             dd of={image} seek=$4 bs=1M oflag=seek_bytes conv=notrunc status=none"
        );
        let size = format!("get_size=stat -c %s {image}");
        let server = ["--command", "nbdkit", "-s", "--log=null", "eval", &size, &read, &write];
        let device = FuseFile::new(&server);
        ScratchedDisk { mount: Mount::new(&device.path()), device, files }
    }

    pub(crate) fn join(&self, name: &str) -> PathBuf {
        self.mount.join(name)
    }

    /// From now on, any read that touches the sector which holds `content` fails.
    pub(crate) fn scratch(&self, content: &[u8]) {
        let found = pages(&self.files.path().join("image"), |page| page == content);
        assert_eq!(found.len(), 1, "the block is on the disk once");
        self.set_bad(&format!("{0} {0}", found[0]));
    }

    /// The same for the two blocks before it instead.
    pub(crate) fn scratch_before(&self, content: &[u8]) {
        let found = pages(&self.files.path().join("image"), |page| page == content)[0];
        self.set_bad(&format!("{} {}", found - 8192, found - 1));
    }

    pub(crate) fn polish(&self) {
        self.set_bad("-1 -1");
    }

    /// Writes fail during `outage`, and then it is mounted afresh.
    pub(crate) fn drop_out(&self, outage: impl FnOnce()) {
        let (trigger, device) = (self.files.path().join("bad-writes"), self.device.path());
        File::create(&trigger).unwrap();
        outage();
        fs::remove_file(trigger).unwrap();
        assert!(self.mount.unmount(), "the failed disk is still in use");
        self.device.drop_cache();
        tool("mount", &["-t", "ext4", "-o", "loop", text(&device), text(&self.join(""))]);
    }

    fn set_bad(&self, offsets: &str) {
        fs::write(self.files.path().join("bad"), offsets).unwrap();
        self.device.drop_cache();
    }
}
