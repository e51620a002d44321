//! The sender's side of lifetimes: refs that were handed to another process stay pinned here until it has registered
//! them, or has been dead for the grace period or silent for an hour.

use std::mem;

use crate::Map;
use crate::owner::Owner;
use crate::protocol::ids::{AttemptId, Endpoint, InputListId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToOwner;
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(crate) struct Loans(Map<Subject, Loan>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Arguments(AttemptId),
    Result(AttemptId),
}

#[derive(Debug)]
struct Loan {
    /// A worker, or the node that an abandoned attempt was sent to, if we never learned who ran it.
    to: Endpoint,
    spans: Vec<Span>,
    input_list: Option<InputListId>,
    in_grace_since: Option<Time>,
}

impl Loans {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn in_grace_since(&self) -> impl Iterator<Item = Time> {
        self.0.values().filter_map(|loan| loan.in_grace_since)
    }

    pub fn borrowers(&self) -> impl Iterator<Item = Endpoint> {
        self.0.values().map(|loan| loan.to)
    }
}

impl Owner {
    /// Keeps what an attempt was given beyond its end, if it could have taken refs from it.
    pub(crate) fn lend_arguments(&mut self, attempt_id: AttemptId, to: Endpoint) {
        let Some(needs) = self.task(attempt_id.record).and_then(|task| task.needs.as_ref()) else { return };
        let may_hold_refs = |id| !self.owns(id) || self.records[&id].has_refs_inside();
        let input_list = needs
            .input_list()
            .filter(|&input_list| self.input_lists.records(input_list).iter().copied().any(may_hold_refs));
        let spans = needs.nested.clone();
        if input_list.is_none() && spans.is_empty() {
            return;
        }
        input_list.into_iter().for_each(|input_list| self.use_input_list(input_list));
        self.lend(Subject::Arguments(attempt_id), Loan { to, spans, input_list, in_grace_since: None });
        if let Endpoint::Owner(worker) = to {
            self.tell_owner(worker, OwnerToOwner::FlushBorrows(attempt_id));
        }
    }

    pub(crate) fn lend_result(&mut self, attempt_id: AttemptId, spans: Vec<Span>) {
        self.lend(
            Subject::Result(attempt_id),
            Loan { to: attempt_id.record.owner.into(), spans, input_list: None, in_grace_since: None },
        );
    }

    fn lend(&mut self, subject: Subject, loan: Loan) {
        self.keep_alive(&loan.spans);
        self.end_loan(subject);
        self.loans.0.insert(subject, loan);
    }

    pub(crate) fn end_argument_loan(&mut self, attempt_id: AttemptId) {
        self.end_loan(Subject::Arguments(attempt_id));
    }

    pub(crate) fn end_result_loan(&mut self, attempt_id: AttemptId) {
        self.end_loan(Subject::Result(attempt_id));
    }

    fn end_loan(&mut self, subject: Subject) {
        if let Some(loan) = self.loans.0.remove(&subject) {
            self.let_go(&loan.spans);
            loan.input_list.into_iter().for_each(|input_list| self.stop_using_input_list(input_list));
        }
    }

    pub(crate) fn tend_loans(&mut self) {
        let (mut loans, mut expired) = (mem::take(&mut self.loans.0), Vec::new());
        for (subject, loan) in &mut loans {
            // A worker on a silent node cannot register anything, and may yet come back.
            let in_grace =
                matches!((loan.to, self.health(loan.to)), (_, Health::Dead) | (Endpoint::Node(_), Health::Healthy));
            loan.in_grace_since = in_grace.then(|| loan.in_grace_since.unwrap_or(self.now));
            let is_over = loan.in_grace_since.is_some_and(|since| self.grace.is_over(self.now, since));
            expired.extend((is_over || self.is_long_silent(loan.to)).then_some(*subject));
        }
        self.loans.0 = loans;
        expired.into_iter().for_each(|subject| self.end_loan(subject));
    }
}
