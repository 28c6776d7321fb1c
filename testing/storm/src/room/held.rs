//! Which writes waited out a cut. Those that a node took alone during the cut did not.

use std::ops::Range;

use super::load::Write;

/// The times in which the link was cut and the node had not yet left it. Each lasts until the writes
/// that it caught were answered: after a blip, that is when TCP next tries.
pub(super) fn spells(
    cuts: &[Range<f64>],
    apart: &[Range<f64>],
    writes: &[Write],
) -> Vec<Range<f64>> {
    let mut spells = Vec::new();
    for cut in cuts {
        let mut from = cut.start;
        for alone in apart.iter().filter(|it| it.start < cut.end && cut.start < it.end) {
            spells.push(from..alone.start);
            from = alone.end;
        }
        spells.push(from..cut.end);
    }
    spells.retain(|spell| spell.start < spell.end);
    let mut reached = f64::NEG_INFINITY;
    for spell in &mut spells {
        let later = &writes[writes.partition_point(|it| it.answered < spell.start)..];
        let caught = later.iter().filter(|it| it.due < spell.end);
        reached = caught.map(|it| it.answered).fold(reached.max(spell.end), f64::max);
        spell.end = reached;
    }
    spells
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_holds_writes_only_until_the_node_is_alone_or_a_blip_is_over() {
        let writes = [(10.1, 10.8), (12.0, 13.0), (21.0, 22.0), (30.2, 30.6)];
        let writes = writes.map(|(due, answered)| Write { due, answered });
        let (cuts, apart) = ([10.0..15.0, 20.0..25.0, 30.0..30.3], [0.0..1.0, 10.7..26.0]);
        assert_eq!(spells(&cuts, &apart, &writes), [10.0..10.8, 30.0..30.6]);
    }
}
