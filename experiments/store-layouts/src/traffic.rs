//! What is written. Every write follows from its number, so the checker needs only a short history
//! and the writer's memory is the store's alone.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fastrand::Rng;

use crate::disk::Page;

const ZIPF_EXPONENT: f64 = 1.1;
/// A prime above any volume's size, so that multiplying by it permutes the blocks.
const SCATTER: u64 = 2_654_435_761;

#[derive(Clone, Copy)]
pub enum Traffic {
    Sequential,
    Uniform,
    Zipf,
}

impl Traffic {
    pub fn named(name: &str) -> Traffic {
        match name {
            "sequential" => Traffic::Sequential,
            "uniform" => Traffic::Uniform,
            "zipf" => Traffic::Zipf,
            _ => panic!("unknown traffic {name}"),
        }
    }

    pub fn block(self, write: u64, blocks: u64) -> u32 {
        let mut rng = Rng::with_seed(!write.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        (match self {
            Traffic::Sequential => write % blocks,
            Traffic::Uniform => rng.u64(..blocks),
            Traffic::Zipf => {
                // The inverse of the continuous distribution function.
                let power = 1.0 - ZIPF_EXPONENT;
                let rank =
                    (1.0 + rng.f64() * ((blocks as f64).powf(power) - 1.0)).powf(1.0 / power);
                rank as u64 * SCATTER % blocks
            }
        }) as u32
    }
}

/// Incompressible, and different for every write.
pub fn fill(page: &mut Page, write: u64) {
    let mut rng = Rng::with_seed(Rng::with_seed(write).u64(..));
    page.0.fill_with(|| rng.u64(..));
}

/// The acknowledged writes of a volume, as runs of one kind of traffic.
pub struct History {
    path: PathBuf,
    runs: Vec<(Traffic, u64)>,
}

impl History {
    pub fn load(dir: &Path) -> History {
        let path = dir.join("history");
        let parse = |line: &str| {
            let (traffic, writes) = line.split_once(' ').expect("traffic and count");
            (Traffic::named(traffic), writes.parse().expect("a count"))
        };
        History {
            runs: fs::read_to_string(&path).unwrap_or_default().lines().map(parse).collect(),
            path,
        }
    }

    pub fn writes(&self) -> u64 {
        self.runs.iter().map(|(_, writes)| writes).sum()
    }

    pub fn append(self, traffic: &str, writes: u64) -> io::Result<()> {
        writeln!(File::options().create(true).append(true).open(self.path)?, "{traffic} {writes}")
    }

    /// Each block written, in order, with the number of its write.
    pub fn replay(&self, blocks: u64) -> impl Iterator<Item = (u32, u64)> {
        let kinds =
            self.runs.iter().flat_map(|&(traffic, writes)| (0..writes).map(move |_| traffic));
        kinds.zip(0..).map(move |(traffic, write)| (traffic.block(write, blocks), write))
    }
}
