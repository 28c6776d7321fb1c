//! `twinvol settle`: records that a copy's sales have been dealt with.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use clap::Args;
use twinvol_admin::control::client::Daemon;
use twinvol_admin::control::{Query, Subject};
use twinvol_admin::evidence::{self, Evidence, INCOMPLETE};
use twinvol_admin::report::CopyReport;
use twinvol_mirror::{CopyId, EvidenceFile, Refusal};
use twinvol_recover::case::{self, Case, Origin};

use crate::args::{Node, copy_id};
use crate::mount::readings;

#[derive(Args)]
pub(super) struct Settle {
    #[command(flatten)]
    node: Node,
    /// As `copies` lists it
    #[arg(value_parser = copy_id)]
    id: CopyId,
    /// The folder that `recover` made of this copy, or else a file that lists its sales. Only a hash is kept
    #[arg(long, value_name = "CASE|FILE")]
    evidence: PathBuf,
}

pub(super) fn settle(Settle { node, id, evidence: file }: &Settle) -> Result<()> {
    let directory = node.directory();
    with(&directory, *id, file, |copy, it| {
        let fingerprint = || readings::fingerprint(&directory, Subject::Copy(*id));
        evidence::note(&directory, copy, it, fingerprint)
    })
}

/// `weigh` holds a file against what was mounted. A case names its copy by itself.
pub(super) fn with(
    node: &impl Daemon,
    id: CopyId,
    path: &Path,
    weigh: impl FnOnce(&CopyReport, &Evidence) -> Result<()>,
) -> Result<()> {
    if path.is_dir() {
        return with_case(node, id, path);
    }
    let (copy, file) = (find(node, id)?, read(path)?);
    let written = path.metadata().ok().filter(|it| it.is_file()).and_then(|it| it.modified().ok());
    let written = written.map(|it| it.duration_since(UNIX_EPOCH).unwrap_or_default());
    let written_unix_millis = written.and_then(|it| it.as_millis().try_into().ok());
    let evidence = Evidence { file, written_unix_millis };
    weigh(&copy, &evidence)?;
    record(node, id, &copy, &evidence.file, 0)
}

fn with_case(node: &impl Daemon, id: CopyId, folder: &Path) -> Result<()> {
    let copy = find(node, id)?;
    let gaps = check_case(node, id, &copy, folder)?;
    let name = Path::new(folder.canonicalize()?.file_name().unwrap_or_default()).join(case::RECORD);
    let name = name.display().to_string();
    record(node, id, &copy, &EvidenceFile { name, ..read(&folder.join(case::RECORD))? }, gaps)
}

fn find(node: &impl Daemon, id: CopyId) -> Result<CopyReport> {
    let mut copies = node.report()?.copies.into_iter();
    let copy = copies.find(|it| it.id == id.to_string()).ok_or(Refusal::NoSuchCopy)?;
    ensure!(
        !copy.replica,
        "{id} is the other node's version, which may yet gain sales; resolve first, and settle the copy that is left"
    );
    Ok(copy)
}

fn read(file: &Path) -> Result<EvidenceFile> {
    hash(file).with_context(|| format!("cannot read the evidence, {}", file.display()))
}

fn record(
    node: &impl Daemon,
    id: CopyId,
    copy: &CopyReport,
    evidence: &EvidenceFile,
    gaps: usize,
) -> Result<()> {
    if let Some(earlier) = &copy.settled {
        eprintln!(
            "It was settled before, with {}. The audit log keeps both.",
            earlier.evidence.name
        );
    }
    let flaws = [
        (gaps > 0).then(|| format!("{gaps} gap(s)")),
        (copy.unreadable_blocks > 0)
            .then(|| format!("{} unreadable block(s)", copy.unreadable_blocks)),
    ];
    let flaws = Vec::from_iter(flaws.into_iter().flatten()).join(", ");
    let mut logged = evidence.clone();
    if !flaws.is_empty() {
        // In the name, so that a node of any release logs and shows it. A long one loses its end.
        logged.name = format!("{INCOMPLETE}{flaws}: {}", evidence.name);
    }
    node.ask(&Query::Settle(id, logged))?;
    if !flaws.is_empty() {
        eprintln!(
            "The evidence may lack sales, and the audit log says so: {flaws}. See to that before you release the copy."
        );
    }
    say!("Settled copy {id}. Keep {}, whose SHA-256 is {}.", evidence.name, evidence.sha256);
    if !node.report()?.status.linked {
        eprintln!("The other node is out of reach, and records this when the two meet.");
    }
    Ok(())
}

/// A case from before `resolve` serves only if the loser has written nothing since. Returns how many gaps it has.
fn check_case(node: &impl Daemon, id: CopyId, copy: &CopyReport, folder: &Path) -> Result<usize> {
    let Case { origin, gaps, .. } = Case::read(folder).context("nothing was settled")?;
    let Origin { loser, copy: named, fingerprint, .. } = origin;
    let own = readings::fingerprint(node, Subject::Copy(id))?;
    let is_same = match &named {
        Some(named) => *named == copy.id,
        None => loser == copy.node && own.is_some() && own == fingerprint,
    };
    let other = named.map_or(format!("{loser:?} with other writes"), |it| format!("copy {it:?}"));
    ensure!(
        is_same,
        "nothing was settled, since {} is the case of {other}; run `twinvol recover` on copy {id}",
        folder.display()
    );
    Ok(gaps.len())
}

fn hash(path: &Path) -> io::Result<EvidenceFile> {
    let mut file = File::open(path)?;
    if file.metadata()?.file_type().is_char_device() && file.read(&mut [0; 4096])? > 0 {
        return Err(io::Error::other("it is a device; give a file or a pipe"));
    }
    let (sha256, bytes) = case::sha256(file)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    Ok(EvidenceFile { name, sha256, bytes })
}
