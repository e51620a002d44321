//! What this process knows of each record, whether it owns the record or borrows it: its outcome, who refers to it, and
//! whether it can be read just now.
//!
//! **Guarantees.** A record's outcome is set once. A record is not freed while any process has a ref to it, or while a ref
//! to it is on its way to another process. A watcher fires when its record can be used or has failed. Work that can
//! cascade, such as firing watchers or freeing records, goes on a worklist and never recurses.
//!
//! **Left to others.** This component does not know how a record is computed (`tasks`), who waits for it (`reads`), or what
//! to do when its replicas are out of reach (`recovery`). It records what those components decide, and tells the borrowers.
//!
//! **Where a new rule goes.** State lives in `state/`, where each module keeps its fields private and can be tested
//! alone. The files beside this one hold the operations that involve several of those modules:
//!
//! - `ref_counting`: adding and releasing refs, pins, and garbage collection.
//! - `values`: puts, and taking in what an attempt made.
//! - `readiness`: whether a record can be read, its watchers, and subscriptions across processes.
//! - `borrowing`: the protocol that counts refs in other processes.
//! - `actors_inside`: whether an object that is kept for reruns keeps an actor alive.
//! - `strong_walk`: which actors some refs keep alive, where the counts cannot tell.
//! - `hints`: what travels with a ref.
//! - `losses`: records that are unavailable, lost, delayed or blocked.
//! - `heirs`: standby records, and turning to the driver when a record's creator does not answer.
//! - `provisional`: the records that the driver answers for only while their creator is silent.

mod actors_inside;
mod borrowing;
mod heirs;
mod hints;
mod losses;
mod provisional;
mod readiness;
mod ref_counting;
mod state;
mod stored_causes;
mod strong_walk;
#[cfg(test)]
mod tests;
mod values;

use std::collections::VecDeque;
use std::mem;
use std::ops::Index;

pub use self::losses::is_own_silence;
pub use self::readiness::Readability;
use self::state::barrier::BorrowBarrier;
use self::state::blocked::BlockedRecords;
use self::state::borrowed_refs::BorrowedRefs;
use self::state::borrowers::Borrowers;
use self::state::delays::DelayedRecords;
use self::state::driver_lookups::DriverLookups;
use self::state::in_transit::InTransitPins;
use self::state::kept_arguments::KeptArguments;
use self::state::known_ready::KnownReady;
use self::state::nested_refs::NestedRefQueue;
use self::state::puts::Puts;
use self::state::standby::StandbyRecords;
pub use self::state::standby::UnsentToCreator;
use self::state::subscriptions::Subscriptions;
use self::state::table::ObjectTable;
pub use self::state::table::{Record, RecordScan, RecordState, SearchResult, Watcher};
use self::state::unavailable::UnavailableRecords;
pub use self::state::unavailable::{DeclaredLoss, Recheck};
pub use self::state::unread_errors::Unread;
use self::state::unread_errors::UnreadErrors;
pub use self::values::{INLINE_BYTES, inline_limit};
use crate::protocol::ids::{InputListId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::message::ActorQuestion;
use crate::protocol::time::Time;
use crate::{Map, Set};

/// What this component needs a higher one to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectEvent {
    /// The record's list of watchers is full. Call [`Objects::retain_watchers`] to drop those that are no longer wanted.
    WatchersAtCapacity(RecordId),
    /// Somebody has begun to wait directly for a record that was given to [`Objects::report_when_awaited`].
    Awaited(RecordId),
    /// A read has missed a record whose replicas this process judges.
    ReadMissed(RecordId),
    /// An attempt's arguments are no longer in transit, so they no longer need this input list.
    InputListReleased(InputListId),
    /// This process has become an heir to the record.
    StandbyRecordAdded(RecordId),
    /// An owned record has been recomputed, or has released some of the refs inside it. Its heirs must be told.
    SavedRecordChanged(RecordId),
    /// This process has dropped its last handle to an actor that it has called.
    ActorHandleRemoved(RecordId),
}

#[derive(Debug)]
pub struct Objects {
    table: ObjectTable,
    puts: Puts,
    kept_arguments: KeptArguments,
    spares_to_ask_for: Set<RecordId>,
    nested: NestedRefQueue,
    subscriptions: Subscriptions,
    borrowed: BorrowedRefs,
    known_ready: KnownReady,
    actor_questions: Vec<ActorQuestion>,
    /// The owned results that have a ref inside which may lead back to them, in the order of their turns.
    cycle_candidates: VecDeque<RecordId>,
    borrowers: Borrowers,
    in_transit: InTransitPins,
    /// The objects whose refs were pickled by hand. Each has one ref for as long as this process lives.
    escaped: Set<ObjectId>,
    barrier: BorrowBarrier,
    unavailable: UnavailableRecords,
    /// The declared losses that these borrowers have not been told of, because this process may be the one at fault.
    withheld_losses: Set<(RecordId, OwnerId)>,
    blocked: BlockedRecords,
    delayed: DelayedRecords,
    standby: StandbyRecords,
    /// The driver's provisional records, each with the refs that it keeps for other processes' reads.
    provisional: Map<RecordId, Option<Span>>,
    lookups: DriverLookups,
    unread_errors: UnreadErrors,
    /// The pending records whose results wait in their nodes' outboxes, and that nobody has waited for directly.
    unhurried: Set<RecordId>,
    /// Python's cycle collector is not run again before this time.
    next_cycle_collection_at: Time,
    events: VecDeque<ObjectEvent>,
}

