//! The daemon, for the tests of other packages.

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Cargo builds no other package's binaries for a test, and a stale daemon would prove nothing.
pub fn build_daemon() -> PathBuf {
    // `make test` has built it, and another build would replace the file that other tests run.
    if let Some(built) = env::var_os("BUILT_DAEMON") {
        return built.into();
    }
    let cargo = Path::new(env!("CARGO"));
    let toolchain = cargo.parent().unwrap().display();
    // `make test` runs tests under sudo, but what they build must stay the user's.
    let mut command = match env::var("SUDO_USER") {
        Ok(user) => {
            let mut sudo = Command::new("sudo");
            sudo.args(["--preserve-env", "--set-home", "--user", &user, "env"]);
            sudo
        }
        Err(_) => Command::new("env"),
    };
    command.arg(format!("PATH={toolchain}:{}", env::var("PATH").unwrap())).arg(cargo);
    command.args(["build", "--package", "twinvol", "--bin", "twinvol", "--message-format=json"]);
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "the daemon does not build");
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let executable = |message: serde_json::Value| message["executable"].as_str().map(PathBuf::from);
    messages.flatten().filter_map(executable).last().expect("cargo names what it built")
}
