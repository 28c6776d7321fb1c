//! `twinvol settle`: records that a copy's sales have been dealt with.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest;
use clap::Args;
use twinvol_admin::control::Query;
use twinvol_admin::control::client::{self, Connection};
use twinvol_mirror::{CopyId, EvidenceFile, Refusal};

use crate::args::{Node, copy_id};
use crate::mount::readings;

#[derive(Args)]
pub(super) struct Settle {
    #[command(flatten)]
    node: Node,
    /// As `copies` lists it
    #[arg(value_parser = copy_id)]
    id: CopyId,
    /// What shows that, such as the list of the sales that were entered again. Only its hash is kept
    #[arg(long, value_name = "FILE")]
    evidence: PathBuf,
}

pub(super) fn settle(Settle { node, id, evidence: file }: &Settle) -> Result<()> {
    let directory = node.directory();
    let report = Connection::require(&directory)?.report()?;
    let copy =
        report.copies.iter().find(|it| it.id == id.to_string()).ok_or(Refusal::NoSuchCopy)?;
    ensure!(
        !copy.replica,
        "{id} is the other node's version, which may yet gain sales; resolve first, and settle the copy that is left"
    );
    let evidence =
        hash(file).with_context(|| format!("cannot read the evidence, {}", file.display()))?;
    readings::note_evidence(&directory, *id, copy, &evidence, file)?;
    if let Some(earlier) = &copy.settled {
        eprintln!(
            "It was settled before, with {}. The audit log keeps both.",
            earlier.evidence.name
        );
    }
    client::ask(&directory, &Query::Settle(*id, evidence.clone()))?;
    say!("Settled copy {id}. Keep {}, whose SHA-256 is {}.", evidence.name, evidence.sha256);
    if !Connection::require(&directory)?.report()?.status.linked {
        eprintln!("The other node is out of reach, and records this when the two meet.");
    }
    Ok(())
}

fn hash(path: &Path) -> io::Result<EvidenceFile> {
    let (mut file, mut sha256) = (File::open(path)?, digest::Context::new(&digest::SHA256));
    let (mut buffer, mut bytes) = (vec![0; 256 << 10], 0);
    let is_endless = file.metadata()?.file_type().is_char_device();
    while let count @ 1.. = file.read(&mut buffer)? {
        if is_endless {
            return Err(io::Error::other("it is a device; give a file or a pipe"));
        }
        sha256.update(&buffer[..count]);
        bytes += count as u64;
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    Ok(EvidenceFile { name, sha256: hex::encode(sha256.finish()), bytes })
}
