//! The attempts that are out: sent to a node, and neither reported on nor written off.

use std::time::Duration;

use smallvec::SmallVec;

use crate::Map;
use crate::ids::{Attempt, NodeId, RecordId, Version};
use crate::message::{Children, OwnerToNode};
use crate::owner::Owner;
use crate::serial_map::SerialMap;
use crate::task::Kind;

#[derive(Debug, Default)]
pub(crate) struct Flights {
    /// By serial, oldest first. A task has more than one attempt out only when it has a backup.
    by_task: SerialMap<u64, SmallVec<[Flight; 1]>>,
    count_by_node: Map<NodeId, usize>,
    pub backups: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Flight {
    pub node: NodeId,
    pub attempt: Attempt,
    /// Whether its node had not acknowledged it by the time that it died or was given up on. False until then.
    pub is_unacknowledged: bool,
    /// What it counts for in its seat, while it does.
    pub work: Option<Duration>,
    pub backed_up: bool,
}

impl Flight {
    pub fn version(&self, record: RecordId) -> Version {
        Version { record, attempt: self.attempt }
    }
}

impl Flights {
    pub fn busy_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.count_by_node.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Flight)> {
        self.by_task.iter().flat_map(|(&serial, out)| out.iter().map(move |&flight| (serial, flight)))
    }

    pub fn of(&self, serial: u64) -> &[Flight] {
        self.by_task.get(&serial).map_or(&[], |out| out)
    }

    pub fn has_any(&self, serial: u64) -> bool {
        self.by_task.contains_key(&serial)
    }

    pub fn get(&self, version: Version) -> Option<&Flight> {
        self.of(version.record.serial).iter().find(|flight| flight.attempt == version.attempt)
    }

    pub fn get_mut(&mut self, version: Version) -> Option<&mut Flight> {
        self.by_task.get_mut(&version.record.serial)?.iter_mut().find(|flight| flight.attempt == version.attempt)
    }

    pub fn is_out(&self, version: Version) -> bool {
        self.get(version).is_some()
    }

    pub fn add(&mut self, serial: u64, flight: Flight) {
        self.by_task.entry(serial).or_default().push(flight);
        *self.count_by_node.entry(flight.node).or_default() += 1;
    }

    fn take(&mut self, version: Version) -> Option<Flight> {
        let out = self.by_task.get_mut(&version.record.serial)?;
        let flight = out.remove(out.iter().position(|flight| flight.attempt == version.attempt)?);
        if out.is_empty() {
            self.by_task.remove(&version.record.serial);
        }
        crate::count_down(&mut self.count_by_node, flight.node);
        Some(flight)
    }
}

impl Owner {
    pub(crate) fn oldest_attempt_out(&self, serial: u64) -> Option<Version> {
        Some(self.flights.of(serial).first()?.version(self.own_record(serial)))
    }

    /// Takes an attempt off the books, if it is on them. `took` if it ran.
    pub(crate) fn land(&mut self, version: Version, took: Option<Duration>) -> Option<Flight> {
        let flight = self.flights.take(version)?;
        self.vacate_seat(version.record, flight, took);
        if let Some(actor) = self.task(version.record).and_then(|task| task.target.actor()) {
            self.callers.landed(actor);
        }
        Some(flight)
    }

    pub(crate) fn on_blocked(&mut self, version: Version) {
        if let Some(flight) = self.flights.get_mut(version) {
            let before = *flight;
            flight.work = None;
            self.vacate_seat(version.record, before, None);
        }
    }

    fn vacate_seat(&mut self, id: RecordId, flight: Flight, took: Option<Duration>) {
        if let (Some(work), Some(task)) = (flight.work, &self.records[&id].task) {
            self.shapes.update_seat(&task.template, flight.node, |seat| {
                seat.vacate(work);
                took.into_iter().for_each(|took| seat.note_progress(self.now, took));
            });
        }
    }

    pub(crate) fn abandon_attempts(&mut self, id: RecordId) {
        while let Some(version) = self.oldest_attempt_out(id.serial) {
            self.abandon(version);
        }
    }

    /// Writes an attempt off, and has it stopped. What it was given is kept a while, in case it passed a ref on.
    pub(crate) fn abandon(&mut self, version: Version) {
        let Some(Flight { node, .. }) = self.land(version, None) else { return };
        if let Some(actor) = self.task_mut(version.record).target.actor() {
            self.callers.withdraw(actor, version);
        }
        self.lend_arguments(version, node.into());
        self.send_runs();
        let stop = match self.task_mut(version.record).template.kind {
            Kind::Actor => OwnerToNode::StopActor { actor: version.record, epoch: version.attempt, force: true },
            Kind::Function | Kind::Method => {
                OwnerToNode::Cancel { version, force: false, children: Children::Unwanted }
            }
        };
        self.tell_node(node, stop);
    }
}
