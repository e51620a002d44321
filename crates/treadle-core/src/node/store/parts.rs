//! The table of the parts that this node stores. A part is a whole result or one stripe of a result, and is either in
//! memory or in a spill file. Parts share their files, unless they are large.
//!
//! A piece that is damaged or unreadable has a flaw, which leaves the other pieces of its part in use. A good copy of the
//! piece comes as a further part, so several parts may cover one stripe.
//!
//! The table only does the bookkeeping. It never decides to add, move or remove a part. A node may hold millions of parts,
//! so a [`Part`] is kept small, and nothing here makes a list of all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::{Bound, Deref, Range};

use bytes::Bytes;

use super::attempt_map::{AttemptMap, StripeId};
use crate::Map;
use crate::node::event::{Extent, FileId, StoredPieces};
use crate::node::run_layout::RunLayout;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::segment;
use crate::protocol::segment::{Contents, Segment};
use crate::protocol::time::Time;

/// What a part costs while it is in memory, beyond its data: its buffer's header and rounding, its [`Resident`], and its
/// place in the order of spilling.
const OVERHEAD_IN_MEMORY: u64 = 256;

/// Names one part for good. A part that is removed and stored again gets a new and larger id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PartId(pub u64);

/// How likely a part is to be read soon, from least to most likely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// The driver of the part's job is silent.
    #[default]
    Dormant,
    Backup,
    Normal,
}

/// Says whether readers are expected to use this replica.
#[derive(Clone, Debug)]
pub(crate) enum Role {
    Primary,
    /// Like a primary, but it has come to make up for another replica. So once it is spilled, it counts only if its file can be read.
    Repair,
    /// Readers are placed near the other replicas. So this one is read only if those are lost, except for these ascending
    /// ranges of indices, whose readers are placed on this node.
    Backup {
        read_here: Vec<Range<u32>>,
    },
}

impl Role {
    fn priority(&self) -> Priority {
        if matches!(self, Self::Backup { .. }) { Priority::Backup } else { Priority::Normal }
    }
}

/// The order in which parts are spilled, which is by priority and then oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SpillRank {
    priority: Priority,
    id: PartId,
}

/// How far the order of spilling has been gone through. New parts join each priority at its end, so each has its own place.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SpillCursor([PartId; 3]);

impl SpillCursor {
    pub fn pass(&mut self, rank: SpillRank) {
        self.0[rank.priority as usize] = rank.id;
    }
}

#[derive(Debug, Default)]
pub(crate) struct PartTable {
    parts: AttemptMap<Part>,
    /// The number of parts of each owner that has any, and their size.
    parts_by_owner: Map<OwnerId, (usize, u64)>,
    /// The parts that are in memory, in the order in which they should be spilled.
    in_memory: BTreeMap<SpillRank, AttemptId>,
    last_id: PartId,
    ages_reset_at: Time,
    files: BTreeMap<FileId, FileUse>,
    /// The files of which more than an eighth is no longer in use.
    sparse_files: BTreeSet<FileId>,
    /// The files with lists of members that have lost a member, and that `take_thinned_files` has not returned yet.
    thinned_files: BTreeSet<FileId>,
    /// The spill files that no part is in any more, and which have not been deleted yet.
    unused_files: Vec<FileId>,
    /// The attempts of which a part has been removed or changed, and which `pop_changed` has not returned yet.
    changed: AttemptMap<()>,
    memory_bytes: u64,
    spilled_bytes: u64,
    /// What the lists of the pieces' offsets take, in the parts and in the layouts of runs.
    offset_bytes: u64,
}

#[derive(Debug, Default)]
struct FileUse {
    parts: usize,
    bytes_in_use: u64,
    /// What was in use when the file was written or trimmed.
    addressed_bytes: u64,
    size: u64,
    layout_bytes: u64,
    /// The parts that the file was made with, in its order. Files of single pieces list none, since that would add a
    /// quarter to those parts' metadata.
    members: Box<[(AttemptId, PartId)]>,
}

