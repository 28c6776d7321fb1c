//! An image on its way to a file or a stream, and what it may replace there.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use twinvol_admin::report::Range;
use twinvol_host::directory::{Directory, sync_directory};
use twinvol_host::units::{blocks, size};
use twinvol_mirror::{BackupFlaw, CopyId, Loss};
use twinvol_store::BLOCK_BYTES;

use super::draft::Draft;
use super::occupant::Occupant;
use super::overlay::Overlay;
use super::qcow2::{Format, Label};
use super::run::Run;
use super::stream::Stream;
use super::{chain, mark};
use crate::args;

const BLANK: &str = "this image would be blank, and the earlier one is not";

enum Destination {
    File(Draft),
    Stream(Stream),
}

/// The bytes of the file, whatever its format.
struct Output {
    destination: Destination,
    /// Only [`Image::finish`] writes the last one, so a stream that fails is always too short.
    run: Run,
}

impl Output {
    fn put(&mut self, mut offset: u64, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            let taken = self.run.take(offset, data);
            if taken == 0 {
                self.write_run()?;
                self.run.restart(offset);
            }
            (offset, data) = (offset + taken as u64, &data[taken..]);
        }
        Ok(())
    }

    fn write_run(&mut self) -> io::Result<()> {
        match &mut self.destination {
            Destination::File(draft) => draft.write(&mut self.run),
            Destination::Stream(stream) => stream.write_at(self.run.offset, self.run.bytes()),
        }
    }

    fn finish(&mut self, length: u64) -> io::Result<()> {
        self.write_run()?;
        match &mut self.destination {
            Destination::File(draft) => draft.seal(length),
            Destination::Stream(stream) => stream.finish(length),
        }
    }
}

/// This node, if it has sold without the other.
pub(super) struct Seller {
    pub(super) node: String,
    /// It still has a client that writes.
    pub(super) is_in_use: bool,
}

pub(super) struct Image<'a> {
    pub(super) args: &'a args::Export,
    pub(super) possible_losses: Vec<Loss>,
    pub(super) seller: Option<Seller>,
    /// It is of a node that has stopped selling, and cannot tell whether the other has begun.
    pub(super) may_be_succeeded: bool,
    /// What had the name before the image's moment. Anything else may be newer.
    earlier: Option<Occupant>,
    snapshot: Option<CopyId>,
    output: Output,
    format: Format,
    /// If it is a qcow2 image.
    overlay: Option<Overlay>,
    size_bytes: u64,
    data_bytes: u64,
    unreadable_blocks: u64,
}

