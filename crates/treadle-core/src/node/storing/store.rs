//! The copies that this node keeps, in memory or on disk. It keeps them until their owner says otherwise, or its job ends.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Bound, Range};

use bytes::Bytes;
use smallvec::SmallVec;

use crate::Map;
use crate::node::reading::resolved_inputs::ResolvedInputCache;
use crate::node::{Extent, FileId};
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::segment::{self, Contents, Segment};
use crate::protocol::time::Time;

/// Names one part for good: a part that is dropped and stored again has a new, larger stamp.
pub(crate) type Stamp = u64;

/// How likely a part is to be read soon, least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// Its job's driver is silent.
    #[default]
    Dormant,
    Backup,
    Normal,
}

/// Who is expected to read a part.
#[derive(Clone, Debug)]
pub(crate) enum Role {
    Primary,
    /// Readers are placed by the other copy. So this one is read only if that is lost, except for these pieces.
    Backup {
        read_here: Range<u32>,
    },
}

impl Role {
    fn priority(&self) -> Priority {
        if matches!(self, Self::Backup { .. }) { Priority::Backup } else { Priority::Normal }
    }
}

/// The order in which parts are spilled: by priority, and then the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SpillRank {
    priority: Priority,
    stamp: Stamp,
}

#[derive(Debug, Default)]
pub(crate) struct Store {
    parts: Map<AttemptId, SmallVec<[Part; 1]>>,
    parts_by_owner: Map<OwnerId, usize>,
    in_memory: BTreeMap<SpillRank, AttemptId>,
    last_stamp: Stamp,
    dead_files: Vec<FileId>,
    /// The versions of which a part has been removed or rewritten since `take_changed` was last called.
    changed: Vec<AttemptId>,
    pub resolved_inputs: ResolvedInputCache,
    pub memory_bytes: u64,
    pub spilled_bytes: u64,
}

/// A whole segment or one stripe.
#[derive(Debug)]
pub(crate) struct Part {
    pub stamp: Stamp,
    pub stored_at: Time,
    pub role: Role,
    /// What it was given. After compaction, `contents` has fewer.
    pub indices: Range<u32>,
    pub contents: Contents,
    pub place: Place,
}

#[derive(Debug)]
pub(crate) enum Place {
    Memory(Bytes),
    Disk(FileId),
}

impl Part {
    /// Its spill file, if it is on disk.
    pub fn file(&self) -> Option<FileId> {
        if let Place::Disk(file) = self.place { Some(file) } else { None }
    }

    pub fn extent(&self, range: Range<u64>) -> Extent {
        match &self.place {
            Place::Memory(data) => Extent::Memory(segment::slice(data, range)),
            Place::Disk(file) => Extent::Disk { file: *file, range },
        }
    }
}

impl Store {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn parts(&self) -> usize {
        self.parts_by_owner.values().sum()
    }

    pub fn last_stamp(&self) -> Stamp {
        self.last_stamp
    }

    pub fn insert(
        &mut self,
        now: Time,
        attempt_id: AttemptId,
        indices: Range<u32>,
        segment: Segment,
        role: Role,
    ) -> Stamp {
        self.last_stamp += 1;
        let Segment { contents, data } = segment;
        let part =
            Part { stamp: self.last_stamp, stored_at: now, role, indices, contents, place: Place::Memory(data.0) };
        self.put(attempt_id, part);
        self.last_stamp
    }

    pub fn parts_of(&self, attempt_id: AttemptId) -> &[Part] {
        self.parts.get(&attempt_id).map_or(&[], |parts| parts)
    }

    pub fn part(&self, attempt_id: AttemptId, stamp: Stamp) -> Option<&Part> {
        self.parts_of(attempt_id).iter().find(|part| part.stamp == stamp)
    }

    pub fn find(&self, attempt_id: AttemptId, index: u32) -> Option<Extent> {
        self.parts_of(attempt_id).iter().find_map(|part| Some(part.extent(part.contents.find(index)?)))
    }

    /// The part in memory that is to be spilled next, of those that come after `after`.
    pub fn next_to_spill(&self, after: SpillRank) -> Option<(SpillRank, AttemptId, &Part)> {
        let (&rank, &attempt_id) = self.in_memory.range((Bound::Excluded(after), Bound::Unbounded)).next()?;
        Some((rank, attempt_id, self.part(attempt_id, rank.stamp)?))
    }

    /// Puts the parts of the owners that are picked out ahead of all others in the order of spilling.
    pub fn spill_first(&mut self, is_picked: impl Fn(OwnerId) -> bool) {
        let rerank = |(&rank, &attempt_id): (&SpillRank, &AttemptId)| {
            let part = self.part(attempt_id, rank.stamp).expect("only parts that exist are ranked");
            let priority = if is_picked(attempt_id.record.owner) { Priority::Dormant } else { part.role.priority() };
            (SpillRank { priority, ..rank }, attempt_id)
        };
        self.in_memory = self.in_memory.iter().map(rerank).collect();
    }

    pub fn iter(&self) -> impl Iterator<Item = (AttemptId, &Part)> {
        self.parts.iter().flat_map(|(attempt_id, parts)| parts.iter().map(|part| (*attempt_id, part)))
    }

