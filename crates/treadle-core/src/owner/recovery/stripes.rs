//! The health of each stripe of a stored record, going by what this process believes of its holders and their disks.
//!
//! A replica on a disk that has been stalled for [`GIVE_UP_AFTER`] counts like a replica on a node that has been silent for
//! as long.

use std::ops::Range;

use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::replica_locations::ReplicaLocations;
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

/// A read-only view of those stripes of one record that anyone still refers to.
pub(super) struct Stripes<'a> {
    ctx: &'a Context,
    disks: &'a StalledDisks,
    id: RecordId,
    record: &'a Record,
}

impl<'a> Stripes<'a> {
    pub fn of(ctx: &'a Context, disks: &'a StalledDisks, objects: &'a Objects, id: RecordId) -> Self {
        Self { ctx, disks, id, record: &objects[id] }
    }

    /// The health of the best replica of the worst stripe, or `None` if the record needs no holder.
    pub fn worst_health(&self) -> Option<Health> {
        if self.record.is_freed() {
            return Some(Health::Dead);
        }
        let locations = self.record.locations()?;
        let worst = self.wanted(locations).map(|stripe| self.health(locations, stripe)).max();
        // If only trimmed pieces are wanted, no holder matters, but those pieces must still be computed again.
        worst.or(self.record.lacks_wanted_pieces().then_some(Health::Healthy))
    }

    /// The pieces of each stripe, with the health of the stripe's best replica.
    pub fn health_of_each(&self) -> Vec<(Range<u32>, Health)> {
        let Some(locations) = self.record.locations() else { return Vec::new() };
        self.wanted(locations).map(|stripe| (locations.indices_of(stripe), self.health(locations, stripe))).collect()
    }

    /// Whether some stripe has a replica on one of these nodes, and none on any other node that may be alive.
    pub fn is_any_only_on(&self, nodes: &Set<NodeId>) -> bool {
        let Some(locations) = self.record.locations() else { return false };
        let is_gone = |node: NodeId| {
            self.ctx.is_dead(node) || self.ctx.cluster().status(node).is_some_and(|it| it >= MemberStatus::Expired)
        };
        self.wanted(locations).map(|stripe| locations.holders(stripe)).any(|holders| {
            holders.iter().any(|node| nodes.contains(node))
                && holders.iter().all(|&node| nodes.contains(&node) || is_gone(node))
        })
    }

    /// When every stripe was last known to have a good replica.
    pub fn last_good(&self) -> Time {
        let now = self.ctx.now();
        let Some(locations) = self.record.locations() else { return now };
        let of_stripe = |stripe| {
            let of_replica =
                |node| self.ctx.last_known_good(node).min(self.stalled_since(node, locations, stripe).unwrap_or(now));
            // A silence as old as `LOSS_DEADLINE` was noticed long ago, so a better replica must have been removed just
            // now.
            locations.holders(stripe).into_iter().map(of_replica).max().filter(|&at| now - at < LOSS_DEADLINE)
        };
        self.wanted(locations).filter_map(of_stripe).min().unwrap_or(now)
    }

    fn wanted(&self, locations: &ReplicaLocations) -> impl Iterator<Item = u32> {
        (0..locations.stripes()).filter(|&stripe| self.record.wants_kept_pieces(locations.indices_of(stripe)))
    }

    fn health(&self, locations: &ReplicaLocations, stripe: u32) -> Health {
        let of_replica = |node| match self.stalled_since(node, locations, stripe) {
            Some(since) if self.ctx.now() - since >= GIVE_UP_AFTER => self.ctx.health(node).max(Health::GivenUp),
            _ => self.ctx.health(node),
        };
        locations.holders(stripe).into_iter().map(of_replica).min().unwrap_or(Health::Dead)
    }

    fn stalled_since(&self, node: NodeId, locations: &ReplicaLocations, stripe: u32) -> Option<Time> {
        if self.disks.0.is_empty() {
            return None;
        }
        self.disks.stalled_since(node, locations.attempt_id(self.id), locations.indices_of(stripe).start)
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
