//! The attempts that are out: sent to a node, and neither reported on nor written off.

use std::time::Duration;

use smallvec::SmallVec;

use crate::Map;
use crate::owner::Owner;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::message::{ChildPolicy, OwnerToNode};
use crate::protocol::task::Kind;
use crate::serial_map::SerialMap;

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
    pub fn attempt_id(&self, record: RecordId) -> AttemptId {
        AttemptId { record, attempt: self.attempt }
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

    pub fn get(&self, attempt_id: AttemptId) -> Option<&Flight> {
        self.of(attempt_id.record.serial).iter().find(|flight| flight.attempt == attempt_id.attempt)
    }

    pub fn get_mut(&mut self, attempt_id: AttemptId) -> Option<&mut Flight> {
        self.by_task.get_mut(&attempt_id.record.serial)?.iter_mut().find(|flight| flight.attempt == attempt_id.attempt)
    }

    pub fn is_out(&self, attempt_id: AttemptId) -> bool {
        self.get(attempt_id).is_some()
    }

    pub fn add(&mut self, serial: u64, flight: Flight) {
        self.by_task.entry(serial).or_default().push(flight);
        *self.count_by_node.entry(flight.node).or_default() += 1;
    }

    fn take(&mut self, attempt_id: AttemptId) -> Option<Flight> {
        let out = self.by_task.get_mut(&attempt_id.record.serial)?;
        let flight = out.remove(out.iter().position(|flight| flight.attempt == attempt_id.attempt)?);
        if out.is_empty() {
            self.by_task.remove(&attempt_id.record.serial);
        }
        crate::count_down(&mut self.count_by_node, flight.node);
        Some(flight)
    }
}

impl Owner {
    pub(crate) fn oldest_attempt_out(&self, serial: u64) -> Option<AttemptId> {
        Some(self.flights.of(serial).first()?.attempt_id(self.own_record(serial)))
    }

    /// Takes an attempt off the books, if it is on them. `took` if it ran.
    pub(crate) fn land(&mut self, attempt_id: AttemptId, took: Option<Duration>) -> Option<Flight> {
        let flight = self.flights.take(attempt_id)?;
        self.vacate_seat(attempt_id.record, flight, took);
        if let Some(actor) = self.task(attempt_id.record).and_then(|task| task.target.actor()) {
            self.callers.landed(actor);
        }
        Some(flight)
    }

    pub(crate) fn on_blocked(&mut self, attempt_id: AttemptId) {
        if let Some(flight) = self.flights.get_mut(attempt_id) {
            let before = *flight;
            flight.work = None;
            self.vacate_seat(attempt_id.record, before, None);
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
        while let Some(attempt_id) = self.oldest_attempt_out(id.serial) {
            self.abandon(attempt_id);
        }
    }

    /// Writes an attempt off, and has it stopped. What it was given is kept a while, in case it passed a ref on.
    pub(crate) fn abandon(&mut self, attempt_id: AttemptId) {
        let Some(Flight { node, .. }) = self.land(attempt_id, None) else { return };
        if let Some(actor) = self.task_mut(attempt_id.record).target.actor() {
            self.callers.withdraw(actor, attempt_id);
        }
        self.lend_arguments(attempt_id, node.into());
        self.send_runs();
        let stop = match self.task_mut(attempt_id.record).template.kind {
            Kind::Actor => OwnerToNode::StopActor { actor: attempt_id.record, epoch: attempt_id.attempt, force: true },
            Kind::Function | Kind::Method => {
                OwnerToNode::Cancel { attempt_id, force: false, children: ChildPolicy::Unwanted }
            }
        };
        self.tell_node(node, stop);
    }
}
