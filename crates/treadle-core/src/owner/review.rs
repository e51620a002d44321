//! Whether a task that has not been sent may go on, given what has become of its inputs.

use std::sync::Arc;

use super::Owner;
use super::lifetime::lost;
use super::tables::{Gate, may_pass};
use super::task::{Stage, Task};
use crate::failure::Failure;
use crate::ids::{ObjectId, RecordId};

impl Owner {
    pub(super) fn review_one_task(&mut self) -> bool {
        self.tasks.to_review.pop_front().map(|serial| self.review(self.own_record(serial))).is_some()
    }

    /// Moves a task on if its inputs allow, or fails it if they never will.
    pub(super) fn review(&mut self, id: RecordId) {
        let Some(task) = self.task(id).filter(|task| matches!(task.stage, Stage::Waiting | Stage::Queued)) else {
            return;
        };
        if self.launches.has_attempts(id.serial) && task.stage == Stage::Queued {
            return;
        }
        match task.table().map_or(Gate::Open, |table| self.tables.gate(table)) {
            _ if task.cancelled => self.fail(id, Arc::new(Failure::Cancelled { task: id })),
            Gate::Open if task.stage == Stage::Waiting => self.enqueue(id),
            Gate::Open | Gate::Closed => {}
            Gate::Failed(_, failure) if may_pass(failure) && !self.records[&id].is_pending() => {}
            Gate::Failed(record, failure) => {
                let failure = match **failure {
                    Failure::Lost { object, cause } if object.record == record => {
                        lost(self.input_from(task, record), cause)
                    }
                    _ => failure.clone(),
                };
                self.fail(id, failure);
            }
        }
    }

    /// Whether a queued task may be sent now. If not, it goes back to waiting.
    pub(super) fn may_launch(&mut self, id: RecordId) -> bool {
        let Some(task) = self.task(id).filter(|task| task.stage == Stage::Queued) else { return false };
        let open = task.table().is_none_or(|table| matches!(self.tables.gate(table), Gate::Open));
        if !open {
            self.task_mut(id).stage = Stage::Waiting;
            self.tasks.to_review.push_back(id.serial);
        }
        open
    }

    fn input_from(&self, task: &Task, record: RecordId) -> ObjectId {
        let (table, picks) = task.needs.as_ref().and_then(|needs| needs.inputs.as_ref()).expect("it has an input");
        let position = self.tables.records(*table).iter().position(|&input| input == record);
        record.object(picks.at(position.expect("the record is in the table")))
    }
}
