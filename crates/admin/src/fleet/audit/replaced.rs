//! A node's log that does not go on from the archived one. Only the retirement of its server explains that.

use twinvol_mirror::Act;

use super::case::{Case, Kind, Standing};
use crate::audit::{Event, words};

pub(super) struct Break {
    pub(super) node: String,
    /// Of the older log and the newer, as are the times of their first entries.
    pub(super) numbers: [u64; 2],
    pub(super) began: [Option<String>; 2],
}

pub(super) fn has_bearing(event: &Event) -> bool {
    matches!(event.act(), Some(Act::Retire { .. }))
}

impl Break {
    /// `logs` has each node's name and events.
    pub(super) fn case(&self, pair: &str, logs: &[(String, Vec<Event>)]) -> Case {
        let Break { node, numbers: [older, newer], .. } = self;
        let text = format!(
            "{node}: log {newer} does not begin with the archived log {older}: it was cut short, \
             changed or replaced"
        );
        let mut case = Case::found(pair, Kind::Log, Standing::Unexplained, &text);
        if let Some(event) = self.last_word(logs)
            && let Some(Act::Retire { asker, is_undone: false, .. }) = event.act()
        {
            case.add(Some(&event.time), &words::sentence(event));
            (case.standing, case.settled_by) = (Standing::Closed, asker.map(|it| it.to_string()));
        }
        case
    }

    /// What the peer's log last said of this node's retirement between the two logs' beginnings. So one
    /// retirement explains one new log, and never an old one that was changed.
    fn last_word<'a>(&self, logs: &'a [(String, Vec<Event>)]) -> Option<&'a Event> {
        let between = self.began[0].as_ref()?..self.began[1].as_ref()?;
        let peers = logs.iter().filter(|it| it.0 != self.node).flat_map(|it| &it.1);
        peers.filter(|it| between.contains(&&it.time)).rfind(|it| match it.act() {
            Some(Act::Retire { node, .. }) => node == self.node,
            _ => false,
        })
    }
}
