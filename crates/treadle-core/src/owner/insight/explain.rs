//! Why a future is pending, and what has run. Nothing is kept here for either: whoever knows is asked.
//!
//! These questions have no deadline of their own, since silence is itself an answer. The asker forgets the ticket.

use crate::ids::{Attempt, NodeId, RecordId, Version};
use crate::message::{Cause, Finding, Lead, OwnerToNode, OwnerToOwner};
use crate::owner::objects::record::{Record, Watcher};
use crate::owner::tasks::task::Stage;
use crate::owner::waiting::tickets::Question;
use crate::owner::{Answer, Owner, Status, Step, Target};
use crate::task::Strategy;

/// How many records a worker looks through for the one that its task is blocked on.
const SEARCH_LIMIT: usize = 100_000;

impl Owner {
    /// `Answer::Finding`: one link of the chain, and whom to ask for the next.
    pub fn explain(&mut self, lead: Lead) -> Step {
        if lead.witness() == self.id.into() {
            return Step::Done(Answer::Finding(self.finding(lead)));
        }
        let ticket = self.tickets.issue(Question::Inquiry);
        match lead {
            Lead::Node(node, version) => self.tell_node(node, OwnerToNode::Explain(ticket, version)),
            Lead::Owner(RecordId { owner, .. }) | Lead::Worker(owner, _) => {
                self.tell_owner(owner, OwnerToOwner::Explain(ticket, lead));
            }
        }
        Step::Pending(ticket)
    }

    /// `Answer::History`: the last of this job's first `before` attempts to end on `node`.
    pub fn history(&mut self, node: NodeId, before: u64) -> Step {
        let job = self.own_job().id;
        let ticket = self.tickets.issue(Question::Inquiry);
        self.tell_node(node, OwnerToNode::AskHistory { ticket, job, before });
        Step::Pending(ticket)
    }

    pub(crate) fn finding(&self, lead: Lead) -> Finding {
        match lead {
            Lead::Owner(record) => {
                Finding { name: self.task(record.task()).map(|it| it.template.name.clone()), ..self.as_owner(record) }
            }
            Lead::Node(_, version) | Lead::Worker(_, version) => self.as_worker(version),
        }
    }

    fn as_owner(&self, record: RecordId) -> Finding {
        let id = record.task();
        // What is being made again, or restarted, is ready and yet holds others up.
        let Some(task) = self.task(id).filter(|task| !matches!(task.stage, Stage::Lineage | Stage::Living)) else {
            return Finding::of(if self.status(record) == Status::Pending { Cause::InTransit } else { Cause::Ready });
        };
        if let Some(flight) = self.flights.of(id.serial).last() {
            let lead = Lead::Node(flight.node, flight.version(id));
            return Finding::of(Cause::HandedOn).see(Some(lead));
        }
        let loose = task.loose.iter().map(|input| input.record).find(|&input| self.status(input) == Status::Pending);
        if let Some(input) = loose.or_else(|| self.tables.first_unreadable(task.table()?)) {
            return Finding::of(Cause::Input).see(Some(Lead::Owner(input)));
        }
        if let Target::Actor(actor) = task.target {
            let is_unfinished = |call: &RecordId| self.task(*call).is_some_and(|task| task.is_active());
            let first = self.callers.calls_to_living(actor).map(|serial| self.own_record(serial)).find(is_unfinished);
            return match first {
                None => Finding::of(Cause::Actor).see(Some(Lead::Owner(actor))),
                Some(first) if first == id => Finding::of(Cause::InTransit),
                Some(first) => Finding::of(Cause::EarlierCall).see(Some(Lead::Owner(first))),
            };
        }
        if let Strategy::OnNode { node, soft: false } = task.template.strategy
            && self.is_given_up(node)
        {
            let lead = Lead::Node(node, Version { record: id, attempt: Attempt(task.attempts) });
            return Finding::of(Cause::HandedOn).see(Some(lead));
        }
        let demand = task.template.demand.clone();
        match self.shapes.of(&task.template).filter(|shape| !shape.is_feasible()) {
            Some(shape) => Finding::of(Cause::Infeasible(demand)).lasting(shape.stuck_since.map(|at| self.now - at)),
            None => Finding::of(Cause::Busy(demand)),
        }
    }

    fn as_worker(&self, version: Version) -> Finding {
        let Some(started_at) = self.work.started_at(version.record) else {
            let ahead = self.work.longest_running().filter(|_| self.work.is_queued(version));
            return Finding::of(ahead.map_or(Cause::InTransit, |_| Cause::EarlierCall)).see(ahead.map(Lead::Owner));
        };
        // With several tasks running, there is no telling which of them is the one that waits.
        let awaited = self.work.runs_one_task().then(|| self.first_awaited()).flatten();
        Finding::of(Cause::Running).lasting(Some(self.clock.real() - started_at)).see(awaited.map(Lead::Owner))
    }

    fn first_awaited(&self) -> Option<RecordId> {
        let blocks = |watcher: &Watcher| matches!(watcher, Watcher::Ticket(ticket, _) if self.tickets.is_open(*ticket));
        let is_awaited = |record: &Record| record.is_pending() && record.watchers.iter().any(blocks);
        self.records.iter().take(SEARCH_LIMIT).find(|(_, record)| is_awaited(record)).map(|(id, _)| *id)
    }
}
