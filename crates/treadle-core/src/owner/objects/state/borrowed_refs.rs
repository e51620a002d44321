//! The borrower's side of distributed reference counting: registering this process's refs with their owners.
//!
//! One rule keeps an object from being freed early. **A process releases nothing until the borrows that it took before then
//! are confirmed.** Whatever a ref came from, be it a task's arguments or another object, is kept alive by someone until
//! this process releases it, and so the ref is always covered by some count. While an owner is silent, what arrived after
//! a registration was sent does not wait for it, because the registered refs cannot have come from there (see `arrivals`).
//!
//! Borrows are registered late, in rounds, so a ref that a task uses and drops costs no message at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use super::arrivals::{Arrival, Arrivals};
use super::deferral::RegistrationDeferral;
use super::table::{CountedBy, NewBorrow, ObjectTable, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{IdRuns, OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::{BUDGET, Map, Set, count_down};

/// A message that releases something, with its addressee and the arrival of what it releases.
type Release = (OwnerId, OwnerToOwner, Arrival);

#[derive(Debug, Default)]
pub struct BorrowedRefs {
    /// How many borrowed records each process counts for this one.
    records_by_owner: Map<OwnerId, usize>,
    /// How many of those records the driver counts in their creators' place.
    counted_by_driver: usize,
    deferral: RegistrationDeferral,
    /// The borrowed records whose registrations may be out of date.
    changed: Vec<RecordId>,
    /// Whether some of the changed records have lost refs, which their owners are waiting to hear.
    has_released: bool,
    /// The releases that wait for the next round to begin.
    next_releases: Vec<Release>,
    is_round_due: bool,
    /// The round under way: the records that it has yet to register, and the releases that wait for it.
    round: Option<(Vec<RecordId>, Vec<Release>)>,
    /// The registrations that have been sent and not confirmed, with the process that each was sent to.
    unconfirmed: BTreeMap<RequestId, OwnerId>,
    /// Other requests that delay releases in the same way until they are confirmed.
    other_unconfirmed: BTreeSet<RequestId>,
    /// The releases of finished rounds. Each list waits until every request up to the given one is confirmed.
    delayed_releases: VecDeque<(RequestId, Vec<Release>)>,
    /// This is kept only while a registration waits for a silent owner.
    arrivals: Option<Arrivals>,
    /// The delayed releases are searched for later arrivals once a tick, since many may be stuck.
    is_search_due: bool,
}

/// The process that counts this process's refs to a borrowed record.
pub fn counting_process(ctx: &Context, id: RecordId, record: &Record) -> OwnerId {
    if record.counted_by() == CountedBy::Driver { ctx.driver_id() } else { id.owner }
}

impl BorrowedRefs {
    pub fn record_count(&self) -> usize {
        self.records_by_owner.values().sum()
    }

    pub fn borrows_from(&self, owner: OwnerId) -> bool {
        self.records_by_owner.contains_key(&owner)
    }

    /// The processes that this one borrows from, or awaits a confirmation from.
    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.records_by_owner.keys().chain(self.unconfirmed.values()).copied()
    }

    /// The number of owners, with the driver counted once more for each record that it counts in a creator's place. If
    /// each reducer of a shuffle registered those records with the driver, that would be most of the driver's work.
    fn source_count(&self) -> usize {
        self.records_by_owner.len() + self.counted_by_driver
    }

    pub fn on_borrowed(&mut self, ctx: &Context, id: RecordId, what: NewBorrow) {
        if what == NewBorrow::Record {
            self.arrivals.iter_mut().for_each(|it| it.add_record(id, ctx.last_request()));
            *self.records_by_owner.entry(id.owner).or_default() += 1;
        }
        self.mark_changed(id);
    }

    /// A borrowed record has lost refs, and cannot be removed yet.
    pub fn on_released(&mut self, id: RecordId) {
        self.mark_changed(id);
        self.has_released = true;
    }

    /// This process no longer borrows a record that `counted_by` counted.
    pub fn on_removed(&mut self, id: RecordId, counted_by: OwnerId) {
        count_down(&mut self.records_by_owner, counted_by);
        self.arrivals.iter_mut().for_each(|it| it.remove_record(id));
        self.counted_by_driver -= usize::from(counted_by != id.owner);
        self.deferral.on_source_removed(self.source_count());
    }

    /// The borrow of this record is to be registered with the driver instead of the record's creator.
    pub fn on_moved_to_driver(&mut self, id: RecordId, driver: OwnerId) {
        count_down(&mut self.records_by_owner, id.owner);
        self.counted_by_driver += 1;
        *self.records_by_owner.entry(driver).or_default() += 1;
        self.mark_changed(id);
        // The releases that waited for the creator's confirmation must now wait for the driver's.
        if self.awaits_confirmation_from(id.owner) {
            let delayed = self.delayed_releases.drain(..).flat_map(|(_, releases)| releases);
            let in_round = self.round.iter_mut().flat_map(|(_, releases)| mem::take(releases));
            self.next_releases.splice(0..0, delayed.chain(in_round));
            self.is_round_due = true;
        }
    }

    fn mark_changed(&mut self, id: RecordId) {
        if self.changed.last() != Some(&id) {
            self.changed.push(id);
        }
    }

    /// Sends a message once every borrow that this process has taken so far is confirmed.
    pub fn send_once_registered(&mut self, to: OwnerId, message: OwnerToOwner) {
        self.release_once_registered(to, message, None);
    }

    /// Sends a release once every borrow that may have come from what it releases is confirmed.
    pub fn release_once_registered(&mut self, to: OwnerId, message: OwnerToOwner, arrival: Arrival) {
        self.next_releases.push((to, message, arrival));
        self.is_round_due = true;
    }

    pub fn on_attempts_arrived(&mut self, ctx: &Context, attempts: impl Iterator<Item = AttemptId>) {
        if let Some(arrivals) = &mut self.arrivals {
            attempts.for_each(|id| arrivals.add_attempt(id, ctx.last_request()));
        }
    }

    pub fn release_arguments(&mut self, to: OwnerId, attempt_id: AttemptId) {
        let arrival = self.arrivals.as_ref().and_then(|it| it.of_attempt(attempt_id));
        self.release_once_registered(to, OwnerToOwner::BorrowsFlushed(attempt_id), arrival);
    }

    pub fn delay_releases_until(&mut self, confirmed: RequestId) {
        self.other_unconfirmed.insert(confirmed);
    }

    pub fn awaits_other_confirmations(&self) -> bool {
        !self.other_unconfirmed.is_empty()
    }

    pub fn confirm(&mut self, id: RequestId) {
        self.unconfirmed.remove(&id);
        self.other_unconfirmed.remove(&id);
    }

    fn awaits_confirmation_from(&self, owner: OwnerId) -> bool {
        self.unconfirmed.values().any(|&asked| asked == owner)
    }

    /// Whether the creator of these borrowed objects can no longer free them without hearing from this process.
    pub fn is_confirmed(&self, ctx: &Context, table: &ObjectTable, span: Span) -> bool {
        let creator = span.record.owner;
        (table[span.record].is_registered(span.indices()) && !self.awaits_confirmation_from(creator))
            || ctx.is_dead(creator)
    }

    /// Whether this process has refs that their owners may not know of. If it has, a round is started for them.
    pub fn start_registering_new_refs(&mut self, table: &ObjectTable) -> bool {
        self.changed.retain(|&id| table.borrows(id));
        self.is_round_due |= !self.changed.is_empty();
        // A record outlasts its last ref until its owner has been told, and is among the changed records meanwhile.
        let is_released = |id: &&RecordId| !table[**id].has_refs() && !table[**id].is_pinned();
        self.is_busy() && self.changed.iter().filter(is_released).collect::<Set<_>>().len() < self.record_count()
    }

    pub fn has_work(&self) -> bool {
        self.is_round_due || self.round.is_some() || self.is_search_due
    }

    /// Whether a round is due or under way, or a confirmation is awaited.
    pub fn is_busy(&self) -> bool {
        self.has_work() || !self.unconfirmed.is_empty() || !self.other_unconfirmed.is_empty()
    }

    /// Decides whether to go on putting off the registration of borrows (see `deferral`). `oldest_read` says when the
    /// `get` that has been reading for longest began to read.
    pub fn tick_deferral(&mut self, now: Time, oldest_read: impl FnOnce() -> Option<Time>) {
        self.deferral.tick(now, self.source_count(), oldest_read);
    }

    pub fn start_round_unless_deferred(&mut self) {
        self.is_round_due |= !self.changed.is_empty() && (self.has_released || !self.deferral.is_active());
    }

    /// A registration protects nothing once its owner is dead, or once this process has dropped all of that owner's refs.
    /// An owner that has been silent for an hour is not waited for either. The last refs to its objects may be pins
    /// that wait for the delayed releases, so dropping every ref in the program need not end the wait.
    pub fn stop_awaiting_needless_confirmations(&mut self, ctx: &Context) {
        let is_gone = |owner| ctx.is_dead(owner) || ctx.is_long_silent(owner);
        self.unconfirmed.retain(|_, owner| self.records_by_owner.contains_key(owner) && !is_gone(*owner));
    }

    pub fn note_arrivals_while_an_owner_is_silent(&mut self, ctx: &Context) {
        let is_any_silent = self.unconfirmed.values().any(|&owner| ctx.health(owner) >= Health::Suspect);
        self.arrivals = is_any_silent.then(|| self.arrivals.take().unwrap_or_default());
        self.is_search_due = is_any_silent;
    }

    /// Registers part of the current round, and sends the releases that need wait no longer. Returns the records that now
    /// have no refs, pins or registrations, which the caller removes. A record may be listed twice.
    pub fn advance_round(&mut self, ctx: &mut Context, table: &mut ObjectTable) -> Vec<RecordId> {
        if self.round.is_none() && mem::take(&mut self.is_round_due) {
            self.round = Some((mem::take(&mut self.changed), mem::take(&mut self.next_releases)));
            self.has_released = false;
        }
        let mut unused = Vec::new();
        if let Some((mut records, releases)) = self.round.take() {
            unused = self.register(ctx, table, records.split_off(records.len().saturating_sub(BUDGET)));
            if !records.is_empty() {
                self.round = Some((records, releases));
            } else if !releases.is_empty() {
                self.delayed_releases.push_back((ctx.last_request(), releases));
            }
        }
        let oldest = self.unconfirmed.keys().next().into_iter().chain(self.other_unconfirmed.first()).min().copied();
        let is_clear = |(last, _): &mut (RequestId, Vec<Release>)| oldest.is_none_or(|id| id > *last);
        while let Some((_, releases)) = self.delayed_releases.pop_front_if(is_clear) {
            releases.into_iter().for_each(|(to, message, _)| ctx.send_to_owner(to, message));
        }
        if mem::take(&mut self.is_search_due) {
            self.send_releases_that_cover_nothing(ctx);
        }
        unused
    }

    /// Sends each release for which every registration is confirmed that was sent between its arrival and its round's end.
    fn send_releases_that_cover_nothing(&mut self, ctx: &mut Context) {
        self.delayed_releases.retain_mut(|(last, releases)| {
            if self.other_unconfirmed.first().is_none_or(|id| id > last) {
                let newest = self.unconfirmed.range(..=*last).next_back().map(|(&id, _)| id);
                for (to, message, _) in releases.extract_if(.., |(_, _, arrival)| *arrival >= newest) {
                    ctx.send_to_owner(to, message);
                }
            }
            !releases.is_empty()
        });
    }

    /// Tells a record's owner which objects this process now borrows. Owners count registrations, so a new one may
    /// safely overtake an earlier release of the same object.
    fn register(&mut self, ctx: &mut Context, table: &mut ObjectTable, records: Vec<RecordId>) -> Vec<RecordId> {
        let (mut changes, mut unused) =
            (Map::<OwnerId, (Vec<Span>, BTreeMap<Arrival, Vec<Span>>)>::default(), Vec::new());
        for id in records {
            if !table.borrows(id) {
                continue;
            }
            let record = &mut table[id];
            let (all_added, all_removed) = changes.entry(counting_process(ctx, id, record)).or_default();
            let (added, removed) = record.update_registered();
            all_added.extend(added.into_iter().map(|indices| id.span(indices)));
            for indices in removed {
                let arrival = self.arrivals.as_ref().and_then(|it| it.of_record(id));
                all_removed.entry(arrival).or_default().push(id.span(indices));
            }
            unused.extend((!record.has_refs() && !record.is_pinned()).then_some(id));
        }
        for (owner, (added, removed)) in changes {
            if !added.is_empty() {
                let id = ctx.new_request();
                self.unconfirmed.insert(id, owner);
                ctx.send_to_owner(owner, OwnerToOwner::AddBorrows { id, spans: IdRuns::of(&added) });
            }
            for (arrival, spans) in removed {
                self.release_once_registered(owner, OwnerToOwner::RemoveBorrows(IdRuns::of(&spans)), arrival);
            }
        }
        unused
    }

    /// Releases everything at once, for a process that is exiting and has no refs in transit. Its owners then need not
    /// wait out the grace period of a dead borrower.
    pub fn release_everything(&mut self, ctx: &mut Context, table: &mut ObjectTable) {
        let mut registered = Map::<OwnerId, Vec<Span>>::default();
        for (id, record) in table.iter_mut() {
            for indices in record.take_registered().support() {
                registered.entry(counting_process(ctx, id, record)).or_default().push(id.span(indices));
            }
        }
        self.changed.clear();
        let delayed = self.delayed_releases.drain(..).flat_map(|(_, releases)| releases);
        let in_round = self.round.take().into_iter().flat_map(|(_, releases)| releases);
        let last =
            registered.into_iter().map(|(owner, spans)| (owner, OwnerToOwner::RemoveBorrows(IdRuns::of(&spans)), None));
        for (to, message, _) in delayed.chain(in_round).chain(self.next_releases.drain(..)).chain(last) {
            ctx.send_to_owner(to, message);
        }
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        let borrowed = || table.iter().filter(|&(id, _)| !table.owns(id));
        assert_eq!(self.record_count(), borrowed().count(), "the borrowed records are miscounted");
        let by_driver = borrowed().filter(|(_, record)| record.counted_by() == CountedBy::Driver).count();
        assert_eq!(self.counted_by_driver, by_driver, "the records that the driver counts are miscounted");
        assert!(self.next_releases.is_empty() || self.is_round_due, "a release waits for a round that is not due");
        assert!(self.delayed_releases.iter().is_sorted_by_key(|(last, _)| last), "releases are out of order");
    }
}

/// Registers those refs in a result that the result's own worker created. The worker keeps them alive until it is sent
/// `UnpinResultRefs`, which follows on the same channel, so nothing waits for the worker's confirmation. If anything did, a
/// worker that vanished just after its result would keep this process from ever releasing anything.
pub fn register_with_result_worker(ctx: &mut Context, table: &mut ObjectTable, worker: OwnerId, spans: &[Span]) {
    let mut added = Vec::new();
    for span in spans.iter().filter(|span| span.record.owner == worker && worker != ctx.id()) {
        let record = &mut table[span.record];
        if record.counted_by() == CountedBy::Creator {
            added.extend(record.register(span.indices()).into_iter().map(|indices| span.record.span(indices)));
        }
    }
    if !added.is_empty() {
        let id = ctx.new_request();
        ctx.send_to_owner(worker, OwnerToOwner::AddBorrows { id, spans: IdRuns::of(&added) });
    }
}
