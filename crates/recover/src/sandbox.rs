//! Runs a database's program on files that the other node may have written.
//!
//! It runs as `nobody`, so the live database's files and socket do not let it in as their owner.
//! It has no network, and sees no other's processes or shared memory.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{PermissionsExt, lchown};
use std::path::{Component, Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};

const NOBODY: u32 = 65534;
const COMPLAINT_BYTES: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Isolation {
    Full,
    /// Only for files that the caller has made itself. It also works in a container that may make no namespace.
    UserOnly,
}

/// The user and the group to become. A caller that is not root has no privileges to give up.
pub(crate) fn user() -> Option<u32> {
    rustix::process::geteuid().is_root().then_some(NOBODY)
}

/// Looks in the given folders, and then in `$PATH`.
pub(crate) fn find_program(name: &str, folders: &[PathBuf]) -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = folders.iter().cloned().chain(std::env::split_paths(&path));
    folders.map(|it| it.join(name)).find(|it| it.is_absolute() && it.is_file())
}

/// Finds a path inside a version, and gives the program every folder on the way. `None` if it is not there.
pub(crate) fn enter(root: &Path, inside: &Path) -> Result<Option<PathBuf>> {
    let mut path = root.to_owned();
    hand_over(&path)?;
    for part in inside.components() {
        match part {
            Component::Normal(name) => path.push(name),
            Component::RootDir | Component::CurDir => continue,
            _ => bail!("{} has `..` in it; give a path inside the volume", inside.display()),
        }
        let Some(found) = hand_over(&path)? else { return Ok(None) };
        ensure!(
            !found.is_symlink(),
            "{} is a symbolic link, which may lead to the live database; give the real path",
            path.strip_prefix(root)?.display()
        );
    }
    Ok(Some(path))
}

/// Makes it the program's own, and follows no link. `None` if it is not there.
pub(crate) fn hand_over(path: &Path) -> Result<Option<fs::Metadata>> {
    let found = match path.symlink_metadata() {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        found => found.with_context(|| format!("cannot read {}", path.display()))?,
    };
    if !found.is_symlink() {
        let mode = fs::Permissions::from_mode(if found.is_dir() { 0o700 } else { 0o600 });
        lchown(path, user(), user())
            .and_then(|()| fs::set_permissions(path, mode))
            .with_context(|| format!("cannot change the owner of {}", path.display()))?;
    }
    Ok(Some(found))
}

fn command(isolation: Isolation, program: &Path) -> Result<Command> {
    let tool = |name| {
        find_program(name, &["/usr/bin".into()])
            .with_context(|| format!("there is no {name}; install util-linux"))
    };
    let Some(user) = user() else { return Ok(Command::new(program)) };
    let mut command = Command::new(tool("setpriv")?);
    if isolation == Isolation::Full {
        command.arg("--pdeathsig=KILL").arg(tool("unshare")?);
        command.args(["--net", "--ipc", "--pid", "--fork", "--kill-child"]).arg(tool("setpriv")?);
    }
    command.args([format!("--reuid={user}"), format!("--regid={user}")]);
    command.args(["--clear-groups", "--no-new-privs", "--pdeathsig=KILL"]).arg(program);
    Ok(command)
}

pub(crate) fn script(text: &str) -> Result<File> {
    let mut file = tempfile::tempfile()?;
    file.write_all(text.as_bytes())?;
    file.rewind()?;
    Ok(file)
}

/// Gives it a script, and passes on each line that it prints. If it fails, the error has its last words.
pub(crate) fn run(
    isolation: Isolation,
    program: &Path,
    arguments: &[&OsStr],
    input: File,
    each_line: &mut dyn FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let complaints = tempfile::tempfile()?;
    let mut command = command(isolation, program)?;
    command.args(arguments).env_clear().env("LC_ALL", "C").env("HOME", "/").current_dir("/");
    command.stdin(input).stdout(Stdio::piped()).stderr(complaints.try_clone()?);
    let mut child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
    let mut output = BufReader::with_capacity(256 << 10, child.stdout.take().expect("a pipe"));
    let mut line = Vec::new();
    let mut read = || {
        // A last line without its end is a prompt, or was cut off by a failure.
        while output.read_until(b'\n', &mut line)? > 0 && line.pop() == Some(b'\n') {
            each_line(&line)?;
            line.clear();
        }
        anyhow::Ok(())
    };
    let outcome = read().inspect_err(|_| drop(child.kill()));
    let status = child.wait()?;
    outcome?;
    let name = program.file_name().unwrap_or_default().display();
    ensure!(status.success(), "{name} failed ({status}): {}", last_words(complaints)?);
    Ok(())
}

fn last_words(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(COMPLAINT_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    Ok(Vec::from_iter(text.lines().map(|it| crate::value::printable(it.trim()))).join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_is_nobody_and_has_no_network() {
        let mut lines = Vec::new();
        let script = "id -u; id -G; grep NoNewPrivs /proc/self/status; readlink /proc/self/ns/net";
        run(
            Isolation::Full,
            Path::new("/bin/sh"),
            &[],
            super::script(script).unwrap(),
            &mut |line| {
                lines.push(String::from_utf8(line.to_vec())?);
                Ok(())
            },
        )
        .unwrap();
        assert_eq!(lines[..3], ["65534", "65534", "NoNewPrivs:\t1"], "this test needs root");
        assert_ne!(Path::new(&lines[3]), fs::read_link("/proc/self/ns/net").unwrap());
    }
}
