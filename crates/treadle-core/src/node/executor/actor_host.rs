//! The actors that live on this node. Each caller's calls in one concurrency group go to an actor's worker in order, and
//! the worker runs them only while it holds a lease from the actor's owner.
//!
//! The lease ensures that an instance has stopped before its owner starts another instance elsewhere.
//!
//! A call's inputs are copied into the worker with the call. So calls are sent in *windows* of limited size, and the next
//! window opens when the worker starts the last call of the one before.

use std::collections::VecDeque;
use std::mem;

use super::leases::Leases;
use super::tasks::{Inputs, Task, TaskState, TaskTable};
use super::worker_pool::WorkerPool;
use crate::node::context::Context;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{ActorCall, NodeToOwner, ReadMiss};
use crate::protocol::time::Time;
use crate::protocol::timing::COLLECT_GARBAGE_EVERY;
use crate::{Map, Set};

const WINDOW_BYTES: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct ActorHost {
    actors: Map<RecordId, Actor>,
    /// The actors and callers whose next call may have become ready to send.
    dirty: Vec<(RecordId, OwnerId)>,
    next_collection_at: Time,
}

#[derive(Debug)]
struct Actor {
    epoch: Attempt,
    worker: OwnerId,
    constructor_name: String,
    /// The actor's owner was last told that the worker is frozen.
    is_frozen: bool,
    /// The actor's owner has said that only dead or silent processes may have a handle.
    is_unreferenced: bool,
    callers: Map<OwnerId, CallQueue>,
    /// The current window of each concurrency group.
    windows: Map<u16, Window>,
}

#[derive(Debug, Default)]
struct Window {
    bytes: u64,
    /// The call that filled the window, if one has.
    last_call: Option<AttemptId>,
    /// The window is full, but one call may pass if its caller is not that of `last_call`.
    admits_another_caller: bool,
}

impl Window {
    fn admits(&self, caller: OwnerId) -> bool {
        self.last_call.is_none_or(|last| self.admits_another_caller && last.record.owner != caller)
    }
}

#[derive(Debug, Default)]
struct CallQueue {
    /// Each concurrency group's calls that have not been sent to the worker, in order. Some of them may have ended since
    /// they were queued. No group holds up another, whose calls it may be waiting for.
    groups: Map<u16, VecDeque<AttemptId>>,
    /// A call from an earlier round was sent before its caller heard of a missing input, and is dropped.
    first_valid_round: u32,
    /// Whether some queued call may have missed an input.
    may_have_miss: bool,
}

#[derive(Debug)]
pub(super) enum CallRefused {
    ActorNotHere,
    /// The caller will send the call again in a new round, so the call must be dropped without a report.
    StaleRound,
}

/// The calls of one caller that can be sent to an actor now.
#[derive(Debug)]
pub(super) struct ReadyCalls {
    pub worker: OwnerId,
    pub calls: Vec<AttemptId>,
    /// The calls that are next in their groups, and lack only their inputs.
    pub awaiting_inputs: Vec<AttemptId>,
    pub missed: Option<MissedCall>,
}

/// An input of `call` is missing. The later calls in its group must not overtake it, so they have been `dropped` from the
/// queue, and their caller sends them again in a new round.
#[derive(Debug)]
pub(super) struct MissedCall {
    pub call: AttemptId,
    pub miss: ReadMiss,
    pub dropped: VecDeque<AttemptId>,
    pub queued_in_other_groups: Vec<AttemptId>,
}

/// These methods track the actors on this node, and queue each caller's calls in order.
impl ActorHost {
    pub fn worker_of(&self, actor: RecordId, epoch: Attempt) -> Option<OwnerId> {
        self.actors.get(&actor).filter(|actor| actor.epoch == epoch).map(|actor| actor.worker)
    }

    pub fn epoch_of(&self, actor: RecordId) -> Option<Attempt> {
        self.actors.get(&actor).map(|actor| actor.epoch)
    }

    pub fn is_hosted_by(&self, actor: RecordId, worker: OwnerId) -> bool {
        self.actors.get(&actor).is_some_and(|actor| actor.worker == worker)
    }

    pub fn is_frozen(&self, actor: RecordId) -> bool {
        self.actors.get(&actor).is_some_and(|actor| actor.is_frozen)
    }

