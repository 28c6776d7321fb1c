//! The rooms behind one address, and what they share: a firewall, a witness and a meter.

use std::path::Path;
use std::thread;

use anyhow::Result;
use twinvol_rig::{Namespace, join};

use crate::clock::Clock;
use crate::firewall::Firewall;
use crate::meter::Meter;
use crate::outcome::Outcome;
use crate::plan::Timeline;
use crate::room::Room;
use crate::witness::Witness;

pub(crate) struct Hall {
    pub namespace: Option<Namespace>,
    pub firewall: Firewall,
    pub witness: Witness,
    /// One hall on each machine has one.
    pub meter: Option<Meter>,
    pub rooms: Vec<Room>,
}

pub(crate) fn inside<T: Send>(namespace: Option<&Namespace>, work: impl FnOnce() -> T + Send) -> T {
    match namespace {
        Some(namespace) => namespace.enter(work),
        None => work(),
    }
}

impl Hall {
    /// Saves each room's outcome in `results`, and returns them.
    pub(crate) fn run(
        self,
        clock: Clock,
        timeline: &Timeline,
        results: &Path,
    ) -> Result<Vec<Outcome>> {
        let Hall { namespace, firewall, witness, meter, rooms } = self;
        let ports = Vec::from_iter(rooms.iter().map(|room| room.link_port));
        let (mut outcomes, late, testimony, record) = thread::scope(|scope| {
            let cutting = scope.spawn(|| firewall.follow(clock, timeline));
            let watching = scope.spawn(|| witness.watch(clock, &timeline.load));
            let measure = || meter.map(|meter| meter.follow(clock, timeline.end));
            let measuring = scope.spawn(|| inside(namespace.as_ref(), measure));
            let running =
                Vec::from_iter(rooms.into_iter().map(|it| scope.spawn(move || it.run(clock))));
            let outcomes = Vec::from_iter(running.into_iter().map(join));
            (outcomes, join(cutting), join(watching), join(measuring))
        });
        if let Some((first, record)) = outcomes.first_mut().zip(record) {
            first.figures.machine = record;
        }
        for (outcome, port) in outcomes.iter_mut().zip(ports) {
            match (&late, &testimony) {
                (Ok(late), Ok(testimony)) => {
                    outcome.figures.firewall_late_seconds = *late;
                    let moments = outcome.figures.partings.iter().map(|it| it.span.start);
                    outcome.figures.testimony = testimony.about(port, moments);
                }
                (Err(error), _) | (_, Err(error)) => outcome.trouble = Some(format!("{error:#}")),
            }
            outcome.save(results)?;
        }
        Ok(outcomes)
    }
}
