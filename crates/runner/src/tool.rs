//! Runs one of the system's programs.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};

/// Returns what it printed. If it fails, the error is its own complaint, on one line.
pub fn run<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<String> {
    let output = Command::new(program).args(arguments).stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {program}; install it"))?;
    if !output.status.success() {
        match Vec::from_iter(String::from_utf8_lossy(&output.stderr).split_whitespace()).join(" ") {
            silence if silence.is_empty() => bail!("{program} ended with {}", output.status),
            complaint => bail!("{}", complaint.trim_end_matches('.')),
        }
    }
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
