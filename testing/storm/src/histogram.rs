//! Latencies in a form that is small, and that adds up over machines.

use serde::{Deserialize, Serialize};

use crate::clock::floor;

/// Percentiles within 2%.
pub(crate) type Fine = Histogram<32>;
/// Within 12%, for plots.
pub(crate) type Coarse = Histogram<3>;

/// Everything faster shares the first bucket.
const LEAST_SECONDS: f64 = 100e-6;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Histogram<const PER_DOUBLING: u8> {
    counts: Vec<u64>,
    max_micros: usize,
}

impl<const PER_DOUBLING: u8> Histogram<PER_DOUBLING> {
    pub(crate) fn add(&mut self, seconds: f64) {
        let bucket = floor((seconds / LEAST_SECONDS).log2() * f64::from(PER_DOUBLING));
        self.counts.resize(self.counts.len().max(bucket + 1), 0);
        self.counts[bucket] += 1;
        self.max_micros = self.max_micros.max(floor(seconds * 1e6));
    }

    pub(crate) fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.counts.resize(sum.counts.len().max(part.counts.len()), 0);
            sum.counts.iter_mut().zip(&part.counts).for_each(|(sum, count)| *sum += count);
            sum.max_micros = sum.max_micros.max(part.max_micros);
        }
        sum
    }

    pub(crate) fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Exact.
    pub(crate) fn max_seconds(&self) -> f64 {
        self.max_micros as f64 / 1e6
    }

    /// In seconds, and NaN if it is empty.
    pub(crate) fn percentile(&self, percent: u64) -> f64 {
        let (rank, mut seen) = ((self.count() * percent).div_ceil(100), 0);
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= rank
        });
        bucket.map_or(f64::NAN, |bucket| {
            let doublings = (bucket as f64 + 0.5) / f64::from(PER_DOUBLING);
            (LEAST_SECONDS * doublings.exp2()).min(self.max_seconds())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_of_a_sum_are_those_of_all_the_samples() {
        let mut parts = [Fine::default(), Fine::default()];
        (1..=1000).for_each(|ms| parts[usize::from(ms > 900)].add(f64::from(ms) / 1000.0));
        let sum = Fine::sum(&parts);
        assert!((sum.percentile(50) / 0.5 - 1.0).abs() < 0.02);
        assert!((sum.percentile(99) / 0.99 - 1.0).abs() < 0.02);
        assert_eq!((sum.count(), sum.max_seconds()), (1000, 1.0));
    }
}
