//! The two ways to say no: an error reply to one request, or the end of the connection.

/// Why a request failed, as far as NBD can tell a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Errno {
    /// `EPERM`: the export is read-only, or this client may not write to it.
    NotPermitted = 1,
    /// `EIO`
    Io = 5,
    /// `ENOMEM`
    NoMemory = 12,
    /// `EINVAL`
    Invalid = 22,
    /// `ENOSPC`
    NoSpace = 28,
    /// `ENOTSUP`: these zeros cannot be written fast.
    NotSupported = 95,
    /// `ESHUTDOWN`: the server or the export is going away.
    Shutdown = 108,
}

/// The client did something that leaves no way to go on. Close the socket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("the client's flags {0:#x} are not those of fixed newstyle NBD")]
    ClientFlags(u32),
    #[error("expected an NBD option, found {0:#018x}")]
    OptionMagic(u64),
    #[error("option {option} claims {length} bytes, more than any real option needs")]
    OptionTooLong { option: u32, length: u32 },
    #[error("the client keeps sending options without opening an export")]
    TooManyOptions,
    #[error("there is no export named {0:?}")]
    UnknownExport(String),
    #[error("the client tried to open an export without TLS, which this server requires")]
    TlsRequired,
    #[error("the client sent plain text after asking for TLS")]
    PlaintextAfterStartTls,
    #[error("expected an NBD request, found {0:#010x}")]
    RequestMagic(u32),
    #[error("a write claims {0} bytes, too many even to skip")]
    WriteTooLong(u32),
}
