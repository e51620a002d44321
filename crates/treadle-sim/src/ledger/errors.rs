//! Faults cost time, never a right answer: every error must be the program's own doing, or fall under an [`Exception`].

use std::sync::Arc;
use std::time::Duration;

use treadle_core::Set;
use treadle_core::failure::{Failure, Loss};
use treadle_core::ids::{NodeId, ObjectId, OwnerId, Party, RecordId};
use treadle_core::task::{Kind, Strategy};
use treadle_core::wire;

use super::exceptions::Exception;
use super::losses::Reader;
use super::reach::{HEALING_TIME, Outage, Period};
use super::tasks::{Dispatch, Task};
use super::{End, Ledger};

/// A silence of 10 s must cause no error. The time to heal is part of the silence.
const LEAST_TO_GIVE_UP: Duration = Duration::from_secs(10).saturating_sub(HEALING_TIME);

const REVIVED: &str = "a ref that came out of a rerun's arguments or a dead owner's value";

/// An error that a program has been given, which is judged once the world has looked at the stores and owners.
#[derive(Debug)]
pub(super) struct ErrorSeen {
    pub reader: OwnerId,
    pub object: ObjectId,
    pub failure: Arc<Failure>,
}

#[derive(Clone, Copy, Debug)]
enum Justification {
    /// The program raised, cancelled, set a timeout, killed an actor or tied a task to a node that is gone.
    ProgramAskedForIt,
    Allowed(Exception),
}

use Justification::{Allowed, ProgramAskedForIt};

impl Ledger {
    pub fn has_errors_to_judge(&self) -> bool {
        !self.errors_to_judge.is_empty()
    }

    pub fn judge_errors(&mut self) {
        for error in std::mem::take(&mut self.errors_to_judge) {
            match self.justify(&error) {
                Some(ProgramAskedForIt) => {}
                Some(Allowed(exception)) => {
                    self.tally.exceptions.count(exception);
                    self.to_read_again.extend((!exception.is_final()).then_some(error.object));
                }
                None => {
                    let ErrorSeen { reader, object, failure } = &error;
                    let (headline, truth) = (self.describe(&error), self.truth_about(*object));
                    let named = match **failure {
                        Failure::Lost { object, .. } => object,
                        Failure::ActorDied { actor, .. } => actor.object(0),
                        _ => self
                            .ancestry(*object)
                            .into_iter()
                            .filter(|it| self.failed_at(it.record).is_some())
                            .min_by_key(|it| self.tasks.get(&it.record).map(|task| task.rank))
                            .unwrap_or(*object),
                    };
                    let truth = if named == *object { truth } else { format!("{truth}\n{}", self.truth_about(named)) };
                    panic!("{headline}: {reader:?} read {object:?} as {failure:?} at {:?}\n{truth}", self.now);
                }
            }
        }
    }

