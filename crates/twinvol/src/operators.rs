//! `twinvol operator`: who may use this node's admin API.

use anyhow::{Result, ensure};
use clap::Subcommand;
use twinvol_host::directory::Directory;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::operators::{Operator, check_operators};
use twinvol_host::directory::settings::check_name;

use super::args::Node;
use super::print_json;
use super::setup::{reload, say_if_changed};

#[derive(Subcommand)]
pub(super) enum OperatorCommand {
    /// Let a key in, at once
    Add {
        #[command(flatten)]
        node: Node,
        /// Whose key it is, for the audit log
        #[arg(value_parser = check_name)]
        name: String,
        /// As `twinvol fleet keygen` printed it on the operator's machine
        #[arg(value_parser = operators_key)]
        key: PublicKey,
        /// It may look, but neither resolve nor release
        #[arg(long)]
        read_only: bool,
    },
    /// Shut a key out, at once
    Revoke {
        #[command(flatten)]
        node: Node,
        /// As `operator list` shows it
        name: String,
    },
    /// List the operators
    List {
        #[command(flatten)]
        node: Node,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

fn operators_key(text: &str) -> Result<PublicKey, &'static str> {
    text.parse().map_err(|_| "this is not a public key; `twinvol fleet keygen` prints one")
}

pub(super) fn run(command: OperatorCommand) -> Result<()> {
    match command {
        OperatorCommand::Add { node, name, key, read_only } => {
            node.edit(|it| add(it, Operator { name, key, read_only }))
        }
        OperatorCommand::Revoke { node, name } => node.edit(|it| revoke(it, &name)),
        OperatorCommand::List { node, json } => list(&node.directory(), json),
    }
}

fn add(directory: &Directory, operator: Operator) -> Result<()> {
    let mut settings = directory.settings()?;
    ensure!(
        operator.key != directory.key()?.public(),
        "that is this node's own key; an operator makes their own with `twinvol fleet keygen`"
    );
    let is_new = !settings.operators.contains(&operator);
    if is_new {
        settings.operators.push(operator);
        check_operators(&settings.operators, &settings.trusted_keys)?;
        directory.set_operators(&settings.operators)?;
    }
    if settings.admin.is_none() {
        eprintln!("The admin API is off: turn it on with `twinvol set DIR admin=HOST:PORT`.");
    }
    reload(directory).map(|()| say_if_changed(is_new))
}

fn revoke(directory: &Directory, name: &str) -> Result<()> {
    let mut operators = directory.settings()?.operators;
    let known = operators.iter().any(|operator| operator.name == name);
    if known {
        operators.retain(|operator| operator.name != name);
        directory.set_operators(&operators)?;
    }
    // Even so: the name may have been taken out of the file by hand, or by a run that then failed.
    reload(directory)?;
    ensure!(known, "no operator is called {name}; see `twinvol operator list`");
    Ok(())
}

fn list(directory: &Directory, json: bool) -> Result<()> {
    let operators = directory.settings()?.operators;
    if json {
        return print_json(&operators);
    }
    if operators.is_empty() {
        eprintln!("There are no operators; `twinvol operator add` lets one in.");
    }
    for Operator { name, key, read_only } in operators {
        say!("{name:<16} {:<10} {key}", if read_only { "read-only" } else { "may decide" });
    }
    Ok(())
}
