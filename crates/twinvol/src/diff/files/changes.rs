//! What one side did to the files of the base.
//!
//! The blocks that it wrote say whose data is new, and the two trees say all the rest. A file's times are
//! only ever compared with its own in the base, so no clock matters.

use std::collections::{HashMap, HashSet};

use serde::Serialize;

use super::tree::{Entry, Nanos, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum How {
    Added,
    Removed,
    Renamed,
    Written,
    /// Only its owner, mode, times or links.
    Touched,
    /// Of the root directory, if there is no base: this side may have made other changes.
    Unnamed,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Change<'a> {
    pub(super) path: &'a [u8],
    pub(super) how: How,
    pub(super) is_directory: bool,
    pub(super) old_path: Option<&'a [u8]>,
}

impl<'a> Change<'a> {
    pub(super) fn paths(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.old_path.into_iter().chain([self.path])
    }
}

fn change(entry: &Entry, how: How) -> Change<'_> {
    Change { path: &entry.path, how, is_directory: entry.inode.is_directory, old_path: None }
}

/// Only the blocks are left to go by.
pub(super) fn without_base(side: &Tree) -> Vec<Change<'_>> {
    let how = |it: &Entry| match it.path.is_empty() {
        true => Some(How::Unnamed),
        false => it.has_new_data.then_some(How::Written),
    };
    side.0.iter().filter_map(|it| Some(change(it, how(it)?))).collect()
}

pub(super) fn since<'a>(base: &'a Tree, side: &'a Tree) -> Vec<Change<'a>> {
    let mut left = HashMap::<_, Vec<_>>::new();
    for entry in base.0.iter().filter(|it| same(side, it).is_none()) {
        left.entry(identity(entry)).or_default().push(entry);
    }
    let (mut changes, mut arrivals, mut moved) = (Vec::new(), Vec::new(), HashSet::new());
    for entry in &side.0 {
        if let Some(old) = same(base, entry) {
            changes.extend(of_contents(old, entry));
            continue;
        }
        let Some(names) = left.get_mut(&identity(entry)).filter(|it| !it.is_empty()) else {
            arrivals.push(entry);
            continue;
        };
        // If it is still in its directory under its name, only a directory above it has moved.
        let stayed = names.iter().position(|old| place(base, old) == place(side, entry));
        let old = names.remove(stayed.unwrap_or(0));
        moved.insert(&old.path);
        changes.extend(match stayed {
            Some(_) => of_contents(old, entry),
            None => Some(Change { old_path: Some(&old.path), ..change(entry, How::Renamed) }),
        });
    }
    let mut replaced = HashSet::new();
    for entry in arrivals {
        let is_file = |it: &Entry| !it.inode.is_directory;
        let old = base.get(&entry.path).filter(|it| !moved.contains(&it.path));
        let replaces = old.is_some_and(is_file) && is_file(entry);
        replaced.extend(replaces.then_some(&entry.path));
        changes.push(change(entry, if replaces { How::Written } else { How::Added }));
    }
    let removed = left.into_values().flatten().filter(|it| !replaced.contains(&it.path));
    changes.extend(removed.map(|it| change(it, How::Removed)));
    changes.sort_unstable();
    changes
}

/// An inode's number is given out again.
fn identity(entry: &Entry) -> (u64, Nanos) {
    (entry.inode.number, entry.inode.born)
}

/// Another tree's file, if it has the same path in this one.
fn same<'a>(tree: &'a Tree, other: &Entry) -> Option<&'a Entry> {
    tree.get(&other.path).filter(|it| identity(it) == identity(other))
}

/// Its directory, and its name there.
fn place<'a>(tree: &Tree, entry: &'a Entry) -> Option<((u64, Nanos), &'a [u8])> {
    let (directory, name) = entry.path.split_at(entry.path.iter().rposition(|&it| it == b'/')?);
    Some((identity(tree.get(directory)?), name))
}

/// For a file that has kept its name. A directory's changes are those of its files.
fn of_contents<'a>(old: &Entry, new: &'a Entry) -> Option<Change<'a>> {
    let is_written = new.has_new_data
        || (new.inode.bytes, new.layout) != (old.inode.bytes, old.layout)
        || (new.may_have_new_data && new.inode.modified != old.inode.modified);
    let how = if is_written { How::Written } else { How::Touched };
    (!new.inode.is_directory && (is_written || new.inode != old.inode)).then(|| change(new, how))
}