    /// A headline under which a search can group the seeds that failed alike.
    fn describe(&self, ErrorSeen { reader, object, failure }: &ErrorSeen) -> String {
        let Failure::Lost { object: named, cause } = **failure else {
            let kind: String = format!("{failure:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            return format!("nothing excuses {kind}");
        };
        let kind: String = format!("{cause:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        let is_lost = |index| self.is_unreadable(*reader, named.record.object(index), self.now);
        let has_lost_sibling = |index| !is_lost(named.index) && is_lost(index);
        let pieces = self.tasks.get(&named.record).map_or(1, |task| task.template.returns.pieces());
        let circumstance = if self.heirs(named).next().is_some() && !self.is_alive(named.record.owner.into()) {
            "an object that a living caller had acknowledged"
        } else if cause == Loss::Freed && self.revived.contains(&named.record) {
            REVIVED
        } else if (0..pieces).any(has_lost_sibling) {
            "a piece whose sibling has no replica in reach"
        } else if !self.was_saved(object.record, self.now) {
            "a task that may be retried"
        } else if self.was_destroyed(*object) {
            "an object whose last replica was destroyed"
        } else {
            "a saved object"
        };
        format!("nothing excuses {kind} for {circumstance}")
    }

    /// An owner has freed an object to which `holder` still had a ref.
    pub fn check_may_have_been_freed(&self, holder: OwnerId, object: ObjectId) {
        let which = if self.revived.contains(&object.record) { REVIVED } else { "a ref" };
        assert!(self.may_have_been_freed(holder, object), "freed early, {which}: {object:?}, held by {holder:?}");
    }

    pub(super) fn may_have_been_freed(&self, holder: OwnerId, object: ObjectId) -> bool {
        self.justify_freeing(holder, object).is_some() || !self.strict && self.revived.contains(&object.record)
    }

    fn justify_freeing(&self, holder: OwnerId, object: ObjectId) -> Option<Justification> {
        if self.job_has_ended(holder) {
            Some(Allowed(Exception::JobEnded))
        } else if self.actors.get(&object.record).is_some_and(|actor| actor.abandoned) {
            Some(ProgramAskedForIt)
        } else {
            self.borrower_was_silent_for_an_hour(holder, object).then_some(Allowed(Exception::BorrowerSilentForAnHour))
        }
    }

    fn justify(&self, &ErrorSeen { reader, object, ref failure }: &ErrorSeen) -> Option<Justification> {
        if self.job_has_ended(reader) {
            return Some(Allowed(Exception::JobEnded));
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
                    // All that it raised was an error that is not final, which is not its outcome while it may be retried.
                    let is_last = !self.has_retry_left(id) || self.cancels_of(id).next().is_some();
                    return (is_last && !task.interrupted_by.is_empty()).then_some(Allowed(Exception::NoRetryLeft));
                }
                let is_due_a_retry =
                    task.is_flaky && self.cancels_of(id).next().is_none() && !self.used_every_retry(id);
                (!is_due_a_retry).then_some(ProgramAskedForIt)
            }
            Failure::Cancelled { .. } => {
                tasks.any(|(id, _)| self.cancels_of(id).next().is_some()).then_some(ProgramAskedForIt)
            }
            Failure::TimedOut(limit) => {
                tasks.any(|(_, task)| task.template.timeout == Some(limit)).then_some(ProgramAskedForIt)
            }
            Failure::EndOfStream => {
                let items = self.tasks[&object.record.task()].items;
                items.is_some_and(|items| object.record.item > items).then_some(ProgramAskedForIt)
            }
            Failure::Unschedulable { .. } => {
                tasks.any(|(_, task)| self.lost_its_node(task)).then_some(ProgramAskedForIt)
            }
            Failure::WorkerCrashed { .. } | Failure::NodeDied(_) => {
                tasks.any(|(id, _)| self.died_with_no_retry_left(id)).then_some(Allowed(Exception::NoRetryLeft))
            }
            Failure::NoRoom { .. } => {
                ancestry.iter().any(|&it| self.found_no_room(it)).then_some(Allowed(Exception::NoRoom))
            }
            Failure::ActorDied { actor, .. } => self.justify_actor_death(actor).filter(|_| depends_on(actor)),
            Failure::ActorUnavailable { actor, .. } => {
                let was_struck = tasks.any(|(id, task)| task.actor == Some(actor) && self.call_met_a_fault(id, actor));
                let in_flight = was_struck.then_some(Allowed(Exception::ActorCallInFlight));
                in_flight.or_else(|| self.justify_actor_death(actor)).filter(|_| depends_on(actor))
            }
            Failure::Lost { object: named, .. } if !depends_on(named.record) => None,
            Failure::Lost { object: named, cause } => {
                let freed = || (cause == Loss::Freed).then(|| self.justify_freeing(reader, named))?;
                self.excuse_loss(Reader::Process(reader), object, Period::leading_to(self.now))
                    .map(Allowed)
                    .or_else(freed)
            }
        }
    }

    /// From a task's submission until its owner recorded a failure, or else until now.
    pub(super) fn life_of(&self, id: RecordId) -> Period {
        let from = self.tasks[&id].submitted_at.earlier_by(HEALING_TIME);
        Period { from, until: self.failed_at(id).unwrap_or(self.now) }
    }

    pub(super) fn has_retry_left(&self, id: RecordId) -> bool {
        self.attempts_spent(id) < self.tasks[&id].template.retries
    }

    fn used_every_retry(&self, id: RecordId) -> bool {
        self.attempts_spent(id) > self.tasks[&id].template.retries
    }

    /// The most attempts that may count against a task's retries. Neither a drain nor an input out of reach is one.
    fn attempts_spent(&self, id: RecordId) -> u32 {
        let (task, until) = (&self.tasks[&id], self.life_of(id).until);
        let is_spent = |attempt: &&Dispatch| {
            let period = Period { from: attempt.sent_at.earlier_by(HEALING_TIME), until };
            let was_drained = task.template.kind != Kind::Function && !self.is_alive(attempt.node.into());
            was_drained
                || self.process_may_have_died(attempt.node, period)
                || self.may_have_been_given_up_on(id.owner, attempt.node, period)
                || self.had_too_little_room(attempt.node.into(), period)
                || task.actor.is_some_and(|actor| self.call_met_a_fault(id, actor))
        };
        task.raises + task.attempts.iter().filter(is_spent).count() as u32
    }

    fn died_with_no_retry_left(&self, id: RecordId) -> bool {
        let task = &self.tasks[&id];
        // A task that may not run twice cannot be moved, so it dies if it outlasts the timeout of a drain.
        let outlasted_a_drain = |attempt: &Dispatch| self.lives[&attempt.node.into()].ended.is_some();
        self.used_every_retry(id) && self.attempts_spent(id) > task.raises
            || task.template.retries == 0 && task.attempts.iter().any(outlasted_a_drain)
    }

    /// Whether a fault ended this node before the period was over, or one of its workers during it.
    fn process_may_have_died(&self, node: NodeId, period: Period) -> bool {
        let node_died = self.lives[&node.into()].ended.is_some_and(|(at, end)| end == End::Fault && at <= period.until);
        node_died || self.crashes.iter().any(|&(at, host)| host == node && period.from <= at && at <= period.until)
    }

