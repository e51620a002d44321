//! The start of a task: backpressure, and what a task keeps alive when it is submitted or run again.

use std::time::Duration;

use super::advancing::watch_inline_input;
use super::state::permit::Permit;
use super::state::table::{Dependencies, Task, TaskState, Totals};
use super::{TaskEvent, Tasks};
use crate::owner::objects::Objects;
use crate::owner::placement::{Placement, quarantine, release_from_quarantine};
use crate::owner::session::Context;
use crate::owner::types::{Backpressure, Submission, Target};
use crate::protocol::ids::{NodeId, ObjectId, OperationId, RecordId, Span};
use crate::protocol::member::MemberState;
use crate::protocol::progress::Repeat;
use crate::protocol::task::Returns;

/// This is room for well over a million small tasks.
const MOST_BACKLOG_BYTES: usize = 768 << 20;
const MOST_INLINE_INPUTS: usize = 8;

/// These methods make callers wait while the backlog of unfinished tasks is full.
impl Tasks {
    /// Makes the permit admit at least one more task, if the backlog has room.
    pub fn renew(&mut self, ctx: &mut Context, permit: &mut Permit) -> Result<(), Backpressure> {
        if !self.has_room(ctx) {
            let operation = ctx.open_operation();
            self.blocked_submitters.push(operation);
            return Err(Backpressure(operation));
        }
        self.lineage.has_permit_since_cut = false;
        permit.refill(ctx);
        Ok(())
    }

    pub fn forget_operation(&mut self, operation: OperationId) {
        self.blocked_submitters.retain(|&blocked| blocked != operation);
    }

    fn has_room(&self, ctx: &Context) -> bool {
        let Totals { unfinished, backlog_bytes, put_bytes, .. } = *self.table.totals();
        let all_stores = || ctx.cluster().members().map(|member| member.store_bytes).sum();
        let puts_fit = put_bytes < MOST_BACKLOG_BYTES || (put_bytes as u64) < all_stores();
        let fits = backlog_bytes + self.input_lists.bytes() < MOST_BACKLOG_BYTES && puts_fit;
        (fits || unfinished == 0) && !self.is_cut_behind(ctx)
    }

    pub(super) fn wake_submitters_if_room(&mut self, ctx: &mut Context) {
        if !self.blocked_submitters.is_empty() && self.has_room(ctx) {
            self.blocked_submitters.drain(..).for_each(|operation| ctx.wake_and_close(operation));
        }
    }
}

impl Tasks {
    /// Starts the task that makes a pending record, which the caller has created. `depth` is the number of tasks that
    /// the new task is nested in.
    pub fn submit(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        submission: Submission,
        depth: u16,
    ) {
        let Submission { template, target, arguments, inputs, put_bytes, nested, call, .. } = submission;
        ctx.subscribe_to_membership();
        if template.suspect_parent.is_some() && self.unfinished_count() == 0 {
            self.suspect_children.clear();
        }
        self.counter.on_submitted(&template.name);
        if call.is_none() {
            placement.on_submitted(ctx, id.serial, &template);
        }
        let dependencies = if nested.is_empty() && put_bytes == 0 && self.may_keep_inputs_inline(id, &inputs) {
            (None, inputs.into())
        } else {
            let inputs = (!inputs.is_empty()).then(|| self.input_lists.intern(ctx, objects, &inputs));
            (Some(self.table.share(Dependencies { inputs, nested, put_bytes })), Box::default())
        };
        if template.returns == Returns::Stream && template.replaces.is_none() {
            self.streams.open(id.serial, target.actor().is_some());
        }
        if !template.second_copy {
            objects.set_wants_one_replica(id);
        }
        if let Target::Actor(actor) = target {
            self.calls.add_call(ctx, objects, actor, id.serial, &template);
        }
        self.tied.extend(super::ties::is_tied(&template).then_some(id));
        objects.set_has_task(id, true);
        if let Some(rerun) = template.serves_rerun.filter(|_| template.replaces.is_none()) {
            self.add_leftover(ctx, id, rerun);
        }
        let mut task = Task::new(template, target, arguments, depth, dependencies);
        task.is_held = call.is_some();
        self.table.insert(id, task);
        self.keep_dependencies_alive(ctx, objects, id);
        self.advance(ctx, objects, placement, id);
    }

