//! Changes to `postcard` bytes that have a fair chance of still decoding.

use arbitrary::Arbitrary;

#[derive(Arbitrary, Clone, Debug)]
pub struct Edit {
    at: u8,
    /// Blocks of data sit in the middle of a message, so the fields are near one end or the other.
    origin: Origin,
    change: Change,
}

#[derive(Arbitrary, Clone, Debug)]
enum Origin {
    Start,
    End,
    Page(u8),
}

#[derive(Arbitrary, Clone, Debug)]
enum Change {
    Byte(u8),
    Add(i8),
    /// These replace a whole variable-length integer, and so keep what follows in step.
    Number(u64),
    NearPowerOfTwo {
        power: u8,
        plus: i8,
    },
    Insert(Vec<u8>),
    Remove(u8),
    Repeat(u8),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let Some(last) = bytes.len().checked_sub(1) else { return };
        let at = usize::from(self.at);
        let at = match self.origin {
            Origin::Start => at % bytes.len(),
            Origin::End => last - at % bytes.len(),
            Origin::Page(page) => (usize::from(page) * 256 + at) % bytes.len(),
        };
        let next = |count: u8| at..bytes.len().min(at + usize::from(count));
        let number = at..=bytes[at..].iter().position(|&byte| byte < 0x80).map_or(last, |n| at + n);
        let encode = |value: u64| postcard::to_stdvec(&value).unwrap();
        match self.change {
            Change::Byte(byte) => bytes[at] = byte,
            Change::Add(more) => bytes[at] = bytes[at].wrapping_add_signed(more),
            Change::Number(value) => drop(bytes.splice(number, encode(value))),
            Change::NearPowerOfTwo { power, plus } => {
                let power = 1u64.unbounded_shl(u32::from(power % 65));
                bytes.splice(number, encode(power.wrapping_add_signed((plus % 4).into())));
            }
            Change::Insert(ref more) => drop(bytes.splice(at..at, more.iter().copied())),
            Change::Remove(count) => drop(bytes.drain(next(count))),
            Change::Repeat(count) => drop(bytes.splice(at..at, bytes[next(count)].to_vec())),
        }
    }
}
