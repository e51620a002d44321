//! The actors that this process created, and the names of actors.
//!
//! An actor's owner alone decides where the actor is, whether it is restarted, and when it ends. Calls do not pass through
//! the owner. A caller subscribes to the actor's state, and sends its calls to the actor's node itself.
//!
//! **Guarantees.** An actor is restarted only when its last instance is known to have stopped, or when the lease of that
//! instance's node has run out, so two instances never run calls at the same time. An actor that is dead stays dead. Every
//! subscriber is told of each change of state.
//!
//! **Left to others.** `tasks` runs constructors, and queues and sends calls. The node stops running calls when its lease
//! runs out.
//!
//! **Where a new rule goes.** A rule about when an actor is restarted or ended goes in `lifecycle`. `leases` decides when a
//! node's lease is renewed, and `isolation` whether a silence may be this process's own fault. `loans` finds the
//! actors that should lend their CPUs. `names` is the driver's registry of names, together with every process's
//! requests to it. `end_order` ends an actor's own actors in turn, and `wind_down` lets a driver wait for the actors that have
//! yet to finish their files, or that `only_called` finds. `endings` and `hooks` are the driver's account of last calls,
//! and `debts` of what would be lost with each worker.
//! `cycles` finds the actors that only halted workers and their actors need. `removals` decides whether an actor whose group
//! is removed owes its hook.

mod cycles;
mod debts;
mod end_order;
mod endings;
mod hooks;
mod isolation;
mod leases;
mod lifecycle;
mod loans;
mod names;
mod only_called;
mod removals;
#[cfg(test)]
mod tests;
mod wind_down;

use self::cycles::CycleSearch;
use self::end_order::Family;
pub use self::end_order::FamilyGoal;
pub use self::endings::Conclusion;
use self::endings::Endings;
use self::isolation::Isolation;
use self::leases::Leases;
pub use self::names::NameRequest;
use self::names::{NameRegistry, NameRequests};
use self::only_called::OnlyCalled;
use self::removals::Removal;
pub use self::wind_down::Question;
use self::wind_down::WindDownQuestions;
use super::objects::Objects;
use super::session::Context;
use super::tasks::{Task, TaskState, Tasks};
use crate::protocol::ids::{Attempt, AttemptId, Endpoint, NodeId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ActorState, OwnerToNode, RequestId, Standing};
use crate::protocol::task::{Creator, Fate};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Actors {
    /// An actor is kept, dead or alive, for as long as its record is.
    all: Map<RecordId, Actor>,
    leases: Leases,
    isolation: Isolation,
    registry: NameRegistry,
    name_requests: NameRequests,
    family: Family,
    endings: Endings,
    wind_down: WindDownQuestions,
    only_called: OnlyCalled,
    /// The actors whose groups have been removed, and whose borrowers have yet to say whether they have handles.
    removals: Map<RecordId, Removal>,
    /// The actors with lower serials were created before this worker's latest function ended.
    first_serial_of_running_task: u64,
    cycle_search: CycleSearch,
}

#[derive(Debug)]
struct Actor {
    /// What the subscribers were last told.
    state: ActorState,
    /// The node and the epoch of the instance that is running.
    instance: Option<(NodeId, Attempt)>,
    constructed_at: Time,
    /// The worker that ran the constructor last.
    process: Option<OwnerId>,
    /// The latest instance that its node has called frozen, until that instance answers again. The instance may still be in
    /// its constructor.
    frozen: Option<Attempt>,
    /// The latest instance that `kill` has been called on. Callers are not sent to it.
    killed: Option<Attempt>,
    /// Each process's latest `kill` that allowed a restart.
    latest_kills: Map<OwnerId, RequestId>,
    /// The instance that has ended in good order, whose calls may still be running.
    exiting: Option<(NodeId, Attempt)>,
    /// The end of an instance whose constructor had yet to be reported on.
    early_end: Option<InstanceEnd>,
    /// Since when only dead or silent processes have had handles.
    unreferenced_since: Option<Time>,
    /// The instance whose node has been told to lend its CPUs.
    on_loan: Option<Attempt>,
    subscribers: Set<OwnerId>,
    is_named: bool,
    /// Whether the actor has been told to run its hook, and to stay until its siblings have run theirs.
    has_had_its_turn: bool,
    /// Whether the actor's ending creator keeps it until its turn, or in case a last call looks it up.
    is_kept: bool,
    /// Whether the actor has a `__ray_shutdown__`, or actors of its own.
    may_make_last_calls: bool,
    has_hook: bool,
    /// The actor may have an output, so the driver must hear how it ends.
    must_be_listed: bool,
    group: Option<RecordId>,
    /// Whoever removed the actor's group had its handle at that moment.
    is_killed_with_its_group: bool,
    /// The name of the actor's class, once it has been constructed.
    class: String,
    /// What the driver was last told of the present instance.
    listed: Option<Standing>,
    /// The attempt that created the actor, if that was a function's.
    made_by: Option<AttemptId>,
    /// The attempts above that one, and the instances of the actors above this one.
    works_for: Vec<AttemptId>,
}

/// A node's report that one instance of an actor has ended.
#[derive(Debug)]
pub struct InstanceEnd {
    pub epoch: Attempt,
    pub reason: String,
    pub may_restart: bool,
}

impl Actor {
    fn is_alive(&self) -> bool {
        !matches!(self.state, ActorState::Dead(_))
    }
}

