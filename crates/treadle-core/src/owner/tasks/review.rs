//! Whether a task that has not started may go on, given what has become of its inputs.

use std::sync::Arc;

use super::gates::Gate;
use super::task::{Stage, Task};
use crate::failure::{Failure, Loss, lost};
use crate::ids::{ObjectId, RecordId};
use crate::message::OwnerToNode;
use crate::owner::Owner;
use crate::task::Kind;

impl Owner {
    pub(crate) fn review_one_task(&mut self) -> bool {
        self.tasks.to_review.pop_front().map(|serial| self.review(self.own_record(serial))).is_some()
    }

    /// Moves a task on if its inputs allow, or fails it if they never will.
    pub(crate) fn review(&mut self, id: RecordId) {
        let Some(task) = self.task(id) else { return };
        let is_out = self.flights.has_any(id.serial);
        match task.stage {
            Stage::Waiting => {}
            Stage::Queued if !is_out => {}
            Stage::Placed => return self.reclaim_if_hopeless(id),
            _ => return,
        }
        let Some(gate) = self.gate(task) else {
            self.tabulate(id);
            return self.review(id);
        };
        match gate {
            _ if task.cancelled => self.fail(id, Arc::new(Failure::Cancelled { task: id })),
            Gate::Open => {
                let is_queued = task.stage == Stage::Queued;
                match self.input_beyond_cuts(id) {
                    Some(input) if !is_out => self.fail(id, lost(input, Loss::Unreachable)),
                    _ if is_queued => {}
                    _ => self.enqueue(id),
                }
            }
            Gate::Closed => {}
            Gate::Failed(_, failure) if failure.is_slow_rerun() && !self.records[&id].is_pending() => {}
            Gate::Failed(record, failure) => self.fail(id, self.failure_of_input(task, record, failure)),
        }
    }

    /// A task that waits on a node for a slot may not have looked for its inputs yet. An actor's call needs no slot.
    fn reclaim_if_hopeless(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        let Some(table) = task.table().filter(|_| task.template.kind != Kind::Method) else { return };
        let is_hopeless = match self.tables.gate(table) {
            Gate::Open => self.input_beyond_cuts(id).is_some(),
            Gate::Closed => false,
            Gate::Failed(..) => true,
        };
        if is_hopeless {
            self.send_runs();
            for flight in self.flights.of(id.serial).to_vec() {
                self.tell_node(flight.node, OwnerToNode::Reclaim(flight.version(id)));
            }
        }
    }

    /// `None` if it needs a table to tell.
    fn gate(&self, task: &Task) -> Option<Gate<'_>> {
        task.table().map_or_else(|| self.gate_of_loose(&task.loose), |table| Some(self.tables.gate(table)))
    }

    /// Whether a queued task may be sent now. If not, it goes back to waiting.
    pub(crate) fn may_launch(&mut self, id: RecordId) -> bool {
        let Some(task) = self.task(id).filter(|task| task.stage == Stage::Queued) else { return false };
        if !task.loose.is_empty() {
            self.tabulate(id);
        }
        let open = self.task_mut(id).table().is_none_or(|table| matches!(self.tables.gate(table), Gate::Open));
        if !open {
            self.task_mut(id).stage = Stage::Waiting;
            self.tasks.to_review.push_back(id.serial);
        }
        open
    }

    pub(crate) fn input_count(&self, task: &Task) -> usize {
        task.table().map_or(task.loose.len(), |table| self.tables.records(table).len())
    }

    pub(crate) fn input(&self, task: &Task, position: usize) -> ObjectId {
        match task.needs.as_ref().and_then(|needs| needs.inputs.as_ref()) {
            Some((table, picks)) => self.tables.records(*table)[position].object(picks.at(position)),
            None => task.loose[position],
        }
    }

    pub(crate) fn inputs(&self, task: &Task) -> impl Iterator<Item = ObjectId> {
        (0..self.input_count(task)).map(|position| self.input(task, position))
    }

    /// A table knows only which record failed. A loss is to name the object of it that this task wanted.
    fn failure_of_input(&self, task: &Task, record: RecordId, failure: &Arc<Failure>) -> Arc<Failure> {
        match **failure {
            Failure::Lost { object, cause } if object.record == record => {
                lost(self.inputs(task).find(|input| input.record == record).expect("it is in the table"), cause)
            }
            _ => failure.clone(),
        }
    }
}
