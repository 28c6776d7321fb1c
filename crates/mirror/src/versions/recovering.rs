//! Recovers a stopped node's store, with the commits that its memo carries.

use bytes::Bytes;
use twinvol_memo::{Key, Memo, Sealed};
use twinvol_store::disk::Disk;
use twinvol_store::{OpenError, Recovered, older};

use super::found::memo_in_copy;
use super::last_commits::has_all_answered;
use super::notes::KEY;
use super::older::OlderStore;

/// The store's last commits cannot show by themselves whether they are damaged or torn. Nor need it have
/// those that the memo carries, or that are `stranded`. A running node has said nothing of any after the last
/// that it has `seen` durable.
pub(super) fn recover_store(
    disk: &mut dyn Disk,
    copy: Option<&Memo>,
    stranded: &[Sealed],
    seen: Option<u64>,
    convert: impl FnOnce(&mut dyn Disk, OlderStore) -> Result<Recovered, OpenError>,
) -> Result<Recovered, OpenError> {
    if let Some(older) = OlderStore::find_with(disk, copy, stranded)? {
        return convert(disk, older);
    }
    let durable = copy.and_then(Memo::durable_commit);
    let mut recovered = twinvol_store::recover_through(disk, durable)?;
    let carried = carried(recovered.contents.note(KEY), copy, stranded);
    recovered.put_back(&carried)?;
    if recovered.doubts.has_unreadable_data {
        let mut without = twinvol_store::recover_without_unreadable(disk, durable.or(seen))?;
        without.put_back(&carried)?;
        let is_all_back =
            without.commits + without.put_back >= recovered.commits + recovered.put_back;
        if is_all_back
            || seen.is_some_and(|it| without.has_commit(it))
            || has_all_answered(copy, &without, recovered.doubts.unreadable_end.is_none())?
        {
            return Ok(without);
        }
    }
    Ok(recovered)
}

fn carried(key: &[u8], copy: Option<&Memo>, stranded: &[Sealed]) -> Vec<Bytes> {
    let Some(key) = Key::new(key) else { return Vec::new() };
    let cargo = copy.iter().flat_map(|it| it.cargo().all());
    cargo.chain(stranded).filter_map(|it| key.open(it)).collect()
}

impl OlderStore {
    /// `None` if the store has today's format.
    pub fn find(disk: &mut dyn Disk, memo: Option<&[u8]>) -> Result<Option<OlderStore>, OpenError> {
        OlderStore::find_with(disk, memo.and_then(memo_in_copy).as_ref(), &[])
    }

    pub(crate) fn find_with(
        disk: &mut dyn Disk,
        copy: Option<&Memo>,
        stranded: &[Sealed],
    ) -> Result<Option<OlderStore>, OpenError> {
        if !older::is_on(disk)? {
            return Ok(None);
        }
        let mut found = older::recover_through(disk, copy.and_then(Memo::durable_commit))?;
        found.put_back(disk, &carried(found.note(KEY), copy, stranded))?;
        OlderStore::new(found).map(Some)
    }
}
