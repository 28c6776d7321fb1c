//! The operator's secret key, on the operator's own machine.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::text;

/// `name` in the user's configuration directory.
pub fn default_path(name: &str) -> Result<PathBuf> {
    let set = std::env::var_os("XDG_CONFIG_HOME").filter(|path| !path.is_empty());
    let base = set.map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".config")));
    Ok(base.context("there is no home directory; name each file")?.join("twinvol").join(name))
}

pub fn read(path: &Path) -> Result<SecretKey> {
    let shown = path.display();
    let advice = "pass --key, or make a key with `twinvol fleet keygen`";
    let text = text::read(path).map_err(|error| text::explain(error, path, advice))?;
    ensure!(
        fs::metadata(path)?.mode() & 0o077 == 0,
        "{shown} is open to other users; run `chmod 600 {shown}`"
    );
    SecretKey::from_text(&text)
        .with_context(|| format!("cannot use {shown}; `twinvol fleet keygen` makes a key"))
}

/// Never replaces a key, which hundreds of nodes may know.
pub fn read_or_create(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        let text = SecretKey::generate()?.to_text();
        let create = || -> io::Result<()> {
            DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()
        };
        create().with_context(|| format!("cannot create {}; pass --key", path.display()))?;
    }
    read(path)
}
