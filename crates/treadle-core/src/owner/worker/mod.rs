//! A worker's side of running tasks: the tasks that its node has sent it, and its reports on how they ended.
//!
//! **Guarantees.** The tasks of one concurrency group start in the order in which they arrived.
//! An actor's call starts only while the actor's lease
//! lasts. A result is reported only after the refs inside it are pinned. A worker exits only when the values that other
//! processes need no longer depend on it, every end of an actor that it has sent has been acknowledged, and its node has its kills and cancellations.
//!
//! **Left to others.** The node decides which worker runs what, and stores the results. The extension decodes the
//! arguments and calls the function. The tasks that a running task submits belong to `tasks`, like any others.
//!
//! **Where a new rule goes.** A rule about which queued task starts next goes in `queue`. A rule about when a worker may
//! exit goes in `retirement`, one about its actor's `__ray_shutdown__` in `last_calls`, and one about when a generator may go on in `unread_items`
//! (for its reader) or `item_window` (for its node).

mod debtor;
mod descendants;
mod item_window;
mod last_calls;
mod queue;
mod retirement;
#[cfg(test)]
mod tests;
mod unread_items;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use self::debtor::Debtor;
use self::descendants::Descendants;
use self::item_window::ItemWindow;
use self::last_calls::LastCalls;
use self::queue::TaskQueue;
use self::retirement::Retirement;
use self::unread_items::UnreadItems;
use super::inheritance::{Estate, InheritanceProtocol};
use super::objects::{Objects, Record};
use super::reads::RereadResult;
use super::session::Context;
use super::types::{Assignment, Backpressure, Effect, Ending, Output, UnreadLimits};
use crate::protocol::failure::Failure;
use crate::protocol::frame::Frame;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{
    AttemptReport, AttemptResult, Batch, Caveats, ChildPolicy, Debts, ErrorItem, Execution, NestedRefs, OutputBody,
    OwnerToNode, OwnerToOwner, ReadMiss, RetirePolicy, TaskOutput,
};
use crate::protocol::piece::received_len;
use crate::protocol::profile::Usage;
use crate::protocol::task::{Creator, Function, Kind, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::{CLOSE_OUTPUTS_WITHIN, LOSS_DEADLINE, SUSPECT_AFTER, TICK};
use crate::protocol::wire::Blobs;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Worker {
    queue: TaskQueue,
    running: Map<RecordId, RunningTask>,
    /// The functions that are still running although they were cancelled, each with the number of ticks since then.
    interrupted: Map<RecordId, u64>,
    /// A function has been stopped because its owner died, or it was superseded. That may have left a library's state half
    /// changed, so this worker starts no other task.
    is_tainted: bool,
    is_superseded: bool,
    /// The children of that function, once it has ended.
    children_of_orphan: Vec<RecordId>,
    /// The children that were pending when their parents' attempts ended, by parent. Such a parent may not have finished.
    left_children: Map<RecordId, Vec<RecordId>>,
    /// How many entries `left_children` had when it was last rid of the children that have ended.
    left_children_kept: usize,
    descendants: Descendants,
    /// What earlier tasks' threads have submitted while the present function runs. That function may have asked for it.
    tasks_of_kept_threads: Vec<RecordId>,
    /// For how many ticks a function has been queued while no task was running.
    ticks_without_a_start: u32,
    /// The running function has been given a transient error for this record, and counts as waiting until this time.
    lends_slot_until: Option<(RecordId, Time)>,
    /// The program is busy with something that is no task, so this worker starts no other task.
    is_occupied: bool,
    /// The node has been told that this worker has created a record, or has a thread that may.
    owns_records: bool,
    /// The node was last told that something could be lost with this worker.
    has_estate: bool,
    /// The node was last told that this worker has unfinished tasks or living actors.
    has_dependents: bool,
    /// A function has left a thread behind, whose tasks and actors are dependents from the start.
    has_leftover_thread: bool,
    /// The `position` of each caller's latest call that started while another call was running.
    latest_concurrent_calls: Map<OwnerId, u64>,
    /// The last attempt that ended while this worker had refs that their owners may not have known of.
    last_to_keep_refs: Option<AttemptId>,
    /// The process that created the actor which this worker hosts.
    creator: Option<OwnerId>,
    /// That actor's instance, and those of the actors that it would end with.
    instances: Vec<Creator>,
    /// Until then, that actor's calls are suspect work.
    probation_ends_at: Time,
    tasks_started: u64,
    last_started_at: Time,
    last_calls: LastCalls,
    retirement: Retirement,
    debtor: Debtor,
    /// Only unacknowledged messages have kept this worker from exiting.
    awaits_acknowledgements: bool,
    /// Other work needs the GPU memory that only this worker's exit frees.
    is_gpu_given_out: bool,
    unread_items: UnreadItems,
    generators_of_silent_callers: Set<RecordId>,
}

#[derive(Debug)]
struct RunningTask {
    kind: Kind,
    concurrency_group: u16,
    /// The task has a GPU, whose memory is to be freed by this process's exit.
    frees_gpus_by_exit: bool,
    /// The function has a resource that it cannot lend while it waits, such as a GPU.
    has_named_resources: bool,
    attempt: Attempt,
    /// This is on the machine's clock, because the running clock stands still while nothing wakes the owner.
    started_at: Time,
    depth: u16,
    /// The tasks that this task has submitted. The list includes every one that is still pending.
    children: Vec<RecordId>,
    /// Whether the task has been cancelled together with its children, which includes those that it has yet to submit.
    cancels_children: bool,
    /// This attempt if it is a rerun, and otherwise the nearest rerun that it descends from.
    rerun: Option<AttemptId>,
    is_suspect: bool,
    may_be_retried: bool,
    may_be_passed: bool,
    is_list_ready: bool,
    given_actors: Box<[RecordId]>,
    last_unread_input: Option<Box<ObjectId>>,
    yielded_items: u32,
    item_window: ItemWindow,
    error_item: Option<ErrorItem>,
    caveats: Option<Box<Caveats>>,
    /// As in [`Template`].
    refused_nodes: BTreeSet<NodeId>,
    usage: Usage,
    /// The largest value that the caller takes into its own memory.
    inline_bytes: u32,
    /// The input of which no good replica was found, after a checksum had failed.
    unreadable_input: Option<ObjectId>,
    /// The task's place in the order in which this worker has started tasks.
    position: u64,
    /// How many of the process's threads are waiting on a function's behalf.
    waits: usize,
    /// The node was last told that the function is a generator that waits for a silent reader.
    has_silent_reader: bool,
}

impl RunningTask {
    /// A function that waits for a silent reader lends its slot.
    fn set_reader_silent(&mut self, ctx: &mut Context, task: RecordId, is_silent: bool) {
        if std::mem::replace(&mut self.has_silent_reader, is_silent) == is_silent {
            return;
        }
        if self.kind == Kind::Function {
            ctx.send_to_own_node(OwnerToNode::ReaderSilent(is_silent));
        } else if is_silent {
            ctx.send_to_own_node(OwnerToNode::CallStalled(AttemptId { record: task, attempt: self.attempt }));
        }
    }
}

/// What has become of the tasks that an exiting worker submitted, and of the actors that it created.
#[derive(Clone, Copy, Debug, Default)]
pub struct OwnTasks {
    pub are_any_unfinished: bool,
    /// Whether an unfinished task or a living actor must not end with the worker.
    pub are_any_awaited: bool,
}

/// The tasks that a running task submitted, and that the caller must now cancel.
#[derive(Debug)]
#[must_use]
pub enum ChildrenToCancel {
    None,
    All(Vec<RecordId>),
    /// As `All`, but the functions among them are cancelled by force.
    AllByForce(Vec<RecordId>),
}

/// These methods handle what the node sends to a worker: tasks, cancellations, leases and requests to exit.
impl Worker {
    /// Spares the last task's arguments the grace period of a dead borrower. Call this once every borrow is released.
    pub fn release_last_arguments(&mut self, ctx: &mut Context) {
        if let Some(attempt_id) = self.last_to_keep_refs.take() {
            ctx.send_to_owner(attempt_id.record.owner, OwnerToOwner::ArgumentsReleased(attempt_id));
        }
    }

    pub fn define_function(&mut self, function: Arc<Function>) {
        self.queue.define_function(function);
    }

    pub fn forget_functions(&mut self) {
        self.queue.forget_functions();
    }

    pub fn on_execute(&mut self, ctx: &mut Context, batch: Arc<Batch>, executions: Vec<Execution>) {
        // A thread that an earlier task left behind may have created a record since that task ended.
        self.announce_first_record(ctx);
        let would_endanger_records = self.owns_records && batch.template.is_stopped_by_a_kill();
        // The node ends these tasks when it hears that the program has stopped.
        if self.retirement.has_program_stopped() {
            return;
        }
        if batch.template.kind == Kind::Actor {
            let above = batch.template.tenure.iter().flat_map(|it| &it.creators).filter(|it| it.is_actor);
            let own =
                executions.iter().map(|it| Creator { attempt_id: it.attempt_id, worker: ctx.id(), is_actor: true });
            self.instances = above.copied().chain(own).collect();
        }
        self.queue.push(ctx, batch, executions);
        self.wake_generators_of_silent_callers(ctx);
        if self.is_tainted || self.is_occupied || would_endanger_records {
            self.queue.hand_back(ctx, AttemptResult::NotStarted);
        } else if self.retirement.refuses_tasks() {
            self.queue.hand_back(ctx, AttemptResult::ActorGone { may_have_run: false });
        }
    }

    pub fn announce_first_record(&mut self, ctx: &mut Context) {
        if ctx.has_created_records() {
            self.announce_ownership(ctx);
        }
    }

    pub fn announce_leftover_thread(&mut self, ctx: &mut Context) {
        self.has_leftover_thread = true;
        self.announce_ownership(ctx);
    }

    fn announce_ownership(&mut self, ctx: &mut Context) {
        if !std::mem::replace(&mut self.owns_records, true) {
            ctx.send_to_own_node(OwnerToNode::WorkerOwnsRecords);
        }
    }

    /// Call this before a function is reported as ended, with whether this process has unfinished tasks or living actors.
    pub fn announce_dependents(&mut self, ctx: &mut Context, has_any: bool) {
        if std::mem::replace(&mut self.has_dependents, has_any) != has_any {
            ctx.send_to_own_node(OwnerToNode::WorkerHasDependents(has_any));
        }
    }

    /// Call this after [`Self::announce_dependents`], with the templates of the unfinished tasks and living actors.
    pub fn yield_gpus_if_needed<'a>(
        &self,
        ctx: &mut Context,
        has_groups: bool,
        mut left: impl Iterator<Item = &'a Template>,
    ) {
        if self.running.values().any(|it| it.frees_gpus_by_exit)
            && (has_groups || left.any(|it| it.kind == Kind::Actor || it.resources.has_named()))
        {
            ctx.send_to_own_node(OwnerToNode::WorkerYieldsGpus);
        }
    }

    /// Whether [`Self::announce_dependents`] must not wait for a function to end. The running function's own children do not
    /// count until then, unless they may be a leftover thread's.
    pub fn has_news_of_dependents(&self, has_any: bool) -> bool {
        self.has_dependents != has_any && (self.has_dependents || self.has_leftover_thread)
    }

    /// Call this before any packet leaves, with whether anything could be lost with this process.
    pub fn announce_estate(&mut self, ctx: &mut Context, has_any: bool) {
        if std::mem::replace(&mut self.has_estate, has_any) != has_any {
            ctx.emit(Effect::Send(Frame::HasEstate(has_any)));
        }
    }

    pub fn last_calls(&self) -> &LastCalls {
        &self.last_calls
    }

    pub fn last_calls_mut(&mut self) -> &mut LastCalls {
        &mut self.last_calls
    }

    pub fn begin_turn_if_idle(&mut self, ctx: &mut Context) {
        if self.running.is_empty() && self.queue.is_empty() && !self.retirement.refuses_tasks() {
            self.last_calls.on_idle(ctx);
        }
    }

    pub fn on_lease(&mut self, ctx: &mut Context, until: Time) {
        self.queue.extend_lease(ctx, until);
    }

    pub fn resume_calls(&mut self, caller: OwnerId) {
        self.queue.resume_calls(caller);
    }

    pub fn on_interrupt(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        children: ChildPolicy,
    ) -> ChildrenToCancel {
        let task = attempt_id.record;
        if self.queue.remove(attempt_id) {
            report(ctx, attempt_id, AttemptResult::failed(Failure::Cancelled { task }));
        } else if let Some(running) = self.running.get_mut(&task).filter(|it| it.attempt == attempt_id.attempt) {
            if children == ChildPolicy::UnlessStarted {
                ctx.send_to_owner(task.owner, OwnerToOwner::RunsOn(task));
                return ChildrenToCancel::None;
            }
            let is_unasked =
                matches!(children, ChildPolicy::Unwanted | ChildPolicy::Superseded | ChildPolicy::Orphaned);
            // An interrupt could leave a file half written, or an actor's state half changed.
            if children == ChildPolicy::Unwanted || (is_unasked && running.kind != Kind::Function) {
                return ChildrenToCancel::None;
            }
            // Nothing shows whose work a kept thread's tasks do.
            if is_unasked && !self.has_leftover_thread {
                self.descendants.abandon_ended_children_of(task, children);
            }
            // An exception would let the function's handlers run, and those may undo what another attempt has done.
            if children == ChildPolicy::Superseded {
                self.is_superseded = true;
                self.taint(ctx);
                self.on_halt(ctx);
                return ChildrenToCancel::None;
            }
            ctx.emit(Effect::Interrupt(task));
            self.unread_items.wake_generators(ctx);
            running.item_window.open(ctx);
            if running.kind == Kind::Function {
                self.interrupted.insert(task, 0);
            }
            if children == ChildPolicy::Cancelled {
                running.cancels_children = true;
                return ChildrenToCancel::All(running.children.clone());
            }
            if is_unasked {
                self.taint(ctx);
            }
        }
        ChildrenToCancel::None
    }

    fn taint(&mut self, ctx: &mut Context) {
        if !std::mem::replace(&mut self.is_tainted, true) {
            ctx.send_to_own_node(OwnerToNode::WorkerTainted);
            self.queue.hand_back(ctx, AttemptResult::NotStarted);
        }
    }

    pub fn on_forced_cancellation(&mut self, attempt_id: AttemptId) -> ChildrenToCancel {
        let running = self.running.get_mut(&attempt_id.record).filter(|it| it.attempt == attempt_id.attempt);
        let Some(running) = running else { return ChildrenToCancel::None };
        running.cancels_children = true;
        ChildrenToCancel::AllByForce(running.children.clone())
    }

    pub fn children_left_by(&self, task: RecordId, force: bool) -> ChildrenToCancel {
        let children = self.left_children.get(&task).cloned().unwrap_or_default();
        if force { ChildrenToCancel::AllByForce(children) } else { ChildrenToCancel::All(children) }
    }

    /// A task that has finished here was submitted for an attempt that has been superseded or orphaned.
    pub fn abandon_children_of(&mut self, task: RecordId, policy: ChildPolicy) {
        self.descendants.abandoned.extend(self.left_children.get(&task).into_iter().flatten().map(|&it| (it, policy)));
        if !self.has_leftover_thread {
            self.descendants.abandon_ended_children_of(task, policy);
        }
    }

    /// Whether only this worker knows where the running function's finished children may have left tasks.
    pub fn has_descendants_elsewhere(&self) -> bool {
        self.running.len() == 1 && self.running.keys().any(|&task| self.descendants.may_children_have_left_any(task))
    }

    pub fn descendants(&mut self) -> &mut Descendants {
        &mut self.descendants
    }

    pub fn on_reread_result(&mut self, RereadResult { task, unreadable }: RereadResult) {
        if let Some(running) = self.running.get_mut(&task) {
            running.unreadable_input = unreadable;
        }
    }

    /// The node has asked this worker to exit. The caller follows this with [`Self::exit_if_ready`].
    pub fn on_retire(&mut self, ctx: &mut Context, when: RetirePolicy) {
        self.retirement.request(when);
        if when == RetirePolicy::WhenIdle {
            self.queue.hand_back(ctx, AttemptResult::ActorGone { may_have_run: false });
        }
    }

    pub fn on_halt(&mut self, ctx: &mut Context) {
        if self.last_calls.may_be_in_hook(self.has_program_stopped()) {
            self.last_calls.report_failure(ctx, "was halted by its node before it had finished ending.");
        }
        self.retirement.halt(ctx);
        self.queue.clear();
    }

    pub fn on_gpu_given_out(&mut self) {
        self.is_gpu_given_out = true;
    }

    pub fn on_actor_killed(&mut self) {
        self.retirement.note_kill();
    }

    pub fn debtor(&self) -> &Debtor {
        &self.debtor
    }

    pub fn debtor_mut(&mut self) -> &mut Debtor {
        &mut self.debtor
    }

    pub fn on_asked_to_end_program(&mut self, ctx: &mut Context) {
        self.debtor.on_asked_to_exit(ctx, !self.running.is_empty(), self.retirement.has_program_stopped());
        ctx.emit(Effect::TaskArrived);
    }

    pub fn on_asked_to_cut_short(&mut self, ctx: &mut Context, has_ended: bool) {
        self.debtor.await_cut();
        let winds_down = self.retirement.is_winding_down() || (has_ended && self.running.is_empty());
        let has_output = self.debtor.told().is_some_and(|it| it.output.is_some());
        // A program that winds down finishes its files itself, and answers then.
        if self.debtor.is_program_over() || self.has_program_stopped() || (winds_down && !has_output) {
            self.debtor.answer_cut(ctx);
        } else if !winds_down {
            ctx.emit(Effect::CutShort(CLOSE_OUTPUTS_WITHIN));
        }
    }

    pub fn on_cut_short(&mut self, ctx: &mut Context, output: Option<String>) {
        if output.is_some() || self.debtor.told().is_some() {
            let told = self.debtor.told().cloned().unwrap_or_default();
            self.debtor.declare(ctx, Debts { output, actor: self.last_calls.actor(), ..told });
        }
        self.debtor.answer_cut(ctx);
        self.retirement.on_cut_short();
    }

    pub fn on_wound_down(&mut self, ctx: &Context) {
        self.retirement.on_wound_down(ctx.now());
    }
}

