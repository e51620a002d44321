//! Attempts on nodes or workers that have fallen silent: starting them elsewhere, writing them off, and refusing their results.

use crate::owner::Owner;
use crate::owner::tasks::task::Task;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{AttemptResult, Message, OutputBody, OwnerToNode, TaskOutput};
use crate::protocol::task::Kind;
use crate::protocol::timing::GIVE_UP_AFTER;

impl Owner {
    /// Backs up the attempts on suspect nodes, and writes off those on nodes that we have given up on.
    pub(crate) fn reconsider_attempts(&mut self) {
        if self.has_no_node() || !self.flights.busy_nodes().any(|node| self.needs_backups(node)) {
            return;
        }
        for node in self.flights.busy_nodes().filter(|&node| self.is_given_up(node)).collect::<Vec<_>>() {
            self.mark_unacknowledged_attempts(node);
        }
        let mut unwell: Vec<_> = self.flights.iter().filter(|(_, flight)| self.needs_backups(flight.node)).collect();
        // Each goes to the front of its queue, so the latest go first.
        unwell.sort_unstable_by_key(|(serial, _)| std::cmp::Reverse(*serial));
        for (serial, flight) in unwell {
            let attempt_id = flight.attempt_id(self.own_record(serial));
            let Some(task) = self.task(attempt_id.record).filter(|_| self.flights.is_out(attempt_id)) else { continue };
            let is_free = flight.is_unacknowledged && (flight.backed_up || task.has_spent_a_retry());
            let was_drained = self.view.member_states.get(&flight.node).is_some_and(MemberState::has_begun_to_drain);
            let may_run_twice = task.template.retries > 0;
            // On a node that answers, a second attempt is worth making only if it can run elsewhere, and a third never.
            let may_speculate =
                self.shapes.has_other_seat(&task.template, flight.node) && self.flights.of(serial).len() < 2;
            match (self.health(flight.node), task.template.kind) {
                (Health::Healthy, _) if !may_speculate => {}
                // Calls are written off together, by their caller.
                (_, Kind::Method) => {}
                // It may not run again, and unlike a task it can wait: its callers are told that it is unavailable.
                (Health::GivenUp, Kind::Actor) if task.retries_left == 0 => {}
                // Or one fault could spend every retry: a cut of the owner itself, or the loss of a machine with several
                // nodes. A task that hangs or kills its node still pays, since that node has acknowledged it.
                (Health::GivenUp | Health::Dead, Kind::Function) if is_free && !task.cancelled => {
                    self.abandon(attempt_id);
                    self.try_again(attempt_id.record);
                }
                // An operator's drain is no fault of the task's, so a task that may run twice at all spends no retry.
                (Health::GivenUp | Health::Dead, Kind::Function) if was_drained && may_run_twice && !task.cancelled => {
                    self.abandon(attempt_id);
                    self.try_again(attempt_id.record);
                }
                (Health::GivenUp | Health::Dead, _) => {
                    self.abandon(attempt_id);
                    self.retry_or_fail(attempt_id.record, Failure::NodeDied(flight.node), true);
                }
                (_, Kind::Function) if task.retries_left > 0 && !task.cancelled && !flight.backed_up => {
                    self.back_up(attempt_id);
                }
                _ => {}
            }
        }
    }

    /// Call this for a node that is given up on, and for one that has died before its channel is dropped.
    pub(crate) fn mark_unacknowledged_attempts(&mut self, node: NodeId) {
        self.send_runs();
        for message in self.transport.undelivered_to(node.into()) {
            let Message::OwnerToNode(OwnerToNode::RunTasks { specs, .. }) = message else { continue };
            for order in specs {
                let attempt_id = AttemptId { record: self.own_record(order.serial), attempt: order.attempt };
                self.flights.get_mut(attempt_id).into_iter().for_each(|flight| flight.is_unacknowledged = true);
            }
        }
    }

    /// Backs up an attempt whose worker is suspect, and writes it off once its node has given up on that worker.
    pub(crate) fn on_worker_frozen(&mut self, attempt_id: AttemptId, is_given_up: bool) {
        let (Some(flight), Some(task)) = (self.flights.get(attempt_id), self.task(attempt_id.record)) else { return };
        let needs_backup = task.retries_left > 0 && !task.cancelled && !flight.backed_up;
        // The attempt no longer holds a slot, so its node has room for another.
        self.on_blocked(attempt_id);
        if is_given_up {
            let reason = format!("it stopped answering for {GIVE_UP_AFTER:?}. Something may have paused or traced it");
            self.abandon(attempt_id);
            self.retry_or_fail(attempt_id.record, Failure::WorkerCrashed { reason }, true);
        } else if needs_backup {
            self.back_up(attempt_id);
        }
    }

    /// A degraded node may answer this process well, and yet be very slow, or unable to fetch inputs or copy results.
    fn needs_backups(&self, node: NodeId) -> bool {
        let has_alternative = || self.view.member_states.keys().any(|&other| self.is_usable(other));
        self.health(node) != Health::Healthy
            || (self.view.status(node) == Some(MemberStatus::Degraded) && has_alternative())
    }

    fn back_up(&mut self, attempt_id: AttemptId) {
        self.flights.get_mut(attempt_id).expect("it is out").backed_up = true;
        self.flights.backups += 1;
        self.try_again(attempt_id.record);
    }

    /// A node that is cut off one way can still report a result, of which it has the only copy. A backup is better.
    pub(super) fn is_stranded(&self, attempt_id: AttemptId, result: &AttemptResult) -> bool {
        let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. }) = result else {
            return false;
        };
        let out_of_reach = |stripe| locations.holders(stripe).iter().all(|&node| self.health(node) != Health::Healthy);
        self.flights.get(attempt_id).is_some_and(|flight| flight.backed_up)
            && (0..locations.stripes()).any(out_of_reach)
    }

    /// With no backup, such a result is a failed attempt: its node found nobody to take a copy, and is silent itself.
    /// It is accepted if it cannot be made again, since that node makes a second copy as soon as it can reach another.
    pub(super) fn refuse_if_unsaved(&mut self, attempt_id: AttemptId, result: AttemptResult) -> AttemptResult {
        let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), .. }) = &result else {
            return result;
        };
        let (node, alone) =
            (locations.home, locations.moved.iter().any(|(_, holders)| holders[..] == [locations.home]));
        let may_run_again = |task: &Task| task.template.kind == Kind::Function && task.retries_left > 0;
        let is_unsaved = alone && self.health(node) != Health::Healthy && self.flights.is_out(attempt_id);
        if !is_unsaved || !self.task(attempt_id.record.task()).is_some_and(may_run_again) {
            return result;
        }
        self.discard(attempt_id, result);
        AttemptResult::Failed { failure: Failure::NodeDied(node), retryable: true }
    }
}
