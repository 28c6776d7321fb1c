//! twinvol.toml(5). A key is described where the operator first meets it: in the comments that
//! end a new file, or else by the flag of `init` that sets it.

use clap::Command;
use twinvol_host::directory::settings::OPTIONAL_KEYS;

use super::{escape, heading};

/// Keys that have neither a comment nor a flag of their name.
const OTHER_KEYS: &[(&str, &str, &str)] = &[
    (
        "nbd_tls",
        r#"{ certificate = "PEM", key = "PEM", client_ca = "PEM" }"#,
        "Require TLS of NBD clients. They are shown the certificate, and must show one that \
         client_ca signed.",
    ),
    (
        "trusted_keys",
        r#"["KEY", ...]"#,
        "The public keys that the other node may use. `twinvol trust` and `twinvol untrust` change \
         them, with no restart.",
    ),
    (
        "operators",
        r#"[{ name = "NAME", key = "KEY", read_only = false }, ...]"#,
        "Who may use the admin API. `twinvol operator` changes them, with no restart.",
    ),
    ("trailing_memo", "false", "Does nothing. `twinvol set DIR trailing_memo=` removes it."),
];

const INTRODUCTION: &str = r#".SH NAME
twinvol.toml \- the settings of one twinvol node
.SH SYNOPSIS
.BI /var/lib/twinvol/ NAME /twinvol.toml
.SH DESCRIPTION
.BR twinvol\-init (8)
writes this TOML file in the node's directory, and the daemon reads it when it starts.
An unknown key is an error.
A relative path is relative to that directory.
Sizes are written like "4TiB", and times like "700ms".
.PP
.BR volume ,
.B node
and
.B size
are also kept in the store, and cannot be changed.
.B twinvol grow
enlarges the volume, and leaves this file as it is.
"#;

struct Key {
    name: String,
    value: String,
    meaning: String,
}

pub(super) fn page(grammar: &Command) -> String {
    let mut page = heading("twinvol.toml", 5) + INTRODUCTION;
    let optional = commented_keys();
    let mut basic = flag_keys(grammar);
    basic.retain(|key| optional.iter().all(|other| other.name != key.name));
    basic.extend(OTHER_KEYS.iter().map(|&(name, value, meaning)| Key {
        name: name.into(),
        value: value.into(),
        meaning: meaning.into(),
    }));
    for (title, keys) in [("KEYS THAT COMMANDS SET", basic), ("OPTIONAL KEYS", optional)] {
        page += &format!(".SH {title}\n");
        for Key { name, value, meaning } in keys {
            page += &format!(".TP\n\\fB{name}\\fR = {}\n\\&{}\n", escape(&value), escape(&meaning));
        }
    }
    page + ".SH SEE ALSO\n.BR twinvol (8),\n.BR twinvol\\-init (8)\n"
}

/// Each paragraph is a comment, and then `# key = default`.
fn commented_keys() -> Vec<Key> {
    let mut keys = Vec::new();
    for paragraph in OPTIONAL_KEYS.split("\n\n") {
        let mut comment = Vec::new();
        for line in paragraph.lines().filter_map(|line| line.strip_prefix("# ")) {
            match line.split_once(" = ").filter(|(name, _)| !name.contains(' ')) {
                Some((name, value)) => keys.push(Key {
                    name: name.into(),
                    value: value.into(),
                    meaning: comment.join(" "),
                }),
                None => comment.push(line),
            }
        }
    }
    keys
}

fn flag_keys(grammar: &Command) -> Vec<Key> {
    let init = grammar.find_subcommand("init").expect("it is a command");
    let names = key_names();
    let flags = init.get_arguments().filter(|flag| names.iter().any(|name| flag.get_id() == name));
    flags
        .map(|flag| Key {
            name: flag.get_id().to_string(),
            value: match flag.get_value_names().filter(|_| flag.get_action().takes_values()) {
                Some([value, ..]) => format!("\"{value}\""),
                _ => "true".to_owned(),
            },
            meaning: flag.get_help().map(|help| format!("{help}.")).unwrap_or_default(),
        })
        .collect()
}

/// Every key that [`Settings`](twinvol_host::directory::settings::Settings) accepts, as it lists them on refusal.
fn key_names() -> Vec<String> {
    let refusal =
        toml_edit::de::from_str::<twinvol_host::directory::settings::Settings>("no_such_key = 0");
    let refusal = refusal.expect_err("unknown keys are refused");
    refusal.message().split('`').skip(3).step_by(2).map(str::to_owned).collect()
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_page_describes_every_key_and_no_other() {
        let page = page(&crate::Cli::command());
        let entries = page.split(".TP\n\\fB").skip(1);
        assert!(entries.clone().all(|entry| !entry.contains("\\&\n")), "a key lacks its meaning");
        let mut described: Vec<_> = entries.filter_map(|entry| entry.split('\\').next()).collect();
        let mut accepted = key_names();
        described.sort_unstable();
        accepted.sort_unstable();
        assert_eq!(described, accepted, "describe a new key in OPTIONAL_KEYS, in settings.rs");
    }
}
