//! The storm over time.

use twinvol_rig::plot::{Panel, Plot, Scale};

use super::{Spread, Storm};
use crate::histogram::Coarse;
use crate::meter::{Counter, Use};
use crate::outcome::Slot;

pub(super) fn over_time(storm: &Storm) -> Plot {
    let timeline = &storm.timeline;
    let line = |of: &dyn Fn(usize) -> f64| {
        let point = |slot: usize| ((slot as f64 + 0.5) * timeline.slot_seconds, of(slot));
        Vec::from_iter((0..timeline.slot(timeline.end)).map(point).filter(|(_, y)| y.is_finite()))
    };
    let slots = |slot: usize| storm.nodes().filter_map(move |node| node.figures.slots.get(slot));
    let latency = |slot| Coarse::sum(slots(slot).map(|slot| &slot.latency));
    let percentile = |percent| line(&|slot| latency(slot).percentile(percent) * 1e6);
    let pairs = |is: fn(&Slot) -> bool| {
        line(&|slot| (slots(slot).filter(|slot| is(slot)).count() as f64 / 2.0).ceil())
    };
    let spread = |title, of: &dyn Fn(&crate::outcome::Figures, usize) -> Option<f64>| {
        let each = |slot| Spread::of_nodes(storm.nodes(), |it| of(it, slot).unwrap_or(f64::NAN));
        let lines = vec![
            ("median", line(&|slot| each(slot).median())),
            ("most", line(&|slot| each(slot).max())),
        ];
        Panel { title, scale: Scale::Linear, lines }
    };
    let machine = |title, of: fn(&Use) -> f64| {
        spread(title, &|it, slot| {
            let start = slot as f64 * timeline.slot_seconds;
            let its = || of(&it.machine.during(&(start..start + timeline.slot_seconds)));
            (!it.machine.is_empty()).then(its)
        })
    };
    let phases = [
        ("idle", 0.0),
        ("load", timeline.load.start),
        ("storm (shaded: cut)", timeline.storm.start),
        ("last heal", timeline.storm.end),
    ];
    let writes = line(&|slot| latency(slot).count() as f64 / timeline.slot_seconds / 1000.0);
    Plot {
        title: storm.title(),
        length: timeline.end,
        shaded: timeline.cuts().cloned().collect(),
        phases: phases.map(|(name, start)| (name.to_owned(), start)).into(),
        panels: vec![
            Panel {
                title: "Write latency, over all pairs",
                scale: Scale::Latency,
                lines: vec![
                    ("p50", percentile(50)),
                    ("p99", percentile(99)),
                    ("max", line(&|slot| latency(slot).percentile(100) * 1e6)),
                ],
            },
            Panel {
                title: "Thousands of writes a second",
                scale: Scale::Linear,
                lines: vec![("acknowledged, by when they were due", writes)],
            },
            Panel {
                title: "Pairs",
                scale: Scale::Linear,
                lines: vec![
                    ("separated or diverged", pairs(|slot| slot.was_apart)),
                    ("resyncing at some moment", pairs(|slot| slot.was_resyncing)),
                ],
            },
            spread("A node's memory, MiB", &|it, slot| {
                it.slots.get(slot).map(|slot| slot.rss_kib as f64 / 1024.0)
            }),
            machine("A machine's CPU, %", Use::busy_percent),
            machine("Of that, withheld by its host", |it| it.share(Counter::Stolen) * 100.0),
            machine("A machine's memory, MiB", |it| it.memory_mib as f64),
        ],
    }
}
