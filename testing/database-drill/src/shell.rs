//! Programs that may hang on a volume or a disk that does not answer.

use std::fs::File;
use std::io::{Read, Seek};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use twinvol_rig::{Output, PATIENCE, Process};

/// As the rig's `within`, but often enough for steps that take milliseconds.
pub(crate) fn within(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > limit {
            return false;
        }
        thread::sleep(Duration::from_millis(3));
    }
    true
}

/// Fails only if the command has not ended at `limit`.
pub(crate) fn run_within(limit: Duration, mut command: Command) -> Result<Output> {
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
    let words = command.get_args().skip_while(|&word| word != "--").skip(1);
    let text = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let mut process = Process::spawn(command);
    within(limit, || process.exit_status().is_some());
    let Some(status) = process.exit_status() else {
        process.kill();
        // It cannot die before its I/O ends, and that may be up to the caller.
        thread::spawn(move || drop(process));
        bail!("{text} did not end within {limit:?}");
    };
    Ok(Output { command: text, code: status.code(), stdout: read(stdout)?, stderr: read(stderr)? })
}

/// The standard output of a command that must succeed.
pub(crate) fn succeed(command: Command) -> Result<String> {
    require(run_within(PATIENCE, command)?)
}

pub(crate) fn require(output: Output) -> Result<String> {
    let Output { command, code, stdout, stderr } = output;
    ensure!(code == Some(0), "{command} gave {code:?}: {stderr:.600}{stdout:.600}");
    Ok(stdout)
}

fn read(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

/// A command that ends with the drill, from its program and arguments.
macro_rules! command {
    ($program:expr $(, $argument:expr)* $(,)?) => {{
        let mut command = twinvol_rig::tied_command($program);
        $(command.arg($argument);)*
        command
    }};
}
pub(crate) use command;
