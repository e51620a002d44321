//! Sends an attempt to a node, together with whatever that node does not have yet, and removes the attempt when it has
//! ended or is abandoned.

use std::sync::Arc;
use std::time::Duration;

use super::Tasks;
use super::list_readers::{Turn, if_long};
use super::prospects::given_actors;
use super::state::in_flight::AttemptInFlight;
use super::state::input_lists::{InputState, Inputs};
use super::state::table::{Task, TaskState};
use crate::owner::objects::{INLINE_BYTES, Objects, Record, RecordState, inline_limit};
use crate::owner::placement::{DispatchOptions, Placement, ReadyTask};
use crate::owner::session::{Context, OutgoingTask};
use crate::owner::types::Target;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, Endpoint, InputListId, NodeId, ObjectId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorCall, ChildPolicy, EndingNews, LostStripes, OwnerToNode, OwnerToOwner, TaskSpec};
use crate::protocol::progress::Repeat;
use crate::protocol::task::Kind;

/// Ray refuses any function that is larger than this.
const FUNCTION_BYTES_ALWAYS_SENT: u64 = 100 << 20;
/// The size of a task's inputs is estimated from this many of them.
const SAMPLED_INPUTS: usize = 8;
/// What a node needs in order to know where a stored input is, and to fetch it.
const BYTES_PER_STORED_INPUT: usize = 384;

/// Returns about how much a node keeps in memory for a queued task: its arguments, the inputs that are not in a store,
/// and the metadata of the others. A node can neither spill those nor learn their size beforehand.
fn queued_bytes(objects: &Objects, task: &Task, inputs: Inputs) -> u32 {
    let size = |input: ObjectId| match objects.get(input.record) {
        Some(record) if matches!(record.state(), RecordState::WithOwner) => INLINE_BYTES as usize,
        Some(record) if record.locations().is_some() => BYTES_PER_STORED_INPUT,
        record => record.and_then(|record| record.piece(input.index)).map_or(0, |piece| piece.len()),
    };
    let sampled: usize = inputs.iter().take(SAMPLED_INPUTS).map(size).sum();
    let of_inputs = sampled * inputs.len().max(SAMPLED_INPUTS) / SAMPLED_INPUTS;
    u32::try_from(task.argument_bytes() + of_inputs).unwrap_or(u32::MAX)
}

/// Returns what `placement` needs to know of a task.
fn describe(serial: u64, task: &Task) -> ReadyTask<'_> {
    ReadyTask {
        serial,
        template: &task.template,
        has_been_sent: task.attempts > 0,
        may_retry: task.retries_left > 0,
        spillbacks: task.spillbacks,
    }
}

/// A node keeps a function in memory and cannot spill it, so it is sent none that is larger than its whole store.
fn refusal_of_function(ctx: &Context, task: &Task, node: NodeId) -> Option<Failure> {
    let Target::Function(function) = &task.target else { return None };
    let bytes = Some(function.code.len() as u64).filter(|&bytes| bytes > FUNCTION_BYTES_ALWAYS_SENT)?;
    let node = ctx.cluster().members().find(|member| member.id == node && member.store_bytes < bytes)?;
    let what =
        format!("{}(), which has captured {} MiB that it could be given with put()", task.template.name, bytes >> 20);
    Some(Failure::no_memory_for(&what, node))
}

/// Returns the stripes that a rerun must store, unless it is to replace its whole result.
fn lost_stripes(ctx: &Context, record: &Record, task: &Task) -> Option<Arc<LostStripes>> {
    let is_plain = task.template.replaces.is_none() && !task.template.returns.yields_items();
    let locations =
        record.locations().filter(|_| is_plain && !record.has_refs_inside() && !record.lacks_wanted_pieces())?;
    // The other stripes of an adopted result are bound to another id than a rerun's would be.
    locations.origin.is_none().then_some(())?;
    let lost = locations.holdings().filter(|(_, holders)| holders.iter().all(|&it| ctx.health(it) != Health::Healthy));
    let stripes = Vec::from_iter(lost.map(|(indices, _)| indices).filter(|it| record.wants_kept_pieces(it.clone())));
    let is_partly_lost = (1..locations.holdings().len()).contains(&stripes.len());
    is_partly_lost.then(|| Arc::new(LostStripes { attempt: locations.attempt, digest: task.digest, stripes }))
}

