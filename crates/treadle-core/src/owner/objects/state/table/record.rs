//! What is known of one record. A process may have millions of records, so what is rarely needed is kept out of line.
//!
//! Other components are only ever given a shared reference to a record, so they cannot call its setters.

use std::borrow::Cow;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::protocol::failure::{Failure, Loss};
use crate::protocol::ids::{InputListId, NodeId, OperationId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::RefsByPiece;
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::wire::Blobs;
use crate::ref_counts::RefCounts;

#[derive(Debug, Default)]
pub struct Record {
    /// The refs in this process and, if this process owns the record, in its borrowers.
    pub(super) refs: RefCounts,
    /// One pin for each input list in use, each inline input and each long list of refs that names the record. While the
    /// record has any pin, no ref is taken off `refs`.
    pub(super) pins: u32,
    /// The number of input lists that name the record, if only for a rerun. While any does, the record is not removed,
    /// although its replicas may be deleted.
    pub(super) lineage_refs: u32,
    pub(super) state: RecordState,
    pub(super) counted_by: CountedBy,
    pub(super) heir: HeirStatus,
    /// Whether the task that makes the record is unfinished, or is kept so that it can be run again.
    pub(super) has_task: bool,
    /// Each watcher is fired once, when the record can be used or has failed.
    pub(super) watchers: SmallVec<[Watcher; 1]>,
    pub(super) rare: Option<Box<RareFields>>,
}

#[derive(Debug, Default)]
pub(super) struct RareFields {
    pub released_while_pinned: RefCounts,
    /// The refs inside each piece. They are kept for as long as that piece is.
    pub nested: RefsByPiece,
    /// The pieces that the holders were told to delete. For a borrowed record, the pieces that are known to be freed.
    pub trimmed: RefCounts,
    /// The trimmed pieces that a rerun or a read has asked for.
    pub asked_for: RefCounts,
    /// For a borrowed record, the objects that this process has registered as borrowed.
    pub registered: RefCounts,
    /// For another process's record, the objects that a rerun has taken refs to when this process had none.
    pub possibly_freed: RefCounts,
    /// For a borrowed record, its refs are not registered, since they are provisional or belong to a program that has been halted.
    pub is_abandoned: bool,
    /// For a borrowed record, its refs are registered as weak ones, since the strong ones belong to a program that has been halted.
    pub is_demoted: bool,
    /// For a record that the driver borrows or has inherited, it has had only refs that were taken on behalf of workers, and
    /// nobody has missed a read of it. Those workers wait for no confirmation, so its creator may have freed it.
    pub is_dormant: bool,
    pub wants_one_replica: bool,
    /// The record has been recomputed, or has released some of the refs inside it, so an heir's copy may be out of date.
    pub has_changed_since_saved: bool,
    pub is_living_actor: bool,
    pub is_ended_actor: bool,
    /// The record is known to stand for another process's actor, or to have an actor's handle somewhere inside.
    pub keeps_an_actor: bool,
    pub is_searched_for_actors: bool,
    /// No rerun can be counted on, so the value needs a spare replica whenever it is stored.
    pub is_owed_a_spare: bool,
    pub is_removal_reported: bool,
    /// For a borrowed record, its outcome is what the driver made while its creator was silent.
    pub is_remade: bool,
    /// The result of the last search for replicas, if no listed holder has been within reach since that search.
    pub search_result: Option<SearchResult>,
    /// What the record was before it was stored for an heir. It is kept until every stripe has two holders.
    pub original: Option<RecordState>,
}

#[derive(Clone, Debug, Default)]
pub enum RecordState {
    #[default]
    Pending,
    /// The record is borrowed and pending, and this process has asked to be told when it is ready.
    Subscribed,
    Value(Bytes),
    /// The record is owned, and its pieces are in this process's memory. A piece that has been freed is empty.
    Pieces(Vec<Bytes>),
    /// The pieces came in a standby record. No node can fetch them from this process, so they travel with the outcome.
    Values(Arc<Blobs>),
    /// The record is borrowed, and its pieces are in its owner's memory.
    WithOwner,
    Stored(Arc<ReplicaLocations>),
    Failed(Arc<Failure>),
    /// The record's replicas are deleted. Only the rerun of a task that read the record could want it again.
    Freed,
}

/// Something that waits for a record to change. The `Owner` routes each kind to the component that added it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watcher {
    InputList(InputListId),
    /// A task whose inputs are inline, by its serial.
    Task(u64),
    /// A `wait` or a `get`, with the number of its objects that are in this record.
    Operation(OperationId, u32),
    CompletionQueue {
        queue: u32,
        token: u64,
    },
    Subscriber(NodeId),
    /// The tasks that may be adopted from an earlier life, depending on what the record turns out to be.
    Candidates,
    /// The callers that were returned a ref to the record while it was pending, and are to be sent a standby record.
    Heirs,
}

