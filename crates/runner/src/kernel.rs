//! The kernel's NBD client, driven by netlink.
//!
//! No wait may become an error. With NBD's own timeout the kernel gives up a connection whose reply is
//! late, so that is off. But the kernel sends a request again on a new connection only when the block
//! layer's timer looks at it, and so that one is short. All it does to a request that is merely late is
//! log it.

use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};

use anyhow::{Context, Result, anyhow};
use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::types::Buffer;
use neli::utils::Groups;
use neli::{Size, ToBytes};

use crate::tool;

// From linux/nbd-netlink.h.
const CONNECT: u8 = 1;
const DISCONNECT: u8 = 2;
const RECONFIGURE: u8 = 3;
const INDEX: u16 = 1;
const SIZE_BYTES: u16 = 2;
const BLOCK_SIZE_BYTES: u16 = 3;
const TIMEOUT: u16 = 4;
const SERVER_FLAGS: u16 = 5;
const SOCKETS: u16 = 7;
const DEAD_CONN_TIMEOUT: u16 = 8;
const BACKEND_IDENTIFIER: u16 = 10;
const SOCK_ITEM: u16 = 1;
const SOCK_FD: u16 = 1;

const SECTOR_BYTES: u64 = 512;
/// How long requests wait for a new connection. There is no way to say "for ever".
const A_CENTURY_IN_SECONDS: u64 = 100 * 365 * 24 * 3600;
const RESEND_MILLISECONDS: &str = "500";

type Attribute = Nlattr<u16, Buffer>;

pub(crate) struct Kernel {
    router: NlRouter,
    family: u16,
}

impl Kernel {
    pub(crate) fn open() -> Result<Kernel> {
        let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty())?;
        let find = || anyhow::Ok(router.resolve_genl_family("nbd")?);
        let family = find().or_else(|_| tool::run("modprobe", ["nbd"]).and_then(|_| find()));
        let family = family.context("this kernel has no nbd module; install one that has")?;
        Ok(Kernel { router, family })
    }

    /// Takes a device that is free, and returns its number. `label` is how [`devices_of`] finds it.
    pub(crate) fn connect(
        &self,
        label: &str,
        socket: BorrowedFd,
        size_bytes: u64,
        flags: u16,
    ) -> Result<u32> {
        let attributes = vec![
            attribute(SIZE_BYTES, size_bytes)?,
            attribute(BLOCK_SIZE_BYTES, SECTOR_BYTES)?,
            attribute(SERVER_FLAGS, u64::from(flags))?,
            attribute(TIMEOUT, 0u64)?,
            attribute(DEAD_CONN_TIMEOUT, A_CENTURY_IN_SECONDS)?,
            attribute(BACKEND_IDENTIFIER, label)?,
            sockets(socket)?,
        ];
        let index = self.call(CONNECT, attributes)?.context("the kernel named no device")?;
        let set_up = || {
            fs::write(format!("/sys/block/nbd{index}/queue/io_timeout"), RESEND_MILLISECONDS)?;
            fs::metadata(format!("/sys/block/nbd{index}/backend"))
        };
        if let Err(error) = set_up() {
            self.disconnect(index)?;
            return Err(error).context("cannot set the device up; it takes Linux 5.14 or later");
        }
        Ok(index)
    }

    /// Does nothing unless the kernel has seen the last connection end.
    pub(crate) fn reconnect(&self, index: u32, label: &str, socket: BorrowedFd) -> Result<()> {
        let attributes =
            vec![attribute(INDEX, index)?, attribute(BACKEND_IDENTIFIER, label)?, sockets(socket)?];
        self.call(RECONFIGURE, attributes).map(drop)
    }

    /// Its connection stays, and so does whatever is mounted on it.
    pub(crate) fn resize(&self, index: u32, label: &str, size_bytes: u64) -> Result<()> {
        let attributes = vec![
            attribute(INDEX, index)?,
            attribute(BACKEND_IDENTIFIER, label)?,
            attribute(SIZE_BYTES, size_bytes)?,
        ];
        self.call(RECONFIGURE, attributes).map(drop)
    }

    /// Every request that waits gets an error.
    pub(crate) fn disconnect(&self, index: u32) -> Result<()> {
        self.call(DISCONNECT, vec![attribute(INDEX, index)?]).map(drop)
    }

    /// Returns the device's number, if the answer has one.
    fn call(&self, command: u8, attributes: Vec<Attribute>) -> Result<Option<u32>> {
        let message: Genlmsghdr<u8, u16> = GenlmsghdrBuilder::default()
            .cmd(command)
            .version(1)
            .attrs(attributes.into_iter().collect())
            .build()?;
        let (payload, mut index) = (NlPayload::Payload(message), None);
        for answer in
            self.router.send::<_, _, u16, Genlmsghdr<u8, u16>>(self.family, NlmF::ACK, payload)?
        {
            let answer =
                answer.map_err(|error| anyhow!("the kernel's NBD client refused: {error}"))?;
            let attributes = answer.get_payload().map(|it| it.attrs().get_attr_handle());
            index = index.or(attributes.and_then(|it| it.get_attr_payload_as(INDEX).ok()));
        }
        Ok(index)
    }
}

pub(crate) fn devices_of(label: &str) -> Vec<u32> {
    let devices = fs::read_dir("/sys/block").into_iter().flatten().flatten();
    let has_label = |device: &fs::DirEntry| {
        fs::read_to_string(device.path().join("backend")).is_ok_and(|its| its.trim_end() == label)
    };
    let number =
        |device: fs::DirEntry| device.file_name().to_str()?.strip_prefix("nbd")?.parse().ok();
    devices.filter(has_label).filter_map(number).collect()
}

pub(crate) fn size_bytes(index: u32) -> Result<u64> {
    let sectors: u64 = fs::read_to_string(format!("/sys/block/nbd{index}/size"))?.trim().parse()?;
    Ok(sectors * SECTOR_BYTES)
}

fn attribute(kind: u16, payload: impl Size + ToBytes) -> Result<Attribute> {
    let kind = AttrTypeBuilder::default().nla_type(kind).build()?;
    Ok(NlattrBuilder::default().nla_type(kind).nla_payload(payload).build()?)
}

fn sockets(socket: BorrowedFd) -> Result<Attribute> {
    let item = attribute(SOCK_ITEM, ())?.nest(&attribute(SOCK_FD, socket.as_raw_fd())?)?;
    Ok(attribute(SOCKETS, ())?.nest(&item)?)
}
