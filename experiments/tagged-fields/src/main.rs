//! Sizes and times of a full history and of a pulse, in four encodings. See journal/tagged-fields.md.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(PartialEq, Serialize, Deserialize, Encode, Decode)]
struct Generation {
    #[n(0)]
    id: (u64, u64),
    #[n(1)]
    parents: BTreeMap<(u64, u64), u64>,
    #[n(2)]
    node: Option<String>,
    #[n(3)]
    writer: Option<String>,
    #[n(4)]
    began_unix_seconds: u64,
}

#[derive(Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
struct Pulse {
    #[n(0)]
    missing_blocks: [u64; 2],
    #[n(1)]
    has_started: bool,
    #[n(2)]
    is_whole: bool,
    #[n(3)]
    holes: [u64; 2],
    #[n(4)]
    whole_copies: usize,
    #[n(5)]
    received_bytes: u64,
    #[n(6)]
    is_short_of_space: bool,
    #[n(7)]
    used_bytes: u64,
    #[n(8)]
    last_own_write_unix_seconds: Option<u64>,
}

fn median_micros<T>(work: impl Fn() -> T) -> f64 {
    let mut times = [(); 201].map(|()| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    });
    times.sort();
    times[100].as_secs_f64() * 1e6
}

fn compare<T: PartialEq + Serialize + DeserializeOwned + Encode<()> + for<'a> Decode<'a, ()>>(
    value: &T,
) {
    let row = |name: &str, encode: fn(&T) -> Vec<u8>, decode: fn(&[u8]) -> T| {
        let bytes = encode(value);
        assert!(decode(&bytes) == *value);
        let (there, back) = (median_micros(|| encode(value)), median_micros(|| decode(&bytes)));
        println!("{name:10} {:7} B, encode {there:7.1} us, decode {back:7.1} us", bytes.len());
    };
    row("postcard", |it| postcard::to_stdvec(it).unwrap(), |it| postcard::from_bytes(it).unwrap());
    row("minicbor", |it| minicbor::to_vec(it).unwrap(), |it| minicbor::decode(it).unwrap());
    row(
        "rmp-serde",
        |it| rmp_serde::to_vec_named(it).unwrap(),
        |it| rmp_serde::from_slice(it).unwrap(),
    );
    let to_cbor = |it: &T| {
        let mut bytes = Vec::new();
        ciborium::into_writer(it, &mut bytes).unwrap();
        bytes
    };
    row("ciborium", to_cbor, |it| ciborium::from_reader(it).unwrap());
}

fn main() {
    fastrand::seed(1);
    let ids = Vec::from_iter((0..4098).map(|depth| (depth, fastrand::u64(..))));
    let history = ids.windows(3).map(|ids| Generation {
        id: ids[2],
        parents: ids[fastrand::usize(..2)..2]
            .iter()
            .map(|&it| (it, fastrand::u64(1..100_000)))
            .collect(),
        node: fastrand::bool().then(|| "york-north".into()),
        writer: Some("york-north".into()),
        began_unix_seconds: 1_800_000_000 + ids[2].0,
    });
    compare(&Vec::from_iter(history));
    compare(&Pulse {
        received_bytes: 1 << 30,
        used_bytes: 1 << 40,
        last_own_write_unix_seconds: Some(1_800_000_000),
        ..Pulse::default()
    });
}
