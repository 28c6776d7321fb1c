//! The Debian package, under the real dpkg, on a throwaway overlay of this machine's files.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;
use twinvol_rig::{run, tied_command};

use crate::support::*;

#[test]
fn the_package_installs_and_upgrades_and_neither_removal_nor_purge_deletes_a_volume() {
    wait_for_turn();
    let scratch = TempDir::with_prefix("twinvol-package-").unwrap();
    let packaging = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging");
    // Under sudo, the toolchain is not on the path.
    let toolchain = text(Path::new(env!("CARGO")).parent().unwrap());
    let path = format!("{toolchain}:{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap());

    let mut build = tied_command(packaging.join("build-deb"));
    build.arg(BINARY).arg(scratch.path()).env("PATH", &path);
    let package = run(build.env("DPKG_DEB_COMPRESSOR_TYPE", "none")).ok();
    let mut check = tied_command(packaging.join("check-deb"));
    assert_mentions(&run(check.arg(package.trim()).env("PATH", &path)).ok(), "all is well");

    let unpacked = scratch.path().join("unpacked");
    tool("dpkg", &["--extract", package.trim(), text(&unpacked)]);
    let manual = unpacked.join("usr/share/doc/twinvol");
    assert!(manual.join("CHANGELOG.md").exists());
    tool(text(&packaging.join("../scripts/check-documents")), &[text(&manual)]);
}

#[test]
fn the_version_names_the_release_and_the_commit() {
    let stdout =
        |command: &mut Command| String::from_utf8(command.output().unwrap().stdout).unwrap();
    let version = stdout(Command::new(BINARY).arg("--version"));
    // Empty outside a repository.
    let commit = stdout(Command::new("git").args(["rev-parse", "--short", "HEAD"]));
    let wanted = format!("twinvol {} (commit {}", env!("CARGO_PKG_VERSION"), commit.trim());
    assert!(version.starts_with(&wanted), "{version}");
}
