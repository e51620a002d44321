//! Checks every error that a program is given. The program must have caused the error, or it must be an
//! [`AllowedError`].

use std::sync::Arc;

use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::Strategy;
use treadle_core::protocol::wire;

use super::allowed_errors::AllowedError;
use super::diagnosis::POSSIBLY_DANGLING;
use super::losses::Reader;
use super::reachability::{HEALING_TIME, Period};
use super::tasks::Task;
use super::{End, Oracle};

/// An error that a program has been given. The oracle judges it after the world has inspected the stores and owners.
#[derive(Debug)]
pub(super) struct ErrorSeen {
    pub reader: OwnerId,
    pub object: ObjectId,
    pub failure: Arc<Failure>,
}

#[derive(Clone, Copy, Debug)]
enum Justification {
    /// The program raised, cancelled, set a timeout, killed an actor or pinned a task to a node that is gone.
    ProgramAskedForIt,
    Allowed(AllowedError),
}

use Justification::{Allowed, ProgramAskedForIt};

impl Oracle {
    pub fn has_errors_to_judge(&self) -> bool {
        !self.errors_to_judge.is_empty() || !self.repeats_to_judge.is_empty()
    }

    pub fn judge_errors(&mut self) {
        for (id, had_started) in std::mem::take(&mut self.repeats_to_judge) {
            self.check_may_be_repeated(id, &had_started);
        }
        for error in std::mem::take(&mut self.errors_to_judge) {
            match self.justify(&error) {
                Some(ProgramAskedForIt) => {}
                Some(Allowed(allowed_error)) => {
                    self.stats.allowed_errors.count(allowed_error);
                    self.to_read_again.extend((!allowed_error.is_final()).then_some(error.object));
                }
                None => panic!("{}", self.diagnose(&error)),
            }
        }
    }

    /// Checks that an owner was allowed to free an object to which `borrower` still had a ref.
    pub fn check_may_have_been_freed(&self, borrower: OwnerId, object: ObjectId) {
        let which = if self.possibly_dangling.contains(&object.record) { POSSIBLY_DANGLING } else { "a ref" };
        assert!(
            self.justify_freeing(borrower, object).is_some() || self.is_streamed_by_a_lost_attempt(borrower, object),
            "freed early, {which}: {object:?}, held by {borrower:?}"
        );
    }

    /// A worker borrows a batch of streamed inputs that has missed. No program sees those refs, and they are needed only
    /// until some attempt has returned.
    fn is_streamed_by_a_lost_attempt(&self, borrower: OwnerId, object: ObjectId) -> bool {
        self.tasks.values().any(|task| {
            task.template.streams_inputs_from.is_some()
                && task.inputs.contains(&object)
                && task.runs.iter().any(|run| run.worker == borrower && run.until.is_none_or(|at| at == self.now))
                && task.runs.iter().any(|run| run.worker != borrower && run.has_returned && run.interruption.is_none())
        })
    }

    /// Returns why an object may have been freed while `borrower` had a ref to it, or `None` if nothing allows that.
    fn justify_freeing(&self, borrower: OwnerId, object: ObjectId) -> Option<Justification> {
        if self.job_has_ended(borrower) {
            Some(Allowed(AllowedError::JobEnded))
        } else if self.actors.get(&object.record).is_some_and(|actor| actor.named_handle_dropped) {
            Some(ProgramAskedForIt)
        } else {
            self.borrower_was_silent_for_an_hour(borrower, object)
                .then_some(Allowed(AllowedError::BorrowerSilentForAnHour))
        }
    }

