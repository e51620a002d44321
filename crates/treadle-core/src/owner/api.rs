//! The calls that a Python process makes. Each one only changes state. Nothing is sent, and nobody is woken, until the next
//! [`Owner::poll`].
//!
//! A call that can make a component raise an event ends by routing the events, so that the next call finds none.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};

use super::Owner;
use super::actors::Actors;
use super::objects::{Objects, Unread};
use super::observability::{
    ask_for_explanation, ask_for_history, ask_for_listing, explain_as_owner, explain_as_worker,
};
use super::outage::Outage;
use super::resumption::Resumption;
use super::tasks::Permit;
use super::types::{
    Answer, Assignment, Backpressure, CannotForce, Ending, Hints, Output, Status, Step, Submission, UnreadLimits,
    Verdict, Waited,
};
use crate::protocol::failure::Failure;
use crate::protocol::groups::{GroupQuestion, GroupShape};
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OperationId, OwnerId, RecordId, Span};
use crate::protocol::job::{DriverReport, JobEnding};
use crate::protocol::member::Member;
use crate::protocol::message::{
    ChildPolicy, ErrorItem, ExplainTarget, Explanation, Inheritance, InputCursor, ListingOf, NamedActor, OwnerToNode,
    OwnerToOwner, PrintedLines,
};
use crate::protocol::metrics::{Measurement, Series};
use crate::protocol::piece;
use crate::protocol::resume::RunName;
use crate::protocol::scale::Scale;
use crate::protocol::task::Kind;
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

/// These calls count the program's refs, and put values.
impl Owner {
    /// Counts one more ref to each object. Use it for refs that were just unpickled, with the hints that came with them.
    pub fn acquire(&mut self, spans: &[Span], hints: Hints) {
        if self.worker.runs_one_task() {
            self.reads.on_refs_arrived(&self.ctx, spans);
        }
        self.objects.acquire(&self.ctx, spans, hints);
    }

    /// Returns the size of a put and of the objects whose refs are inside it, with those of them whose size is not yet known.
    pub fn size_with_contents(&self, put: ObjectId) -> (u64, Vec<Span>) {
        let record = self.objects.get(put.record);
        let inside = record.into_iter().flat_map(|it| it.nested_refs()).filter(|(index, _)| *index == put.index);
        let (mut bytes, mut pending) = (0, Vec::new());
        for &span in inside.flat_map(|(_, spans)| spans).chain([&put.span()]) {
            match self.objects.get(span.record) {
                Some(record) if record.is_pending() => pending.push(span),
                Some(record) => bytes += span.indices().map(|index| record.piece_bytes(index)).sum::<u64>(),
                None => {}
            }
        }
        (bytes, pending)
    }

    pub fn lineage_store_budget(&self) -> u64 {
        self.ctx.lineage_store_budget()
    }

    /// Counts one more ref to an object that this process owns, if it is saved and something still refers to it.
    pub fn acquire_if_alive(&mut self, object: ObjectId) -> bool {
        let is_alive = self.objects.get(object.record).is_some_and(|record| record.refs().contains(object.index))
            && self.status_of(object) == Status::Saved;
        if is_alive {
            self.acquire(&[object.span()], Hints::default());
        }
        is_alive
    }

    pub fn release(&mut self, span: Span) {
        self.objects.release(&self.ctx, span);
        self.route_component_events();
    }

    /// A ref to this object has been pickled by hand, so there is no telling where it is. The object is kept until the
    /// job ends. The caller has a ref to the object.
    pub fn mark_escaped(&mut self, object: ObjectId) {
        let Self { ctx, objects, .. } = self;
        if objects.mark_escaped(ctx, object) && !ctx.is_driver() && !objects.owns(object.record) {
            ctx.send_inheritance(ctx.driver_id(), Inheritance::Escaped(object.span()));
        }
    }

    /// Returns the known outcomes to send along with these refs, so that the receiver need not ask for them. Such hints
    /// differ between attempts, so they must be kept out of tasks' results.
    pub fn hints(&mut self, spans: &[Span]) -> Hints {
        self.objects.hints(&self.ctx, spans)
    }

    /// The id that `put` would give to a piece of this length now. The caller binds the piece to that id, and then puts it
    /// with no other call in between.
    pub fn next_put_id(&self, piece_bytes: usize, has_refs_inside: bool) -> ObjectId {
        self.objects.next_put_id(&self.ctx, piece_bytes, has_refs_inside)
    }

    /// Memory in which to write the small piece whose id `next_put_id` has just returned.
    pub fn buffer_for_put(&mut self, object: ObjectId, piece_bytes: usize) -> BytesMut {
        self.objects.buffer_for_put(object, piece_bytes)
    }

