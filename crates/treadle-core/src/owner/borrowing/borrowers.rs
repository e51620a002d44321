//! The owner's side of lifetimes: which other processes hold refs to its objects. Each hold counts as one of its own refs.

use std::collections::hash_map;

use crate::Map;
use crate::Set;
use crate::owner::Owner;
use crate::protocol::ids::ObjectId;
use crate::protocol::ids::{OwnerId, RecordId, Span};
use crate::protocol::message::{OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::ref_counts::RefCounts;

#[derive(Debug, Default)]
pub(crate) struct Borrowers {
    all: Map<OwnerId, Borrower>,
    /// What borrowers had when they died, now that their grace is over.
    dead_holds: Vec<hash_map::IntoIter<RecordId, RefCounts>>,
}

#[derive(Debug, Default)]
struct Borrower {
    holds: Map<RecordId, RefCounts>,
    died_at: Option<Time>,
}

impl Borrowers {
    pub fn has_work(&self) -> bool {
        !self.dead_holds.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = OwnerId> {
        self.all.keys().copied()
    }

    pub fn in_grace_since(&self) -> impl Iterator<Item = Time> {
        self.all.values().filter_map(|borrower| borrower.died_at)
    }

    /// Every record that anyone borrows. A record may be listed more than once.
    pub fn records(&self) -> impl Iterator<Item = RecordId> {
        self.all.values().flat_map(|borrower| borrower.holds.keys().copied())
    }

    pub fn of(&self, record: RecordId) -> impl Iterator<Item = OwnerId> {
        self.all.iter().filter(move |(_, borrower)| borrower.holds.contains_key(&record)).map(|(id, _)| *id)
    }
}

impl Owner {
    pub(crate) fn on_add_borrows(&mut self, from: OwnerId, id: RequestId, spans: &[Span]) {
        self.hold(spans);
        let borrower = self.borrowers.all.entry(from).or_default();
        spans.iter().for_each(|span| borrower.holds.entry(span.record).or_default().add(span.indices()));
        if self.handover.has_begun() {
            return;
        }
        // The driver also counts holds on records that it borrows. Its own hold with their creator must cover those.
        if spans.iter().all(|&span| self.owns(span.record) || self.is_hold_confirmed(span)) {
            self.tell_owner(from, OwnerToOwner::BorrowsAdded(id));
        } else {
            self.holds.once_registered(from, OwnerToOwner::BorrowsAdded(id));
        }
        for span in spans {
            self.tell_of_any_loss(span.record, from);
            if self.block_concerns_borrowers(span.record)
                && let loss @ Some(_) = self.blocked.add_borrower(span.record, from)
            {
                self.tell_owner(from, OwnerToOwner::RecordBlocked { record: span.record, loss });
            }
        }
    }

    pub(crate) fn on_remove_borrows(&mut self, from: OwnerId, spans: &[Span]) {
        let Some(borrower) = self.borrowers.all.get_mut(&from) else { return };
        let mut released = Vec::with_capacity(spans.len());
        for &span in spans {
            let held = borrower.holds.entry(span.record).or_default();
            let first = released.len();
            if held.covers(span.indices()) {
                released.push(span);
            } else {
                // The borrower was silent for so long that its earlier holds were released for it.
                released.extend(span.objects().filter(|object| held.contains(object.index)).map(ObjectId::span));
            }
            released[first..].iter().for_each(|span| held.subtract(span.indices(), 1));
            if held.is_empty() {
                borrower.holds.remove(&span.record);
            }
        }
        if borrower.holds.is_empty() {
            self.borrowers.all.remove(&from);
        }
        self.release_all(&released);
    }

    /// A dead borrower may have passed a ref on just before it died, so its holds outlast it by a grace period.
    /// A silent borrower's holds are released after an hour.
    pub(super) fn bury_dead_borrowers(&mut self) {
        let long_silent: Set<OwnerId> = self.borrowers.iter().filter(|&id| self.is_long_silent(id.into())).collect();
        let expired = |id: &OwnerId, borrower: &mut Borrower| {
            long_silent.contains(id)
                || self.transport.is_dead((*id).into())
                    && self.grace.is_over(self.now, *borrower.died_at.get_or_insert(self.now))
        };
        let Borrowers { all, dead_holds } = &mut self.borrowers;
        dead_holds.extend(all.extract_if(expired).map(|(_, borrower)| borrower.holds.into_iter()));
    }

    pub(crate) fn release_one_dead_hold(&mut self) -> bool {
        let Some(holds) = self.borrowers.dead_holds.last_mut() else { return false };
        let Some((record, held)) = holds.next() else { return self.borrowers.dead_holds.pop().is_some() };
        for (indices, count) in held.runs() {
            (0..count).for_each(|_| self.release(record.span(indices.clone())));
        }
        true
    }
}