/// A part's place in a file that is being made.
#[derive(Debug)]
pub(super) struct Move {
    pub attempt_id: AttemptId,
    pub part: PartId,
    /// The part is moved only if it is still in this file, or in memory, and still has this many pieces.
    from: (Option<FileId>, usize),
    /// The part belongs to a result of several pieces.
    has_siblings: bool,
    pub contents: Contents,
}

impl Move {
    pub fn new(attempt_id: AttemptId, part: &Part, contents: Contents) -> Self {
        Self {
            attempt_id,
            part: part.id,
            from: (part.file(), part.contents.count()),
            has_siblings: part.indices.end > 1,
            contents,
        }
    }
}

/// A pass through the table that is made a few parts at a time. It meets every part that stays in the table meanwhile.
#[derive(Debug, Default)]
pub(super) enum Walk {
    #[default]
    Ended,
    After(Option<AttemptId>),
}

impl Walk {
    pub fn begin(&mut self) {
        *self = Self::After(None);
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self, Self::After(_))
    }

    /// Visits about `most` parts, or fewer if `visit` returns false. It stops only between two attempts.
    pub fn advance(&mut self, table: &PartTable, most: usize, mut visit: impl FnMut(AttemptId, &Part) -> bool) {
        let Self::After(last) = self else { return };
        let mut goes_on = true;
        for (count, (attempt_id, part)) in table.parts.after(*last).enumerate() {
            if (!goes_on || count >= most) && *last != Some(attempt_id) {
                return;
            }
            goes_on &= visit(attempt_id, part);
            *last = Some(attempt_id);
        }
        *self = Self::Ended;
    }
}

#[derive(Debug)]
pub(crate) struct Part {
    pub id: PartId,
    /// The time from which orphan collection counts the part's age.
    pub stored_at: Time,
    /// The indices that the part had when it was stored. After a compaction, `contents` has fewer.
    pub indices: Range<u32>,
    pub contents: Contents,
    pub place: Place,
    /// The pieces that cannot be relied on, by index. A piece that the part has never had, because its source had lost
    /// it, counts as damaged.
    pub flaws: Flaws,
}

#[derive(Debug, Default)]
#[expect(clippy::box_collection, reason = "nearly every part has no flaw, and then this takes one word")]
pub(crate) struct Flaws(Option<Box<BTreeMap<u32, Flaw>>>);

impl Deref for Flaws {
    type Target = BTreeMap<u32, Flaw>;

    fn deref(&self) -> &Self::Target {
        static NONE: BTreeMap<u32, Flaw> = BTreeMap::new();
        self.0.as_deref().unwrap_or(&NONE)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// Reads of the piece have long been failing, but one may yet succeed.
    Unreadable,
    /// The piece has failed its checksum, or its bytes are gone.
    Damaged,
}

#[derive(Debug)]
pub(crate) enum Place {
    Memory(Box<Resident>),
    /// The part begins at `offset` in this file, or would if the file were not a run.
    Disk {
        file: FileId,
        offset: u32,
    },
}

#[derive(Debug)]
pub(crate) struct Resident {
    pub data: Bytes,
    pub role: Role,
    /// The node that pushed the part here.
    pub source: Option<NodeId>,
}

impl Place {
    pub(super) fn memory(data: Bytes, role: Role, source: Option<NodeId>) -> Self {
        Self::Memory(Box::new(Resident { data, role, source }))
    }
}

impl Part {
    /// Returns the part's spill file, if the part is on disk.
    pub fn file(&self) -> Option<FileId> {
        if let Place::Disk { file, .. } = self.place { Some(file) } else { None }
    }

    pub fn resident(&self) -> Option<&Resident> {
        if let Place::Memory(resident) = &self.place { Some(resident) } else { None }
    }

    /// Returns whether the part has this piece, and has not found it damaged.
    pub fn has(&self, index: u32) -> bool {
        self.contents.find(index).is_some() && self.flaws.get(&index) != Some(&Flaw::Damaged)
    }

    /// Returns the part's pieces within a range of indices, in the form in which they are verified.
    pub fn pieces(&self, record: RecordId, indices: Range<u32>) -> StoredPieces {
        let (contents, range) = self.contents.slice(indices);
        StoredPieces { record, contents, extent: self.extent(range) }
    }

