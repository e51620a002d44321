//! The actors that this process created. It alone says where each is, whether it is restarted, and when it ends.
//! Calls do not pass through here: callers follow an actor's whereabouts, and go to its node themselves.

use std::sync::Arc;

use crate::owner::objects::record::State;
use crate::owner::tasks::task::Stage;
use crate::owner::{Owner, Submission};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorState, AttemptResult, OwnerToNode, OwnerToOwner, TaskOutput};
use crate::protocol::task::Strategy;
use crate::protocol::time::Time;
use crate::protocol::timing::{LEASE, LEASE_SLACK};
use crate::protocol::wire::Blob;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Actors {
    all: Map<RecordId, Actor>,
    /// When each node was last granted a lease, by the clock that counts pauses.
    granted_at: Map<NodeId, Time>,
    /// Requests from nodes that were suspect when they came.
    ungranted: Map<NodeId, Time>,
}

#[derive(Debug)]
struct Actor {
    actor_state: ActorState,
    host: Option<(NodeId, Attempt)>,
    /// The latest instance that its node has called frozen, until it answers again. It may be in its constructor.
    frozen: Option<Attempt>,
    followers: Set<OwnerId>,
    named: bool,
    has_run: bool,
}

impl Actors {
    pub fn is_alive(&self, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.get(&id).is_some_and(|it| !matches!(it.actor_state, ActorState::Dead(_)))
    }

    pub fn has_run(&self, id: RecordId) -> bool {
        self.all.get(&id).is_some_and(|actor| actor.has_run)
    }

    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.all.values().filter_map(|actor| Some(actor.host?.0))
    }

    pub fn forget(&mut self, id: RecordId) {
        if !self.all.is_empty() {
            self.all.remove(&id);
        }
    }
}

pub(super) fn died(actor: RecordId, reason: &str) -> Arc<Failure> {
    Arc::new(Failure::ActorDied { actor, reason: reason.to_owned(), cause: None })
}

fn silent(actor: RecordId) -> ActorState {
    ActorState::Unavailable(lost(actor.object(0), Loss::ActorSilent))
}

impl Owner {
    /// Sets aside the id of the next actor, so that a name can be claimed before any constructor runs.
    pub fn reserve_actor(&mut self) -> RecordId {
        self.new_record_id()
    }

    /// The caller gets one count on object zero of `actor`, and the actor ends when no counts or calls are left.
    pub fn create_actor(&mut self, actor: RecordId, submission: Submission, named: bool) {
        if !self.records.contains_key(&actor) {
            self.conceive(actor, named);
        }
        // Whoever found it by its name may have killed it already.
        if self.actors.is_alive(actor) {
            self.start(actor, submission);
        }
    }

    /// Makes the record, so that those who find the actor's name can hold it and follow it.
    pub(super) fn conceive(&mut self, id: RecordId, named: bool) {
        self.create(id, 1);
        let (actor_state, followers) = (ActorState::Starting, Set::default());
        let actor = Actor { actor_state, host: None, frozen: None, followers, named, has_run: false };
        self.actors.all.insert(id, actor);
    }

    pub fn kill_actor(&mut self, actor: RecordId, restart: bool) {
        self.expect_death(actor, restart);
        if !restart {
            // From here too, so that it reaches the driver before our next claim of the name.
            self.remove_actor_name(actor);
        }
        self.tell_owner(actor.owner, OwnerToOwner::KillActor { actor, restart });
    }

    pub(crate) fn on_kill_actor(&mut self, id: RecordId, restart: bool) {
        let reason = "it was killed by `kill`".to_owned();
        match self.actors.all.get(&id) {
            _ if !self.actors.is_alive(id) => {}
            // The next instance starts only once this one is known to have stopped.
            Some(&Actor { host, .. }) if restart && self.task(id).is_some_and(|task| task.retries_left > 0) => {
                let constructing = self.flights.of(id.serial).iter().map(|it| (it.node, it.attempt));
                for (node, epoch) in host.into_iter().chain(constructing).collect::<Vec<_>>() {
                    self.tell_node(node, OwnerToNode::CrashActor { actor: id, epoch });
                }
            }
            _ => self.end_actor(id, reason, None),
        }
    }

    pub(crate) fn on_subscribe_to_actor(&mut self, follower: OwnerId, id: RecordId) {
        let actor_state = match self.actors.all.get_mut(&id) {
            Some(actor) => {
                actor.followers.insert(follower);
                actor.actor_state.clone()
            }
            None => ActorState::Dead(died(id, "every handle to it was dropped")),
        };
        self.tell_owner(follower, OwnerToOwner::ActorState { actor: id, actor_state });
    }

