//! Ways round a cut that the owner does not see: a task missed an input whose holders answer us.
//!
//! Either the reader's node is out of touch with much of the cluster, and the task should run elsewhere; or the holders
//! are, and one of them should pass a copy to a node that it can still reach.

use crate::Map;
use crate::owner::Owner;
use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, ReadMiss};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;

const MOST_HOLDERS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Detours {
    /// By record and stripe. Each gets one try for as long as it goes on being missed.
    copies: Map<(RecordId, u32), ExtraCopy>,
}

#[derive(Debug)]
struct ExtraCopy {
    missed_at: Time,
}

impl Detours {
    pub fn tick(&mut self, now: Time) {
        self.copies.retain(|_, copy| now - copy.missed_at <= GIVE_UP_AFTER);
    }
}

impl Owner {
    pub(crate) fn try_detour(&mut self, id: RecordId, node: NodeId, miss: ReadMiss) {
        if self.recovery.is_troubled(miss.object.record) || (miss.isolated && self.prefer_other_nodes(id, node)) {
            return;
        }
        let is_new = |input: &ObjectId| self.stripe_of(*input).is_some_and(|it| !self.detours.copies.contains_key(&it));
        if is_new(&miss.object) {
            // A miss names one input. The task's others that lie beyond the same cut would each cost another.
            let task = self.task(id).expect("it has just missed");
            let is_beyond = |input: &ObjectId| {
                self.outcome_of(input.record)
                    .sources(*input)
                    .iter()
                    .all(|&it| self.recovery.availability.has_met_cut(node, it))
            };
            for input in self.inputs(task).filter(is_new).filter(is_beyond).collect::<Vec<_>>() {
                self.copy_across(input);
            }
        }
        if let Some(copy) = self.stripe_of(miss.object).and_then(|stripe| self.detours.copies.get_mut(&stripe)) {
            copy.missed_at = self.now;
        }
    }

    /// `None` unless the object is ours and is stored.
    fn stripe_of(&self, object: ObjectId) -> Option<(RecordId, u32)> {
        let locations = self.records.get(&object.record)?.locations().filter(|_| self.owns(object.record))?;
        Some((object.record, locations.stripe_of(object.index)))
    }

    fn copy_across(&mut self, object: ObjectId) {
        let (id, record) = (object.record, &self.records[&object.record]);
        let locations = record.locations().cloned().expect("it has a stripe");
        let stripe = locations.stripe_of(object.index);
        let holders = locations.holders(stripe);
        let source = holders.iter().copied().find(|&node| self.health(node) == Health::Healthy);
        if let Some(source) = source.filter(|_| !record.wants_one_copy() && holders.len() < MOST_HOLDERS) {
            self.detours.copies.insert((id, stripe), ExtraCopy { missed_at: self.now });
            self.tell_node(
                source,
                OwnerToNode::AddReplica { attempt_id: locations.attempt_id(id), indices: locations.indices_of(stripe) },
            );
        }
    }
}