    pub fn is_unreferenced(&self, actor: RecordId) -> bool {
        self.actors.get(&actor).is_some_and(|actor| actor.is_unreferenced)
    }

    pub fn count(&self) -> usize {
        self.actors.len()
    }

    fn in_worker(&mut self, actor: RecordId, worker: OwnerId) -> Option<&mut Actor> {
        self.actors.get_mut(&actor).filter(|actor| actor.worker == worker)
    }

    /// Each actor's constructor, with its worker and its name.
    pub fn instances(&self) -> impl Iterator<Item = (AttemptId, OwnerId, &String)> {
        self.actors
            .iter()
            .map(|(&record, it)| (AttemptId { record, attempt: it.epoch }, it.worker, &it.constructor_name))
    }

    pub fn add(&mut self, actor: RecordId, epoch: Attempt, worker: OwnerId, constructor_name: String) {
        let (is_frozen, is_unreferenced, callers, windows) = Default::default();
        self.actors
            .insert(actor, Actor { epoch, worker, constructor_name, is_frozen, is_unreferenced, callers, windows });
    }

    /// Lists the actors that a process owns, each with its epoch and its worker.
    pub fn owned_by(&self, owner: OwnerId) -> impl Iterator<Item = (RecordId, Attempt, OwnerId)> {
        self.actors.iter().filter(move |(id, _)| id.owner == owner).map(|(&id, actor)| (id, actor.epoch, actor.worker))
    }

    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.actors.keys().map(|actor| actor.owner)
    }

    pub fn forget_dead_callers(&mut self, ctx: &Context) {
        for actor in self.actors.values_mut() {
            actor
                .callers
                .retain(|&caller, queue| queue.groups.values().any(|calls| !calls.is_empty()) || !ctx.is_dead(caller));
        }
    }

    /// Removes the actor if `worker` still hosts it, and returns the actor's epoch and its queued calls.
    pub fn remove(&mut self, ctx: &mut Context, actor: RecordId, worker: OwnerId) -> Option<(Attempt, Vec<AttemptId>)> {
        self.in_worker(actor, worker)?;
        let Actor { epoch, callers, .. } = self.actors.remove(&actor)?;
        callers.keys().for_each(|&caller| ctx.send_to_owner(caller, NodeToOwner::CallsWillBeAnswered { actor, epoch }));
        Some((epoch, callers.into_values().flat_map(|queue| queue.groups.into_values().flatten()).collect()))
    }

    /// Tells the actor's owner when the actor's worker is given up on, and when the worker answers again.
    pub fn set_frozen(&mut self, ctx: &mut Context, actor: RecordId, worker: OwnerId, is_frozen: bool) {
        if let Some(hosted) = self.in_worker(actor, worker).filter(|hosted| hosted.is_frozen != is_frozen) {
            hosted.is_frozen = is_frozen;
            ctx.send_to_owner(actor.owner, NodeToOwner::ActorFrozen { actor, epoch: hosted.epoch, is_frozen });
        }
    }

    pub fn enqueue(&mut self, call: ActorCall, attempt_id: AttemptId, group: u16) -> Result<(), CallRefused> {
        let actor = self
            .actors
            .get_mut(&call.actor)
            .filter(|actor| actor.epoch == call.epoch)
            .ok_or(CallRefused::ActorNotHere)?;
        let queue = actor.callers.entry(attempt_id.record.owner).or_default();
        if call.round < queue.first_valid_round {
            return Err(CallRefused::StaleRound);
        }
        queue.groups.entry(group).or_default().push_back(attempt_id);
        self.mark_dirty(call.actor, attempt_id.record.owner);
        Ok(())
    }

    /// Returns false, and does nothing, if `worker` no longer hosts the actor.
    pub fn enqueue_at_front(&mut self, actor: RecordId, worker: OwnerId, attempt_id: AttemptId, group: u16) -> bool {
        let Some(hosted) = self.in_worker(actor, worker) else { return false };
        hosted
            .callers
            .entry(attempt_id.record.owner)
            .or_default()
            .groups
            .entry(group)
            .or_default()
            .push_front(attempt_id);
        self.on_call_left_queue_of_worker(actor, attempt_id);
        self.on_input_missing(actor, attempt_id.record.owner);
        true
    }

    /// Refuses the rest of the call's round, and returns the caller's queued calls, which must be dropped.
    pub fn void_round(&mut self, call: ActorCall, caller: OwnerId) -> Vec<AttemptId> {
        let Some(actor) = self.actors.get_mut(&call.actor).filter(|actor| actor.epoch == call.epoch) else {
            return Vec::new();
        };
        let queue = actor.callers.entry(caller).or_default();
        queue.void_round(call.round);
        mem::take(&mut queue.groups).into_values().flatten().collect()
    }

    /// The worker has started this call, or will never do so. If the call ended a window, the next window opens.
    pub fn on_call_left_queue_of_worker(&mut self, actor: RecordId, call: AttemptId) {
        if let Some(hosted) = self.actors.get_mut(&actor)
            && let Some(window) = hosted.windows.values_mut().find(|window| window.last_call == Some(call))
        {
            *window = Window::default();
            // The callers are served from the end of the list, so this caller's turn comes after the others'.
            let others = hosted.callers.keys().copied().filter(|&caller| caller != call.record.owner);
            self.dirty.extend([call.record.owner].into_iter().chain(others).map(|caller| (actor, caller)));
        }
    }

    /// Lets one call of another caller pass each window that a single caller has filled. `sent` lists the worker's calls.
    pub fn admit_another_caller(
        &mut self,
        actor: RecordId,
        tasks: &TaskTable,
        sent: impl Iterator<Item = AttemptId> + Clone,
    ) {
        let Some(hosted) = self.actors.get_mut(&actor) else { return };
        for (&group, window) in hosted.windows.iter_mut().filter(|(_, window)| !window.admits_another_caller) {
            let mut in_group = sent.clone().filter(|&call| tasks[call].batch.template.concurrency_group == group);
            if window.last_call.is_some_and(|last| in_group.all(|call| call.record.owner == last.record.owner)) {
                window.admits_another_caller = true;
                self.dirty.extend(hosted.callers.keys().map(|&caller| (actor, caller)));
            }
        }
    }

    pub fn on_input_missing(&mut self, actor: RecordId, caller: OwnerId) {
        if let Some(queue) = self.actors.get_mut(&actor).and_then(|hosted| hosted.callers.get_mut(&caller)) {
            queue.may_have_miss = true;
            self.mark_dirty(actor, caller);
        }
    }

    pub fn mark_dirty(&mut self, actor: RecordId, caller: OwnerId) {
        if self.dirty.last() != Some(&(actor, caller)) {
            self.dirty.push((actor, caller));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.actors.is_empty()
    }

    pub fn has_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Takes the ready calls from the front of some caller's queue. The caller of this method must send them.
    pub fn next_ready(&mut self, tasks: &mut TaskTable) -> Option<ReadyCalls> {
        while let Some((id, caller)) = self.dirty.pop() {
            if let Some(actor) = self.actors.get_mut(&id)
                && let Some(queue) = actor.callers.get_mut(&caller)
            {
                let (calls, awaiting_inputs) = queue.take_ready(tasks, &mut actor.windows);
                let (worker, missed) = (actor.worker, queue.take_first_miss(tasks));
                // Another call may have missed an input too.
                self.dirty.extend(missed.as_ref().map(|_| (id, caller)));
                return Some(ReadyCalls { worker, calls, awaiting_inputs, missed });
            }
        }
        None
    }

    pub fn check_invariants(&self, tasks: &TaskTable, workers: &WorkerPool) {
        let mut queued = 0;
        for (&id, actor) in &self.actors {
            assert_eq!(workers.get(actor.worker).and_then(|worker| worker.actor()), Some(id), "an actor has no worker");
            let mut last_calls = actor.windows.values().filter_map(|window| window.last_call);
            assert!(last_calls.all(|call| tasks.get(call).is_some()), "a window would never open: of {id:?}");
            let groups = actor.callers.iter().flat_map(|(&caller, it)| it.groups.values().map(move |it| (caller, it)));
            for (caller, queue) in groups {
                let mut calls = queue.iter().filter_map(|&call| tasks.get(call)).peekable();
                let is_stuck = calls.peek().is_some_and(|next| {
                    let window = actor.windows.get(&next.batch.template.concurrency_group);
                    !matches!(next.inputs, Inputs::Coming) && window.is_none_or(|it| it.admits(caller))
                });
                assert!(!is_stuck || self.dirty.contains(&(id, caller)), "a call would never be sent: to {id:?}");
                queued += calls.count();
            }
        }
        let is_queued_call =
            |(_, task): &(AttemptId, &Task)| task.batch.call.is_some() && task.state == TaskState::Queued;
        assert_eq!(tasks.iter().filter(is_queued_call).count(), queued, "a call is in no actor's queue");
    }
}