    fn publish(&mut self, id: RecordId, actor_state: ActorState) {
        let actor = self.actors.all.get_mut(&id).expect("only a known actor has news");
        if actor.actor_state != actor_state {
            actor.actor_state = actor_state.clone();
            actor.followers.retain(|&follower| !self.transport.is_dead(follower.into()));
            for follower in actor.followers.clone() {
                self.tell_owner(follower, OwnerToOwner::ActorState { actor: id, actor_state: actor_state.clone() });
            }
        }
    }

    pub(crate) fn on_constructed(&mut self, node: NodeId, attempt_id: AttemptId, output: TaskOutput) {
        let id = attempt_id.record;
        if self.records[&id].is_pending() {
            self.take_result(attempt_id, AttemptResult::Succeeded(output));
        } else {
            self.discard(attempt_id, AttemptResult::Succeeded(output));
        }
        self.forget_parking(id);
        let task = self.task_mut(id);
        task.stage = Stage::Living;
        if task.retries_left == 0 {
            self.shed_arguments(id);
        }
        let actor = self.actors.all.get_mut(&id).expect("a constructor is out only while its actor lives");
        (actor.host, actor.has_run) = (Some((node, attempt_id.attempt)), true);
        self.publish_host(id, node, attempt_id.attempt);
    }

    fn publish_host(&mut self, id: RecordId, node: NodeId, epoch: Attempt) {
        let is_frozen = self.actors.all[&id].frozen == Some(epoch);
        self.publish(id, if is_frozen { silent(id) } else { ActorState::At { node, epoch } });
    }

    /// A frozen instance is never restarted, since it keeps its state and its resources, and may go on at any moment.
    pub(crate) fn on_actor_frozen(&mut self, id: RecordId, epoch: Attempt, is_frozen: bool) {
        let is_alive = |actor: &&mut Actor| !matches!(actor.actor_state, ActorState::Dead(_));
        if let Some(actor) = self.actors.all.get_mut(&id).filter(is_alive).filter(|it| it.frozen <= Some(epoch)) {
            actor.frozen = is_frozen.then_some(epoch);
            self.tend_actor(id);
        }
    }

    pub(crate) fn on_constructor_failed(&mut self, id: RecordId, failure: &Arc<Failure>) {
        let (reason, cause) = match &**failure {
            Failure::Unschedulable { reason, .. } => {
                let failure = Failure::Unschedulable { actor: Some(id), reason: reason.clone() };
                return self.bury_actor(id, Arc::new(failure), true);
            }
            Failure::Raised(error) => ("its constructor raised an exception".to_owned(), Some(error.clone())),
            Failure::WorkerCrashed { reason } => (format!("its process ended in the constructor: {reason}"), None),
            Failure::NodeDied(node) => (format!("node {node} was lost while it was starting"), None),
            Failure::Lost { object, .. } => (format!("its constructor's argument {object} was lost"), None),
            _ => ("its constructor, or a task that made one of its arguments, did not finish".to_owned(), None),
        };
        self.end_actor(id, reason, cause);
    }

    pub(crate) fn on_actor_ended(&mut self, id: RecordId, epoch: Attempt, reason: String, may_restart: bool) {
        if self.actors.all.get(&id).and_then(|actor| actor.host).is_some_and(|(_, hosted)| hosted == epoch) {
            if may_restart { self.restart_or_end(id, reason) } else { self.end_actor(id, reason, None) }
        }
    }

    fn restart_or_end(&mut self, id: RecordId, reason: String) {
        if self.task(id).is_none() || !self.task_mut(id).take_retry() {
            return self.end_actor(id, reason, None);
        }
        self.stop_instance(id, true);
        self.publish(id, ActorState::Starting);
        self.task_mut(id).stage = Stage::Waiting;
        self.review(id);
    }

    fn stop_instance(&mut self, id: RecordId, force: bool) {
        if let Some((node, epoch)) = self.actors.all.get_mut(&id).and_then(|actor| actor.host.take()) {
            self.tell_node(node, OwnerToNode::StopActor { actor: id, epoch, force });
        }
    }

    pub(crate) fn end_unwanted_actor(&mut self, id: RecordId) {
        self.bury_actor(id, died(id, "every handle to it was dropped"), false);
    }

    pub(crate) fn end_actor(&mut self, id: RecordId, reason: String, cause: Option<Blob>) {
        self.bury_actor(id, Arc::new(Failure::ActorDied { actor: id, reason, cause }), true);
    }

