//! Remembers which nodes and processes are dead. Processes come and go without end, but each node numbers its own in
//! order, so a dead process takes only one bit.
//!
//! A tombstone may be forgotten only if asking about the endpoint would show again that it is dead. That is true of a
//! worker, whose home node knows that it has no such process. A driver may only have been asleep, and a node may only
//! have been partitioned, so their tombstones are kept for good.

use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::time::Time;
use crate::protocol::timing::FORGET_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Tombstones {
    nodes: Set<NodeId>,
    blocks: Map<BlockId, Block>,
}

/// Identifies a block of 64 drivers, or of 64 workers, to which one node gave consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct BlockId {
    first: OwnerId,
}

#[derive(Debug, Default)]
struct Block {
    dead: u64,
    last_death: Time,
}

/// Returns the block that a process belongs to, and the process's bit in that block.
fn locate(owner: OwnerId) -> (BlockId, u64) {
    let place = owner.nth() % u64::BITS;
    let of_its_kind = if owner.is_driver() { OwnerId::driver } else { OwnerId::worker };
    (BlockId { first: of_its_kind(owner.home, owner.nth() - place) }, 1 << place)
}

impl Tombstones {
    /// Whether the endpoint is known to be dead. A worker is dead if its node is.
    pub fn contains(&self, endpoint: Endpoint) -> bool {
        match endpoint {
            Endpoint::Node(node) => self.nodes.contains(&node),
            Endpoint::Owner(owner) => {
                let (id, bit) = locate(owner);
                self.blocks.get(&id).is_some_and(|block| block.dead & bit != 0)
                    || (!owner.is_driver() && self.nodes.contains(&owner.home))
            }
        }
    }

    pub fn insert(&mut self, now: Time, endpoint: Endpoint) {
        match endpoint {
            Endpoint::Node(node) => {
                self.nodes.insert(node);
                self.blocks.retain(|id, _| id.first.is_driver() || id.first.home != node);
            }
            Endpoint::Owner(owner) => {
                let (id, bit) = locate(owner);
                let block = self.blocks.entry(id).or_default();
                (block.dead, block.last_death) = (block.dead | bit, now);
            }
        }
    }

    /// Forgets the workers that died over an hour ago. Only a node may call this, because an owner may keep a dead
    /// worker's refs for as long as it likes, and those objects must stay lost.
    pub fn forget_old_workers(&mut self, now: Time) {
        self.blocks.retain(|id, block| id.first.is_driver() || now - block.last_death < FORGET_AFTER);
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
    fn only_the_inserted_processes_are_dead_and_they_take_a_bit_each() {
        let (mut tombstones, mut rng) = (Tombstones::default(), fastrand::Rng::with_seed(0));
        let dead: Set<OwnerId> = processes(640).filter(|_| rng.bool()).collect();
        dead.iter().for_each(|&owner| tombstones.insert(Time(0), owner.into()));
        assert!(processes(1000).all(|owner| tombstones.contains(owner.into()) == dead.contains(&owner)));
        assert_eq!(tombstones.blocks.len(), 40);
    }

    #[test]
    fn a_worker_is_remembered_for_an_hour_though_its_neighbour_died_long_before() {
        let [early, late] = [1, 2].map(|nth| OwnerId::worker(NodeId::from_bits(1), nth).into());
        let mut tombstones = Tombstones::default();
        tombstones.insert(Time(0), early);
        tombstones.insert(Time(0) + FORGET_AFTER / 2, late);
        tombstones.forget_old_workers(Time(0) + FORGET_AFTER);
        assert!(tombstones.contains(late));
    }
}
