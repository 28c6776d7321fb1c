//! Which side changed which file.
//!
//! The version from which both began is gone. The blocks that a side wrote say exactly whose data is new.
//! For the rest, the two trees say what differs, and the inodes' times which side that was.
//! A name that neither tree has any more shows only in its directory's times.

use std::collections::HashMap;

use serde::Serialize;

use super::tree::{Entry, Inode, Nanos, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum How {
    Added,
    Removed,
    Renamed,
    Written,
    /// Only its owner, mode, times or links.
    Touched,
    /// Of a directory: this side may have removed or renamed files in it whose names no side has kept.
    Unnamed,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Change<'a> {
    pub(super) path: &'a [u8],
    pub(super) how: How,
    pub(super) is_directory: bool,
    pub(super) old_path: Option<&'a [u8]>,
}

pub(super) struct Side {
    pub(super) tree: Tree,
    /// When it first wrote alone, rounded down. `None` if it wrote nothing to this file system.
    pub(super) since: Option<Nanos>,
}

fn change(entry: &Entry, how: How) -> Change<'_> {
    Change { path: &entry.path, how, is_directory: entry.inode.is_directory, old_path: None }
}

/// Without the other side's tree, nothing shows what was removed.
pub(super) fn alone(side @ Side { tree, since }: &Side) -> Vec<Change<'_>> {
    let is_late = |time| since.is_some_and(|since| time >= since);
    let how = |it: &Entry| match it {
        _ if is_late(it.inode.born) && !it.path.is_empty() => Some(How::Added),
        _ if it.inode.is_directory => {
            side.may_have_written_alone(it.inode.changed).then_some(How::Unnamed)
        }
        _ if it.has_new_data => Some(How::Written),
        _ if it.may_have_new_data && side.may_have_written_alone(it.inode.modified) => {
            Some(How::Written)
        }
        // Nothing tells a punched hole from a new date.
        _ if is_late(it.inode.modified) && is_late(it.inode.changed) => Some(How::Written),
        _ => is_late(it.inode.changed).then_some(How::Touched),
    };
    tree.0.iter().filter_map(|it| Some(change(it, how(it)?))).collect()
}

pub(super) fn between(sides: &[Side; 2]) -> [Vec<Change<'_>>; 2] {
    let [a, b] = sides;
    // Whatever both sides have is from before they parted.
    let shared = a.tree.0.iter().filter_map(|it| match b.tree.get(&it.path)?.inode {
        theirs if theirs == it.inode => Some(theirs.changed),
        theirs => (theirs.born == it.inode.born).then_some(theirs.born),
    });
    // A file from the future, by a clock that was once wrong, says nothing.
    let latest = a.since.max(b.since).unwrap_or(0).saturating_add(1_000_000_000);
    let parted = shared.filter(|&time| time <= latest).max().unwrap_or(0);
    let mut changes = [Vec::new(), Vec::new()];
    for (side, (ours, theirs)) in [(a, b), (b, a)].into_iter().enumerate() {
        let judge = Judge { ours, theirs, parted };
        let strays = theirs.tree.0.iter().filter(|it| ours.same(it).is_none());
        let strays = HashMap::<_, _>::from_iter(strays.map(|it| (identity(it), it)));
        for entry in &ours.tree.0 {
            if let Some(twin) = theirs.same(entry).or_else(|| strays.get(&identity(entry)).copied())
            {
                changes[side].extend(judge.of_shared(entry, twin));
                changes[side].extend(judge.of_lost_names(entry, Some(twin)));
                continue;
            }
            let namesake = theirs.tree.get(&entry.path);
            if judge.has_added(entry) {
                let replaces = namesake.is_some_and(|it| !judge.turned().has_added(it));
                changes[side].push(change(entry, if replaces { How::Written } else { How::Added }));
            } else {
                changes[side].extend(judge.of_survivor(entry));
                changes[side].extend(judge.of_lost_names(entry, None));
                changes[1 - side].extend(namesake.is_none().then(|| change(entry, How::Removed)));
            }
        }
    }
    changes.iter_mut().for_each(|it| it.sort_unstable());
    changes
}

/// Both sides give out the same inode numbers.
fn identity(entry: &Entry) -> (u64, Nanos) {
    (entry.inode.number, entry.inode.born)
}

/// Its directory and its name.
fn split(path: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(path.split_at(path.iter().rposition(|&it| it == b'/')?))
}

impl Side {
    /// Linux keeps a change in its cache for up to 35 s.
    fn may_have_written_alone(&self, changed: Nanos) -> bool {
        self.since.is_some_and(|since| changed >= since - 35_000_000_000)
    }

