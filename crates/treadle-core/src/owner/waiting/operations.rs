//! Questions that could not be answered on the spot. The core never calls back: it wakes a ticket, and its holder asks.

use std::collections::VecDeque;

use super::get::Get;
use crate::owner::faults::look_ahead::LongGet;
use crate::owner::{Answer, Effect, Owner};
use crate::protocol::ids::{Endpoint, NodeId, OperationId, RecordId};
use crate::protocol::message::RequestId;
use crate::protocol::report::NodeReport;
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Operations {
    pub open: Map<OperationId, Question>,
    /// The reads that our node has been asked for.
    pub reads: Map<RequestId, OperationId>,
    /// Those that wait for room in the backlog.
    pub blocked: Vec<OperationId>,
    /// Feeds are numbered apart, to fit in a watcher.
    pub feeds_opened: u32,
    issued: u64,
}

#[derive(Debug)]
pub(crate) enum Question {
    Wait {
        missing: usize,
    },
    Get(Box<Get>),
    LongGet(Box<LongGet>),
    Feed(VecDeque<u64>),
    Reread(RecordId),
    Room,
    Name {
        driver: Endpoint,
        claimant: Option<RecordId>,
    },
    Membership,
    Reports {
        awaited: Set<NodeId>,
        reports: Vec<NodeReport>,
    },
    /// For `explain` and `history`.
    Inquiry,
    /// A claim that succeeded, which is withdrawn if its answer is never taken.
    Granted(RecordId),
    Answered(Answer),
}

impl Question {
    fn reading_since(&self) -> Option<Time> {
        if let Self::Get(get) = self { get.reading_since() } else { None }
    }
}

impl Operations {
    pub fn issue(&mut self, question: Question) -> OperationId {
        self.issued += 1;
        // The numbers below these are feeds'.
        let operation = OperationId(u64::from(u32::MAX) + self.issued);
        self.open.insert(operation, question);
        operation
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_open(&self, operation: OperationId) -> bool {
        self.open.contains_key(&operation)
    }

    pub fn those(&self, kind: impl Fn(&Question) -> bool) -> Vec<OperationId> {
        self.open.iter().filter(|(_, question)| kind(question)).map(|(operation, _)| *operation).collect()
    }

    /// When the `get` that has been reading for longest began to.
    pub fn oldest_read(&self) -> Option<Time> {
        self.open.values().filter_map(Question::reading_since).min()
    }

    /// Whoever owes us an answer.
    pub fn awaited(&self) -> Vec<Endpoint> {
        let endpoints = |question: &Question| match question {
            Question::Name { driver, .. } => vec![*driver],
            Question::Reports { awaited, .. } => awaited.iter().map(|&node| node.into()).collect(),
            _ => Vec::new(),
        };
        self.open.values().flat_map(endpoints).collect()
    }
}

impl Owner {
    pub fn take_answer(&mut self, operation: OperationId) -> Option<Answer> {
        if !matches!(self.operations.open.get(&operation), Some(Question::Answered(_) | Question::Granted(_))) {
            return None;
        }
        match self.operations.open.remove(&operation) {
            Some(Question::Answered(answer)) => Some(answer),
            _ => Some(Answer::Name(None)),
        }
    }

    /// Ends a ticket of any kind. Harmless if it has ended.
    pub fn forget(&mut self, operation: OperationId) {
        match self.operations.open.remove(&operation) {
            Some(Question::Name { claimant: Some(actor), .. } | Question::Granted(actor)) => self.withdraw_claim(actor),
            Some(Question::LongGet(get)) => get.probe.into_iter().for_each(|probe| self.forget(probe)),
            Some(Question::Room) => self.operations.blocked.retain(|&blocked| blocked != operation),
            _ => {}
        }
    }

    pub(crate) fn answer(&mut self, operation: OperationId, answer: Answer) {
        if let Some(question) = self.operations.open.get_mut(&operation) {
            *question = Question::Answered(answer);
            self.effects.push(Effect::Wake(operation));
        }
    }

    /// For a ticket whose holder simply asks again.
    pub(crate) fn wake(&mut self, operation: OperationId) {
        if self.operations.open.remove(&operation).is_some() {
            self.effects.push(Effect::Wake(operation));
        }
    }

    /// Ends the questions that were put to someone who can no longer be counted on to answer.
    pub(crate) fn answer_for_the_silent(&mut self) {
        self.answer_reports_without_the_silent();
        self.fail_names_if_driver_is_lost();
        if self.has_no_node() {
            self.answer_membership_questions();
            self.fail_reads();
            self.keep_unstored_puts();
        }
    }
}
