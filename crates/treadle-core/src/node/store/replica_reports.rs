//! Tells owners about their replicas on this node, without being asked.
//!
//! Every replica is reported now and then, for orphan collection. The owner deletes the replicas that a crash has left
//! behind and that it does not want, and adds this node to its list of holders if the node was missing.
//!
//! Owners are also told which of their pieces cannot be read from the disk, and when those can be read again. An owner
//! computes such pieces again if it can, and a waiter whose turn to read has not come can learn of them in no other way.
//!
//! When the store is nearly full, the owners are asked to collect garbage, which may free some replicas.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::parts::{PartTable, Walk};
use super::pins::PinTable;
use super::worker_jobs::WorkerJobs;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{LIST_LIMIT, NodeToOwner, UnreadablePieces};
use crate::protocol::time::Time;
use crate::protocol::timing::{COLLECT_GARBAGE_EVERY, TICK};
use crate::{Map, Set};

/// A replica is first reported when it is this many ticks old, and then less and less often.
const TICKS_PER_ROUND: u64 = 32;

/// A round looks at this many replicas in each tick, and so may take longer than `TICKS_PER_ROUND`.
const REPLICAS_PER_TICK: usize = 16 << 10;

/// An owner hears of about this many replicas in a round at most, from all nodes together. A wide stage has millions.
const REPLICAS_PER_OWNER: usize = 256 << 10;

type ReplicasByOwner = Map<OwnerId, Vec<(AttemptId, Range<u32>)>>;

#[derive(Debug, Default)]
pub(super) struct ReplicaReporter {
    ticks: u64,
    round: u64,
    walk: Walk,
    /// How many of each owner's replicas this round has met, and how many the last one did.
    counts: [Map<OwnerId, usize>; 2],
    /// The pieces that each owner was last told are unreadable.
    told_unreadable: Map<(OwnerId, AttemptId), Vec<Range<u32>>>,
    /// The owners are not asked to collect garbage before this time.
    next_collection_at: Time,
}

/// Old replicas are reported less often. Those of an owner that has too many for one round take `turns`.
fn is_due(round: u64, age: u64, turns: u64, serial: u64) -> bool {
    let turns = turns.next_power_of_two();
    (round + serial % turns).is_multiple_of(age.div_ceil(4).next_power_of_two().max(turns))
}

impl ReplicaReporter {
    /// Call this at each tick. A node that is leaving reports every replica in every round, because each orphan would
    /// otherwise have to be copied to another node.
    pub fn report_for_orphan_collection(
        &mut self,
        ctx: &mut Context,
        parts: &PartTable,
        jobs: &WorkerJobs,
        is_leaving: bool,
        cluster_size: usize,
    ) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_PER_ROUND) && !self.walk.is_under_way() {
            self.round += 1;
            self.walk.begin();
            self.counts[1] = mem::take(&mut self.counts[0]);
        }
        let (round_length, mut due) = (TICK * TICKS_PER_ROUND as u32, ReplicasByOwner::default());
        self.walk.advance(parts, REPLICAS_PER_TICK, |attempt_id, part| {
            let age = (ctx.now() - part.stored_at).as_secs() / round_length.as_secs();
            let owner = jobs.responsible_for(ctx, attempt_id.record.owner);
            *self.counts[0].entry(owner).or_default() += 1;
            let turns = (self.counts[1].get(&owner).unwrap_or(&0) * cluster_size).div_ceil(REPLICAS_PER_OWNER);
            if age > 0 && (is_leaving || is_due(self.round, age, turns as u64, attempt_id.record.serial)) {
                due.entry(owner).or_default().push((attempt_id, part.indices.clone()));
            }
            true
        });
        due.retain(|&owner, _| ctx.transport.has_credit(owner.into()));
        for (owner, replicas) in due {
            for replicas in replicas.chunks(LIST_LIMIT).map(<[_]>::to_vec) {
                ctx.send_to_owner(owner, NodeToOwner::ReplicaReport { reported_up_to: parts.last_id().0, replicas });
            }
        }
    }

    pub fn request_garbage_collection(&mut self, ctx: &mut Context, parts: &PartTable, jobs: &WorkerJobs) {
        if ctx.now() < self.next_collection_at {
            return;
        }
        self.next_collection_at = ctx.now() + COLLECT_GARBAGE_EVERY;
        let owners: Set<OwnerId> = parts.owners().map(|creator| jobs.responsible_for(ctx, creator)).collect();
        for owner in owners {
            if ctx.transport.has_credit(owner.into()) {
                ctx.send_to_owner(owner, NodeToOwner::CollectGarbage);
            }
        }
    }

    /// Tells the owners what has changed, given all the pieces that cannot be read now and when each was last readable.
    pub fn report_unreadable(
        &mut self,
        ctx: &mut Context,
        (jobs, pins): (&WorkerJobs, &PinTable),
        disk_unreadable_for: Duration,
        unreadable: impl Iterator<Item = (AttemptId, Range<u32>, Time)>,
    ) {
        let mut current = Map::<(OwnerId, AttemptId), (Vec<Range<u32>>, Time)>::default();
        for (attempt_id, pieces, since) in unreadable {
            for process in jobs.possible_judges(ctx, attempt_id).chain(pins.readers_of(attempt_id)) {
                let entry = current.entry((process, attempt_id)).or_default();
                entry.0.push(pieces.clone());
                entry.1 = entry.1.max(since);
            }
        }
        let (mut told, mut news) = (mem::take(&mut self.told_unreadable), Map::<OwnerId, Vec<_>>::default());
        let mut tell = |(owner, attempt_id), pieces, since| {
            let report =
                UnreadablePieces { attempt_id, pieces, unreadable_for: ctx.now() - since, disk_unreadable_for };
            news.entry(owner).or_default().push(report);
        };
        for (key, (pieces, since)) in current {
            if told.remove(&key).as_ref() != Some(&pieces) {
                tell(key, pieces.clone(), since);
            }
            self.told_unreadable.insert(key, pieces);
        }
        told.into_keys().for_each(|key| tell(key, Vec::new(), ctx.now()));
        for (owner, reports) in news {
            for reports in reports.chunks(LIST_LIMIT) {
                ctx.send_to_owner(owner, NodeToOwner::Unreadable(reports.to_vec()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_that_take_turns_are_each_reported_once_and_evenly() {
        let due = |round| Vec::from_iter((0..64).filter(|&serial| is_due(round, 1, 7, serial)));
        assert!((0..8).all(|round| due(round).len() == 8));
        assert_eq!(Set::from_iter((0..8).flat_map(due)).len(), 64);
    }
}
