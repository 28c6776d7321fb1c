//! `twinvol grow`.

use anyhow::Result;
use serde_json::json;
use twinvol_admin::control::Query;
use twinvol_admin::control::client::Connection;
use twinvol_host::directory::Directory;
use twinvol_host::units::exact_size;

use super::{flaps, print_json, service};

pub(super) fn grow(directory: &Directory, size_bytes: u64, json: bool) -> Result<()> {
    let before = Connection::require(directory)?.report()?;
    flaps::ask(directory, &Query::Grow { size_bytes })?;
    let name = before.service.and_then(|_| service::name_of(directory).ok());
    let device = name.map(|it| twinvol_runner::await_size(&it, size_bytes)).transpose()?.flatten();
    let old_size_bytes = before.status.size_bytes;
    if json {
        return print_json(
            &json!({ "old_size_bytes": old_size_bytes, "size_bytes": size_bytes, "device": device }),
        );
    }
    let [old, new] = [old_size_bytes, size_bytes].map(exact_size);
    match old_size_bytes == size_bytes {
        true => say!("The volume has {new} on both nodes already."),
        false => say!("The volume has grown from {old} to {new} on both nodes."),
    }
    match device {
        Some(device) => say!("Now grow its file system; for ext4: sudo resize2fs {device}"),
        None => say!(
            "The service's device gets that size by itself, and any other client when it next connects.\n\
             Then grow the file system where it is mounted, with `resize2fs` or `xfs_growfs`."
        ),
    }
    Ok(())
}
