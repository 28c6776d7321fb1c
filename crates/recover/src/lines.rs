//! Temporary files of lines, and sorting them in bounded memory, which is left to `sort`.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::process::{Child, ChildStdin, Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::scratch::{ADVICE, Scratch};

const BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct Lines(File);

impl Lines {
    /// From the start. Only one reader may be in use at a time.
    pub(crate) fn read(&self) -> Result<Reader<'_>> {
        (&self.0).rewind()?;
        let file = BufReader::with_capacity(BUFFER_BYTES, &self.0);
        let mut reader = Reader { file, line: Vec::new() };
        reader.advance()?;
        Ok(reader)
    }
}

pub(crate) struct Reader<'a> {
    file: BufReader<&'a File>,
    line: Vec<u8>,
}

impl Reader<'_> {
    /// `None` at the end.
    pub(crate) fn line(&self) -> Option<&[u8]> {
        self.line.strip_suffix(b"\n")
    }

    pub(crate) fn advance(&mut self) -> Result<()> {
        self.line.clear();
        self.file.read_until(b'\n', &mut self.line).context("cannot read a temporary file")?;
        Ok(())
    }
}

/// Keeps lines in the order in which they come.
pub(crate) struct Spool(BufWriter<File>);

impl Spool {
    pub(crate) fn new(scratch: &Scratch) -> Result<Spool> {
        Ok(Spool(BufWriter::with_capacity(BUFFER_BYTES, scratch.file()?)))
    }

    pub(crate) fn add(&mut self, line: &[u8]) -> Result<()> {
        self.0.write_all(line).and_then(|()| self.0.write_all(b"\n")).context(ADVICE)
    }

    pub(crate) fn finish(self) -> Result<Lines> {
        Ok(Lines(self.0.into_inner().map_err(|it| it.into_error()).context(ADVICE)?))
    }
}

/// Puts lines in the order of their bytes.
pub(crate) struct Sorter {
    sort: Child,
    input: Option<BufWriter<ChildStdin>>,
    output: File,
}

impl Sorter {
    pub(crate) fn new(scratch: &Scratch) -> Result<Sorter> {
        let (mut sort, output) = (Command::new("sort"), scratch.file()?);
        sort.args(["--buffer-size=48M", "--parallel=1", "-T"]).arg(scratch.path());
        sort.env("LC_ALL", "C").stdin(Stdio::piped()).stderr(Stdio::piped());
        let sort = sort.stdout(output.try_clone()?).spawn();
        let mut sort = sort.context("cannot run sort; install coreutils")?;
        let input = sort.stdin.take().map(|it| BufWriter::with_capacity(BUFFER_BYTES, it));
        Ok(Sorter { sort, input, output })
    }

    pub(crate) fn add(&mut self, line: &[u8]) -> Result<()> {
        let input = self.input.as_mut().context("sort has ended")?;
        let written = input.write_all(line).and_then(|()| input.write_all(b"\n"));
        written.or_else(|error| self.wait().and(Err(error.into())))
    }

    pub(crate) fn finish(mut self) -> Result<Lines> {
        self.wait()?;
        Ok(Lines(self.output.try_clone()?))
    }

    fn wait(&mut self) -> Result<()> {
        let flushed = self.input.take().map_or(Ok(()), |mut it| it.flush());
        let mut complaint = String::new();
        self.sort.stderr.take().map(|mut it| it.read_to_string(&mut complaint)).transpose()?;
        ensure!(self.sort.wait()?.success(), "{ADVICE}: {}", complaint.trim());
        flushed.context(ADVICE)
    }
}

impl Drop for Sorter {
    fn drop(&mut self) {
        let _it_may_have_ended = self.sort.kill().and_then(|()| self.sort.wait());
    }
}
