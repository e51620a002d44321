//! A worker's side of running tasks: what its node has sent it, and its reports back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::owner::waiting::operations::Question;
use crate::owner::{Answer, Assignment, Effect, Ending, Outage, Output, Owner, Step, Target};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{Attempt, AttemptId, FunctionId, ObjectId, OperationId, OwnerId, RecordId};
use crate::protocol::message::{
    AttemptReport, AttemptResult, Batch, Execution, NestedRefs, OutputBody, OwnerToNode, ReadMiss, RetirePolicy,
    TaskOutput,
};
use crate::protocol::task::{Function, Kind};
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;
use crate::{Map, Set};

/// Waiting tasks are handed back when the one before them has run this much longer than twice what was expected.
const HAND_BACK_AFTER: Duration = Duration::from_millis(3);
/// With fewer calls than this waiting, an actor sends each result before it starts the next, in case that is its last.
const LINGER_FROM_CALLS: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Work {
    functions: Map<FunctionId, Arc<Function>>,
    pub queue: VecDeque<(Arc<Batch>, Target, Execution)>,
    pub running: Map<RecordId, Running>,
    /// Functions that run on though they were cancelled, and for how many ticks they have.
    pub interrupted: Map<RecordId, u64>,
    last_started_at: Time,
    /// By the clock that counts pauses.
    lease_until: Time,
    /// The callers whose calls are dropped, because an earlier call could not be read and the node has yet to hear that.
    suspended_callers: Set<OwnerId>,
    /// The position of each caller's latest call that started while another call was running.
    latest_concurrent_calls: Map<OwnerId, u64>,
    tasks_started: u64,
}

#[derive(Debug)]
pub(crate) struct Running {
    pub kind: Kind,
    pub attempt: Attempt,
    /// By the clock that counts pauses: the other stands still while nothing wakes this owner.
    started_at: Time,
    pub depth: u16,
    pub children: Vec<RecordId>,
    /// Its owner has no more use for this attempt.
    pub abandoned: bool,
    may_be_retried: bool,
    items: u32,
    /// The largest value that the caller takes into its own memory.
    inline_bytes: u32,
    unreadable: Option<ObjectId>,
    /// Its place in the order in which this worker has started tasks.
    position: u64,
}

impl Running {
    fn new(batch: &Batch, attempt: Attempt, started_at: Time, depth: u16, position: u64) -> Self {
        let Batch { template, inline_bytes, .. } = batch;
        Self {
            kind: template.kind,
            attempt,
            started_at,
            depth,
            children: Vec::new(),
            abandoned: false,
            may_be_retried: template.retries > 0,
            items: 0,
            inline_bytes: *inline_bytes,
            unreadable: None,
            position,
        }
    }
}

impl Work {
    /// The task was not run, because an input failed its checksum and no better copy came. If it is a call, its
    /// caller's later calls are dropped, so that they cannot overtake it. The node takes those back.
    fn give_up_on_inputs(&mut self, task: RecordId, running: &Running, took: Duration) -> AttemptResult {
        let Some(object) = running.unreadable else {
            let reason = "an input kept failing its checksum".to_owned();
            return AttemptResult::Failed { failure: Failure::WorkerCrashed { reason }, retryable: true };
        };
        let miss = ReadMiss { object, sought_for: took, isolated: false, cut_off: false };
        if running.kind == Kind::Method {
            if self.latest_concurrent_calls.get(&task.owner).is_some_and(|&latest| latest > running.position) {
                return AttemptResult::InputMissingOutOfOrder(miss);
            }
            self.suspended_callers.insert(task.owner);
            self.queue.retain(|(.., queued)| queued.attempt_id.record.owner != task.owner);
        }
        AttemptResult::InputMissing(miss)
    }

    pub fn resume_calls(&mut self, caller: OwnerId) {
        self.suspended_callers.remove(&caller);
    }

    fn start(&mut self, task: RecordId, batch: &Batch, attempt: Attempt, now: Time, depth: u16) {
        self.tasks_started += 1;
        if self.running.is_empty() {
            self.latest_concurrent_calls.clear();
        } else {
            self.latest_concurrent_calls.insert(task.owner, self.tasks_started);
        }
        self.running.insert(task, Running::new(batch, attempt, now, depth, self.tasks_started));
    }

    pub fn define(&mut self, function: Arc<Function>) {
        self.functions.insert(function.id, function);
    }

    pub fn forget_functions(&mut self) {
        self.functions.clear();
    }

