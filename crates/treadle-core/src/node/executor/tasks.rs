//! The attempts that owners have placed on this node, from their arrival until they end.
//!
//! The other modules of the executor read a [`Task`] freely, but only the [`TaskTable`] changes one.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem;
use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use super::clients::InputList;
use super::input_size::InputSize;
use super::streamed_inputs::StreamedInputs;
use crate::Set;
use crate::node::context::Context;
use crate::node::reader::InputRequest;
use crate::node::store::PartTable;
use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::message::{Batch, Execution, InputIndices, InputPieces, ReadMiss, TaskSpec};
use crate::protocol::profile::{Micros, Usage};
use crate::protocol::resources::Resources;
use crate::protocol::striping::{STRIPE_FROM_PIECES, StageId};
use crate::protocol::task::{Function, Kind};
use crate::protocol::time::Time;
use crate::protocol::timing::PIPELINE_BELOW;
use crate::protocol::wire::Blob;
use crate::serial_map::SerialMap;
use crate::{Map, count_down};

/// At most this much input is fetched ahead for tasks that have no slot yet, or a quarter of the store if that is less.
const PREFETCH_BYTES: u64 = 256 << 20;
const LEAST_INPUT_BYTES: u64 = 32 << 10;

fn prefetch_budget(ctx: &Context) -> u64 {
    PREFETCH_BYTES.min(ctx.member().store_bytes / 4)
}

#[derive(Debug, Default)]
pub(super) struct TaskTable {
    tasks: SerialMap<AttemptId, Box<Task>>,
    /// The sum of the tasks' `prefetch_bytes`.
    prefetch_bytes: u64,
    /// The tasks that found no room in that budget when they came, in order. Some may have started since.
    awaiting_prefetch: VecDeque<AttemptId>,
    /// How many of the tasks each stage has.
    by_stage: Map<StageId, usize>,
}

#[derive(Debug)]
pub(super) struct Task {
    pub job: JobId,
    pub batch: Arc<Batch>,
    /// An actor's method has no function of its own.
    pub function: Option<Arc<Function>>,
    pub rank: Rank,
    pub arrived_at: Time,
    /// The owner would rather have the task back than have it run in an extra slot.
    pub may_spill_back: bool,
    /// The owner has cancelled the task after the task was sent to a worker.
    pub is_cancelled: bool,
    /// This is set while the task may not be sent to a worker, because it may have brought down another node.
    pub is_held: bool,
    /// The task returns a stream, and its worker has reported an item.
    pub has_yielded: bool,
    /// The task is the last call that its actor's worker is sent until the worker has started it.
    pub ends_window: bool,
    pub state: TaskState,
    /// The inputs that go to the worker with the task.
    pub input_list: Option<(Arc<InputList>, InputIndices)>,
    pub streamed_inputs: Option<Box<StreamedInputs>>,
    pub input_size: InputSize,
    pub inputs: Inputs,
    /// The worker that has been sent some of the task's inputs ahead of the task itself.
    pub streamed_to: Option<OwnerId>,
    arguments: Blob,
    is_list_ready: bool,
    given_actors: Box<[RecordId]>,
    /// The task may have crashed its last worker or filled its memory, so it must have a worker to itself to be blamed
    /// or cleared.
    pub must_run_alone: bool,
    /// Orders the tasks that have been sent to one worker.
    pub sent_order: u64,
    /// When the task was last sent to a worker, by the clock that includes pauses.
    pub sent_at: Time,
    /// When that worker said that it had started the task, by the same clock. It says so only of some calls.
    pub started_at: Option<Time>,
    /// How long the task has waited in `get` or `wait`, not counting a wait that began at `blocked_at` and has not ended.
    pub blocked_for: Duration,
    blocked_at: Option<Time>,
    inputs_requested_at: Time,
    fetching: Micros,
    /// The most that a sample has shown the task's worker to use.
    memory_mib: u32,
    /// How much of the prefetch budget the task holds until it ends.
    prefetch_bytes: u64,
}

