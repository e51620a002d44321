//! How each stripe of a stored record stands, going by what this process believes of its holders and their disks.
//!
//! A copy on a disk that has been stalled for [`GIVE_UP_AFTER`] counts like a copy on a node that has been silent for as
//! long. Nothing is changed here: `recovery` decides what follows.

use std::ops::Range;

use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, LOSS_DEADLINE};

impl Owner {
    /// The health of the best copy of the worst stripe that anyone wants, or `None` if the record needs no holder.
    pub(super) fn health_of_copies(&self, id: RecordId) -> Option<Health> {
        let record = &self.records[&id];
        if matches!(record.state, State::Freed) {
            return Some(Health::Dead);
        }
        let locations = record.locations()?;
        let worst = self.wanted_stripes(id, locations).map(|stripe| self.health_of_stripe(id, locations, stripe)).max();
        // If only trimmed pieces are wanted, no holder can fail us, but those must still be made again.
        worst.or(record.lacks_wanted_pieces().then_some(Health::Healthy))
    }

    /// The pieces of each stripe that anyone wants, with the health of its best copy.
    pub(super) fn health_by_stripe(&self, id: RecordId) -> Vec<(Range<u32>, Health)> {
        let Some(locations) = self.records[&id].locations() else { return Vec::new() };
        let judge = |stripe| (locations.indices_of(stripe), self.health_of_stripe(id, locations, stripe));
        self.wanted_stripes(id, locations).map(judge).collect()
    }

    /// When every wanted stripe was last known to have a good copy.
    pub(super) fn copies_last_good(&self, id: RecordId) -> Time {
        let Some(locations) = self.records[&id].locations() else { return self.now };
        let last_good = |stripe| {
            let of_copy = |node| {
                self.last_known_good(node).min(self.disk_stalled_since(node, id, locations, stripe).unwrap_or(self.now))
            };
            // Any silence that old was noticed long ago, so a better copy must have been struck off just now.
            locations.holders(stripe).into_iter().map(of_copy).max().filter(|&at| self.now - at < LOSS_DEADLINE)
        };
        self.wanted_stripes(id, locations).filter_map(last_good).min().unwrap_or(self.now)
    }

    fn wanted_stripes(&self, id: RecordId, locations: &ReplicaLocations) -> impl Iterator<Item = u32> {
        let record = &self.records[&id];
        (0..locations.stripes()).filter(|&stripe| record.wants_kept_pieces(locations.indices_of(stripe)))
    }

    fn health_of_stripe(&self, id: RecordId, locations: &ReplicaLocations, stripe: u32) -> Health {
        let health = |node| match self.disk_stalled_since(node, id, locations, stripe) {
            Some(since) if self.now - since >= GIVE_UP_AFTER => self.health(node).max(Health::GivenUp),
            _ => self.health(node),
        };
        locations.holders(stripe).into_iter().map(health).min().unwrap_or(Health::Dead)
    }

    fn disk_stalled_since(
        &self,
        node: NodeId,
        id: RecordId,
        locations: &ReplicaLocations,
        stripe: u32,
    ) -> Option<Time> {
        let availability = Some(&self.recovery.availability).filter(|it| it.has_stalled_disks())?;
        availability.stalled_since(node, locations.attempt_id(id), locations.indices_of(stripe).start)
    }
}