impl CallQueue {
    /// Refuses the rest of a round.
    fn void_round(&mut self, round: u32) {
        self.first_valid_round = self.first_valid_round.max(round) + 1;
    }

    /// Returns the calls that can be sent now, and those that could be if they had their inputs.
    fn take_ready(
        &mut self,
        tasks: &mut TaskTable,
        windows: &mut Map<u16, Window>,
    ) -> (Vec<AttemptId>, Vec<AttemptId>) {
        let (mut ready, mut awaiting_inputs) = (Vec::new(), Vec::new());
        for (&group, calls) in &mut self.groups {
            let window = windows.entry(group).or_default();
            while let Some(&call) = calls.front().filter(|call| window.admits(call.record.owner)) {
                if let Some(task) = tasks.get(call) {
                    if !task.has_inputs() {
                        awaiting_inputs.push(call);
                        break;
                    }
                    window.bytes += task.queued_bytes();
                    if !mem::take(&mut window.admits_another_caller) && window.bytes >= WINDOW_BYTES {
                        window.last_call = Some(call);
                        tasks.end_window_with(call);
                    }
                    ready.push(call);
                }
                calls.pop_front();
            }
        }
        (ready, awaiting_inputs)
    }

    /// Takes the first call of some group that has missed an input out of the queue, together with all the calls behind
    /// it. The calls before it may wait for a long time, and its caller must not.
    fn take_first_miss(&mut self, tasks: &TaskTable) -> Option<MissedCall> {
        let miss_of = |(position, &call): (usize, &AttemptId)| match tasks.get(call)? {
            Task { inputs: Inputs::Missing(miss), batch, .. } => {
                Some((batch.template.concurrency_group, position, call, *miss, batch.call?.round))
            }
            _ => None,
        };
        let first_miss = || self.groups.values().find_map(|calls| calls.iter().enumerate().find_map(miss_of));
        let found = self.may_have_miss.then(first_miss).flatten();
        self.may_have_miss = found.is_some();
        let (group, position, call, miss, round) = found?;
        self.void_round(round);
        let mut dropped = self.groups.get_mut(&group)?.split_off(position);
        dropped.pop_front();
        let other_groups = self.groups.iter().filter(|(other, _)| **other != group);
        let queued_in_other_groups = other_groups.flat_map(|(_, calls)| calls).copied().collect();
        Some(MissedCall { call, miss, dropped, queued_in_other_groups })
    }
}