    /// A small value is saved when this returns. A large value is pending until it is stored, and fails if there is no room.
    /// The caller gets one ref to the object.
    pub fn put(&mut self, piece: Bytes, nested: Vec<Span>, second_copy: bool) -> ObjectId {
        let id = |objects: &Objects, ctx| objects.next_put_id(ctx, piece.len(), !nested.is_empty());
        let content_sum = self.resumption.is_some().then(|| piece::content_sum(&piece, id(&self.objects, &self.ctx)));
        let put = self.objects.put(&mut self.ctx, piece, nested, second_copy);
        content_sum.and_then(|sum| self.if_resumable(|it, below| it.on_put(below.objects, put, sum)));
        if self.objects.has_filled_run_to_store(&self.ctx, put) {
            self.inheritance.store_to_make_room(&mut self.ctx, &mut self.objects, put.record);
        }
        put
    }

    /// Saves a value of any size, which has no refs inside, in this process's memory alone. Its id is `next_put_id`'s for
    /// a value with refs, because it has a record to itself. The caller gets one ref to the object.
    pub fn put_in_memory(&mut self, piece: Bytes) -> ObjectId {
        self.objects.put_in_memory(&mut self.ctx, piece)
    }

    /// Keeps the piece of an argument that was just put, within a budget, so that it outlasts the loss of its replicas.
    pub fn keep_argument(&mut self, object: ObjectId, piece: Bytes) {
        self.objects.keep_argument(&self.ctx, object.record, piece);
    }

    /// Has a value that was just put stay in this process's memory if the store has no room for it.
    pub fn make_put_optional(&mut self, object: ObjectId) {
        self.objects.make_put_optional(object.record);
    }
}

/// These calls wait for objects and read them. The caller must keep its refs to the objects until it has the answer or
/// forgets the operation.
impl Owner {
    /// The status of the record as a whole. A record of which only some pieces are lost is `Saved`.
    pub fn status(&self, record: RecordId) -> Status {
        self.objects.status(&self.ctx, record)
    }

    /// Whether this process has the record's values, and need not read them from a node.
    pub fn has_in_memory(&self, record: RecordId) -> bool {
        self.objects.get(record).is_some_and(|record| record.is_in_memory())
    }

    /// As [`Self::status`], but a record is `Pending` while a waiter would sit out its loss.
    pub fn status_for_waiters(&self, record: RecordId) -> Status {
        match self.status(record) {
            Status::Failed(failure) if self.ctx.would_sit_out(&failure) => Status::Pending,
            status => status,
        }
    }

    /// Whether a waiter would sit out the loss of this piece, although its record as a whole is not lost.
    pub fn would_sit_out_piece(&self, object: ObjectId) -> bool {
        self.objects.lost_parts(object.span()).any(|(_, loss)| self.ctx.would_sit_out(&loss))
    }

    /// For a caller that finds losses by itself. Returns whether it must go on waiting, in place of raising this failure.
    pub fn sits_out(&mut self, failure: &Failure) -> bool {
        self.ctx.sits_out(failure)
    }

    /// Whether `wait` counts the record as ready. It may do so while the status is `Pending`, if the record was ready
    /// when this process last had a ref to it. What was ready stays so for as long as patience holds back the news of its loss.
    pub fn is_ready(&self, record: RecordId) -> bool {
        match self.status_for_waiters(record) {
            Status::Pending => self.objects.is_known_to_be_ready(record),
            Status::Saved => true,
            Status::Failed(failure) => !failure.is_loss(),
        }
    }

    /// The parts of a ready record that `wait` does not count as ready.
    pub fn unready_parts(&self, span: Span) -> impl Iterator<Item = Span> {
        self.lost_parts(span).filter(|(_, loss)| !self.ctx.would_sit_out(loss)).map(|(part, _)| part)
    }

    pub fn status_of(&self, object: ObjectId) -> Status {
        match self.status(object.record) {
            Status::Saved => self.lost_parts(object.span()).next().map_or(Status::Saved, |(_, it)| Status::Failed(it)),
            status => status,
        }
    }

    /// Whether the record is `Saved`, but its readers must wait until it is found, computed again or declared lost.
    pub fn is_being_located(&self, record: RecordId) -> bool {
        self.objects.unavailable().is_being_located(record)
    }

    /// The parts of `span` that are lost although their record is `Saved`, in order, each with its loss.
    pub fn lost_parts(&self, span: Span) -> impl Iterator<Item = (Span, Arc<Failure>)> {
        self.objects.lost_parts(span)
    }

    /// Answers with `Pieces` once every object is saved and here, or with `Failed` as soon as one fails. If a checksum is
    /// wrong, call this again with the answer's `Outage`. The nodes then verify their replicas, and use a good one.
    pub fn get(&mut self, spans: &[Span], retry: Option<Outage>) -> Step {
        self.worker.end_loan_if_asked_again(&mut self.ctx, spans);
        self.if_resumable(|it, _| it.on_get(spans));
        let step = self.reads.get(&mut self.ctx, &mut self.objects, spans, retry);
        self.route_component_events();
        step
    }