    pub fn started_at(&self, task: RecordId) -> Option<Time> {
        self.running.get(&task).map(|running| running.started_at)
    }

    pub fn longest_running(&self) -> Option<RecordId> {
        self.running.iter().min_by_key(|(_, running)| running.started_at).map(|(task, _)| *task)
    }

    pub fn runs_one_task(&self) -> bool {
        self.running.len() == 1
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.queue.is_empty()
    }

    pub fn is_queued(&self, attempt_id: AttemptId) -> bool {
        self.queue.iter().any(|(.., queued)| queued.attempt_id == attempt_id)
    }

    fn has_queued_functions(&self) -> bool {
        self.queue.back().is_some_and(|(batch, ..)| batch.template.kind == Kind::Function)
    }
}

impl Owner {
    pub(crate) fn on_execute(&mut self, batch: Arc<Batch>, mut executions: Vec<Execution>) {
        if !self.work.suspended_callers.is_empty() {
            executions.retain(|execution| !self.work.suspended_callers.contains(&execution.attempt_id.record.owner));
        }
        let target = match batch.call {
            Some(call) => Target::Actor(call.actor),
            None => Target::Function(self.work.functions[&batch.template.function].clone()),
        };
        self.work.queue.extend(executions.into_iter().map(|execution| (batch.clone(), target.clone(), execution)));
        self.effects.push(Effect::TaskArrived);
        if self.retirement.refuses_tasks() {
            self.return_queue(AttemptResult::ActorGone { may_have_run: false });
        }
    }

    pub(crate) fn on_lease(&mut self, until: Time) {
        self.work.lease_until = until;
        self.effects.extend((!self.work.queue.is_empty()).then_some(Effect::TaskArrived));
    }

    pub fn next_task(&mut self, now: Time) -> Option<Assignment> {
        self.now = self.clock.advance(now);
        let Work { queue, running, lease_until, .. } = &mut self.work;
        let (batch, target, execution) = queue.pop_front_if(|(batch, _, execution)| {
            (batch.call.is_none() || now < *lease_until) && !running.contains_key(&execution.attempt_id.record)
        })?;
        let Execution { attempt_id: AttemptId { record: task, attempt }, depth, arguments, inputs, input_ids, gpus } =
            execution;
        self.work.start(task, &batch, attempt, now, depth);
        self.work.last_started_at = self.now;
        let (template, restarted) = (batch.template.clone(), batch.restarted);
        let (arguments, inputs) = (arguments.0, inputs.into_list());
        Some(Assignment { task, attempt, template, target, arguments, inputs, input_ids, gpus, restarted })
    }

    /// Whether the next task is known to be so brief that the last result may wait for it and share a packet.
    pub fn next_task_is_brief(&self) -> bool {
        let Some((batch, ..)) = self.work.queue.front() else { return false };
        batch.is_brief() && (batch.call.is_none() || self.work.queue.len() >= LINGER_FROM_CALLS)
    }

    /// Whether any report to our node waits for a poll, or for credit.
    pub fn has_unsent_reports(&self) -> bool {
        self.transport.has_unsent(self.node().id.into())
    }

    /// The record that the next item of this running stream will have, to which its piece must be bound.
    pub fn next_yield_id(&self, task: RecordId) -> Option<RecordId> {
        Some(RecordId { item: self.work.running.get(&task)?.items + 1, ..task })
    }

    pub fn yield_item(&mut self, task: RecordId, output: Output) {
        let running = self.work.running.get_mut(&task).expect("only a running task yields");
        running.items += 1;
        let attempt_id = AttemptId { record: RecordId { item: running.items, ..task }, attempt: running.attempt };
        let inline_bytes = running.inline_bytes;
        let result = AttemptResult::Succeeded(self.output(attempt_id, output, inline_bytes));
        self.tell_own_node(OwnerToNode::AttemptEnded(AttemptReport::new(attempt_id, result)));
    }

    fn output(&mut self, attempt_id: AttemptId, Output { segment, nested }: Output, inline_bytes: u32) -> TaskOutput {
        let nested = (!nested.is_empty()).then(|| {
            let spans: Vec<_> = nested.iter().flat_map(|(_, spans)| spans).copied().collect();
            let returned = spans.iter().map(|span| span.record).collect();
            self.lend_result(attempt_id, spans);
            let records = self.bequeath_with_result(attempt_id, returned, inline_bytes);
            Box::new(NestedRefs { worker: self.id, by_piece: nested, records })
        });
        TaskOutput { digest: segment.digest(), body: OutputBody::Inline(segment), nested }
    }

