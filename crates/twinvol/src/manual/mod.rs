//! Man pages and shell completions. They are made from the command line's grammar and from the
//! settings' own comments, so a new command or setting appears in them by itself.

mod settings;

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use clap::{Command, CommandFactory};
use clap_complete::Shell;
use clap_mangen::Man;

use crate::Cli;

const SOURCE: &str = concat!("twinvol ", env!("CARGO_PKG_VERSION"));

/// Where Debian's shells look, under `/usr/share`.
const COMPLETIONS: [(Shell, &str); 3] = [
    (Shell::Bash, "bash-completion/completions/twinvol"),
    (Shell::Zsh, "zsh/vendor-completions/_twinvol"),
    (Shell::Fish, "fish/vendor_completions.d/twinvol.fish"),
];

/// Lays them out as under `/usr/share`.
pub(crate) fn write_all(share: &Path) -> Result<()> {
    let write = |name: &str, contents: &[u8]| {
        let path = share.join(name);
        fs::create_dir_all(path.parent().expect("each is in a directory"))
            .and_then(|()| fs::write(&path, contents))
            .with_context(|| format!("cannot write {}; choose another directory", path.display()))
    };
    for (shell, name) in COMPLETIONS {
        let mut script = Vec::new();
        clap_complete::generate(shell, &mut Cli::command(), "twinvol", &mut script);
        write(name, &script)?;
    }
    let mut grammar = Cli::command().disable_help_subcommand(true);
    grammar.build();
    write("man/man5/twinvol.toml.5", settings::page(&grammar).as_bytes())?;

    let mut commands = vec![&grammar];
    while let Some(command) = commands.pop() {
        let name = command.get_display_name().unwrap_or(command.get_name());
        write(&format!("man/man8/{name}.8"), &page(command, name)?)?;
        commands.extend(command.get_subcommands().filter(|command| !command.is_hide_set()));
    }
    Ok(())
}

fn page(command: &Command, name: &str) -> io::Result<Vec<u8>> {
    let is_top = name == "twinvol";
    let mut page = heading(name, 8).into_bytes();
    // The NAME section is one short line.
    let about = command.get_about().map(ToString::to_string).unwrap_or_default();
    let short = about.split(". ").next().unwrap_or_default().to_owned();
    let man = Man::new(command.clone()).section("8");
    Man::new(command.clone().about(short)).render_name_section(&mut page)?;
    // As `--help` has it: clap_mangen's own leaves out the values of required flags.
    let usage = command.clone().render_usage().to_string();
    writeln!(page, ".SH SYNOPSIS\n{}", escape(usage.trim_start_matches("Usage: ")))?;
    man.render_description_section(&mut page)?;
    man.render_options_section(&mut page)?;
    if command.has_subcommands() {
        man.render_subcommands_section(&mut page)?;
    }
    if is_top {
        page.write_all(include_bytes!("twinvol.roff"))?;
    } else {
        if command.get_after_help().or(command.get_after_long_help()).is_some() {
            man.render_extra_section(&mut page)?;
        }
        page.write_all(b".SH SEE ALSO\n.BR twinvol (8),\n.BR twinvol.toml (5)\n")?;
    }
    Ok(page)
}

fn heading(name: &str, section: u8) -> String {
    format!(".TH {} {section} \"\" \"{SOURCE}\" \"twinvol manual\"\n", name.to_uppercase())
}

fn escape(text: &str) -> String {
    text.replace('\\', "\\e").replace('-', "\\-")
}
