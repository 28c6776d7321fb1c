//! One row of the audit.

use serde::{Deserialize, Serialize};

use super::archive::Acceptance;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    /// A log could not be fetched.
    Missing,
    /// A log does not verify, or does not agree with the archive or the peer's.
    Log,
    Loss,
    PossibleLoss,
    MemoLost,
    Unreadable,
    OldVolume,
    Divergence,
    /// A volume that was set aside in another way, as by `promote` or `import`.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// It must be dealt with at the depot.
    Open,
    /// Nothing at the depot can close it any more. Head office can accept it.
    Unexplained,
    Closed,
}

/// What `fleet audit --json` prints for each. Add fields, and never rename one.
#[derive(Debug, Serialize)]
pub struct Case {
    pub pair: String,
    pub kind: Kind,
    /// The same in each audit, and unique within the pair.
    pub id: String,
    pub standing: Standing,
    pub settled_by: Option<String>,
    /// In the order of their times.
    pub steps: Vec<Step>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Step {
    /// By the clock of the machine that recorded it. `None` for what this audit has found.
    pub time: Option<String>,
    pub text: String,
}

impl Case {
    /// One that consists of a single finding.
    pub(super) fn found(pair: &str, kind: Kind, standing: Standing, text: &str) -> Case {
        let id = text.to_owned();
        let mut case =
            Case { pair: pair.into(), kind, id, standing, settled_by: None, steps: Vec::new() };
        case.add(None, text);
        case
    }

    /// Unless it has that step already.
    pub(super) fn add(&mut self, time: Option<&str>, text: &str) {
        self.add_nth(time, text, 1);
    }

    /// Unless it has that step so many times already.
    pub(super) fn add_nth(&mut self, time: Option<&str>, text: &str, nth: usize) {
        let safe = |text: &str| text.replace(char::is_control, "?");
        let step = Step { time: time.map(safe), text: safe(text) };
        if self.steps.iter().filter(|it| it.text == step.text).count() < nth {
            self.steps.push(step);
            self.steps.sort_by_key(|it| (it.time.is_none(), it.time.clone()));
        }
    }

    pub(super) fn close_by(&mut self, acceptance: &Acceptance) {
        let Acceptance { time, by, reason, .. } = acceptance;
        self.add(Some(time), &format!("{by} accepted this at head office: {reason}"));
        (self.standing, self.settled_by) = (Standing::Closed, Some(by.clone()));
    }

    pub fn is_closed(&self) -> bool {
        self.standing == Standing::Closed
    }

    pub fn began(&self) -> Option<&str> {
        self.steps.first()?.time.as_deref()
    }

    /// Times compare as text, since they are all written alike.
    pub fn was_closed_before(&self, time: &str) -> bool {
        self.is_closed() && self.steps.iter().flat_map(|it| &it.time).all(|it| **it < *time)
    }
}
