//! Bounds the results that wait to be saved, which stay in memory even if they are spilled.
//!
//! All jobs share the room. Once it is full, the tasks of each job that has more than an equal part of it wait. So a job whose
//! results are small never waits for another's.

use super::queues::JobQueues;
use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::JobId;
use crate::protocol::resources::UNIT;

const BYTES_FOR_A_CPU: u64 = 64 << 20;
/// Even one CPU gets this much, if its store is large enough, so that each of hundreds of sinks gets a batch worth sending.
const LEAST_BYTES: u64 = 512 << 20;
/// The room shrinks by this much for a node that is short of memory, or that sends so slowly that others had better do the work.
const SHRINKS_BY: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct CommitRoom {
    /// Some result has been in the outboxes for far longer than a round should take.
    pub is_behind: bool,
}

impl CommitRoom {
    fn bytes(&self, ctx: &Context) -> u64 {
        let (cpus, store) = ((ctx.member().resources.cpu / UNIT).max(1), ctx.member().store_bytes);
        let divisor = if self.is_behind || ctx.memory.shortfall() > 0 { SHRINKS_BY } else { 1 };
        (BYTES_FOR_A_CPU * cpus).clamp(LEAST_BYTES.min(store / 3), store / 2) / divisor
    }

    pub fn holds_back(&self, ctx: &Context, jobs: &Map<JobId, JobQueues>, job: &JobQueues) -> bool {
        let users = || jobs.values().map(JobQueues::uncommitted_bytes).filter(|&bytes| bytes > 0);
        job.uncommitted_bytes() > 0
            && users().sum::<u64>() > self.bytes(ctx)
            && job.uncommitted_bytes() * users().count() as u64 > self.bytes(ctx)
    }

    /// Whether stripes must leave now, for the tasks not to be held back soon.
    pub fn is_filling(&self, ctx: &Context, jobs: &Map<JobId, JobQueues>) -> bool {
        jobs.values().map(JobQueues::uncommitted_bytes).sum::<u64>() >= self.bytes(ctx) / 3 * 2
    }
}
