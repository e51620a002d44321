//! The borrower's side of lifetimes. One rule keeps an object from being freed early: **a process lets go of nothing
//! until the holds that it took before then are confirmed.** Whatever a ref came from, be it a task's arguments or
//! another object, is kept alive by someone until we let go of it, and so the ref is never uncovered.
//!
//! Holds are registered late, so a ref that a task uses and drops costs no message at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use super::lull::Lull;
use crate::owner::Owner;
use crate::owner::inheritance::lookup::Lender;
use crate::protocol::ids::{OwnerId, RecordId, Span};
use crate::protocol::message::{IdRuns, OwnerToOwner, RequestId};
use crate::ref_counts::RefCounts;
use crate::{BUDGET, Map, Set};

type Letter = (OwnerId, OwnerToOwner);

#[derive(Debug, Default)]
pub(crate) struct Holds {
    /// How many records we borrow from each owner.
    lenders: Map<OwnerId, usize>,
    /// How many of those the driver lends us in their creators' place.
    lent_by_driver: usize,
    lull: Lull,
    /// Borrowed records whose owners' count of us may be out of date.
    changed: Vec<RecordId>,
    /// Some of those have lost refs, which their owners wait to hear.
    has_dropped: bool,
    /// Letters that let go of something, and wait for the next round of registering.
    letting_go: Vec<Letter>,
    round_due: bool,
    /// The round under way: the records still to register, and the letters that wait for it.
    round: Option<(Vec<RecordId>, Vec<Letter>)>,
    unconfirmed: BTreeMap<RequestId, OwnerId>,
    /// Other requests that hold letters back in the same way until they are confirmed.
    barriers: BTreeSet<RequestId>,
    /// Letters that wait for every hold up to that one.
    gated: VecDeque<(RequestId, Vec<Letter>)>,
}

impl Holds {
    pub fn note(&mut self, record: RecordId, new: bool) {
        if new {
            *self.lenders.entry(record.owner).or_default() += 1;
        }
        if self.changed.last() != Some(&record) {
            self.changed.push(record);
        }
    }

    pub fn once_registered(&mut self, to: OwnerId, message: OwnerToOwner) {
        self.letting_go.push((to, message));
        self.round_due = true;
    }

    pub fn confirm(&mut self, id: RequestId) {
        self.unconfirmed.remove(&id);
        self.barriers.remove(&id);
    }

    pub fn let_go_of_nothing_until(&mut self, confirmed: RequestId) {
        self.barriers.insert(confirmed);
    }

    /// We no longer borrow this record.
    pub fn remove_borrowed(&mut self, record: RecordId, lender: OwnerId) {
        crate::count_down(&mut self.lenders, lender);
        self.lent_by_driver -= usize::from(lender != record.owner);
        self.lull.lost_a_lender(self.sources());
    }

    /// Our lenders, with the driver counted once more for each creator's record that it stands in for. If each of a
    /// shuffle's reducers registered those with it, that would be most of the driver's work.
    fn sources(&self) -> usize {
        self.lenders.len() + self.lent_by_driver
    }

    /// Our hold on this record is to be registered with `lender` instead of its creator.
    pub fn change_lender(&mut self, record: RecordId, lender: OwnerId) {
        crate::count_down(&mut self.lenders, record.owner);
        self.lent_by_driver += 1;
        *self.lenders.entry(lender).or_default() += 1;
        self.note(record, false);
        // Letters that waited for the creator's confirmation must now wait for the new lender's.
        if self.awaits_confirmation_from(record.owner) {
            let gated = self.gated.drain(..).flat_map(|(_, letters)| letters);
            let in_round = self.round.iter_mut().flat_map(|(_, letters)| mem::take(letters));
            self.letting_go.splice(0..0, gated.chain(in_round));
            self.round_due = true;
        }
    }

    fn awaits_confirmation_from(&self, lender: OwnerId) -> bool {
        self.unconfirmed.values().any(|&asked| asked == lender)
    }

