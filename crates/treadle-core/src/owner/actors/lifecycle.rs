//! An actor's life: its creation, its restarts and its end, and what its subscribers are told on the way.

use std::sync::Arc;

use super::{Actor, Actors, InstanceEnd};
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::{Tasks, actor_died};
use crate::protocol::failure::{Failure, KILLED, Loss, lost};
use crate::protocol::groups::{GROUP_REMOVED, GroupState};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorState, OwnerToNode, OwnerToOwner, RequestId, Standing};
use crate::protocol::task::Strategy;
use crate::protocol::time::Time;
use crate::{Map, Set};

fn silent(actor: RecordId) -> ActorState {
    ActorState::Unavailable(lost(actor.object(0), Loss::ActorSilent))
}

/// The only node that the actor may run on, if there is just one.
fn required_node(tasks: &Tasks, id: RecordId) -> Option<NodeId> {
    if let Strategy::OnNode { node, soft: false } = tasks.get(id)?.template.strategy { Some(node) } else { None }
}

impl Actors {
    /// Makes an actor's record, with one ref to it. Whoever finds the actor by its name can then keep a handle to it and
    /// subscribe to it, even before its constructor is submitted.
    pub fn register(&mut self, objects: &mut Objects, id: RecordId, is_named: bool) {
        objects.create(id, 1);
        objects.set_living_actor(id, true);
        let (state, subscribers) = (ActorState::Starting, Set::default());
        let (instance, process, frozen, killed, early_end, unreferenced_since, on_loan) = Default::default();
        self.all.insert(
            id,
            Actor {
                constructed_at: Time(0),
                state,
                instance,
                process,
                frozen,
                killed,
                latest_kills: Map::default(),
                exiting: None,
                early_end,
                unreferenced_since,
                on_loan,
                subscribers,
                is_named,
                has_had_its_turn: false,
                is_kept: false,
                may_make_last_calls: false,
                has_hook: false,
                must_be_listed: false,
                group: None,
                is_killed_with_its_group: false,
                class: String::new(),
                listed: None,
                made_by: None,
                works_for: Vec::new(),
            },
        );
    }

    pub fn on_subscribe(&mut self, ctx: &mut Context, objects: &Objects, subscriber: OwnerId, id: RecordId) {
        let actor_state = match self.all.get_mut(&id) {
            Some(actor) => {
                actor.subscribers.insert(subscriber);
                actor.state.clone()
            }
            None => ActorState::Dead(actor_died(id, "every handle to it was dropped")),
        };
        if let ActorState::Dead(failure) = &actor_state
            && subscriber != ctx.id()
        {
            objects.unread_errors().mark_read(failure);
        }
        ctx.send_to_owner(subscriber, OwnerToOwner::ActorState { actor: id, actor_state });
    }

    /// Sets an actor's state, and tells its subscribers if that is a change.
    fn publish(&mut self, ctx: &mut Context, id: RecordId, state: ActorState) {
        let actor = self.all.get_mut(&id).expect("only a registered actor changes its state");
        if actor.state != state {
            actor.subscribers.retain(|&subscriber| !ctx.is_dead(subscriber));
            for &subscriber in &actor.subscribers {
                ctx.send_to_owner(subscriber, OwnerToOwner::ActorState { actor: id, actor_state: state.clone() });
            }
            actor.state = state;
        }
    }

    fn publish_instance(&mut self, ctx: &mut Context, id: RecordId, node: NodeId, epoch: Attempt) {
        let state = match self.all[&id] {
            Actor { killed, .. } if killed == Some(epoch) => ActorState::Starting,
            Actor { frozen, .. } if frozen == Some(epoch) => silent(id),
            _ => ActorState::At { node, epoch },
        };
        self.publish(ctx, id, state);
    }

    pub fn on_constructed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        node: NodeId,
        AttemptId { record: id, attempt: epoch }: AttemptId,
    ) {
        let actor = self.all.get_mut(&id).expect("a constructor runs only while its actor lives");
        (actor.instance, actor.constructed_at) = (Some((node, epoch)), ctx.now());
        actor.class =
            tasks.get(id).map(|it| it.template.name.trim_end_matches(".__init__").to_owned()).unwrap_or_default();
        actor.group = tasks.get(id).and_then(|it| it.template.resources.group());
        self.wind_down.on_actor_constructed(ctx, node);
        let early_end = actor.early_end.take().filter(|end| end.epoch == epoch);
        self.list_with_driver(ctx, id, Standing::Living);
        if let Some(end) = early_end {
            return self.on_instance_ended(ctx, objects, placement, tasks, id, end);
        }
        // The first request had no effect if the constructor was still waiting for a worker.
        if self.all[&id].killed == Some(epoch) {
            ctx.send_to_node(node, OwnerToNode::CrashActor { actor: id, epoch });
        }
        self.publish_instance(ctx, id, node, epoch);
    }
}