/// The order in which one job's tasks get slots: the most deeply nested first, then reruns, and then oldest first. A
/// blocked task keeps its process, so a tree of tasks must be run depth first. A rerun has readers that already wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub depth: Reverse<u16>,
    pub is_rerun: Reverse<bool>,
    pub arrival: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TaskState {
    /// The task is in the scheduler's queue, or in its caller's queue if it is an actor call.
    Queued,
    /// The task has no slot, and waits for this worker to install its packages. It is then queued again.
    AwaitingPackages(OwnerId),
    /// The task has a slot, and waits for its worker to attach or for its inputs to come.
    Assigned(OwnerId),
    Sent(OwnerId),
}

#[derive(Debug)]
pub(super) enum Inputs {
    /// The inputs have not been asked for, or they have been sent to a worker.
    NotRequested,
    Coming,
    Here(InputPieces),
    /// Only an actor call stays in this state, until its caller's queue is next looked at.
    Missing(ReadMiss),
}

impl Task {
    fn stage(&self, attempt_id: AttemptId) -> Option<StageId> {
        let pieces = self.batch.template.returns.pieces();
        (pieces >= STRIPE_FROM_PIECES).then_some((attempt_id.record.owner, pieces))
    }

    pub fn new(
        ctx: &mut Context,
        parts: &PartTable,
        job: JobId,
        batch: Arc<Batch>,
        function: Option<Arc<Function>>,
        spec: TaskSpec,
        mut input_list: Option<(Arc<InputList>, InputIndices)>,
    ) -> Self {
        let measure =
            |(list, indices): &(Arc<InputList>, _)| list.meter.measure(ctx.scale(), parts, &list.sources, indices);
        let split_off = |from| StreamedInputs::split_off(ctx.scale(), parts, &mut input_list, from);
        let streamed_inputs = batch.template.streams_inputs_from.and_then(split_off);
        let mut input_size = input_list.as_ref().map(measure).unwrap_or_default();
        streamed_inputs.iter().for_each(|inputs| inputs.add_budget(ctx.scale(), parts, &mut input_size));
        let rank = Rank { depth: Reverse(spec.depth), is_rerun: Reverse(batch.restarted), arrival: ctx.new_id() };
        Self {
            is_held: batch.template.is_suspect(),
            input_size,
            streamed_inputs,
            job,
            batch,
            function,
            rank,
            arrived_at: ctx.now(),
            may_spill_back: spec.may_spill_back,
            is_cancelled: false,
            has_yielded: false,
            ends_window: false,
            state: TaskState::Queued,
            input_list,
            inputs: Inputs::NotRequested,
            streamed_to: None,
            arguments: spec.arguments,
            is_list_ready: spec.is_list_ready,
            given_actors: spec.given_actors,
            must_run_alone: spec.must_run_alone,
            sent_order: 0,
            sent_at: Time::default(),
            started_at: None,
            blocked_for: Duration::ZERO,
            blocked_at: None,
            inputs_requested_at: Time::default(),
            fetching: Micros::default(),
            memory_mib: 0,
            prefetch_bytes: 0,
        }
    }

    pub fn resources(&self) -> &Resources {
        &self.batch.template.resources
    }

    pub fn worker(&self) -> Option<OwnerId> {
        match self.state {
            TaskState::Queued | TaskState::AwaitingPackages(_) => None,
            TaskState::Assigned(worker) | TaskState::Sent(worker) => Some(worker),
        }
    }

    /// Adds what this node knows of the task to what its worker has measured.
    pub fn complete_usage(&self, usage: &mut Option<Box<Usage>>) {
        if self.fetching.0 > 0 || !self.blocked_for.is_zero() || self.memory_mib > 0 {
            let usage = usage.get_or_insert_default();
            (usage.fetching, usage.blocked) = (self.fetching, self.blocked_for.into());
            usage.memory_mib = usage.memory_mib.max(self.memory_mib);
        }
    }

    pub fn has_inputs(&self) -> bool {
        self.input_list.is_none() || matches!(self.inputs, Inputs::Here(_))
    }

    /// Returns whether the node holds stored inputs for the task, or is getting them, although it still waits for a slot.
    pub fn has_prefetched(&self) -> bool {
        matches!(self.inputs, Inputs::Coming | Inputs::Here(_))
            && self.input_size.bytes > 0
            && self.batch.call.is_none()
            && self.worker().is_none()
    }

