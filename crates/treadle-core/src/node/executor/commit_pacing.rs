//! Holds back an actor while too many bytes of its job's results wait for their commits, which spilling cannot free.
//!
//! The scheduler gives such a job's tasks no slots. An actor's calls are in its worker already, so the worker is told that its
//! lease has run out.

use super::Executor;
use crate::node::context::Context;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::time::Time;

impl Executor {
    /// Call this when the worker's actor has returned a result that needs a commit.
    pub(super) fn hold_actor_if_behind_commits(&mut self, ctx: &mut Context, worker: OwnerId, job: JobId) {
        if self.scheduler.is_behind_commits(ctx, job) && self.behind_commits.insert(worker) {
            ctx.send_to_owner(worker, NodeToOwner::LeaseUntil(Time(0)));
        }
    }

    pub(super) fn resume_actors_behind_commits(&mut self, ctx: &mut Context) {
        self.behind_commits.retain(|&id| {
            let Some((job, actor)) = self.workers.get(id).and_then(|it| Some((it.job, it.actor()?))) else {
                return false;
            };
            let is_behind = self.scheduler.is_behind_commits(ctx, job);
            if !is_behind {
                let until = self.leases.renew(ctx, actor.owner);
                ctx.send_to_owner(id, NodeToOwner::LeaseUntil(until));
            }
            is_behind
        });
    }
}
