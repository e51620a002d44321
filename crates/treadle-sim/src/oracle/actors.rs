//! Checks that an actor has one instance at a time, and that the instance runs each caller's calls in order. A call
//! whose template says `may_be_passed` may be overtaken while it waits for its inputs.

use treadle_core::protocol::ids::{Attempt, OwnerId, RecordId};
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use super::Oracle;

#[derive(Debug, Default)]
pub(super) struct Actor {
    /// The workers that have run the actor's constructor.
    instances: Vec<OwnerId>,
    /// The latest attempt at the constructor, and its worker. An earlier attempt that was given up on may still run the
    /// constructor, but must never run a call.
    current: Option<(Attempt, OwnerId)>,
    /// The calls that the current instance has taken.
    taken: Set<RecordId>,
    /// The submission index of each caller's latest call on the current instance.
    latest_calls: Map<OwnerId, usize>,
    /// Whether a program killed the actor, or asked it to exit.
    pub ended_by_program: bool,
    /// Whether a program killed the actor. An orderly exit is no kill.
    was_killed: bool,
    /// Whether a handle has been stored inside a value, which keeps the actor alive even if nobody reads it.
    pub is_inside_a_value: bool,
    /// Whether the actor has a name and its creator has dropped the first handle. A name does not keep an actor alive.
    pub named_handle_dropped: bool,
}

impl Oracle {
    pub fn killed_by_program(&mut self, actor: RecordId) {
        self.exited(actor);
        self.actors.entry(actor).or_default().was_killed = true;
    }

    pub fn exited(&mut self, actor: RecordId) {
        self.actors.entry(actor).or_default().ended_by_program = true;
    }

    pub fn named_handle_dropped(&mut self, actor: RecordId) {
        self.actors.entry(actor).or_default().named_handle_dropped = true;
    }

    pub(super) fn instance_started(&mut self, id: RecordId, attempt: Attempt, worker: OwnerId) {
        let actor = self.actors.entry(id).or_default();
        actor.instances.push(worker);
        if actor.current < Some((attempt, worker)) {
            actor.current = Some((attempt, worker));
            actor.taken.clear();
            actor.latest_calls.clear();
        }
    }

    pub(super) fn method_started(&mut self, call: RecordId, worker: OwnerId) {
        let task = &self.tasks[&call];
        let id = task.actor.expect("a method has an actor");
        let actor = self.actors.entry(id).or_default();
        let latest = actor.current.map(|(_, worker)| worker);
        assert!(latest == Some(worker), "two instances of an actor: {worker:?} ran {call:?} after {latest:?} began");
        // A call that has raised, and that its user has asked to be retried, has had its turn.
        if actor.taken.insert(call) && task.raises == 0 {
            let earlier = actor.latest_calls.get(&call.owner).copied();
            let has_waited = !task.inputs.is_empty() || !task.interrupted_by.is_empty();
            assert!(
                task.template.may_be_passed && has_waited || earlier <= Some(task.submission_index),
                "an actor took calls out of order: {call:?} on {id:?}"
            );
            actor.latest_calls.insert(call.owner, task.submission_index.max(earlier.unwrap_or(0)));
        }
    }

    /// A call that a transient loss has interrupted keeps its turn, unless a later call was already running beside it.
    pub(super) fn call_interrupted(&mut self, call: RecordId, worker: OwnerId) {
        let task = &self.tasks[&call];
        if let Some(actor) = task.actor.and_then(|id| self.actors.get_mut(&id))
            && actor.current.is_some_and(|(_, current)| current == worker)
            && actor.latest_calls.get(&call.owner) == Some(&task.submission_index)
        {
            actor.taken.remove(&call);
        }
    }

    pub(super) fn an_instance_ended_by(&self, id: RecordId, time: Time) -> bool {
        let mut instances = self.actors.get(&id).into_iter().flat_map(|actor| &actor.instances);
        instances.any(|&worker| self.had_stopped_work(worker.into(), time))
    }

    pub(super) fn actor_was_frozen(&self, id: RecordId, time: Time) -> bool {
        let current = self.actors.get(&id).and_then(|actor| actor.current);
        current.is_some_and(|(_, worker)| self.was_paused(worker.into(), time))
    }

    /// Whether this worker created an actor that is running on another node, and a living process has been given a handle
    /// to that actor, or a value has one inside.
    pub fn has_lent_an_actor(&self, worker: OwnerId) -> bool {
        let is_alive = |process: OwnerId| self.is_alive(process.into());
        self.actors.iter().filter(|(id, _)| id.owner == worker).any(|(id, actor)| {
            let is_borrowed = self.borrowers.get(id).is_some_and(|borrowers| borrowers.iter().copied().any(is_alive));
            actor.current.is_some_and(|(_, host)| host.home != worker.home && is_alive(host))
                && (is_borrowed || actor.is_inside_a_value)
        })
    }

    pub fn hosts_a_killed_actor(&self, worker: OwnerId) -> bool {
        self.actors.values().any(|actor| actor.was_killed && actor.instances.contains(&worker))
    }

    pub(super) fn hosts_an_actor(&self, worker: OwnerId) -> bool {
        self.actors.values().any(|actor| actor.instances.contains(&worker))
    }
}
