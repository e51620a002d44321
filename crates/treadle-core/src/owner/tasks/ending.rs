//! The end of a task: cancellation, failure, what the task releases, and whether it is kept so that it can be run again.

use std::sync::Arc;

use super::retries::release_source;
use super::state::held::Hold;
use super::state::table::{Task, TaskState};
use super::untying::tied_nodes;
use super::{TaskEvent, Tasks};
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::{Placement, is_tied_to_expired_node};
use crate::owner::session::Context;
use crate::owner::types::CannotForce;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, RecordId};
use crate::protocol::message::{Caveats, ChildPolicy, EndingNews, OwnerToNode, OwnerToOwner};
use crate::protocol::task::Kind;

impl Tasks {
    /// A task that has not been sent ends at once. A task that has been sent ends as its node reports, and is not retried.
    /// Another process's task is cancelled by its owner. An unwanted rerun is stopped even if its task has finished.
    pub fn cancel(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        record: RecordId,
        force: bool,
        children: ChildPolicy,
    ) -> Result<(), CannotForce> {
        let id = record.task();
        if !objects.owns(id) {
            ctx.send_to_owner(id.owner, OwnerToOwner::Cancel { record: id, force, children });
            return Ok(());
        }
        for &(node, attempt_id) in self.unwanted_reruns.of(id) {
            ctx.send_to_node(node, OwnerToNode::Cancel { attempt_id, force, children });
        }
        let Some(task) = self.table.get(id).filter(|_| objects[id].is_pending()) else { return Ok(()) };
        if force && task.template.kind == Kind::Method {
            return Err(CannotForce);
        }
        self.table[id].is_cancelled = true;
        if children == ChildPolicy::Cancelled {
            self.former_workers.cancel_children(ctx, id, force);
        }
        for attempt in self.in_flight.of(id.serial) {
            ctx.send_to_node(attempt.node, OwnerToNode::Cancel { attempt_id: attempt.attempt_id(id), force, children });
        }
        if force {
            self.excuse_hooks_of_killed_attempts(ctx, id);
        }
        if self.in_flight.has_any(id.serial) {
            // A speculative attempt that is queued must not be sent.
            if self.table[id].state() == TaskState::Queued {
                self.table[id].set_state(TaskState::Placed);
            }
            self.advance(ctx, objects, placement, id)
        } else {
            self.fail_as_cancelled(ctx, objects, placement, id)
        }
        Ok(())
    }

