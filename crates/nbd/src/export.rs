//! What a client can open.

use crate::wire::export_flag as flag;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    /// The export's own name, also when the client asked for the default export.
    pub name: String,
    pub description: String,
    pub size_bytes: u64,
    pub read_only: bool,
    /// All connections see the same data, so a client may spread its requests over several.
    pub multi_conn: bool,
    /// It has the context `qemu:dirty-bitmap:NAME` for each of these.
    pub dirty_bitmaps: Vec<String>,
}

/// The server's exports at this moment. Consulted only during the handshake.
pub trait Exports {
    /// Every export, the default one first.
    fn list(&self) -> Vec<Export>;

    /// The empty name means the default export.
    fn find(&self, name: &str) -> Option<Export> {
        self.list().into_iter().find(|export| name.is_empty() || export.name == name)
    }
}

impl Exports for [Export] {
    fn list(&self) -> Vec<Export> {
        self.to_vec()
    }
}

/// A closure that lists the exports, the default one first.
impl<F: Fn() -> Vec<Export>> Exports for F {
    fn list(&self) -> Vec<Export> {
        self()
    }
}

impl Export {
    pub(crate) fn flags(&self, structured_replies: bool) -> u16 {
        let always = flag::HAS_FLAGS | flag::SEND_FLUSH | flag::SEND_FUA;
        let multi_conn = if self.multi_conn { flag::CAN_MULTI_CONN } else { 0 };
        let access = if self.read_only {
            flag::READ_ONLY
        } else {
            flag::SEND_TRIM | flag::SEND_WRITE_ZEROES | flag::SEND_FAST_ZERO
        };
        always | multi_conn | access | if structured_replies { flag::SEND_DF } else { 0 }
    }
}