    /// Whether a `get` has begun to read ahead since this was last called. The owner must then be polled without delay, even if
    /// that `get` was answered at once.
    pub fn take_has_begun_to_read_ahead(&mut self) -> bool {
        self.reads.take_has_begun_to_read_ahead()
    }

    /// Begins a `get` that is read one chunk at a time. The caller waits on the completion queue until no object is pending,
    /// and then calls `get_chunk` for each chunk in turn.
    pub fn begin_long_get(&mut self, chunks: Vec<Arc<[Span]>>, queue: OperationId) -> OperationId {
        self.if_resumable(|it, _| chunks.iter().rev().for_each(|chunk| it.on_get(chunk)));
        self.reads.begin_long_get(&mut self.ctx, chunks, queue)
    }

    /// This is like `get`, except that the answer may be the failure of an object in a later chunk.
    pub fn get_chunk(&mut self, long_get: OperationId, chunk: usize, retry: Option<Outage>) -> Step {
        let step = self.reads.get_chunk(&mut self.ctx, &mut self.objects, long_get, chunk, retry);
        self.route_component_events();
        step
    }

    pub fn wait(&mut self, spans: &[Span], needed: usize) -> Waited {
        let waited = self.reads.wait(&mut self.ctx, &mut self.objects, spans, needed);
        self.route_component_events();
        waited
    }

    /// A completion queue reports records as they stop being pending, at a cost that does not grow with their number. Its
    /// operation is woken whenever the queue stops being empty.
    pub fn open_completion_queue(&mut self) -> OperationId {
        self.reads.open_completion_queue(&mut self.ctx)
    }

    /// Has the token put in the completion queue once the object is not pending, and no loss of it is being sat out.
    pub fn follow(&mut self, queue: OperationId, object: ObjectId, token: u64) {
        self.if_resumable(|it, below| it.demand_all(below, object.record));
        self.reads.follow(&mut self.ctx, &mut self.objects, queue, object, token);
        self.route_component_events();
    }

    /// Is like [`Self::follow`], but an adopted result that would have to be made again counts as ready, and is not made.
    pub fn follow_as_wait_does(&mut self, queue: OperationId, object: ObjectId, token: u64) {
        if self.verdict(object.record) == Some(Verdict::Adopted) {
            return self.reads.push_token(&mut self.ctx, queue, token);
        }
        self.reads.follow(&mut self.ctx, &mut self.objects, queue, object, token);
        self.route_component_events();
    }

    /// Undoes [`Self::follow`]. The token still comes if the record has already stopped being pending.
    pub fn unfollow(&mut self, queue: OperationId, record: RecordId, token: u64) {
        super::reads::Reads::unfollow(&mut self.objects, queue, record, token);
    }

    pub fn take_tokens(&mut self, queue: OperationId, most: usize) -> Vec<u64> {
        self.reads.take_tokens(queue, most)
    }

    /// Ends the operation if it has been answered.
    pub fn take_answer(&mut self, operation: OperationId) -> Option<Answer> {
        self.ctx.take_answer(operation).inspect(|_| self.actors.on_answer_taken(operation))
    }

    /// Says that the operation's caller will stop waiting at some time, so that the wait is no part of a deadlock.
    pub fn note_timeout(&mut self, operation: OperationId) {
        self.ctx.note_way_out(operation);
    }

    /// Ends an operation of any kind. It is harmless to forget an operation that has ended.
    pub fn forget(&mut self, operation: OperationId) {
        let Self { ctx, objects, reads, placement, tasks, actors, queries, .. } = self;
        if ctx.is_open(operation) {
            reads.forget(ctx, operation);
            tasks.forget_operation(operation);
            actors.forget_operation(ctx, objects, placement, tasks, operation);
            queries.forget(operation);
            ctx.close_operation(operation);
            self.route_component_events();
        }
    }
}

/// These calls submit and cancel tasks, and read the items that generator tasks yield.
impl Owner {
    /// Makes the permit admit at least one more task, if the backlog has room.
    pub fn renew(&mut self, permit: &mut Permit) -> Result<(), Backpressure> {
        self.tasks.renew(&mut self.ctx, permit)
    }

    pub fn set_scale(&mut self, scale: Scale) {
        self.session.set_scale(&mut self.ctx, scale);
    }

    /// Says how much memory this process may count on, which sizes what it keeps for reruns.
    pub fn set_memory(&mut self, bytes: u64) {
        self.ctx.memory_bytes = bytes;
    }

    /// Whether an argument or a function of more than [`LONG_ARGUMENT_BYTES`](super::LONG_ARGUMENT_BYTES) should be put,
    /// because the finished tasks that are kept for reruns take up much of this process's memory.
    pub fn prefers_stored_arguments(&self) -> bool {
        self.tasks.prefers_stored_arguments()
    }