/// These methods follow one task from its start to the report on how it ended.
impl Worker {
    /// Starts the next queued task that may run, and returns it. `now` is on the machine's clock.
    pub fn next_task(
        &mut self,
        ctx: &mut Context,
        now: Time,
        has_room: impl Fn(&Template) -> bool,
    ) -> Option<Assignment> {
        let (batch, target, execution) = self.queue.pop(now, has_room, |task| self.running.contains_key(&task))?;
        let Execution {
            attempt_id,
            depth,
            arguments,
            inputs,
            input_ids,
            gpus,
            ends_window,
            is_list_ready,
            given_actors,
            last_unread_input,
        } = execution;
        if ends_window || !self.running.is_empty() {
            ctx.send_to_own_node(OwnerToNode::CallStarted(attempt_id));
        }
        let AttemptId { record: task, attempt } = attempt_id;
        (self.tasks_started, self.last_started_at) = (self.tasks_started + 1, ctx.now());
        self.retirement.note_start(attempt_id);
        self.ticks_without_a_start = 0;
        if self.running.is_empty() {
            self.latest_concurrent_calls.clear();
        } else {
            self.latest_concurrent_calls.insert(task.owner, self.tasks_started);
        }
        let (template, restarted) = (batch.template.clone(), batch.restarted);
        if template.kind == Kind::Actor {
            self.creator = Some(task.owner).filter(|creator| !creator.is_driver());
            self.last_calls.on_constructor_started(task, &template.name);
            self.probation_ends_at = now + template.probation().unwrap_or_default();
        }
        let (arguments, inputs, mut usage) = (arguments.0, inputs.into_list(), Usage::default());
        usage.add_input(arguments.len() + inputs.iter().map(received_len).sum::<usize>());
        let running = RunningTask {
            kind: template.kind,
            concurrency_group: template.concurrency_group,
            frees_gpus_by_exit: template.max_calls > 0 && !gpus.is_empty(),
            has_named_resources: template.kind == Kind::Function && template.resources.has_named(),
            attempt,
            started_at: now,
            depth,
            children: Vec::new(),
            cancels_children: false,
            rerun: (restarted && template.kind == Kind::Function).then_some(attempt_id).or(template.serves_rerun),
            is_suspect: template.is_suspect() || (template.kind == Kind::Method && now < self.probation_ends_at),
            may_be_retried: template.retries > 0,
            may_be_passed: template.may_be_passed,
            is_list_ready,
            given_actors,
            last_unread_input,
            yielded_items: 0,
            error_item: None,
            caveats: None,
            refused_nodes: template.refused_nodes.clone(),
            usage,
            inline_bytes: batch.inline_bytes,
            unreadable_input: None,
            position: self.tasks_started,
            waits: 0,
            has_silent_reader: false,
            item_window: ItemWindow::default(),
        };
        self.running.insert(task, running);
        Some(Assignment { task, attempt, template, target, arguments, inputs, input_ids, gpus, restarted, ends_window })
    }

