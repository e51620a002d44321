//! Tells owners about their replicas on this node, without being asked.
//!
//! Every replica is reported now and then, for orphan collection. The owner deletes the replicas that a crash has left
//! behind and that it does not want, and adds this node to its list of holders if the node was missing. A wide stage has
//! millions of replicas and one owner, so such replicas take turns. See journal/driver-of-a-large-stage.md.
//!
//! Owners are also told which of their pieces cannot be read from the disk, and when those can be read again. An owner
//! computes such pieces again if it can, and a waiter whose turn to read has not come can learn of them in no other way.
//!
//! When the store is nearly full, the owners are asked to collect garbage, which may free some replicas.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::parts::{PartTable, Walk};
use super::worker_jobs::WorkerJobs;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId};
use crate::protocol::message::{LIST_LIMIT, NodeToOwner, UnreadablePieces};
use crate::protocol::time::Time;
use crate::protocol::timing::{COLLECT_GARBAGE_EVERY, TICK};
use crate::{Map, Set};

/// A replica is first reported when it is this many ticks old, and then less and less often.
const TICKS_PER_ROUND: u64 = 32;

/// A round looks at this many replicas in each tick, and so may take longer than `TICKS_PER_ROUND`.
const REPLICAS_PER_TICK: usize = 16 << 10;

/// All nodes together report about this many of one process's replicas in a round, at most.
const REPORTS_PER_ROUND: u64 = 128 << 10;

type ReplicasByOwner = Map<OwnerId, Vec<(AttemptId, Range<u32>)>>;

#[derive(Debug, Default)]
pub(super) struct ReplicaReporter {
    ticks: u64,
    round: u64,
    walk: Walk,
    /// How many replicas of each process's records this round has met so far, and how many the last round met.
    counts: Map<OwnerId, u64>,
    last_counts: Map<OwnerId, u64>,
    /// The pieces that each owner was last told are unreadable.
    told_unreadable: Map<(OwnerId, AttemptId), Vec<Range<u32>>>,
    /// The owners are not asked to collect garbage before this time.
    next_collection_at: Time,
}

impl ReplicaReporter {
    /// Call this at each tick. A node that is leaving reports every replica in every round, because each orphan would
    /// otherwise have to be copied to another node.
    pub fn report_for_orphan_collection(
        &mut self,
        ctx: &mut Context,
        parts: &PartTable,
        jobs: &WorkerJobs,
        (nodes, is_leaving): (usize, bool),
    ) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_PER_ROUND) && !self.walk.is_under_way() {
            self.round += 1;
            self.last_counts = mem::take(&mut self.counts);
            self.walk.begin();
        }
        let (round_length, mut due) = (TICK * TICKS_PER_ROUND as u32, ReplicasByOwner::default());
        self.walk.advance(parts, REPLICAS_PER_TICK, |attempt_id, part| {
            let RecordId { owner: creator, serial, .. } = attempt_id.record;
            *self.counts.entry(creator).or_default() += 1;
            let on_all_nodes = self.last_counts.get(&creator).unwrap_or(&0) * nodes as u64;
            let turns = on_all_nodes.div_ceil(ctx.scale().of(REPORTS_PER_ROUND)).next_power_of_two();
            let age = (ctx.now() - part.stored_at).as_secs() / round_length.as_secs();
            let period = age.div_ceil(4).next_power_of_two().max(turns);
            if age > 0 && (is_leaving || (self.round + serial % turns).is_multiple_of(period)) {
                let owner = jobs.responsible_for(ctx, creator);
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
        jobs: &WorkerJobs,
        disk_unreadable_for: Duration,
        unreadable: impl Iterator<Item = (AttemptId, Range<u32>, Time)>,
    ) {
        let mut current = Map::<(OwnerId, AttemptId), (Vec<Range<u32>>, Time)>::default();
        for (attempt_id, pieces, since) in unreadable {
            for process in jobs.possible_judges(ctx, attempt_id) {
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
    use crate::node::store::Role;
    use crate::node::testing::{cluster_with, node, sent_to_owners, wait};
    use crate::protocol::ids::Attempt;
    use crate::protocol::segment::Segment;

    #[test]
    fn the_replicas_of_a_wide_stage_take_turns_and_those_of_a_small_job_do_not() {
        const NODES: usize = 1024;
        let share = REPORTS_PER_ROUND / NODES as u64;
        let ((mut ctx, _), mut parts, mut reporter) =
            (cluster_with([]), PartTable::default(), ReplicaReporter::default());
        let [wide, small] = [1, 2].map(|nth| OwnerId::driver(node(0), nth));
        for (owner, serial) in (0..4 * share).map(|it| (wide, it)).chain((0..share).map(|it| (small, it))) {
            let attempt_id = AttemptId { record: RecordId { owner, serial, item: 0 }, attempt: Attempt(0) };
            parts.insert(ctx.now(), attempt_id, 0..1, Segment::single("piece".into()), (Role::Primary, None));
        }
        let mut run_round = || {
            for _ in 0..TICKS_PER_ROUND {
                wait(&mut ctx, TICK);
                reporter.report_for_orphan_collection(&mut ctx, &parts, &WorkerJobs::default(), (NODES, false));
            }
            let replicas =
                |(_, it)| if let NodeToOwner::ReplicaReport { replicas, .. } = it { replicas } else { vec![] };
            Vec::from_iter(sent_to_owners(&mut ctx).into_iter().flat_map(replicas).map(|(it, _)| it.record))
        };
        run_round();
        let rounds = [(); 4].map(|()| run_round());
        let of = |owner, round: &[RecordId]| round.iter().filter(|it| it.owner == owner).count() as u64;
        assert_eq!(rounds.each_ref().map(|round| of(wide, round)), [share; 4]);
        assert_eq!(of(small, &rounds[0]), share);
        assert_eq!(Set::from_iter(rounds.concat()).len(), parts.count());
    }
}
