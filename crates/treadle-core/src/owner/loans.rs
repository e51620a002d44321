//! The sender's side of lifetimes: refs that were handed to another process stay pinned here until it has registered
//! them, or has been dead for the grace period.

use super::Owner;
use crate::Map;
use crate::ids::{OwnerId, Span, TableId, Version};
use crate::message::OwnerToOwner;
use crate::time::{HOLD_GRACE, Time};

#[derive(Debug, Default)]
pub(super) struct Loans(Map<Subject, Loan>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Arguments(Version),
    Result(Version),
}

#[derive(Debug)]
struct Loan {
    /// `None` if the attempt was abandoned, and we never learned who ran it.
    to: Option<OwnerId>,
    spans: Vec<Span>,
    table: Option<TableId>,
    expires_at: Option<Time>,
}

impl Loans {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn borrowers(&self) -> impl Iterator<Item = OwnerId> {
        self.0.values().filter_map(|loan| loan.to)
    }
}

impl Owner {
    /// Keeps what an attempt was given beyond its end, if it could have taken refs from it.
    pub(super) fn lend_arguments(&mut self, version: Version, to: Option<OwnerId>) {
        let Some(needs) = self.task(version.record).and_then(|task| task.needs.as_ref()) else { return };
        let may_hold_refs =
            |id| !self.owns(id) || self.records[&id].rare.as_ref().is_some_and(|it| !it.nested.is_empty());
        let table = needs.table().filter(|&table| self.tables.records(table).iter().copied().any(may_hold_refs));
        let spans = needs.nested.clone();
        if table.is_none() && spans.is_empty() {
            return;
        }
        table.into_iter().for_each(|table| self.use_table(table));
        self.lend(Subject::Arguments(version), Loan { to, spans, table, expires_at: None });
        to.into_iter().for_each(|worker| self.tell_owner(worker, OwnerToOwner::Settle(version)));
    }

    pub(super) fn lend_result(&mut self, version: Version, spans: Vec<Span>) {
        self.lend(
            Subject::Result(version),
            Loan { to: Some(version.record.owner), spans, table: None, expires_at: None },
        );
    }

    fn lend(&mut self, subject: Subject, loan: Loan) {
        self.hold(&loan.spans);
        self.end_loan(subject);
        self.loans.0.insert(subject, loan);
    }

    pub(super) fn end_argument_loan(&mut self, version: Version) {
        self.end_loan(Subject::Arguments(version));
    }

    pub(super) fn end_result_loan(&mut self, version: Version) {
        self.end_loan(Subject::Result(version));
    }

    fn end_loan(&mut self, subject: Subject) {
        if let Some(loan) = self.loans.0.remove(&subject) {
            self.release_all(&loan.spans);
            loan.table.into_iter().for_each(|table| self.stop_using_table(table));
        }
    }

    pub(super) fn tend_loans(&mut self) {
        let mut expired = Vec::new();
        for (subject, loan) in &mut self.loans.0 {
            let unanswerable = loan.to.is_none_or(|to| self.post.is_dead(to.into()));
            if unanswerable && *loan.expires_at.get_or_insert(self.now + HOLD_GRACE) <= self.now {
                expired.push(*subject);
            }
        }
        expired.into_iter().for_each(|subject| self.end_loan(subject));
    }
}
