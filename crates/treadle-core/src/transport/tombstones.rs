//! The names of the dead. Processes come and go without end, but each node numbers its own in order, so one takes a bit.
//!
//! A name that is forgotten must be found dead again by whoever asks after it. That holds for a worker, whose home knows
//! that it has no such process. A driver may only have been asleep, and a node cut off, so their names are kept.

use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::time::Time;
use crate::protocol::timing::FORGET_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Tombstones {
    nodes: Set<NodeId>,
    plots: Map<PlotId, Plot>,
}

/// Sixty-four drivers, or as many workers, that one node numbered in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PlotId {
    first: OwnerId,
}

#[derive(Debug, Default)]
struct Plot {
    dead: u64,
    last_burial: Time,
}

/// Its plot, and its bit there.
fn locate(owner: OwnerId) -> (PlotId, u64) {
    let place = owner.nth() % u64::BITS;
    let of_its_kind = if owner.is_driver() { OwnerId::driver } else { OwnerId::worker };
    (PlotId { first: of_its_kind(owner.home, owner.nth() - place) }, 1 << place)
}

impl Tombstones {
    /// A worker is dead if its node is.
    pub fn contains(&self, endpoint: Endpoint) -> bool {
        match endpoint {
            Endpoint::Node(node) => self.nodes.contains(&node),
            Endpoint::Owner(owner) => {
                let (id, bit) = locate(owner);
                self.plots.get(&id).is_some_and(|plot| plot.dead & bit != 0)
                    || (!owner.is_driver() && self.nodes.contains(&owner.home))
            }
        }
    }

    pub fn insert(&mut self, now: Time, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(node) => {
                self.nodes.insert(node);
                self.plots.retain(|id, _| id.first.is_driver() || id.first.home != node);
            }
            Endpoint::Owner(owner) => {
                let (id, bit) = locate(owner);
                let plot = self.plots.entry(id).or_default();
                (plot.dead, plot.last_burial) = (plot.dead | bit, now);
            }
        }
    }

    /// For nodes only. An owner may hold a dead worker's refs for as long as it likes, and they must stay lost.
    pub fn forget_old_workers(&mut self, now: Time) {
        self.plots.retain(|id, plot| id.first.is_driver() || now - plot.last_burial < FORGET_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn processes(count: u32) -> impl Iterator<Item = OwnerId> {
        let homes = [1, 2].map(NodeId::from_bits);
        (0..count).flat_map(move |nth| homes.map(|it| [OwnerId::driver(it, nth), OwnerId::worker(it, nth)])).flatten()
    }

    #[test]
    fn only_the_buried_are_dead_and_they_take_a_bit_each() {
        let (mut graves, mut rng) = (Tombstones::default(), fastrand::Rng::with_seed(0));
        let buried: Set<OwnerId> = processes(640).filter(|_| rng.bool()).collect();
        buried.iter().for_each(|&owner| graves.insert(Time(0), owner.into()));
        assert!(processes(1000).all(|owner| graves.contains(owner.into()) == buried.contains(&owner)));
        assert_eq!(graves.plots.len(), 40);
    }

    #[test]
    fn a_worker_is_remembered_for_an_hour_though_its_neighbour_died_long_before() {
        let [early, late] = [1, 2].map(|nth| OwnerId::worker(NodeId::from_bits(1), nth).into());
        let mut graves = Tombstones::default();
        graves.insert(Time(0), early);
        graves.insert(Time(0) + FORGET_AFTER / 2, late);
        graves.forget_old_workers(Time(0) + FORGET_AFTER);
        assert!(graves.contains(late));
    }
}