    /// Takes a task that a permit has admitted as `id`. The caller gets one ref to each object that the task returns.
    pub fn submit(&mut self, id: RecordId, submission: Submission) {
        self.objects.create(id, submission.template.returns.pieces());
        self.start_task(id, submission);
    }

    pub(super) fn start_task(&mut self, id: RecordId, mut submission: Submission) {
        if let Some(actor) = submission.target.actor() {
            self.worker.note_use_of_actor(actor);
        }
        let Self { ctx, objects, placement, tasks, worker, .. } = self;
        let parent = submission.parent;
        let rerun = parent.and_then(|it| worker.rerun_served_by(it));
        // An actor outlives the task that creates it, so its constructor is no leftover.
        if let Some(rerun) = rerun.filter(|_| submission.template.kind != Kind::Actor) {
            Arc::make_mut(&mut submission.template).serves_rerun = Some(rerun);
        }
        if let Some(nodes) = parent.filter(|_| rerun.is_some()).and_then(|it| worker.nodes_refused_to(it)) {
            Arc::make_mut(&mut submission.template).refused_nodes = nodes.clone();
        }
        if submission.template.kind != Kind::Method && parent.is_some_and(|it| worker.is_suspect(it)) {
            Arc::make_mut(&mut submission.template).suspect_parent = parent;
        }
        // An actor that needs no tenure still passes its creators on to its own actors.
        if submission.template.kind == Kind::Actor || submission.template.needs_tenure() {
            let is_replaceable = submission.template.may_be_evicted();
            let tenure = Arc::make_mut(&mut submission.template).tenure.get_or_insert_default();
            (tenure.is_replaceable, tenure.serves_rerun) = (is_replaceable, rerun.is_some());
            tenure.creators.extend(worker.as_creators(ctx, parent));
        }
        let call = submission.call.clone();
        tasks.submit(ctx, objects, placement, id, submission, parent.map_or(0, |it| worker.depth_of_child(it)));
        if let Some(parent) = parent {
            let children = worker.add_child(objects, parent, id);
            self.cancel_children(children);
        }
        self.if_resumable(|it, below| it.on_submitted(below, id, call));
        self.route_component_events();
    }

    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> {
        let children = if recursive { ChildPolicy::Cancelled } else { ChildPolicy::Spared };
        let result = self.tasks.cancel(&mut self.ctx, &mut self.objects, &mut self.placement, record, force, children);
        self.route_component_events();
        result
    }

    /// Cancels a task that has not started. One that has runs to its end, but is not retried.
    pub fn cancel_if_unstarted(&mut self, record: RecordId) {
        let Self { ctx, objects, placement, tasks, .. } = self;
        _ = tasks.cancel(ctx, objects, placement, record, false, ChildPolicy::UnlessStarted);
        self.route_component_events();
    }

    /// Whether an unfinished task is known to have started before [`Self::cancel_if_unstarted`] reached it.
    pub fn runs_on(&self, record: RecordId) -> bool {
        self.tasks.runs_on(record)
    }

    /// Asks a process what has become of some attempts at its tasks. With no attempts, this asks only whether it lives. The
    /// answer is `Fates` or `Unanswered`.
    pub fn ask_about_attempts(&mut self, owner: OwnerId, attempts: Vec<(AttemptId, OwnerId)>) -> Step {
        Step::Pending(self.ctx.ask_process(owner, |operation| OwnerToOwner::AskAboutAttempts(operation, attempts)))
    }

    /// Returns the next item of a stream to whose record the caller has a ref, with one ref to that item. The item fails with
    /// `EndOfStream` if there is no such item. If the task fails, the first item that it did not yield carries the failure.
    pub fn next_item(&mut self, task: RecordId) -> ObjectId {
        self.tasks.next_item(&mut self.ctx, &mut self.objects, task)
    }

    /// Whether an item that was taken from a stream is known to exist, or known not to. Only then may its ref be handed out,
    /// because a transient loss does not say whether there will be such an item.
    pub fn is_item_decided(&self, item: RecordId) -> bool {
        self.objects.get(item).is_some_and(|record| !record.is_pending())
    }

    /// The program has read one more item of an open stream. Returns whether a generator with backpressure is told of that.
    pub fn mark_item_read(&mut self, task: RecordId) -> bool {
        self.tasks.mark_item_read(&mut self.ctx, task)
    }

    /// Releases the items that have not been taken. Call this before releasing the task's own record.
    pub fn close_stream(&mut self, task: RecordId) {
        self.tasks.close_stream(&mut self.ctx, &mut self.objects, task);
    }
}

/// These calls create, name and kill actors.
impl Owner {
    /// Reserves the id of the next actor, so that a name can be claimed before any constructor runs.
    pub fn reserve_actor(&mut self) -> RecordId {
        let serial = self.ctx.reserve_serials(1).start;
        self.ctx.own_record(serial)
    }

