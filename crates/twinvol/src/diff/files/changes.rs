//! Which side changed which file.
//!
//! The version from which both began is gone. The blocks that a side wrote say exactly whose data is new.
//! For the rest, the two trees say what differs, and the inodes' times which side that was.

use std::collections::HashMap;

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
pub(super) fn alone(Side { tree, since }: &Side) -> Vec<Change<'_>> {
    let is_late = |time| since.is_some_and(|since| time >= since);
    let how = |it: &Entry| match it {
        _ if is_late(it.inode.born) && !it.has_old_data && !it.path.is_empty() => Some(How::Added),
        _ if it.has_new_data => Some(How::Written),
        _ => (is_late(it.inode.changed) && !it.inode.is_directory).then_some(How::Touched),
    };
    tree.0.iter().filter_map(|it| Some(change(it, how(it)?))).collect()
}

pub(super) fn between(sides: &[Side; 2]) -> [Vec<Change<'_>>; 2] {
    let twin = |side: usize, it: &Entry| sides[1 - side].tree.get(&it.path);
    // Whatever both sides have is from before they parted.
    let shared = sides[0].tree.0.iter().filter_map(|it| match twin(0, it)?.inode {
        theirs if theirs == it.inode => Some(theirs.changed),
        theirs => (theirs.born == it.inode.born).then_some(theirs.born),
    });
    // A file from the future, by a clock that was once wrong, says nothing.
    let latest =
        sides.iter().filter_map(|it| it.since).max().unwrap_or(0).saturating_add(1_000_000_000);
    let parted = shared.filter(|&time| time <= latest).max().unwrap_or(0);
    let is_late =
        |side: usize, time| time > parted && sides[side].since.is_some_and(|it| time >= it);

    let identity = |it: &Entry| (it.inode.number, it.inode.born);
    let strays = [0, 1].map(|side| {
        let is_stray =
            |it: &&Entry| twin(side, it).is_none_or(|twin| identity(twin) != identity(it));
        HashMap::<_, _>::from_iter(
            sides[side].tree.0.iter().filter(is_stray).map(|it| (identity(it), it)),
        )
    });
    let mut changes = [Vec::new(), Vec::new()];
    for side in [0, 1] {
        for ours in &sides[side].tree.0 {
            let (inode, namesake) = (ours.inode, twin(side, ours));
            let same = namesake.filter(|it| identity(it) == identity(ours));
            let moved = strays[1 - side].get(&identity(ours)).copied().filter(|_| same.is_none());
            let how = match same.or(moved) {
                Some(theirs) => {
                    let is_ours = inode != theirs.inode
                        && (inode.changed >= theirs.inode.changed || is_late(side, inode.changed));
                    let is_shorter =
                        inode.bytes < theirs.inode.bytes && is_late(side, inode.modified);
                    match moved {
                        Some(_) if is_ours && has_moved(sides, side, ours, theirs) => {
                            Some(How::Renamed)
                        }
                        _ if inode.is_directory => None,
                        _ if ours.has_new_data || (is_ours && is_shorter) => Some(How::Written),
                        _ => is_ours.then_some(How::Touched),
                    }
                }
                None => {
                    let other = &sides[1 - side];
                    // Its directory would have changed there since.
                    let may_have_gone = other.since.is_some()
                        && nearest(&other.tree, &ours.path)
                            .is_some_and(|it| it.inode.changed >= inode.born);
                    let is_new =
                        is_late(side, inode.born) || (ours.has_new_data && inode.born > parted);
                    if !may_have_gone || (is_new && !ours.has_old_data) {
                        Some(How::Added)
                    } else {
                        changes[1 - side]
                            .extend(namesake.is_none().then(|| change(ours, How::Removed)));
                        ours.has_new_data.then_some(How::Written)
                    }
                }
            };
            let old_path = moved.filter(|_| how == Some(How::Renamed)).map(|it| &*it.path);
            changes[side].extend(how.map(|how| Change { old_path, ..change(ours, how) }));
        }
    }
    changes.iter_mut().for_each(|it| it.sort_unstable());
    changes
}

/// Its directory and its name.
fn split(path: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(path.split_at(path.iter().rposition(|&it| it == b'/')?))
}

/// The innermost directory on this path that the tree has.
fn nearest<'a>(tree: &'a Tree, path: &[u8]) -> Option<&'a Entry> {
    std::iter::successors(split(path), |it| split(it.0)).find_map(|it| tree.get(it.0))
}

/// One file has two paths. It may also be that a directory above it has moved, or the other side moved it.
fn has_moved(sides: &[Side; 2], side: usize, ours: &Entry, theirs: &Entry) -> bool {
    let home = |side: usize, it: &Entry| {
        Some((nearest(&sides[side].tree, &it.path)?.inode, split(&it.path)?.1.to_vec()))
    };
    home(side, ours).zip(home(1 - side, theirs)).is_some_and(|((here, name), (there, old_name))| {
        (here.number, name) != (there.number, old_name)
            && sides[side].since.is_some_and(|it| here.changed >= it)
            && ours.inode.changed > ours.inode.modified
    })
}