    /// Release the task's arguments first, so that refs it did not keep need not be registered with their owners.
    pub fn finish(&mut self, now: Time, task: RecordId, ending: Ending, took: Duration) {
        let running = self.work.running.remove(&task).expect("only a running task finishes");
        self.work.interrupted.remove(&task);
        let attempt_id = AttemptId { record: task, attempt: running.attempt };
        let exited = matches!(ending, Ending::ActorExited);
        let result = match ending {
            Ending::Returned(output) => AttemptResult::Succeeded(self.output(attempt_id, output, running.inline_bytes)),
            Ending::Blocked { error, retryable, by } if running.may_be_retried => {
                AttemptResult::Interrupted { error, retryable, by: Box::new(by) }
            }
            Ending::Raised { error, retryable } | Ending::Blocked { error, retryable, .. } => {
                AttemptResult::Failed { failure: Failure::Raised(error), retryable }
            }
            Ending::Cancelled => AttemptResult::failed(Failure::Cancelled { task }),
            Ending::ActorExited => AttemptResult::ActorGone { may_have_run: true },
            Ending::Unreadable => self.work.give_up_on_inputs(task, &running, took),
        };
        // The next attempt will submit its own children.
        if running.abandoned || matches!(result, AttemptResult::Interrupted { .. }) {
            self.stop_if_unwanted(&running.children);
        }
        let borrower = self.has_unconfirmed_holds().then_some(self.id);
        self.tell_own_node(OwnerToNode::AttemptEnded(AttemptReport {
            attempt_id,
            result,
            took: Some(took),
            at: Some(now),
            borrower,
        }));
        if exited {
            self.on_retire(RetirePolicy::WhenIdle);
        } else if self.work.queue.front().is_some_and(|(.., next)| next.attempt_id.record == task) {
            self.effects.push(Effect::TaskArrived);
        }
    }

    /// An input failed its checksum. `Pieces` to check again, or `Failed`: then finish with `Ending::Unreadable`.
    pub fn reread_inputs(&mut self, task: RecordId) -> Step {
        let (id, operation) = (self.new_request(), self.operations.issue(Question::Reread(task)));
        self.operations.reads.insert(id, operation);
        let attempt_id = AttemptId { record: task, attempt: self.work.running[&task].attempt };
        self.tell_own_node(OwnerToNode::Reread { id, attempt_id });
        Step::Pending(operation)
    }

    pub(crate) fn on_reread(&mut self, operation: OperationId, task: RecordId, result: Result<Blobs, ObjectId>) {
        if let Some(running) = self.work.running.get_mut(&task) {
            running.unreadable = result.as_ref().err().copied();
        }
        let failed = |object| Answer::Failed(object, lost(object, Loss::NoCopy));
        self.answer(operation, result.map_or_else(failed, |pieces| Answer::Pieces(pieces.0, Outage::default())));
    }

    /// A function's main thread is blocked in get or wait, or no longer is. Not for actors.
    pub fn set_blocked(&mut self, blocked: bool) {
        if blocked {
            // Its children must be at the node before its slot is free, or something shallower will take it.
            (0..crate::BUDGET).take_while(|_| self.step()).count();
            self.place_tasks();
            self.send_runs();
            self.return_queue(AttemptResult::NotStarted);
        }
        self.tell_own_node(OwnerToNode::WorkerBlocked(blocked));
    }

    pub(super) fn return_queue(&mut self, result: AttemptResult) {
        while let Some((.., execution)) = self.work.queue.pop_front() {
            self.tell_own_node(OwnerToNode::AttemptEnded(AttemptReport::new(execution.attempt_id, result.clone())));
        }
    }

    /// Hands back the tasks that wait behind one that is taking long. Returns when to look again.
    pub(crate) fn hand_back_if_overdue(&mut self) -> Option<Time> {
        if !self.work.has_queued_functions() || self.work.queue.len() + self.work.running.len() < 2 {
            return None;
        }
        let started_at = if self.work.running.is_empty() { self.now } else { self.work.last_started_at };
        let expected = self.work.queue.front().and_then(|(batch, ..)| batch.estimate).unwrap_or_default();
        let overdue_at = started_at + HAND_BACK_AFTER + 2 * expected;
        if self.now < overdue_at {
            return Some(overdue_at);
        }
        self.return_queue(AttemptResult::NotStarted);
        None
    }
}
