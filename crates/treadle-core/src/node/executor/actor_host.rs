//! The actors that live on this node. Each caller's calls go to an actor's worker in order, and the worker runs them
//! only while it holds a lease from the actor's owner.
//!
//! The lease ensures that an instance has stopped before its owner starts another instance elsewhere.

use std::collections::VecDeque;
use std::mem;

use super::tasks::{Inputs, Task, TaskState, TaskTable};
use super::worker_pool::WorkerPool;
use crate::node::context::Context;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{ActorCall, NodeToOwner, ReadMiss};
use crate::protocol::time::Time;
use crate::protocol::timing::{LEASE, RENEW_LEASE_EVERY};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct ActorHost {
    actors: Map<RecordId, Actor>,
    /// One lease covers all of one owner's actors on this node.
    leases: Map<OwnerId, Lease>,
    /// The actors and callers whose next call may have become ready to send.
    dirty: Vec<(RecordId, OwnerId)>,
}

#[derive(Debug)]
struct Actor {
    epoch: Attempt,
    worker: OwnerId,
    /// The actor's owner was last told that the worker is frozen.
    is_frozen: bool,
    callers: Map<OwnerId, CallQueue>,
}

#[derive(Debug, Default)]
struct CallQueue {
    /// The calls that have not been sent to the worker, in order. Some of them may have ended since they were queued.
    calls: VecDeque<AttemptId>,
    /// A call from an earlier round was sent before its caller heard of a missing input, and is dropped.
    first_valid_round: u32,
}

/// The times of a lease are by the clock that includes pauses, because a lease must run out even while this node is
/// frozen.
#[derive(Debug, Default)]
struct Lease {
    until: Time,
    asked_at: Option<Time>,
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
        self.actors.insert(actor, Actor { epoch, worker, is_frozen: false, callers: Map::default() });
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

    pub fn enqueue(&mut self, call: ActorCall, attempt_id: AttemptId) -> Result<(), CallRefused> {
        let actor = self
            .actors
            .get_mut(&call.actor)
            .filter(|actor| actor.epoch == call.epoch)
            .ok_or(CallRefused::ActorNotHere)?;
        let queue = actor.callers.entry(attempt_id.record.owner).or_default();
        if call.round < queue.first_valid_round {
            return Err(CallRefused::StaleRound);
        }
        queue.calls.push_back(attempt_id);
        self.mark_dirty(call.actor, attempt_id.record.owner);
        Ok(())
    }

    /// Returns false, and does nothing, if `worker` no longer hosts the actor.
    pub fn enqueue_at_front(&mut self, actor: RecordId, worker: OwnerId, attempt_id: AttemptId) -> bool {
        let Some(hosted) = self.in_worker(actor, worker) else { return false };
        hosted.callers.entry(attempt_id.record.owner).or_default().calls.push_front(attempt_id);
        self.mark_dirty(actor, attempt_id.record.owner);
        true
    }

    /// Refuses the rest of the call's round, and returns the caller's queued calls, which must be dropped.
    pub fn void_round(&mut self, call: ActorCall, caller: OwnerId) -> VecDeque<AttemptId> {
        let actor = self.actors.get_mut(&call.actor).filter(|actor| actor.epoch == call.epoch);
        actor.map(|actor| actor.callers.entry(caller).or_default().void_round(call.round)).unwrap_or_default()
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
    pub fn next_ready(&mut self, tasks: &TaskTable) -> Option<ReadyCalls> {
        while let Some((actor, caller)) = self.dirty.pop() {
            if let Some(actor) = self.actors.get_mut(&actor)
                && let Some(queue) = actor.callers.get_mut(&caller)
            {
                let (calls, obstacle) = queue.take_ready(tasks);
                return Some(ReadyCalls { worker: actor.worker, calls, obstacle });
            }
        }
        None
    }

    pub fn check_invariants(&self, tasks: &TaskTable, workers: &WorkerPool) {
        let mut queued = 0;
        for (&id, actor) in &self.actors {
            assert_eq!(workers.get(actor.worker).and_then(|worker| worker.actor), Some(id), "an actor has no worker");
            for (&caller, queue) in &actor.callers {
                let mut calls = queue.calls.iter().filter_map(|&call| tasks.get(call)).peekable();
                let is_stuck = calls.peek().is_some_and(|next| !matches!(next.inputs, Inputs::Coming));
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
    fn void_round(&mut self, round: u32) -> VecDeque<AttemptId> {
        self.first_valid_round = self.first_valid_round.max(round) + 1;
        mem::take(&mut self.calls)
    }

    fn take_ready(&mut self, tasks: &TaskTable) -> (Vec<AttemptId>, Option<CallBlockedBy>) {
        let mut ready = Vec::new();
        while let Some(call) = self.calls.pop_front() {
            let Some(task) = tasks.get(call) else { continue };
            if task.has_inputs() {
                ready.push(call);
            } else if let (&Inputs::Missing(miss), Some(ActorCall { round, .. })) = (&task.inputs, task.batch.call) {
                return (ready, Some(CallBlockedBy::InputMissing { call, miss, dropped: self.void_round(round) }));
            } else {
                self.calls.push_front(call);
                return (ready, Some(CallBlockedBy::AwaitsInputs(call)));
            }
        }
        (ready, None)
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
                ctx.send_to_owner(owner, NodeToOwner::RenewLease { asked });
            }
        }
    }

    /// A lease runs from when this node asked for it. However late the grant arrives, the lease therefore ends before
    /// its owner thinks that it has ended.
    pub fn on_lease_granted(&mut self, ctx: &mut Context, owner: OwnerId, asked: Time) {
        let Some(lease) = self.leases.get_mut(&owner) else { return };
        lease.until = asked + LEASE;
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
