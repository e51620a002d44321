//! The saved records that have no replica known to be within reach, and what has been declared lost of each.
//!
//! Readers of such a record wait until it is found, computed again or declared lost. A declared loss fails the waiters and
//! deletes nothing, so if a replica comes back, later readers get it.

use std::collections::VecDeque;
use std::ops::Range;

use super::deadlines::LossDeadlines;
use super::table::ObjectTable;
use crate::owner::outage::Outage;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{ObjectId, OwnerId, RecordId, Span};
use crate::protocol::time::Time;
use crate::ref_counts::RefCounts;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct UnavailableRecords {
    all: Map<RecordId, UnavailableRecord>,
    /// How many times a record has been added to `all` or removed from it.
    version: u64,
    deadlines: LossDeadlines,
    /// How many of the records are declared partly lost.
    partly_lost: usize,
    /// How many of those have lost each index, and how many have lost it for good.
    lost_indices: RefCounts,
    finally_lost_indices: RefCounts,
    /// How many records have the piece with each index among their `sought` ones.
    sought_indices: RefCounts,
    /// The records whose replicas `recovery` should examine.
    to_examine: VecDeque<RecordId>,
    recheck: Option<Recheck>,
}

#[derive(Debug, Default)]
struct UnavailableRecord {
    declared: Option<DeclaredLoss>,
    /// If this is not empty, only the tasks that read these pieces wait for the record to be located.
    sought: Vec<Range<u32>>,
    /// The borrowers that asked where the record is, or were told that it is lost. Each is told when it is back.
    interested: Set<OwnerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeclaredLoss {
    /// Every piece that anyone refers to is lost.
    Whole(Loss),
    /// These pieces, which are listed in ascending order, are lost. The other pieces can be read.
    Pieces(Vec<(Range<u32>, Loss)>),
}

/// Nothing watches a record that was readable. So when such a record stops being readable, everyone who is still waiting
/// must look at their objects again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recheck {
    /// Whether a partial loss has begun, changed or ended. Input lists know only of whole records, so their tasks must
    /// then be looked at one by one.
    pub partial_losses_changed: bool,
}

impl UnavailableRecords {
    #[inline]
    pub fn contains(&self, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.contains_key(&id)
    }

    #[inline]
    pub fn declared(&self, id: RecordId) -> Option<&DeclaredLoss> {
        if self.all.is_empty() { None } else { self.all.get(&id)?.declared.as_ref() }
    }

    /// Whether readers must wait until the record is found, computed again or declared lost.
    pub fn is_being_located(&self, id: RecordId) -> bool {
        self.contains(id) && self.declared(id).is_none()
    }

    /// Whether the record is being located, but tasks may read the pieces for which [`Self::is_sought`] is false.
    pub fn is_partly_sought(&self, id: RecordId) -> bool {
        !self.sought_pieces(id).is_empty()
    }

    pub fn is_sought(&self, object: ObjectId) -> bool {
        self.seeks_index(object.index) && self.sought_pieces(object.record).iter().any(|it| it.contains(&object.index))
    }

    pub fn seeks_any_piece(&self) -> bool {
        !self.sought_indices.is_empty()
    }

    pub fn seeks_index(&self, index: u32) -> bool {
        self.sought_indices.contains(index)
    }

    fn sought_pieces(&self, id: RecordId) -> &[Range<u32>] {
        self.all.get(&id).filter(|it| it.declared.is_none()).map_or(&[], |it| &it.sought)
    }

    pub fn set_sought(&mut self, id: RecordId, pieces: Vec<Range<u32>>) {
        let Some(record) = self.all.get_mut(&id).filter(|record| record.sought != pieces) else { return };
        pieces.iter().for_each(|it| self.sought_indices.add(it.clone()));
        record.sought.iter().for_each(|it| self.sought_indices.subtract(it.clone(), 1));
        record.sought = pieces;
        self.recheck.get_or_insert_default().partial_losses_changed = true;
    }

    /// The loss of the whole record.
    pub fn loss(&self, id: RecordId) -> Option<Loss> {
        if let Some(&DeclaredLoss::Whole(cause)) = self.declared(id) { Some(cause) } else { None }
    }

    pub fn has_partial_losses(&self) -> bool {
        self.partly_lost > 0
    }

    /// Whether some partly lost record has lost the piece with this index.
    pub fn has_lost_index(&self, index: u32) -> bool {
        self.lost_indices.contains(index)
    }

    pub fn has_final_partial_losses(&self) -> bool {
        !self.finally_lost_indices.is_empty()
    }

    pub fn is_partly_lost(&self, id: RecordId) -> bool {
        matches!(self.declared(id), Some(DeclaredLoss::Pieces(_)))
    }