    /// The caller gets one ref to object zero of `actor`. The actor ends when that object has no refs, and no call is
    /// unfinished.
    pub fn create_actor(&mut self, actor: RecordId, submission: Submission, is_named: bool) {
        if !self.objects.contains(actor) {
            self.actors.register(&mut self.objects, actor, is_named);
        }
        let above = submission.template.tenure.iter().flat_map(|it| it.creators.iter().copied());
        let works_for = above.chain(self.worker.as_creators(&self.ctx, None)).map(|it| it.attempt_id).collect();
        self.actors.set_origin(actor, self.worker.attempt_of_running_function(), works_for);
        self.worker.last_calls_mut().announce(&mut self.ctx, false);
        // Another process may have found the actor by its name, and killed it already.
        if self.actors.is_alive(actor) {
            self.start_task(actor, submission);
        }
        if is_named {
            self.ctx.send_to_owner(self.ctx.driver_id(), OwnerToOwner::ConfirmActorName(actor));
        }
    }

    /// Call this for each actor's handle among a task's arguments, before the task is submitted. Nothing else tells a
    /// borrowed handle from a ref to a small value, which a finished task would keep alive.
    pub fn mark_actor(&mut self, actor: RecordId) {
        self.objects.mark_actor(actor);
        self.worker.note_use_of_actor(actor);
    }

    /// The number of this process's calls to the actor that have not ended.
    pub fn unfinished_calls(&self, actor: RecordId) -> usize {
        self.tasks.calls().unfinished_count(actor)
    }

    /// Asks the job's driver for the actors' names. The answer is `Names`, or `Failed` if the driver is lost.
    pub fn list_actor_names(&mut self) -> Step {
        let Self { ctx, objects, placement, tasks, actors, .. } = self;
        let operation = actors.list_names(ctx);
        actors.fail_name_requests_if_driver_is_lost(ctx, objects, placement, tasks);
        Step::Pending(operation)
    }

    pub fn kill_actor(&mut self, actor: RecordId, restart: bool) {
        Actors::request_kill(&mut self.ctx, &mut self.objects, &mut self.tasks, actor, restart);
    }

    /// Looks a name up at the job's driver. If the name is free, it is given to `claim`. The answer is a `Name`, or `Failed`
    /// if the driver is lost.
    pub fn resolve_name(&mut self, name: String, claim: Option<NamedActor>) -> Step {
        let Self { ctx, objects, placement, tasks, actors, .. } = self;
        let operation = actors.resolve_name(ctx, objects, name, claim);
        actors.fail_name_requests_if_driver_is_lost(ctx, objects, placement, tasks);
        Step::Pending(operation)
    }

    /// A rerun of the running task cannot be counted on for the same bytes, even if the task is deterministic.
    pub fn note_unrepeatable(&mut self) {
        self.worker.note_unrepeatable();
    }

    /// Asks whether an actor that was found by its name still lives, now that this process has acquired its handle. The
    /// answer is `ActorLives`, `ActorIsEnding` or `Unanswered`.
    pub fn ask_if_actor_lives(&mut self, actor: RecordId) -> Step {
        Actors::ask_if_alive(&mut self.ctx, &mut self.objects, actor)
    }

    /// Frees the name of an actor that has ended, ahead of this process's next request for a name.
    pub fn release_name(&mut self, actor: RecordId) {
        Actors::release_name(&mut self.ctx, actor);
    }
}

/// These calls create, await and remove placement groups.
impl Owner {
    /// The group lasts until it is removed or this process ends. To give it its name, ask [`GroupQuestion::Name`] next.
    pub fn create_group(&mut self, shape: GroupShape, name: String) -> RecordId {
        self.groups.create(&mut self.ctx, &mut self.objects, &mut self.placement, shape, name)
    }

    /// Returns an object that is saved once the group has all its bundles, and fails if the group is removed first. `value`
    /// binds the piece to the object's id. The caller gets one ref to the object.
    pub fn when_group_is_ready(&mut self, group: RecordId, value: impl FnOnce(ObjectId) -> Bytes) -> ObjectId {
        let was_ready = group.owner != self.ctx.id() && self.worker.serves_a_rerun();
        let object = self.groups.ready(&mut self.ctx, &mut self.objects, &mut self.placement, group, was_ready, value);
        self.route_component_events();
        object
    }

    /// The answer is `Groups` or `Unanswered`.
    pub fn ask_about_groups(&mut self, question: GroupQuestion) -> Step {
        let step = self.groups.ask(&mut self.ctx, &mut self.objects, &mut self.placement, question);
        self.route_component_events();
        step
    }
}

/// A worker's main loop uses these calls to take tasks, and to report how they ended.
impl Owner {
    pub fn next_task(&mut self, now: Time) -> Option<Assignment> {
        self.next_task_where(now, |_| true)
    }

    /// Returns the next task that this worker should run, passing over those for which `has_room` says that their
    /// concurrency group is full.
    pub fn next_task_where(&mut self, now: Time, has_room: impl Fn(&Template) -> bool) -> Option<Assignment> {
        self.session.advance_clock(&mut self.ctx, now);
        self.worker.next_task(&mut self.ctx, now, has_room)
    }