    /// Moves a part, or packs it anew.
    pub fn replace(&mut self, attempt_id: AttemptId, stamp: Stamp, contents: Contents, place: Place) {
        let old = self.take(attempt_id, stamp).expect("the caller has seen the part");
        self.put(attempt_id, Part { contents, place, ..old });
    }

    pub fn remove(&mut self, attempt_id: AttemptId) {
        self.remove_where(attempt_id, |_| true);
    }

    pub fn remove_part(&mut self, attempt_id: AttemptId, stamp: Stamp) {
        self.take(attempt_id, stamp);
    }

    pub fn remove_older(&mut self, stamp: Stamp, attempt_ids: &[AttemptId]) {
        attempt_ids.iter().for_each(|&attempt_id| self.remove_where(attempt_id, |part| part.stamp <= stamp));
    }

    fn remove_where(&mut self, attempt_id: AttemptId, unwanted: impl Fn(&Part) -> bool) {
        while let Some(part) = self.parts_of(attempt_id).iter().find(|part| unwanted(part)) {
            self.take(attempt_id, part.stamp);
        }
    }

    pub fn remove_owner(&mut self, owner: OwnerId) {
        if self.parts_by_owner.contains_key(&owner) {
            let owned: Vec<_> =
                self.parts.keys().copied().filter(|attempt_id| attempt_id.record.owner == owner).collect();
            owned.into_iter().for_each(|attempt_id| self.remove(attempt_id));
        }
    }

    /// Has this owner's copies audited as often as new ones are.
    pub fn restart_audits_of(&mut self, now: Time, owner: OwnerId) {
        if self.parts_by_owner.contains_key(&owner) {
            let owned = self.parts.iter_mut().filter(|(attempt_id, _)| attempt_id.record.owner == owner);
            owned.flat_map(|(_, parts)| parts).for_each(|part| part.stored_at = now);
        }
    }

    pub fn take_dead_files(&mut self) -> Vec<FileId> {
        mem::take(&mut self.dead_files)
    }

    pub fn take_changed(&mut self) -> Vec<AttemptId> {
        mem::take(&mut self.changed)
    }

    fn put(&mut self, attempt_id: AttemptId, part: Part) {
        match part.place {
            Place::Memory(_) => {
                self.memory_bytes += part.contents.bytes();
                self.in_memory.insert(SpillRank { priority: part.role.priority(), stamp: part.stamp }, attempt_id);
            }
            Place::Disk(_) => self.spilled_bytes += part.contents.bytes(),
        }
        *self.parts_by_owner.entry(attempt_id.record.owner).or_default() += 1;
        self.parts.entry(attempt_id).or_default().push(part);
    }

    fn take(&mut self, attempt_id: AttemptId, stamp: Stamp) -> Option<Part> {
        let parts = self.parts.get_mut(&attempt_id)?;
        let part = parts.swap_remove(parts.iter().position(|part| part.stamp == stamp)?);
        if parts.is_empty() {
            self.parts.remove(&attempt_id);
        }
        if self.parts.is_empty() {
            self.parts.shrink_to(1024);
        }
        self.changed.push(attempt_id);
        self.resolved_inputs.remove_those_with(attempt_id);
        match part.place {
            Place::Memory(_) => {
                self.memory_bytes -= part.contents.bytes();
                for priority in [part.role.priority(), Priority::Dormant] {
                    self.in_memory.remove(&SpillRank { priority, stamp });
                }
            }
            Place::Disk(file) => {
                self.spilled_bytes -= part.contents.bytes();
                self.dead_files.push(file);
            }
        }
        crate::count_down(&mut self.parts_by_owner, attempt_id.record.owner);
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::protocol::ids::{Attempt, NodeId, RecordId};

    fn driver(nth: u32) -> OwnerId {
        OwnerId::driver(NodeId::from_bits(1), nth)
    }

    fn spill_order(store: &Store) -> Vec<u64> {
        let first = store.next_to_spill(SpillRank::default());
        iter::successors(first, |(rank, ..)| store.next_to_spill(*rank)).map(|(_, it, _)| it.record.serial).collect()
    }

    #[test]
    fn backups_spill_before_older_copies_and_a_dormant_job_spills_before_both() {
        let (mut store, backup) = (Store::default(), Role::Backup { read_here: 0..0 });
        let parts = [(0, Role::Primary), (0, backup.clone()), (1, Role::Primary), (0, backup)];
        for (serial, (job, role)) in (0..).zip(parts) {
            let attempt_id =
                AttemptId { record: RecordId { owner: driver(job), serial, item: 0 }, attempt: Attempt(0) };
            store.insert(Time(0), attempt_id, 0..1, Segment::single("piece".into()), role);
        }
        assert_eq!(spill_order(&store), [1, 3, 0, 2]);
        store.spill_first(|owner| owner == driver(1));
        assert_eq!(spill_order(&store), [2, 1, 3, 0]);
        store.spill_first(|_| false);
        assert_eq!(spill_order(&store), [1, 3, 0, 2]);
    }
}