impl Watcher {
    pub(super) fn is_local(self) -> bool {
        !matches!(self, Self::Subscriber(_) | Self::Heirs)
    }
}

/// The process that counts this process's refs to a record which another worker created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CountedBy {
    #[default]
    Creator,
    /// The job's driver has inherited the record, or else the driver's own borrow from the creator covers this process's.
    Driver,
    /// This process is the driver, and has inherited the record.
    ThisProcess,
}

/// What a borrower knows about the heir of a record that another worker created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HeirStatus {
    #[default]
    Unknown,
    /// This process or the driver has a standby record, or the driver has inherited the record.
    Known,
    /// The driver knew of no heir while the creator was silent.
    NoneDuringSilence,
    /// The driver knew of no heir after the creator died, when every heir had had time to report.
    NoneAfterDeath,
}

impl HeirStatus {
    /// Whether the driver has yet to say if a record whose creator has this health is lost.
    pub fn is_awaited(self, creator: Health) -> bool {
        match creator {
            Health::Healthy | Health::Suspect => false,
            Health::GivenUp => self == Self::Unknown,
            Health::Dead => matches!(self, Self::Unknown | Self::NoneDuringSilence),
        }
    }
}

/// How a search of all nodes for a record's replicas ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SearchResult {
    /// A node that may be alive did not answer, so it may have a replica.
    Incomplete,
    Complete,
}

impl Record {
    /// A value this small takes no more room than the list of nodes that would hold it.
    pub const TINY_BYTES: usize = 256;

    /// Whether the record's value is in this process's memory, and is never stored for the sake of an heir.
    pub fn always_travels_inline(&self) -> bool {
        self.piece_count() == 1 && self.piece(0).is_some_and(|value| value.len() <= Self::TINY_BYTES)
    }

    pub(super) fn rare(&mut self) -> &mut RareFields {
        self.rare.get_or_insert_default()
    }

    fn rare_is(&self, predicate: impl FnOnce(&RareFields) -> bool) -> bool {
        self.rare.as_deref().is_some_and(predicate)
    }

    pub fn state(&self) -> &RecordState {
        &self.state
    }

    pub fn refs(&self) -> &RefCounts {
        &self.refs
    }