    /// Returns why the program may be given this error, or `None` if the error breaks a promise.
    fn justify(&self, &ErrorSeen { reader, object, ref failure }: &ErrorSeen) -> Option<Justification> {
        if self.job_has_ended(reader) {
            return Some(Allowed(AllowedError::JobEnded));
        }
        // A task passes on the failure of its input, so the cause may lie with any task that the object depends on.
        let ancestry = if failure.is_transient() { self.waited_for_by(object) } else { self.ancestry(object) };
        let ids = || ancestry.iter().map(|object| object.record.task());
        let mut tasks = ids().filter_map(|id| Some((id, self.tasks.get(&id)?)));
        let depends_on = |record: RecordId| ids().any(|id| id == record.task());
        match **failure {
            Failure::Raised(ref error) => {
                let raiser: RecordId = wire::from_bytes(error).expect("an exception arrives as it was raised");
                let (id, task) = tasks.find(|&(id, _)| id == raiser)?;
                if task.raises == 0 {
                    // The task only let a transient error escape. That error may be its outcome only if the task cannot
                    // be retried.
                    let is_last = !self.has_retry_left(id) || self.cancels_of(id).next().is_some();
                    return (is_last && !task.interrupted_by.is_empty()).then_some(Allowed(AllowedError::NoRetryLeft));
                }
                let is_due_a_retry =
                    task.is_flaky && self.cancels_of(id).next().is_none() && !self.used_every_retry(id);
                (!is_due_a_retry).then_some(ProgramAskedForIt)
            }
            Failure::Cancelled { .. } | Failure::CancelledWhileRunning { .. } => {
                tasks.any(|(id, _)| self.cancels_of(id).next().is_some()).then_some(ProgramAskedForIt)
            }
            Failure::TimedOut(limit) => {
                tasks.any(|(_, task)| task.template.timeout == Some(limit)).then_some(ProgramAskedForIt)
            }
            Failure::EndOfStream => {
                let task = &self.tasks[&object.record.task()];
                let is_past_end = |&(stamp, items): &(u64, u32)| {
                    object.record.item > items && task.stamp_read.is_none_or(|read| read == stamp)
                };
                task.ends_of_stream.iter().any(is_past_end).then_some(ProgramAskedForIt)
            }
            // The first run must have been ended by a fault or by its own code. An item that found no room has no digest.
            Failure::ResumeDiverged { .. } => None,
            Failure::StreamDiverged => {
                let may_diverge = |(id, task): (RecordId, &Task)| {
                    let is_cut_short = match task.actor {
                        Some(_) => self.attempts_spent(id) > 0,
                        None => self.has_lost_a_run_for_good(id),
                    };
                    (task.has_runs_that_differ() || self.found_no_room(id.object(0)))
                        && (is_cut_short || !task.interrupted_by.is_empty() || self.met_a_drain(id))
                };
                tasks.any(may_diverge).then_some(Allowed(AllowedError::NoRetryLeft))
            }
            Failure::Unschedulable { .. } => tasks
                .any(|(_, task)| self.lost_its_node(task) || self.lost_its_group(task))
                .then_some(ProgramAskedForIt),
            Failure::WorkerCrashed { .. } | Failure::NodeDied(_) => {
                tasks.any(|(id, _)| self.died_with_no_retry_left(id)).then_some(Allowed(AllowedError::NoRetryLeft))
            }
            // The simulator takes no samples of memory, so no worker can run out of it.
            Failure::OutOfMemory { .. } | Failure::TooManyObjects { .. } => None,
            Failure::RoomRefused { .. } => {
                tasks.any(|(id, _)| self.may_be_refused_room(id)).then_some(Allowed(AllowedError::RoomRefused))
            }
            Failure::NoRoom { .. } => {
                ancestry.iter().any(|&it| self.found_no_room(it)).then_some(Allowed(AllowedError::NoRoom))
            }
            Failure::ActorDied { actor, .. } => self.justify_actor_death(actor).filter(|_| depends_on(actor)),
            Failure::ActorUnavailable { actor, .. } => {
                let was_hit = tasks.any(|(id, task)| task.actor == Some(actor) && self.call_met_a_fault(id, actor));
                let in_flight = was_hit.then_some(Allowed(AllowedError::ActorCallInFlight));
                in_flight.or_else(|| self.justify_actor_death(actor)).filter(|_| depends_on(actor))
            }
            Failure::Lost { object: named, cause: Loss::OwnerSilent } if !depends_on(named.record) => tasks
                .any(|(id, _)| self.awaited_silent_group(id, named.record))
                .then_some(Allowed(AllowedError::OwnerOutOfReach)),
            Failure::Lost { object: named, .. } if !depends_on(named.record) => None,
            Failure::Lost { object: named, cause } => {
                // An object that was rightly freed may be reported as having no replica, or as having an owner that has
                // retired.
                let was_retired =
                    self.lives[&named.record.owner.into()].ended.is_some_and(|(_, end)| end == End::Requested);
                let freed = || {
                    (matches!(cause, Loss::Freed | Loss::NoCopy) || was_retired)
                        .then(|| self.justify_freeing(reader, named))?
                };
                // An error that claims to be final is accepted only for a reason that is final.
                self.justify_loss(Reader::Process(reader), object, Period::leading_to(self.now))
                    .filter(|allowed_error| allowed_error.is_final() || !cause.is_final())
                    .map(Allowed)
                    .or_else(freed)
            }
        }
    }

    fn found_no_room(&self, object: ObjectId) -> bool {
        if let Some(put) = self.puts.get(&object) {
            let until = self.failed_at(object.record).unwrap_or(self.now);
            // A worker may be younger than the period, but its node is not.
            let owner = object.record.owner;
            return self.had_too_little_room(
                if owner.is_driver() { owner.into() } else { owner.home.into() },
                Period { from: put.at.earlier_by(HEALING_TIME), until },
            );
        }
        let id = object.record.task();
        let attempts = self.tasks.get(&id).into_iter().flat_map(|task| &task.attempts);
        attempts.into_iter().any(|attempt| self.had_too_little_room(attempt.node.into(), self.life_of(id)))
    }

    /// Whether the task is pinned to a node that has ended or is draining. A silent node may return, so it does not
    /// count.
    pub(super) fn lost_its_node(&self, task: &Task) -> bool {
        let Strategy::OnNode { node, soft: false } = task.template.strategy else { return false };
        let life = &self.lives[&node.into()];
        life.ended.is_some() || life.draining_since.is_some()
    }

    fn justify_actor_death(&self, id: RecordId) -> Option<Justification> {
        let constructor = self.tasks.get(&id);
        let has_failed_input = |task: &Task| {
            let is_outcome =
                |input: &ObjectId| !self.was_saved(input.record, self.now) && !self.could_be_a_loss(*input);
            task.inputs.iter().any(is_outcome)
        };
        if self.actors.get(&id).is_some_and(|actor| actor.ended_by_program || actor.named_handle_dropped)
            || constructor.is_some_and(|task| {
                task.raises > 0
                    || has_failed_input(task)
                    || task.template.retries == 0 && !task.interrupted_by.is_empty()
            })
        {
            return Some(ProgramAskedForIt);
        }
        // An actor ends with the actor that created it.
        let has_ended_with_its_creator = self.hosts_an_actor(id.owner) && !self.is_alive(id.owner.into());
        if has_ended_with_its_creator || self.owner_died_without_heir(id.object(0)) || self.actor_died_for_good(id) {
            return Some(Allowed(AllowedError::ActorStateHasNoCopy));
        }
        let by_input = self.justify_lost_input(id).filter(|allowed_error| allowed_error.is_final()).map(Allowed);
        by_input.or_else(|| self.justify_freeing(id.owner, id.object(0)))
    }

    fn could_be_a_loss(&self, object: ObjectId) -> bool {
        self.records.get(&object.record).is_some_and(|history| history.failure_is_a_loss)
    }
}