/// These methods end an actor, because it was killed, has lost its last handle or has failed for good.
impl Actors {
    /// Asks an actor's owner, which may be this process, to kill it.
    pub fn request_kill(ctx: &mut Context, objects: &mut Objects, tasks: &mut Tasks, actor: RecordId, restart: bool) {
        let restart = restart.then(|| ctx.new_request());
        tasks.expect_actor_death(ctx, objects, actor, restart);
        if restart.is_none() {
            // The actor's owner removes the actor's name too, but this message reaches the driver before this process's
            // next claim.
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::RemoveActorName(actor));
        }
        ctx.send_to_owner(actor.owner, OwnerToOwner::KillActor { actor, restart });
    }

    /// A kill may arrive both from its sender and by way of the driver, and must restart the actor only once.
    pub fn is_new_kill(&mut self, id: RecordId, killer: OwnerId, restart: Option<RequestId>) -> bool {
        let Some((actor, request)) = self.all.get_mut(&id).zip(restart) else { return true };
        let is_new = actor.latest_kills.get(&killer) < Some(&request);
        if is_new {
            actor.latest_kills.insert(killer, request);
        }
        is_new
    }

    pub fn on_kill(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
        restart: bool,
    ) {
        self.excuse_hook(ctx, id);
        if let Some((node, epoch)) = self.all.get_mut(&id).and_then(|actor| actor.exiting.take()) {
            ctx.send_to_node(node, OwnerToNode::CrashActor { actor: id, epoch });
        }
        if !restart || tasks.get(id).is_none_or(|task| task.retries_left == 0) {
            self.stop_instance(ctx, id, true);
            for attempt in tasks.in_flight().of(id.serial) {
                ctx.send_to_node(
                    attempt.node,
                    OwnerToNode::StopActor { actor: id, epoch: attempt.attempt, force: true },
                );
            }
            tasks.excuse_hooks_of_killed_attempts(ctx, id);
            return self.end(ctx, objects, placement, tasks, id, actor_died(id, KILLED));
        }
        // The next instance starts only once this one is known to have stopped.
        let constructing = tasks.in_flight().of(id.serial).last().map(|it| (it.node, it.attempt));
        let Some(actor) = self.all.get_mut(&id) else { return };
        if let Some((node, epoch)) = actor.instance.or(constructing) {
            actor.killed = Some(epoch);
            ctx.send_to_node(node, OwnerToNode::CrashActor { actor: id, epoch });
            if matches!(actor.state, ActorState::At { .. }) {
                self.publish(ctx, id, ActorState::Starting);
            }
        }
    }

    pub fn on_constructor_failed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
        failure: &Failure,
    ) {
        let died = |reason: String, cause| Failure::ActorDied { actor: id, reason, cause };
        let failure = match failure {
            Failure::Unschedulable { reason, .. } => Failure::Unschedulable { actor: Some(id), reason: reason.clone() },
            Failure::Raised(error) => died("its constructor raised an exception".to_owned(), Some(error.clone())),
            Failure::WorkerCrashed { reason } => died(format!("its process ended in the constructor: {reason}"), None),
            Failure::NodeDied(node) => died(format!("node {node} was lost while it was starting"), None),
            Failure::Lost { object, .. } => died(format!("its constructor's argument {object} was lost"), None),
            Failure::OutOfMemory { reason } => died(format!("memory ran out: {reason}"), None),
            _ => died("its constructor, or a task that made one of its arguments, did not finish".to_owned(), None),
        };
        let failure = Arc::new(failure);
        // Another process that calls the actor is given this error, and answers for it.
        if self.all.get(&id).is_some_and(|it| it.is_alive() && it.subscribers.iter().all(|&it| it == ctx.id())) {
            objects.unread_errors_mut().track_constructor(id, &failure);
        }
        self.end(ctx, objects, placement, tasks, id, failure);
    }

    /// An actor with no handles and no unfinished calls is asked to exit, and is not killed by force.
    pub fn on_last_handle_dropped(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
    ) {
        self.stop_instance(ctx, id, false);
        self.end(ctx, objects, placement, tasks, id, actor_died(id, "every handle to it was dropped"));
    }

    /// Ends an actor for good, unless it is dead already. Its calls fail with `failure`.
    pub fn end(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
        failure: Arc<Failure>,
    ) {
        if !self.is_alive(id) {
            return;
        }
        self.halt_instance(ctx, id);
        self.publish(ctx, id, ActorState::Dead(failure.clone()));
        objects.set_living_actor(id, false);
        self.give_up_name(ctx, id);
        tasks.end_constructor(ctx, objects, placement, id, failure);
        objects.mark_for_gc(id);
    }

    fn give_up_name(&mut self, ctx: &mut Context, id: RecordId) {
        if self.all.get_mut(&id).is_some_and(|actor| std::mem::take(&mut actor.is_named)) {
            Self::release_name(ctx, id);
        }
    }

    /// An instance on a silent node may still be alive, and may own objects that others need.
    fn halt_instance(&mut self, ctx: &mut Context, id: RecordId) {
        if let Some((node, epoch)) = self.all.get_mut(&id).and_then(|actor| actor.instance.take()) {
            ctx.send_to_node(node, OwnerToNode::HaltActor { actor: id, epoch });
            if self.all[&id].exiting.is_none() {
                self.excuse_hook(ctx, id);
            }
        }
    }

    pub(super) fn stop_instance(&mut self, ctx: &mut Context, id: RecordId, force: bool) {
        if let Some((node, epoch)) = self.all.get_mut(&id).and_then(|actor| actor.instance.take()) {
            // An instance that is being killed would begin its hook, and die in it.
            let force = force || self.all[&id].killed == Some(epoch);
            ctx.send_to_node(node, OwnerToNode::StopActor { actor: id, epoch, force });
            if !force {
                self.note_orderly_end(ctx, id, (node, epoch));
                self.list_with_driver(ctx, id, Standing::Ended);
            }
        }
    }

    fn note_orderly_end(&mut self, ctx: &mut Context, id: RecordId, (node, epoch): (NodeId, Attempt)) {
        self.all.entry(id).and_modify(|actor| actor.exiting = Some((node, epoch)));
        self.wind_down.add_host(ctx, node, ctx.id());
        if let Some(process) = self.all[&id].process.filter(|_| !ctx.is_driver() || self.all[&id].has_hook) {
            self.family.on_ended(ctx, process);
        }
        if ctx.is_driver() || self.family.is_ending() {
            self.wind_down.on_turn_begun(ctx);
        }
    }
}