    pub fn needs_inputs(&self) -> bool {
        self.input_list.is_some() && matches!(self.inputs, Inputs::NotRequested)
    }

    /// About how much memory the task takes in a worker that has yet to start it. Only stored inputs have a known size.
    pub fn queued_bytes(&self) -> u64 {
        let inputs = self.input_list.as_ref().map_or(0, |_| self.input_size.bytes.max(LEAST_INPUT_BYTES));
        self.arguments.len() as u64 + inputs
    }

    pub fn has_bulk_inputs(&self) -> bool {
        self.input_size.is_bulk
    }

    /// Returns whether a worker may hold this task together with other tasks. It is not always known which of a
    /// worker's tasks crashed the worker, so each of them must be one that may run again.
    pub fn may_share_a_worker(&self) -> bool {
        let template = &self.batch.template;
        let is_plain = template.timeout.is_none() && template.max_calls == 0 && !template.returns.yields_items();
        let is_short = self.batch.estimate.is_some_and(|estimate| estimate < PIPELINE_BELOW);
        is_short && template.kind == Kind::Function && template.retries > 0 && is_plain && !self.must_run_alone
    }

    /// Returns whether the node may run this same attempt again from its start, without telling the owner.
    pub fn may_be_rerun_here(&self) -> bool {
        (self.batch.template.retries > 0 && !self.has_yielded) || !matches!(self.state, TaskState::Sent(_))
    }

    /// Returns whether this task may be sent to a worker that is running `other`.
    pub fn may_follow(&self, other: &Task) -> bool {
        let (ours, theirs) = (&self.batch.template, &other.batch.template);
        ours.function == theirs.function
            && ours.environment == theirs.environment
            && self.is_held == other.is_held
            && self.may_share_a_worker()
    }
}

impl Index<AttemptId> for TaskTable {
    type Output = Task;

    fn index(&self, attempt_id: AttemptId) -> &Task {
        &self.tasks[&attempt_id]
    }
}

impl TaskTable {
    pub fn count(&self) -> usize {
        self.tasks.len()
    }

    pub fn get(&self, attempt_id: AttemptId) -> Option<&Task> {
        self.tasks.get(&attempt_id).map(|task| &**task)
    }

    pub fn iter(&self) -> impl Iterator<Item = (AttemptId, &Task)> {
        self.tasks.iter().map(|(&attempt_id, task)| (attempt_id, &**task))
    }

    pub fn select(&self, is_selected: impl Fn(AttemptId, &Task) -> bool) -> Vec<AttemptId> {
        self.iter()
            .filter(|&(attempt_id, task)| is_selected(attempt_id, task))
            .map(|(attempt_id, _)| attempt_id)
            .collect()
    }

    pub fn in_order_sent(&self, sent: &Set<AttemptId>) -> Vec<AttemptId> {
        let mut sent = Vec::from_iter(sent.iter().copied());
        sent.sort_by_cached_key(|&attempt_id| self[attempt_id].sent_order);
        sent
    }

    pub fn insert(&mut self, attempt_id: AttemptId, task: Task) {
        task.stage(attempt_id).into_iter().for_each(|stage| *self.by_stage.entry(stage).or_default() += 1);
        self.tasks.insert(attempt_id, Box::new(task));
    }

    pub fn remove(&mut self, attempt_id: AttemptId) -> Option<Box<Task>> {
        let task = self.tasks.remove(&attempt_id)?;
        self.prefetch_bytes -= task.prefetch_bytes;
        task.stage(attempt_id).into_iter().for_each(|stage| count_down(&mut self.by_stage, stage));
        Some(task)
    }

    pub fn has_any_of(&self, stage: StageId) -> bool {
        self.by_stage.contains_key(&stage)
    }

    pub fn shrink_to_fit(&mut self) {
        self.tasks.shrink_to_fit();
    }

    fn known(&mut self, attempt_id: AttemptId) -> &mut Task {
        self.tasks.get_mut(&attempt_id).expect("the caller knows that the task has not ended")
    }

