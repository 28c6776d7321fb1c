//! Which backups `--keep` keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use twinvol_host::units::date;

use crate::catalogue::{Backup, Catalogue};
use crate::format::Kind;

#[derive(Clone, Copy, Debug)]
enum Period {
    Backup,
    Hour,
    Day,
    Week,
    Month,
    Year,
}

/// One backup for each of the last so many periods that have any. So a depot that stops sending loses none.
#[derive(Clone, Debug)]
pub struct Keep(Vec<(usize, Period)>);

impl FromStr for Keep {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Keep, Self::Err> {
        let rule = |text: &str| {
            let (count, unit) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
            let period = match unit {
                "" => Period::Backup,
                "h" => Period::Hour,
                "d" => Period::Day,
                "w" => Period::Week,
                "m" => Period::Month,
                "y" => Period::Year,
                _ => return None,
            };
            Some((count.parse().ok().filter(|&it| it > 0)?, period))
        };
        let rules: Option<_> = text.split(',').map(str::trim).map(rule).collect();
        rules.map(Keep).ok_or(
            "write counts of hours, days, weeks, months or years, like 24h,7d,4w,12m,5y; a bare number counts backups",
        )
    }
}

/// How long a backup stays after a later one has claimed to replace it, since a thief can claim that too.
pub(crate) const HOLD_SECONDS: u64 = 3 * DAY;
const DAY: u64 = 24 * 3600;

/// A backup has two dates, and the rules keep what either asks for. A depot's clock may be wrong, and
/// objects that were copied to another store have all arrived there at once.
const DATES: [fn(&Backup) -> u64; 2] = [
    |it| it.arrived_unix_seconds,
    // A depot's clock cannot put a backup in the future, where it would push out all others.
    |it| it.record.plan.created_unix_seconds.min(it.arrived_unix_seconds),
];

impl Period {
    /// In UTC. These sort as the periods do.
    fn of(self, backup: &Backup, time: u64) -> String {
        match self {
            Period::Backup => format!("{:020}", backup.record.plan.number()),
            Period::Hour => date(time)[..13].into(),
            Period::Day => date(time)[..10].into(),
            // 1970 began on a Thursday.
            Period::Week => format!("{:020}", (time / DAY + 3) / 7),
            Period::Month => date(time)[..7].into(),
            Period::Year => date(time)[..4].into(),
        }
    }
}

impl Keep {
    /// Every copy and every end stays, and the rules apply to what leads up to each end. Of a period the
    /// first to arrive stays, so that nothing which a stolen server sends can take its place.
    pub(crate) fn choose(&self, catalogue: &Catalogue, now: u64) -> BTreeSet<String> {
        let ends = catalogue.ends();
        let copies = catalogue.of_kind(Kind::Copy);
        let mut kept =
            BTreeSet::from_iter(ends.iter().chain(&copies).map(|it| it.plan.name.clone()));
        for end in ends {
            let line = catalogue.reach([&end.plan.name], |_| true).into_iter();
            let line = line.filter(|it| catalogue.get(it).is_some());
            let mut line = Vec::from_iter(line.map(|it| &catalogue.all[it]));
            line.sort_by_key(|it| (it.arrived_unix_seconds, it.record.plan.number()));
            // A copy to another store arrives in any order.
            let mut by_number = line.clone();
            by_number.sort_by_key(|it| it.record.plan.number());
            for &(count, period) in &self.0 {
                for (time, line) in [(DATES[0], &line), (DATES[1], &line), (DATES[1], &by_number)] {
                    let dated = line.iter().rev().map(|it| (period.of(it, time(it)), it));
                    let firsts = BTreeMap::from_iter(dated).into_values().rev().take(count);
                    kept.extend(firsts.map(|it| it.record.plan.name.clone()));
                }
            }
        }
        if self.reaches_back() {
            for Backup { record, .. } in catalogue.backups().filter(|it| it.is_recent(now)) {
                // To drop one of a thief's records must not let go what another claims through it.
                let claimed =
                    catalogue.reach(&record.plan.follows, |it| catalogue.pruned.contains(it));
                let held = claimed.into_iter().chain([&record.plan.name]);
                kept.extend(held.filter(|it| catalogue.get(it).is_some()).cloned());
            }
        }
        kept
    }

    /// These rules are for keeping a past. The others are for making room: they keep no earlier hour or day.
    pub(crate) fn reaches_back(&self) -> bool {
        self.0.iter().any(|it| !matches!(it, (_, Period::Backup) | (1, Period::Hour | Period::Day)))
    }
}

impl Backup {
    pub(crate) fn is_recent(&self, now: u64) -> bool {
        now.saturating_sub(self.arrived_unix_seconds) < HOLD_SECONDS
    }
}
