//! `twinvol health`: a check in the manner of Nagios, with one line and its exit statuses.

use std::io::Write;
use std::process::ExitCode;

use twinvol_admin::control::client::Connection;
use twinvol_admin::report::Report;
use twinvol_admin::report::health::Health;
use twinvol_admin::report::summary::state_name;
use twinvol_host::directory::Directory;
use twinvol_host::system::service;
use twinvol_host::units::block_bytes;

#[derive(Clone, Copy, Debug)]
enum Outcome {
    Ok = 0,
    Warning = 1,
    Critical = 2,
    /// The check itself could not be made.
    Unknown = 3,
}

pub(super) fn check(directory: &Directory) -> ExitCode {
    // Only a node that is down has its settings read, which could take for ever on a hung disk.
    let daemon = Connection::open(directory).and_then(|daemon| match daemon {
        None => directory.settings().map(|_| None),
        running => Ok(running),
    });
    let (outcome, text) = match daemon {
        Err(error) => (Outcome::Unknown, format!("{error:#}")),
        Ok(None) => {
            let start = service::start_command(directory.path());
            (Outcome::Critical, format!("DAEMON_DOWN: it is not running; start it with `{start}`"))
        }
        Ok(Some(daemon)) => match daemon.report() {
            Ok(report) => describe(&report),
            Err(error) => (Outcome::Critical, format!("DAEMON_DOWN: {error:#}")),
        },
    };
    conclude(outcome, &text)
}

/// The usual status for bad usage, 2, would here mean that the node is in trouble.
pub(super) fn bad_usage(error: &clap::Error) -> Option<ExitCode> {
    let is_check = std::env::args_os().nth(1).is_some_and(|command| command == "health");
    (is_check && error.use_stderr())
        .then(|| conclude(Outcome::Unknown, "usage: twinvol health DIR"))
}

fn describe(report: &Report) -> (Outcome, String) {
    let status = &report.status;
    let mut text = format!("{} on {} is {}", status.volume, status.node, state_name(status.state));
    for finding in &report.findings {
        text += &format!(". {}: {}", finding.id, finding.message);
    }
    text += &format!(
        " | changed={}B missing={}B unmirrored={}B copies={}",
        block_bytes(status.changed_blocks),
        block_bytes(status.missing_blocks),
        block_bytes(status.unmirrored_blocks),
        report.held_copies().count()
    );
    text.extend(report.space.map(|space| format!(" room={}B", space.room_bytes)));
    let outcome = match report.health {
        Health::Ok => Outcome::Ok,
        Health::Warn => Outcome::Warning,
        Health::Err => Outcome::Critical,
    };
    (outcome, text)
}

fn conclude(outcome: Outcome, text: &str) -> ExitCode {
    let word = format!("{outcome:?}").to_uppercase();
    let _the_status_says_it_too =
        writeln!(std::io::stdout(), "TWINVOL {word} - {}", text.replace('\n', " "));
    ExitCode::from(outcome as u8)
}
