//! The health of each stripe of a stored record, going by what this process believes of its holders and their disks.
//!
//! A piece that its holder has been unable to read for [`GIVE_UP_AFTER`] counts like one on a node that has been silent for
//! as long. If a read has missed it and it can be computed again, it is suspect until then, and that time counts from when its
//! disk failed, as the reader's deadline does. A piece that is damaged or unreadable
//! at some holder is judged apart from the rest of its stripe.

use std::collections::BTreeSet;
use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::UnreadablePieces;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, LONGEST_STALLED_READ, LOSS_DEADLINE};
use crate::{Map, Set};

/// The pieces that their holders keep, and have reported that they cannot read from their disks.
#[derive(Debug, Default)]
pub(super) struct UnreadableReplicas {
    by_attempt: Map<AttemptId, Map<NodeId, UnreadableReplica>>,
    /// When each record will have a replica that has been unreadable for too long.
    deadlines: BTreeSet<(Time, RecordId)>,
    /// For each record, the first attempt that a read missed while it was unreadable. A later one is not suspected, or a
    /// task with no better disk to go to would run again at every miss.
    missed: Map<RecordId, Attempt>,
    /// For each record that has a replica which is readable again, since when, and when it was last good before.
    recovered: Map<RecordId, (Time, Time)>,
}

#[derive(Debug)]
struct UnreadableReplica {
    pieces: Vec<Range<u32>>,
    last_good: Time,
    disk_last_good: Time,
}

impl UnreadableReplicas {
    pub fn set(&mut self, now: Time, node: NodeId, report: UnreadablePieces) {
        let UnreadablePieces { attempt_id, pieces, unreadable_for, disk_unreadable_for } = report;
        let by_holder = self.by_attempt.entry(attempt_id).or_default();
        if pieces.is_empty() {
            self.recovered.extend(by_holder.remove(&node).map(|it| (attempt_id.record, (now, it.last_good))));
        } else {
            let (last_good, disk_last_good) = (now.earlier_by(unreadable_for), now.earlier_by(disk_unreadable_for));
            by_holder.insert(node, UnreadableReplica { pieces, last_good, disk_last_good });
            self.deadlines
                .extend([last_good, last_good.min(disk_last_good)].map(|it| (it + GIVE_UP_AFTER, attempt_id.record)));
        }
        if by_holder.is_empty() {
            self.by_attempt.remove(&attempt_id);
        }
    }

    pub fn on_read_missed(&mut self, attempt_id: AttemptId) {
        if self.by_attempt.contains_key(&attempt_id) {
            self.missed.entry(attempt_id.record).or_insert(attempt_id.attempt);
        }
    }

    pub fn prune(&mut self, now: Time, objects: &Objects) {
        self.missed.retain(|&id, _| objects.contains(id));
        self.recovered.retain(|_, (at, _)| now - *at <= LONGEST_STALLED_READ);
    }

    /// When the record was last good before a stall that has only just ended. A replica that is then found damaged has not
    /// been good in between.
    pub fn last_good_before_stall(&self, now: Time, id: RecordId) -> Option<Time> {
        self.recovered.get(&id).filter(|(at, _)| now - *at <= LONGEST_STALLED_READ).map(|&(_, last_good)| last_good)
    }

    /// Returns the records of which the node had unreadable replicas.
    pub fn remove_node(&mut self, node: NodeId) -> Vec<RecordId> {
        let mut records = Vec::new();
        self.by_attempt.retain(|attempt_id, by_holder| {
            records.extend(by_holder.remove(&node).map(|_| attempt_id.record));
            !by_holder.is_empty()
        });
        records
    }

    /// Returns the records that may have a replica which has now been unreadable for too long.
    pub fn tick(&mut self, now: Time) -> Vec<RecordId> {
        let mut records = Vec::new();
        while self.deadlines.first().is_some_and(|&(at, _)| at <= now) {
            records.extend(self.deadlines.pop_first().map(|(_, id)| id));
        }
        records
    }

    /// Lists the nodes that cannot read some of this attempt's output.
    pub fn holders(&self, attempt_id: AttemptId) -> impl Iterator<Item = NodeId> {
        self.by_attempt.get(&attempt_id).into_iter().flat_map(Map::keys).copied()
    }

    /// When this node's replica of the piece was last good, if it cannot be read.
    fn last_good(&self, node: NodeId, attempt_id: AttemptId, index: u32) -> Option<Time> {
        let replica = self.by_attempt.get(&attempt_id)?.get(&node)?;
        replica.pieces.iter().any(|pieces| pieces.contains(&index)).then_some(replica.last_good)
    }

