//! How fast a resync goes: one scale, from a trickle to a wide window.

/// One small batch at a time is still too much for 300 pairs on one switch. The least is 1.2 MB/s.
const TRICKLE: std::ops::RangeInclusive<u32> = 20..=300;
const TRICKLE_STEP: u32 = 10;
/// 10 MiB. More only queues in the receiver's socket, ahead of the writes.
const MAX_WINDOW: usize = 168;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    /// Small batches a second, one at a time.
    Trickle(u32),
    /// So many *lots* under way at once. A read takes one lot, or in a wide window, several.
    Window(usize),
}

impl Pace {
    pub(super) const SLOWEST: Pace = Pace::Trickle(*TRICKLE.start());
    pub(super) const FASTEST: Pace = Pace::Window(MAX_WINDOW);

    pub(super) fn slower(self, by_one_in: u8) -> Pace {
        let trickle = |rate: u32| Pace::Trickle(rate - rate / u32::from(by_one_in));
        let slower = match self {
            Pace::Window(1) => trickle(*TRICKLE.end()),
            Pace::Window(window) => Pace::Window(window - window.div_ceil(by_one_in.into())),
            Pace::Trickle(rate) => trickle(rate),
        };
        slower.max(Pace::SLOWEST)
    }

    /// By the same step for all, so that resyncs which share something come to share it evenly.
    pub(super) fn faster(self) -> Pace {
        match self {
            Pace::Trickle(rate) if rate >= *TRICKLE.end() => Pace::Window(1),
            Pace::Trickle(rate) => Pace::Trickle(rate + TRICKLE_STEP),
            Pace::Window(window) => Pace::Window(window + 1).min(Pace::FASTEST),
        }
    }

    pub(super) fn quickened(self) -> Pace {
        match self {
            Pace::Window(window) => Pace::Window(window + window / 4).faster(),
            Pace::Trickle(_) => self.faster(),
        }
    }

    pub(super) fn doubled(self) -> Pace {
        if let Pace::Window(window) = self { Pace::Window(window * 2) } else { self.faster() }
    }
}
