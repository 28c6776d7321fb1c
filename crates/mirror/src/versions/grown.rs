//! A note that is stored by position can gain fields at its end. They are always written, and an
//! older note is read as if it had a zero byte for each. That is `false`, 0, `None` or empty.

use serde::de::DeserializeOwned;
use twinvol_store::OpenError;

use super::notes;

pub(crate) trait Grown: DeserializeOwned {
    /// How many of its last fields the oldest note lacks.
    const ADDED: usize;

    fn load(bytes: &[u8]) -> Result<Self, OpenError> {
        notes::load(&[bytes, &vec![0; Self::ADDED]].concat())
    }
}

/// The note without its added fields, which must read back as the same.
#[cfg(test)]
pub(crate) fn as_oldest<T: Grown + serde::Serialize>(note: &T) -> Vec<u8> {
    let bytes = notes::encode(note);
    let oldest = &bytes[..bytes.len() - T::ADDED];
    assert_eq!(notes::encode(&T::load(oldest).unwrap()), bytes);
    oldest.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    type Note = (u8, bool, Vec<u8>);

    impl Grown for Note {
        const ADDED: usize = 2;
    }

    #[test]
    fn a_note_of_any_age_is_read_and_a_damaged_one_is_refused() {
        assert_eq!(Note::load(&[7]).unwrap(), (7, false, vec![]));
        assert_eq!(Note::load(&[7, 1]).unwrap(), (7, true, vec![]));
        assert_eq!(Note::load(&[7, 1, 1, 9]).unwrap(), (7, true, vec![9]));
        for damaged in [&[][..], &[7, 2], &[7, 1, 9, 9]] {
            assert!(Note::load(damaged).is_err(), "{damaged:?}");
        }
    }
}