    /// Cuts a run of pieces wherever some holder's unreadable pieces begin or end.
    fn split(&self, attempt_id: AttemptId, run: Range<u32>) -> SmallVec<[Range<u32>; 1]> {
        let Some(by_holder) = self.by_attempt.get(&attempt_id) else { return smallvec![run] };
        let ends = by_holder.values().flat_map(|it| &it.pieces).flat_map(|pieces| [pieces.start, pieces.end]);
        let cuts: BTreeSet<u32> = ends.filter(|index| run.contains(index)).chain([run.start, run.end]).collect();
        cuts.iter().zip(cuts.iter().skip(1)).map(|(&start, &end)| start..end).collect()
    }
}

/// The pieces, in ascending order, that each holder has reported as damaged while it keeps the rest of their stripes.
#[derive(Debug, Default)]
pub(super) struct DamagedPieces(Map<AttemptId, Map<NodeId, Vec<u32>>>);

impl DamagedPieces {
    pub fn set(&mut self, node: NodeId, attempt_id: AttemptId, pieces: Vec<u32>) {
        self.0.entry(attempt_id).or_default().insert(node, pieces);
    }

    pub fn add(&mut self, node: NodeId, attempt_id: AttemptId, pieces: Range<u32>) {
        let known = self.0.entry(attempt_id).or_default().entry(node).or_default();
        *known = Vec::from_iter(BTreeSet::from_iter(known.iter().copied().chain(pieces)));
    }

    /// Forgets the attempts that do not count. If such an attempt's result arrives later, its holder reports the damage
    /// again when a read meets it.
    pub fn prune(&mut self, objects: &Objects) {
        self.0.retain(|attempt_id, by_holder| {
            let locations = objects.get(attempt_id.record).and_then(Record::locations);
            locations.is_some_and(|it| it.attempt == attempt_id.attempt) && by_holder.values().any(|it| !it.is_empty())
        });
    }

    /// Cuts a stripe into runs of pieces, each with those of the stripe's holders that have not found it damaged.
    fn split(
        &self,
        attempt_id: AttemptId,
        stripe: Range<u32>,
        holders: Holders,
    ) -> SmallVec<[(Range<u32>, Holders); 1]> {
        let Some(by_holder) = self.0.get(&attempt_id) else { return smallvec![(stripe, holders)] };
        let mut runs: SmallVec<[(Range<u32>, Holders); 1]> = SmallVec::new();
        for index in stripe {
            let has_it = |node: &NodeId| by_holder.get(node).is_none_or(|pieces| pieces.binary_search(&index).is_err());
            let good: Holders = holders.iter().copied().filter(has_it).collect();
            match runs.last_mut() {
                Some((run, its_holders)) if *its_holders == good => run.end += 1,
                _ => runs.push((index..index + 1, good)),
            }
        }
        runs
    }
}

/// A read-only view of those stripes of one record that anyone still refers to.
pub(super) struct Stripes<'a> {
    ctx: &'a Context,
    unreadable: &'a UnreadableReplicas,
    damaged: &'a DamagedPieces,
    id: RecordId,
    record: &'a Record,
}

impl<'a> Stripes<'a> {
    pub fn of(
        ctx: &'a Context,
        (unreadable, damaged): (&'a UnreadableReplicas, &'a DamagedPieces),
        objects: &'a Objects,
        id: RecordId,
    ) -> Self {
        Self { ctx, unreadable, damaged, id, record: &objects[id] }
    }

    /// The health of the best replica of the worst stripe, or `None` if the record needs no holder.
    pub fn worst_health(&self) -> Option<Health> {
        if self.record.is_freed() {
            return Some(Health::Dead);
        }
        let locations = self.record.locations()?;
        let worst = self.unhealthy().into_iter().map(|(_, health)| health).max();
        // If only trimmed pieces are wanted, no holder matters, but those pieces must still be computed again.
        let is_wanted =
            || self.record.lacks_wanted_pieces() || self.wanted(locations, locations.holdings()).next().is_some();
        worst.or_else(|| is_wanted().then_some(Health::Healthy))
    }

    /// The pieces of each stripe that has no healthy replica, with the health of its best one.
    pub fn unhealthy(&self) -> Vec<(Range<u32>, Health)> {
        let Some(locations) = self.record.locations() else { return Vec::new() };
        self.doubtful(locations)
            .map(|(pieces, holders)| (pieces.clone(), self.health(locations, &pieces, &holders)))
            .filter(|(_, health)| *health != Health::Healthy)
            .collect()
    }

    pub fn is_any_healthy(&self) -> bool {
        self.record.locations().is_some_and(|locations| {
            self.wanted(locations, locations.holdings())
                .any(|(pieces, holders)| self.health(locations, &pieces, &holders) == Health::Healthy)
        })
    }

    /// Lists the wanted stripes that may have no healthy replica. Even after a wave, they are a few of a record's hundreds.
    fn doubtful(&self, locations: &ReplicaLocations) -> impl Iterator<Item = (Range<u32>, Holders)> {
        let attempt_id = locations.attempt_id(self.id);
        let is_sound =
            !self.damaged.0.contains_key(&attempt_id) && !self.unreadable.by_attempt.contains_key(&attempt_id);
        let holdings = locations.holdings_held_by_none(|node| is_sound && self.ctx.health(node) == Health::Healthy);
        self.wanted(locations, holdings.into_iter())
    }

