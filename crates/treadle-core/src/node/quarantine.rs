//! Decides when this node starts *suspect* work: that which was lost with another node, and may be what brought that node down.
//!
//! **Guarantees.** The node is *exposed* from when such work could start until the last of it has ended, and starts it only once the
//! replicator has found a refuge for its stripes (`replicator/refuges.rs`). So it does not matter when the work strikes, or on how
//! many nodes at once. The work already has its slot, its worker and its inputs, so where nothing must be copied it waits for one round trip.
//!
//! **Left to others.** Owners mark the work, and put it on as few nodes as they can (`owner/placement/quarantine.rs`).

use std::time::Duration;

use super::cluster::Peers;
use super::context::Context;
use super::executor::Executor;
use super::replicator::Replicator;
use crate::Map;
use crate::protocol::ids::AttemptId;
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(super) struct Ward {
    /// Some suspect work has started here, and had not ended at the last tick.
    has_running_work: bool,
    /// The restarted actors that are still suspect, by their constructors, each with its probation and when that began.
    actors: Map<AttemptId, (Duration, Time)>,
}

impl Ward {
    /// Call this when the executor has begun to hold more work, and when the replicator has news of refuges.
    pub fn review(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        replicator: &mut Replicator,
        executor: &mut Executor,
    ) {
        if !executor.holds_suspect_work() {
            replicator.stop_securing(ctx, self.has_running_work);
        } else if replicator.secure(ctx, peers) {
            let constructors = executor.release_suspect_work().into_iter();
            self.actors.extend(constructors.map(|(constructor, probation)| (constructor, (probation, ctx.now()))));
            self.has_running_work = true;
            replicator.stop_securing(ctx, true);
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers, replicator: &mut Replicator, executor: &mut Executor) {
        if self.has_running_work {
            self.actors.retain(|&constructor, (probation, since)| {
                *since = if executor.has_task(constructor) { ctx.now() } else { *since };
                ctx.now() - *since < *probation && (executor.has_task(constructor) || executor.hosts(constructor))
            });
            self.has_running_work = !self.actors.is_empty() || executor.runs_suspect_tasks();
        }
        self.review(ctx, peers, replicator, executor);
    }

    pub fn has_running_work(&self) -> bool {
        self.has_running_work
    }
}