impl Actors {
    pub fn is_alive(&self, id: RecordId) -> bool {
        !self.all.is_empty() && self.all.get(&id).is_some_and(Actor::is_alive)
    }

    pub fn is_named(&self, id: RecordId) -> bool {
        self.all.get(&id).is_some_and(|actor| actor.is_named)
    }

    pub fn living(&self) -> impl Iterator<Item = RecordId> {
        self.all.iter().filter(|(_, actor)| actor.is_alive()).map(|(&id, _)| id)
    }

    pub fn known(&self) -> impl Iterator<Item = RecordId> {
        self.all.keys().copied()
    }

    pub fn state_of(&self, id: RecordId) -> Option<&ActorState> {
        Some(&self.all.get(&id)?.state)
    }

    pub fn set_process(&mut self, id: RecordId, worker: OwnerId) {
        self.all.entry(id).and_modify(|actor| actor.process = Some(worker));
    }

    /// The worker of each living actor that has been constructed.
    pub fn processes(&self) -> Map<RecordId, OwnerId> {
        self.all.iter().filter(|(_, it)| it.is_alive()).filter_map(|(&id, it)| Some((id, it.process?))).collect()
    }

    /// The nodes that run this process's actors.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.all.values().filter_map(|actor| Some(actor.instance?.0))
    }

    fn running_or_starting_on(&self, tasks: &Tasks) -> impl Iterator<Item = NodeId> {
        let constructors = self.all.keys().flat_map(|id| tasks.in_flight().of(id.serial));
        self.hosts().chain(constructors.map(|attempt| attempt.node))
    }

    pub fn wind_down(&self) -> &WindDownQuestions {
        &self.wind_down
    }

    pub fn wind_down_mut(&mut self) -> &mut WindDownQuestions {
        &mut self.wind_down
    }

    pub fn endings(&self) -> &Endings {
        &self.endings
    }

    pub fn endings_mut(&mut self) -> &mut Endings {
        &mut self.endings
    }

    pub fn cycle_search(&mut self) -> &mut CycleSearch {
        &mut self.cycle_search
    }

    /// The endpoints whose health would show whether the silence of an actor's node is this process's own fault.
    /// `other_hosts` have something else under this process's lease.
    pub fn witnesses(
        &self,
        ctx: &Context,
        tasks: &Tasks,
        other_hosts: impl Iterator<Item = NodeId>,
    ) -> impl Iterator<Item = Endpoint> {
        let is_any_host_silent =
            self.running_or_starting_on(tasks).chain(other_hosts).any(|node| ctx.health(node) != Health::Healthy);
        let nodes = ctx.cluster().members().map(|member| Endpoint::Node(member.id));
        let driver = (is_any_host_silent && !ctx.is_driver()).then(|| Endpoint::Owner(ctx.driver_id()));
        is_any_host_silent.then_some(nodes).into_iter().flatten().chain(driver)
    }

    /// The record has been removed. If it stood for an actor, that actor is dead.
    pub fn forget(&mut self, ctx: &mut Context, id: RecordId) {
        if !self.all.is_empty() {
            // A borrower's releases go before its answer.
            if self.removals.remove(&id).is_some() {
                self.list_with_driver(ctx, id, Standing::Ended);
            }
            self.all.remove(&id);
        }
    }

    /// Tells a node if this attempt of one of this process's tasks or actors no longer counts.
    pub fn on_asked_if_superseded(
        &self,
        ctx: &mut Context,
        objects: &Objects,
        tasks: &Tasks,
        node: NodeId,
        creator: Creator,
    ) {
        let Creator { attempt_id, worker, is_actor } = creator;
        let is_superseded = match is_actor {
            true => !self.is_running(attempt_id.record, attempt_id.attempt) && !tasks.in_flight().contains(attempt_id),
            false => matches!(tasks.fate_of(objects, attempt_id, worker).0, Fate::Lost | Fate::Raised),
        };
        if is_superseded {
            ctx.send_to_node(node, OwnerToNode::Superseded(creator.into()));
        }
    }

    /// Whether what a node keeps under this process's lease may be placed elsewhere. Call this throughout the node's silence.
    pub fn may_replace_what_is_on(&mut self, ctx: &Context, node: NodeId) -> bool {
        let health = ctx.health(node);
        health == Health::Dead
            || (!self.isolation.may_explain_silence_of(ctx, node)
                && health == Health::GivenUp
                && self.leases.has_run_out(ctx, node))
    }

    pub fn on_renew_lease(&mut self, ctx: &mut Context, node: NodeId, asked: Time) {
        self.leases.on_request(ctx, node, asked);
    }

    pub fn check_invariants(&self, ctx: &Context, objects: &Objects, tasks: &Tasks) {
        for (&id, actor) in &self.all {
            assert_eq!(
                objects[id].is_living_actor(),
                actor.is_alive(),
                "the record of {id:?} disagrees with its state"
            );
            let state = tasks.get(id).map(Task::state);
            assert!(actor.is_alive() || state.is_none(), "a dead actor has a constructor: {id:?}");
            assert_eq!(
                actor.instance.is_some(),
                state == Some(TaskState::ActorRunning),
                "{id:?} has no running instance"
            );
            if let ActorState::At { node, epoch } = actor.state {
                assert_eq!(actor.instance, Some((node, epoch)), "callers are sent to an instance that has ended");
            }
        }
        self.registry.check_invariants();
        self.name_requests.check_invariants(ctx);
    }
}