impl<'a> Image<'a> {
    pub(super) fn begin(args: &'a args::Export) -> Result<Image<'a>> {
        let earlier = Occupant::of(&args.file);
        let destination = match Stream::open(&args.file)? {
            Some(stream) => {
                fs::read_link(stream.link()).map_or(Ok(()), |it| check_not_a_nodes(args, &it))?;
                Destination::Stream(stream)
            }
            None => {
                check_file(args)?;
                Destination::File(Draft::beside(&args.file).map_err(|it| cannot_write(args, it))?)
            }
        };
        let (possible_losses, overlay, size_bytes, data_bytes, unreadable_blocks) =
            Default::default();
        let output = Output { destination, run: Run::new() };
        Ok(Image {
            args,
            possible_losses,
            earlier,
            seller: None,
            may_be_succeeded: false,
            snapshot: None,
            output,
            format: Format::Raw,
            overlay,
            size_bytes,
            data_bytes,
            unreadable_blocks,
        })
    }

    pub(super) fn is_stream(&self) -> bool {
        matches!(self.output.destination, Destination::Stream(_))
    }

    /// Before any block.
    pub(super) fn be_of(
        &mut self,
        snapshot: Option<CopyId>,
        size_bytes: u64,
        changes: Option<Label>,
    ) -> Result<()> {
        self.format = match changes {
            Some(_) => Format::Qcow2,
            None if self.is_stream() => Format::Raw,
            None => chain::format_of_full(&self.args.file),
        };
        let label =
            changes.or_else(|| (self.format == Format::Qcow2).then(|| Label::full(snapshot)));
        self.overlay = label.map(|label| Overlay::new(label, size_bytes, self.is_stream()));
        (self.snapshot, self.size_bytes) = (snapshot, size_bytes);
        self.check_spoils_no_chain()?;
        if let Some(file) =
            self.file().filter(|it| Format::by_name(it).is_some_and(|it| it != self.format))
        {
            eprintln!(
                "WARNING: {} is {}, whatever its name says. Keep it at hand for the next --since, or rename it.",
                file.display(),
                self.format.name()
            );
        }
        Ok(())
    }

    /// As far as that can be seen.
    fn file(&self) -> Option<PathBuf> {
        match &self.output.destination {
            Destination::File(_) => Some(self.args.file.clone()),
            Destination::Stream(it) => fs::read_link(it.link()).ok().filter(|it| it.is_file()),
        }
    }

    fn check_spoils_no_chain(&self) -> Result<()> {
        let check = |it: PathBuf| chain::check_nothing_lies_over(&it, self.snapshot, self.format);
        self.file().map_or(Ok(()), check)
    }

    /// What may lack writes is no backup, even in a new file: the job would never ask the other node.
    pub(super) fn admit_flaw(&self, flaw: impl std::fmt::Display) -> Result<()> {
        let outcome = match self.earlier {
            _ if self.is_stream() => "nothing was sent".into(),
            Some(_) => format!("{} is left as it is", self.args.file.display()),
            None => "no image was written".into(),
        };
        ensure!(
            self.args.salvage,
            "{flaw}, so {outcome}; export on the other node, or pass --salvage"
        );
        eprintln!("WARNING: {flaw}.");
        Ok(())
    }

    /// A node that has sold alone, but has restarted, taken over or lost its client, cannot vouch for its peer,
    /// and so replaces nothing. But no other node can back up those sales, so it gives a new file or a pipe.
    pub(super) fn admit_flaw_of(
        &mut self,
        node: &str,
        flaw: BackupFlaw,
        words: impl std::fmt::Display,
    ) -> Result<()> {
        let seller = self.seller.as_ref().filter(|it| flaw == BackupFlaw::Apart && it.node == node);
        let overwrites =
            matches!(&self.output.destination, Destination::Stream(it) if it.overwrites);
        let Some(seller) = seller.filter(|_| !overwrites && !self.replaces_file()) else {
            return self.admit_flaw(words);
        };
        self.may_be_succeeded = !seller.is_in_use;
        eprintln!("WARNING: {words}.");
        Ok(())
    }

    pub(super) fn replaces_file(&self) -> bool {
        !self.is_stream() && self.earlier.is_some()
    }

    /// A snapshot was fit when it was taken, but the backup that it replaces may be later than that.
    pub(super) fn admit_flaw_since_snapshot(&self, flaw: BackupFlaw) -> Result<()> {
        let may_replace = self.replaces_file() || (self.is_stream() && flaw == BackupFlaw::Loss);
        if may_replace { self.admit_flaw(flaw) } else { Ok(()) }
    }

    /// In the order of the offsets.
    pub(super) fn put(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.data_bytes += data.len() as u64;
        self.place(Range { offset, length: data.len() as u64 }, Some(data))
    }

    pub(super) fn put_zeros(&mut self, range: Range) -> Result<()> {
        self.place(range, None)
    }

    /// An overlay must not let older data show there, and may have announced these blocks as data.
    pub(super) fn put_unreadable(&mut self, range: Range) -> Result<()> {
        self.lack(range.length.div_ceil(BLOCK_BYTES as u64))?;
        let zeros = vec![0; usize::try_from(range.length)?];
        self.place(range, self.overlay.is_some().then_some(&zeros))
    }

    fn place(&mut self, range: Range, data: Option<&[u8]>) -> Result<()> {
        let written = match (&mut self.overlay, data) {
            (Some(it), _) => it.put(range, data, &mut |at, bytes| self.output.put(at, bytes)),
            (None, Some(data)) => self.output.put(range.offset, data),
            (None, None) => Ok(()),
        };
        written.map_err(|error| cannot_write(self.args, error))
    }

    pub(super) fn foresee(&mut self, range: Range, is_zero: bool) {
        self.overlay.iter_mut().for_each(|it| it.foresee(range, is_zero));
    }

    pub(super) fn lack(&mut self, blocks: u64) -> Result<()> {
        ensure!(
            blocks == 0 || self.args.zero_unreadable || self.args.salvage,
            "some blocks are damaged or are not on this node, so there is no whole image; export on \
             the other node, or pass --zero-unreadable to put zeros in their place"
        );
        self.unreadable_blocks += blocks;
        Ok(())
    }

    /// The other node may have made the earlier image in a cut, which is then all that is left of its writes.
    fn keep_image_of_lost_machine(&self) -> io::Result<()> {
        let file = &self.args.file;
        let Some(earlier) = file.metadata().ok().filter(|it| it.len() > 0) else { return Ok(()) };
        let times = self.possible_losses.iter().map(|loss| loss.seen_unix_seconds);
        let Some(found) = times.max() else { return Ok(()) };
        // A later image may seem as old, by another clock. So each loss has one name.
        let kept = file.with_added_extension(format!("before-loss-{found}"));
        if earlier.mtime().cast_unsigned() <= found && !kept.try_exists()? {
            fs::rename(file, &kept)?;
            eprintln!(
                "WARNING: the earlier image may have writes that no node has now, so it is kept as {}.",
                kept.display()
            );
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<()> {
        let (args, failed) = (self.args, |error| cannot_write(self.args, error));
        let since = args.since.as_ref().map(|name| format!(" written since {name}"));
        let (whole, data) = (size(self.size_bytes), size(self.data_bytes));
        let sizes = format!("{whole}, holding {data}{}", since.unwrap_or_default());
        let has_gaps = self.unreadable_blocks > 0;
        let length = match self.overlay.take() {
            Some(it) => {
                it.finish(has_gaps, &mut |at, bytes| self.output.put(at, bytes)).map_err(failed)?
            }
            None => self.size_bytes,
        };
        self.output.finish(length).map_err(failed)?;
        if has_gaps {
            let unreadable = blocks(self.unreadable_blocks);
            eprintln!("WARNING: zeros stand in for unreadable data: {unreadable}.");
        }
        let Destination::File(draft) = &self.output.destination else {
            eprintln!("Sent {sizes}.");
            return Ok(());
        };
        // An export can take hours, in which something else may have taken the name.
        check_file(args)?;
        self.check_spoils_no_chain()?;
        let _or_it_is_compared =
            self.snapshot.filter(|_| !has_gaps).map(|it| mark::set(draft.file(), it));
        ensure!(
            Occupant::of(&args.file).is_none_or(|it| Some(it) == self.earlier),
            "{} was written during this export, and may be newer, so it is left as it is; export again",
            args.file.display()
        );
        // A pair that was set up anew cannot know that it once had a volume, but its backup shows that.
        let is_as_blank = || self.format == Format::Qcow2 && chain::is_blank_qcow2(&args.file);
        if self.data_bytes == 0 && args.since.is_none() && has_data(&args.file) && !is_as_blank() {
            self.admit_flaw(BLANK)?;
        }
        self.keep_image_of_lost_machine().map_err(failed)?;
        draft.rename(&args.file).map_err(failed)?;
        sync_directory(&args.file.with_file_name("."))?;
        say!("Wrote {}: {sizes}.", args.file.display());
        Ok(())
    }
}

/// A running daemon would keep the replaced file open, and the loss would show only at its next start.
/// The file may as well belong to another node on this machine.
fn check_not_a_nodes(args: &args::Export, file: &Path) -> Result<()> {
    let neighbours = [".", ".."].map(|up| Directory::new(file.with_file_name(up)));
    let mut nodes =
        neighbours.into_iter().filter(Directory::has_settings).chain([args.node.directory()]);
    ensure!(
        !nodes.any(|node| node.owns(file)),
        "{} is among a node's own files; put the image somewhere else",
        file.display()
    );
    Ok(())
}

fn check_file(args: &args::Export) -> Result<()> {
    let path = args.file.display();
    check_not_a_nodes(args, &args.file)?;
    let Ok(existing) = args.file.symlink_metadata() else { return Ok(()) };
    ensure!(
        existing.is_file(),
        "{path} is not a regular file; name a new file for the image, or - for standard output"
    );
    ensure!(
        existing.len() == 0 || args.overwrite,
        "{path} already holds something; choose another name, or pass --overwrite"
    );
    Ok(())
}

/// Whether it is more than a hole. One that cannot be examined may be.
fn has_data(path: &Path) -> bool {
    match File::open(path) {
        Ok(file) => rustix::fs::seek(file, SeekFrom::Data(0)) != Err(Errno::NXIO),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

fn cannot_write(args: &args::Export, error: io::Error) -> anyhow::Error {
    let message = match args.file.to_string_lossy().as_ref() {
        _ if error.kind() == ErrorKind::BrokenPipe => {
            return anyhow!(
                "the image is cut short, since its reader has gone; see why that ended"
            );
        }
        "-" => "cannot write to standard output, so the image is cut short".to_owned(),
        path => format!("cannot write {path}; check its directory and the free space there"),
    };
    anyhow::Error::new(error).context(message)
}