    /// The objects that have any ref, if only a weak one.
    pub fn kept(&self) -> Cow<'_, RefCounts> {
        if !self.has_weak_refs() {
            return Cow::Borrowed(&self.refs);
        }
        let mut kept = RefCounts::default();
        self.refs.runs().for_each(|(run, _)| kept.add(run.start % Span::WEAK_FROM..run.end % Span::WEAK_FROM));
        Cow::Owned(kept)
    }

    pub fn has_weak_refs(&self) -> bool {
        self.refs.overlaps(Span::WEAK_FROM..u32::MAX)
    }

    pub fn has_refs(&self) -> bool {
        !self.refs.is_empty()
    }

    /// The refs to all of the record's objects, weak or not, and its lineage refs.
    pub fn total_count(&self) -> usize {
        count_all(&self.refs) + self.lineage_refs as usize
    }

    /// The refs to all of the record's objects, weak or not, without those that only a pin keeps counted.
    pub fn live_ref_count(&self) -> usize {
        count_all(&self.refs) - self.rare.as_ref().map_or(0, |rare| count_all(&rare.released_while_pinned))
    }

    /// How many of the record's objects have any ref.
    pub fn kept_count(&self) -> usize {
        self.kept().runs().map(|(run, _)| run.len()).sum()
    }

    pub fn is_pinned(&self) -> bool {
        self.pins > 0
    }

    pub fn pin_count(&self) -> u32 {
        self.pins
    }

    pub fn is_in_lineage(&self) -> bool {
        self.lineage_refs > 0
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.state, RecordState::Pending | RecordState::Subscribed)
    }

    /// Whether the record has an outcome that is not a loss.
    pub fn is_ready(&self) -> bool {
        match &self.state {
            RecordState::Failed(failure) => !failure.is_loss(),
            _ => !self.is_pending() && !self.is_freed(),
        }
    }

    pub fn is_freed(&self) -> bool {
        matches!(self.state, RecordState::Freed)
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.state, RecordState::Value(_) | RecordState::Pieces(_) | RecordState::Values(_))
    }

    /// The bytes of the values that the record keeps in this process's memory.
    pub(super) fn bytes(&self) -> usize {
        self.state.bytes() + self.rare.as_ref().and_then(|rare| rare.original.as_ref()).map_or(0, RecordState::bytes)
    }

    pub fn locations(&self) -> Option<&Arc<ReplicaLocations>> {
        if let RecordState::Stored(locations) = &self.state { Some(locations) } else { None }
    }

    pub fn watchers(&self) -> &[Watcher] {
        &self.watchers
    }

    pub fn counted_by(&self) -> CountedBy {
        self.counted_by
    }

    pub fn heir(&self) -> HeirStatus {
        self.heir
    }

    pub fn has_task(&self) -> bool {
        self.has_task
    }

    pub fn is_living_actor(&self) -> bool {
        self.rare_is(|rare| rare.is_living_actor)
    }

    pub fn is_ended_actor(&self) -> bool {
        self.rare_is(|rare| rare.is_ended_actor)
    }

    pub fn is_abandoned(&self) -> bool {
        self.rare_is(|rare| rare.is_abandoned)
    }

    pub fn is_dormant(&self) -> bool {
        self.rare_is(|rare| rare.is_dormant)
    }

    pub fn is_owed_a_spare(&self) -> bool {
        self.rare_is(|rare| rare.is_owed_a_spare)
    }

    pub fn keeps_an_actor(&self) -> bool {
        self.rare_is(|rare| rare.keeps_an_actor)
    }

    pub fn wants_one_replica(&self) -> bool {
        self.rare_is(|rare| rare.wants_one_replica)
    }

    pub fn has_changed_since_saved(&self) -> bool {
        self.rare_is(|rare| rare.has_changed_since_saved)
    }

    pub fn search_result(&self) -> Option<SearchResult> {
        self.rare.as_ref()?.search_result
    }

    pub fn has_registered_borrows(&self) -> bool {
        self.rare_is(|rare| !rare.registered.is_empty())
    }

    pub fn is_registered(&self, indices: Range<u32>) -> bool {
        self.rare_is(|rare| rare.registered.covers(indices))
    }

    pub fn nested_refs(&self) -> &[(u32, Vec<Span>)] {
        self.rare.as_ref().map_or(&[], |rare| &rare.nested)
    }

    pub fn has_refs_inside(&self) -> bool {
        !self.nested_refs().is_empty()
    }

    pub fn is_possibly_freed(&self, indices: Range<u32>) -> bool {
        self.rare_is(|rare| rare.possibly_freed.covers(indices))
    }

    pub fn has_trimmed_any(&self) -> bool {
        self.rare_is(|rare| !rare.trimmed.is_empty())
    }

    pub fn has_trimmed(&self, indices: Range<u32>) -> bool {
        self.rare_is(|rare| rare.trimmed.covers(indices))
    }

    /// Whether the piece was deleted from the record's replicas or from this process's memory.
    pub fn has_freed_piece(&self, index: u32) -> bool {
        self.has_trimmed(index..index + 1) || (self.state.pieces().is_some() && self.piece(index).is_none())
    }

    /// Whether each of these objects has a ref, if only a weak one.
    pub fn keeps(&self, indices: Range<u32>) -> bool {
        indices.into_iter().all(|index| self.refs.contains(index) || self.refs.contains(index | Span::WEAK_FROM))
    }

    /// Whether these objects have refs, and are known not to have been freed. Refs alone do not prove that, because a
    /// rerun in any process takes refs to its inputs whether or not they still exist.
    pub fn keeps_alive(&self, indices: Range<u32>) -> bool {
        let is_gone = match &self.state {
            RecordState::Failed(failure) => matches!(**failure, Failure::Lost { cause: Loss::Freed, .. }),
            _ => self.is_freed() || indices.clone().any(|index| self.has_freed_piece(index)),
        };
        !is_gone
            && self.keeps(indices.clone())
            && !self.rare_is(|rare| rare.is_abandoned || rare.possibly_freed.overlaps(indices))
    }

    /// Whether a rerun would bring back the freed pieces. A task is rerun only for pieces that were in replicas.
    pub fn can_recompute_pieces(&self) -> bool {
        self.has_task && self.state.pieces().is_none()
    }

    /// Whether a rerun or a read is waiting for a piece that has been trimmed. A ref alone is no reason to repeat a task's
    /// effects, since the driver takes refs for a worker's lineage without knowing whether the pieces still exist.
    pub fn lacks_needed_pieces(&self) -> bool {
        self.rare_is(|rare| rare.asked_for.runs().any(|(asked_for, _)| self.refs.overlaps(asked_for)))
    }

    /// Whether someone refers to a piece that has been trimmed.
    pub fn lacks_wanted_pieces(&self) -> bool {
        self.rare_is(|rare| rare.trimmed.runs().any(|(trimmed, _)| self.refs.overlaps(trimmed)))
    }

    /// Whether anyone refers to a piece in this range that has not been trimmed.
    pub fn wants_kept_pieces(&self, indices: Range<u32>) -> bool {
        match self.rare.as_ref().filter(|_| self.lacks_wanted_pieces()) {
            Some(rare) => self
                .kept()
                .without(&rare.trimmed)
                .iter()
                .any(|kept| kept.start < indices.end && indices.start < kept.end),
            None => {
                let weak = indices.start | Span::WEAK_FROM..indices.end | Span::WEAK_FROM;
                self.refs.overlaps(indices) || self.refs.overlaps(weak)
            }
        }
    }

    /// The number of pieces that a resolved record has.
    pub fn piece_count(&self) -> u32 {
        match &self.state {
            RecordState::Stored(locations) => locations.pieces,
            state => state.pieces().map_or(1, |pieces| pieces.len() as u32),
        }
    }

    /// Stored pieces are taken to be all of one size.
    pub fn piece_bytes(&self, index: u32) -> u64 {
        self.locations().map_or_else(|| self.piece(index).map_or(0, |it| it.len() as u64), |it| it.mean_piece_bytes())
    }

    /// The piece, if it is in this process's memory.
    pub fn piece(&self, index: u32) -> Option<&Bytes> {
        match &self.state {
            RecordState::Value(piece) => Some(piece),
            state => state.pieces()?.get(index as usize).filter(|piece| !piece.is_empty()),
        }
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match &self.state {
            RecordState::Pending | RecordState::Subscribed | RecordState::Freed => None,
            RecordState::Value(piece) => Some(Outcome::Value(piece.clone().into())),
            RecordState::Values(pieces) => Some(Outcome::Values(pieces.clone())),
            RecordState::Pieces(_) | RecordState::WithOwner => Some(Outcome::WithOwner),
            RecordState::Stored(locations) => Some(Outcome::Stored(locations.clone())),
            RecordState::Failed(failure) => Some(Outcome::Failed(failure.clone())),
        }
    }

    /// Returns what a borrower is told of the record's outcome. A borrower is not given a value that has refs inside,
    /// and reads it from its owner each time. A copy of the value would stay readable after its owner had died, when
    /// nothing would keep those refs alive.
    pub fn outcome_for_borrower(&self) -> Option<Outcome> {
        match self.state {
            RecordState::Value(_) if self.has_refs_inside() && self.counted_by == CountedBy::Creator => {
                Some(Outcome::WithOwner)
            }
            _ => self.outcome(),
        }
    }
}

