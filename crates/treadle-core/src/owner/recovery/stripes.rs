//! The health of each stripe of a stored record, going by what this process believes of its holders and their disks.
//!
//! A replica on a disk that has been stalled for [`GIVE_UP_AFTER`] counts like a replica on a node that has been silent for
//! as long. A piece that some holder has found damaged is judged apart from the rest of its stripe.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, LOSS_DEADLINE};
use crate::{Map, Set};

/// The nodes that have reported a stalled disk with replicas of this process's records on it.
#[derive(Debug, Default)]
pub(super) struct StalledDisks(Map<NodeId, StalledDisk>);

#[derive(Debug)]
struct StalledDisk {
    /// When the disk last finished a read or a write.
    last_good: Time,
    replicas: Map<AttemptId, Vec<Range<u32>>>,
    /// Whether a tick has returned all of `replicas` as given up on.
    is_reported: bool,
}

impl StalledDisks {
    pub fn insert(&mut self, node: NodeId, last_good: Time, replicas: Vec<(AttemptId, Range<u32>)>) {
        let disk =
            self.0.entry(node).or_insert(StalledDisk { last_good, replicas: Map::default(), is_reported: false });
        disk.is_reported = false;
        replicas
            .into_iter()
            .for_each(|(attempt_id, indices)| disk.replicas.entry(attempt_id).or_default().push(indices));
    }

    /// Returns the records that had replicas on the node's disk.
    pub fn remove(&mut self, node: NodeId) -> impl Iterator<Item = RecordId> + use<> {
        self.0.remove(&node).into_iter().flat_map(|disk| disk.replicas.into_keys()).map(|attempt_id| attempt_id.record)
    }

    /// Returns the records that have a replica on a disk which has now been stalled for too long.
    pub fn tick(&mut self, now: Time) -> Vec<RecordId> {
        let mut records = Vec::new();
        for disk in self.0.values_mut().filter(|disk| !disk.is_reported && now - disk.last_good >= GIVE_UP_AFTER) {
            disk.is_reported = true;
            records.extend(disk.replicas.keys().map(|attempt_id| attempt_id.record));
        }
        records
    }

    /// When this node's replica of the piece was last good, if it is on a disk that has stalled.
    fn stalled_since(&self, node: NodeId, attempt_id: AttemptId, index: u32) -> Option<Time> {
        let disk = self.0.get(&node)?;
        disk.replicas.get(&attempt_id)?.iter().any(|indices| indices.contains(&index)).then_some(disk.last_good)
    }
}

/// The pieces, in ascending order, that each holder has reported as damaged while it keeps the rest of their stripes.
#[derive(Debug, Default)]
pub(super) struct DamagedPieces(Map<AttemptId, Map<NodeId, Vec<u32>>>);

impl DamagedPieces {
    pub fn set(&mut self, node: NodeId, attempt_id: AttemptId, pieces: Vec<u32>) {
        self.0.entry(attempt_id).or_default().insert(node, pieces);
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
    disks: &'a StalledDisks,
    damaged: &'a DamagedPieces,
    id: RecordId,
    record: &'a Record,
}

impl<'a> Stripes<'a> {
    pub fn of(
        ctx: &'a Context,
        (disks, damaged): (&'a StalledDisks, &'a DamagedPieces),
        objects: &'a Objects,
        id: RecordId,
    ) -> Self {
        Self { ctx, disks, damaged, id, record: &objects[id] }
    }

    /// The health of the best replica of the worst stripe, or `None` if the record needs no holder.
    pub fn worst_health(&self) -> Option<Health> {
        if self.record.is_freed() {
            return Some(Health::Dead);
        }
        let locations = self.record.locations()?;
        let worst = self.wanted(locations).map(|(pieces, holders)| self.health(locations, &pieces, &holders)).max();
        // If only trimmed pieces are wanted, no holder matters, but those pieces must still be computed again.
        worst.or(self.record.lacks_wanted_pieces().then_some(Health::Healthy))
    }

    /// The pieces of each stripe, with the health of the stripe's best replica.
    pub fn health_of_each(&self) -> Vec<(Range<u32>, Health)> {
        let Some(locations) = self.record.locations() else { return Vec::new() };
        self.wanted(locations)
            .map(|(pieces, holders)| (pieces.clone(), self.health(locations, &pieces, &holders)))
            .collect()
    }

    /// Whether some stripe has a replica on one of these nodes, and none on any other node that may be alive.
    pub fn is_any_only_on(&self, nodes: &Set<NodeId>) -> bool {
        let Some(locations) = self.record.locations() else { return false };
        let is_gone = |node: NodeId| {
            self.ctx.is_dead(node) || self.ctx.cluster().status(node).is_some_and(|it| it >= MemberStatus::Expired)
        };
        self.wanted(locations).any(|(_, holders)| {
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
            // A silence as old as `LOSS_DEADLINE` was noticed long ago, so a better replica must have been removed just
            // now.
            holders.into_iter().map(of_replica).max().filter(|&at| now - at < LOSS_DEADLINE)
        };
        self.wanted(locations).filter_map(of_stripe).min().unwrap_or(now)
    }

    /// Lists the pieces of each stripe that is wanted, with their holders.
    fn wanted(&self, locations: &ReplicaLocations) -> impl Iterator<Item = (Range<u32>, Holders)> {
        let attempt_id = locations.attempt_id(self.id);
        let runs =
            move |stripe| self.damaged.split(attempt_id, locations.indices_of(stripe), locations.holders(stripe));
        (0..locations.stripes()).flat_map(runs).filter(|(pieces, _)| self.record.wants_kept_pieces(pieces.clone()))
    }

    fn health(&self, locations: &ReplicaLocations, pieces: &Range<u32>, holders: &[NodeId]) -> Health {
        let of_replica = |&node: &NodeId| match self.stalled_since(node, locations, pieces) {
            Some(since) if self.ctx.now() - since >= GIVE_UP_AFTER => self.ctx.health(node).max(Health::GivenUp),
            _ => self.ctx.health(node),
        };
        holders.iter().map(of_replica).min().unwrap_or(Health::Dead)
    }

    fn stalled_since(&self, node: NodeId, locations: &ReplicaLocations, pieces: &Range<u32>) -> Option<Time> {
        if self.disks.0.is_empty() {
            return None;
        }
        self.disks.stalled_since(node, locations.attempt_id(self.id), pieces.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{at_second, sample_node, sample_record};
    use crate::protocol::ids::Attempt;

    #[test]
    fn a_stalled_disk_is_given_up_on_when_a_silent_node_would_be() {
        let (mut disks, node) = (StalledDisks::default(), sample_node(2));
        let attempt_id = AttemptId { record: sample_record(1), attempt: Attempt(0) };
        disks.insert(node, at_second(0), vec![(attempt_id, 2..4)]);
        assert_eq!([1, 2].map(|index| disks.stalled_since(node, attempt_id, index)), [None, Some(at_second(0))]);
        let reported_at = (3..100).find(|&second| disks.tick(at_second(second)) == [sample_record(1)]);
        assert_eq!(reported_at, Some(GIVE_UP_AFTER.as_secs()));
        assert!(disks.remove(node).eq([sample_record(1)]));
        assert_eq!(disks.stalled_since(node, attempt_id, 2), None);
    }
}
