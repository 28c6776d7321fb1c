//! How the demo looks. Colour, pauses and redrawing are for a terminal only.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Interrupt;

const BOLD: &str = "1";
const DIM: &str = "2";
const GREEN: &str = "32";
const CYAN: &str = "36";
/// Long enough to read a line.
const BEAT: Duration = Duration::from_millis(650);
const BAR_CELLS: u64 = 40;

#[derive(Clone)]
pub(super) struct Screen {
    terminal: bool,
    colour: bool,
    interrupt: Interrupt,
}

impl Screen {
    pub(super) fn new(interrupt: Interrupt) -> Screen {
        let terminal = io::stdout().is_terminal();
        let colour = terminal && std::env::var_os("NO_COLOR").is_none_or(|value| value.is_empty());
        Screen { terminal, colour, interrupt }
    }

    pub(super) fn chapter(&self, title: &str) -> Result<()> {
        self.beat()?;
        Ok(writeln!(io::stdout(), "\n{}", self.styled(BOLD, title))?)
    }

    pub(super) fn line(&self, text: &str) -> Result<()> {
        Ok(writeln!(io::stdout(), "{}", format!("   {text}").trim_end())?)
    }

    pub(super) fn say(&self, text: &str) -> Result<()> {
        self.line(text)?;
        self.beat()
    }

    /// Says `claim` if it is true, and ends the demo if it is not.
    pub(super) fn check(&self, holds: bool, claim: &str) -> Result<()> {
        ensure!(holds, "this should be true, and is not: {claim}");
        self.say(&format!("{} {claim}", self.styled(GREEN, "✓")))
    }

    pub(super) fn transcript(&self, command: &str, output: &str) -> Result<()> {
        self.say(&self.styled(CYAN, &format!("$ {command}")))?;
        for line in output.lines() {
            self.line(&format!("{} {line}", self.styled(DIM, "│")))?;
        }
        self.beat()
    }

    /// Call it with rising `done`. The call with `done == total` ends the line.
    pub(super) fn progress(&self, done: u64, total: u64) -> Result<()> {
        let filled = done * BAR_CELLS / total;
        let cells = |symbol: &str, count: u64| (0..count).map(|_| symbol).collect::<String>();
        let bar = self.styled(GREEN, &cells("█", filled))
            + &self.styled(DIM, &cells("░", BAR_CELLS - filled));
        let text = format!("   {bar} {:>3}%  {done} of {total} blocks", done * 100 / total);
        let mut out = io::stdout();
        match (self.terminal, done == total) {
            (true, false) => write!(out, "\r{text}")?,
            (true, true) => writeln!(out, "\r{text}")?,
            (false, false) => {}
            (false, true) => writeln!(out, "{text}")?,
        }
        Ok(out.flush()?)
    }

    fn beat(&self) -> Result<()> {
        self.interrupt.sleep(if self.terminal { BEAT } else { Duration::ZERO })
    }

    fn styled(&self, style: &str, text: &str) -> String {
        if self.colour { format!("\x1b[{style}m{text}\x1b[0m") } else { text.to_owned() }
    }
}