    pub fn has_arrivals(&self) -> bool {
        self.reads.has_arrivals()
    }

    /// Returns the pieces that have been sent ahead, for tasks and for gets, since the last call.
    pub fn take_arrivals(&mut self) -> Vec<super::Arrival> {
        self.reads.take_arrivals()
    }

    /// The task or the get will be given these in place of the pieces that arrived, unless it has got those already.
    pub fn replace_arrival(&mut self, arrival: &super::Arrival, replacements: Vec<Bytes>) {
        self.reads.replace_arrival(arrival, replacements);
    }

    /// A thread other than the running task's own has created a record. An earlier task may have left that thread behind,
    /// so the node is told now, and lets this worker hand over before it kills it to stop the running task.
    pub fn announce_records(&mut self) {
        self.worker.announce_first_record(&mut self.ctx);
    }

    /// The running function leaves a thread behind, which may put or submit at any time. Call this before `finish`.
    pub fn announce_leftover_thread(&mut self) {
        self.worker.announce_leftover_thread(&mut self.ctx);
    }

    /// Answers `Effect::InstallPackages`. The error is an exception, as Python encoded it.
    pub fn packages_installed(&mut self, result: Result<(), Blob>) {
        self.ctx.send_to_own_node(OwnerToNode::PackagesInstalled(result));
    }

    /// Whether the next task is known to be so brief that the last result may wait for it, and share a packet with its result.
    pub fn next_task_is_brief(&self) -> bool {
        self.worker.next_task_is_brief()
    }

    /// Whether any report to this process's node waits for a poll or for credit.
    pub fn has_unsent_reports(&self) -> bool {
        self.ctx.has_unsent(self.node().id)
    }

    /// The record that the next item of this running stream will have. The item's piece must be bound to that record.
    pub fn next_yield_id(&self, task: RecordId) -> Option<RecordId> {
        self.worker.next_yield_id(task)
    }

    /// Reserves room for a running stream's next item. If there is none, call this again when the operation is woken. That
    /// also happens when the task is cancelled.
    pub fn reserve_item(
        &mut self,
        task: RecordId,
        limits: UnreadLimits,
        holds_up_started_calls: bool,
    ) -> Result<(), Backpressure> {
        self.worker.reserve_item(&mut self.ctx, task, limits, holds_up_started_calls)
    }

    /// Whether a running stream waits for a reader that has been given up on.
    pub fn has_silent_reader(&self, task: RecordId) -> bool {
        self.worker.has_silent_reader(task)
    }

    /// Says whether a generator may go on after a yield, or must wait for its node to store its items.
    pub fn check_item_window(&mut self, task: RecordId) -> Result<(), Backpressure> {
        self.worker.check_item_window(&mut self.ctx, task)
    }

    pub fn yield_item(&mut self, task: RecordId, output: Output) {
        self.worker.yield_item(&mut self.ctx, &mut self.objects, &mut self.inheritance, task, output);
        self.route_component_events();
    }

    /// Notes that this worker's memory has peaked at this size during a task that is about to finish.
    pub fn note_peak_memory(&mut self, task: RecordId, bytes: u64) {
        self.worker.note_peak_memory(task, bytes);
    }

    /// Reports to this worker's node how a running task has ended. Release the task's arguments first, so that the refs
    /// which it did not keep need not be registered with their owners.
    pub fn finish(&mut self, now: Time, task: RecordId, ending: Ending, took: Duration) {
        let Self { ctx, objects, inheritance, tasks, worker, .. } = self;
        if worker.running_function().is_some() {
            worker.announce_dependents(ctx, tasks.unfinished_count() > 0 || self.groups.has_any());
            self.actors.list_those_left_by_task(ctx);
            worker.yield_gpus_if_needed(ctx, self.groups.has_any(), tasks.unfinished().map(|(_, it)| &*it.template));
        }
        self.progress_reporter.profiler.before_own_result(ctx);
        worker.finish(ctx, objects, inheritance, task, ending, (now, took));
        self.reads.on_task_ended();
        self.route_component_events();
    }

    /// Reads a task's inputs again, because one of them failed its checksum. The answer is the `Pieces` to verify again, or
    /// `Failed`, after which the task must finish with [`Ending::Unreadable`].
    pub fn reread_inputs(&mut self, task: RecordId) -> Step {
        Step::Pending(self.reads.reread_inputs(&mut self.ctx, self.worker.running_attempt(task)))
    }

    /// Begins to read the next batch of a running task's streamed inputs. The answer is an `InputBatch`, which may be empty if
    /// it was asked for ahead of need. It is `Failed` if this process has given up on its node.
    pub fn read_input_batch(&mut self, task: RecordId, cursor: InputCursor, is_ahead: bool) -> OperationId {
        let reader = (self.worker.running_attempt(task), self.worker.last_unread_input(task));
        self.reads.read_input_batch(&mut self.ctx, reader, cursor, is_ahead)
    }