impl Tasks {
    /// Hands a function or a constructor whose inputs are ready to `placement`.
    pub(super) fn enqueue(&mut self, ctx: &mut Context, objects: &Objects, placement: &mut Placement, id: RecordId) {
        self.note_if_tied_rerun(ctx, objects, id);
        let task = &self.table[id];
        if task.dependencies().is_some() && self.pending_part(ctx, objects, id, usize::MAX) > Some(0) {
            self.early_readers.note_queued(id.serial);
        }
        let (ready, inputs) = (describe(id.serial, task), self.input_lists.inputs_of(task));
        let in_arguments = if_long(ctx, task.nested_refs()).filter(|_| inputs.len() == 0);
        if let Some(nested) = in_arguments.or_else(|| self.stored_list(ctx, objects, task)) {
            placement.enqueue(ctx, objects, ready, nested.len(), |position| nested[position].first());
        } else {
            placement.enqueue(ctx, objects, ready, inputs.len(), |position| inputs.at(position));
        }
    }

    /// Sends a bounded number of queued tasks to the nodes that `placement` offers.
    pub fn launch_queued_tasks(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        self.release_readers(ctx, objects, placement);
        let Some(mut round) = placement.begin_round(ctx, objects, self.unfinished_count()) else { return };
        while let Some((serial, node)) = placement.next_offer(ctx, &mut round) {
            let id = ctx.own_record(serial);
            if !self.prepare_to_launch(ctx, objects, id) {
                continue;
            }
            if let Some(failure) = refusal_of_function(ctx, &self.table[id], node) {
                placement.refuse(serial, failure);
            } else if let Turn::Send = self.take_turn(ctx, objects, placement, id, node) {
                let task = &self.table[id];
                let bytes = queued_bytes(objects, task, self.input_lists.inputs_of(task));
                let terms = placement.accept_offer(ctx, &round, describe(serial, task), bytes);
                self.send_attempt(ctx, objects, placement, id, node, Destination::Slot(terms));
            }
        }
    }

    /// Returns whether a queued task may be sent now. If one of its inputs is no longer ready, the task waits again.
    pub(super) fn prepare_to_launch(&mut self, ctx: &Context, objects: &mut Objects, id: RecordId) -> bool {
        let Some(task) = self.table.get(id).filter(|task| task.state() == TaskState::Queued) else { return false };
        if !task.inline_inputs().is_empty() {
            self.replace_inline_inputs_with_list(ctx, objects, id);
        }
        let is_input_sought = self.sought_input(objects, &self.table[id]).is_some();
        let task = &mut self.table[id];
        let is_ready = !is_input_sought
            && task.input_list().is_none_or(|list| matches!(self.input_lists.state(list), InputState::Ready));
        if !is_ready {
            task.set_state(TaskState::Waiting);
            self.to_advance.push_back(id.serial);
        }
        is_ready
    }

