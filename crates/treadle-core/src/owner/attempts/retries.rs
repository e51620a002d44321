//! After an attempt that gave no result: whether the task is tried again, and which node it keeps away from.

use std::sync::Arc;
use std::time::Duration;

use crate::owner::tasks::task::{Stage, Task};
use crate::owner::{Owner, Target};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::message::ReadMiss;
use crate::protocol::task::Kind;
use crate::protocol::timing::{AVOID_AFTER_MISS_FOR, AVOID_UNFIT_NODE_FOR};

impl Owner {
    pub(super) fn retry_or_fail(&mut self, id: RecordId, failure: Failure, retryable: bool) {
        let has_backup = self.flights.has_any(id.serial) || self.task_mut(id).stage != Stage::Placed;
        let task = self.task_mut(id);
        if retryable && (task.take_retry() || (has_backup && !task.cancelled)) {
            self.try_again(id);
        } else if task.cancelled && !matches!(failure, Failure::Raised(_)) {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
        } else {
            self.fail(id, Arc::new(failure));
        }
    }

    /// It has ended in time before, so a slow machine is likelier than a hang, and must not cost the object.
    pub(super) fn rerun_with_more_time(&mut self, id: RecordId, limit: Duration) {
        Arc::make_mut(&mut self.task_mut(id).template).timeout = Some(limit.saturating_mul(2));
        self.try_again(id);
    }

    /// Queues a task whose attempt has landed with no outcome, unless another that we trust is out or queued.
    pub(crate) fn try_again(&mut self, id: RecordId) {
        let trusted = self.flights.of(id.serial).iter().any(|flight| !flight.backed_up);
        let task = self.task_mut(id);
        if task.stage == Stage::Placed && !trusted {
            task.stage = Stage::Waiting;
            if let Target::Actor(actor) = task.target {
                self.callers.requeue(actor, id.serial);
            }
        }
        self.review(id);
    }

    pub(super) fn on_input_missing(&mut self, id: RecordId, node: NodeId, miss: ReadMiss) {
        let ReadMiss { object, sought_for, cut_off, .. } = miss;
        if cut_off {
            self.note_cut(node, miss);
            self.try_detour(id, node, miss);
        }
        let is_overdue = self.recovery.availability.task_missed(self.now, id.serial, object.record, sought_for);
        let task = self.task_mut(id);
        let (actor, input_list) = (task.target.actor(), task.input_list().expect("it missed an input"));
        if self.is_gone(object) {
            return self.fail(id, lost(object, Loss::Freed));
        }
        // A call cannot go to another node, so it pauses instead. An overdue task is not to keep others off the node.
        if is_overdue || actor.is_some() {
            self.park(id, None, is_overdue.then(|| lost(object, Loss::Unreachable)));
        }
        self.doubt(object);
        if !is_overdue && (!self.owns(object.record) || !self.recovery.is_troubled(object.record)) {
            self.shun(id, node, AVOID_AFTER_MISS_FOR);
        }
        self.input_lists.reconsider(input_list);
        self.try_again(id);
    }

    /// Keeps such tasks off a node for a while, if another can take them. Returns whether one can.
    pub(crate) fn prefer_other_nodes(&mut self, id: RecordId, than: NodeId) -> bool {
        let may_move =
            |task: &Task| task.template.kind != Kind::Method && self.shapes.has_other_seat(&task.template, than);
        let has_choice = self.task(id).is_some_and(may_move);
        if has_choice {
            self.shun(id, than, AVOID_UNFIT_NODE_FOR);
        }
        has_choice
    }

    fn shun(&mut self, id: RecordId, node: NodeId, duration: Duration) {
        let (template, until) = (self.task_mut(id).template.clone(), self.now + duration);
        self.shapes.update_seat(&template, node, |seat| seat.shunned_until = seat.shunned_until.max(Some(until)));
    }
}
