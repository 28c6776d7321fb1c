//! The network card from which the other node's runner was last heard.
//!
//! Where a switch drops ARP probes, only an answer from that card shows that the seller is there. So it is
//! kept in a file, for a runner that starts while the other is silent.

use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use crate::arp::Card;
use crate::files::write_file;
use crate::tool::go_on;

const RETRY: Duration = Duration::from_secs(10);
const UNPOISONED: &str = "nothing panics with it";

/// It holds for the probes of every thread.
static CARD: Mutex<Option<Card>> = Mutex::new(None);
static HAS_CHANGED: Condvar = Condvar::new();

fn card() -> MutexGuard<'static, Option<Card>> {
    CARD.lock().expect(UNPOISONED)
}

pub(crate) fn get() -> Option<Card> {
    *card()
}

pub(crate) fn set(heard: Card) {
    if card().replace(heard) != Some(heard) {
        HAS_CHANGED.notify_all();
    }
}

/// A file that cannot be read counts as none, and is replaced at the next message.
pub(crate) fn read(path: &Path) -> Option<Card> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// Starts from what the file has, and keeps that up to date. Whoever hears a card does not wait for the disk.
pub(crate) fn keep_in(path: PathBuf) {
    let mut saved = read(&path);
    *card() = saved;
    thread::spawn(move || {
        loop {
            let heard = *HAS_CHANGED.wait_while(card(), |it| *it == saved).expect(UNPOISONED);
            let text = serde_json::to_string(&heard).expect("it has only numbers");
            match write_file(&path, &text, 0o600) {
                Ok(()) => saved = heard,
                failure => {
                    go_on(failure);
                    thread::sleep(RETRY);
                }
            }
        }
    });
}
