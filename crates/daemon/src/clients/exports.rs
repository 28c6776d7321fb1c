//! The node's volume and copies as NBD exports, and its requests and replies in NBD's terms.

use twinvol_host::directory::settings::{COPY_EXPORT_PREFIX, NOW_SUFFIX, READ_ONLY_SUFFIX};
use twinvol_mirror::{Export, Node, Reply, Request, RequestError};
use twinvol_nbd::{self as nbd, Command, Connection, Errno, ReplyTo};

use super::allocation::PIECE_BYTES;

pub(super) fn list(node: &Node) -> Vec<nbd::Export> {
    let identity = node.identity();
    let volume = nbd::Export {
        name: identity.volume.clone(),
        description: format!("the mirrored volume, on node {}", identity.node),
        size_bytes: identity.size_bytes,
        read_only: false,
        multi_conn: true,
    };
    let read_only =
        |name, description| nbd::Export { name, description, read_only: true, ..volume };
    let live = read_only(
        format!("{}{READ_ONLY_SUFFIX}", volume.name),
        format!("{}, read-only; it changes while it is read", volume.description),
    );
    let now = read_only(
        format!("{}{NOW_SUFFIX}", volume.name),
        format!("{}, as of the opening; for backups", volume.description),
    );
    // Each connection has a moment of its own.
    let now = nbd::Export { multi_conn: false, ..now };
    let copies = node.copies().into_iter().map(|copy| {
        let description = match copy.partial {
            true => format!("partial copy: node {}'s volume, as far as it arrived", copy.node),
            false => format!("divergence copy: the volume as node {} had it", copy.node),
        };
        read_only(format!("{COPY_EXPORT_PREFIX}{}", copy.id), description)
    });
    let doubt_copies = node.doubt_copies().into_iter().map(|copy| {
        let description = "copy of writes in flight: their blocks, and zeros elsewhere";
        read_only(format!("{COPY_EXPORT_PREFIX}{}", copy.id), description.into())
    });
    [volume.clone(), live, now].into_iter().chain(copies).chain(doubt_copies).collect()
}

/// Takes one that [`list`] gave.
pub(super) fn identify(export: &nbd::Export) -> Export {
    match export.name.strip_prefix(COPY_EXPORT_PREFIX) {
        Some(id) => Export::Copy(id.parse().expect("no volume's name has this prefix")),
        None if export.name.ends_with(NOW_SUFFIX) => Export::Now,
        None => Export::Volume,
    }
}

/// See [`Node::edition_of`].
pub(super) fn edition(node: &Node, export: Export) -> u64 {
    if let Export::Copy(id) = export { node.edition_of(id) } else { 0 }
}

/// The memory that a command needs until it is answered.
pub(super) fn cost(command: &Command) -> usize {
    match command {
        Command::Read { length, .. } => *length as usize,
        Command::Write { data, .. } => data.len(),
        Command::Allocate { length, .. } => PIECE_BYTES.min(*length) as usize,
        Command::BlockStatus { .. } => 64 << 10,
        Command::Flush | Command::Trim { .. } | Command::WriteZeroes { .. } => 0,
    }
}

/// `None` for a flush: every write that has been answered is durable already.
pub(super) fn request(export: Export, command: Command) -> Option<Request> {
    Some(match command {
        Command::Flush => return None,
        Command::Allocate { .. } => unreachable!("it is many requests"),
        Command::Read { offset, length } => Request::Read { export, offset, length },
        Command::BlockStatus { offset, length } => Request::Extents { export, offset, length },
        Command::Write { offset, data } => Request::Write { offset, data },
        Command::Trim { offset, length } => Request::Discard { offset, length },
        Command::WriteZeroes { offset, length } => Request::Zero { offset, length },
    })
}

pub(super) fn reply(nbd: &mut Connection, reply_to: ReplyTo, result: Result<Reply, RequestError>) {
    match result {
        Ok(Reply::Done) => nbd.reply_done(reply_to),
        Ok(Reply::Data(parts)) => nbd.reply_read(reply_to, parts),
        Ok(Reply::Extents(extents)) => {
            let convert = |extent: twinvol_mirror::Extent| nbd::Extent {
                length: extent.length.into(),
                hole: extent.zero,
                changed: extent.changed,
            };
            nbd.reply_block_status(reply_to, &extents.into_iter().map(convert).collect::<Vec<_>>());
        }
        Err(error) => nbd.reply_error(reply_to, errno(error)),
    }
}

pub(super) fn errno(error: RequestError) -> Errno {
    match error {
        RequestError::OutOfRange => Errno::Invalid,
        RequestError::NoSpace => Errno::NoSpace,
        RequestError::Held | RequestError::Fenced => Errno::NotPermitted,
        RequestError::NoSuchExport
        | RequestError::Unavailable
        | RequestError::DiskFailed
        | RequestError::Replaced
        | RequestError::Abandoned
        | RequestError::Overtaken => Errno::Io,
    }
}