    /// Returns whether the prefetch budget had room for the task's inputs. It has none while memory is short.
    pub fn reserve_prefetch(&mut self, ctx: &Context, attempt_id: AttemptId) -> bool {
        let Some(task) = self.tasks.get_mut(&attempt_id) else { return false };
        let bytes = task.input_size.bytes;
        let has_room =
            self.prefetch_bytes + bytes <= prefetch_budget(ctx) && (bytes == 0 || ctx.memory.shortfall() == 0);
        if has_room {
            task.prefetch_bytes = bytes;
            self.prefetch_bytes += bytes;
        }
        has_room
    }

    pub fn await_prefetch(&mut self, ctx: &Context, attempt_id: AttemptId) {
        if self.get(attempt_id).is_some_and(|task| task.input_size.bytes <= prefetch_budget(ctx)) {
            self.awaiting_prefetch.push_back(attempt_id);
        }
    }

    /// Returns a waiting task for whose inputs the budget now has room, and has been charged. Otherwise a node's slots would idle
    /// through every fetch of all its readers but the first few.
    pub fn next_to_prefetch(&mut self, ctx: &Context) -> Option<AttemptId> {
        loop {
            let &attempt_id = self.awaiting_prefetch.front()?;
            let is_waiting = self.get(attempt_id).is_some_and(|it| it.state == TaskState::Queued && it.needs_inputs());
            if is_waiting && !self.reserve_prefetch(ctx, attempt_id) {
                return None;
            }
            self.awaiting_prefetch.pop_front();
            if is_waiting {
                return Some(attempt_id);
            }
        }
    }

    /// Takes back what has been fetched ahead for a task, and its share of the budget. The task will ask again.
    pub fn take_prefetched(&mut self, attempt_id: AttemptId) -> Inputs {
        self.prefetch_bytes -= mem::take(&mut self.known(attempt_id).prefetch_bytes);
        mem::replace(&mut self.known(attempt_id).inputs, Inputs::NotRequested)
    }

    pub fn request_inputs(&mut self, now: Time, attempt_id: AttemptId, recipient: Option<OwnerId>) -> InputRequest {
        let task = self.known(attempt_id);
        (task.inputs, task.inputs_requested_at) = (Inputs::Coming, now);
        let (list, input_indices) = task.input_list.as_ref().expect("only a task that has inputs asks for them");
        let (sources, input_indices, prefetch_bytes) =
            (list.sources.clone(), input_indices.clone(), task.prefetch_bytes);
        InputRequest { attempt_id, input_list: list.id, sources, input_indices, recipient, prefetch_bytes }
    }

    pub fn set_blocked(&mut self, now: Time, attempt_id: AttemptId, is_blocked: bool) {
        let task = self.known(attempt_id);
        if let Some(since) = mem::replace(&mut task.blocked_at, is_blocked.then_some(now)) {
            task.blocked_for += now - since;
        }
    }

    pub fn note_inputs_gathered(&mut self, now: Time, attempt_id: AttemptId) {
        if let Some(task) = self.tasks.get_mut(&attempt_id) {
            task.fetching = (now - task.inputs_requested_at).into();
        }
    }

    pub fn note_memory(&mut self, attempt_id: AttemptId, bytes: u64) {
        let task = self.known(attempt_id);
        task.memory_mib = task.memory_mib.max((bytes >> 20) as u32);
    }

    pub fn note_streamed(&mut self, attempt_id: AttemptId, worker: OwnerId) {
        self.known(attempt_id).streamed_to = Some(worker);
    }

    /// Gives the task its inputs, and returns the task, unless it has ended.
    pub fn set_inputs(&mut self, attempt_id: AttemptId, result: Result<InputPieces, ReadMiss>) -> Option<&Task> {
        let task = self.tasks.get_mut(&attempt_id)?;
        task.inputs = result.map_or_else(Inputs::Missing, Inputs::Here);
        Some(task)
    }