impl Objects {
    pub fn new(me: OwnerId) -> Self {
        Self {
            table: ObjectTable::new(me),
            puts: Default::default(),
            unhurried: Default::default(),
            kept_arguments: Default::default(),
            spares_to_ask_for: Default::default(),
            nested: Default::default(),
            subscriptions: Default::default(),
            borrowed: Default::default(),
            known_ready: Default::default(),
            actor_questions: Vec::new(),
            cycle_candidates: VecDeque::new(),
            borrowers: Default::default(),
            in_transit: Default::default(),
            escaped: Default::default(),
            barrier: Default::default(),
            unavailable: Default::default(),
            withheld_losses: Default::default(),
            blocked: Default::default(),
            delayed: Default::default(),
            standby: Default::default(),
            provisional: Default::default(),
            lookups: Default::default(),
            unread_errors: Default::default(),
            next_cycle_collection_at: Time(0),
            events: VecDeque::new(),
        }
    }

    pub fn unread_errors(&self) -> &UnreadErrors {
        &self.unread_errors
    }

    pub fn unread_errors_mut(&mut self) -> &mut UnreadErrors {
        &mut self.unread_errors
    }

    /// The record's outcome is being sent to another process. If it is an error, that process may be the one to read it.
    fn mark_any_error_read(&self, id: RecordId) {
        if !self.unread_errors.is_empty()
            && let Some(RecordState::Failed(failure)) = self.get(id).map(Record::state)
        {
            self.unread_errors.mark_read(failure);
        }
    }

    pub fn next_event(&mut self) -> Option<ObjectEvent> {
        self.events.pop_front()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn is_empty(&self) -> bool {
        self.table.len() == 0
    }

    pub fn get(&self, id: RecordId) -> Option<&Record> {
        self.table.get(id)
    }

    pub fn contains(&self, id: RecordId) -> bool {
        self.table.contains(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, &Record)> {
        self.table.iter()
    }

    /// Whether this process decides where the record's replicas are, whether it is lost, and when it is freed.
    pub fn owns(&self, id: RecordId) -> bool {
        self.table.owns(id)
    }

    /// The next record of a scan over all records. See [`RecordScan`].
    pub fn next_in_scan(&self, scan: &mut RecordScan) -> Option<RecordId> {
        self.table.next_in_scan(scan)
    }

    /// The bytes of the values that this process keeps in its own memory, as their owner or as an heir.
    pub fn bytes_in_memory(&self) -> usize {
        self.table.value_bytes() + self.standby.value_bytes()
    }

    /// The bytes that the owned records take up in the nodes' stores, with two replicas of each.
    pub fn stored_bytes(&self) -> u64 {
        self.table.replicas().stored_bytes()
    }

    pub fn has_stored_records(&self) -> bool {
        self.table.replicas().has_any()
    }

    /// The nodes whose health decides whether the owned records can be read.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.table.replicas().holders()
    }

    /// Notes whether the task that makes this record is still known, so that the record could be computed again.
    pub fn set_has_task(&mut self, id: RecordId, has_task: bool) {
        if let Some(record) = self.table.get_mut(id) {
            record.set_has_task(has_task);
        }
    }

    /// Notes whether the record stands for a living actor. Such a record cannot outlive its owner.
    pub fn set_living_actor(&mut self, id: RecordId, is_alive: bool) {
        self.table[id].set_living_actor(is_alive);
    }

    pub fn mark_as_owed_a_spare(&mut self, id: RecordId) {
        self.table[id].mark_as_owed_a_spare();
    }

    /// The holder that was asked for the record's spare replica may have been lost before it made one.
    pub fn on_holder_replaced(&mut self, id: RecordId) {
        if self.table[id].is_owed_a_spare() {
            self.spares_to_ask_for.insert(id);
        }
    }

    pub fn take_spares_to_ask_for(&mut self) -> Set<RecordId> {
        mem::take(&mut self.spares_to_ask_for)
    }

    pub fn mark_actor(&mut self, id: RecordId) {
        if self.contains(id) && !self.owns(id) {
            self.table[id].mark_as_keeping_an_actor();
        }
    }

    /// Asks for [`ObjectEvent::ActorHandleRemoved`] when this actor's record is removed.
    pub fn report_removal_of_handle(&mut self, actor: RecordId) {
        if let Some(record) = self.table.get_mut(actor) {
            record.report_removal();
        }
    }

    pub fn check_invariants(&self) {
        self.unread_errors.check_invariants();
        assert!(self.events.is_empty(), "an object event has not been routed");
        self.table.check_invariants();
        self.puts.check_invariants(&self.table);
        self.subscriptions.check_invariants();
        self.borrowed.check_invariants(&self.table);
        self.borrowers.check_invariants(&self.table);
        self.in_transit.check_invariants(&self.table);
        self.unavailable.check_invariants(&self.table);
        self.blocked.check_invariants(&self.table);
        self.delayed.check_invariants(&self.table);
        self.standby.check_invariants();
        assert!(self.provisional.keys().all(|&id| self.contains(id)), "a record that was removed is still provisional");
    }
}

impl Index<RecordId> for Objects {
    type Output = Record;

    fn index(&self, id: RecordId) -> &Record {
        &self.table[id]
    }
}
