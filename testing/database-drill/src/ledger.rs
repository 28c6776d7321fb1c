//! The record: every sale that a database has confirmed, and where each must be found.
//!
//! It learns of a sale only from the database's reply. It believes a node only when that makes the
//! check stricter.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use twinvol_rig::Side;

pub(crate) type SaleNumber = u64;
pub(crate) type Sales = BTreeSet<SaleNumber>;

/// Noise that only this serial has.
pub(crate) fn fare(serial: SaleNumber) -> String {
    let mut rng = fastrand::Rng::with_seed(serial);
    (0..rng.usize(20..200)).map(|_| rng.alphanumeric()).collect()
}

#[derive(Default)]
pub(crate) struct Ledger {
    issued: SaleNumber,
    /// In this round.
    pub(crate) committed: usize,
    /// Each must be in the volume or in a copy.
    pub(crate) owed: Sales,
    /// What each node's volume must show: its own sales, and those known to have been mirrored.
    volumes: [Sales; 2],
    /// Owed, but on a disk that was destroyed, and not known to be on the other. They may be missing,
    /// if that was reported.
    pub(crate) at_risk: Sales,
}

impl Ledger {
    pub(crate) fn issue(&mut self) -> SaleNumber {
        self.issued += 1;
        self.issued
    }

    pub(crate) fn commit(&mut self, side: Side, serial: SaleNumber) {
        self.committed += 1;
        self.owed.insert(serial);
        self.volume(side).insert(serial);
    }

    pub(crate) fn volume(&mut self, side: Side) -> &mut Sales {
        &mut self.volumes[side.index()]
    }

    pub(crate) fn both_volumes(&self) -> Sales {
        &self.volumes[0] | &self.volumes[1]
    }

    /// The disk is about to be destroyed.
    pub(crate) fn put_at_risk(&mut self, side: Side) {
        self.at_risk = &self.volumes[side.index()] - &self.volumes[side.other().index()];
    }

    pub(crate) fn resolved(&mut self, winner: Side) {
        *self.volume(winner.other()) = self.volume(winner).clone();
    }

    /// The next round starts from what the volume has, confirmed or not.
    pub(crate) fn carry_over(&mut self, volume: Sales) {
        let volumes = [volume.clone(), volume.clone()];
        *self = Ledger { issued: self.issued, owed: volume, volumes, ..Ledger::default() };
    }
}

#[derive(Clone, Default)]
pub(crate) struct SharedLedger(Arc<Mutex<Ledger>>);

impl SharedLedger {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("no panic while the ledger is locked")
    }
}
