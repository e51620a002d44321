//! The tasks that a worker has been sent and has not started.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::{Effect, Target};
use crate::protocol::ids::{AttemptId, FunctionId, OwnerId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, Batch, Execution, OwnerToNode};
use crate::protocol::task::{Function, Kind, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::HAND_BACK_AFTER;

/// With fewer queued calls than this, an actor sends each result before it starts the next call, in case it then crashes.
const BATCH_RESULTS_FROM_CALLS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct TaskQueue {
    functions: Map<FunctionId, Arc<Function>>,
    tasks: VecDeque<(Arc<Batch>, Target, Execution)>,
    /// At least this many tasks at the front are of one concurrency group, and so are passed over together.
    alike_at_front: usize,
    /// No call to this worker's actor may start after this time, which is on the machine's clock.
    lease_until: Time,
    /// The callers whose calls are dropped, each with how many of its calls must be sent again that the node has yet to
    /// hear of.
    suspended_callers: Map<OwnerId, u32>,
    /// Whether any call has ever started before an earlier one, because the earlier call's concurrency group was full.
    has_reordered: bool,
}

impl TaskQueue {
    pub fn define_function(&mut self, function: Arc<Function>) {
        self.functions.insert(function.id, function);
    }

    pub fn forget_functions(&mut self) {
        self.functions.clear();
    }

    pub fn push(&mut self, ctx: &mut Context, batch: Arc<Batch>, mut executions: Vec<Execution>) {
        if !self.suspended_callers.is_empty() {
            executions.retain(|execution| !self.suspended_callers.contains_key(&execution.attempt_id.record.owner));
        }
        let target = match batch.call {
            Some(call) => Target::Actor(call.actor),
            None => Target::Function(self.functions[&batch.template.function].clone()),
        };
        self.tasks.extend(executions.into_iter().map(|execution| (batch.clone(), target.clone(), execution)));
        ctx.emit(Effect::TaskArrived);
    }

    pub fn extend_lease(&mut self, ctx: &mut Context, until: Time) {
        self.lease_until = until;
        if !self.is_empty() {
            ctx.emit(Effect::TaskArrived);
        }
    }

    /// Takes the first task for which there is room, unless it is a call whose lease has run out, or an earlier attempt at it
    /// is still running.
    pub fn pop(
        &mut self,
        now: Time,
        has_room: impl Fn(&Template) -> bool,
        is_running: impl Fn(RecordId) -> bool,
    ) -> Option<(Arc<Batch>, Target, Execution)> {
        let position = self.first_with_room(has_room)?;
        let (batch, _, execution) = &self.tasks[position];
        if (batch.call.is_some() && now >= self.lease_until) || is_running(execution.attempt_id.record) {
            return None;
        }
        self.has_reordered |= position > 0;
        self.alike_at_front = self.alike_at_front.saturating_sub(usize::from(position == 0));
        self.tasks.remove(position)
    }

    /// Whether there is room must depend only on a task's concurrency group.
    fn first_with_room(&mut self, has_room: impl Fn(&Template) -> bool) -> Option<usize> {
        let first = &self.tasks.front()?.0.template;
        if has_room(first) {
            return Some(0);
        }
        let rest = self.tasks.range(self.alike_at_front..);
        self.alike_at_front +=
            rest.take_while(|(it, ..)| it.template.concurrency_group == first.concurrency_group).count();
        let position = self.tasks.range(self.alike_at_front..).position(|(batch, ..)| has_room(&batch.template))?;
        Some(self.alike_at_front + position)
    }

    pub fn has_reordered(&self) -> bool {
        self.has_reordered
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn has_function(&self) -> bool {
        self.tasks.front().is_some_and(|(batch, ..)| batch.template.kind == Kind::Function)
    }

    pub fn has_tasks_of_others(&self, than: OwnerId) -> bool {
        self.tasks.iter().any(|(.., queued)| queued.attempt_id.record.owner != than)
    }

    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.tasks.iter().any(|(.., queued)| queued.attempt_id == attempt_id)
    }

    /// Returns whether the attempt was queued.
    pub fn remove(&mut self, attempt_id: AttemptId) -> bool {
        let position = self.tasks.iter().position(|(.., queued)| queued.attempt_id == attempt_id);
        self.alike_at_front = 0;
        position.and_then(|position| self.tasks.remove(position)).is_some()
    }

    pub fn is_next(&self, task: RecordId) -> bool {
        self.tasks.front().is_some_and(|(.., next)| next.attempt_id.record == task)
    }

    /// Whether the next task is known to be so brief that the last result may wait for it, and share a packet with its result.
    pub fn is_next_brief(&self) -> bool {
        let Some((batch, ..)) = self.tasks.front() else { return false };
        batch.is_brief() && (batch.call.is_none() || self.tasks.len() >= BATCH_RESULTS_FROM_CALLS)
    }

    /// Returns how long the queued functions may wait behind another task before they are handed back to the node. This
    /// is `None` if no function waits behind one.
    pub fn patience(&self, running_tasks: usize) -> Option<Duration> {
        let ((first, ..), (last, ..)) = self.tasks.front().zip(self.tasks.back())?;
        let is_waiting = last.template.kind == Kind::Function && self.tasks.len() + running_tasks >= 2;
        is_waiting.then(|| HAND_BACK_AFTER + 2 * first.estimate.unwrap_or_default())
    }

    /// Returns every queued task to the node, with this result.
    pub fn hand_back(&mut self, ctx: &mut Context, result: AttemptResult) {
        self.alike_at_front = 0;
        for (.., execution) in self.tasks.drain(..) {
            ctx.send_to_own_node(OwnerToNode::AttemptEnded(AttemptReport::new(execution.attempt_id, result.clone())));
        }
    }

    pub fn clear(&mut self) {
        self.alike_at_front = 0;
        self.tasks.clear();
    }

    pub fn suspend_calls(&mut self, caller: OwnerId) {
        *self.suspended_callers.entry(caller).or_default() += 1;
        self.alike_at_front = 0;
        self.tasks.retain(|(.., queued)| queued.attempt_id.record.owner != caller);
    }

    pub fn resume_calls(&mut self, caller: OwnerId) {
        if let Some(count @ 2..) = self.suspended_callers.remove(&caller) {
            self.suspended_callers.insert(caller, count - 1);
        }
    }

    pub fn check_invariants(&self) {
        let is_suspended =
            |(.., queued): &(_, _, Execution)| self.suspended_callers.contains_key(&queued.attempt_id.record.owner);
        assert!(!self.tasks.iter().any(is_suspended), "a call could overtake an earlier call whose input was missing");
    }
}