    /// An input list costs more than a task does. So a task with a few inputs, which it does not share with the task before
    /// it, pins and watches them itself. It is given a list when it is about to be sent, or as soon as one of its inputs is
    /// unavailable or has failed, so only lists have to deal with failures.
    fn may_keep_inputs_inline(&self, id: RecordId, inputs: &[ObjectId]) -> bool {
        let is_same_as_previous = || {
            let previous =
                self.table.get(RecordId { serial: id.serial - 1, ..id }).map_or(&[][..], Task::inline_inputs);
            previous.iter().map(|input| input.record).eq(inputs.iter().map(|input| input.record))
        };
        let is_shared = || self.input_lists.latest_matching(inputs).is_some() || is_same_as_previous();
        inputs.is_empty() || (inputs.len() <= MOST_INLINE_INPUTS && !is_shared())
    }

    fn keep_dependencies_alive(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let task = &self.table[id];
        for input in task.inline_inputs() {
            objects.pin(input.record);
            watch_inline_input(ctx, objects, id, input.record);
        }
        objects.keep_alive(ctx, task.nested_refs());
        if let Some(list) = task.input_list() {
            self.input_lists.add_task(ctx, objects, &self.table, list, id.serial);
        }
    }

    pub fn on_store_full(&mut self, ctx: &Context) {
        self.input_lists.on_store_full(ctx.now());
    }

    pub fn release_read_inputs(&mut self, ctx: &Context, objects: &mut Objects) {
        self.input_lists.release_read_inputs(ctx, objects, &self.table);
    }

    /// A task cannot be run again if this process has freed one of its inputs from its memory.
    pub fn forget_if_its_refs_are_gone(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) {
        let is_freed_from_memory = |input: ObjectId| {
            objects.get(input.record).is_some_and(|record| record.is_in_memory() && record.has_freed_piece(input.index))
        };
        let has_lost_refs = |task: &Task| self.inputs(task).any(is_freed_from_memory);
        if self.table.get(id).is_some_and(|task| !task.is_unfinished() && has_lost_refs(task)) {
            self.forget(ctx, objects, id);
        }
    }

    /// Runs a finished task again. Any of its inputs that have been freed are computed again in their turn.
    ///
    /// The record may be a stream's item. If its generator is running and has passed that item, a second attempt is made.
    pub fn rerun(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, record: RecordId) {
        if record.owner != ctx.id() {
            return self.submit_replacement(ctx, objects, placement, record);
        }
        let id = record.task();
        if self.is_unfinished(id) {
            return self.repeat_running_stream(ctx, objects, placement, id);
        }
        let task = &self.table[id];
        let inputs: Vec<Span> = self.inputs(task).map(ObjectId::span).collect();
        // A pin keeps only the objects that have refs, and the task has had no refs since it ended.
        objects.add_refs_for_rerun(ctx, &inputs);
        inputs.iter().for_each(|span| objects.recompute_if_freed(ctx.now(), span.first()));
        let held = inputs.iter().filter(|span| {
            objects[span.record].is_pending() && self.table.get(span.record).is_some_and(|it| it.is_held)
        });
        self.events.extend(held.map(|span| TaskEvent::HeldInputNeeded(span.first())));
        if let Some(list) = task.input_list() {
            self.input_lists.restart_walk(list);
        }
        self.table.reopen(id);
        self.note_progress_of_reruns(ctx, placement, id);
        self.table[id].repeat = Some(Repeat::LostResult);
        self.keep_dependencies_alive(ctx, objects, id);
        self.remove_from_lineage(ctx, objects, id);
        self.advance(ctx, objects, placement, id);
        objects.release_all(ctx, &inputs);
    }

    /// Runs the constructor of an actor whose instance has ended. The caller has spent one of the constructor's retries.
    /// `lost_with` has the node that the instance was lost with, and how long it had lived there.
    pub fn restart_constructor(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        lost_with: Option<(NodeId, Duration)>,
    ) {
        match lost_with.filter(|&(node, _)| !ctx.cluster().member_state(node).is_some_and(MemberState::has_drained)) {
            Some((node, lived)) => quarantine(&mut self.table[id].template, node, lived),
            None => release_from_quarantine(&mut self.table[id].template),
        }
        self.table[id].set_state(TaskState::Waiting);
        self.advance(ctx, objects, placement, id);
    }

    /// Spends one of the task's retries, and returns whether there was one to spend.
    pub fn take_retry(&mut self, id: RecordId) -> bool {
        self.table.get(id).is_some() && self.table[id].take_retry()
    }
}
