//! `twinvol diff --files`: the files that each side changed. It mounts both versions, as `mount` does.

mod changes;
mod names;
mod tree;

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rustix::mount::UnmountFlags;
use serde::Serialize;
use twinvol_admin::control::client::{Connection, unexpected};
use twinvol_admin::control::{Query, Response, Subject};
use twinvol_admin::report::diff::blocks_of;
use twinvol_host::directory::Directory;
use twinvol_store::BlockSet;

use self::changes::{Change, How};
use self::names::printable;
use self::tree::{Tree, Written};
use crate::mount::overlay::{Overlay, Place};

/// What `--json` prints. Scripts rely on these fields.
#[derive(Serialize)]
struct Files {
    sides: Vec<SideFiles>,
}

#[derive(Serialize)]
struct SideFiles {
    node: String,
    files: Vec<ChangedFile>,
}

#[derive(Serialize)]
struct ChangedFile {
    partition: Option<u32>,
    /// A directory's ends with a slash.
    path: String,
    /// Only if it is not UTF-8, so that `path` cannot be exact.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_hex: Option<String>,
    change: How,
    #[serde(skip_serializing_if = "Option::is_none")]
    old_path: Option<String>,
    /// The other side changed it too.
    both: bool,
    #[serde(skip)]
    shown: String,
}

struct Side {
    node: String,
    first_write_unix_seconds: Option<u64>,
    written: BlockSet,
}

pub(crate) fn diff(directory: &Directory, partition: Option<u32>, json: bool) -> Result<()> {
    let own = Connection::require(directory)?.report()?.status.node;
    let open = |side: &Side| {
        Overlay::open(
            directory,
            if side.node == own { Subject::OwnVolume } else { Subject::PeersVolume },
        )
    };
    let overlays = ask_for_sides(directory)?.iter().map(open).collect::<Result<Vec<_>>>()?;
    // Again, for the writes that came before the versions stood still.
    let sides = ask_for_sides(directory)?;
    ensure!(sides.len() == overlays.len(), "the link has just come or gone; try again");
    let mut files = Vec::from_iter(
        sides.iter().map(|it| SideFiles { node: it.node.clone(), files: Vec::new() }),
    );
    let places = overlays[0].places(partition)?;
    for other in &overlays[1..] {
        ensure!(
            other.places(partition)? == places,
            "the two sides' partition tables differ; look at each with `twinvol mount`"
        );
    }
    for place in places.iter().filter(|it| sides.iter().any(|side| side.wrote_to(it))) {
        let trees =
            read_trees(&sides, &overlays, place).with_context(|| match place.partition {
                Some(_) if partition.is_none() => {
                    "cannot name the files of every partition; choose one with --partition"
                }
                _ => "cannot name the files",
            })?;
        let changes = match trees.as_array() {
            Some(both) => changes::between(both).into(),
            None => vec![changes::alone(&trees[0])],
        };
        for (side, list) in files.iter_mut().enumerate() {
            let theirs =
                BTreeSet::from_iter(changes.get(1 - side).into_iter().flatten().map(|it| it.path));
            list.files.extend(
                changes[side].iter().map(|it| describe(it, place, theirs.contains(it.path))),
            );
        }
    }
    let mut output = BufWriter::new(io::stdout().lock());
    match json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(&Files { sides: files })?)?,
        false => print(&mut output, &files)?,
    }
    Ok(output.flush()?)
}

impl Side {
    fn wrote_to(&self, place: &Place) -> bool {
        self.written.intersects(blocks_of(&place.bytes))
    }

    fn read(&self, overlay: &Overlay, place: &Place) -> Result<changes::Side> {
        let point = tempfile::TempDir::with_prefix("twinvol-")?;
        overlay.mount(place, point.path())?;
        // From here on the mount ends with this process, and nobody else can reach it.
        let root = fs::File::open(point.path());
        rustix::mount::unmount(point.path(), UnmountFlags::DETACH)?;
        drop(point);
        let root = root?;
        let since = tree::nanos(self.first_write_unix_seconds.unwrap_or(0).cast_signed(), 0);
        let tree = Tree::read(&root, &Written { blocks: &self.written, start: place.bytes.start })?;
        Ok(changes::Side { tree, since: self.wrote_to(place).then_some(since) })
    }
}

fn read_trees(sides: &[Side], overlays: &[Overlay], place: &Place) -> Result<Vec<changes::Side>> {
    thread::scope(|scope| {
        let readers = Vec::from_iter(sides.iter().zip(overlays).map(|(side, overlay)| {
            scope.spawn(move || {
                side.read(overlay, place).with_context(|| format!("on {}", side.node))
            })
        }));
        readers.into_iter().map(|it| it.join().expect("it does not panic")).collect()
    })
}

fn ask_for_sides(directory: &Directory) -> Result<Vec<Side>> {
    let (mut daemon, mut sides) = (Connection::require(directory)?, Vec::new());
    let mut response = daemon.ask(&Query::Sides)?;
    while let Response::Side { node, first_write_unix_seconds, bytes } = response {
        let mut set = vec![0; bytes];
        daemon.read_data(&mut set)?;
        sides.push(Side { node, first_write_unix_seconds, written: postcard::from_bytes(&set)? });
        response = daemon.next_response()?;
    }
    if matches!(sides.len(), 1 | 2) { Ok(sides) } else { Err(unexpected()) }
}

fn describe(change: &Change<'_>, place: &Place, both: bool) -> ChangedFile {
    let path = [change.path, if change.is_directory { b"/" } else { b"" }].concat();
    let from = change.old_path.map(|it| format!(", from {}", printable(it))).unwrap_or_default();
    let partition = place.partition.map(|it| format!("{it}:")).unwrap_or_default();
    ChangedFile {
        shown: format!("{partition}{}{from}", printable(&path)),
        partition: place.partition,
        path_hex: str::from_utf8(&path).is_err().then(|| hex::encode(&path)),
        path: String::from_utf8_lossy(&path).into_owned(),
        change: change.how,
        old_path: change.old_path.map(|it| String::from_utf8_lossy(it).into_owned()),
        both,
    }
}

fn print(output: &mut impl Write, sides: &[SideFiles]) -> io::Result<()> {
    if sides.len() == 1 {
        eprintln!(
            "Separated: only this node's changes are known, and not what it removed, until the two have met."
        );
    }
    let is_named = |it: &&ChangedFile| it.change != How::Unnamed;
    let mut is_any_unnamed = false;
    for SideFiles { node, files } in sides {
        let named = files.iter().filter(is_named).count();
        let common = files.iter().filter(is_named).filter(|it| it.both).count();
        let note = if common > 0 {
            format!(", and the other side {common} of them (*)")
        } else {
            String::new()
        };
        let has_unnamed = named < files.len();
        let more =
            if has_unnamed { "; it may have removed more, which cannot be named" } else { "" };
        is_any_unnamed |= has_unnamed;
        writeln!(output, "{node} changed {named} file(s){note}{more}")?;
        for ChangedFile { change, both, shown, .. } in files {
            let how = format!("{change:?}").to_lowercase();
            writeln!(output, "{} {how:<8} {shown}", if *both { '*' } else { ' ' })?;
        }
    }
    if is_any_unnamed && sides.len() == 2 {
        writeln!(
            output,
            "\nunnamed: both sides changed that directory, so neither says which names it had. A file \
             that one side\nremoved there is not listed if the other removed it too, shows only as \
             added if the other replaced it,\nand has its new name if the other renamed it. A snapshot \
             or a backup has the old names."
        )?;
    }
    Ok(())
}
