//! Why a future is pending, and what has run. Nothing is kept here for either: whoever knows is asked.
//!
//! These questions have no deadline of their own, since silence is itself an answer. The asker forgets the ticket.

use crate::owner::objects::record::{Record, Watcher};
use crate::owner::tasks::task::Stage;
use crate::owner::waiting::operations::Question;
use crate::owner::{Answer, Owner, Status, Step, Target};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::message::{ExplainTarget, Explanation, OwnerToNode, OwnerToOwner, PendingReason};
use crate::protocol::task::Strategy;

/// How many records a worker looks through for the one that its task is blocked on.
const SEARCH_LIMIT: usize = 100_000;

impl Owner {
    /// `Answer::Finding`: one link of the chain, and whom to ask for the next.
    pub fn explain(&mut self, target: ExplainTarget) -> Step {
        if target.endpoint() == self.id.into() {
            return Step::Done(Answer::Finding(self.explanation(target)));
        }
        let operation = self.operations.issue(Question::Inquiry);
        match target {
            ExplainTarget::Node(node, attempt_id) => self.tell_node(node, OwnerToNode::Explain(operation, attempt_id)),
            ExplainTarget::Owner(RecordId { owner, .. }) | ExplainTarget::Worker(owner, _) => {
                self.tell_owner(owner, OwnerToOwner::Explain(operation, target));
            }
        }
        Step::Pending(operation)
    }

    /// `Answer::History`: the last of this job's first `before` attempts to end on `node`.
    pub fn history(&mut self, node: NodeId, before: u64) -> Step {
        let job = self.own_job().id;
        let operation = self.operations.issue(Question::Inquiry);
        self.tell_node(node, OwnerToNode::AskHistory { operation, job, before });
        Step::Pending(operation)
    }

    pub(crate) fn explanation(&self, target: ExplainTarget) -> Explanation {
        match target {
            ExplainTarget::Owner(record) => Explanation {
                name: self.task(record.task()).map(|it| it.template.name.clone()),
                ..self.as_owner(record)
            },
            ExplainTarget::Node(_, attempt_id) | ExplainTarget::Worker(_, attempt_id) => self.as_worker(attempt_id),
        }
    }

    fn as_owner(&self, record: RecordId) -> Explanation {
        let id = record.task();
        // What is being made again, or restarted, is ready and yet holds others up.
        let Some(task) = self.task(id).filter(|task| !matches!(task.stage, Stage::Lineage | Stage::Living)) else {
            return Explanation::of(if self.status(record) == Status::Pending {
                PendingReason::InTransit
            } else {
                PendingReason::Ready
            });
        };
        if let Some(flight) = self.flights.of(id.serial).last() {
            let target = ExplainTarget::Node(flight.node, flight.attempt_id(id));
            return Explanation::of(PendingReason::SentOnward).see(Some(target));
        }
        let loose = task.loose.iter().map(|input| input.record).find(|&input| self.status(input) == Status::Pending);
        if let Some(input) = loose.or_else(|| self.input_lists.first_unreadable(task.input_list()?)) {
            return Explanation::of(PendingReason::WaitingForInput).see(Some(ExplainTarget::Owner(input)));
        }
        if let Target::Actor(actor) = task.target {
            let is_unfinished = |call: &RecordId| self.task(*call).is_some_and(|task| task.is_active());
            let first = self.callers.calls_to_living(actor).map(|serial| self.own_record(serial)).find(is_unfinished);
            return match first {
                None => Explanation::of(PendingReason::WaitingForActor).see(Some(ExplainTarget::Owner(actor))),
                Some(first) if first == id => Explanation::of(PendingReason::InTransit),
                Some(first) => {
                    Explanation::of(PendingReason::WaitingForEarlierCall).see(Some(ExplainTarget::Owner(first)))
                }
            };
        }
        if let Strategy::OnNode { node, soft: false } = task.template.strategy
            && self.is_given_up(node)
        {
            let target = ExplainTarget::Node(node, AttemptId { record: id, attempt: Attempt(task.attempts) });
            return Explanation::of(PendingReason::SentOnward).see(Some(target));
        }
        let demand = task.template.demand.clone();
        match self.shapes.of(&task.template).filter(|shape| !shape.is_feasible()) {
            Some(shape) => {
                Explanation::of(PendingReason::Infeasible(demand)).lasting(shape.stuck_since.map(|at| self.now - at))
            }
            None => Explanation::of(PendingReason::WaitingForResources(demand)),
        }
    }

    fn as_worker(&self, attempt_id: AttemptId) -> Explanation {
        let Some(started_at) = self.work.started_at(attempt_id.record) else {
            let ahead = self.work.longest_running().filter(|_| self.work.is_queued(attempt_id));
            return Explanation::of(ahead.map_or(PendingReason::InTransit, |_| PendingReason::WaitingForEarlierCall))
                .see(ahead.map(ExplainTarget::Owner));
        };
        // With several tasks running, there is no telling which of them is the one that waits.
        let awaited = self.work.runs_one_task().then(|| self.first_awaited()).flatten();
        Explanation::of(PendingReason::Running)
            .lasting(Some(self.clock.real() - started_at))
            .see(awaited.map(ExplainTarget::Owner))
    }

    fn first_awaited(&self) -> Option<RecordId> {
        let blocks = |watcher: &Watcher| matches!(watcher, Watcher::OperationId(operation, _) if self.operations.is_open(*operation));
        let is_awaited = |record: &Record| record.is_pending() && record.watchers.iter().any(blocks);
        self.records.iter().take(SEARCH_LIMIT).find(|(_, record)| is_awaited(record)).map(|(id, _)| *id)
    }
}