    pub fn next_task_is_brief(&self) -> bool {
        self.queue.is_next_brief()
    }

    pub fn running_attempt(&self, task: RecordId) -> AttemptId {
        AttemptId { record: task, attempt: self.running[&task].attempt }
    }

    /// Names what a task that is submitted now belongs to: this worker's actor, or else the running function `parent`.
    pub fn as_creators(&self, ctx: &Context, parent: Option<RecordId>) -> impl Iterator<Item = Creator> {
        let function = parent.filter(|it| self.instances.is_empty() && self.running.contains_key(it));
        let run =
            function.map(|it| Creator { attempt_id: self.running_attempt(it), worker: ctx.id(), is_actor: false });
        self.instances.iter().copied().chain(run)
    }

    pub fn last_unread_input(&self, task: RecordId) -> ObjectId {
        *self.running[&task].last_unread_input.as_deref().expect("the task has a batch to read")
    }

    /// The depth of a task that `parent` submits.
    pub fn depth_of_child(&self, parent: RecordId) -> u16 {
        self.running.get(&parent).map_or(1, |running| running.depth.saturating_add(1))
    }

    /// Notes a task that a running task has submitted. An actor is not cancelled with its parent, so it is left out.
    pub fn add_child(&mut self, objects: &Objects, parent: RecordId, child: RecordId) -> ChildrenToCancel {
        if objects[child].is_living_actor() {
            return ChildrenToCancel::None;
        }
        let Some(RunningTask { kind, children, cancels_children, .. }) = self.running.get_mut(&parent) else {
            if self.running_function().is_some() {
                push_pending(&mut self.tasks_of_kept_threads, objects, child);
            }
            return ChildrenToCancel::None;
        };
        push_pending(children, objects, child);
        if *kind == Kind::Function {
            self.descendants.add_child(parent, child);
        }
        if *cancels_children { ChildrenToCancel::All(vec![child]) } else { ChildrenToCancel::None }
    }