    pub fn extent(&self, range: Range<u64>) -> Extent {
        match &self.place {
            Place::Memory(resident) => Extent::Memory(segment::slice(&resident.data, range)),
            &Place::Disk { file, offset } => {
                Extent::Disk { file, range: u64::from(offset) + range.start..u64::from(offset) + range.end }
            }
        }
    }
}

impl PartTable {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.parts_by_owner.keys().copied()
    }

    pub(super) fn bytes_by_owner(&self) -> impl Iterator<Item = (OwnerId, u64)> {
        self.parts_by_owner.iter().map(|(&owner, &(_, bytes))| (owner, bytes))
    }

    pub fn bytes_of_owner(&self, owner: OwnerId) -> u64 {
        self.parts_by_owner.get(&owner).map_or(0, |&(_, bytes)| bytes)
    }

    pub fn count(&self) -> usize {
        self.parts.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes
    }

    /// Returns the memory that the table takes, and that spilling does not give back.
    pub fn metadata_bytes(&self) -> u64 {
        self.parts.bytes() + self.offset_bytes + (2 * self.files.len() * size_of::<(FileId, FileUse)>()) as u64
    }

    /// Returns what the parts in memory take beyond their data and their metadata.
    pub(super) fn overhead_in_memory(&self) -> u64 {
        self.in_memory.len() as u64 * OVERHEAD_IN_MEMORY
    }

    pub(super) fn has_sparse_files(&self, is_disk_tight: bool) -> bool {
        self.sparse_files.iter().any(|&file| self.is_sparse(file, is_disk_tight))
    }

    /// Returns whether more than half of the file is wasted, or more than an eighth if the disk is short of room.
    pub(super) fn is_sparse(&self, file: FileId, is_disk_tight: bool) -> bool {
        self.sparse_files.contains(&file)
            && (is_disk_tight || self.files[&file].bytes_in_use * 2 < self.files[&file].size)
    }

    pub(super) fn take_thinned_files(&mut self) -> BTreeSet<FileId> {
        mem::take(&mut self.thinned_files)
    }

    pub(super) fn addressed_bytes(&self, file: FileId) -> u64 {
        self.files.get(&file).map_or(0, |used| used.addressed_bytes)
    }

    /// An extent that the table has given out can be loaded for as long as this is true of its file.
    pub fn has_file(&self, file: FileId) -> bool {
        self.files.contains_key(&file)
    }

    /// Lists the parts that are in a file, in its order. It lists none for a file of single pieces.
    pub fn members_of(&self, file: FileId) -> impl Iterator<Item = (AttemptId, &Part)> {
        let members = self.files.get(&file).into_iter().flat_map(|used| &used.members);
        members.filter_map(move |&(id, part)| Some((id, self.get(id, part).filter(|it| it.file() == Some(file))?)))
    }

    pub fn last_id(&self) -> PartId {
        self.last_id
    }

    pub(super) fn insert(
        &mut self,
        now: Time,
        attempt_id: AttemptId,
        indices: Range<u32>,
        segment: Segment,
        (role, source): (Role, Option<NodeId>),
    ) -> PartId {
        self.last_id.0 += 1;
        let Segment { contents, data } = segment;
        let (place, flaws) = (Place::memory(data.0, role, source), Flaws::default());
        let part = Part { id: self.last_id, stored_at: now, indices, contents, place, flaws };
        self.put(attempt_id, part);
        self.last_id
    }

    pub(super) fn insert_file(
        &mut self,
        now: Time,
        attempt_id: AttemptId,
        indices: Range<u32>,
        contents: Contents,
        file: FileId,
    ) -> PartId {
        self.last_id.0 += 1;
        let (place, flaws) = (Place::Disk { file, offset: 0 }, Flaws::default());
        let part = Part { id: self.last_id, stored_at: now, indices, contents, place, flaws };
        let (size, only) = (part.contents.bytes(), Move::new(attempt_id, &part, part.contents.clone()));
        self.put(attempt_id, part);
        self.describe_file(file, size, &[only]);
        self.last_id
    }

