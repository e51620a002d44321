//! The table of records, with their reference counts, pins and watchers.
//!
//! Only this module changes a count, a pin or the state of an owned record, so the totals of bytes and replicas that it keeps
//! are always right. A change whose consequences could cascade only puts the record on one of the worklists here.

mod pinned_lists;
mod record;
mod record_map;
mod replicas;
mod trimming;

use std::collections::VecDeque;
use std::mem;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use self::pinned_lists::PinnedLists;
pub use self::record::{CountedBy, HeirStatus, Record, RecordState, SearchResult, Watcher};
use self::record_map::RecordMap;
pub use self::record_map::RecordScan;
use self::replicas::OwnedReplicas;
pub use self::trimming::{Compactions, EarlyRelease};
use crate::owner::session::Context;
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::ref_counts::RefCounts;
use crate::{BUDGET, Map};

/// A shorter list of watchers is never searched for those that are no longer wanted.
const PRUNE_FROM_WATCHERS: usize = 4;
/// The part of a worker's budget for values that is left to new puts. It holds one run while two are on their way to the store.
const ROOM_FOR_PUTS: usize = 96 << 20;

#[derive(Debug)]
pub struct ObjectTable {
    me: OwnerId,
    records: RecordMap,
    /// The bytes of the owned values that are in this process's memory.
    value_bytes: usize,
    replicas: OwnedReplicas,
    pinned_lists: PinnedLists,
    /// The watchers that have yet to be told that their records have changed. No list here is empty.
    fired: VecDeque<(RecordId, SmallVec<[Watcher; 1]>)>,
    to_release: Vec<Span>,
    to_unpin: Vec<RecordId>,
    /// The records that may have lost their last ref.
    to_collect: VecDeque<RecordId>,
    /// The owned records that have lost some of their refs, but not all. If only some new holders must be told, these are
    /// listed.
    to_trim: Map<RecordId, Option<Vec<NodeId>>>,
}

/// What a new ref to another process's record means for the borrows that this process has registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NewBorrow {
    Record,
    MoreObjects,
}

/// Takes the last item. A worklist may have held millions of items, so its memory is freed with the last one.
fn take_next<T>(worklist: &mut Vec<T>) -> Option<T> {
    let item = worklist.pop()?;
    if worklist.is_empty() {
        worklist.shrink_to_fit();
    }
    Some(item)
}