/// These methods decide what follows when an actor's instance has ended or fallen silent.
impl Actors {
    /// Whether this is the instance that the actor's calls go to.
    pub(super) fn is_running(&self, id: RecordId, epoch: Attempt) -> bool {
        self.all.get(&id).and_then(|actor| actor.instance).is_some_and(|(_, running)| running == epoch)
    }

    /// The report may overtake the result of the instance's constructor, and is then kept until that result arrives.
    pub fn on_instance_ended(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
        end: InstanceEnd,
    ) {
        if !self.is_running(id, end.epoch) {
            let is_constructing = tasks.in_flight().contains(AttemptId { record: id, attempt: end.epoch });
            if let Some(actor) = self.all.get_mut(&id).filter(|_| is_constructing) {
                actor.early_end = Some(end);
            }
        } else if end.may_restart {
            self.restart_or_end(ctx, objects, placement, tasks, id, &end.reason);
        } else {
            self.all[&id].instance.into_iter().for_each(|instance| self.note_orderly_end(ctx, id, instance));
            if end.reason == GROUP_REMOVED {
                self.on_group_removed(ctx, objects, tasks, id);
            } else {
                self.list_with_driver(ctx, id, Standing::Ended);
            }
            self.end(ctx, objects, placement, tasks, id, actor_died(id, &end.reason));
        }
    }

    /// The running instance has ended for this reason. Returns whether the actor had a restart left.
    fn restart_or_end(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
        reason: &str,
    ) -> bool {
        let may_restart = tasks.take_retry(id);
        if may_restart {
            let lost_with =
                self.all[&id].instance.map(|(node, _)| node).filter(|&it| ctx.health(it) >= Health::GivenUp);
            let lost_with = lost_with.map(|node| (node, ctx.now() - self.all[&id].constructed_at));
            self.halt_instance(ctx, id);
            self.publish(ctx, id, ActorState::Starting);
            self.all[&id].process.into_iter().for_each(|process| tasks.note_predecessor(id, process));
            tasks.restart_constructor(ctx, objects, placement, id, lost_with);
        } else {
            self.end(ctx, objects, placement, tasks, id, actor_died(id, reason));
        }
        may_restart
    }

    /// Records that an instance has frozen or thawed. A frozen instance is never restarted, because it keeps its state
    /// and its resources, and may continue at any moment.
    pub fn on_frozen(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        (id, epoch): (RecordId, Attempt),
        is_frozen: bool,
    ) {
        if let Some(actor) = self.all.get_mut(&id).filter(|actor| actor.is_alive() && actor.frozen <= Some(epoch)) {
            actor.frozen = is_frozen.then_some(epoch);
            self.check_health(ctx, objects, placement, tasks, id);
        }
    }