    /// The parts of `span` that are lost, if only some of its record is lost.
    pub fn lost_parts(&self, span: Span) -> impl Iterator<Item = (Span, Loss)> {
        let pieces = match self.has_partial_losses().then(|| self.declared(span.record)) {
            Some(Some(DeclaredLoss::Pieces(pieces))) => &pieces[..],
            _ => &[],
        };
        let clip = move |(lost, cause): &(Range<u32>, Loss)| {
            let overlap = lost.start.max(span.start)..lost.end.min(span.end);
            (!overlap.is_empty()).then(|| (span.record.span(overlap), *cause))
        };
        pieces.iter().filter_map(clip)
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// A number that changes whenever [`Self::ids`] does. It is zero until a record has been unavailable.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn ids(&self) -> impl Iterator<Item = RecordId> {
        self.all.keys().copied()
    }

    pub fn last_good(&self, id: RecordId) -> Option<Time> {
        self.deadlines.last_good(id)
    }

    pub fn is_overdue(&self, now: Time, id: RecordId) -> bool {
        self.deadlines.is_overdue(now, id)
    }

    /// Marks the record as unavailable since `last_good`, or since earlier if that is known already.
    pub fn insert(&mut self, now: Time, id: RecordId, last_good: Time) {
        self.entry(now, id);
        self.deadlines.start(now, id, last_good);
    }

    /// Marks the record as unavailable from now, unless it is marked already.
    pub fn insert_if_new(&mut self, now: Time, id: RecordId) {
        self.entry(now, id);
    }

    fn entry(&mut self, now: Time, id: RecordId) -> &mut UnavailableRecord {
        self.all.entry(id).or_insert_with(|| {
            self.recheck.get_or_insert_default();
            self.deadlines.start(now, id, now);
            self.version += 1;
            UnavailableRecord::default()
        })
    }

    /// Declares a loss. If that is news, returns everyone who must be told, which includes `borrowers`.
    pub fn declare(
        &mut self,
        now: Time,
        id: RecordId,
        declared: DeclaredLoss,
        borrowers: impl Iterator<Item = OwnerId>,
    ) -> Option<Set<OwnerId>> {
        let record = self.entry(now, id);
        if record.declared.as_ref() == Some(&declared) {
            return None;
        }
        record.interested.extend(borrowers);
        let interested = record.interested.clone();
        self.set_declared(id, Some(declared));
        Some(interested)
    }

    fn set_declared(&mut self, id: RecordId, declared: Option<DeclaredLoss>) {
        let (was_partial, is_partial) = (self.is_partly_lost(id), matches!(declared, Some(DeclaredLoss::Pieces(_))));
        let Some(record) = self.all.get_mut(&id).filter(|record| record.declared != declared) else { return };
        for (declared, is_new) in [(&declared, true), (&record.declared, false)] {
            let Some(DeclaredLoss::Pieces(pieces)) = declared else { continue };
            for (indices, cause) in pieces {
                let if_final = cause.is_final().then_some(&mut self.finally_lost_indices);
                for counts in if_final.into_iter().chain([&mut self.lost_indices]) {
                    if is_new { counts.add(indices.clone()) } else { counts.subtract(indices.clone(), 1) }
                }
            }
        }
        record.declared = declared;
        self.partly_lost = self.partly_lost + usize::from(is_partial) - usize::from(was_partial);
        self.recheck.get_or_insert_default().partial_losses_changed |= was_partial || is_partial;
    }

    /// Returns whether the record is unavailable. If it is, the borrower will be told when it is back.
    pub fn add_interested(&mut self, id: RecordId, borrower: OwnerId) -> bool {
        self.all.get_mut(&id).map(|record| record.interested.insert(borrower)).is_some()
    }

    /// Returns the borrowers that were interested, if the record was unavailable.
    #[inline]
    pub fn remove(&mut self, id: RecordId) -> Option<Set<OwnerId>> {
        if self.all.is_empty() {
            return None;
        }
        self.set_declared(id, None);
        self.set_sought(id, Vec::new());
        self.deadlines.cancel(id);
        self.all.remove(&id).inspect(|_| self.version += 1).map(|record| record.interested)
    }

    pub fn on_miss(&mut self, id: RecordId, outage: Outage) {
        self.deadlines.on_miss(id, outage);
    }

    pub fn take_newly_overdue(&mut self, now: Time) -> Vec<RecordId> {
        self.deadlines.tick(now)
    }

    pub fn examine_soon(&mut self, id: RecordId) {
        self.to_examine.push_back(id);
    }

    pub fn has_records_to_examine(&self) -> bool {
        !self.to_examine.is_empty()
    }

    pub fn next_to_examine(&mut self) -> Option<RecordId> {
        self.to_examine.pop_front()
    }

    pub fn request_recheck(&mut self) {
        self.recheck.get_or_insert_default();
    }

    pub fn take_recheck(&mut self) -> Option<Recheck> {
        self.recheck.take()
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        let partly_lost = self.all.keys().filter(|&&id| self.is_partly_lost(id)).count();
        assert_eq!(self.partly_lost, partly_lost, "the partly lost records are miscounted");
        assert_eq!(self.deadlines.len(), self.all.len(), "every unavailable record must have a deadline");
        assert!(self.all.keys().all(|&id| table.contains(id)), "a record that was removed is still unavailable");
    }
}