fn count_all(refs: &RefCounts) -> usize {
    refs.runs().map(|(run, count)| run.len() * count as usize).sum()
}

/// These setters change only fields on which none of the table's totals depends.
impl Record {
    /// Takes in news of a borrowed record. An owned record's state is set by the table, which counts its bytes.
    pub fn set_borrowed_state(&mut self, state: RecordState) {
        debug_assert_ne!(self.counted_by, CountedBy::ThisProcess);
        self.state = state;
    }

    /// Moves this process's borrow to the driver. Returns whether the creator counted the borrow until now.
    pub fn move_borrow_to_driver(&mut self) -> bool {
        let is_change = mem::replace(&mut self.counted_by, CountedBy::Driver) == CountedBy::Creator;
        if is_change {
            self.take_registered();
        }
        is_change
    }

    /// Records what this borrower now knows about the record's heir, and returns what it knew before.
    pub fn set_heir(&mut self, heir: HeirStatus) -> HeirStatus {
        mem::replace(&mut self.heir, heir)
    }

    pub fn set_has_task(&mut self, has_task: bool) {
        self.has_task = has_task;
    }

    pub fn set_living_actor(&mut self, is_alive: bool) {
        let rare = self.rare();
        (rare.is_living_actor, rare.is_ended_actor) = (is_alive, !is_alive);
    }

