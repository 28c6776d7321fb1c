//! A later backup need not have an earlier one's audit log. It may be from the other node, from a server
//! that was replaced or restored, or from a new pair.

use std::collections::BTreeSet;

use anyhow::Result;

use crate::catalogue::Catalogue;
use crate::format::Kind;
use crate::in_parallel;
use crate::store::{Damaged, Store};

/// Far more than a depot has. Beyond these, no backup is shown to be needless.
const MOST_LOGS: usize = 64;

/// The backups that together have every entry of every audit log: the last with each, even if it is damaged.
pub(super) fn last_of_each(store: &Store, catalogue: &Catalogue) -> Result<BTreeSet<String>> {
    let (mut left, mut kept) = (catalogue.of_kind(Kind::Volume), BTreeSet::new());
    left.retain(|it| !it.audit_log().is_empty());
    while kept.len() < MOST_LOGS {
        let Some(last) = left.pop() else { break };
        let log = last.audit_log();
        let is_sound = in_parallel(log, |key| Ok(Damaged::catch(store.load_piece(key))?.is_ok()))?;
        kept.insert(last.plan.name.clone());
        let mut is_covered =
            in_parallel(&left, |it| begins_with(store, log, &is_sound, it.audit_log()))?
                .into_iter();
        left.retain(|_| is_covered.next() == Some(false));
    }
    kept.extend(left.iter().map(|it| it.plan.name.clone()));
    Ok(kept)
}

/// Whether the log `new` is shown to begin with `old`. A piece that cannot be read shows nothing, and may be put back.
fn begins_with(store: &Store, new: &[String], is_sound: &[bool], old: &[String]) -> Result<bool> {
    // A piece's name is its hash.
    let is_same = |((new, old), &is_sound): ((&String, &String), &bool)| {
        new == old || (is_sound && new.rsplit('/').next() == old.rsplit('/').next())
    };
    let shared = new.iter().zip(old).zip(is_sound).take_while(|&it| is_same(it)).count();
    Ok(match (&old[shared..], new.get(shared)) {
        ([], _) => true,
        ([end], Some(longer)) if is_sound[shared] => match Damaged::catch(store.load_piece(end))? {
            Ok(end) => store.load_piece(longer)?.starts_with(&end),
            Err(_) => false,
        },
        _ => false,
    })
}
