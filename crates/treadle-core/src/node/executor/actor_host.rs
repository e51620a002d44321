//! The actors that live on this node. Each caller's calls go to an actor's worker in order, and the worker runs them
//! only while it holds a lease from the actor's owner.
//!
//! The lease ensures that an instance has stopped before its owner starts another instance elsewhere.
//!
//! A call's inputs are copied into the worker with the call. So calls are sent in *windows* of limited size, and the next
//! window opens when the worker starts the last call of the one before.

use std::collections::VecDeque;
use std::mem;

use super::tasks::{Inputs, Task, TaskState, TaskTable};
use super::worker_pool::WorkerPool;
use crate::node::context::Context;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{ActorCall, NodeToOwner, ReadMiss};
use crate::protocol::time::Time;
use crate::protocol::timing::{COLLECT_GARBAGE_EVERY, GIVE_UP_AFTER, LEASE, RENEW_LEASE_EVERY};
use crate::{Map, Set};

const WINDOW_BYTES: u64 = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct ActorHost {
    actors: Map<RecordId, Actor>,
    /// One lease covers all of one owner's actors on this node.
    leases: Map<OwnerId, Lease>,
    /// The actors and callers whose next call may have become ready to send.
    dirty: Vec<(RecordId, OwnerId)>,
    next_collection_at: Time,
}

#[derive(Debug)]
struct Actor {
    epoch: Attempt,
    worker: OwnerId,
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
}

#[derive(Debug, Default)]
struct CallQueue {
    /// The calls that have not been sent to the worker, in order. Some of them may have ended since they were queued.
    calls: VecDeque<AttemptId>,
    /// A call from an earlier round was sent before its caller heard of a missing input, and is dropped.
    first_valid_round: u32,
    /// The concurrency group of the latest call.
    latest_group: u16,
    /// The first call in that group, while it is queued. No window holds it back, since the calls before it may be
    /// waiting for it.
    first_in_latest_group: Option<AttemptId>,
    /// Whether some queued call may have missed an input.
    may_have_miss: bool,
}

/// The times of a lease are by the clock that includes pauses, because a lease must run out even while this node is
/// frozen.
#[derive(Debug, Default)]
struct Lease {
    until: Time,
    asked_at: Option<Time>,
    /// Since when a request has been unanswered, by the running clock.
    unanswered_since: Option<Time>,
    /// Whether the owner has been silent for so long that its actors' resources are lent.
    has_lapsed: bool,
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
    /// What holds up the caller's next call, if the caller has more calls queued.
    pub obstacle: Option<CallBlockedBy>,
}

#[derive(Debug)]
pub(super) enum CallBlockedBy {
    AwaitsInputs(AttemptId),
    /// An input of `call` is missing. Later calls must not overtake that call, so they have been `dropped` from the
    /// queue, and their caller sends them again in a new round.
    InputMissing {
        call: AttemptId,
        miss: ReadMiss,
        dropped: VecDeque<AttemptId>,
    },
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

    pub fn count(&self) -> usize {
        self.actors.len()
    }

    fn in_worker(&mut self, actor: RecordId, worker: OwnerId) -> Option<&mut Actor> {
        self.actors.get_mut(&actor).filter(|actor| actor.worker == worker)
    }

    pub fn add(&mut self, ctx: &mut Context, actor: RecordId, epoch: Attempt, worker: OwnerId) {
        let (is_frozen, is_unreferenced, callers, windows) = Default::default();
        self.actors.insert(actor, Actor { epoch, worker, is_frozen, is_unreferenced, callers, windows });
        ctx.send_to_owner(worker, NodeToOwner::LeaseUntil(self.leases.entry(actor.owner).or_default().until));
        self.renew_leases(ctx);
    }

    /// Removes the actor if `worker` still hosts it, and returns the actor's epoch and its queued calls.
    pub fn remove(&mut self, ctx: &mut Context, actor: RecordId, worker: OwnerId) -> Option<(Attempt, Vec<AttemptId>)> {
        self.in_worker(actor, worker)?;
        let Actor { epoch, callers, .. } = self.actors.remove(&actor)?;
        callers.keys().for_each(|&caller| ctx.send_to_owner(caller, NodeToOwner::CallsWillBeAnswered { actor, epoch }));
        Some((epoch, callers.into_values().flat_map(|queue| queue.calls).collect()))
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
        if mem::replace(&mut queue.latest_group, group) != group {
            queue.first_in_latest_group = Some(attempt_id);
        }
        queue.calls.push_back(attempt_id);
        self.mark_dirty(call.actor, attempt_id.record.owner);
        Ok(())
    }