/// These methods find the actors that hold resources and may never be used again.
impl ActorHost {
    pub fn set_unreferenced(&mut self, actor: RecordId, epoch: Attempt, is_unreferenced: bool) {
        if let Some(hosted) = self.actors.get_mut(&actor).filter(|hosted| hosted.epoch == epoch) {
            hosted.is_unreferenced = is_unreferenced;
        }
    }

    /// Lists each actor's worker, with whether no call can reach the actor until some silence ends.
    pub fn workers(&self, leases: &Leases) -> impl Iterator<Item = (OwnerId, bool)> {
        self.actors.iter().map(|(id, actor)| (actor.worker, actor.is_unreferenced || leases.has_lapsed(id.owner)))
    }

    /// Asks the actors' owners to release the handles that only reference cycles hold, unless they were asked lately.
    pub fn request_garbage_collection(&mut self, ctx: &mut Context, leases: &Leases) {
        if ctx.now() >= self.next_collection_at {
            self.next_collection_at = ctx.now() + COLLECT_GARBAGE_EVERY;
            let answering = Set::from_iter(self.owners().filter(|&owner| !leases.has_lapsed(owner)));
            answering.into_iter().for_each(|owner| ctx.send_to_owner(owner, NodeToOwner::CollectGarbage));
        }
    }
}
