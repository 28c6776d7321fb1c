//! What each rule of the verdict table allows, as the design states it.

use twinvol_mirror::Rule;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Meaning {
    Automatic,
    Diverged,
    Refused,
}

pub(crate) fn meaning(rule: Rule) -> Meaning {
    use Rule::*;
    match rule {
        BothNew | NeitherWrote | OneWrote | EmptyDisk | OldDisk => Meaning::Automatic,
        BothWrote | Forked | OldDiskWrote => Meaning::Diverged,
        NoWholeSource | OtherVolume | OtherSize | SameNode | NoSharedHistory => Meaning::Refused,
    }
}