    pub fn of(&self, attempt_id: AttemptId) -> &[Part] {
        self.parts.get(attempt_id)
    }

    pub fn get(&self, attempt_id: AttemptId, id: PartId) -> Option<&Part> {
        self.of(attempt_id).iter().find(|part| part.id == id)
    }

    /// Returns where the piece is, unless it is absent or damaged.
    pub fn find(&self, attempt_id: AttemptId, index: u32) -> Option<Extent> {
        let part = match self.of(attempt_id) {
            [only] if only.flaws.is_empty() => only,
            _ => self.best_part_for(attempt_id, index)?,
        };
        Some(part.extent(part.contents.find(index)?))
    }

    fn best_part_for(&self, attempt_id: AttemptId, index: u32) -> Option<&Part> {
        self.of(attempt_id).iter().filter(|part| part.has(index)).min_by_key(|part| part.flaws.contains_key(&index))
    }

    /// Lists, in ascending order, the pieces in a range of indices that have a flaw and no good copy in another part.
    pub fn gaps(&self, attempt_id: AttemptId, indices: Range<u32>) -> impl Iterator<Item = (u32, Flaw)> {
        let flawed = self.of(attempt_id).iter().flat_map(|part| part.flaws.range(indices.clone()));
        let flawed: BTreeSet<u32> = flawed.map(|(&index, _)| index).collect();
        flawed.into_iter().filter_map(move |index| match self.best_part_for(attempt_id, index) {
            Some(part) => Some((index, *part.flaws.get(&index)?)),
            None => Some((index, Flaw::Damaged)),
        })
    }

    pub fn gaps_in(&self, stripe: &StripeId) -> Vec<u32> {
        self.gaps(stripe.attempt_id, stripe.indices.clone()).map(|(index, _)| index).collect()
    }

    /// Returns the stripe's pieces that have no flaw, each once and in order. They usually lie back to back in one part.
    pub fn sound_pieces(&self, stripe: &StripeId) -> Vec<StoredPieces> {
        let (attempt_id, indices) = (stripe.attempt_id, &stripe.indices);
        let parts: Vec<&Part> = self.parts_with(stripe).collect();
        if let [only] = parts[..]
            && only.flaws.range(indices.clone()).next().is_none()
        {
            return vec![only.pieces(attempt_id.record, indices.clone())];
        }
        let sound = |index| {
            let part = self.best_part_for(attempt_id, index).filter(|part| !part.flaws.contains_key(&index))?;
            Some(part.pieces(attempt_id.record, index..index + 1))
        };
        indices.clone().filter_map(sound).collect()
    }

    /// Lists the parts that hold some piece of this stripe.
    pub fn parts_with(&self, stripe: &StripeId) -> impl Iterator<Item = &Part> {
        self.of(stripe.attempt_id).iter().filter(|part| part.contents.bytes_within(stripe.indices.clone()) > 0)
    }

    pub fn is_on_disk(&self, stripe: &StripeId) -> bool {
        self.parts_with(stripe).any(|part| part.file().is_some())
    }

    /// Returns the size of this stripe's replica, which is zero if none of its pieces is left undamaged.
    pub fn bytes_of(&self, stripe: &StripeId) -> u64 {
        let indices = || stripe.indices.clone();
        let has_any =
            |part: &&Part| part.flaws.is_empty() || part.contents.within(indices()).any(|(it, _)| part.has(it));
        self.parts_with(stripe).filter(has_any).map(|part| part.contents.bytes_within(indices())).max().unwrap_or(0)
    }

    /// Gives a piece a flaw, or clears its flaw. Damage is for good.
    pub(super) fn set_flaw(&mut self, attempt_id: AttemptId, id: PartId, index: u32, flaw: Option<Flaw>) {
        let Some(Part { flaws, .. }) = self.parts.get_mut(attempt_id).iter_mut().find(|it| it.id == id) else { return };
        if ![flaw, Some(Flaw::Damaged)].contains(&flaws.get(&index).copied()) {
            let flaws = flaws.0.get_or_insert_default();
            _ = match flaw {
                Some(flaw) => flaws.insert(index, flaw),
                None => flaws.remove(&index),
            };
            self.note_change(attempt_id);
        }
    }