    /// Starts a new attempt at a task, and puts it in the outbox behind the function and the input list that it needs.
    pub(super) fn send_attempt(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        node: NodeId,
        destination: Destination,
    ) {
        self.set_blocked_by(ctx, objects, id, None);
        let repeat = self.table[id].repeat.take();
        if let Some(repeat) = repeat {
            self.count_repeat(ctx, id, repeat);
        }
        let is_list_ready = self.has_ready_list(ctx, objects, id, node);
        let task = &mut self.table[id];
        self.suspect_children.before_sending(&mut task.template, node);
        if task.retries_left == 0 && task.template.tenure.as_ref().is_some_and(|it| it.is_replaceable) {
            Arc::make_mut(&mut task.template).tenure.iter_mut().for_each(|it| it.is_replaceable = false);
        }
        ctx.send_job(node);
        placement.before_sending(ctx, id.serial, &task.template, node);
        if let Target::Function(function) = &task.target {
            self.functions.send(ctx, function, node);
        }
        if let Some(list) = task.input_list() {
            self.input_lists.send(ctx, objects, list, id.serial, node);
        }
        let bytes = queued_bytes(objects, task, self.input_lists.inputs_of(task));
        if let Some(actor) = task.target.actor() {
            self.calls.on_attempt_sent(actor, task.template.concurrency_group, bytes as usize);
        }
        let (room, may_spill_back, call) = match destination {
            Destination::Slot(DispatchOptions { room, may_spill_back }) => (Some(room), may_spill_back, None),
            Destination::Actor(call) => (None, false, Some(call)),
        };
        // The purpose of a rerun is to replace replicas, so its result is stored however small it is.
        let is_rerun =
            task.template.replaces.is_some() || (task.template.kind != Kind::Actor && !objects[id].is_pending());
        let inline_bytes = if is_rerun { 0 } else { inline_limit(ctx, objects.bytes_in_memory()) };
        let spec = TaskSpec {
            is_list_ready,
            given_actors: given_actors(objects, task),
            ..task.begin_attempt(id.serial, may_spill_back)
        };
        self.in_flight.add(id.serial, spec.attempt, node, room, bytes);
        let replaces_others = match task.template.kind {
            Kind::Function => matches!(repeat, Some(Repeat::LostAttempt | Repeat::Straggler)),
            Kind::Actor => spec.attempt.0 > 0,
            Kind::Method => false,
        };
        if replaces_others {
            let news = EndingNews::ReplacedBy(AttemptId { record: id, attempt: spec.attempt });
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(news));
        }
        let (template, restarted) = (&task.template, is_rerun || task.has_constructed());
        let is_retry = task.has_spent_a_retry() || template.strategy.is_quarantined();
        let restores = if is_rerun { lost_stripes(ctx, &objects[id], task) } else { None };
        let outgoing = OutgoingTask { spec, template, inline_bytes, call, restarted, restores, is_retry };
        ctx.send_task(node, outgoing, || placement.estimate(template.function));
    }

    pub fn forget_unused_functions(&mut self, ctx: &mut Context) {
        self.functions.forget_unused(ctx);
    }

    /// Takes an attempt out of flight, if it is in flight, and returns its node. `took` is its run time, if it ran.
    pub(super) fn remove_attempt(
        &mut self,
        ctx: &Context,
        placement: &mut Placement,
        attempt_id: AttemptId,
        took: Option<Duration>,
    ) -> Option<NodeId> {
        let AttemptInFlight { node, room, bytes, .. } = self.in_flight.remove(attempt_id)?;
        self.readers_to_release.extend(self.early_readers.note_left(node, attempt_id.record.serial));
        if !self.silent_sources.is_empty() {
            self.silent_sources.remove(&attempt_id);
        }
        let task = &self.table[attempt_id.record];
        if let Some(room) = room {
            placement.vacate(ctx, &task.template, node, room, took);
        }
        if let Some(actor) = task.target.actor() {
            self.calls.on_attempt_removed(actor, task.template.concurrency_group, bytes as usize);
        }
        Some(node)
    }

    /// The attempt is blocked in `get` or `wait`, or its worker is frozen, so its node has room for another task.
    pub fn on_slot_released(&mut self, ctx: &Context, placement: &mut Placement, attempt_id: AttemptId) {
        if let Some((node, room)) = self.in_flight.take_room(attempt_id) {
            placement.vacate(ctx, &self.table[attempt_id.record].template, node, room, None);
        }
    }

    /// Stops waiting for an attempt. A function or a constructor is stopped, and a call is dropped only if it has not started.
    pub(super) fn abandon(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
    ) {
        let Some(node) = self.disown(ctx, objects, placement, attempt_id) else { return };
        let cancel = |children| OwnerToNode::Cancel { attempt_id, force: false, children };
        let stop = match self.table[attempt_id.record].template.kind {
            Kind::Actor => OwnerToNode::HaltActor { actor: attempt_id.record, epoch: attempt_id.attempt },
            Kind::Function => cancel(ChildPolicy::Superseded),
            Kind::Method => cancel(ChildPolicy::Unwanted),
        };
        ctx.send_to_node(node, stop);
    }

    /// Stops waiting for a rerun that nobody needs any more. It is dropped if it has not started. The rerun of a generator
    /// that was cut short may have no end, so it is interrupted in its turn, or halted if a timeout would end it with no exception.
    pub(super) fn let_rerun_run_out(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        let children = match (self.table[id].is_generator_cut_short(), self.table[id].template.timeout) {
            (true, Some(_)) => ChildPolicy::Superseded,
            (true, None) => ChildPolicy::Orphaned,
            (false, _) => ChildPolicy::Unwanted,
        };
        while let Some(attempt_id) = self.in_flight.oldest_of(id) {
            let node = self.disown(ctx, objects, placement, attempt_id).expect("the attempt is in flight");
            self.unwanted_reruns.add(node, attempt_id);
            ctx.send_to_node(node, OwnerToNode::Cancel { attempt_id, force: false, children });
        }
    }

    /// Takes an attempt out of flight before it has been reported on, and returns its node. Its arguments stay pinned until
    /// every ref that it took from them must have been registered.
    fn disown(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
    ) -> Option<NodeId> {
        self.note_possible_start(attempt_id, Repeat::LostAttempt);
        let node = self.remove_attempt(ctx, placement, attempt_id, None)?;
        objects.report_when_awaited(attempt_id.record, false);
        self.discard_held_items(ctx, objects, attempt_id);
        let task = &self.table[attempt_id.record];
        if let Some(actor) = task.target.actor() {
            self.calls.withdraw(actor, attempt_id);
        }
        if task.template.has_fates() {
            self.losers.add(attempt_id);
        }
        self.pin_arguments(ctx, objects, attempt_id, node.into());
        Some(node)
    }

    pub fn expire_unwanted_reruns(&mut self, ctx: &Context) {
        self.unwanted_reruns.expire(ctx);
    }

    /// Keeps what an attempt was given alive beyond its end, if the attempt could have taken refs from that.
    pub(super) fn pin_arguments(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        to: Endpoint,
    ) {
        let task = &self.table[attempt_id.record];
        let may_have_refs_inside = |&id: &RecordId| !objects.owns(id) || objects[id].has_refs_inside();
        let list = task.input_list().filter(|&list| self.input_lists.records(list).iter().any(may_have_refs_inside));
        if let Some(list) = list {
            self.input_lists.add_user(ctx, objects, list);
        }
        if list.is_some() || !task.nested_refs().is_empty() {
            objects.pin_arguments(ctx, attempt_id, to, task.nested_refs().to_vec(), list);
        }
    }

    pub fn on_arguments_released(&mut self, ctx: &Context, objects: &mut Objects, attempt_id: AttemptId) {
        self.in_flight.note_arguments_released(attempt_id);
        objects.unpin_arguments(ctx, attempt_id);
    }

    /// The arguments of an attempt that named this list are no longer in transit.
    pub fn on_input_list_released(&mut self, ctx: &mut Context, objects: &mut Objects, list: InputListId) {
        self.input_lists.remove_user(ctx, objects, list);
    }
}

/// Where on a node an attempt runs.
pub(super) enum Destination {
    Slot(DispatchOptions),
    Actor(ActorCall),
}
