//! Backups at head office. None of this runs in the daemon.
//!
//! A *target* is a folder of objects that never change, in S3 or on a disk ([`store`]). Each backup is a
//! *layer* of changed blocks over its *base*, and a *record* that is written last ([`format`]).
//! The [`depot`] only adds objects. Head office [`check`]s them, and [`prune`]s by merging layers.
//! All that a depot can write is untrusted: `objects` bounds it, and only the `ledger` lets any of it go.

pub mod catalogue;
pub mod check;
pub mod depot;
pub mod format;
mod ledger;
mod objects;
mod packer;
pub mod prune;
pub mod read;
pub mod retention;
pub mod store;
pub mod survey;
mod sweep;
#[cfg(test)]
mod tests;

/// Each job in its place in the result.
fn in_parallel<T: Sync, U: Send>(
    jobs: &[T],
    work: impl Fn(&T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<U>> {
    const THREADS: usize = 16;
    let is_serial = jobs.len() == 1;
    #[cfg(test)]
    let is_serial = is_serial || tests::IS_SERIAL.get();
    if is_serial {
        return jobs.iter().map(work).collect();
    }
    std::thread::scope(|scope| {
        let work = &work;
        let share = |jobs| scope.spawn(move || <[T]>::iter(jobs).map(work).collect());
        let threads = Vec::from_iter(jobs.chunks(jobs.len().div_ceil(THREADS).max(1)).map(share));
        let shares = threads.into_iter().map(|it| it.join().expect("no job panics"));
        Ok(shares.collect::<anyhow::Result<Vec<Vec<U>>>>()?.into_iter().flatten().collect())
    })
}