    pub fn mark_as_owed_a_spare(&mut self) {
        self.rare().is_owed_a_spare = true;
    }

    pub fn mark_as_keeping_an_actor(&mut self) {
        self.rare().keeps_an_actor = true;
    }

    /// Returns whether this is the first search.
    pub fn mark_searched_for_actors(&mut self) -> bool {
        !mem::replace(&mut self.rare().is_searched_for_actors, true)
    }

    /// Returns whether that is a change.
    pub fn set_remade(&mut self, is_remade: bool) -> bool {
        let is_change = self.rare_is(|rare| rare.is_remade) != is_remade;
        if is_change {
            self.rare().is_remade = is_remade;
        }
        is_change
    }

    pub fn report_removal(&mut self) {
        self.rare().is_removal_reported = true;
    }

    pub fn set_wants_one_replica(&mut self, wants_one: bool) {
        if wants_one || self.rare.is_some() {
            self.rare().wants_one_replica = wants_one;
        }
    }

    pub fn set_search_result(&mut self, result: Option<SearchResult>) {
        if result.is_some() || self.rare.is_some() {
            self.rare().search_result = result;
        }
    }

    pub fn mark_changed_since_saved(&mut self) {
        self.rare().has_changed_since_saved = true;
    }

    /// Lists refs inside a piece. The caller has counted them, and they are released when the piece is freed.
    pub fn add_nested_refs(&mut self, index: u32, spans: Vec<Span>) {
        self.rare().nested.push((index, spans));
    }

    /// Makes weak the refs inside each piece that has only weak refs. Returns them as they were, for the caller to recount.
    pub fn weaken_nested_refs(&mut self) -> Vec<Span> {
        self.weaken_nested_refs_unless(|_| true)
    }

    /// The same, but a piece's strong refs count only if it `is_wanted`.
    pub fn weaken_nested_refs_unless(&mut self, is_wanted: impl Fn(u32) -> bool) -> Vec<Span> {
        let nested = self.rare.iter_mut().flat_map(|rare| &mut rare.nested);
        let unwanted = nested.filter(|(index, _)| !(self.refs.contains(*index) && is_wanted(*index)));
        let spans = unwanted.flat_map(|(_, spans)| spans);
        spans.filter(|span| !span.is_weak()).map(|span| mem::replace(span, span.weak())).collect()
    }

    pub fn mark_trimmed(&mut self, index: u32) {
        self.rare().trimmed.add(index..index + 1);
    }

    pub fn mark_all_trimmed(&mut self, indices: Range<u32>) {
        self.rare().trimmed.add(indices);
    }