    fn note_change(&mut self, attempt_id: AttemptId) {
        if self.changed.get(attempt_id).is_empty() {
            self.changed.push(attempt_id, ());
        }
    }

    /// Lists the parts that have at least one byte on disk.
    pub fn spilled(&self) -> impl Iterator<Item = (AttemptId, &Part)> {
        self.spilled_after(None)
    }

    fn spilled_after(&self, attempt_id: Option<AttemptId>) -> impl Iterator<Item = (AttemptId, &Part)> {
        self.parts.after(attempt_id).filter(|(_, part)| part.file().is_some() && part.contents.bytes() > 0)
    }

    /// Lists the spilled parts from some position of the table on, and then from its start.
    pub(super) fn spilled_from(&self, position: usize) -> impl Iterator<Item = (AttemptId, &Part)> {
        self.spilled_after(self.parts.attempt_at(position)).chain(self.spilled())
    }

    /// Lists the parts in memory that the cursor has not passed, in order.
    pub(super) fn spill_order(&self, cursor: SpillCursor) -> impl Iterator<Item = (SpillRank, AttemptId, &Part)> {
        let ranked = [Priority::Dormant, Priority::Backup, Priority::Normal].into_iter().flat_map(move |priority| {
            let rank = |id| SpillRank { priority, id };
            self.in_memory
                .range((Bound::Excluded(rank(cursor.0[priority as usize])), Bound::Included(rank(PartId(u64::MAX)))))
        });
        ranked.map(|(&rank, &id)| (rank, id, self.get(id, rank.id).expect("only parts that exist are ranked")))
    }

