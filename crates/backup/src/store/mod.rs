//! The objects at a target. One is whole or absent, and is never overwritten.

mod folder;
mod s3;

use std::fmt;
use std::io::{self, Read};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::s3::{Access, Key};

pub const SENT: &str = "sent";
pub(crate) const SENT_DATA: &str = "sent/data";

const PATIENCE: Duration = Duration::from_secs(10);
/// A full 16 TiB has half as many.
const MOST_LISTED: usize = 1 << 23;
/// Longer than any key of the format.
const MOST_KEY_BYTES: usize = 160;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// The prefix is empty, or ends in a slash.
    S3 {
        bucket: String,
        prefix: String,
    },
    Folder(PathBuf),
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Target, String> {
        if let Some(path) = text.strip_prefix("file://").filter(|it| it.starts_with('/')) {
            return Ok(Target::Folder(PathBuf::from(path).components().collect()));
        }
        let place = text.strip_prefix("s3://").ok_or("write s3://BUCKET/PREFIX or file:///PATH")?;
        let place = place.trim_end_matches('/');
        if !place.split('/').all(is_plain) {
            return Err(
                "write s3://BUCKET/PREFIX, in letters, digits, dots, dashes and underscores".into(),
            );
        }
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Target::S3 { bucket: bucket.into(), prefix })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::S3 { bucket, prefix } => {
                f.write_str(format!("s3://{bucket}/{prefix}").trim_end_matches('/'))
            }
            Target::Folder(path) => write!(f, "file://{}", path.display()),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Target, String> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> String {
        target.to_string()
    }
}

/// One part of a path, which leads nowhere else.
pub(crate) fn is_plain(part: &str) -> bool {
    !matches!(part, "" | "." | "..")
        && part.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it))
}

/// For a name that nobody else picks.
pub(crate) fn random_word() -> String {
    let mut bytes = [0; 8];
    aws_lc_rs::rand::fill(&mut bytes).expect("the kernel gives random bytes");
    hex::encode(bytes)
}

/// The target answers, and what it holds is wrong.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub(crate) String);

impl Damaged {
    pub(crate) fn contents(key: &str) -> Damaged {
        Damaged(format!("the object {key} is damaged"))
    }

    pub(crate) fn missing(key: &str) -> Damaged {
        Damaged(format!("the object {key} is missing"))
    }

    pub(crate) fn too_large(key: &str) -> Damaged {
        Damaged(format!("the object {key} is larger than any of its kind"))
    }

    /// Parts that from any other failure.
    pub(crate) fn catch<T>(outcome: Result<T>) -> Result<Result<T, Damaged>> {
        match outcome {
            Ok(value) => Ok(Ok(value)),
            Err(error) => error.downcast().map(Err),
        }
    }
}

/// A request to the target has failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unusable(String);

/// Another try may succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Passing(String);

#[derive(Clone)]
pub(crate) struct Object {
    pub(crate) key: String,
    pub(crate) bytes: u64,
    /// By the target's clock, which no depot can set.
    pub(crate) unix_seconds: u64,
}

/// The objects whose keys could be of the format.
#[derive(Default)]
struct Listing(Vec<Object>);

impl Listing {
    fn add(&mut self, object: Object) -> Result<()> {
        ensure!(self.0.len() < MOST_LISTED, "it has more objects than any depot sends");
        let is_key = object.key.len() <= MOST_KEY_BYTES && object.key.split('/').all(is_plain);
        self.0.extend(is_key.then_some(object));
        Ok(())
    }
}

pub(crate) trait Backend: Send + Sync {
    /// At any depth.
    fn list(&self, folder: &str) -> Result<Vec<Object>>;
    /// Only the first `most_bytes` of it.
    fn get(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>>;
    /// False if it exists, and so is left as it is.
    fn create(&self, key: &str, body: Body) -> Result<bool>;
    fn delete(&self, key: &str) -> Result<()>;
}

pub struct Store {
    pub target: Target,
    pub(crate) backend: Box<dyn Backend>,
    /// For how long a request is tried again.
    pub(crate) patience: Duration,
    pub(crate) bytes_per_second: Option<u64>,
    /// When the limit allows the next byte.
    next_byte: Mutex<Instant>,
    sent_bytes: AtomicU64,
    created_objects: AtomicU64,
}

impl Store {
    pub fn open(target: &Target, access: &Access) -> Result<Store> {
        let backend: Box<dyn Backend> = match target {
            Target::S3 { bucket, prefix } => Box::new(s3::S3::new(bucket, prefix, access)?),
            Target::Folder(path) => Box::new(folder::Folder(path.clone())),
        };
        Ok(Store {
            target: target.clone(),
            backend,
            patience: PATIENCE,
            bytes_per_second: None,
            next_byte: Instant::now().into(),
            sent_bytes: 0.into(),
            created_objects: 0.into(),
        })
    }

