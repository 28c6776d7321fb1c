//! A person at a terminal.

use std::io::{Read, Write};
use std::path::Path;
use std::process::Stdio;

use twinvol_rig::{PATIENCE, tied_command};

use super::{BINARY, text};

const QUESTION: &str = "Go ahead? [y/N] ";

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) succeeded: bool,
    /// What was shown up to each question, and then the rest.
    pub(crate) screens: Vec<String>,
}

/// Runs a shell script on a pseudo-terminal, with `twinvol` on the path, and types `answer` at
/// each question. The script ends at the first command that fails.
pub(crate) fn on_a_terminal(script: &str, answer: &str) -> Session {
    on_a_terminal_after(script, || (), answer)
}

/// The same, but `meanwhile` happens while each question is on the screen.
pub(crate) fn on_a_terminal_after(script: &str, meanwhile: impl Fn(), answer: &str) -> Session {
    let binaries = text(Path::new(BINARY).parent().unwrap());
    let mut command = tied_command("timeout");
    command.arg((4 * PATIENCE).as_secs().to_string());
    command.args(["script", "--quiet", "--return", "/dev/null", "--command"]);
    command.arg(format!("set -e -o pipefail\nPATH={binaries}:$PATH\n{script}"));
    command.env("SHELL", "/bin/bash").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut shell = command.spawn().unwrap();
    let (mut keyboard, mut display) = (shell.stdin.take().unwrap(), shell.stdout.take().unwrap());

    let (mut screens, mut screen, mut buffer) = (Vec::new(), String::new(), [0; 4096]);
    while let count @ 1.. = display.read(&mut buffer).unwrap() {
        screen += &String::from_utf8_lossy(&buffer[..count]).replace('\r', "");
        if screen.ends_with(QUESTION) {
            screens.push(std::mem::take(&mut screen));
            meanwhile();
            keyboard.write_all(answer.as_bytes()).unwrap();
        }
    }
    screens.push(screen);
    Session { succeeded: shell.wait().unwrap().success(), screens }
}