impl ObjectTable {
    pub fn new(me: OwnerId) -> Self {
        Self {
            me,
            records: RecordMap::default(),
            value_bytes: 0,
            replicas: OwnedReplicas::default(),
            pinned_lists: PinnedLists::default(),
            fired: VecDeque::new(),
            to_release: Vec::new(),
            to_unpin: Vec::new(),
            to_collect: VecDeque::new(),
            to_trim: Map::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn contains(&self, id: RecordId) -> bool {
        self.get(id).is_some()
    }

    #[inline]
    pub fn get(&self, id: RecordId) -> Option<&Record> {
        self.records.get(id)
    }

    #[inline]
    pub fn get_mut(&mut self, id: RecordId) -> Option<&mut Record> {
        self.records.get_mut(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, &Record)> {
        self.records.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (RecordId, &mut Record)> {
        self.records.iter_mut()
    }

    pub fn next_in_scan(&self, scan: &mut RecordScan) -> Option<RecordId> {
        self.records.next_in_scan(scan)
    }

    pub fn owns(&self, id: RecordId) -> bool {
        let is_inherited = || self.get(id).is_some_and(|record| record.counted_by == CountedBy::ThisProcess);
        id.owner == self.me || (self.me.is_driver() && is_inherited())
    }

    /// Whether this process has the record, and does not own it.
    pub fn borrows(&self, id: RecordId) -> bool {
        self.contains(id) && !self.owns(id)
    }

    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    pub fn replicas(&self) -> &OwnedReplicas {
        &self.replicas
    }

    /// Makes a pending record that this process owns, with one ref to each of its objects.
    pub fn create(&mut self, id: RecordId, pieces: u32) -> &mut Record {
        let record = self.records.insert(id, Record::default());
        record.refs.add(0..pieces);
        record
    }

    /// Makes this process the owner of a dead worker's record, and pins the record once. Returns the state that this
    /// process knew as a borrower. The record is pending until the caller sets its state.
    pub fn take_ownership(&mut self, id: RecordId) -> RecordState {
        if !self.contains(id) {
            self.records.insert(id, Record::default());
        }
        let record = &mut self[id];
        record.take_registered();
        record.set_search_result(None);
        record.counted_by = CountedBy::ThisProcess;
        record.pins += 1;
        mem::take(&mut record.state)
    }

    /// Fires the record's watchers and forgets the record. Returns whether its removal is to be reported.
    pub fn remove(&mut self, id: RecordId) -> bool {
        self.fire_watchers(id);
        self.records.remove(id).is_some_and(|record| record.rare.is_some_and(|rare| rare.is_removal_reported))
    }

    /// The one place where an owned record takes on or gives up a value or a set of replicas.
    pub fn set_state(&mut self, ctx: &mut Context, id: RecordId, state: RecordState) {
        if let Some(locations) = self.replace_state(id, state) {
            self.replicas.delete(ctx, id, locations);
        }
    }

    /// Works like [`Self::set_state`], but returns the record's former replicas, which the caller must have deleted in the end.
    #[inline]
    pub fn replace_state(&mut self, id: RecordId, state: RecordState) -> Option<Arc<ReplicaLocations>> {
        self.take_original(id);
        self.value_bytes += state.bytes();
        if let RecordState::Stored(locations) = &state {
            self.replicas.add(locations);
        }
        let old = mem::replace(&mut self[id].state, state);
        self.value_bytes -= old.bytes();
        let RecordState::Stored(locations) = old else { return None };
        self[id].set_search_result(None);
        self.replicas.remove(&locations);
        Some(locations)
    }

    pub fn has_room_for_puts(&self, ctx: &Context) -> bool {
        self.value_bytes + ctx.scale().of(ROOM_FOR_PUTS) <= ctx.scale().of(ctx.value_memory_budget())
    }

    /// Gives a record whose value is in memory its replicas. The value stays too, for as long as a stripe has one holder,
    /// unless that would leave the next puts no room. They would have only one holder all the same, and a record each.
    pub fn store_value(&mut self, ctx: &mut Context, id: RecordId, locations: Arc<ReplicaLocations>) {
        let original =
            (self.has_room_for_puts(ctx) && !locations.has_second_replicas()).then(|| self[id].state.clone());
        self.set_state(ctx, id, RecordState::Stored(locations));
        if let Some(original) = original {
            self.value_bytes += original.bytes();
            self[id].rare().original = Some(original);
        }
    }

    /// Goes back to the value that [`Self::store_value`] has kept. Returns `false` if there is none.
    pub fn restore_value(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let Some(mut original) = self.take_original(id) else { return false };
        if let RecordState::Pieces(pieces) = &mut original {
            let trimmed = (0..).zip(pieces).filter(|&(index, _)| self[id].has_freed_piece(index));
            trimmed.for_each(|(_, piece)| piece.clear());
        }
        self.set_state(ctx, id, original);
        self[id].clear_trimmed();
        true
    }

    fn take_original(&mut self, id: RecordId) -> Option<RecordState> {
        let original = self[id].rare.as_mut()?.original.take()?;
        self.value_bytes -= original.bytes();
        Some(original)
    }

    /// Adds a small value to a run of puts, with one ref to it.
    pub fn append_piece(&mut self, object: ObjectId, piece: Bytes) {
        self.value_bytes += piece.len();
        let Record { refs, state: RecordState::Pieces(pieces), .. } = &mut self[object.record] else {
            unreachable!("a value is appended only to an open run of puts")
        };
        refs.add(object.span().indices());
        pieces.push(piece);
    }

    pub fn set_holders(&mut self, id: RecordId, index: u32, holders: Holders) {
        self.replicas.watch(holders.iter().copied());
        let has_original = self[id].rare.as_ref().is_some_and(|rare| rare.original.is_some());
        if let RecordState::Stored(locations) = &mut self[id].state {
            Arc::make_mut(locations).set_holders(index, holders);
            if has_original && locations.has_second_replicas() {
                self.take_original(id);
            }
        }
    }

    /// Has this process's node watch the holders of a record that this process does not own.
    pub fn watch_holders_of(&mut self, id: RecordId) {
        if let Some(locations) = self.records.get(id).and_then(Record::locations) {
            self.replicas.watch_holders_of(locations);
        }
    }

    /// Has the replicas of an attempt that does not count deleted.
    pub fn delete_replicas(&mut self, ctx: &mut Context, id: RecordId, locations: Arc<ReplicaLocations>) {
        self.replicas.delete(ctx, id, locations);
    }

    pub fn delete_replicas_at_next_tick(&mut self, id: RecordId, locations: Arc<ReplicaLocations>) {
        self.replicas.delete_at_next_tick(id, locations);
    }

    pub fn make_deletions_due(&mut self) {
        self.replicas.make_deletions_due();
    }

    pub fn send_one_deletion(&mut self, ctx: &mut Context) {
        self.replicas.send_one_deletion(ctx);
    }
}

/// These methods change records' reference counts and pins.
impl ObjectTable {
    /// Counts one more ref to each object, and makes the record if it is not here. Returns what is newly borrowed.
    #[inline]
    pub fn add_refs(&mut self, span: Span) -> Option<NewBorrow> {
        let (id, is_created_here) = (span.record, span.record.owner == self.me);
        if let Some(record) = self.get_mut(id) {
            let is_owned = is_created_here || record.counted_by == CountedBy::ThisProcess;
            let is_new = !is_owned
                && ((record.set_abandoned(false) | record.set_demoted(false)) || !record.refs.covers(span.indices()));
            record.refs.add(span.indices());
            return is_new.then_some(NewBorrow::MoreObjects);
        }
        let state = match id {
            _ if is_created_here => RecordState::Failed(lost(span.first(), Loss::Freed)),
            _ if is_always_with_owner(id) => RecordState::WithOwner,
            _ => RecordState::Pending,
        };
        self.records.insert(id, Record { state, ..Record::default() }).refs.add(span.indices());
        (!is_created_here).then_some(NewBorrow::Record)
    }

    /// Takes one ref from each object. Returns true if a borrowed record has lost its last ref, which the caller deals
    /// with at once. Any other record that may have become garbage is put on the worklist.
    #[inline]
    pub fn release(&mut self, span: Span) -> bool {
        let is_created_here = span.record.owner == self.me;
        let Some(record) = self.get_mut(span.record) else { return false };
        if record.pins > 0 {
            record.rare().released_while_pinned.add(span.indices());
            return false;
        }
        record.refs.subtract(span.indices(), 1);
        if record.refs.is_empty() && !is_created_here && record.counted_by != CountedBy::ThisProcess {
            return true;
        }
        if !record.refs.covers(span.indices()) {
            self.mark_for_gc(span.record);
        }
        false
    }

    pub fn release_later(&mut self, spans: impl IntoIterator<Item = Span>) {
        self.to_release.extend(spans);
    }

    pub fn has_refs_to_release(&self) -> bool {
        !self.to_release.is_empty()
    }

    pub fn next_to_release(&mut self) -> Option<Span> {
        take_next(&mut self.to_release)
    }

    /// Keeps a whole record alive. A ref to one object splits a run in the record's counts, whereas a pin is one increment.
    /// The price is that none of the record's pieces is freed until its last pin has gone, or by [`Self::release_early`].
    pub fn pin(&mut self, id: RecordId) {
        self[id].pins += 1;
    }

    pub fn unpin(&mut self, id: RecordId) {
        let record = &mut self[id];
        record.pins -= 1;
        if record.pins == 0 {
            let released = record.rare.as_mut().map(|rare| mem::take(&mut rare.released_while_pinned));
            let released = released.unwrap_or_default();
            released.runs().for_each(|(indices, count)| record.refs.subtract(indices, count));
            if !released.is_empty() || record.refs.is_empty() {
                self.mark_for_gc(id);
            }
        }
    }

    /// The caller has this many pins on the record. This does nothing if there are others.
    pub fn release_early(&mut self, id: RecordId, pins: u32, release: &mut EarlyRelease) {
        let record = &mut self[id];
        if record.pins == pins && record.locations().is_some() && !record.has_refs_inside() && release.apply(record) {
            self.trim_at_next_tick(id);
        }
    }

    /// Pins the records of a long list until [`Self::unpin_list`] is given a list of the same records.
    pub fn pin_list(&mut self, spans: &[Span]) {
        if self.pinned_lists.add(spans) {
            spans.iter().for_each(|span| self.pin(span.record));
        }
    }

    pub fn unpin_list(&mut self, spans: &[Span]) {
        if self.pinned_lists.remove(spans) {
            let (now, later) = spans.split_at(spans.len().min(BUDGET));
            now.iter().for_each(|span| self.unpin(span.record));
            self.unpin_later(later.iter().rev().map(|span| span.record));
        }
    }

    pub fn unpin_later(&mut self, records: impl IntoIterator<Item = RecordId>) {
        self.to_unpin.extend(records);
    }

    pub fn has_records_to_unpin(&self) -> bool {
        !self.to_unpin.is_empty()
    }

    pub fn unpin_one(&mut self) {
        if let Some(id) = take_next(&mut self.to_unpin) {
            self.unpin(id);
        }
    }

    pub fn add_lineage_ref(&mut self, id: RecordId) {
        self[id].lineage_refs += 1;
    }

    pub fn release_lineage_ref(&mut self, id: RecordId) {
        let record = &mut self[id];
        record.lineage_refs -= 1;
        if record.lineage_refs == 0 {
            self.mark_for_gc(id);
        }
    }
}

/// These methods free the records and the pieces that nobody refers to.
///
/// A rerun may want a piece again after it was freed. So a piece is never left readable once the refs inside it have been
/// released. If it were, the rerun would be given refs to objects that no longer exist.
impl ObjectTable {
    pub fn mark_for_gc(&mut self, id: RecordId) {
        if self.to_collect.back() != Some(&id) {
            self.to_collect.push_back(id);
        }
    }

    pub fn has_gc_candidates(&self) -> bool {
        !self.to_collect.is_empty()
    }

    pub fn next_gc_candidate(&mut self) -> Option<RecordId> {
        self.to_collect.pop_front()
    }

    /// Frees the value or the replicas of an owned record that has no refs. Returns whether the record can be removed,
    /// which it cannot while the lineage of another record names it.
    pub fn free(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let record = &mut self[id];
        let nested = record.rare.as_mut().map(|rare| mem::take(&mut rare.nested)).unwrap_or_default();
        let (is_in_lineage, is_plain_value) =
            (record.lineage_refs > 0, record.locations().is_none() && nested.is_empty());
        self.release_later(nested.into_iter().flat_map(|(_, spans)| spans));
        // A small value with no refs inside is kept for reruns, in place of the task that made it.
        if !(is_plain_value && is_in_lineage) {
            self.set_state(ctx, id, RecordState::Freed);
        }
        !is_in_lineage
    }

    pub fn trim_at_next_tick(&mut self, id: RecordId) {
        self.to_trim.insert(id, None);
    }

    pub fn repeat_trim_at_next_tick(&mut self, id: RecordId, new_holder: NodeId) {
        self.to_trim.entry(id).or_insert(Some(Vec::new())).iter_mut().for_each(|nodes| nodes.push(new_holder));
    }

    pub fn take_records_to_trim(&mut self) -> Map<RecordId, Option<Vec<NodeId>>> {
        mem::take(&mut self.to_trim)
    }

    /// Frees the pieces that nobody refers to, in an owned record that still has some refs. Returns whether that released
    /// any refs inside those pieces.
    pub fn trim(&mut self, id: RecordId, only_on: Option<Vec<NodeId>>, compactions: &mut Compactions) -> bool {
        let refs = &self[id].kept().into_owned();
        let Record { state, lineage_refs, rare, .. } = self.records.get_mut(id).expect("the caller has seen it");
        let is_unreferenced = |(index, _): &mut (u32, Vec<Span>)| !refs.contains(*index);
        let nested: Vec<_> = rare.iter_mut().flat_map(|rare| rare.nested.extract_if(.., is_unreferenced)).collect();
        let has_nested = !nested.is_empty();
        match state {
            RecordState::Pieces(pieces) if *lineage_refs == 0 || has_nested => {
                self.value_bytes -= free_unreferenced_pieces(pieces, refs);
            }
            RecordState::Values(pieces) => {
                self.value_bytes -= free_unreferenced_pieces(&mut Arc::make_mut(pieces).0, refs);
            }
            RecordState::Stored(locations) if locations.pieces > 1 => {
                let (output, trimmed) = (
                    (locations.stored_as(id), only_on.unwrap_or_else(|| locations.all_holders())),
                    &mut rare.get_or_insert_default().trimmed,
                );
                compactions.add(output, (locations.pieces, refs), trimmed, has_nested);
            }
            _ => {}
        }
        self.release_later(nested.into_iter().flat_map(|(_, spans)| spans));
        has_nested
    }
}

/// These methods add and fire watchers, which are whatever waits for a record to change. Resolving a record costs the
/// same however many wait for it, because its list of watchers is queued whole.
impl ObjectTable {
    /// Returns whether the record's list of watchers is now full, and should be pruned before it grows.
    pub fn add_watcher(&mut self, id: RecordId, watcher: Watcher) -> bool {
        let watchers = &mut self[id].watchers;
        watchers.push(watcher);
        watchers.len() >= PRUNE_FROM_WATCHERS && watchers.len() == watchers.capacity()
    }

    pub fn retain_watchers(&mut self, id: RecordId, is_wanted: impl Fn(Watcher) -> bool) {
        if let Some(Record { watchers, .. }) = self.get_mut(id) {
            watchers.retain(|watcher| is_wanted(*watcher));
            // With room for as many again, pruning costs a constant for each watcher.
            watchers.reserve(watchers.len());
        }
    }

    pub fn fire_watchers(&mut self, id: RecordId) {
        if let Some(record) = self.records.get_mut(id).filter(|record| !record.watchers.is_empty()) {
            self.fired.push_back((id, mem::take(&mut record.watchers)));
        }
    }

    /// Fires this process's own waiters and tasks. Subscribers and heirs keep waiting, because they need an outcome.
    pub fn fire_local_watchers(&mut self, id: RecordId) {
        let watchers = &mut self[id].watchers;
        let local: SmallVec<_>;
        (local, *watchers) = mem::take(watchers).into_iter().partition(|watcher| watcher.is_local());
        self.fired.extend((!local.is_empty()).then_some((id, local)));
    }

    pub fn has_fired_watchers(&self) -> bool {
        !self.fired.is_empty()
    }

    pub fn next_fired_watcher(&mut self) -> Option<(RecordId, Watcher)> {
        let (id, watchers) = self.fired.front_mut()?;
        let fired = (*id, watchers.pop().expect("no empty list is queued"));
        if watchers.is_empty() {
            self.fired.pop_front();
        }
        Some(fired)
    }

    pub fn check_invariants(&self) {
        let owned = || self.iter().filter(|&(id, _)| self.owns(id)).map(|(_, record)| record);
        let value_bytes: usize = owned().map(Record::bytes).sum();
        assert_eq!(self.value_bytes, value_bytes, "the bytes of the owned values are miscounted");
        self.replicas.check_invariants(owned().filter_map(|record| record.locations().map(Arc::as_ref)));
        for (id, record) in self.iter() {
            let has_deferred_releases = record.rare.as_ref().is_some_and(|rare| !rare.released_while_pinned.is_empty());
            assert!(record.pins > 0 || !has_deferred_releases, "a release outlasted the last pin: {id:?}");
            assert!(record.lineage_refs == 0 || id.owner == self.me, "lineage counts a borrowed record: {id:?}");
            let is_transient = matches!(&record.state, RecordState::Failed(failure) if failure.is_transient());
            assert!(!(is_transient && self.owns(id)), "a transient loss was recorded as an outcome: {id:?}");
        }
        let is_pinned = |id| self.get(id).is_some_and(Record::is_pinned);
        let mut pinned = self.to_unpin.iter().copied().chain(self.pinned_lists.records());
        assert!(pinned.all(is_pinned), "a record lacks a pin that is still to be removed");
    }
}

impl Index<RecordId> for ObjectTable {
    type Output = Record;

    #[inline]
    fn index(&self, id: RecordId) -> &Record {
        self.get(id).expect("the caller keeps the record alive")
    }
}

impl IndexMut<RecordId> for ObjectTable {
    #[inline]
    fn index_mut(&mut self, id: RecordId) -> &mut Record {
        self.get_mut(id).expect("the caller keeps the record alive")
    }
}

/// A driver's run of puts was saved in the driver's memory before anyone had its id, and stays there, so nobody needs to
/// ask where it is. A worker's run moves to the store if a task returns a ref to it.
pub fn is_always_with_owner(id: RecordId) -> bool {
    id.is_run_of_puts() && id.owner.is_driver()
}

/// Returns the bytes freed. The pieces may be slices of one buffer, so if many are freed the rest are copied out of it.
fn free_unreferenced_pieces(pieces: &mut [Bytes], refs: &RefCounts) -> usize {
    let unreferenced = pieces.iter_mut().zip(0..).filter(|(_, index)| !refs.contains(*index));
    let freed: usize = unreferenced.map(|(piece, _)| mem::take(piece).len()).sum();
    if freed > pieces.iter().map(Bytes::len).sum::<usize>() / 4 {
        pieces.iter_mut().for_each(|piece| *piece = Bytes::copy_from_slice(piece));
    }
    freed
}
