//! Runs one of the system's programs.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};

const CALL_OFF_INTERVAL: Duration = Duration::from_millis(50);

/// Returns what it printed. If it fails, the error is its own complaint, on one line.
pub fn run<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<String> {
    finish(Command::new(program).args(arguments), &|| false)
}

/// An operator's command. It is one argument of `sh`, and passes through no unit file or other shell.
pub(crate) fn shell(command: &str, limit: &str, is_called_off: &dyn Fn() -> bool) -> Result<()> {
    let arguments = ["--verbose", "--kill-after=5s", limit, "sh", "-c", "--", command];
    finish_as("the command", Command::new("timeout").args(arguments), is_called_off).map(drop)
}

/// Like [`run`], but the program is told to end once it is called off.
pub(crate) fn finish(command: &mut Command, is_called_off: &dyn Fn() -> bool) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    finish_as(&program, command, is_called_off)
}

fn finish_as(
    program: &str,
    command: &mut Command,
    is_called_off: &dyn Fn() -> bool,
) -> Result<String> {
    // A pipe would not end while a child that the program has left behind keeps it open.
    let file = || memfd_create("output", MemfdFlags::CLOEXEC).map(File::from);
    let (output, errors) = (file()?, file()?);
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(errors.try_clone()?);
    let child = command.spawn().with_context(|| format!("cannot run {program}; install it"))?;
    let status = wait(child, is_called_off)?;
    if !status.success() {
        ensure!(!is_called_off(), "{program} was called off");
        match Vec::from_iter(text_of(errors)?.split_whitespace()).join(" ") {
            silence if silence.is_empty() => bail!("{program} ended with {status}"),
            complaint => bail!("{}", complaint.trim_end_matches('.')),
        }
    }
    text_of(output)
}

fn wait(mut child: Child, is_called_off: &dyn Fn() -> bool) -> io::Result<ExitStatus> {
    let (pid, interval) = (Pid::from_child(&child), CALL_OFF_INTERVAL.try_into().ok());
    let exit = pidfd_open(pid, PidfdFlags::empty());
    while child.try_wait()?.is_none() {
        if is_called_off() {
            kill_process(pid, Signal::TERM)?;
            break;
        }
        let mut exit = Vec::from_iter(exit.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        let _a_signal_may_come = poll(&mut exit, interval.as_ref());
    }
    child.wait()
}

fn text_of(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}

/// For a step whose failure must not keep the next from running.
pub(crate) fn go_on(outcome: Result<()>) {
    outcome.unwrap_or_else(|error| eprintln!("{error:#}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_is_called_off_ends() {
        let outcome = finish(Command::new("sleep").arg("60"), &|| true);
        assert!(outcome.unwrap_err().to_string().contains("called off"));
    }

    #[test]
    fn a_child_that_is_left_behind_is_not_waited_for() {
        let child = run("sh", ["-c", "sleep 60 & echo $!"]).unwrap();
        assert!(std::fs::read_link(format!("/proc/{child}/exe")).is_ok(), "it has ended");
        run("sh", ["-c", "kill $0", &child]).unwrap();
    }
}
