//! Whether a task that has not started may go on, given what has become of its inputs.

use std::sync::Arc;

use super::gates::Gate;
use super::task::{Stage, Task};
use crate::owner::Owner;
use crate::owner::waiting::readiness::Readability;
use crate::protocol::failure::{Failure, lost};
use crate::protocol::ids::{ObjectId, RecordId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::Kind;

impl Owner {
    pub(crate) fn review_one_task(&mut self) -> bool {
        self.tasks.to_review.pop_front().map(|serial| self.review(self.own_record(serial))).is_some()
    }

    /// Moves a task on if its inputs allow, blocks it if they are out of reach, or fails it if they are gone for good.
    pub(crate) fn review(&mut self, id: RecordId) {
        let Some(task) = self.task(id) else { return };
        match task.stage {
            Stage::Waiting => {}
            Stage::Queued if !self.flights.has_any(id.serial) => {}
            Stage::Placed => return self.review_placed(id),
            _ => return,
        }
        let Some(gate) = self.gate(task) else {
            self.tabulate(id);
            return self.review(id);
        };
        let parking = self.parked.get(id.serial);
        let lost_piece = self.lost_piece_among_inputs(task);
        let (may_start, loss) = match gate {
            _ if task.cancelled => return self.fail(id, Arc::new(Failure::Cancelled { task: id })),
            Gate::Failed(record, failure) => return self.fail(id, self.failure_of_input(task, record, failure)),
            _ if lost_piece.as_ref().is_some_and(|loss| !loss.is_transient()) => {
                return self.fail(id, lost_piece.expect("it was just seen"));
            }
            _ if lost_piece.is_some() => (false, lost_piece),
            Gate::Blocked(record, loss) => (false, Some(self.failure_of_input(task, record, loss))),
            _ if parking.is_some() => (false, parking.and_then(|parking| parking.loss.clone())),
            Gate::Closed => (false, None),
            Gate::Open => match self.input_beyond_cuts(id) {
                Some(input) => (false, self.confirm_beyond_cuts(input)),
                None => (true, None),
            },
        };
        let task = self.task_mut(id);
        if !may_start {
            task.stage = Stage::Waiting;
        } else if task.stage != Stage::Queued {
            self.enqueue(id);
        }
        // Any attempt that is still out has fallen silent, so it is no reason to keep waiters in the dark.
        self.set_blocked_by(id, loss.or_else(|| self.loss_of_target(id)));
    }

    /// A gate is for whole records. This is the loss of an input whose record is only partly lost, a final one first.
    fn lost_piece_among_inputs(&self, task: &Task) -> Option<Arc<Failure>> {
        let inputs = self.recovery.has_partial_losses().then(|| self.inputs(task))?;
        let losses = inputs.flat_map(|input| self.lost_parts(input.span())).map(|(_, loss)| loss);
        losses.min_by_key(|loss| loss.is_transient())
    }

    /// For a call, the transient loss of its actor, or of an earlier call that it must not pass.
    fn loss_of_target(&self, id: RecordId) -> Option<Arc<Failure>> {
        let task = self.task(id)?;
        let loss = self.callers.loss_for(task.target.actor()?, id.serial, task.stage == Stage::Queued)?;
        // The same fault may have struck an input of its own, and its table may not have been told yet.
        let own_loss = |input| match self.readability_as_input(input) {
            Readability::Failed(loss) if loss.is_transient() && task.stage == Stage::Queued => Some(loss),
            _ => None,
        };
        self.inputs(task).find_map(own_loss).or(Some(loss))
    }

    /// A call stays with its actor, and is blocked while that is out of reach. Any other task is taken back if it cannot
    /// get its inputs, since it may be waiting for a slot on its node and not have looked for them yet.
    fn review_placed(&mut self, id: RecordId) {
        let task = self.task_mut(id);
        if task.template.kind == Kind::Method {
            return match (task.cancelled, self.loss_of_target(id)) {
                (true, Some(_)) => self.fail(id, Arc::new(Failure::Cancelled { task: id })),
                (_, loss) => self.set_blocked_by(id, loss),
            };
        }
        let Some(input_list) = task.input_list() else { return };
        let is_hopeless = match self.input_lists.gate(input_list) {
            _ if self.task(id).and_then(|task| self.lost_piece_among_inputs(task)).is_some() => true,
            Gate::Open => self.input_beyond_cuts(id).is_some(),
            Gate::Closed => false,
            Gate::Blocked(..) | Gate::Failed(..) => true,
        };
        if is_hopeless {
            self.send_runs();
            for flight in self.flights.of(id.serial).to_vec() {
                self.tell_node(flight.node, OwnerToNode::RecallAttempt(flight.attempt_id(id)));
            }
        }
    }

    /// `None` if it needs a table to tell.
    fn gate(&self, task: &Task) -> Option<Gate<'_>> {
        task.input_list()
            .map_or_else(|| self.gate_of_loose(&task.loose), |input_list| Some(self.input_lists.gate(input_list)))
    }

    /// Whether a queued task may be sent now. If not, it goes back to waiting.
    pub(crate) fn may_launch(&mut self, id: RecordId) -> bool {
        let Some(task) = self.task(id).filter(|task| task.stage == Stage::Queued) else { return false };
        if !task.loose.is_empty() {
            self.tabulate(id);
        }
        let open = self
            .task_mut(id)
            .input_list()
            .is_none_or(|input_list| matches!(self.input_lists.gate(input_list), Gate::Open));
        if !open {
            self.task_mut(id).stage = Stage::Waiting;
            self.tasks.to_review.push_back(id.serial);
        }
        open
    }

    pub(crate) fn input_count(&self, task: &Task) -> usize {
        task.input_list().map_or(task.loose.len(), |input_list| self.input_lists.records(input_list).len())
    }

    pub(crate) fn input(&self, task: &Task, position: usize) -> ObjectId {
        match task.needs.as_ref().and_then(|needs| needs.inputs.as_ref()) {
            Some((input_list, input_indices)) => {
                self.input_lists.records(*input_list)[position].object(input_indices.at(position))
            }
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
