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

impl Period {
    /// In UTC. These sort as the periods do.
    fn of(self, backup: &Backup) -> String {
        const DAY: u64 = 24 * 3600;
        // A depot's clock cannot put a backup in the future, where it would push out all others.
        let time = backup.record.plan.created_unix_seconds.min(backup.arrived_unix_seconds);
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
    pub(crate) fn choose(&self, catalogue: &Catalogue) -> BTreeSet<String> {
        let ends = catalogue.ends();
        let copies = catalogue.of_kind(Kind::Copy);
        let mut kept =
            BTreeSet::from_iter(ends.iter().chain(&copies).map(|it| it.plan.name.clone()));
        for end in ends {
            let line = catalogue.reach([&end.plan.name], |_| true).into_iter();
            let line = line.filter(|it| catalogue.get(it).is_some());
            let mut line = Vec::from_iter(line.map(|it| &catalogue.all[it]));
            line.sort_by_key(|it| (it.arrived_unix_seconds, it.record.plan.number()));
            for &(count, period) in &self.0 {
                let firsts = BTreeMap::from_iter(line.iter().rev().map(|it| (period.of(it), it)));
                kept.extend(
                    firsts.values().rev().take(count).map(|it| it.record.plan.name.clone()),
                );
            }
        }
        kept
    }
}
