//! What `--version` prints.

use std::sync::LazyLock;

/// `git archive` fills this in. An archive has no repository, or lies inside the wrong one.
const ARCHIVED: &str = "$Format:%h$";
const CHECKED_OUT: &str = git_version::git_version!(
    args = ["--always", "--dirty=-modified", "--exclude=*"],
    fallback = "unknown"
);

pub(crate) static VERSION: LazyLock<String> = LazyLock::new(|| {
    let commit = if ARCHIVED.starts_with('$') { CHECKED_OUT } else { ARCHIVED };
    format!("{} (commit {commit})", env!("CARGO_PKG_VERSION"))
});