    /// Puts the parts of the owners that `is_picked` selects ahead of all other parts in the order of spilling.
    pub(super) fn spill_first(&mut self, is_picked: impl Fn(OwnerId) -> bool) {
        for (rank, attempt_id) in mem::take(&mut self.in_memory) {
            let resident = self.get(attempt_id, rank.id).and_then(Part::resident);
            let usual = resident.expect("only parts in memory are ranked").role.priority();
            let priority = if is_picked(attempt_id.record.owner) { Priority::Dormant } else { usual };
            self.in_memory.insert(SpillRank { priority, ..rank }, attempt_id);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (AttemptId, &Part)> {
        self.parts.iter()
    }

    /// Gives a part a new place, and new contents if it has been compacted.
    pub(super) fn replace(&mut self, attempt_id: AttemptId, id: PartId, contents: Contents, place: Place) {
        let old = self.take(attempt_id, id).expect("the caller has seen the part");
        self.put(attempt_id, Part { contents, place, ..old });
    }

    /// Puts parts into a new file of this size, in which they lie back to back. The file is listed for deletion if all of them
    /// have changed or gone since their moves were planned.
    pub(super) fn move_to_file(&mut self, file: FileId, size: u64, moves: Vec<Move>) {
        let mut end = 0;
        for &Move { attempt_id, part, from, ref contents, .. } in &moves {
            let offset = u32::try_from(end).expect("only small parts come before another");
            end += contents.bytes();
            if self.get(attempt_id, part).is_some_and(|part| (part.file(), part.contents.count()) == from) {
                self.replace(attempt_id, part, contents.clone(), Place::Disk { file, offset });
            }
        }
        self.describe_file(file, size, &moves);
    }

    fn describe_file(&mut self, file: FileId, size: u64, moves: &[Move]) {
        let is_listed = moves.iter().any(|it| it.has_siblings);
        let members: Box<[_]> = moves.iter().filter(|_| is_listed).map(|it| (it.attempt_id, it.part)).collect();
        let of_row = |it: &Move| RunLayout::ROW_BYTES + it.contents.count() as u64 * RunLayout::PIECE_BYTES;
        let layout_bytes = size_of_val(&*members) as u64 + moves.iter().filter(|_| is_listed).map(of_row).sum::<u64>();
        let (used, end) = (self.files.entry(file).or_default(), moves.iter().map(|it| it.contents.bytes()).sum());
        (used.addressed_bytes, used.size, used.layout_bytes, used.members) = (end, size, layout_bytes, members);
        self.offset_bytes += layout_bytes;
        self.review_file(file);
    }

    fn review_file(&mut self, file: FileId) {
        let FileUse { parts, bytes_in_use, addressed_bytes, size, layout_bytes, ref members } = self.files[&file];
        if bytes_in_use < addressed_bytes && !members.is_empty() {
            self.thinned_files.insert(file);
        }
        if parts == 0 {
            self.offset_bytes -= layout_bytes;
            self.files.remove(&file);
            self.sparse_files.remove(&file);
            self.unused_files.push(file);
        } else if bytes_in_use * 8 < size * 7 {
            self.sparse_files.insert(file);
        }
    }

    pub(super) fn remove(&mut self, attempt_id: AttemptId) {
        self.remove_where(attempt_id, |_| true);
    }

    pub(super) fn remove_part(&mut self, attempt_id: AttemptId, id: PartId) {
        self.take(attempt_id, id);
    }

    /// Removes the attempt's parts that were stored no later than the part `last`.
    pub(super) fn remove_up_to(&mut self, attempt_id: AttemptId, last: PartId) {
        self.remove_where(attempt_id, |part| part.id <= last);
    }

    fn remove_where(&mut self, attempt_id: AttemptId, unwanted: impl Fn(&Part) -> bool) {
        while let Some(part) = self.of(attempt_id).iter().find(|part| unwanted(part)) {
            self.take(attempt_id, part.id);
        }
    }

    pub(super) fn remove_owner(&mut self, owner: OwnerId) {
        while let Some(attempt_id) = self.parts.last_of(owner) {
            self.remove(attempt_id);
        }
    }

    /// Makes this owner's parts count as new, so that orphan collection reports them soon.
    pub(super) fn reset_ages_of(&mut self, now: Time, owner: OwnerId) {
        self.parts.values_of_mut(owner).for_each(|part| part.stored_at = now);
        self.ages_reset_at = now;
    }

    /// Returns a time before which no piece of the stripe was here.
    pub fn earliest_arrival_of(&self, stripe: &StripeId) -> Time {
        let stored_at = self.parts_with(stripe).map(|part| part.stored_at).min();
        stored_at.filter(|&at| at > self.ages_reset_at).unwrap_or_default()
    }

    pub(super) fn unused_files(&self) -> &[FileId] {
        &self.unused_files
    }

    pub(super) fn take_unused_files(&mut self, may_delete: impl Fn(FileId) -> bool) -> Vec<FileId> {
        self.unused_files.extract_if(.., |&mut file| may_delete(file)).collect()
    }

    #[inline]
    pub(super) fn pop_changed(&mut self) -> Option<AttemptId> {
        self.changed.pop().map(|(attempt_id, ())| attempt_id)
    }

    pub fn check_invariants(&self) {
        let (mut memory_bytes, mut spilled_bytes, mut in_memory) = (0, 0, 0);
        let mut parts_by_owner = Map::<OwnerId, (usize, u64)>::default();
        for (attempt_id, part) in self.iter() {
            let held = parts_by_owner.entry(attempt_id.record.owner).or_default();
            *held = (held.0 + 1, held.1 + part.contents.bytes());
            if let Some(Resident { data, .. }) = part.resident() {
                assert_eq!(data.len() as u64, part.contents.bytes(), "a part's size does not match its contents");
                (memory_bytes, in_memory) = (memory_bytes + part.contents.bytes(), in_memory + 1);
            } else {
                spilled_bytes += part.contents.bytes();
            }
        }
        assert_eq!(
            (self.memory_bytes, self.spilled_bytes),
            (memory_bytes, spilled_bytes),
            "the store has miscounted its bytes"
        );
        assert_eq!(self.parts_by_owner, parts_by_owner, "the store has miscounted its parts");
        assert_eq!(self.in_memory.len(), in_memory, "the spill order does not list each part in memory once");
        let in_files =
            self.files.values().fold((0, 0), |(parts, bytes), it| (parts + it.parts, bytes + it.bytes_in_use));
        assert_eq!(in_files, (self.count() - in_memory, spilled_bytes), "the store has miscounted its files' parts");
    }

    /// Enters a part in the table and in its totals.
    fn put(&mut self, attempt_id: AttemptId, part: Part) {
        let bytes = part.contents.bytes();
        match &part.place {
            Place::Memory(resident) => {
                self.memory_bytes += bytes;
                self.in_memory.insert(SpillRank { priority: resident.role.priority(), id: part.id }, attempt_id);
            }
            Place::Disk { file, .. } => {
                self.spilled_bytes += bytes;
                let used = self.files.entry(*file).or_default();
                (used.parts, used.bytes_in_use) = (used.parts + 1, used.bytes_in_use + bytes);
            }
        }
        self.offset_bytes += part.contents.heap_bytes();
        let held = self.parts_by_owner.entry(attempt_id.record.owner).or_default();
        *held = (held.0 + 1, held.1 + bytes);
        self.parts.push(attempt_id, part);
    }

    /// Removes a part from the table and from its totals. A spill file that has no other part is listed for deletion.
    fn take(&mut self, attempt_id: AttemptId, id: PartId) -> Option<Part> {
        let part = self.parts.remove(attempt_id, |part| part.id == id)?;
        let bytes = part.contents.bytes();
        self.note_change(attempt_id);
        match &part.place {
            Place::Memory(resident) => {
                self.memory_bytes -= bytes;
                for priority in [resident.role.priority(), Priority::Dormant] {
                    self.in_memory.remove(&SpillRank { priority, id });
                }
            }
            Place::Disk { file, .. } => {
                self.spilled_bytes -= bytes;
                let used = self.files.get_mut(file).expect("every file with a part is listed");
                (used.parts, used.bytes_in_use) = (used.parts - 1, used.bytes_in_use - bytes);
                self.review_file(*file);
            }
        }
        self.offset_bytes -= part.contents.heap_bytes();
        match self.parts_by_owner.get_mut(&attempt_id.record.owner).expect("every part is counted") {
            (1, _) => _ = self.parts_by_owner.remove(&attempt_id.record.owner),
            held => *held = (held.0 - 1, held.1 - bytes),
        }
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::Attempt;

    fn driver(nth: u32) -> OwnerId {
        OwnerId::driver(NodeId::from_bits(1), nth)
    }

    fn spill_order(parts: &PartTable) -> Vec<u64> {
        parts.spill_order(SpillCursor::default()).map(|(_, it, _)| it.record.serial).collect()
    }

    #[test]
    fn backups_spill_before_older_replicas_and_a_dormant_job_spills_before_both() {
        let (mut parts, backup) = (PartTable::default(), Role::Backup { read_here: Vec::new() });
        let roles = [(0, Role::Primary), (0, backup.clone()), (1, Role::Primary), (0, backup.clone())];
        for (serial, (job, role)) in (0..).zip(roles) {
            let attempt_id =
                AttemptId { record: RecordId { owner: driver(job), serial, item: 0 }, attempt: Attempt(0) };
            parts.insert(Time(0), attempt_id, 0..1, Segment::single("piece".into()), (role, None));
        }
        assert_eq!(spill_order(&parts), [1, 3, 0, 2]);
        parts.spill_first(|owner| owner == driver(1));
        assert_eq!(spill_order(&parts), [2, 1, 3, 0]);
        parts.spill_first(|_| false);
        assert_eq!(spill_order(&parts), [1, 3, 0, 2]);

        // A backup that comes while other replicas are being spilled is still the next to go.
        let mut cursor = SpillCursor::default();
        parts.spill_order(cursor).take(3).for_each(|(rank, ..)| cursor.pass(rank));
        let attempt_id = AttemptId { record: RecordId { owner: driver(0), serial: 4, item: 0 }, attempt: Attempt(0) };
        parts.insert(Time(0), attempt_id, 0..1, Segment::single("piece".into()), (backup, None));
        assert!(parts.spill_order(cursor).map(|(_, it, _)| it.record.serial).eq([4, 2]));
    }
}
