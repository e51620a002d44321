//! The owner's side of distributed reference counting: which other processes have refs to its objects. Each registered
//! borrow also counts as one ref in the object table.

use std::collections::hash_map;

use super::barrier::BorrowBarrier;
use super::table::ObjectTable;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{ObjectId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::ref_counts::RefCounts;

#[derive(Debug, Default)]
pub struct Borrowers {
    all: Map<OwnerId, Borrower>,
    /// The borrows of processes that are dead or long silent, and that have yet to be released.
    expired: Vec<hash_map::IntoIter<RecordId, RefCounts>>,
    times_added: u64,
}

#[derive(Debug, Default)]
struct Borrower {
    borrows: Map<RecordId, RefCounts>,
    died_at: Option<Time>,
}

impl Borrowers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = OwnerId> {
        self.all.keys().copied()
    }

    pub fn of(&self, id: RecordId) -> impl Iterator<Item = OwnerId> {
        self.all.iter().filter(move |(_, borrower)| borrower.borrows.contains_key(&id)).map(|(id, _)| *id)
    }

    /// Every object that anyone borrows. An object may be listed more than once.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.iter().flat_map(|borrower| self.spans_of(borrower))
    }

    /// Every object that this process borrows.
    pub fn spans_of(&self, borrower: OwnerId) -> impl Iterator<Item = Span> {
        let borrows = self.all.get(&borrower).into_iter().flat_map(|borrower| &borrower.borrows);
        borrows.flat_map(|(id, counts)| counts.runs().map(|(indices, _)| id.span(indices)))
    }

    /// When the grace period of each dead borrower began.
    pub fn grace_period_starts(&self) -> impl Iterator<Item = Time> {
        self.all.values().filter_map(|borrower| borrower.died_at)
    }

    /// The borrows of the processes that are dead or have been given up on.
    pub fn out_of_reach(&self, ctx: &Context) -> impl Iterator<Item = &Map<RecordId, RefCounts>> {
        self.all.iter().filter(|(id, _)| ctx.health(**id) >= Health::GivenUp).map(|(_, borrower)| &borrower.borrows)
    }

    pub fn times_added(&self) -> u64 {
        self.times_added
    }

    pub fn add(&mut self, borrower: OwnerId, spans: &[Span]) {
        self.times_added += 1;
        let borrows = &mut self.all.entry(borrower).or_default().borrows;
        spans.iter().for_each(|span| borrows.entry(span.record).or_default().add(span.indices()));
    }

    /// Returns the spans that were registered, which the caller releases.
    pub fn remove(&mut self, borrower: OwnerId, spans: &[Span]) -> Vec<Span> {
        let Some(Borrower { borrows, .. }) = self.all.get_mut(&borrower) else { return Vec::new() };
        let mut removed = Vec::with_capacity(spans.len());
        for &span in spans {
            let counts = borrows.entry(span.record).or_default();
            let first = removed.len();
            if counts.covers(span.indices()) {
                removed.push(span);
            } else {
                // The borrower was silent for so long that its earlier borrows were released for it.
                removed.extend(span.objects().filter(|object| counts.contains(object.index)).map(ObjectId::span));
            }
            removed[first..].iter().for_each(|span| counts.subtract(span.indices(), 1));
            if counts.is_empty() {
                borrows.remove(&span.record);
            }
        }
        if borrows.is_empty() {
            self.all.remove(&borrower);
        }
        removed
    }

    /// Marks the borrows of dead and long-silent borrowers for release. A dead borrower may have passed a ref on just
    /// before it died, so its borrows outlast it by a grace period. A silent borrower's borrows expire after
    /// `FORGET_AFTER`, which is an hour, unless it is this process that is cut off.
    pub fn expire(&mut self, ctx: &Context, barrier: &BorrowBarrier) {
        let has_expired = |&id: &OwnerId, borrower: &mut Borrower| {
            barrier.is_forgotten(ctx, id.into())
                || ctx.is_dead(id) && barrier.is_grace_over(ctx.now(), *borrower.died_at.get_or_insert(ctx.now()))
        };
        self.expired.extend(self.all.extract_if(has_expired).map(|(_, borrower)| borrower.borrows.into_iter()));
    }

    pub fn has_expired_borrows(&self) -> bool {
        !self.expired.is_empty()
    }

    /// Takes one step through the expired borrows. It may return nothing although more remain.
    pub fn next_expired_borrow(&mut self) -> Option<(RecordId, RefCounts)> {
        let next = self.expired.last_mut()?.next();
        if next.is_none() {
            self.expired.pop();
        }
        next
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        for (borrower, Borrower { borrows, .. }) in &self.all {
            for (&id, counts) in borrows {
                let is_counted = table.get(id).is_some_and(|record| counts.without(record.refs()).is_empty());
                assert!(is_counted && !counts.is_empty(), "a borrow is not counted as a ref: {id:?} by {borrower:?}");
            }
        }
    }
}
