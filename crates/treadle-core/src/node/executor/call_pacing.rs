//! Holds back an actor whose caller is far behind with its results. Small results travel in their reports, which this node
//! cannot spill while they wait.
//!
//! An actor's calls are in its worker already, so the worker is told that its lease has run out. An actor that has a call of
//! anybody else's is held back only while the node's memory is nearly full, since one process's pause should not stop another's work.

use super::Executor;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct CallPacing {
    /// The workers that start no call, each with the caller that it waits for.
    held: Map<OwnerId, OwnerId>,
    /// The workers that have been found to have several callers since the last tick. This spares a search at each result.
    shared: Set<OwnerId>,
    /// The generators that have waited for a silent reader. Some of them may have ended since the last tick.
    stalled_calls: Set<AttemptId>,
}

impl CallPacing {
    pub fn holds(&self, worker: OwnerId) -> bool {
        self.held.contains_key(&worker)
    }

    pub fn next_to_resume(&self, ctx: &Context) -> Option<OwnerId> {
        self.held.iter().find(|&(_, &caller)| !is_far_behind(ctx, caller)).map(|(&worker, _)| worker)
    }
}

fn is_far_behind(ctx: &Context, caller: OwnerId) -> bool {
    ctx.transport.is_far_behind(caller.into()) && !ctx.is_dead(caller)
}

impl Executor {
    /// Call this when the worker's actor has answered one of this caller's calls.
    pub(super) fn hold_actor_if_caller_is_behind(&mut self, ctx: &mut Context, id: OwnerId, caller: OwnerId) {
        if !is_far_behind(ctx, caller) || self.pacing.holds(id) {
            return;
        }
        if ctx.memory.is_nearly_full() || !(self.pacing.shared.contains(&id) || self.has_other_callers(id, caller)) {
            self.pacing.held.insert(id, caller);
            ctx.send_to_owner(id, NodeToOwner::LeaseUntil(Time(0)));
        } else {
            self.pacing.shared.insert(id);
        }
    }

    fn has_other_callers(&self, id: OwnerId, caller: OwnerId) -> bool {
        self.workers.get(id).is_some_and(|worker| worker.sent.iter().any(|call| call.record.owner != caller))
    }

    pub(super) fn review_pacing(&mut self, ctx: &mut Context) {
        self.pacing.shared.clear();
        for (id, caller) in self.pacing.held.clone() {
            if !ctx.memory.is_nearly_full() && self.has_other_callers(id, caller) {
                self.resume_actor(ctx, id);
            }
        }
        self.admit_other_callers_to_stalled_actors();
    }

    /// An actor that is held back, or whose generator waits for a silent reader, goes on once its worker has another
    /// caller's call. A full window would keep that call out, and cannot open until the actor goes on.
    fn admit_other_callers_to_stalled_actors(&mut self) {
        self.pacing.stalled_calls.retain(|&call| self.tasks.get(call).is_some());
        let with_generators = self.pacing.stalled_calls.iter().filter_map(|&call| self.tasks[call].worker());
        let stalled: Set<OwnerId> = with_generators.chain(self.pacing.held.keys().copied()).collect();
        for worker in stalled.into_iter().filter_map(|id| self.workers.get(id)) {
            if let Some(actor) = worker.actor() {
                self.actors.admit_another_caller(actor, &self.tasks, worker.sent.iter().copied());
            }
        }
    }

    pub fn on_call_stalled(&mut self, call: AttemptId) {
        self.pacing.stalled_calls.insert(call);
    }

    /// Call this as the worker is sent these calls.
    pub(super) fn resume_actor_for_other_callers(&mut self, ctx: &mut Context, id: OwnerId, calls: &[AttemptId]) {
        if self.pacing.held.get(&id).is_some_and(|&caller| calls.iter().any(|call| call.record.owner != caller))
            && !ctx.memory.is_nearly_full()
        {
            self.resume_actor(ctx, id);
        }
    }

    pub(super) fn resume_actors_whose_callers_caught_up(&mut self, ctx: &mut Context) {
        while let Some(id) = self.pacing.next_to_resume(ctx) {
            self.resume_actor(ctx, id);
        }
    }

    fn resume_actor(&mut self, ctx: &mut Context, id: OwnerId) {
        self.pacing.held.remove(&id);
        if let Some(actor) = self.workers.get(id).and_then(|it| it.actor())
            && self.actors.is_hosted_by(actor, id)
        {
            let until = self.leases.renew(ctx, actor.owner);
            ctx.send_to_owner(id, NodeToOwner::LeaseUntil(until));
        }
    }
}
