//! Data that names the write it came from.
//!
//! Every 512-byte sector holds its write's tag, followed by noise drawn from the run, the tag
//! and the sector's place. So it cannot be compressed or deduplicated, and a sector that is torn,
//! damaged, misplaced or left by another run is told apart from every write.

use serde::{Deserialize, Serialize};

pub const SECTOR_BYTES: usize = 512;
pub const SECTORS_PER_BLOCK: u32 = 8;

/// What one sector holds: the tag of a write, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Value(pub u32);

impl Value {
    pub const ZERO: Value = Value(0);
    /// Bytes that no client wrote to this place.
    pub const GARBAGE: Value = Value(u32::MAX);
    /// Reading it failed. In an expectation: anything will do.
    pub const UNKNOWN: Value = Value(u32::MAX - 1);
}

/// Makes and recognises the data of one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Content {
    pub salt: u64,
}

impl Content {
    pub fn make(self, tag: Value, first_sector: u32, sectors: u32) -> Vec<u8> {
        let mut data = vec![0; sectors as usize * SECTOR_BYTES];
        for (sector, bytes) in (first_sector..).zip(data.chunks_exact_mut(SECTOR_BYTES)) {
            self.fill(tag, sector, bytes);
        }
        data
    }

    pub fn identify(self, first_sector: u32, data: &[u8]) -> Vec<Value> {
        let mut genuine = [0; SECTOR_BYTES];
        let identify = |(sector, bytes): (u32, &[u8])| {
            let tag = Value(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]));
            self.fill(tag, sector, &mut genuine);
            if bytes == genuine { tag } else { Value::GARBAGE }
        };
        (first_sector..).zip(data.chunks_exact(SECTOR_BYTES)).map(identify).collect()
    }

    fn fill(self, tag: Value, sector: u32, bytes: &mut [u8]) {
        if tag == Value::ZERO {
            return bytes.fill(0);
        }
        let seed = self.salt ^ (u64::from(tag.0) << 32 | u64::from(sector));
        fastrand::Rng::with_seed(seed).fill(bytes);
        bytes[..4].copy_from_slice(&tag.0.to_le_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_bytes_in_their_own_place_are_recognised() {
        let content = Content { salt: 5 };
        let mut data = content.make(Value(9), 16, 2);
        assert_eq!(content.identify(16, &data), [Value(9); 2]);
        assert_eq!(content.identify(17, &data), [Value::GARBAGE; 2]);
        assert_eq!(Content { salt: 6 }.identify(16, &data), [Value::GARBAGE; 2]);
        data[700] ^= 1;
        assert_eq!(content.identify(16, &data), [Value(9), Value::GARBAGE]);
        data[..512].fill(0);
        data[512..516].fill(0);
        assert_eq!(content.identify(16, &data), [Value::ZERO, Value::GARBAGE]);
    }
}
