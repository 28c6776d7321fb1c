//! The lines of the verdict table, as operators see them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The line of the verdict table that applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    BothNew,
    NeitherWrote,
    OneWrote,
    EmptyDisk,
    OldDisk,
    BothWrote,
    OldDiskWrote,
    NoCurrentSource,
    OtherVolume,
    OtherSize,
    SameNode,
    NoSharedHistory,
    BothEmptied,
    OtherProtocol,
}

impl Rule {
    pub const ALL: [Rule; 14] = [
        Rule::BothNew,
        Rule::NeitherWrote,
        Rule::OneWrote,
        Rule::EmptyDisk,
        Rule::OldDisk,
        Rule::BothWrote,
        Rule::OldDiskWrote,
        Rule::NoCurrentSource,
        Rule::OtherVolume,
        Rule::OtherSize,
        Rule::SameNode,
        Rule::NoSharedHistory,
        Rule::BothEmptied,
        Rule::OtherProtocol,
    ];
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Rule::BothNew => "both nodes are new, so there is nothing to copy",
            Rule::NeitherWrote => "neither side wrote alone",
            Rule::OneWrote => "only one side wrote alone, so it is the source",
            Rule::EmptyDisk => "one node is empty, and is filled from the other",
            Rule::OldDisk => {
                "one volume has gone back, with an old disk or by a promote, so the nodes are brought \
                 level by comparing hashes"
            }
            Rule::BothWrote => "both sides wrote alone",
            Rule::OldDiskWrote => {
                "one volume has gone back, with an old disk or by a promote, and has writes that the \
                 other lacks; any block in which they differ may count as changed, whoever wrote it"
            }
            Rule::NoCurrentSource => {
                "the disk with the newest data is gone, has failed, or is known to be an old one"
            }
            Rule::BothEmptied => {
                "neither node has any data, though this pair has had a volume; check that the data \
                 directories are mounted, or run `twinvol accept --blank` to start again with a blank one"
            }
            Rule::OtherProtocol => "the two nodes' releases have no protocol in common",
            Rule::OtherVolume => "the peer serves another volume; check both nodes' peer addresses",
            Rule::OtherSize => {
                "the peer's volume has another size; create the new node again with the same size"
            }
            Rule::SameNode => {
                "the peer has this node's name, or is a copy of its directory; create it with \
                 `twinvol init` under its own name"
            }
            Rule::NoSharedHistory => {
                "the nodes share no history; export whichever is not wanted, then start it with \
                 an empty data directory"
            }
        })
    }
}
