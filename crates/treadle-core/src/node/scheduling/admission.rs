//! Admitting tasks by the size of their inputs, which their workers must hold in memory.
//!
//! The bulk inputs of the tasks that are running come to no more than the size of the store. One task is always admitted,
//! however large its inputs are, and a task that is blocked in `get` does not count, since it may be waiting for the next
//! one. Tasks with small inputs are never held back: the slots bound what they need.

use std::time::Duration;

use super::tasks::Task;
use crate::node::Node;
use crate::node::reading::gather::BULK_FROM_BYTES;
use crate::protocol::ids::{AttemptId, ObjectId};
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::protocol::wire::SHARE_FROM_BYTES;
use crate::{Map, Set};

/// In a list of up to this many inputs, an object in shared memory counts once however many tasks read it. A longer list
/// is counted whole, which saves going through it at every decision.
const MOST_ITEMISED_INPUTS: usize = 64;

/// The tasks with bulk inputs that have been given a slot, and when. Some may have ended since.
pub(crate) type Admitted = Map<AttemptId, Time>;

impl Task {
    pub fn has_bulk_inputs(&self) -> bool {
        self.input_list.as_ref().is_some_and(|(input_list, _)| input_list.expected_bytes > BULK_FROM_BYTES)
    }

    /// The bytes that its inputs add to those of the shared objects that are already `counted`.
    fn added_input_bytes(&self, counted: &mut Set<ObjectId>) -> u64 {
        let Some((input_list, input_indices)) = &self.input_list else { return 0 };
        if input_list.sources.0.len() > MOST_ITEMISED_INPUTS {
            return input_list.expected_bytes;
        }
        let added = input_list.sources.0.iter().enumerate().map(|(position, (record, outcome))| {
            let bytes = if let Outcome::Stored(locations) = outcome { locations.mean_piece_bytes() } else { 0 };
            let is_shared =
                bytes >= SHARE_FROM_BYTES as u64 && !counted.insert(record.object(input_indices.at(position)));
            if is_shared { 0 } else { bytes }
        });
        added.sum()
    }
}

impl Node {
    pub(super) fn note_admission(&mut self, attempt_id: AttemptId) {
        if self.tasks[&attempt_id].has_bulk_inputs() {
            self.admitted.insert(attempt_id, self.now);
        }
    }

    /// Call this before `admits`. It returns the arrival of the oldest task that waits for room and can hope to get it, if
    /// later ones do not take it. As with a claim on slots, a task that has run for long is not counted on to end.
    pub(super) fn review_admissions(&mut self) -> Option<u64> {
        self.admitted.retain(|attempt_id, _| self.tasks.get(attempt_id).is_some_and(|task| task.worker().is_some()));
        if self.admitted.is_empty() {
            return None;
        }
        let heads = self.jobs.values().flat_map(|job| job.heads()).map(|attempt_id| &*self.tasks[&attempt_id]);
        let can_hope = |task: &&Task| {
            task.has_bulk_inputs()
                && !self.has_room_for_inputs(task, Duration::ZERO)
                && self.has_room_for_inputs(task, (self.now - task.arrived_at) / 2)
        };
        heads.filter(can_hope).map(|task| task.rank.arrival).min()
    }

    pub(super) fn admits(&self, task: &Task, claimant: Option<u64>) -> bool {
        !task.has_bulk_inputs()
            || (claimant.is_none_or(|arrival| task.rank.arrival < arrival)
                && self.has_room_for_inputs(task, Duration::ZERO))
    }

    /// Whether its inputs fit beside those of the tasks that have been running for at least `running_for`.
    fn has_room_for_inputs(&self, task: &Task, running_for: Duration) -> bool {
        let is_active = |task: &&Task| {
            let worker = task.worker().and_then(|id| self.workers.all.get(&id));
            worker.is_some_and(|worker| !worker.blocked && !worker.frozen)
        };
        let lasting = self.admitted.iter().filter(|(_, since)| self.now - **since >= running_for);
        let running = lasting.map(|(attempt_id, _)| &*self.tasks[attempt_id]).filter(is_active);
        let mut counted = Set::default();
        let used: u64 = running.map(|other| other.added_input_bytes(&mut counted)).sum();
        let added = task.added_input_bytes(&mut counted);
        used == 0 || added < SHARE_FROM_BYTES as u64 || used + added <= self.me.store_bytes
    }
}