    /// Whether some stripe has a replica on one of these nodes, and none on any other node that may be alive.
    pub fn is_any_only_on(&self, nodes: &Set<NodeId>) -> bool {
        let Some(locations) = self.record.locations() else { return false };
        let is_gone = |node: NodeId| {
            self.ctx.is_dead(node) || self.ctx.cluster().status(node).is_some_and(|it| it >= MemberStatus::Expired)
        };
        self.wanted(locations, locations.holdings()).any(|(_, holders)| {
            holders.iter().any(|node| nodes.contains(node))
                && holders.iter().all(|&node| nodes.contains(&node) || is_gone(node))
        })
    }

    /// When every stripe was last known to have a good replica.
    pub fn last_good(&self) -> Time {
        let now = self.ctx.now();
        let Some(locations) = self.record.locations() else { return now };
        let of_stripe = |(pieces, holders): (Range<u32>, Holders)| {
            let of_replica =
                |node| self.ctx.last_known_good(node).min(self.stalled_since(node, locations, &pieces).unwrap_or(now));
            // A silence as old as `LOSS_DEADLINE` may have been hidden by a blackout, and its waiters have little time left.
            // Or a better replica has been removed just now, and a rerun needs some time.
            let last_good = holders.into_iter().map(of_replica).max()?;
            Some(if now - last_good < LOSS_DEADLINE { last_good } else { now.earlier_by(LOSS_DEADLINE / 2) })
        };
        self.doubtful(locations).filter_map(of_stripe).min().unwrap_or(now)
    }

    /// Lists the pieces of each of these stripes that is wanted, with their holders.
    fn wanted(
        &self,
        locations: &ReplicaLocations,
        holdings: impl Iterator<Item = (Range<u32>, Holders)>,
    ) -> impl Iterator<Item = (Range<u32>, Holders)> {
        let attempt_id = locations.attempt_id(self.id);
        let runs = move |(indices, holders)| self.damaged.split(attempt_id, indices, holders);
        let readable_alike = move |(run, holders): (Range<u32>, Holders)| {
            self.unreadable.split(attempt_id, run).into_iter().map(move |pieces| (pieces, holders.clone()))
        };
        holdings
            .flat_map(runs)
            .flat_map(readable_alike)
            .filter(|(pieces, _)| self.record.wants_kept_pieces(pieces.clone()))
    }

    fn health(&self, locations: &ReplicaLocations, pieces: &Range<u32>, holders: &[NodeId]) -> Health {
        let is_suspect = || self.record.has_task() && self.unreadable.missed.get(&self.id) == Some(&locations.attempt);
        let has_disk_failed = |node| {
            self.ctx.now() - self.unreadable.by_attempt[&locations.attempt_id(self.id)][&node].disk_last_good
                >= GIVE_UP_AFTER
        };
        let of_replica = |&node: &NodeId| match self.stalled_since(node, locations, pieces) {
            Some(since) if self.ctx.now() - since >= GIVE_UP_AFTER => self.ctx.health(node).max(Health::GivenUp),
            Some(_) if is_suspect() && has_disk_failed(node) => self.ctx.health(node).max(Health::GivenUp),
            Some(_) if is_suspect() => self.ctx.health(node).max(Health::Suspect),
            _ => self.ctx.health(node),
        };
        holders.iter().map(of_replica).min().unwrap_or(Health::Dead)
    }

    fn stalled_since(&self, node: NodeId, locations: &ReplicaLocations, pieces: &Range<u32>) -> Option<Time> {
        self.unreadable.last_good(node, locations.attempt_id(self.id), pieces.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{at_second, sample_node, sample_record};
    use crate::protocol::ids::Attempt;

    #[test]
    fn a_stalled_disk_is_given_up_on_when_a_silent_node_would_be() {
        let (mut replicas, node) = (UnreadableReplicas::default(), sample_node(2));
        let attempt_id = AttemptId { record: sample_record(1), attempt: Attempt(0) };
        let report = UnreadablePieces {
            attempt_id,
            pieces: vec![2..4, 5..9],
            unreadable_for: Default::default(),
            disk_unreadable_for: Default::default(),
        };
        replicas.set(at_second(0), node, report);
        assert_eq!([1, 2].map(|index| replicas.last_good(node, attempt_id, index)), [None, Some(at_second(0))]);
        assert_eq!(replicas.split(attempt_id, 0..6)[..], [0..2, 2..4, 4..5, 5..6]);
        let reported_at = (3..100).find(|&second| replicas.tick(at_second(second)) == [sample_record(1)]);
        assert_eq!(reported_at, Some(GIVE_UP_AFTER.as_secs()));
        assert_eq!(replicas.remove_node(node), [sample_record(1)]);
        assert_eq!(replicas.last_good(node, attempt_id, 2), None);
    }
}
