//! The actors that live here: each caller's calls go to the worker in order, and the worker runs them under a lease.

use std::collections::VecDeque;
use std::mem;

use crate::node::Node;
use crate::node::scheduling::inputs::Inputs;
use crate::node::scheduling::tasks::{Stage, Task};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{ActorCall, AttemptResult, ChildPolicy, NodeToOwner, ReadMiss, RetirePolicy};
use crate::protocol::time::Time;
use crate::protocol::timing::{ACTOR_EXIT_LIMIT, LEASE, RENEW_LEASE_EVERY};
use crate::serial_map::SerialMap;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Actors {
    hosted: Map<RecordId, Actor>,
    leases: Map<OwnerId, Lease>,
    /// Actors, and callers of theirs whose next call may now be ready.
    stirred: Vec<(RecordId, OwnerId)>,
}

#[derive(Debug)]
struct Actor {
    epoch: Attempt,
    worker: OwnerId,
    /// Whether its owner was last told that its worker is frozen.
    is_frozen: bool,
    callers: Map<OwnerId, Caller>,
}

#[derive(Debug, Default)]
struct Caller {
    /// May name calls that have since been cancelled.
    calls: VecDeque<AttemptId>,
    first_valid_round: u32,
}

impl Caller {
    /// The calls up to the first that lacks its inputs.
    fn take_ready(&mut self, tasks: &SerialMap<AttemptId, Box<Task>>) -> Vec<AttemptId> {
        let mut ready = Vec::new();
        while let Some(&attempt_id) = self.calls.front() {
            match tasks.get(&attempt_id) {
                Some(task) if task.has_inputs() => ready.push(attempt_id),
                Some(_) => break,
                None => {}
            }
            self.calls.pop_front();
        }
        ready
    }
}

/// Covers all of one owner's actors here. Its times count pauses: a lease must run out even while we are frozen.
#[derive(Debug, Default)]
struct Lease {
    until: Time,
    asked_at: Option<Time>,
}

impl Actors {
    pub fn worker_of(&self, call: ActorCall) -> Option<OwnerId> {
        self.hosted.get(&call.actor).filter(|actor| actor.epoch == call.epoch).map(|actor| actor.worker)
    }

    /// Returns the instance's epoch if `worker` still hosts it, and its owner has yet to be told this.
    pub(super) fn set_frozen(&mut self, id: RecordId, worker: OwnerId, is_frozen: bool) -> Option<Attempt> {
        let actor = self.hosted.get_mut(&id).filter(|actor| actor.worker == worker)?;
        (mem::replace(&mut actor.is_frozen, is_frozen) != is_frozen).then_some(actor.epoch)
    }

    pub fn stir(&mut self, actor: RecordId, caller: OwnerId) {
        if self.stirred.last() != Some(&(actor, caller)) {
            self.stirred.push((actor, caller));
        }
    }
}

impl Node {
    pub(super) fn host_actor(&mut self, constructor: AttemptId, worker: OwnerId) {
        let (actor, epoch) = (constructor.record, constructor.attempt);
        if let Some(earlier) = self.actors.hosted.get(&actor) {
            self.stop_actor(actor, earlier.epoch, true);
        }
        self.workers.all.get_mut(&worker).expect("it is being fed").actor = Some(actor);
        self.actors.hosted.insert(actor, Actor { epoch, worker, is_frozen: false, callers: Map::default() });
        let until = self.actors.leases.entry(actor.owner).or_default().until;
        self.tell_owner(worker, NodeToOwner::LeaseUntil(until));
        self.renew_leases();
    }

    pub(crate) fn queue_call(&mut self, call: ActorCall, attempt_id: AttemptId) {
        let Some(actor) = self.actors.hosted.get_mut(&call.actor).filter(|actor| actor.epoch == call.epoch) else {
            return self.end_task(attempt_id, AttemptResult::ActorGone { may_have_run: false });
        };
        let caller = actor.callers.entry(attempt_id.record.owner).or_default();
        if call.round < caller.first_valid_round {
            self.remove_task(attempt_id);
        } else {
            caller.calls.push_back(attempt_id);
            self.actors.stir(call.actor, attempt_id.record.owner);
        }
    }