    /// Nothing shows whose work a kept thread does, and to cancel an earlier task's would lose it. So the user is told instead.
    pub fn warn_of_uncancelled_tasks(&mut self, ctx: &mut Context, objects: &Objects) {
        if self.tasks_of_kept_threads.is_empty() {
            return;
        }
        let Some((task, _)) = self.running.iter().find(|(_, running)| running.cancels_children) else { return };
        let mut spared = std::mem::take(&mut self.tasks_of_kept_threads);
        spared.retain(|&id| objects.get(id).is_some_and(Record::is_pending));
        if let Some(first) = spared.first() {
            ctx.warn(format!(
                "Task {task} was cancelled with its children, but {} unfinished task(s), such as {first}, go on. A thread \
                 that an earlier task had left in the worker submitted them meanwhile, so they count as that task's. If they \
                 are this task's, cancel them by their own refs, use a ThreadPoolExecutor, or set max_calls=1.",
                spared.len()
            ));
        }
    }

    pub fn rerun_served_by(&self, task: RecordId) -> Option<AttemptId> {
        self.running.get(&task)?.rerun
    }

    pub fn is_suspect(&self, task: RecordId) -> bool {
        self.running.get(&task).is_some_and(|it| it.is_suspect)
    }

    /// The nodes for which the children of this task must be refused, as they were in the first run.
    pub fn nodes_refused_to(&self, task: RecordId) -> Option<&BTreeSet<NodeId>> {
        Some(&self.running.get(&task)?.refused_nodes).filter(|nodes| !nodes.is_empty())
    }

