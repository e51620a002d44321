//! Keeps a retried task or a restarted actor from failing for a name that its own earlier process still has.
//!
//! A halted process stays to hand over, and for the tasks that it submitted. Its groups and actors keep their names meanwhile. The new
//! attempt does not wait for such a name, since it may mean to catch the error and use the holder. But if it fails for that, it
//! runs once more when the earlier process has gone, or has been waited for in vain.

use super::Tasks;
use super::state::table::TaskState;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::AttemptResult;
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::LONGEST_WAIT_FOR_PREDECESSOR;

#[derive(Debug, Default)]
pub(super) struct Predecessors {
    /// The process in which each task or actor was last stopped, until an attempt has waited for it.
    latest: Map<RecordId, OwnerId>,
    /// Each task's attempt that was last given up on, until its node says which process had it.
    unreported: Map<RecordId, (Attempt, NodeId)>,
    /// Until when each parked task waits, and for which processes.
    awaited: Map<RecordId, (Time, Vec<OwnerId>)>,
}

impl Predecessors {
    pub fn forget(&mut self, id: RecordId) {
        if !self.latest.is_empty() || !self.unreported.is_empty() || !self.awaited.is_empty() {
            self.unreported.remove(&id);
            self.latest.remove(&id);
            self.awaited.remove(&id);
        }
    }
}

impl Tasks {
    pub fn note_predecessor(&mut self, id: RecordId, process: OwnerId) {
        self.predecessors.latest.insert(id, process);
    }

    /// Call this before a silent attempt is abandoned. One that its node has not acknowledged may never be reported on.
    pub(super) fn expect_predecessor(&mut self, attempt_id: AttemptId) {
        let is_function = self.table[attempt_id.record].template.kind == Kind::Function;
        if let Some(attempt) = self.in_flight.get(attempt_id).filter(|it| is_function && !it.is_unacknowledged) {
            self.predecessors.unreported.insert(attempt_id.record, (attempt.attempt, attempt.node));
        }
    }

    /// Notes the worker of an attempt that has ended, if that worker was stopped with it.
    pub(super) fn note_if_stopped(&mut self, attempt_id: AttemptId, result: &AttemptResult, worker: Option<OwnerId>) {
        let (id, Predecessors { latest, unreported, awaited }) = (attempt_id.record, &mut self.predecessors);
        let was_given_up = unreported.get(&id).is_some_and(|&(attempt, _)| attempt == attempt_id.attempt);
        if was_given_up {
            unreported.remove(&id);
        }
        let was_stopped = match result {
            AttemptResult::Failed {
                failure: Failure::Cancelled { .. } | Failure::CancelledWhileRunning { .. },
                ..
            } => was_given_up,
            AttemptResult::Failed { failure: Failure::NodeDied(_) | Failure::WorkerCrashed { .. }, .. }
            | AttemptResult::NotStarted => true,
            _ => false,
        };
        let may_run_again =
            || self.table.get(id).is_some_and(|it| it.is_unfinished() && it.template.kind != Kind::Method);
        if let Some(worker) = worker.filter(|_| was_stopped && may_run_again()) {
            match awaited.get_mut(&id) {
                Some((_, processes)) => processes.push(worker),
                None => _ = latest.insert(id, worker),
            }
        }
    }

    /// Whether the task's only attempt is to be repeated if it has found a name taken.
    pub(super) fn may_await_predecessor(&self, id: RecordId) -> bool {
        (self.predecessors.latest.contains_key(&id) || self.predecessors.unreported.contains_key(&id))
            && self.in_flight.of(id.serial).len() == 1
            && self.table.get(id).is_some_and(|task| {
                task.state() == TaskState::Placed && !task.is_cancelled && task.template.retries > 0
            })
    }

    /// An attempt has found a name taken in `worker`. A constructor's worker exits too, and may itself have other names.
    pub(super) fn await_predecessor(&mut self, ctx: &mut Context, id: RecordId, worker: Option<OwnerId>) {
        let template = &self.table[id].template;
        let processes = [self.predecessors.latest.remove(&id), worker.filter(|_| template.kind == Kind::Actor)];
        self.predecessors
            .awaited
            .insert(id, (ctx.now() + LONGEST_WAIT_FOR_PREDECESSOR, processes.into_iter().flatten().collect()));
        ctx.warn(format!(
            "{} ({id}) found a name taken when it was started again. It runs once more when its earlier process has exited, \
             which waits for the tasks and calls that it submitted, or after {} s. To avoid that wait, make the name unique.",
            template.name, LONGEST_WAIT_FOR_PREDECESSOR.as_secs()
        ));
    }

    /// Whether a parked task must stay parked.
    pub(super) fn waits_for_predecessor(&mut self, ctx: &Context, id: RecordId) -> bool {
        let Some((until, processes)) = self.predecessors.awaited.get(&id) else { return false };
        let is_there = processes.iter().any(|&it| ctx.health(it) < Health::GivenUp)
            || self.predecessors.unreported.get(&id).is_some_and(|&(_, node)| ctx.health(node) < Health::GivenUp);
        let waits = is_there && ctx.now() < *until;
        if !waits {
            self.predecessors.unreported.remove(&id);
            self.predecessors.awaited.remove(&id);
        }
        waits
    }

    /// The processes whose deaths this process must hear of.
    pub fn awaited_predecessors(&self) -> impl Iterator<Item = OwnerId> {
        self.predecessors.awaited.values().flat_map(|(_, processes)| processes).copied()
    }
}