    /// Whether this node, or one of its workers, was silent to the observer for long enough to be given up on.
    fn may_have_been_given_up_on(&self, observer: OwnerId, node: NodeId, period: Period) -> bool {
        let is_its_worker = |party: &Party| matches!(party, Party::Owner(it) if it.home == node && !it.is_driver());
        let has_frozen_worker =
            |outage: &Outage| matches!(outage, Outage::Pause(parties) if parties.iter().any(is_its_worker));
        // A process takes its node's verdicts, even those from before it came to that node or while it was paused.
        let its_nodes: Set<NodeId> = self.moments(period).map(|time| self.node_of(observer, time)).collect();
        let is_silent = |time| {
            let is_cut_from =
                |&its: &NodeId| self.was_alive(its.into(), time) && self.obstructed(its.into(), node.into(), time);
            let is_cut = its_nodes.iter().any(is_cut_from)
                || self.was_running(observer.into(), time) && self.obstructed(observer.into(), node.into(), time);
            self.was_alive(node.into(), time) && (is_cut || self.outages_at(time).any(has_frozen_worker))
        };
        // The node may have been silent for some time already when the attempt was sent.
        self.moments(period).any(is_silent)
            && self.time_while(Period { from: period.from.earlier_by(HEALING_TIME * 2), ..period }, is_silent)
                >= LEAST_TO_GIVE_UP
    }

    /// Whether a disk was full or failing, and fewer than two nodes within reach had a sound one.
    fn had_too_little_room(&self, party: Party, period: Period) -> bool {
        self.moments(period).any(|time| {
            let is_a_disk = |outage: &Outage| matches!(outage, Outage::DiskFull(_) | Outage::DiskFailing(_));
            self.outages_at(time).any(is_a_disk) && self.nodes_with_room(party, time).count() < 2
        })
    }

    fn found_no_room(&self, object: ObjectId) -> bool {
        if let Some(put) = self.puts.get(&object) {
            let until = self.failed_at(object.record).unwrap_or(self.now);
            return self.had_too_little_room(
                object.record.owner.into(),
                Period { from: put.at.earlier_by(HEALING_TIME), until },
            );
        }
        let id = object.record.task();
        let attempts = self.tasks.get(&id).into_iter().flat_map(|task| &task.attempts);
        attempts.into_iter().any(|attempt| self.had_too_little_room(attempt.node.into(), self.life_of(id)))
    }

    /// A node that is only silent may come back, so a task that is tied to it has lost nothing.
    fn lost_its_node(&self, task: &Task) -> bool {
        let Strategy::OnNode { node, soft: false } = task.template.strategy else { return false };
        let life = &self.lives[&node.into()];
        life.ended.is_some() || life.draining_since.is_some()
    }

    /// Whether an instance of the actor died, or was out of its caller's or owner's reach, while this call was open.
    fn call_met_a_fault(&self, call: RecordId, actor: RecordId) -> bool {
        let period = self.life_of(call);
        let hosts = self.tasks.get(&actor).into_iter().flat_map(|task| &task.attempts).map(|attempt| attempt.node);
        let is_struck = |host: NodeId| {
            self.lives[&host.into()].ended.is_some_and(|(at, _)| at <= period.until)
                || self.may_have_been_given_up_on(call.owner, host, period)
                || self.may_have_been_given_up_on(actor.owner, host, period)
        };
        self.an_instance_ended_by(actor, period.until) || hosts.into_iter().any(is_struck)
    }

    fn justify_actor_death(&self, id: RecordId) -> Option<Justification> {
        let constructor = self.tasks.get(&id);
        let has_failed_input = |task: &Task| {
            let is_outcome =
                |input: &ObjectId| !self.was_saved(input.record, self.now) && !self.could_be_a_loss(*input);
            task.inputs.iter().any(is_outcome)
        };
        if self.actors.get(&id).is_some_and(|actor| actor.dismissed || actor.abandoned)
            || constructor.is_some_and(|task| {
                task.raises > 0
                    || has_failed_input(task)
                    || task.template.retries == 0 && !task.interrupted_by.is_empty()
            })
        {
            return Some(ProgramAskedForIt);
        }
        if self.owner_died_without_heir(id.object(0)) || self.actor_died_for_good(id) {
            return Some(Allowed(Exception::ActorStateHasNoCopy));
        }
        let by_input = self.excuse_lost_input(id).filter(|exception| exception.is_final()).map(Allowed);
        by_input.or_else(|| self.justify_freeing(id.owner, id.object(0)))
    }

    /// Whether the actor's latest process has died, with no restart left.
    pub(super) fn actor_died_for_good(&self, id: RecordId) -> bool {
        let died = |last: &Dispatch| {
            let period = Period { from: last.sent_at.earlier_by(HEALING_TIME), until: self.now };
            !self.is_alive(last.node.into()) || self.process_may_have_died(last.node, period)
        };
        self.tasks.get(&id).and_then(|task| task.attempts.last()).is_some_and(died) && self.used_every_retry(id)
    }

    fn could_be_a_loss(&self, object: ObjectId) -> bool {
        self.records.get(&object.record).is_some_and(|history| history.failure_is_a_loss)
    }
}