    pub fn borrows_from(&self, owner: OwnerId) -> bool {
        self.lenders.contains_key(&owner)
    }

    pub fn borrowed_records(&self) -> usize {
        self.lenders.values().sum()
    }

    pub fn has_work(&self) -> bool {
        self.round_due || self.round.is_some()
    }

    pub fn needs_ticks(&self) -> bool {
        self.has_work() || !self.unconfirmed.is_empty() || !self.barriers.is_empty()
    }
}

impl Owner {
    /// A driver is not one of hundreds that do the same, and it tends to keep its refs.
    pub(crate) fn tend_lull(&mut self) {
        if !self.id.is_driver() {
            self.holds.lull.tick(self.now, self.holds.sources(), || self.operations.oldest_read());
        }
    }

    pub(crate) fn lenders_to_watch(&self) -> impl Iterator<Item = OwnerId> {
        self.holds.lenders.keys().chain(self.holds.unconfirmed.values()).copied()
    }

    /// Whether we hold anything that its owner may not know of.
    pub(crate) fn has_unconfirmed_holds(&mut self) -> bool {
        let mut changed = mem::take(&mut self.holds.changed);
        changed.retain(|&record| self.records.contains_key(&record) && !self.owns(record));
        self.holds.changed = changed;
        self.holds.round_due |= !self.holds.changed.is_empty();
        self.holds.needs_ticks() && self.has_borrowed_refs()
    }

    /// A record outlasts its last ref until its owner has been told, and is among the changed meanwhile.
    fn has_borrowed_refs(&self) -> bool {
        let is_dropped = |id: &&RecordId| self.records[id].refs.is_empty() && self.records[id].pins == 0;
        self.holds.changed.iter().filter(is_dropped).collect::<Set<_>>().len() < self.holds.borrowed_records()
    }

    pub(crate) fn settle_borrowed(&mut self, id: RecordId) {
        let record = &self.records[&id];
        if record.refs.is_empty() && record.pins == 0 && !record.has_registered_hold() {
            self.holds.remove_borrowed(id, self.lender_of(id));
            self.recovery.forget(id);
            self.repairs.forget_flush_of(id);
            self.remove_record(id);
        } else {
            self.holds.note(id, false);
            self.holds.has_dropped = true;
        }
    }

    pub(crate) fn tend_holds(&mut self) {
        self.holds.round_due |= !self.holds.changed.is_empty() && (self.holds.has_dropped || !self.holds.lull.is_on());
        // A hold protects nothing once its owner is dead, or we have dropped all that we had of that owner's.
        // But the holds that a dead owner had yet to confirm must first have been moved to the driver.
        if !self.lookups.has_work() {
            let Holds { unconfirmed, lenders, .. } = &mut self.holds;
            unconfirmed.retain(|_, owner| lenders.contains_key(owner) && !self.transport.is_dead((*owner).into()));
        }
        self.bury_dead_borrowers();
    }

    pub(crate) fn register_holds(&mut self) {
        if self.holds.round.is_none() && mem::take(&mut self.holds.round_due) {
            self.holds.round = Some((mem::take(&mut self.holds.changed), mem::take(&mut self.holds.letting_go)));
            self.holds.has_dropped = false;
        }
        if let Some((mut records, letters)) = self.holds.round.take() {
            self.register(records.split_off(records.len().saturating_sub(BUDGET)));
            if !records.is_empty() {
                self.holds.round = Some((records, letters));
            } else if !letters.is_empty() {
                self.holds.gated.push_back((RequestId(self.last_request), letters));
            }
        }
        let oldest = self.holds.unconfirmed.keys().next().into_iter().chain(self.holds.barriers.first()).min().copied();
        while let Some((_, letters)) = self.holds.gated.pop_front_if(|(last, _)| oldest.is_none_or(|id| id > *last)) {
            letters.into_iter().for_each(|(to, message)| self.tell_owner(to, message));
        }
    }