    /// Returns false, and does nothing, if `worker` no longer hosts the actor.
    pub fn enqueue_at_front(&mut self, actor: RecordId, worker: OwnerId, attempt_id: AttemptId) -> bool {
        let Some(hosted) = self.in_worker(actor, worker) else { return false };
        hosted.callers.entry(attempt_id.record.owner).or_default().calls.push_front(attempt_id);
        self.on_call_left_queue_of_worker(actor, attempt_id);
        self.on_input_missing(actor, attempt_id.record.owner);
        true
    }

    /// Refuses the rest of the call's round, and returns the caller's queued calls, which must be dropped.
    pub fn void_round(&mut self, call: ActorCall, caller: OwnerId) -> VecDeque<AttemptId> {
        let actor = self.actors.get_mut(&call.actor).filter(|actor| actor.epoch == call.epoch);
        actor.map(|actor| actor.callers.entry(caller).or_default().void_round_from(0, call.round)).unwrap_or_default()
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
        while let Some((actor, caller)) = self.dirty.pop() {
            if let Some(actor) = self.actors.get_mut(&actor)
                && let Some(queue) = actor.callers.get_mut(&caller)
            {
                let (calls, obstacle) = queue.take_ready(tasks, &mut actor.windows);
                return Some(ReadyCalls { worker: actor.worker, calls, obstacle });
            }
        }
        None
    }