    pub(crate) fn feed_actors(&mut self) {
        while let Some((actor, caller)) = self.actors.stirred.pop() {
            self.feed_actor(actor, caller);
        }
    }

    fn feed_actor(&mut self, id: RecordId, caller: OwnerId) {
        let Some(actor) = self.actors.hosted.get_mut(&id) else { return };
        let Some(queue) = actor.callers.get_mut(&caller) else { return };
        let (worker, ready) = (actor.worker, queue.take_ready(&self.tasks));
        if let Some(&next) = queue.calls.front() {
            let task = &self.tasks[&next];
            if let (&Inputs::Missing(miss), Some(call)) = (&task.inputs, task.batch.call) {
                // Later calls must not overtake it, so their caller sends them again, in a new round.
                queue.first_valid_round = queue.first_valid_round.max(call.round) + 1;
                let dropped = mem::take(&mut queue.calls);
                self.end_task(next, AttemptResult::InputMissing(miss));
                dropped.into_iter().for_each(|attempt_id| _ = self.remove_task(attempt_id));
            } else {
                self.fetch_inputs(next);
            }
        }
        self.execute(worker, &ready);
    }

    /// The worker could not read an input of this call, and has dropped the calls that the same caller made after it.
    /// They all go back to the front of the caller's queue, as if this node had found the input missing.
    pub(super) fn take_back_calls_from(&mut self, worker: OwnerId, unread: AttemptId, miss: ReadMiss) {
        let (caller, first) = (unread.record.owner, self.tasks[&unread].sent_as);
        let sent = self.workers.all[&worker].sent.iter().filter(|attempt_id| attempt_id.record.owner == caller);
        let mut calls: Vec<_> = sent.map(|&attempt_id| (self.tasks[&attempt_id].sent_as, attempt_id)).collect();
        calls.retain(|&(sent_as, _)| sent_as >= first);
        calls.sort_unstable();
        self.tell_owner(worker, NodeToOwner::ResumeCalls(caller));
        for (_, attempt_id) in calls.into_iter().rev() {
            let task = &self.tasks[&attempt_id];
            let call = task.batch.call.expect("an actor's worker is sent only calls");
            if task.is_cancelled {
                self.end_task(attempt_id, AttemptResult::failed(Failure::Cancelled { task: attempt_id.record }));
            } else if let Some(actor) = self.actors.hosted.get_mut(&call.actor).filter(|it| it.worker == worker) {
                actor.callers.entry(caller).or_default().calls.push_front(attempt_id);
                self.actors.stir(call.actor, caller);
                self.unassign(worker, attempt_id);
                let task = self.tasks.get_mut(&attempt_id).expect("it was just looked at");
                task.stage = Stage::Queued;
                task.inputs = if attempt_id == unread { Inputs::Missing(miss) } else { Inputs::NotAskedFor };
            } else {
                self.end_task(attempt_id, AttemptResult::ActorGone { may_have_run: false });
            }
        }
    }

    /// Takes no more calls for the actor, and hands back those that are waiting.
    fn unhost(&mut self, id: RecordId) -> Option<Actor> {
        let mut actor = self.actors.hosted.remove(&id)?;
        for attempt_id in mem::take(&mut actor.callers).into_values().flat_map(|caller| caller.calls) {
            self.end_task(attempt_id, AttemptResult::ActorGone { may_have_run: false });
        }
        Some(actor)
    }

    pub(crate) fn stop_actor(&mut self, id: RecordId, epoch: Attempt, force: bool) {
        match self.actors.hosted.get(&id).filter(|actor| actor.epoch == epoch).map(|actor| actor.worker) {
            Some(worker) if force => {
                self.unhost(id);
                self.kill_worker(worker);
            }
            Some(worker) => self.dismiss_actor(worker, None),
            None => self.on_cancel(AttemptId { record: id, attempt: epoch }, true, ChildPolicy::Unwanted),
        }
    }

