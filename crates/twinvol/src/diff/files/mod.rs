//! `twinvol diff --files`: the files that each side changed. It mounts both versions and their base, as `mount` does.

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
use twinvol_admin::report::Report;
use twinvol_admin::report::base::Absence;
use twinvol_admin::report::diff::blocks_of;
use twinvol_host::directory::Directory;
use twinvol_mirror::CopyId;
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
    written: BlockSet,
}

/// The version from which the sides' changes count. A node that has yet to meet its peer has only its own cut.
fn find_base(report: &Report, sides: usize) -> Result<CopyId, Absence> {
    let cut = report.cut_id.as_ref().filter(|_| sides == 1).and_then(|it| it.parse().ok());
    report.base.id().or_else(|reason| cut.ok_or(reason))
}

pub(crate) fn diff(directory: &Directory, partition: Option<u32>, json: bool) -> Result<()> {
    let ask_for_report = || Connection::require(directory)?.report();
    let own = ask_for_report()?.status.node;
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
    let base = find_base(&ask_for_report()?, sides.len());
    let overlay_of_base =
        base.ok().map(|id| Overlay::open(directory, Subject::Copy(id))).transpose()?;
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
    let nothing = BlockSet::new();
    for place in places.iter().filter(|it| sides.iter().any(|side| side.wrote_to(it))) {
        let of_sides = sides.iter().zip(&overlays).map(|(it, on)| (&it.node[..], &it.written, on));
        // A file system that was made in the cut has no files in the base.
        let of_base = overlay_of_base.iter().filter(|it| it.file_system(place).is_ok());
        let versions = of_sides.chain(of_base.map(|on| ("the base", &nothing, on)));
        let trees = read_trees(versions, place).with_context(|| match place.partition {
            Some(_) if partition.is_none() => {
                "cannot name the files of every partition; choose one with --partition"
            }
            _ => "cannot name the files",
        })?;
        let changes = sides.iter().zip(&trees).map(|(side, tree)| match trees.get(sides.len()) {
            _ if !side.wrote_to(place) => Vec::new(),
            Some(base) => changes::since(base, tree),
            None => changes::without_base(tree),
        });
        let changes = Vec::from_iter(changes);
        for (side, list) in files.iter_mut().enumerate() {
            let theirs = changes.get(1 - side).into_iter().flatten();
            let theirs = BTreeSet::from_iter(theirs.flat_map(Change::paths));
            let is_common = |it: &Change<'_>| it.paths().any(|path| theirs.contains(path));
            list.files.extend(changes[side].iter().map(|it| describe(it, place, is_common(it))));
        }
    }
    // A file system that cannot be read looks like none.
    overlays.iter().chain(&overlay_of_base).try_for_each(Overlay::check)?;
    let mut output = BufWriter::new(io::stdout().lock());
    match json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(&Files { sides: files })?)?,
        false => print(&mut output, &files, base.err())?,
    }
    Ok(output.flush()?)
}

impl Side {
    fn wrote_to(&self, place: &Place) -> bool {
        self.written.intersects(blocks_of(&place.bytes))
    }
}

fn read_tree(written: &BlockSet, overlay: &Overlay, place: &Place) -> Result<Tree> {
    let point = tempfile::TempDir::with_prefix("twinvol-")?;
    overlay.mount(place, point.path())?;
    // From here on the mount ends with this process, and nobody else can reach it.
    let root = fs::File::open(point.path());
    rustix::mount::unmount(point.path(), UnmountFlags::DETACH)?;
    drop(point);
    Tree::read(&root?, &Written { blocks: written, start: place.bytes.start })
}

/// Each version comes with its name, and the blocks that were written in it.
fn read_trees<'a>(
    versions: impl Iterator<Item = (&'a str, &'a BlockSet, &'a Overlay)>,
    place: &Place,
) -> Result<Vec<Tree>> {
    thread::scope(|scope| {
        let readers = Vec::from_iter(versions.map(|(name, written, overlay)| {
            scope.spawn(move || {
                let tree = read_tree(written, overlay, place);
                overlay.check().and(tree).with_context(|| format!("on {name}"))
            })
        }));
        readers.into_iter().map(|it| it.join().expect("it does not panic")).collect()
    })
}

fn ask_for_sides(directory: &Directory) -> Result<Vec<Side>> {
    let (mut daemon, mut sides) = (Connection::require(directory)?, Vec::new());
    let mut response = daemon.ask(&Query::Sides)?;
    while let Response::Side { node, bytes } = response {
        let mut set = vec![0; bytes];
        daemon.read_data(&mut set)?;
        sides.push(Side { node, written: postcard::from_bytes(&set)? });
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

fn print(output: &mut impl Write, sides: &[SideFiles], no_base: Option<Absence>) -> io::Result<()> {
    if sides.len() == 1 {
        eprintln!("Separated: only this node's changes are known until the two have met.");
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
            if has_unnamed { "; it may have made more changes, which cannot be named" } else { "" };
        is_any_unnamed |= has_unnamed;
        writeln!(output, "{node} changed {named} file(s){note}{more}")?;
        for ChangedFile { change, both, shown, .. } in files {
            let how = format!("{change:?}").to_lowercase();
            writeln!(output, "{} {how:<8} {shown}", if *both { '*' } else { ' ' })?;
        }
    }
    if is_any_unnamed {
        let reason = match no_base {
            // Nothing records why a node has no cut.
            Some(Absence::NeverHad) if sides.len() == 1 => {
                "the disk has needed its room, or the cut began before the upgrade to 0.4.0".into()
            }
            Some(reason) => reason.to_string(),
            None => "it has no file system in that place".into(),
        };
        writeln!(
            output,
            "\nunnamed: only the files with new data are listed, since there is no base to compare \
             with:\n{reason}."
        )?;
    }
    Ok(())
}
