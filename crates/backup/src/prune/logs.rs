//! A later backup need not have an earlier one's audit log. It may be from the other node, from a server
//! that was replaced or restored, or from a new pair.

use std::collections::BTreeSet;

use anyhow::Result;

use crate::catalogue::Catalogue;
use crate::format::{Kind, Record};
use crate::in_parallel;
use crate::store::{Damaged, Store};

/// Far more than a depot has. Beyond these, no backup is shown to be needless.
const MOST_LOGS: usize = 64;

/// The backups that together have every readable entry of every audit log: the last with each.
pub(super) fn last_of_each(store: &Store, catalogue: &Catalogue) -> Result<BTreeSet<String>> {
    let (mut left, mut kept) = (catalogue.of_kind(Kind::Volume), BTreeSet::new());
    left.retain(|it| !it.audit_log().is_empty());
    while kept.len() < MOST_LOGS {
        let Some(last) = left.pop() else { break };
        let loaded = in_parallel(last.audit_log(), |key| store.load_piece(key).map(drop));
        if Damaged::catch(loaded)?.is_err() {
            continue;
        }
        kept.insert(last.plan.name.clone());
        let mut is_covered = in_parallel(&left, |it| has_log_of(store, last, it))?.into_iter();
        left.retain(|_| is_covered.next() == Some(false));
    }
    kept.extend(left.iter().map(|it| it.plan.name.clone()));
    Ok(kept)
}

/// Whether the log of `later` begins with all that can be read of the log of `earlier`.
fn has_log_of(store: &Store, later: &Record, earlier: &Record) -> Result<bool> {
    let (new, old) = (later.audit_log(), earlier.audit_log());
    // A piece's name is its hash.
    let is_same = |(new, old): (&String, &String)| new.rsplit('/').next() == old.rsplit('/').next();
    let shared = new.iter().zip(old).take_while(|&it| is_same(it)).count();
    Ok(match (&old[shared..], new.get(shared)) {
        ([], _) => true,
        ([end], Some(longer)) => match Damaged::catch(store.load_piece(end))? {
            Ok(end) => store.load_piece(longer)?.starts_with(&end),
            Err(_) => true,
        },
        _ => false,
    })
}
