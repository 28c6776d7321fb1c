//! A stretch of the log, as a node hands it to head office.

use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use aws_lc_rs::digest::{Context, SHA256};
use base64ct::{Base64, Encoding};
use serde::{Deserialize, Serialize};
use twinvol_mirror::Witness;

const MOST_BYTES: u64 = 1 << 20;

/// The beginning of a log, which the asker has already.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beginning {
    bytes: u64,
    sha256: String,
}

/// Works out the [`Beginning`] of what is written to it.
pub(crate) struct Tally {
    pub(crate) bytes: u64,
    digest: Context,
}

impl Tally {
    pub(crate) fn of(mut input: impl Read) -> io::Result<Tally> {
        let mut tally = Tally { bytes: 0, digest: Context::new(&SHA256) };
        io::copy(&mut input, &mut tally).map(|_| tally)
    }

    pub(crate) fn beginning(&self) -> Beginning {
        Beginning { bytes: self.bytes, sha256: hex::encode(self.digest.clone().finish()) }
    }
}

impl io::Write for Tally {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.digest.update(bytes);
        self.bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    /// It follows the asker's beginning. If the log does not begin like that, the piece is its start.
    pub(crate) follows: bool,
    base64: String,
    /// Of the whole log.
    pub(crate) length: u64,
    pub(crate) witness: Witness,
}

impl Piece {
    /// The witness must be older than this call.
    pub fn after(known: &Beginning, path: &Path, witness: Witness) -> io::Result<Piece> {
        let (mut follows, mut length, mut bytes) = (known.bytes == 0, 0, Vec::new());
        if let Some(mut file) = super::open(path)? {
            length = file.metadata()?.len();
            // What is archived must outlast a power loss here. A read-only disk refuses.
            let _ = file.sync_data();
            follows = known.bytes <= length
                && Tally::of((&file).take(known.bytes))?.beginning() == *known;
            let start = file.seek(SeekFrom::Start(if follows { known.bytes } else { 0 }))?;
            file.take(MOST_BYTES.min(length - start)).read_to_end(&mut bytes)?;
        }
        Ok(Piece { follows, base64: Base64::encode_string(&bytes), length, witness })
    }

    pub(crate) fn bytes(&self) -> Option<Vec<u8>> {
        Base64::decode_vec(&self.base64).ok()
    }
}