    /// Looks at every actor that is not running on a node which answers, and at the deferred requests for leases.
    pub fn check_all(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
    ) {
        let suspects = self.running_or_starting_on(tasks).filter(|&node| ctx.health(node) == Health::Suspect);
        suspects.collect::<Set<_>>().into_iter().for_each(|node| self.isolation.observe(ctx, node));
        let needs_check = |actor: &Actor| match actor.state {
            ActorState::At { node, .. } => ctx.health(node) >= Health::GivenUp,
            ActorState::Starting | ActorState::Unavailable(_) => true,
            ActorState::Dead(_) => false,
        };
        for id in self.all.iter().filter(|(_, actor)| needs_check(actor)).map(|(id, _)| *id).collect::<Vec<_>>() {
            self.check_health(ctx, objects, placement, tasks, id);
        }
        self.leases.retry_deferred_requests(ctx);
    }

    /// Acts on the health of an actor's node. The actor may be reported as unreachable, restarted or ended.
    fn check_health(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        id: RecordId,
    ) {
        // A silent node cannot say that the removal of a group has ended its actors.
        let group = tasks.get(id).and_then(|task| task.template.resources.group());
        if matches!(self.all[&id], Actor { state: ActorState::Unavailable(_), instance: Some(_), .. })
            && group.and_then(|it| placement.groups().get(it)).is_some_and(|it| it.state == GroupState::Removed)
        {
            return self.end(ctx, objects, placement, tasks, id, actor_died(id, GROUP_REMOVED));
        }
        // No other node could take an actor that is tied to this node.
        let may_move = tasks.get(id).is_some_and(|task| task.retries_left > 0) && required_node(tasks, id).is_none();
        let Some((node, epoch)) = self.all[&id].instance else {
            // No call has been sent to a constructor, so its lease need not have run out.
            if let Some(&attempt) = tasks.in_flight().of(id.serial).last()
                && may_move
                && ctx.health(attempt.node) == Health::GivenUp
                && !self.isolation.may_explain_silence_of(ctx, attempt.node)
            {
                tasks.give_up_on_attempt(ctx, objects, placement, attempt.attempt_id(id), attempt.node);
            }
            return self.publish(ctx, id, self.state_of_constructor(ctx, objects, tasks, id));
        };
        let what_happened = match ctx.health(node) {
            Health::Healthy | Health::Suspect => return self.publish_instance(ctx, id, node, epoch),
            Health::GivenUp if !may_move || self.isolation.may_explain_silence_of(ctx, node) => {
                return self.publish(ctx, id, silent(id));
            }
            // Callers that heard nothing would give up on the actor before it could be restarted.
            Health::GivenUp if !self.leases.has_run_out(ctx, node) => {
                return self.publish(ctx, id, ActorState::Starting);
            }
            Health::GivenUp => "does not answer",
            Health::Dead => "died",
        };
        if self.restart_or_end(ctx, objects, placement, tasks, id, &format!("node {node} {what_happened}")) {
            warn_of_restart(ctx, tasks, id, node, what_happened);
        }
    }

    /// Returns the state to publish for an actor that is still being constructed. A constructor that is not restarted
    /// stays in flight while its node is silent, as a running instance would stay.
    fn state_of_constructor(&self, ctx: &Context, objects: &Objects, tasks: &Tasks, id: RecordId) -> ActorState {
        let attempts = tasks.in_flight().of(id.serial);
        let mut nodes = attempts.iter().map(|attempt| attempt.node).chain(required_node(tasks, id));
        let is_unreachable = !ctx.has_no_node() && nodes.any(|node| ctx.is_given_up(node));
        let is_frozen = attempts.iter().any(|it| Some(it.attempt) == self.all[&id].frozen);
        match objects.blocked_by(id) {
            Some(loss) => ActorState::Unavailable(loss.clone()),
            None if is_unreachable || is_frozen => silent(id),
            None => ActorState::Starting,
        }
    }
}

/// Nothing else would show the user that the loss of a node has reset an actor's state.
fn warn_of_restart(ctx: &mut Context, tasks: &Tasks, id: RecordId, node: NodeId, what_happened: &str) {
    let Some(task) = tasks.get(id) else { return };
    let class = task.template.name.trim_end_matches(".__init__");
    let address = ctx.cluster().member_state(node).map(|it| format!(" at {}", it.member.address())).unwrap_or_default();
    ctx.warn(format!(
        "Actor {class} ({id}) is being restarted, because node {node}{address} {what_happened}. Its state is reset: the \
         constructor runs again. To have an actor wait for a paused or cut-off node instead, leave max_restarts at 0."
    ));
}