    /// Nothing shows whose work a thread does, so caveats count against every running task.
    pub fn note_caveats(&mut self, more: &Caveats) {
        for caveats in self.running.values_mut().map(|running| running.caveats.get_or_insert_default()) {
            caveats.may_not_repeat |= more.may_not_repeat;
            caveats.refused_nodes.extend(&more.refused_nodes);
        }
    }

    /// The actor may have ended before a rerun. Unless the task's owner gave it the handle, only this process knows that it matters.
    pub fn note_use_of_actor(&mut self, actor: RecordId) {
        for running in self.running.values_mut().filter(|running| !running.given_actors.contains(&actor)) {
            running.caveats.get_or_insert_default().may_not_repeat = true;
        }
    }

    pub fn note_unrepeatable(&mut self) {
        self.running.values_mut().for_each(|running| running.caveats.get_or_insert_default().may_not_repeat = true);
    }

    pub fn serves_a_rerun(&self) -> bool {
        !self.running.is_empty() && self.running.values().all(|running| running.rerun.is_some())
    }

    pub fn note_error_item(&mut self, task: RecordId, item: ErrorItem) {
        self.running.entry(task).and_modify(|running| running.error_item = Some(item));
    }

    pub fn next_yield_id(&self, task: RecordId) -> Option<RecordId> {
        Some(RecordId { item: self.running.get(&task)?.yielded_items + 1, ..task })
    }

    pub fn yield_item(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        inheritance: &mut InheritanceProtocol,
        task: RecordId,
        output: Output,
    ) {
        if self.retirement.has_program_stopped() {
            return;
        }
        let running = self.running.get_mut(&task).expect("only a running task yields");
        running.yielded_items += 1;
        running.item_window.count_item(output.segment.contents.bytes());
        let attempt_id =
            AttemptId { record: RecordId { item: running.yielded_items, ..task }, attempt: running.attempt };
        let result = succeeded(ctx, objects, inheritance, attempt_id, output, running.inline_bytes);
        let report = AttemptReport { caveats: running.caveats.clone(), ..AttemptReport::new(attempt_id, result) };
        ctx.send_to_own_node(OwnerToNode::AttemptEnded(report));
    }

    /// Reports how a task ended. `at` is on the machine's clock. The task's children go on even if another attempt follows,
    /// because one of them may finish what this attempt began.
    pub fn finish(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        inheritance: &mut InheritanceProtocol,
        task: RecordId,
        ending: Ending,
        (at, took): (Time, Duration),
    ) {
        // A thread may get this far just after a halt. The node has ended the task already.
        if self.retirement.has_program_stopped() {
            return;
        }
        let mut running = self.running.remove(&task).expect("only a running task finishes");
        running.item_window.open(ctx);
        self.interrupted.remove(&task);
        self.tasks_of_kept_threads.clear();
        self.lends_slot_until = None;
        if running.waits > 0 {
            ctx.send_to_own_node(OwnerToNode::WorkerBlocked(false));
        }
        self.unread_items.on_task_ended(ctx, task, running.yielded_items);
        let attempt_id = AttemptId { record: task, attempt: running.attempt };
        let has_exited = matches!(ending, Ending::ActorExited);
        let is_unreadable = matches!(ending, Ending::Unreadable);
        let result = match ending {
            Ending::Returned(output) => succeeded(ctx, objects, inheritance, attempt_id, output, running.inline_bytes),
            Ending::Blocked { error, retryable, by, has_started } if running.may_be_retried || !has_started => {
                AttemptResult::Interrupted { error, retryable, by: Box::new(by), has_started }
            }
            Ending::Raised { error, retryable } | Ending::Blocked { error, retryable, .. } => {
                AttemptResult::Failed { failure: Failure::Raised(error), retryable }
            }
            Ending::Hindered { error, retryable, is_name_taken } => {
                AttemptResult::Hindered { error, retryable, is_name_taken }
            }
            Ending::NodeUnfit { error } => {
                AttemptResult::NodeUnfit { failure: Failure::Raised(error), retryable: false }
            }
            Ending::Cancelled => AttemptResult::failed(Failure::CancelledWhileRunning { task }),
            Ending::ActorExited => AttemptResult::ActorGone { may_have_run: true },
            Ending::Unreadable => self.give_up_on_inputs(task, &running, took),
        };
        let was_interrupted = matches!(result, AttemptResult::Interrupted { .. });
        let could_be_overtaken =
            was_interrupted || (is_unreadable && !matches!(result, AttemptResult::InputMissing(_)));
        let calls_kept = (could_be_overtaken && running.kind == Kind::Method && !running.may_be_passed)
            .then(|| self.drop_unstarted_calls(task.owner));
        let has_left_children = self.remember_children(objects, task, &running.children);
        self.report_left_work(ctx, objects, task, &mut running, &result, has_left_children);
        let is_named = objects.start_registering_new_refs() || running.kind == Kind::Actor || has_left_children;
        let borrower = is_named.then_some(ctx.id());
        self.last_to_keep_refs = borrower.map(|_| attempt_id).or(self.last_to_keep_refs);
        let (error_item, usage) = (running.error_item, running.usage.unless_zero());
        let report = AttemptReport {
            attempt_id,
            result,
            took: Some(took),
            at: Some(at),
            borrower,
            calls_kept,
            error_item,
            usage,
            caveats: running.caveats,
        };
        self.announce_first_record(ctx);
        ctx.send_to_own_node(OwnerToNode::AttemptEnded(report));
        if has_exited {
            self.on_retire(ctx, RetirePolicy::WhenIdle);
        } else if self.queue.is_next(task) {
            ctx.emit(Effect::TaskArrived);
        }
        if self.is_tainted {
            self.children_of_orphan.extend(&running.children);
        }
    }

    fn report_left_work(
        &mut self,
        ctx: &Context,
        objects: &Objects,
        task: RecordId,
        running: &mut RunningTask,
        result: &AttemptResult,
        has_left_children: bool,
    ) {
        let returns_refs =
            running.yielded_items > 0 || matches!(result, AttemptResult::Succeeded(TaskOutput { nested: Some(_), .. }));
        // Nothing shows whose work a kept thread's tasks do.
        let is_unclear = returns_refs || self.has_leftover_thread;
        let may_be_lent = |child| is_unclear || objects.borrowers().of(child).next().is_some();
        let mut left_work = self.descendants.take_for_report(task, may_be_lent);
        if has_left_children || self.descendants.may_children_have_left_any(task) {
            left_work.push((task, ctx.id()));
        }
        if running.kind == Kind::Function && !task.owner.is_driver() && !left_work.is_empty() {
            running.caveats.get_or_insert_default().left_work = left_work;
        }
    }