    /// Says that a running task has these of its streamed inputs in hand, so that their loss can no longer fail it.
    pub fn note_inputs_read(&mut self, task: RecordId, positions: std::ops::Range<u32>) {
        let attempt_id = self.worker.running_attempt(task);
        self.ctx.send_to_own_node(OwnerToNode::InputsRead { attempt_id, positions });
    }

    /// A `get` of a batch that has missed or `is_corrupt`, whose deadline does not begin again. The caller must have acquired the objects.
    pub fn get_after_miss(&mut self, spans: &[Span], outage: Outage, is_corrupt: bool) -> Step {
        self.worker.end_loan_if_asked_again(&mut self.ctx, spans);
        let step = self.reads.get_after_miss(&mut self.ctx, &mut self.objects, spans, outage, is_corrupt);
        self.route_component_events();
        step
    }

    /// Whether this process submitted the running function, with a long list of refs that were all ready when it was sent.
    pub fn was_given_ready_list_by(&self, submitter: OwnerId) -> bool {
        self.worker.was_given_ready_list_by(submitter)
    }

    /// Returns a number that identifies the present run of a function, if this process is running one.
    pub fn running_function(&self) -> Option<u64> {
        self.worker.running_function()
    }

    /// A read is about to raise a transient error. A function that then asks again and again is waiting for a rerun, which may
    /// need its slot together with those of other such functions. So it lends that slot until it gets this record
    /// again, or has evidently stopped asking.
    pub fn lend_slot_to_rerun(&mut self, record: RecordId) {
        if self.running_function().is_some() && self.worker.renew_loan_to_rerun(&self.ctx, record) {
            self.set_blocked(true);
        }
    }

    /// Some thread begins or ceases to wait for other work, on behalf of the running function. The function's waits end
    /// with it. An actor does not call this.
    pub fn set_blocked(&mut self, is_blocked: bool) {
        if is_blocked {
            // The tasks that the function has submitted must reach the node before the function's slot is free. The
            // node runs the most deeply nested task first, and would otherwise give the slot to a less deeply nested
            // one.
            self.launch_ready_tasks();
        }
        self.worker.set_blocked(&mut self.ctx, is_blocked);
    }

    /// A running task is about to fail with an exception that this process has put. That must outlive this process.
    pub fn pin_stored_cause(&mut self, task: RecordId, cause: ObjectId) {
        let attempt_id = self.worker.running_attempt(task);
        self.objects.pin_result_refs(&self.ctx, attempt_id, vec![cause.span()]);
        self.inheritance.offer_standby_record(&mut self.ctx, &mut self.objects, task.owner, cause.record);
    }

    /// A running task with dynamic returns has raised an exception, which will be its last item.
    pub fn note_error_item(&mut self, task: RecordId, item: ErrorItem) {
        self.worker.note_error_item(task, item);
    }

    /// Ends the actor that this worker hosts, for good. No more calls start, and the calls that are running may finish.
    pub fn exit_actor(&mut self) {
        self.worker.exit_actor(&mut self.ctx);
    }

    /// Answers `Effect::WindDown`. No user code may run after this call.
    pub fn wound_down(&mut self) {
        self.worker.on_wound_down(&self.ctx);
        self.exit_if_ready();
        self.route_component_events();
    }
}

/// These calls concern the process as a whole: its job's setup, its link to its node, and its exit.
impl Owner {
    /// Replaces the job's setup, for a driver that has had to store things that the setup names.
    pub fn amend_setup(&mut self, setup: Blob) {
        assert!(self.ctx.is_driver(), "only a driver sets up a job");
        self.session.amend_setup(&mut self.ctx, setup);
    }

    /// Makes this driver the latest life of its user's run of this name. Call it once the membership is known, and submit nothing
    /// until the answer, which is `RunOpened`.
    pub fn open_run(&mut self, name: String) -> Step {
        let user = self.job().filter(|_| self.ctx.is_driver()).expect("only a driver opens a run").origin.user.clone();
        let (resumption, operation) = Resumption::open(&mut self.ctx, RunName { user, name });
        self.resumption = Some(resumption.into());
        self.send_watch_request();
        Step::Pending(operation)
    }

    /// Whether a record's task was adopted, if this is the driver of a named run.
    pub fn verdict(&self, record: RecordId) -> Option<Verdict> {
        self.resumption.as_ref().map(|it| it.verdict(record))
    }

    /// Whether all that is wrong with this process's node is that it loses packets on the way to other machines.
    pub fn node_is_only_degraded(&self) -> bool {
        self.session.node_is_only_degraded(&self.ctx)
    }

