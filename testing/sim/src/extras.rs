//! What a random schedule may have beyond its kind. Each is asked for by name: `--with trims,bad-reads`.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Extra {
    /// The map answers "later".
    ColdMap,
    /// Clients discard, and write allocated zeros. Every third seed has a cold map too.
    Trims,
    /// The only writer is impatient, and some links lose packets. Half of the seeds with snapshots stay patient.
    Impatience,
    /// The times and limits that a daemon is shipped with, and every other seed has snapshots.
    /// With `--service`: the shipped patience, and faults of disks and units.
    Shipped,
    /// Operators take snapshots, which are then read, released and promoted as copies are.
    Snapshots,
    /// The volume begins small, and operators grow it. Every other seed has snapshots.
    Growth,
    /// The volume lies scattered, as a converted one does, and is put in order again and again.
    /// Every other seed has snapshots.
    Ordering,
    /// A store takes deposits however few they are. Every other seed has snapshots.
    Deposits,
    /// Only some reads fail, or return wrong bytes, under the sweep and under a start too.
    /// Every other seed has snapshots.
    BadReads,
    /// A bad stretch of up to 1 MiB strikes each disk once, in any file. Every other seed has snapshots.
    Stretches,
    /// A follower asks for the lead after a write or two.
    Leads,
    /// Faults strike while a replica is ahead of its source.
    EarlyWrites,
    /// With `--service`: faults that chance seldom combines, and a node must sell before all are mended.
    Combined,
    /// With `--service`: a room may have no till, and a node may write much that is no sale.
    Tills,
}

impl Extra {
    /// What selects these on the command line, after a space.
    pub fn flag(extras: &[Extra]) -> String {
        let names =
            extras.iter().filter_map(|it| Some(it.to_possible_value()?.get_name().to_owned()));
        match extras {
            [] => String::new(),
            _ => format!(" --with {}", Vec::from_iter(names).join(",")),
        }
    }

    /// Up to release 0.3.0 a seed's size chose its extras, and the journal quotes such seeds.
    /// This table is closed: a new extra gets a name, and no numbers.
    pub fn of_quoted_seed(seed: u64, is_service: bool) -> &'static [Extra] {
        use Extra::*;
        match (seed / 1_000_000_000_000, is_service) {
            (0, _) => &[],
            (1, true) => &[Shipped],
            (_, true) => &[Shipped, Combined],
            (1, _) => &[ColdMap],
            (2..=4, _) => &[Trims],
            (6, _) => &[Trims, Impatience, Growth],
            (8, _) => &[Trims, Impatience, Snapshots],
            (11, _) => &[Trims, Impatience, Ordering],
            (13, _) => &[Trims, Impatience, Deposits],
            (17, _) => &[Trims, Impatience, BadReads],
            (19, _) => &[Trims, Shipped],
            _ => &[Trims, Impatience],
        }
    }
}
