//! Whether a task that has not started may start, given what has become of its inputs.

use std::mem;
use std::sync::Arc;

use super::Tasks;
use super::state::input_lists::{InputState, Inputs};
use super::state::table::{Task, TaskState};
use crate::owner::objects::{Objects, Readability, Recheck, Record, RecordScan, Watcher};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{InputListId, ObjectId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{InputIndices, OwnerToNode};

pub(super) fn watch_inline_input(ctx: &Context, objects: &mut Objects, task: RecordId, input: RecordId) {
    if matches!(objects.readability_as_input(ctx, input.object(0)), Readability::Pending) {
        objects.watch(ctx, input, Watcher::Task(task.serial));
    }
}

impl Tasks {
    /// Queues a task if its inputs are ready, blocks it if they are out of reach, or fails it if they are gone for good.
    /// It is always safe to call this.
    pub(super) fn advance(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        let Some(task) = self.table.get(id) else { return };
        match task.state() {
            TaskState::Waiting => {}
            TaskState::Queued if !self.in_flight.has_any(id.serial) => {}
            TaskState::Placed => return self.advance_placed(ctx, objects, placement, id),
            _ => return,
        }
        let Some(state) = self.input_state(ctx, objects, task) else {
            self.replace_inline_inputs_with_list(ctx, objects, id);
            return self.advance(ctx, objects, placement, id);
        };
        let (may_start, loss) = match (state, self.lost_piece_among_inputs(objects, task)) {
            _ if task.is_cancelled => return self.fail_as_cancelled(ctx, objects, placement, id),
            (InputState::Failed(record, failure), _) => {
                return self.fail_to_start(ctx, objects, placement, id, self.failure_of_input(task, record, failure));
            }
            (_, Some(loss)) if !loss.is_transient() => return self.fail_to_start(ctx, objects, placement, id, loss),
            (_, Some(loss)) => (false, Some(loss)),
            (InputState::Blocked(record, loss), _) => (false, Some(self.failure_of_input(task, record, loss))),
            (state, None) => match (self.parked.get(id.serial), state) {
                (Some(parking), _) => (false, parking.loss.clone()),
                (None, _) if task.is_held => (false, None),
                (None, InputState::Ready) if self.sought_input(objects, task).is_some() => (false, None),
                (None, InputState::Ready) => match self.input_beyond_partition(ctx, objects, placement, id) {
                    Some(input) => (false, self.confirm_beyond_partition(ctx, objects, input)),
                    None => self.loss_of_group(task).map_or((true, None), |loss| (false, Some(loss))),
                },
                (None, _) => (false, None),
            },
        };
        let task = &self.table[id];
        let (was_queued, actor) = (task.state() == TaskState::Queued, task.target.actor());
        // This looks at every input, and a task that waits is advanced whenever any loss changes.
        if may_start
            && !was_queued
            && let Some(input) = self.freed_input(objects, task)
        {
            return self.fail_to_start(ctx, objects, placement, id, lost(input, Loss::Freed));
        }
        let task = &mut self.table[id];
        task.set_state(if may_start { TaskState::Queued } else { TaskState::Waiting });
        if !was_queued {
            task.ready_at = ctx.real_now();
        }
        if let Some(list) = task.input_list().filter(|_| may_start && !was_queued) {
            self.input_lists.renew_if_doubted(list);
        }
        match actor {
            _ if was_queued || !may_start => {}
            Some(actor) => self.calls.on_inputs_ready(actor, id.serial),
            None => self.enqueue(ctx, objects, placement, id),
        }
        // Any attempt that is still in flight has fallen silent, so it is no reason to keep the loss from the waiters.
        let loss = loss.or_else(|| self.loss_of_actor(ctx, objects, actor?, id));
        self.set_blocked_by(ctx, objects, id, loss.as_ref());
    }

    /// A call is blocked while its actor is out of reach, and a generator while its source is. Any task is recalled if it
    /// cannot get its inputs, because it may be waiting for its turn on its node and not have looked for them yet.
    fn advance_placed(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, id: RecordId) {
        let loss = match self.table[id].target.actor() {
            Some(actor) => self.loss_of_actor(ctx, objects, actor, id),
            None => self.loss_of_source(id).or_else(|| self.loss_behind_silent_nodes(ctx, objects, id)),
        };
        let cannot_get_inputs = self.cannot_get_inputs(ctx, objects, placement, id);
        let loss = match cannot_get_inputs.then(|| self.loss_of_unread_input(ctx, objects, id)).flatten() {
            Some(loss) if !loss.is_transient() => return self.fail(ctx, objects, placement, id, loss),
            of_input => loss.or(of_input),
        };
        if loss.is_some() && self.table[id].is_cancelled {
            return self.fail_as_cancelled(ctx, objects, placement, id);
        }
        self.set_blocked_by(ctx, objects, id, loss.as_ref());
        for attempt in self.in_flight.of(id.serial).iter().filter(|_| cannot_get_inputs) {
            ctx.send_to_node(attempt.node, OwnerToNode::RecallAttempt(attempt.attempt_id(id)));
        }
    }

    fn cannot_get_inputs(&self, ctx: &Context, objects: &Objects, placement: &Placement, id: RecordId) -> bool {
        let task = &self.table[id];
        task.input_list().is_some_and(|list| match self.input_lists.state(list) {
            _ if self.lost_piece_among_inputs(objects, task).is_some() => true,
            InputState::Ready => self.input_beyond_partition(ctx, objects, placement, id).is_some(),
            InputState::Pending => false,
            InputState::Blocked(..) | InputState::Failed(..) => true,
        })
    }

    /// The transient loss of an input, if the task cannot be recalled. Its waiters must not wait for its node to be given up
    /// on, since their deadline runs from the earlier fault.
    fn loss_behind_silent_nodes(&mut self, ctx: &Context, objects: &Objects, id: RecordId) -> Option<Arc<Failure>> {
        let task = &self.table[id];
        let is_silent = self.in_flight.of(id.serial).iter().all(|attempt| ctx.health(attempt.node) != Health::Healthy);
        let list =
            task.input_list().filter(|_| is_silent && self.in_flight.has_any(id.serial) && !task.is_cancelled)?;
        let loss = match self.input_lists.state(list) {
            InputState::Blocked(record, loss) => self.failure_of_input(task, record, loss),
            _ => self.lost_piece_among_inputs(objects, task).filter(|loss| loss.is_transient())?,
        };
        self.blocked_on_silent_nodes.insert(id.serial);
        Some(loss)
    }

    /// Returns `None` if the task's inputs are inline, and one of them is unavailable or has failed.
    fn input_state(&self, ctx: &Context, objects: &Objects, task: &Task) -> Option<InputState<'_>> {
        if let Some(list) = task.input_list() {
            return Some(self.input_lists.state(list));
        }
        let add_input = |state, &input| match objects.readability_as_input(ctx, input) {
            Readability::Readable => Some(state),
            Readability::Pending => Some(InputState::Pending),
            Readability::BeingLocated | Readability::Failed(_) => None,
        };
        task.inline_inputs().iter().try_fold(InputState::Ready, add_input)
    }

    /// Replaces a task's inline inputs with an input list, and brings that list up to date.
    pub(super) fn replace_inline_inputs_with_list(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let (list, indices) = self.input_lists.intern(ctx, objects, self.table[id].inline_inputs());
        let inline_inputs = self.table.set_input_list(id, (list, indices));
        self.input_lists.add_task(ctx, objects, &self.table, list, id.serial);
        inline_inputs.iter().for_each(|input| objects.unpin(input.record));
        self.input_lists.examine(ctx, objects, list, &mut self.to_advance);
    }

    /// The loss of an input whose record is only partly lost, which an input list cannot see. A final loss comes first.
    fn lost_piece_among_inputs(&self, objects: &Objects, task: &Task) -> Option<Arc<Failure>> {
        let unavailable = objects.unavailable();
        let inputs = unavailable.has_partial_losses().then(|| self.input_lists.inputs_of(task))?;
        // Every reader of a shuffle is asked whenever a loss changes, so few of them may look at all their inputs.
        if matches!(inputs, Inputs::Listed(_, &InputIndices::Same(index)) if !unavailable.has_lost_index(index)) {
            return None;
        }
        let inputs = self.input_lists.unavailable_inputs(objects, task);
        let mut losses = inputs.flat_map(|input| objects.lost_parts(input.span())).map(|(_, loss)| loss);
        if unavailable.has_final_partial_losses() {
            losses.min_by_key(|loss| loss.is_transient())
        } else {
            losses.next()
        }
    }

    /// An input that is being located while the rest of its record can be read, which an input list cannot see either.
    pub fn sought_input(&self, objects: &Objects, task: &Task) -> Option<ObjectId> {
        let unavailable = objects.unavailable();
        match unavailable.seeks_any_piece().then(|| self.input_lists.inputs_of(task))? {
            Inputs::Listed(_, &InputIndices::Same(index)) if !unavailable.seeks_index(index) => None,
            _ => self.input_lists.unavailable_inputs(objects, task).find(|&input| unavailable.is_sought(input)),
        }
    }

    /// An input of a rerun that has been freed and cannot be computed again. Such a rerun must not be sent, because a node
    /// may still have the input's bytes, while the objects that the refs inside those bytes name have been freed.
    fn freed_input(&self, objects: &Objects, task: &Task) -> Option<ObjectId> {
        let mut inputs = (task.attempts > 0).then(|| self.inputs(task))?;
        inputs.find(|&input| objects.is_piece_freed(input))
    }

    /// An input list knows only which record failed, but a loss must name the object of that record which this task wanted.
    fn failure_of_input(&self, task: &Task, record: RecordId, failure: &Arc<Failure>) -> Arc<Failure> {
        match **failure {
            Failure::Lost { object, cause } if object.record == record => {
                let input = match self.input_lists.inputs_of(task) {
                    Inputs::Listed(_, &InputIndices::Same(index)) => record.object(index),
                    inputs => inputs.iter().find(|input| input.record == record).expect("the record is an input"),
                };
                lost(input, cause)
            }
            _ => failure.clone(),
        }
    }

    /// The transient loss of a call's actor, or of an earlier call that this call must not pass.
    fn loss_of_actor(&self, ctx: &Context, objects: &Objects, actor: RecordId, id: RecordId) -> Option<Arc<Failure>> {
        let task = &self.table[id];
        let is_queued = task.state() == TaskState::Queued;
        let loss = self.calls.loss_for(actor, id.serial, is_queued)?;
        // The same fault may have struck one of the call's own inputs, and the input list may not have been told yet.
        let own_loss = |input| match objects.readability_as_input(ctx, input) {
            Readability::Failed(loss) if loss.is_transient() && is_queued => Some(loss),
            _ => None,
        };
        self.inputs(task).find_map(own_loss).or(Some(loss))
    }

    /// Sets the transient loss that blocks a task, and with it the items that the caller of a generator waits for.
    #[inline]
    pub(super) fn set_blocked_by(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        id: RecordId,
        loss: Option<&Arc<Failure>>,
    ) {
        if !objects.set_blocked_by(ctx, id, loss) {
            return;
        }
        if let Some(actor) = self.table[id].target.actor() {
            self.calls.mark_dirty(actor);
        }
        for item in self.streams.get(id.serial).into_iter().flat_map(|stream| stream.awaited_items(id)) {
            if objects.get(item).is_some_and(Record::is_pending) {
                objects.set_blocked_by(ctx, item, loss);
            }
        }
    }
}