    fn bury_actor(&mut self, id: RecordId, failure: Arc<Failure>, force: bool) {
        self.stop_instance(id, force);
        self.publish(id, ActorState::Dead(failure.clone()));
        if self.actors.all[&id].named {
            self.remove_actor_name(id);
        }
        if self.records[&id].is_pending() {
            self.resolve(id, State::Failed(failure));
        }
        if self.task(id).is_some() {
            self.conclude(id, false);
        }
        self.lifetimes.unsettle(id);
    }

    /// A suspect node is granted nothing, so that its lease has run out by the time we give up on it.
    pub(crate) fn on_renew_lease(&mut self, node: NodeId, asked: Time) {
        match self.health(node) {
            Health::Healthy => {
                self.actors.granted_at.insert(node, self.clock.real());
                self.tell_node(node, OwnerToNode::GrantLease { asked });
            }
            Health::Suspect | Health::GivenUp => _ = self.actors.ungranted.insert(node, asked),
            Health::Dead => _ = self.actors.granted_at.remove(&node),
        }
    }

    pub(crate) fn tend_actors(&mut self) {
        let is_settled = |actor: &Actor| match actor.actor_state {
            ActorState::At { node, .. } => self.health(node) < Health::GivenUp,
            ActorState::Starting | ActorState::Unavailable(_) => false,
            ActorState::Dead(_) => true,
        };
        let unsettled = self.actors.all.iter().filter(|(_, actor)| !is_settled(actor));
        for id in unsettled.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.tend_actor(id);
        }
        for (node, asked) in std::mem::take(&mut self.actors.ungranted) {
            self.on_renew_lease(node, asked);
        }
    }

    fn tend_actor(&mut self, id: RecordId) {
        match self.actors.all[&id].host {
            Some((node, epoch)) => self.tend_instance(id, node, epoch),
            None => self.tend_constructor(id),
        }
    }

    fn tend_instance(&mut self, id: RecordId, node: NodeId, epoch: Attempt) {
        let lease_over =
            self.actors.granted_at.get(&node).is_none_or(|&at| self.clock.real() - at > LEASE + LEASE_SLACK);
        match self.health(node) {
            Health::Healthy | Health::Suspect => self.publish_host(id, node, epoch),
            // No other node could take it if it is tied to this one, or if this process has no node to send it through.
            Health::GivenUp
                if self.task_mut(id).retries_left == 0 || self.tied_to(id).is_some() || self.has_no_node() =>
            {
                self.publish(id, silent(id));
            }
            // Callers that heard nothing would give up on it before it could be restarted.
            Health::GivenUp if !lease_over => self.publish(id, ActorState::Starting),
            Health::GivenUp => self.leave_node(id, node, "does not answer"),
            Health::Dead => self.leave_node(id, node, "died"),
        }
    }

    /// The actor's node is lost to it. Nothing else would show that a restart has reset its state, so the user is warned.
    fn leave_node(&mut self, id: RecordId, node: NodeId, what_happened: &str) {
        self.restart_or_end(id, format!("node {node} {what_happened}"));
        if let Some(task) = self.task(id).filter(|_| self.actors.is_alive(id)) {
            let class = task.template.name.trim_end_matches(".__init__");
            let address = self.view.member_states.get(&node).map(|it| format!(" at {}", it.member.address()));
            self.warn(format!(
                "Actor {class} ({id}) is being restarted, because node {node}{} {what_happened}. Its state is reset: \
                 the constructor runs again. To have an actor wait for a paused or cut-off node instead, leave \
                 max_restarts at 0.",
                address.unwrap_or_default()
            ));
        }
    }

    /// The only node that the actor may run on, if there is just one.
    fn tied_to(&self, id: RecordId) -> Option<NodeId> {
        if let Strategy::OnNode { node, soft: false } = self.task(id)?.template.strategy { Some(node) } else { None }
    }

    /// One with no restart left stays out while its node is silent, as a running instance would.
    fn tend_constructor(&mut self, id: RecordId) {
        let mut nodes = self.flights.of(id.serial).iter().map(|flight| flight.node).chain(self.tied_to(id));
        let is_cut_off = !self.has_no_node() && nodes.any(|node| self.is_given_up(node));
        let is_frozen = self.flights.of(id.serial).iter().any(|it| Some(it.attempt) == self.actors.all[&id].frozen);
        let actor_state = match self.blocked.loss(id) {
            Some(loss) => ActorState::Unavailable(loss.clone()),
            None if is_cut_off || is_frozen => silent(id),
            None => ActorState::Starting,
        };
        self.publish(id, actor_state);
    }
}