    /// Registers those of a result's refs that its own worker created. The worker keeps them alive until our `Unpin`,
    /// which follows on the same channel, so nothing waits for its confirmation. If it did, a worker that vanished just
    /// after its result would keep this process from ever letting go of anything.
    pub(crate) fn register_with_sender(&mut self, worker: OwnerId, spans: &[Span]) {
        let mut gained = Vec::new();
        for span in spans.iter().filter(|span| span.record.owner == worker && worker != self.id) {
            let record = &mut self.records[&span.record];
            if record.lender == Lender::Creator {
                let (registered, mut returned) = (&mut record.rare().registered, RefCounts::default());
                returned.add(span.indices());
                for indices in returned.without(registered) {
                    registered.add(indices.clone());
                    gained.push(span.record.span(indices));
                }
            }
        }
        if !gained.is_empty() {
            let id = self.new_request();
            self.tell_owner(worker, OwnerToOwner::AddBorrows { id, spans: IdRuns::of(&gained) });
        }
    }

    /// Whether the creator of these borrowed objects can no longer free them without hearing from us.
    pub(super) fn is_hold_confirmed(&self, span: Span) -> bool {
        let (creator, rare) = (span.record.owner, self.records[&span.record].rare.as_ref());
        let is_registered = rare.is_some_and(|rare| rare.registered.covers(span.indices()));
        (is_registered && !self.holds.awaits_confirmation_from(creator)) || self.transport.is_dead(creator.into())
    }

    /// Owners count holds, so a hold may safely overtake an earlier release of the same object.
    fn register(&mut self, records: Vec<RecordId>) {
        let mut changes = Map::<OwnerId, (Vec<Span>, Vec<Span>)>::default();
        for id in records {
            if !self.records.contains_key(&id) || self.owns(id) {
                continue;
            }
            let (gained, lost) = changes.entry(self.lender_of(id)).or_default();
            let record = &mut self.records[&id];
            let registered = &mut record.rare.get_or_insert_default().registered;
            for indices in record.refs.without(registered) {
                registered.add(indices.clone());
                gained.push(id.span(indices));
            }
            for indices in registered.without(&record.refs) {
                registered.subtract(indices.clone(), 1);
                lost.push(id.span(indices));
            }
            if record.refs.is_empty() && record.pins == 0 {
                self.settle_borrowed(id);
            }
        }
        for (owner, (gained, lost)) in changes {
            if !gained.is_empty() {
                let id = self.new_request();
                self.holds.unconfirmed.insert(id, owner);
                self.tell_owner(owner, OwnerToOwner::AddBorrows { id, spans: IdRuns::of(&gained) });
            }
            if !lost.is_empty() {
                self.holds.once_registered(owner, OwnerToOwner::RemoveBorrows(IdRuns::of(&lost)));
            }
        }
    }

    /// For a process that is ending with nothing on loan, so that its holds need not wait out the grace period.
    pub(crate) fn release_all_holds(&mut self) {
        let mut held = Map::<OwnerId, Vec<Span>>::default();
        let driver = self.job.as_ref().map(|job| job.id.driver);
        for (id, record) in self.records.iter_mut() {
            let lender = driver.filter(|_| record.lender == Lender::Driver).unwrap_or(id.owner);
            let registered = record.rare.as_mut().map(|rare| mem::take(&mut rare.registered)).unwrap_or_default();
            for indices in registered.support() {
                held.entry(lender).or_default().push(id.span(indices));
            }
        }
        let Holds { letting_go, round, gated, .. } = &mut self.holds;
        let waiting = gated.drain(..).map(|(_, letters)| letters).chain(round.take().map(|(_, letters)| letters));
        let letters: Vec<Letter> = waiting.flatten().chain(letting_go.drain(..)).collect();
        self.holds.changed.clear();
        let releases = held.into_iter().map(|(owner, spans)| (owner, OwnerToOwner::RemoveBorrows(IdRuns::of(&spans))));
        letters.into_iter().chain(releases).for_each(|(to, message)| self.tell_owner(to, message));
    }
}
