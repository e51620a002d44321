//! Our copies that are on disks that have stalled. With no other copy in reach, a record is lost until the disk stirs.

use std::ops::Range;

use crate::Map;
use crate::ids::{NodeId, RecordId, Version};
use crate::member::Health;
use crate::owner::Owner;

/// For each node, which pieces.
pub(crate) type Stalls = Map<NodeId, Map<Version, Vec<Range<u32>>>>;

impl Owner {
    pub(crate) fn on_disk_stalled(&mut self, node: NodeId, copies: Vec<(Version, Range<u32>)>) {
        for (version, indices) in copies {
            self.stalls.entry(node).or_default().entry(version).or_default().push(indices);
            self.recovery.examine_soon(version.record);
        }
    }

    /// Its disk has stirred, or it has died.
    pub(crate) fn forget_stall(&mut self, node: NodeId) {
        let versions = self.stalls.remove(&node).into_iter().flat_map(Map::into_keys);
        versions.for_each(|version| self.recovery.examine_soon(version.record));
    }

    /// Whether some stripe that is wanted is only on stalled disks, and on nodes that have been given up on.
    pub(super) fn is_behind_stalled_disks(&self, id: RecordId) -> bool {
        if self.stalls.is_empty() {
            return false;
        }
        let record = &self.records[&id];
        let Some(seal) = record.seal() else { return false };
        let is_useless = |node: NodeId, index: u32| {
            let stalled = self.stalls.get(&node).and_then(|copies| copies.get(&seal.version(id)));
            self.health(node) >= Health::GivenUp || stalled.is_some_and(|all| all.iter().any(|it| it.contains(&index)))
        };
        (0..seal.stripes()).any(|stripe| {
            let indices = seal.indices_of(stripe);
            record.wants_kept_pieces(indices.clone())
                && seal.holders(stripe).into_iter().all(|node| is_useless(node, indices.start))
        })
    }
}