    pub fn check_invariants(&self, tasks: &TaskTable, workers: &WorkerPool) {
        let mut queued = 0;
        for (&id, actor) in &self.actors {
            assert_eq!(workers.get(actor.worker).and_then(|worker| worker.actor), Some(id), "an actor has no worker");
            let mut last_calls = actor.windows.values().filter_map(|window| window.last_call);
            assert!(last_calls.all(|call| tasks.get(call).is_some()), "a window would never open: of {id:?}");
            for (&caller, queue) in &actor.callers {
                let mut calls = queue.calls.iter().filter_map(|&call| tasks.get(call)).peekable();
                let is_stuck = calls.peek().is_some_and(|next| {
                    let window = actor.windows.get(&next.batch.template.concurrency_group);
                    !matches!(next.inputs, Inputs::Coming) && window.is_none_or(|it| it.last_call.is_none())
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
    /// Refuses the rest of a round, and returns the calls from this position on.
    fn void_round_from(&mut self, position: usize, round: u32) -> VecDeque<AttemptId> {
        self.first_valid_round = self.first_valid_round.max(round) + 1;
        let dropped = self.calls.split_off(position);
        self.first_in_latest_group.take_if(|first| dropped.contains(first));
        dropped
    }

    fn take_ready(
        &mut self,
        tasks: &mut TaskTable,
        windows: &mut Map<u16, Window>,
    ) -> (Vec<AttemptId>, Option<CallBlockedBy>) {
        let mut ready = Vec::new();
        while let Some(&call) = self.calls.front() {
            if let Some(task) = tasks.get(call) {
                let window = windows.entry(task.batch.template.concurrency_group).or_default();
                let is_held_back = window.last_call.is_some() && self.first_in_latest_group.is_none_or(|it| it == call);
                if is_held_back || !task.has_inputs() {
                    let awaited = (!is_held_back).then_some(CallBlockedBy::AwaitsInputs(call));
                    return (ready, self.take_first_miss(tasks).or(awaited));
                }
                window.bytes += task.queued_bytes();
                if window.bytes >= WINDOW_BYTES && window.last_call.is_none() {
                    window.last_call = Some(call);
                    tasks.end_window_with(call);
                }
                ready.push(call);
            }
            self.first_in_latest_group.take_if(|first| *first == call);
            self.calls.pop_front();
        }
        (ready, None)
    }

    /// Takes the first call that has missed an input out of the queue, together with all the calls behind it. The calls
    /// before it may wait for a long time, and its caller must not.
    fn take_first_miss(&mut self, tasks: &TaskTable) -> Option<CallBlockedBy> {
        let miss_of = |(position, &call): (usize, &AttemptId)| match tasks.get(call)? {
            Task { inputs: Inputs::Missing(miss), batch, .. } => Some((position, call, *miss, batch.call?.round)),
            _ => None,
        };
        let (position, call, miss, round) =
            mem::take(&mut self.may_have_miss).then(|| self.calls.iter().enumerate().find_map(miss_of))??;
        let dropped = self.void_round_from(position + 1, round);
        self.calls.pop_back();
        self.first_in_latest_group.take_if(|first| *first == call);
        Some(CallBlockedBy::InputMissing { call, miss, dropped })
    }
}

/// These methods find the actors that hold resources and may never be used again.
impl ActorHost {
    pub fn set_unreferenced(&mut self, actor: RecordId, epoch: Attempt, is_unreferenced: bool) {
        if let Some(hosted) = self.actors.get_mut(&actor).filter(|hosted| hosted.epoch == epoch) {
            hosted.is_unreferenced = is_unreferenced;
        }
    }

    /// Returns the owners that have just been found to be silent.
    pub fn take_lapsed_leases(&mut self, now: Time) -> Set<OwnerId> {
        let has_just_lapsed = |(&owner, lease): (&OwnerId, &mut Lease)| {
            let is_silent = lease.unanswered_since.is_some_and(|since| now - since >= GIVE_UP_AFTER);
            (is_silent && !mem::replace(&mut lease.has_lapsed, true)).then_some(owner)
        };
        self.leases.iter_mut().filter_map(has_just_lapsed).collect()
    }

    /// Lists each actor's worker, with whether no call can reach the actor until some silence ends.
    pub fn workers(&self) -> impl Iterator<Item = (OwnerId, bool)> {
        let has_lapsed = |id: &RecordId| self.leases.get(&id.owner).is_some_and(|lease| lease.has_lapsed);
        self.actors.iter().map(move |(id, actor)| (actor.worker, actor.is_unreferenced || has_lapsed(id)))
    }

    /// Asks the actors' owners to release the handles that only reference cycles hold, unless they were asked lately.
    pub fn request_garbage_collection(&mut self, ctx: &mut Context) {
        if ctx.now() >= self.next_collection_at {
            self.next_collection_at = ctx.now() + COLLECT_GARBAGE_EVERY;
            let answering = self.leases.iter().filter(|(_, lease)| !lease.has_lapsed);
            answering.for_each(|(&owner, _)| ctx.send_to_owner(owner, NodeToOwner::CollectGarbage));
        }
    }
}

/// These methods renew the leases that let this node run calls to each owner's actors.
impl ActorHost {
    /// Renews the leases that are due, and forgets unused leases and dead callers.
    pub fn tick(&mut self, ctx: &mut Context) {
        let owners: Set<OwnerId> = self.actors.keys().map(|actor| actor.owner).collect();
        self.leases.retain(|owner, _| owners.contains(owner));
        for actor in self.actors.values_mut() {
            actor.callers.retain(|&caller, queue| !queue.calls.is_empty() || !ctx.is_dead(caller));
        }
        self.renew_leases(ctx);
    }

    fn renew_leases(&mut self, ctx: &mut Context) {
        let asked = ctx.real_now();
        for (&owner, lease) in &mut self.leases {
            if lease.asked_at.is_none_or(|at| asked - at >= RENEW_LEASE_EVERY) {
                lease.asked_at = Some(asked);
                lease.unanswered_since.get_or_insert(ctx.now());
                ctx.send_to_owner(owner, NodeToOwner::RenewLease { asked });
            }
        }
    }

    /// A lease runs from when this node asked for it. However late the grant arrives, the lease therefore ends before
    /// its owner thinks that it has ended.
    pub fn on_lease_granted(&mut self, ctx: &mut Context, owner: OwnerId, asked: Time) {
        let Some(lease) = self.leases.get_mut(&owner) else { return };
        (lease.until, lease.unanswered_since, lease.has_lapsed) = (asked + LEASE, None, false);
        for (_, actor) in self.actors.iter().filter(|(id, _)| id.owner == owner) {
            ctx.send_to_owner(actor.worker, NodeToOwner::LeaseUntil(lease.until));
        }
    }

    /// Forgets the lease of an owner that has died, and returns that owner's actors with their epochs.
    pub fn remove_lease_of(&mut self, owner: OwnerId) -> Vec<(RecordId, Attempt)> {
        if self.leases.remove(&owner).is_none() {
            return Vec::new();
        }
        self.actors.iter().filter(|(id, _)| id.owner == owner).map(|(&id, actor)| (id, actor.epoch)).collect()
    }
}
