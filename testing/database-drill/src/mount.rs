//! ext4 on an NBD export, without the kernel's NBD driver.
//!
//! ```text
//! ext4 -> loop device -> FUSE file -> nbdfuse or QEMU -> the node's Unix socket
//! ```

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nix::mount::{MntFlags, umount, umount2};
use twinvol_rig::nbd::{Address, Uri};
use twinvol_rig::{PATIENCE, Process};

use crate::shell::{command, require, run_within, succeed, within};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Client {
    /// Like the kernel's client, it never reconnects.
    Nbdfuse,
    /// It reconnects by itself, and its requests wait meanwhile.
    Qemu,
}

/// An NBD client that shows its export as a file. Dropping it kills the client.
pub(crate) struct Attachment {
    process: Process,
    pub(crate) file: PathBuf,
}

impl Attachment {
    pub(crate) fn new(client: Client, uri: &Uri, dir: &Path, limit: Duration) -> Result<Self> {
        let (file, ready, log) =
            (dir.join("volume"), dir.join("client.pid"), dir.join("client.log"));
        File::create(&file)?;
        let mut command = match (client, &uri.address) {
            (Client::Qemu, Address::Unix(socket)) => {
                let (socket, file) = (socket.display(), file.display());
                let server = format!("server.type=unix,server.path={socket}");
                command!(
                    "qemu-storage-daemon",
                    format!("--pidfile={}", ready.display()),
                    format!("--blockdev=driver=nbd,node-name=v,{server},reconnect-delay=10"),
                    format!("--export=type=fuse,id=v,node-name=v,mountpoint={file},writable=on"),
                )
            }
            _ => command!("nbdfuse", "--pidfile", &ready, &file, uri.to_string()),
        };
        command.stderr(File::create(&log)?);
        let mut attachment = Attachment { process: Process::spawn(command), file };
        within(limit, || ready.exists() || attachment.process.exit_status().is_some());
        ensure!(ready.exists(), "{client:?} did not attach: {}", fs::read_to_string(log)?);
        Ok(attachment)
    }

    pub(crate) fn pid(&self) -> u32 {
        self.process.id()
    }

    /// From now on every request fails at once, so nothing above can hang.
    pub(crate) fn kill(&mut self) {
        self.process.kill();
    }

    /// Lets the client end as it would for an operator.
    pub(crate) fn detach(&mut self, client: Client) -> Result<()> {
        match client {
            Client::Nbdfuse => umount2(&self.file, MntFlags::MNT_DETACH)?,
            Client::Qemu => self.process.terminate(),
        }
        ensure!(within(PATIENCE, || self.process.exit_status().is_some()), "{client:?} stays");
        Ok(())
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.kill();
        within(PATIENCE, || self.process.exit_status().is_some());
        // It is not mounted if the client ended by itself.
        let _ = umount2(&self.file, MntFlags::MNT_DETACH);
    }
}

/// A mount point for the ext4 in a file. Before it is dropped, that file must not be able to hang.
pub(crate) struct Mount {
    pub(crate) path: PathBuf,
    file: PathBuf,
}

impl Mount {
    pub(crate) fn prepare(file: &Path, dir: &Path) -> Result<Mount> {
        let path = dir.join("mount");
        fs::create_dir(&path)?;
        Ok(Mount { path, file: file.to_owned() })
    }

    pub(crate) fn mount(&self, options: &str, limit: Duration) -> Result<()> {
        // `mount -o loop` would first look at every loop device, and wait for any that hangs.
        let device = succeed(command!("losetup", "--find", "--show", &self.file))?;
        let device = device.trim_end();
        // While the device is open, detaching only makes it go with its last user.
        let _open = File::open(device)?;
        succeed(command!("losetup", "--detach", device))?;
        let options = format!("{options},errors=remount-ro");
        let mount = command!("mount", "-t", "ext4", "-w", "-o", options, device, &self.path);
        require(run_within(limit, mount)?).map(drop)
    }

    pub(crate) fn unmount(&self, limit: Duration) -> Result<()> {
        require(run_within(limit, command!("umount", &self.path))?)?;
        if !within(limit, || !self.has_loop_device()) {
            bail!("{} is still in use", self.file.display());
        }
        Ok(())
    }

    fn has_loop_device(&self) -> bool {
        fs::read_dir("/sys/block").into_iter().flatten().flatten().any(|device| {
            let backing = fs::read_to_string(device.path().join("loop/backing_file"));
            backing.is_ok_and(|path| Path::new(path.trim_end()) == self.file)
        })
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // It is busy until the programs that were killed have gone, and may never have been mounted.
        let gone = within(PATIENCE, || {
            let _ = umount(&self.path);
            !self.has_loop_device()
        });
        if !gone {
            eprintln!("{} stays mounted until the drill ends", self.path.display());
        }
    }
}

pub(crate) fn format(file: &Path) -> Result<()> {
    // No background writes, so that an idle mount is idle.
    let eager = "lazy_itable_init=0,lazy_journal_init=0";
    succeed(command!("mkfs.ext4", "-q", "-b4096", "-N4096", "-Jsize=4", "-E", eager, file))
        .map(drop)
}