    /// Counts pieces that this process has got as input of the running task, unless several tasks are running.
    pub fn count_as_input(&mut self, pieces: &Blobs) {
        if self.running.len() == 1 {
            self.running.values_mut().for_each(|running| running.usage.add_input(pieces.bytes()));
        }
    }

    pub fn note_peak_memory(&mut self, task: RecordId, bytes: u64) {
        self.running.get_mut(&task).into_iter().for_each(|running| running.usage.note_memory(bytes));
    }

    /// Returns whether any of an ended attempt's children is pending.
    fn remember_children(&mut self, objects: &Objects, task: RecordId, children: &[RecordId]) -> bool {
        let is_pending = |child: &RecordId| objects.get(*child).is_some_and(Record::is_pending);
        if !children.iter().any(is_pending) {
            return false;
        }
        if self.left_children.len() > 2 * self.left_children_kept {
            self.left_children.retain(|_, children| children.iter().any(is_pending));
            self.left_children_kept = self.left_children.len();
        }
        let left = self.left_children.entry(task).or_default();
        left.extend(children);
        left.retain(is_pending);
        true
    }

    /// The task was not run, because an input failed its checksum and no better replica was found. If the task is a call,
    /// its caller's later calls are dropped, so that they cannot overtake it. The node takes those calls back.
    fn give_up_on_inputs(&mut self, task: RecordId, running: &RunningTask, took: Duration) -> AttemptResult {
        let Some(object) = running.unreadable_input else {
            let reason = "an input kept failing its checksum".to_owned();
            return AttemptResult::Failed { failure: Failure::WorkerCrashed { reason }, retryable: true };
        };
        let miss = ReadMiss { object, sought_for: took, cut_off: false, lacks_memory: false };
        if running.kind == Kind::Method && !self.drop_calls_after(task, running) {
            return AttemptResult::InputMissingOutOfOrder(miss);
        }
        AttemptResult::InputMissing(miss)
    }

    /// Drops the caller's later calls and returns true, unless one of them may have started already.
    fn drop_calls_after(&mut self, call: RecordId, running: &RunningTask) -> bool {
        let latest = self.latest_concurrent_calls.get(&call.owner);
        let is_in_order = !self.queue.has_reordered() && latest.is_none_or(|&latest| latest <= running.position);
        if is_in_order {
            self.queue.suspend_calls(call.owner);
        }
        is_in_order
    }

    /// Drops the caller's queued calls, and returns those that are running, as in another concurrency group.
    fn drop_unstarted_calls(&mut self, caller: OwnerId) -> Box<[AttemptId]> {
        self.queue.suspend_calls(caller);
        self.running.keys().filter(|call| call.owner == caller).map(|&call| self.running_attempt(call)).collect()
    }

    /// Returns a number that identifies the present run of a function, if one is running.
    pub fn running_function(&self) -> Option<u64> {
        self.running.values().next().filter(|running| running.kind == Kind::Function).map(|running| running.position)
    }

    pub fn attempt_of_running_function(&self) -> Option<AttemptId> {
        self.running_function().and(self.running.keys().next()).map(|&task| self.running_attempt(task))
    }

    pub fn was_given_ready_list_by(&self, owner: OwnerId) -> bool {
        self.running.iter().next().is_some_and(|(task, running)| task.owner == owner && running.is_list_ready)
    }

    /// One of the running function's waits begins or ends. The function is blocked while it has any. The caller must first
    /// have sent the function's children, or a less deeply nested task would take the slot that the function gives up.
    pub fn set_blocked(&mut self, ctx: &mut Context, is_blocked: bool) {
        let Some(running) = self.running.values_mut().next() else { return };
        let was_blocked = running.waits > 0;
        running.waits = if is_blocked { running.waits + 1 } else { running.waits.saturating_sub(1) };
        if was_blocked != (running.waits > 0) {
            if is_blocked {
                self.queue.hand_back(ctx, AttemptResult::NotStarted);
            }
            ctx.send_to_own_node(OwnerToNode::WorkerBlocked(is_blocked));
        }
    }

    /// Returns whether the loan is new, and must be counted as one of the function's waits.
    pub fn renew_loan_to_rerun(&mut self, ctx: &Context, record: RecordId) -> bool {
        self.lends_slot_until.replace((record, ctx.now() + LOSS_DEADLINE)).is_none()
    }

    pub fn end_loan_if_asked_again(&mut self, ctx: &mut Context, spans: &[Span]) {
        if self.lends_slot_until.is_some_and(|(record, _)| spans.iter().any(|span| span.record == record)) {
            self.end_loan_to_rerun(ctx);
        }
    }

    fn end_loan_to_rerun(&mut self, ctx: &mut Context) {
        if self.lends_slot_until.take().is_some() {
            self.set_blocked(ctx, false);
        }
    }

    pub fn has_loan_to_rerun(&self) -> bool {
        self.lends_slot_until.is_some()
    }

    pub fn expire_loan_to_rerun(&mut self, ctx: &mut Context) {
        if self.lends_slot_until.is_some_and(|(_, until)| ctx.now() >= until) {
            self.end_loan_to_rerun(ctx);
        }
    }

    /// Ends the actor that this worker hosts, for good. No more calls start, and the calls that are running may finish.
    pub fn exit_actor(&mut self, ctx: &mut Context) {
        ctx.send_to_own_node(OwnerToNode::ExitActor);
        self.on_retire(ctx, RetirePolicy::WhenIdle);
    }
}

