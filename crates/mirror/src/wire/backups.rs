//! Whose backups go on in a cut.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum BackupMessage {
    #[n(0)]
    Ask {
        #[n(0)]
        number: u64,
        /// Otherwise the sender only wants to know that the session still lasts.
        #[n(1)]
        for_baton: bool,
    },
    /// To the `Ask` of that number. If that was for the baton, the sender has given it up.
    #[n(1)]
    Answer(#[n(0)] u64),
}
