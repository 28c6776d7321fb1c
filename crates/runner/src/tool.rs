//! Runs one of the system's programs.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, kill_process_group, pidfd_open};

const CALL_OFF_INTERVAL: Duration = Duration::from_millis(50);
/// The exit status of `timeout`.
const TIMED_OUT: i32 = 124;
/// The rest of a complaint is read and dropped.
const COMPLAINT_BYTES: usize = 4096;

/// Returns what it printed. If it fails, the error is its own complaint, on one line.
pub fn run<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<String> {
    finish(Command::new(program).args(arguments), &|| false)
}

/// An operator's command, which passes through no unit file or other shell. It may hold a password, and every
/// user can read a process's arguments. So `sh` gets it in its environment, and hands that on to no child.
pub(crate) fn shell(command: &str, limit: &str, is_called_off: &dyn Fn() -> bool) -> Result<()> {
    let script = r#"eval "unset TWINVOL_COMMAND; $TWINVOL_COMMAND""#;
    let mut shell = Command::new("timeout");
    shell.args(["--verbose", "--kill-after=5s", limit, "sh", "-c", script]);
    shell.env("TWINVOL_COMMAND", command).stdout(Stdio::null());
    finish_as("the command", &mut shell, is_called_off)
}

/// Like [`run`], but the program is told to end once it is called off.
pub(crate) fn finish(command: &mut Command, is_called_off: &dyn Fn() -> bool) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    let mut output = File::from(memfd_create("output", MemfdFlags::CLOEXEC)?);
    finish_as(&program, command.stdout(output.try_clone()?), is_called_off)?;
    let mut bytes = Vec::new();
    output.rewind()?;
    output.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}

fn finish_as(program: &str, command: &mut Command, is_called_off: &dyn Fn() -> bool) -> Result<()> {
    command.stdin(Stdio::null()).stderr(Stdio::piped());
    let child = command.spawn().with_context(|| format!("cannot run {program}; install it"))?;
    let (status, errors) = wait(child, is_called_off)?;
    if !status.success() {
        ensure!(!is_called_off(), "{program} was called off");
        match Vec::from_iter(String::from_utf8_lossy(&errors).split_whitespace()).join(" ") {
            silence if silence.is_empty() => bail!("{program} ended with {status}"),
            complaint => bail!("{}", complaint.trim_end_matches('.')),
        }
    }
    Ok(())
}

/// Returns the start of its standard error too. That pipe stays open in any child that the program leaves
/// behind, so its end is not waited for.
fn wait(mut child: Child, is_called_off: &dyn Fn() -> bool) -> io::Result<(ExitStatus, Vec<u8>)> {
    let (pid, interval) = (Pid::from_child(&child), CALL_OFF_INTERVAL.try_into().ok());
    let (exit, mut pipe) = (pidfd_open(pid, PidfdFlags::empty()), child.stderr.take());
    pipe.iter().try_for_each(|it| rustix::io::ioctl_fionbio(it, true))?;
    let (mut errors, mut is_told) = (Vec::new(), false);
    loop {
        let status = child.try_wait()?;
        pipe.take_if(|it| read_some(it, &mut errors));
        if let Some(status) = status {
            // `timeout` leads a group, and ends with its shell. A program under that may have caught the signal.
            if is_told || status.code() == Some(TIMED_OUT) {
                let _it_may_be_empty = kill_process_group(pid, Signal::KILL);
            }
            pipe.into_iter().for_each(discard);
            return Ok((status, errors));
        }
        if !is_told && is_called_off() {
            kill_process(pid, Signal::TERM)?;
            is_told = true;
        }
        let exit = exit.iter().map(|it| PollFd::new(it, PollFlags::IN));
        let mut events =
            Vec::from_iter(exit.chain(pipe.iter().map(|it| PollFd::new(it, PollFlags::IN))));
        let _a_signal_may_come = poll(&mut events, interval.as_ref());
    }
}

/// Returns whether the pipe has ended.
fn read_some(pipe: &mut ChildStderr, kept: &mut Vec<u8>) -> bool {
    let mut bytes = [0; 1 << 16];
    pipe.read(&mut bytes).is_ok_and(|length| {
        kept.extend(&bytes[..length.min(COMPLAINT_BYTES - kept.len())]);
        length == 0
    })
}

/// A child that was left behind would die of a closed pipe, and a fence may leave one to switch the power on again.
fn discard(mut pipe: ChildStderr) {
    let _it_ends_with_the_pipe = std::thread::Builder::new().spawn(move || {
        rustix::io::ioctl_fionbio(&pipe, false)?;
        io::copy(&mut pipe, &mut io::sink())
    });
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

    #[test]
    fn a_command_that_catches_the_signal_is_killed_once_it_is_called_off() {
        let scratch = tempfile::TempDir::new().unwrap();
        let file = scratch.path().join("pid");
        let command = format!(
            "sh -c 'trap \"\" TERM; echo $$ >{0}.new; mv {0}.new {0}; exec sleep 100'; true",
            file.display()
        );
        shell(&command, "60s", &|| file.exists()).unwrap_err();
        let pid = std::fs::read_to_string(&file).unwrap();
        assert!((0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            std::fs::read_link(format!("/proc/{}/exe", pid.trim())).is_err()
        }));
    }

    /// Q65.
    #[test]
    fn no_process_shows_the_text_of_an_operators_command() {
        let command = "cat /proc/$$/cmdline /proc/$PPID/cmdline >&2; env | grep ses.me >&2; PASSWORD=sesame false";
        let shown = shell(command, "60s", &|| false).unwrap_err().to_string();
        assert!(shown.contains("timeout") && !shown.contains("sesame"), "{shown}");
    }

    /// Q74.
    #[test]
    fn only_the_start_of_a_long_complaint_is_kept() {
        let flood = "yes no answer | head -c 10M";
        shell(&format!("{flood} && {flood} >&2"), "60s", &|| false).unwrap();
        let said = shell(&format!("{flood} >&2; false"), "60s", &|| false).unwrap_err().to_string();
        assert!(
            said.starts_with("no answer no") && said.len() <= COMPLAINT_BYTES,
            "{}",
            said.len()
        );
    }
}