    /// Forgets a failed read, so that the task's inputs are asked for again when they are needed.
    pub fn forget_inputs(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).inputs = Inputs::NotRequested;
    }

    pub fn await_packages(&mut self, attempt_id: AttemptId, installer: OwnerId) {
        self.known(attempt_id).state = TaskState::AwaitingPackages(installer);
    }

    pub fn assign(&mut self, attempt_id: AttemptId, worker: OwnerId) {
        self.known(attempt_id).state = TaskState::Assigned(worker);
    }

    /// Marks the task as sent, and moves its inputs into the message for the worker.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        worker: OwnerId,
        gpus: &[u32],
    ) -> (&Arc<Batch>, Execution) {
        let task = self.known(attempt_id);
        (task.state, task.sent_order, task.sent_at) = (TaskState::Sent(worker), ctx.new_id(), ctx.real_now());
        task.started_at = None;
        assert!(
            task.streamed_to.take().is_none_or(|to| to == worker),
            "a task's inputs were streamed to another worker"
        );
        let inputs = match mem::replace(&mut task.inputs, Inputs::NotRequested) {
            Inputs::Here(pieces) => pieces,
            _ => InputPieces::default(),
        };
        let input_ids = task.input_list.as_ref().map(|(list, indices)| list.id_hash(indices)).unwrap_or_default();
        let (depth, arguments, ends_window) =
            (task.rank.depth.0, task.arguments.clone(), mem::take(&mut task.ends_window));
        (
            &task.batch,
            Execution {
                attempt_id,
                depth,
                arguments,
                inputs,
                input_ids,
                gpus: gpus.to_vec(),
                ends_window,
                last_unread_input: task.streamed_inputs.as_ref().map(|inputs| inputs.last().into()),
                is_list_ready: task.is_list_ready,
                given_actors: task.given_actors.clone(),
            },
        )
    }

    /// Marks the task as queued. If some of its inputs were streamed to a worker, this forgets all of them and returns
    /// that worker.
    pub fn return_to_queue(&mut self, attempt_id: AttemptId) -> Option<OwnerId> {
        let task = self.known(attempt_id);
        task.state = TaskState::Queued;
        task.streamed_to.take().inspect(|_| task.inputs = Inputs::NotRequested)
    }

    /// Marks the task as cancelled, and returns its state, unless the task has ended.
    pub fn mark_cancelled(&mut self, attempt_id: AttemptId) -> Option<TaskState> {
        let task = self.tasks.get_mut(&attempt_id)?;
        task.is_cancelled = true;
        Some(task.state)
    }

    pub fn streamed_inputs_mut(&mut self, attempt_id: AttemptId) -> Option<&mut StreamedInputs> {
        self.tasks.get_mut(&attempt_id)?.streamed_inputs.as_deref_mut()
    }

    pub fn release_from_quarantine(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).is_held = false;
    }

    pub fn end_window_with(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).ends_window = true;
    }

    pub fn note_started(&mut self, ctx: &Context, attempt_id: AttemptId) {
        if let Some(task) = self.tasks.get_mut(&attempt_id) {
            task.started_at = Some(ctx.real_now());
        }
    }

    /// Returns the tasks that a worker has begun, of those that it was sent and has not reported. It is known to have begun
    /// the one at `last_started`, and it begins those of one concurrency group in the order in which they were sent.
    pub fn begun(&self, sent: &[AttemptId], last_started: Option<usize>) -> impl Iterator<Item = &Task> {
        let group_at = |position: usize| self[sent[position]].batch.template.concurrency_group;
        let is_implied =
            move |position| last_started.is_some_and(|last| position <= last && group_at(position) == group_at(last));
        let tasks = sent.iter().map(|&attempt_id| &self[attempt_id]).enumerate();
        tasks
            .filter(move |&(position, task)| {
                task.started_at.is_some() || is_implied(position) || (position == 0 && last_started.is_some())
            })
            .map(|(_, task)| task)
    }

    pub fn note_yielded(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).has_yielded = true;
    }

    pub fn require_to_run_alone(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).must_run_alone = true;
    }

    /// Keeps the task on this node, because its owner would not know that the task needs to run alone.
    pub fn forbid_spill_back(&mut self, attempt_id: AttemptId) {
        self.known(attempt_id).may_spill_back = false;
    }

    pub fn check_invariants(&self) {
        let reserved: u64 = self.tasks.values().map(|task| task.prefetch_bytes).sum();
        assert_eq!(self.prefetch_bytes, reserved, "the prefetch budget has leaked");
        for (attempt_id, task) in self.iter() {
            let will_get_inputs = !matches!(task.state, TaskState::Assigned(_)) || !task.needs_inputs();
            assert!(will_get_inputs, "a task holds a slot but has not asked for its inputs: {attempt_id:?}");
        }
    }
}