    /// The actors that a killed attempt has made die with it, as in a crash.
    pub fn excuse_hooks_of_killed_attempts(&self, ctx: &mut Context, id: RecordId) {
        if self.in_flight.has_any(id.serial) {
            let news = EndingNews::ReplacedBy(AttemptId { record: id, attempt: Attempt(u32::MAX) });
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(news));
        }
    }

    pub fn on_running_on(&mut self, id: RecordId) {
        if self.table.get(id).is_some() {
            self.table[id].runs_on = true;
        }
    }

    pub fn runs_on(&self, id: RecordId) -> bool {
        self.table.get(id).is_some_and(|task| task.runs_on)
    }

    pub(super) fn fail_as_cancelled(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        self.fail(ctx, objects, placement, id, Arc::new(Failure::Cancelled { task: id }));
    }

    pub(super) fn fail(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        failure: Arc<Failure>,
    ) {
        if self.table[id].template.kind == Kind::Actor {
            return self.events.push_back(TaskEvent::ConstructorFailed(id, failure));
        }
        // The items that a generator has yielded stay saved, however it ends.
        let Task { template, is_cancelled, .. } = &self.table[id];
        let is_repeatable = match template.replaces {
            // A replacement is cancelled only when nothing more is wanted of it.
            Some(_) => *is_cancelled,
            None => objects[id].is_pending() && self.has_repeatable_items(id),
        };
        let is_outcome = objects[id].is_pending();
        if is_outcome {
            self.resolve(ctx, objects, id, RecordState::Failed(failure));
        } else {
            // A rerun that fails does not change the outcome. It only ends the hope of computing the object again.
            objects.examine_soon(id);
        }
        self.finish(ctx, objects, placement, id, is_repeatable);
        if is_outcome {
            self.losers.forget(id);
        }
    }

    /// Returns what the refusal means for the reruns of the task that this process is running.
    pub fn fail_one_unschedulable_task(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
    ) -> Option<Caveats> {
        let (serial, failure) = placement.next_unschedulable()?;
        let id = ctx.own_record(serial);
        let nodes = tied_nodes(&self.table.get(id).filter(|task| task.state() == TaskState::Queued)?.template);
        if self.will_be_untied(ctx, placement, id) {
            self.enqueue(ctx, objects, placement, id);
            return None;
        }
        self.fail_to_start(ctx, objects, placement, id, failure);
        // A rerun is refused all its subtasks for these nodes, even those that this run has had done there.
        Some(Caveats { refused_nodes: nodes?.into_iter().collect(), may_not_repeat: true, ..Caveats::default() })
    }

    /// Finishes the constructor of an actor that has died, if that constructor was ever submitted. The actor's record is
    /// given the failure as its outcome, unless it has an outcome already.
    pub fn end_constructor(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        failure: Arc<Failure>,
    ) {
        self.lineage.has_actor_ended = true;
        if self.table.get(id).is_none() {
            if objects[id].is_pending() {
                objects.resolve(ctx, id, RecordState::Failed(failure));
            }
            return;
        }
        if objects[id].is_pending() {
            self.resolve(ctx, objects, id, RecordState::Failed(failure));
        }
        self.finish(ctx, objects, placement, id, false);
    }

    /// Records the outcome of a task whose record is pending.
    pub(super) fn resolve(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId, state: RecordState) {
        let function = &self.table[id].template.name;
        match &state {
            RecordState::Failed(failure) => self.counter.on_failed(function, failure),
            _ => self.counter.on_succeeded(function),
        }
        self.set_blocked_by(ctx, objects, id, None);
        objects.resolve(ctx, id, state);
    }

    /// Finishes a task whose record has its outcome. The task is kept as lineage if it `is_repeatable`, and if a rerun could
    /// ever be wanted.
    pub(super) fn finish(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        is_repeatable: bool,
    ) {
        if self.table[id].is_generator_cut_short() {
            self.let_rerun_run_out(ctx, objects, placement, id);
        }
        while let Some(attempt_id) = self.in_flight.oldest_of(id) {
            self.abandon(ctx, objects, placement, attempt_id);
        }
        placement.on_finished(ctx, id.serial, &self.table[id].template);
        self.stop_counting_for_room(objects, id);
        if let Some(locations) = objects[id].locations() {
            self.table[id].result_kib = locations.bytes.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX);
        }
        self.note_progress_of_reruns(ctx, placement, id);
        self.end_turn_to_rerun(id);
        self.former_workers.forget(id);
        self.predecessors.forget(id);
        self.early_readers.forget(id.serial);
        if self.has_tied_reruns() {
            self.tied_reruns.remove(&id.serial);
        }
        self.forget_leftovers(ctx, id);
        if let Some(rerun) = self.table[id].template.serves_rerun {
            self.remove_leftover(ctx, id, rerun);
        }
        self.set_blocked_by(ctx, objects, id, None);
        let (template, record) = (&self.table[id].template, &objects[id]);
        let is_stream = template.returns.yields_items();
        let may_rerun = template.may_be_rerun() && template.replaces.is_none();
        // A small value is kept for other tasks' reruns in place of its own task. A worker may yet store it for an heir.
        let is_stored = if is_stream { self.has_repeatable_items(id) } else { !record.is_in_memory() };
        let may_be_stored = !is_stream && !ctx.is_driver() && !record.always_travels_inline();
        let is_kept = is_repeatable && may_rerun && (is_stored || may_be_stored);
        let is_cut_short = matches!(record.state(), RecordState::Failed(it) if !matches!(**it, Failure::Raised(_)));
        if is_kept && is_stored {
            self.add_to_chain(ctx, objects, placement, id);
        }
        if is_kept {
            self.add_to_lineage(ctx, objects, id, is_stored);
        }
        self.table.finish(id, is_cut_short).iter().for_each(|input| objects.unpin(input.record));
        if is_stream {
            self.bequeath_result(objects, id);
        }
        let task = &self.table[id];
        objects.stop_keeping_alive(ctx, task.nested_refs());
        if let Some(list) = task.input_list() {
            if objects[id].locations().is_some() {
                self.input_lists.on_result_stored(list, task.template.second_copy);
            }
            self.input_lists.remove_user(ctx, objects, list);
        }
        release_source(ctx, objects, self.parked.forget(id.serial));
        if let Some(actor) = task.target.actor() {
            self.calls.on_call_finished(ctx, objects, actor, id.serial);
        }
        if !objects[id].has_refs() {
            objects.mark_for_gc(id);
        }
        if let Some(replaced) = task.template.replaces {
            self.on_replacement_finished(ctx, objects, replaced.record, is_repeatable);
        }
        if !is_kept {
            self.forget(ctx, objects, id);
        }
        if is_stream {
            self.end_stream(ctx, objects, id);
        }
        self.wake_submitters_if_room(ctx);
    }

    /// Nobody refers to an unfinished task's result any more. A task runs once whether or not its result is wanted, unless
    /// it has been blocked for too long. It runs again only for somebody's sake.
    pub fn on_result_unreferenced(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        if !objects[id].is_pending() {
            if !self.has_repeatable_items(id) {
                self.let_rerun_run_out(ctx, objects, placement, id);
                self.finish(ctx, objects, placement, id, true);
            }
        } else if objects.has_been_blocked_too_long(ctx.now(), id)
            || self.parked.has_expired(ctx.now(), id.serial)
            || self.table.get(id).is_some_and(|task| is_tied_to_expired_node(ctx, &task.template.strategy))
        {
            self.fail_as_cancelled(ctx, objects, placement, id);
        }
    }

    /// A record can be read again, so a rerun that no node has been given must not repeat the task's effects.
    pub fn withdraw_unsent_rerun(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        let is_plain = |task: &Task| task.template.kind == Kind::Function && !task.template.returns.yields_items();
        if self.table.get(id).is_some_and(|task| task.is_unfinished() && is_plain(task))
            && !self.in_flight.has_any(id.serial)
            && !objects[id].is_pending()
            && !objects[id].lacks_needed_pieces()
        {
            self.finish(ctx, objects, placement, id, true);
        }
    }

    /// Drops a finished task or a stream's item from the lineage, if it is there.
    pub fn forget(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        if id.owner != ctx.id() {
            return self.forget_inherited(ctx, objects, id);
        }
        if id.item > 0 {
            return self.forget_item(objects, id);
        }
        self.remove_from_lineage(ctx, objects, id);
        let Some(task) = self.table.remove(id) else { return };
        self.forget_items_after(objects, id, 0);
        self.bequeathed.forget(id);
        self.held.remove(self.bequeathed.release_refs_later(id), Hold::Refs);
        debug_assert!(!task.is_unfinished());
        objects.set_has_task(id, false);
        if let Some(list) = task.input_list() {
            self.input_lists.release(ctx, objects, list);
        }
    }
}
