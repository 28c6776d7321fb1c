//! **The end of a process is not the end of its cache.** It may have forked at any time until then, and
//! nobody tells the node of that. So a process that ends without having disconnected cleanly leaves a note
//! of when it lived. The note is fenced as the process would have been, and stops whatever was forked then.

use std::ops::RangeInclusive;

const KEY: &str = "forks ";

/// Those of one process that has ended, or of several. All times are as [`Config::started`](crate::Config::started).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forks {
    first_start: u64,
    last_start: u64,
    /// All had ended by then.
    end: u64,
}

impl Forks {
    /// Of a process that had ended by `end`. Its start may be unknown.
    pub fn of(started: Option<u64>, end: u64) -> Forks {
        Forks { first_start: started.unwrap_or(0), last_start: started.unwrap_or(end), end }
    }

    pub fn from_key(key: &str) -> Option<Forks> {
        let mut times = key.strip_prefix(KEY)?.split(' ').map(|it| it.parse().ok());
        Some(Forks { first_start: times.next()??, last_start: times.next()??, end: times.next()?? })
    }

    pub(super) fn key(self) -> String {
        format!("{KEY}{} {} {}", self.first_start, self.last_start, self.end)
    }

    pub(super) fn with(self, other: Forks) -> Forks {
        Forks {
            first_start: self.first_start.min(other.first_start),
            last_start: self.last_start.max(other.last_start),
            end: self.end.max(other.end),
        }
    }

    fn births(self) -> RangeInclusive<u64> {
        self.first_start..=self.end
    }

    /// Whether a fork with this start may be one of them. An orphan is adopted by one of its forebears,
    /// so its present parent is no younger than the process that forked it.
    pub fn may_include(self, started: u64, parent_started: u64) -> bool {
        self.births().contains(&started) && parent_started <= self.last_start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_forked_in_its_lifetime_and_has_an_older_parent_may_be_its_fork() {
        let forks = Forks::from_key(&Forks::of(Some(10), 20).key()).unwrap();
        let cases = [(9, 1), (10, 1), (20, 10), (21, 1), (15, 11)];
        assert_eq!(
            cases.map(|it| forks.may_include(it.0, it.1)),
            [false, true, true, false, false]
        );
        let both = forks.with(Forks::of(Some(30), 40));
        assert!(both.may_include(10, 1) && both.may_include(40, 30) && !both.may_include(41, 1));
    }
}