    /// Makes a folder a target. Only this does, so that nothing fills a mount point whose disk is away.
    pub fn prepare(target: &Target) -> Result<()> {
        let Target::Folder(path) = target else { return Ok(()) };
        folder::make(&path.join(SENT))
            .with_context(|| format!("cannot make {} a target for backups", path.display()))
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn created_objects(&self) -> u64 {
        self.created_objects.load(Ordering::Relaxed)
    }

    pub(crate) fn list(&self, folder: &str) -> Result<Vec<Object>> {
        self.persist("read", || self.backend.list(folder))
    }

    /// `None` if it is not there.
    pub(crate) fn find(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>> {
        ensure!(
            key.contains('/') && key.split('/').all(is_plain),
            Damaged(format!("a backup names {key:?}, which is no key"))
        );
        let found = self.persist("read", || self.backend.get(key, most_bytes + 1))?;
        let fits = found.as_ref().is_none_or(|it| it.len() as u64 <= most_bytes);
        ensure!(fits, Damaged::too_large(key));
        Ok(found)
    }

    pub(crate) fn get(&self, key: &str, most_bytes: u64) -> Result<Vec<u8>> {
        self.find(key, most_bytes)?.ok_or_else(|| Damaged::missing(key).into())
    }

    /// Whether the target now has these very bytes there, from this try or an earlier one.
    pub(crate) fn claim(&self, key: &str, bytes: &[u8]) -> Result<bool> {
        if self.create(key, bytes)? {
            return Ok(true);
        }
        Ok(Damaged::catch(self.get(key, bytes.len() as u64))?.is_ok_and(|it| it == bytes))
    }

    /// False if it exists. That may be from a try whose answer was lost.
    pub(crate) fn create(&self, key: &str, bytes: &[u8]) -> Result<bool> {
        let is_new =
            self.persist("write to", || self.backend.create(key, Body { bytes, store: self }))?;
        self.created_objects.fetch_add(is_new.into(), Ordering::Relaxed);
        Ok(is_new)
    }

    pub(crate) fn delete(&self, key: &str) -> Result<()> {
        self.persist("delete from", || self.backend.delete(key))
    }

    fn persist<T>(&self, verb: &str, request: impl Fn() -> Result<T>) -> Result<T> {
        let (mut first_failure, mut pause) = (None, Duration::from_millis(100));
        loop {
            let outcome = request();
            // Or nothing would tell of it for as long as that.
            if let (Err(error), None) = (&outcome, first_failure)
                && error.is::<Passing>()
                && self.patience > PATIENCE
            {
                eprintln!("WARNING: trying again, since {error}.");
            }
            match outcome {
                Err(error)
                    if error.is::<Passing>()
                        && first_failure.get_or_insert_with(Instant::now).elapsed() + pause
                            < self.patience => {}
                Err(error) if error.is::<Damaged>() => return Err(error),
                outcome => {
                    return outcome
                        .with_context(|| Unusable(format!("cannot {verb} {}", self.target)));
                }
            }
            std::thread::sleep(pause);
            pause = (pause * 2).min(Duration::from_secs(15));
        }
    }
}

/// Gives its bytes no faster than the store's limit, which all bodies share.
pub(crate) struct Body<'a> {
    bytes: &'a [u8],
    store: &'a Store,
}

impl Read for Body<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        /// A sleep ends late, and the next makes up for that.
        const SLACK: Duration = Duration::from_millis(50);
        let rate = self.store.bytes_per_second;
        let slice = rate.and_then(|it| usize::try_from(it.div_ceil(20)).ok()).unwrap_or(usize::MAX);
        let room = into.len().min(slice);
        let count = self.bytes.read(&mut into[..room])?;
        if let Some(rate) = rate {
            let mut next = self.store.next_byte.lock().expect("nothing panics with it");
            *next = (*next + SLACK).max(Instant::now()) - SLACK
                + Duration::from_secs_f64(count as f64 / rate as f64);
            let pause = next.saturating_duration_since(Instant::now());
            drop(next);
            std::thread::sleep(pause);
        }
        self.store.sent_bytes.fetch_add(count as u64, Ordering::Relaxed);
        Ok(count)
    }
}