    /// Tells the job history how this driver's program has ended, or with `None` that only its exit status will tell.
    /// Call [`Self::leave`] next. The link may lose the report, so it is returned for the shell to have confirmed.
    pub fn report_ending(&mut self, ending: Option<JobEnding>) -> Option<DriverReport> {
        for news in self.if_resumable(|it, below| it.close(below.ctx, below.tasks)).unwrap_or_default() {
            self.printing.print_warning(&mut self.ctx, news);
        }
        self.report_unread_errors(Unread::All);
        self.progress_reporter.report_ending(&mut self.ctx, self.tasks.counter(), self.printing.tail(), ending)
    }

    /// Lists the nodes that this process knows of, other than those that are dead or have expired.
    pub fn known_members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.ctx.cluster().members()
    }

    /// Lists the nodes on which an actor of this driver's job may be winding down, each with the actor's creator.
    pub fn hosts_of_ending_actors(&self) -> Vec<(NodeId, OwnerId)> {
        self.actors.hosts_of_ending_actors(&self.objects, &self.tasks).into_iter().collect()
    }

    /// Answers whether an actor of this driver's job is winding down on the node, once the node has heard of all that
    /// `creator` has ended. The question has no deadline. In the last turn, no actor waits for another before it ends.
    pub fn ask_if_winding_down(&mut self, node: NodeId, creator: OwnerId, is_last_turn: bool) -> Step {
        self.actors.ask_if_winding_down(&mut self.ctx, &self.objects, (node, creator), is_last_turn)
    }

    /// The process is about to end in good order. The caller then polls, and sends the frames that come out.
    pub fn leave(&mut self) {
        self.report_unread_errors(Unread::All);
        let Self { ctx, session, objects, inheritance, tasks, worker, .. } = self;
        if ctx.is_driver() {
            session.say_goodbye(ctx);
        } else if tasks.unfinished_count() == 0 && !objects.has_lent_any() && !inheritance.has_passed_refs_on() {
            objects.release_all_borrows(ctx);
            worker.release_last_arguments(ctx);
        }
    }
}

/// These calls tell people about the cluster, about pending futures, and about what tasks have printed.
impl Owner {
    /// Answers with every node, and with this process's own view of its health where that is worse than the gossip.
    pub fn membership(&mut self) -> Step {
        self.queries.membership(&mut self.ctx)
    }

    pub fn reports(&mut self) -> Step {
        self.queries.reports(&mut self.ctx)
    }

    /// Answers with one link in the chain of reasons why a future is pending, which names whom to ask for the next link.
    /// Asks a node what this job has there. The answer is an [`Answer::Listing`].
    pub fn list(&mut self, node: NodeId, what: ListingOf) -> Step {
        ask_for_listing(&mut self.ctx, node, what)
    }

    pub fn record_metric(&mut self, series: Series, change: Measurement) {
        self.metrics.record(series, change);
    }

    pub fn explain(&mut self, target: ExplainTarget) -> Step {
        if target.endpoint() == self.id().into() {
            return Step::Done(Answer::Explanation(self.explanation(target)));
        }
        ask_for_explanation(&mut self.ctx, target)
    }

    pub(super) fn explanation(&self, target: ExplainTarget) -> Explanation {
        let Self { ctx, objects, placement, tasks, worker, .. } = self;
        match target {
            ExplainTarget::Owner(record) => self
                .groups
                .explain(ctx, record)
                .unwrap_or_else(|| explain_as_owner(ctx, objects, placement, tasks, record)),
            ExplainTarget::Node(_, attempt_id) | ExplainTarget::Worker(_, attempt_id) => {
                explain_as_worker(ctx, objects, worker, attempt_id)
            }
        }
    }

    /// Answers with the latest of this job's first `before` attempts that ended on the node.
    pub fn history(&mut self, node: NodeId, before: u64) -> Step {
        ask_for_history(&mut self.ctx, node, before)
    }

    /// A worker sends the lines to the driver. The driver keeps them for `take_printed`.
    pub fn print(&mut self, now: Time, printed: PrintedLines) {
        self.session.advance_clock(&mut self.ctx, now);
        self.printing.print(&mut self.ctx, printed);
    }

    /// From now on, a task's error is printed at the driver if nobody has read it when its last ref is dropped, or the job ends.
    pub fn print_unread_errors(&mut self) {
        self.objects.unread_errors_mut().enable();
    }

    /// The program is about to be given this error, which an [`Answer::Failed`] has carried.
    pub fn mark_error_read(&mut self, failure: &Arc<Failure>) {
        self.objects.unread_errors().mark_read(failure);
    }

    pub fn has_printed(&self) -> bool {
        self.printing.has_unshown()
    }

    pub fn take_printed(&mut self) -> Vec<PrintedLines> {
        self.printing.take_unshown()
    }

    /// Reports now how many printed lines have been left out. This is heeded at most once a second.
    pub fn report_omissions(&mut self) {
        self.printing.report_omissions(&mut self.ctx);
    }
}
