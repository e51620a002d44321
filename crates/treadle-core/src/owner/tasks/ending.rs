//! The end of a task at its owner: what it lets go of, and whether it is remembered so that it can be run again.

use std::mem;
use std::sync::Arc;

use super::task::Stage;
use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::protocol::failure::Failure;
use crate::protocol::ids::RecordId;
use crate::protocol::task::{Kind, Returns};

/// Beyond this, finished tasks are forgotten, and their results rely on their copies alone.
const LINEAGE_BYTES: usize = 256 << 20;

impl Owner {
    pub(crate) fn fail(&mut self, id: RecordId, failure: Arc<Failure>) {
        if self.actors.is_alive(id) {
            return self.on_constructor_failed(id, &failure);
        }
        if self.records[&id].is_pending() {
            self.resolve(id, State::Failed(failure));
        } else {
            // A rerun that fails changes nothing that was recorded. It only ends the hope of making the object again.
            self.recovery.examine_soon(id);
        }
        self.conclude(id, false);
    }

    /// Ends a task whose record has its outcome. It is remembered if `repeatable`, and a rerun could ever be wanted.
    pub(crate) fn conclude(&mut self, id: RecordId, repeatable: bool) {
        self.abandon_attempts(id);
        self.deactivate(id);
        // A small value is kept for reruns in its task's place, unless it has refs inside.
        let record = &self.records[&id];
        let stored = !matches!(record.state, State::Value(_) | State::Pieces(_)) || record.has_refs_inside();
        let task = self.task_mut(id);
        let template = &task.template;
        let allowed = template.kind == Kind::Function && template.returns != Returns::Stream && template.retries > 0;
        let is_stream = template.returns == Returns::Stream;
        task.cancelled = false;
        if !(repeatable && stored && allowed && self.tasks.lineage_bytes + self.input_lists.bytes < LINEAGE_BYTES) {
            self.forget_task(id);
        }
        if is_stream {
            self.end_stream(id);
        }
    }

    /// Lets go of all that the task needed. Its attempts must have been landed or abandoned.
    fn deactivate(&mut self, id: RecordId) {
        self.release_needs(id);
        self.forget_parking(id);
        self.set_blocked_by(id, None);
        let task = self.task_mut(id);
        task.stage = Stage::Lineage;
        let (weight, actor) = (task.weight(), task.target.actor());
        self.tasks.active -= 1;
        self.tasks.backlog_bytes -= weight;
        self.tasks.lineage_bytes += weight;
        actor.into_iter().for_each(|actor| self.end_call(actor, id.serial));
        if self.records[&id].refs.is_empty() {
            self.lifetimes.unsettle(id);
        }
        self.wake_submitters_if_room();
    }

    fn release_needs(&mut self, id: RecordId) {
        let loose = mem::take(&mut self.task_mut(id).loose);
        self.tasks.backlog_bytes -= size_of_val(&loose[..]);
        self.let_go_of_loose(&loose);
        if let Some(needs) = self.task_mut(id).needs.clone() {
            self.tasks.put_bytes -= needs.put_bytes;
            self.let_go(&needs.nested);
            needs.input_list().into_iter().for_each(|input_list| self.stop_using_input_list(input_list));
        }
    }

    /// For a constructor that will not run again.
    pub(crate) fn shed_arguments(&mut self, id: RecordId) {
        self.release_needs(id);
        let task = self.task_mut(id);
        let (before, input_list) = (task.weight(), task.input_list());
        (task.arguments, task.needs) = Default::default();
        let after = task.weight();
        self.tasks.backlog_bytes -= before - after;
        input_list.into_iter().for_each(|input_list| self.forget_input_list(input_list));
    }

    pub(crate) fn forget_task(&mut self, id: RecordId) {
        if let Some(task) = self.records[&id].task.take() {
            debug_assert!(!task.is_active());
            self.tasks.lineage_bytes -= task.weight();
            task.input_list().into_iter().for_each(|input_list| self.forget_input_list(input_list));
        }
    }
}