    /// The other side's file, if it has the same path here.
    fn same(&self, theirs: &Entry) -> Option<&Entry> {
        self.tree.get(&theirs.path).filter(|it| identity(it) == identity(theirs))
    }

    /// The innermost directory on this path that this side has.
    fn nearest(&self, path: &[u8]) -> Option<Inode> {
        let mut directories = std::iter::successors(split(path), |it| split(it.0));
        directories.find_map(|it| Some(self.tree.get(it.0)?.inode))
    }
}

struct Judge<'a> {
    ours: &'a Side,
    theirs: &'a Side,
    /// The sides parted after this.
    parted: Nanos,
}

impl<'a> Judge<'a> {
    fn turned(&self) -> Judge<'a> {
        Judge { ours: self.theirs, theirs: self.ours, parted: self.parted }
    }

    fn is_late(&self, time: Nanos) -> bool {
        time > self.parted && self.ours.since.is_some_and(|since| time >= since)
    }

    fn may_be_late(&self, time: Nanos) -> bool {
        time > self.parted && self.ours.may_have_written_alone(time)
    }

    /// For a file that both sides have, under any name.
    fn of_shared(&self, ours: &'a Entry, theirs: &'a Entry) -> Option<Change<'a>> {
        let inode = ours.inode;
        let is_ours = inode != theirs.inode
            && (inode.changed >= theirs.inode.changed || self.is_late(inode.changed));
        let differs = is_ours && (inode.bytes, ours.layout) != (theirs.inode.bytes, theirs.layout);
        let may_be_theirs = theirs.has_new_data || self.turned().may_be_late(theirs.inode.modified);
        let seems_written = (differs && !may_be_theirs)
            || ((differs || ours.may_have_new_data) && self.may_be_late(inode.modified));
        if is_ours && ours.path != theirs.path && self.has_moved(ours, theirs) {
            Some(Change { old_path: Some(&theirs.path), ..change(ours, How::Renamed) })
        } else if inode.is_directory {
            None
        } else if ours.has_new_data || seems_written {
            Some(change(ours, How::Written))
        } else {
            is_ours.then(|| change(ours, How::Touched))
        }
    }

    /// For a file that the other side has removed or replaced.
    fn of_survivor(&self, ours: &'a Entry) -> Option<Change<'a>> {
        let Inode { modified, changed, is_directory, .. } = ours.inode;
        let is_written = ours.has_new_data
            || self.is_late(modified)
            || (ours.may_have_new_data && self.may_be_late(modified));
        let how = if is_written { How::Written } else { How::Touched };
        (!is_directory && (is_written || self.is_late(changed))).then(|| change(ours, how))
    }

    /// The other side's directory says which names ours began with, unless it is gone or has changed too.
    fn of_lost_names(&self, ours: &'a Entry, theirs: Option<&Entry>) -> Option<Change<'a>> {
        let is_no_witness = |theirs: &Entry| {
            (theirs.inode != ours.inode || theirs.inode.changed > self.parted)
                && self.turned().may_have_changed(theirs.inode)
        };
        (ours.inode.is_directory
            && self.may_have_changed(ours.inode)
            && theirs.is_none_or(is_no_witness))
        .then(|| change(ours, How::Unnamed))
    }

    /// It errs towards yes, also if this side's clock is behind the other's.
    fn may_have_changed(&self, Inode { changed, .. }: Inode) -> bool {
        let is_slow = self.ours.since.is_some_and(|it| it + 1_000_000_000 <= self.parted);
        self.ours.may_have_written_alone(changed) && (changed >= self.parted || is_slow)
    }

    /// Or else a directory above it has moved, or the other side has moved it.
    fn has_moved(&self, ours: &Entry, theirs: &Entry) -> bool {
        let (Some(here), Some(there)) =
            (self.ours.nearest(&ours.path), self.theirs.nearest(&theirs.path))
        else {
            return false;
        };
        let [name, old_name] = [ours, theirs].map(|it| split(&it.path).map(|it| it.1));
        let was_only_written = ours.inode.changed == ours.inode.modified
            && self.turned().is_late(theirs.inode.changed);
        (here.number, name) != (there.number, old_name)
            && here.changed >= self.parted
            && !was_only_written
    }

    /// For a name that only this side has. Or else the other has removed it, and so changed its directory.
    fn has_added(&self, ours: &Entry) -> bool {
        let Inode { born, changed, links, .. } = ours.inode;
        let directory = self.theirs.nearest(&ours.path).filter(|_| self.theirs.since.is_some());
        directory.is_none_or(|it| it.changed < born.max(self.parted))
            || (self.may_be_late(born) && !ours.has_old_data)
            || (ours.has_new_data && !ours.has_old_data && born > self.parted)
            || (links > 1 && !ours.inode.is_directory && self.may_be_late(changed))
    }
}
