//! The real pacer in seven made-up worlds. Each prints: mean lots / those of the first 3 s, then p99 in ms without > with the resync.
//! rustc -O --edition 2024 model.rs && ./model
#![allow(dead_code)]
extern crate self as twinvol_store;
pub const BLOCK_BYTES: usize = 4096;
#[path = "../../crates/mirror/src/resync"]
mod resync {
    mod bound;
    mod pace;
    mod pacer;
    use std::time::Duration;
    pub fn run(
        name: &str,
        base: u64,
        per_lot: u64,
        stalls_per_s: f64,
        stall_ms: u64,
        jitter: f64,
        cliff: u64,
    ) {
        let mut out = [0f64; 4];
        for seed in 1..=6u64 {
            let mut p99 = [0u64; 2];
            for with in [0, 1] {
                let mut r = seed.wrapping_mul(0x9e3779b97f4a7c15);
                let mut rnd = move || {
                    r ^= r << 13;
                    r ^= r >> 7;
                    r ^= r << 17;
                    (r >> 11) as f64 / (1u64 << 53) as f64
                };
                let (mut p, mut b) = (pacer::Pacer::new(Duration::ZERO), bound::Bound::default());
                let (mut ends, mut l, mut sum, mut early, mut j) = (0, vec![], 0, 0, 0.0);
                for ms in 0..120000u64 {
                    let now = Duration::from_millis(ms);
                    let lots = if with == 1 { p.window() as u64 } else { 0 };
                    let (x, y, z) = (rnd(), rnd(), rnd());
                    if x < stalls_per_s / 1000.0 {
                        ends = ms + (stall_ms as f64 * -(1.0 - y).ln()) as u64
                    }
                    if lots >= cliff && z < 0.005 {
                        ends = ms + 25
                    }
                    let e = rnd();
                    if ms % 3 == 0 {
                        j = -(1.0 - e).ln() * jitter
                    }
                    let lat = ((base + per_lot * lots) as f64 * (1.0 + j)) as u64
                        + 1000 * ends.saturating_sub(ms);
                    p.write_started(1, true);
                    p.write_took(now, Duration::from_micros(lat), &b);
                    p.echoed(false);
                    p.adjust(now, Some(lots as usize), &mut b);
                    l.push(lat);
                    sum += lots;
                    if ms < 3000 {
                        early += lots
                    }
                }
                l.sort();
                p99[with] = l[l.len() * 99 / 100];
                if with == 1 {
                    out[0] += sum as f64 / 720000.0;
                    out[1] += early as f64 / 18000.0
                }
            }
            out[2] += p99[0] as f64 / 6000.0;
            out[3] += p99[1] as f64 / 6000.0
        }
        print!("{name} {:.0}/{:.0} {:.1}>{:.1} | ", out[0], out[1], out[2], out[3]);
    }
}
fn main() {
    use resync::run;
    run("calm", 800, 40, 0.0, 0, 0.15, 999);
    run("near", 1800, 60, 0.0, 0, 0.2, 999);
    run("rare", 1000, 50, 0.5, 10, 0.15, 999);
    run("stalls", 1000, 50, 2.0, 12, 0.15, 999);
    run("many", 1200, 50, 10.0, 4, 0.3, 999);
    run("slow", 10000, 20, 0.5, 10, 0.05, 999);
    run("cliff", 1000, 10, 1.0, 8, 0.15, 10);
    println!();
}
