//! Partitions between a reader's node and a holder, which the object's owner may not see.
//!
//! `availability` keeps the clock for each such pair. A task that has had no turn is blocked together with those that
//! had one, if no node that could run it can reach its input.

use std::sync::Arc;

use crate::owner::tasks::task::Task;
use crate::owner::waiting::readiness::Readability;
use crate::owner::{Owner, Target};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::message::ReadMiss;

impl Owner {
    /// The node heard from none of those who have the object.
    pub(crate) fn note_cut(&mut self, node: NodeId, ReadMiss { object, sought_for, .. }: ReadMiss) {
        for source in self.outcome_of(object.record).sources(object) {
            self.recovery.availability.met_cut(self.now, node, source, object.record, sought_for);
        }
    }

    /// For a task whose inputs are all readable, as far as their owners know. One that has been parked is let through,
    /// since only a try can show that a cut has healed.
    pub(crate) fn input_beyond_cuts(&self, id: RecordId) -> Option<ObjectId> {
        let availability = &self.recovery.availability;
        if !availability.has_cuts() || self.parked.was_ever_parked(id.serial) {
            return None;
        }
        let task = self.task(id)?;
        let nodes = Some(self.nodes_for(task)).filter(|nodes| !nodes.is_empty())?;
        self.inputs(task).find(|&input| {
            let sources = self.outcome_of(input.record).sources(input);
            let is_cut_off = |&node| sources.iter().all(|&source| availability.cut_stands(self.now, node, source));
            !sources.is_empty() && nodes.iter().all(is_cut_off)
        })
    }

    /// The loss of an input that seems to lie beyond cuts, unless its owner must first say where it is now.
    pub(crate) fn confirm_beyond_cuts(&mut self, input: ObjectId) -> Option<Arc<Failure>> {
        if !self.owns(input.record) && self.recovery.located_across_cuts.insert(input.record) {
            self.doubt(input);
        }
        matches!(self.readability_as_input(input), Readability::Readable).then(|| lost(input, Loss::Unreachable))
    }

    /// Those that could run it just now.
    fn nodes_for(&self, task: &Task) -> Vec<NodeId> {
        if let Target::Actor(actor) = task.target {
            return self.callers.host_of(actor).into_iter().collect();
        }
        let seats = self.shapes.of(&task.template).into_iter().flat_map(|shape| &shape.seats);
        seats.filter(|(_, seat)| seat.slots > 0).map(|(&node, _)| node).collect()
    }
}
