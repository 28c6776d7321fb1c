//! The file systems that a disk can have.

use std::process::Command;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

impl FileSystem {
    /// It still lacks the device.
    pub(super) fn mkfs(self) -> Command {
        let extended = "nodiscard,lazy_itable_init,lazy_journal_init";
        let (program, options): (_, &[_]) = match self {
            FileSystem::Ext4 => {
                ("mkfs.ext4", &["-qF", "-b4096", "-N1024", "-m0", "-Jsize=16", "-E", extended])
            }
            FileSystem::Xfs => ("mkfs.xfs", &["-qfK"]),
        };
        let mut command = Command::new(program);
        command.args(options);
        command
    }

    pub(super) fn mount_options(self) -> &'static [&'static str] {
        match self {
            FileSystem::Ext4 => &["-t", "ext4", "-o", "noinit_itable"],
            FileSystem::Xfs => &["-t", "xfs"],
        }
    }
}