/// These methods find the tasks that must be advanced, because one of their inputs has changed.
impl Tasks {
    pub fn has_inline_inputs(&self, id: RecordId) -> bool {
        self.table.get(id).is_some_and(|task| !task.inline_inputs().is_empty())
    }

    pub fn on_inline_input_changed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        input: RecordId,
    ) {
        if self.has_inline_inputs(id) {
            // The input may be pending again, if its owner was given up on and has come back since.
            watch_inline_input(ctx, objects, id, input);
            self.advance(ctx, objects, placement, id);
        }
    }

    pub fn on_listed_input_changed(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        list: InputListId,
        input: RecordId,
    ) {
        self.input_lists.on_record_changed(ctx, objects, list, input, &mut self.to_advance);
    }

    pub fn examine_one_input_list(&mut self, ctx: &Context, objects: &mut Objects) {
        if let Some(list) = self.input_lists.next_to_examine() {
            self.input_lists.examine(ctx, objects, list, &mut self.to_advance);
        }
    }

    pub fn has_tasks_to_advance(&self) -> bool {
        !self.to_advance.is_empty()
    }

    pub fn advance_one(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        if let Some(serial) = self.to_advance.pop_front() {
            self.advance(ctx, objects, placement, ctx.own_record(serial));
        }
    }

    /// Has every unfinished task look at its inputs again, because an input that was readable may no longer be.
    pub fn recheck_inputs(&mut self, recheck: Recheck) {
        self.input_lists.restart_all_walks(recheck.partial_losses_changed);
        self.is_another_inline_scan_due |= self.table.totals().with_inline_inputs > 0;
        if recheck.partial_losses_changed {
            self.to_advance.extend(self.input_lists.all_tasks());
        }
    }

    pub fn is_scanning_inline_inputs(&self) -> bool {
        self.inline_scan.is_running() || self.is_another_inline_scan_due
    }

    pub fn scan_one_record_for_inline_inputs(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
    ) {
        if !self.inline_scan.is_running() && mem::take(&mut self.is_another_inline_scan_due) {
            self.inline_scan = RecordScan::over(objects.len());
        }
        if let Some(id) = objects.next_in_scan(&mut self.inline_scan).filter(|&id| self.has_inline_inputs(id)) {
            self.advance(ctx, objects, placement, id);
        }
    }
}
