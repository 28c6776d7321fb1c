//! Changes to `postcard` or CBOR bytes that have a fair chance of still decoding.

use arbitrary::Arbitrary;

#[derive(Arbitrary, Clone, Debug)]
pub struct Edit {
    at: u8,
    /// Blocks of data sit in the middle of a message, so the fields are near one end or the other.
    origin: Origin,
    change: Change,
    /// How a number is written.
    is_cbor: bool,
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
    /// A tagged message has its length before its CBOR, which must stay true.
    pub fn apply_to_message(&self, bytes: &mut Vec<u8>) {
        let tagged = (1..=2).find_map(|head| {
            let (body, rest) = postcard::take_from_bytes::<Vec<u8>>(bytes.get(head..)?).ok()?;
            rest.is_empty().then_some((head, body))
        });
        let Some((head, mut body)) = tagged else { return self.apply(bytes) };
        Edit { is_cbor: true, ..self.clone() }.apply(&mut body);
        bytes.splice(head.., postcard::to_stdvec(&body).unwrap());
    }

    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let Some(last) = bytes.len().checked_sub(1) else { return };
        let at = usize::from(self.at);
        let at = match self.origin {
            Origin::Start => at % bytes.len(),
            Origin::End => last - at % bytes.len(),
            Origin::Page(page) => (usize::from(page) * 256 + at) % bytes.len(),
        };
        let next = |count: u8| at..bytes.len().min(at + usize::from(count));
        let first = bytes[at];
        let number = at..=match (self.is_cbor, first & 0x1f) {
            (true, width @ 24..28) => last.min(at + (1 << (width - 24))),
            (true, _) => at,
            (false, _) => bytes[at..].iter().position(|&byte| byte < 0x80).map_or(last, |n| at + n),
        };
        // In CBOR a count or a length is such a number too, and keeps its type.
        let encode = |value: u64| match self.is_cbor {
            true => [&[first & 0xe0 | 27], &value.to_be_bytes()[..]].concat(),
            false => postcard::to_stdvec(&value).unwrap(),
        };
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