    pub fn ask_for_if_trimmed(&mut self, index: u32) {
        if self.has_trimmed(index..index + 1) && !self.rare().asked_for.contains(index) {
            self.rare().asked_for.add(index..index + 1);
        }
    }

    pub fn mark_possibly_freed(&mut self, indices: Range<u32>) {
        self.rare().possibly_freed.add(indices);
    }

    /// Returns whether that is a change.
    pub fn set_abandoned(&mut self, is_abandoned: bool) -> bool {
        let is_change = self.rare_is(|rare| rare.is_abandoned) != is_abandoned;
        if is_change {
            self.rare().is_abandoned = is_abandoned;
        }
        is_change
    }

    /// Returns whether that is a change.
    pub fn set_demoted(&mut self, is_demoted: bool) -> bool {
        let is_change = self.rare_is(|rare| rare.is_demoted) != is_demoted;
        if is_change {
            self.rare().is_demoted = is_demoted;
        }
        is_change
    }

    /// Returns whether that is a change.
    pub fn set_dormant(&mut self, is_dormant: bool) -> bool {
        let is_change = self.is_dormant() != is_dormant;
        if is_change {
            self.rare().is_dormant = is_dormant;
        }
        is_change
    }

    pub fn clear_trimmed(&mut self) {
        (self.rare().trimmed, self.rare().asked_for, self.rare().possibly_freed) = Default::default();
    }

    /// Marks these objects as registered. Returns those that were not registered before.
    pub fn register(&mut self, indices: Range<u32>) -> Vec<Range<u32>> {
        let (registered, mut wanted) = (&mut self.rare().registered, RefCounts::default());
        wanted.add(indices);
        let added = wanted.without(registered);
        added.iter().for_each(|indices| registered.add(indices.clone()));
        added
    }

    /// Marks exactly the objects that have refs as registered. Returns the objects added, and the objects removed.
    pub fn update_registered(&mut self) -> (Vec<Range<u32>>, Vec<Range<u32>>) {
        let RareFields { registered, is_abandoned, is_demoted, .. } = &mut **self.rare.get_or_insert_default();
        let mut instead = RefCounts::default();
        if *is_demoted && !*is_abandoned {
            self.refs.runs().for_each(|(it, _)| instead.add(it.start | Span::WEAK_FROM..it.end | Span::WEAK_FROM));
        }
        let refs = if *is_abandoned || *is_demoted { &instead } else { &self.refs };
        let added = refs.without(registered);
        added.iter().for_each(|indices| registered.add(indices.clone()));
        let removed = registered.without(refs);
        removed.iter().for_each(|indices| registered.subtract(indices.clone(), 1));
        (added, removed)
    }

    pub fn take_registered(&mut self) -> RefCounts {
        self.rare.as_mut().map(|rare| mem::take(&mut rare.registered)).unwrap_or_default()
    }
}

impl RecordState {
    /// The bytes of the values that this state keeps in this process's memory.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Value(piece) => piece.len(),
            state => state.pieces().map_or(0, |pieces| pieces.iter().map(Bytes::len).sum()),
        }
    }

    /// The pieces of a record that has several in this process's memory.
    fn pieces(&self) -> Option<&[Bytes]> {
        match self {
            Self::Pieces(pieces) => Some(pieces),
            Self::Values(pieces) => Some(&pieces.0),
            _ => None,
        }
    }
}

impl From<Outcome> for RecordState {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Value(piece) => Self::Value(piece.0),
            Outcome::Values(pieces) => Self::Values(pieces),
            Outcome::WithOwner => Self::WithOwner,
            Outcome::Stored(locations) => Self::Stored(locations),
            Outcome::Failed(failure) => Self::Failed(failure),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_from_before_the_death_does_not_fail_waiters_since_heirs_report_after_it() {
        assert!(HeirStatus::Unknown.is_awaited(Health::GivenUp) && HeirStatus::Unknown.is_awaited(Health::Dead));
        assert!(!HeirStatus::NoneDuringSilence.is_awaited(Health::GivenUp));
        assert!(HeirStatus::NoneDuringSilence.is_awaited(Health::Dead));
        assert!(!HeirStatus::NoneAfterDeath.is_awaited(Health::Dead));
    }
}
