//! A node as a system service: where it lives, whose it is, and what systemd is told.
//!
//! The other half is `packaging/twinvol@.service`. Nothing here needs the package or systemd.

pub mod owner;
mod supervisor;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use self::supervisor::Supervisor;
use crate::directory::settings::check_name;

/// The package makes this, in memory, for all instances of the service.
pub const RUNTIME_DIRECTORY: &str = "/run/twinvol";

/// `twinvol@NAME.service` runs the node in the directory NAME here.
const NODES: &str = "/var/lib/twinvol";

/// A bare name stands for the service's node of that name, unless it is a node right here.
pub fn locate(directory: &Path) -> PathBuf {
    let is_name = directory.to_str().is_some_and(|text| check_name(text).is_ok());
    let installed = Path::new(NODES).join(directory);
    let is_here = || crate::directory::Directory::new(directory).has_settings();
    if is_name && !is_here() && installed.exists() { installed } else { directory.to_owned() }
}

/// The unit that would run the node in `directory`.
pub fn unit(directory: &Path) -> Option<String> {
    let name = directory.file_name().filter(|_| directory.parent() == Some(Path::new(NODES)))?;
    Some(format!("twinvol@{}", name.display()))
}

/// What an operator types to start the node in `directory`.
pub fn start_command(directory: &Path) -> String {
    match unit(directory) {
        Some(unit) => format!("systemctl start {unit}"),
        None => format!("twinvol serve {}", directory.display()),
    }
}

/// The variable is inherited, so it counts only while it names this very stream.
pub(crate) fn stderr_is_journal() -> bool {
    let stream = rustix::fs::fstat(io::stderr()).map(|is| format!("{}:{}", is.st_dev, is.st_ino));
    stream.is_ok_and(|stream| std::env::var("JOURNAL_STREAM") == Ok(stream))
}

/// The next step after an error that comes from who runs this, or from the unit's sandbox.
pub fn advice(error: &anyhow::Error) -> Option<String> {
    let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>())?;
    let in_unit = std::env::var_os("NOTIFY_SOCKET").is_some();
    let user = owner::current_user();
    match cause.kind() {
        ErrorKind::PermissionDenied if in_unit || owner::has_left_root() => Some(format!(
            "The node runs as the user {user}, who must own its files (`chown -R {user}: DIR`), be \
             able to read its certificates, and use ports from 1024 up."
        )),
        ErrorKind::PermissionDenied if !nix::unistd::geteuid().is_root() => {
            Some(format!("This ran as the user {user}; run it with sudo."))
        }
        ErrorKind::ReadOnlyFilesystem if in_unit => Some(
            "The service may write only to its node's directory and to /run/twinvol. Use a path \
             there, or add `ReadWritePaths=` with `systemctl edit`."
                .to_owned(),
        ),
        _ => None,
    }
}