/// These methods make a generator wait while too many of its items are unread, or have yet to be stored.
impl Worker {
    pub fn check_item_window(&mut self, ctx: &mut Context, task: RecordId) -> Result<(), Backpressure> {
        // A call that has started may be waiting for the generator's event loop, or for a lock.
        let delays_others = self.running.get(&task).is_some_and(|it| it.item_window.is_caller_silent())
            && (self.queue.has_tasks_of_others(task.owner) || self.running.keys().any(|it| it.owner != task.owner));
        let Some(running) = self.running.get_mut(&task) else { return Ok(()) };
        let latest = AttemptId { record: RecordId { item: running.yielded_items, ..task }, attempt: running.attempt };
        let room = running.item_window.check_room(ctx, latest, delays_others || running.has_named_resources);
        running.set_reader_silent(ctx, task, room.is_err() && running.item_window.is_caller_silent());
        room
    }

    pub fn on_caller_silent(&mut self, ctx: &mut Context, task: AttemptId) {
        if let Some(running) = self.running.get_mut(&task.record).filter(|running| running.attempt == task.attempt) {
            running.item_window.on_caller_silent(ctx);
            self.generators_of_silent_callers.insert(task.record);
        }
    }

    /// Call this when calls have been queued, which those generators must not hold up.
    fn wake_generators_of_silent_callers(&mut self, ctx: &mut Context) {
        self.unread_items.wake_generators_if_a_caller_is_silent(ctx);
        self.generators_of_silent_callers.retain(|task| {
            let window = self.running.get_mut(task).map(|running| &mut running.item_window);
            window.filter(|it| it.is_caller_silent()).map(|it| it.wake(ctx)).is_some()
        });
    }

    pub fn on_items_confirmed(&mut self, ctx: &mut Context, task: AttemptId) {
        if let Some(running) = self.running.get_mut(&task.record).filter(|running| running.attempt == task.attempt) {
            running.item_window.open(ctx);
        }
    }

    /// A task that has ended needs no room. Its thread may still ask, if the task was cancelled while the thread waited.
    pub fn reserve_item(
        &mut self,
        ctx: &mut Context,
        task: RecordId,
        limits: UnreadLimits,
        holds_up_started_calls: bool,
    ) -> Result<(), Backpressure> {
        // An async actor's calls leave the queue at once, and then wait for their group's event loop, or for a lock.
        let group = self.running.get(&task).filter(|_| holds_up_started_calls).map(|it| it.concurrency_group);
        let delays_started_calls = group.is_some_and(|group| {
            self.running.iter().any(|(id, it)| id.owner != task.owner && it.concurrency_group == group)
        });
        let Some(running) = self.running.get_mut(&task) else { return Ok(()) };
        let delays_others = || delays_started_calls || self.queue.has_tasks_of_others(task.owner);
        let room = self.unread_items.reserve(ctx, task, running.yielded_items, limits, delays_others);
        running.set_reader_silent(ctx, task, room.is_err() && ctx.health(task.owner) >= Health::GivenUp);
        room
    }

    pub fn has_silent_reader(&self, task: RecordId) -> bool {
        self.running.get(&task).is_some_and(|running| running.has_silent_reader)
    }

    pub fn on_items_read(&mut self, ctx: &mut Context, task: RecordId, count: u32) {
        self.unread_items.on_items_read(ctx, task, count);
    }

    pub fn stream_readers(&self) -> impl Iterator<Item = OwnerId> {
        self.unread_items.callers()
    }

    pub fn on_health_report(&mut self, ctx: &mut Context) {
        if self.running.values().any(|running| running.has_silent_reader) {
            self.unread_items.wake_generators(ctx);
        }
        self.unread_items.wake_generators_if_a_caller_is_silent(ctx);
    }

    pub fn forget_dead_stream_readers(&mut self, ctx: &mut Context) {
        self.unread_items.forget_dead_callers(ctx);
    }
}

/// The owner's schedule calls these methods, in a poll or at a tick.
impl Worker {
    /// When the queued functions are to be handed back, because the running one is taking long. If no task is running
    /// yet, the time is counted from now.
    pub fn hand_back_at(&self, ctx: &Context) -> Option<Time> {
        let started_at = if self.running.is_empty() { ctx.now() } else { self.last_started_at };
        self.queue.patience(self.running.len()).map(|patience| started_at + patience)
    }

    pub fn hand_back_if_overdue(&mut self, ctx: &mut Context) {
        if self.hand_back_at(ctx).is_some_and(|at| at <= ctx.now()) {
            self.queue.hand_back(ctx, AttemptResult::NotStarted);
        }
    }

    pub fn has_function_to_start(&self) -> bool {
        self.running.is_empty() && self.queue.has_function()
    }

    /// A finalizer or a signal handler may hold the program up between two tasks, and may even wait for the queued one.
    pub fn step_aside_if_occupied(&mut self, ctx: &mut Context) {
        self.ticks_without_a_start = if self.has_function_to_start() { self.ticks_without_a_start + 1 } else { 0 };
        if TICK * self.ticks_without_a_start > SUSPECT_AFTER {
            self.is_occupied = true;
            ctx.send_to_own_node(OwnerToNode::WorkerOccupied);
            self.queue.hand_back(ctx, AttemptResult::NotStarted);
        }
    }

    /// A signal that arrives just before a sleep begins does not end the sleep. So it is repeated, with exponential backoff.
    pub fn repeat_interrupts(&mut self, ctx: &mut Context) {
        for (&task, ticks) in &mut self.interrupted {
            *ticks += 1;
            if ticks.is_power_of_two() {
                ctx.emit(Effect::Interrupt(task));
            }
        }
    }

    pub fn has_interrupted_tasks(&self) -> bool {
        !self.interrupted.is_empty()
    }

    /// The policy by which this worker is to exit, if it has been asked to and has yet to do so.
    pub fn retire_policy(&self) -> Option<RetirePolicy> {
        self.retirement.policy()
    }

    /// Whether the worker is to exit as soon as it is idle, and so must not wait for a tick.
    pub fn is_retiring_at_once(&self) -> bool {
        self.retirement.refuses_tasks() && self.retirement.policy().is_some()
    }

    pub fn awaits_acknowledgements(&self) -> bool {
        self.awaits_acknowledgements
    }

    pub fn has_program_stopped(&self) -> bool {
        self.retirement.has_program_stopped()
    }

    /// If this worker hosts another worker's actor, and has no call to run, returns that other worker.
    pub fn creator_of_idle_actor(&self) -> Option<OwnerId> {
        self.creator.filter(|_| self.running.is_empty() && self.queue.is_empty())
    }