    pub(crate) fn crash_actor(&mut self, id: RecordId, epoch: Attempt) {
        if let Some(actor) = self.actors.hosted.get(&id).filter(|actor| actor.epoch == epoch) {
            self.kill_worker(actor.worker);
        }
    }

    pub(crate) fn on_exit_actor(&mut self, worker: OwnerId) {
        self.dismiss_actor(worker, Some("it called exit_actor"));
    }

    /// Lets an actor's worker exit in good order. With a `reason`, its owner does not know yet.
    pub(super) fn dismiss_actor(&mut self, worker: OwnerId, reason: Option<&str>) {
        let hosted = |id: &RecordId| self.actors.hosted.get(id).is_some_and(|actor| actor.worker == worker);
        let Some(id) = self.workers.all.get(&worker).and_then(|worker| worker.actor).filter(hosted) else { return };
        let epoch = self.unhost(id).expect("it is hosted").epoch;
        if let Some(reason) = reason.map(str::to_owned) {
            self.tell_owner(id.owner, NodeToOwner::ActorEnded { actor: id, epoch, reason, may_restart: false });
        }
        self.retire(worker, RetirePolicy::WhenIdle);
        self.workers.set_deadline(worker, Some(self.now + ACTOR_EXIT_LIMIT));
    }

    pub(super) fn on_actor_exited(&mut self, id: RecordId, worker: OwnerId, reason: &str) {
        if self.actors.hosted.get(&id).is_some_and(|actor| actor.worker == worker) {
            let epoch = self.unhost(id).expect("it is hosted").epoch;
            let reason = format!("its process ended: {reason}");
            self.tell_owner(id.owner, NodeToOwner::ActorEnded { actor: id, epoch, reason, may_restart: true });
        }
    }

    pub(crate) fn end_actors_of(&mut self, owner: OwnerId) {
        if self.actors.leases.remove(&owner).is_some() {
            let owned = self.actors.hosted.iter().filter(|(id, _)| id.owner == owner);
            for (id, epoch) in owned.map(|(id, actor)| (*id, actor.epoch)).collect::<Vec<_>>() {
                self.stop_actor(id, epoch, true);
            }
        }
    }

    pub(crate) fn tend_leases(&mut self) {
        let owners: Set<OwnerId> = self.actors.hosted.keys().map(|id| id.owner).collect();
        self.actors.leases.retain(|owner, _| owners.contains(owner));
        for actor in self.actors.hosted.values_mut() {
            actor.callers.retain(|caller, queue| !queue.calls.is_empty() || !self.transport.is_dead((*caller).into()));
        }
        self.renew_leases();
    }

    fn renew_leases(&mut self) {
        let (asked, mut due) = (self.clock.real(), Vec::new());
        for (owner, lease) in &mut self.actors.leases {
            if lease.asked_at.is_none_or(|at| asked - at >= RENEW_LEASE_EVERY) {
                lease.asked_at = Some(asked);
                due.push(*owner);
            }
        }
        due.into_iter().for_each(|owner| self.tell_owner(owner, NodeToOwner::RenewLease { asked }));
    }

    /// A lease runs from when it was asked for, so however late it comes, it ends before its owner thinks so.
    pub(crate) fn on_lease(&mut self, owner: OwnerId, asked: Time) {
        let Some(lease) = self.actors.leases.get_mut(&owner) else { return };
        lease.until = asked + LEASE;
        let owned = self.actors.hosted.iter().filter(|(id, _)| id.owner == owner);
        for worker in owned.map(|(_, actor)| actor.worker).collect::<Vec<_>>() {
            self.tell_owner(worker, NodeToOwner::LeaseUntil(asked + LEASE));
        }
    }
}