    /// The tasks that were submitted by the tasks which a halt, or the death of their owner, has stopped.
    pub fn children_of_halted_tasks(&self) -> impl Iterator<Item = RecordId> {
        let halted = self.running.values().filter(|_| self.retirement.has_program_stopped());
        halted.flat_map(|task| &task.children).chain(&self.children_of_orphan).copied()
    }

    /// Whether this worker was halted because another attempt has taken its function's place.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// Ends the program, hands over and then exits, as soon as the node's request allows each step. A worker that
    /// `is_in_a_hurry` does not wait to be heard by those that have been given up on, which may be gone for good.
    pub fn exit_if_ready(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        inheritance: &mut InheritanceProtocol,
        own_tasks: OwnTasks,
        is_in_a_hurry: bool,
        estate: impl FnOnce(&mut Objects) -> Estate,
    ) {
        let Some(policy) = self.retirement.policy() else { return };
        let in_transit = objects.in_transit();
        let may_lend_more = own_tasks.are_any_unfinished || !in_transit.is_empty();
        let is_needed = match policy {
            // A worker that has begun its handover confirms no more borrows, so it must not stay on for a late borrower.
            _ if inheritance.has_handover_begun() => false,
            RetirePolicy::WhenUnneeded => may_lend_more,
            // A grace period can outlast a drain. The records that are pinned for one are handed over, and the driver
            // keeps them for a grace period of its own.
            RetirePolicy::BeforeItsNodeLeaves | RetirePolicy::WhenIdle | RetirePolicy::Replaced => {
                own_tasks.are_any_awaited || in_transit.awaits_any_receiver()
            }
            RetirePolicy::OutOfTime => own_tasks.are_any_awaited,
            RetirePolicy::BeforeItIsKilled => false,
        };
        // If the program is halted only now, `own_tasks` does not yet count the actors that must end with it.
        let had_program_stopped = self.retirement.has_program_stopped();
        self.retirement.end_program(ctx, self.running.is_empty() && self.queue.is_empty(), is_needed);
        // Only a halt stops a program here.
        if !had_program_stopped
            && self.retirement.has_program_stopped()
            && self.last_calls.has_unfinished_hook()
            && !self.retirement.is_killed()
        {
            let what = "was halted, because it took too long to end. Do such long work in a method, and wait for that.";
            self.last_calls.report_failure(ctx, what);
        }
        if !had_program_stopped || is_needed || objects.has_unstored_puts() {
            return;
        }
        // This comes before the handover, since a worker that has begun that confirms no more borrows.
        let must_leave = is_in_a_hurry || self.is_gpu_given_out;
        let mut unaware = ctx.peers_that_must_hear();
        unaware.retain(|&peer| !must_leave || ctx.health(peer) < Health::GivenUp);
        if !std::mem::replace(&mut self.awaits_acknowledgements, !unaware.is_empty()) {
            unaware.iter().for_each(|&peer| _ = ctx.request_receipt(peer));
        }
        // One that is about to be killed has only a moment for its handover.
        if self.awaits_acknowledgements && policy != RetirePolicy::BeforeItIsKilled {
            return;
        }
        inheritance.advance_handover(ctx, objects, may_lend_more, estate);
        if !self.awaits_acknowledgements
            && inheritance.is_handover_over(ctx, policy < RetirePolicy::BeforeItsNodeLeaves)
        {
            if policy == RetirePolicy::OutOfTime && !ctx.has_created_records() {
                for owner in Set::from_iter(self.running.keys().map(|task| task.owner).filter(|it| !it.is_driver())) {
                    ctx.send_to_owner(owner, OwnerToOwner::SubmittedNothing);
                }
            }
            self.retirement.exit(ctx);
        }
    }
}

/// These methods tell `observability` what the worker is running.
impl Worker {
    /// When a running task started, on the machine's clock.
    pub fn started_at(&self, task: RecordId) -> Option<Time> {
        self.running.get(&task).map(|running| running.started_at)
    }

    pub fn longest_running(&self) -> Option<RecordId> {
        self.running.iter().min_by_key(|(_, running)| running.started_at).map(|(task, _)| *task)
    }

    pub fn runs_one_task(&self) -> bool {
        self.running.len() == 1
    }

    pub fn is_queued(&self, attempt_id: AttemptId) -> bool {
        self.queue.contains(attempt_id)
    }

    pub fn check_invariants(&self) {
        self.queue.check_invariants();
        self.unread_items.check_invariants(|task| self.running.contains_key(&task));
        assert!(
            self.interrupted.keys().all(|task| self.running.contains_key(task)),
            "an ended task is still interrupted"
        );
        assert!(!self.retirement.refuses_tasks() || self.queue.is_empty(), "a worker that is exiting has queued tasks");
    }
}

/// Adds a task to a list, from which those that have ended are dropped whenever it is full.
fn push_pending(tasks: &mut Vec<RecordId>, objects: &Objects, task: RecordId) {
    if tasks.len() == tasks.capacity() {
        tasks.retain(|&id| objects.get(id).is_some_and(Record::is_pending));
        tasks.reserve(tasks.len());
    }
    tasks.push(task);
}

fn report(ctx: &mut Context, attempt_id: AttemptId, result: AttemptResult) {
    ctx.send_to_own_node(OwnerToNode::AttemptEnded(AttemptReport::new(attempt_id, result)));
}

/// Pins the refs inside an output until the caller has registered them, and adds the standby records that go with them.
fn succeeded(
    ctx: &mut Context,
    objects: &mut Objects,
    inheritance: &mut InheritanceProtocol,
    attempt_id: AttemptId,
    Output { segment, digest, nested, rerun_note }: Output,
    inline_bytes: u32,
) -> AttemptResult {
    let nested = (!nested.is_empty()).then(|| {
        let spans: Vec<_> = nested.iter().flat_map(|(_, spans)| spans).copied().collect();
        let returned = spans.iter().map(|span| span.record).collect();
        objects.pin_result_refs(ctx, attempt_id, spans);
        let records = inheritance.records_for_result(ctx, objects, attempt_id, returned, inline_bytes);
        Box::new(NestedRefs { worker: ctx.id(), by_piece: nested, records })
    });
    AttemptResult::Succeeded(TaskOutput { digest, body: OutputBody::Inline(segment), nested, rerun_note })
}
