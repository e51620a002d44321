//! How a driver finds the actors that are still winding down, which the end of its job would cut short.
//!
//! The driver asks each node that may have such an actor. The question takes the way that the actor's end takes, so that it
//! cannot overtake that end. It goes to the actor's creator, which has the holders of its handles send their releases, stops
//! the actors whose handles no living process has, and only then
//! passes the question on to the node. If the creator is suspect, the driver asks the node itself, and waits for the creator only
//! if that has an actor there. It waits in the same way for a creator that is ending, whose actors are taking their turns.
//! A node that has been given up on is not asked. The creator still is, so that the driver hears of the hooks that are lost there.

use super::Actors;
use super::only_called::only_called_of;
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::Tasks;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{Endpoint, NodeId, OperationId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner};

#[derive(Debug, Default)]
pub struct WindDownQuestions {
    /// The nodes to ask, each with a process that has had an actor there. The driver stands in for dead processes.
    hosts: Set<(NodeId, OwnerId)>,
    /// The driver asks one question at a time. This one waits for the releases and the stops that go before it.
    unsent: Option<Question>,
    /// The question that was last sent to a creator, which may die or fall silent before it has passed that on.
    sent: Option<Question>,
    /// The driver has begun to ask.
    is_job_ending: bool,
    /// The creators that the driver knew of then. Only their turns give the job more time, since they have only so many.
    first_creators: Set<OwnerId>,
    turns_begun: u64,
    /// The driver has waited for as long as it will for the actors that end in turn.
    is_last_turn: bool,
    /// The holders of handles whose releases the unsent question waits for.
    awaited: Set<OwnerId>,
    /// The creators that wait for this process's releases.
    askers: Set<OwnerId>,
}

#[derive(Clone, Copy, Debug)]
pub struct Question {
    pub operation: OperationId,
    pub node: NodeId,
    pub creator: OwnerId,
    pub is_node_given_up: bool,
}

impl WindDownQuestions {
    /// A worker tells the driver long before its actor ends, since the news could otherwise come too late.
    pub(super) fn on_actor_constructed(&mut self, ctx: &mut Context, node: NodeId) {
        if !ctx.is_driver() && self.hosts.insert((node, ctx.id())) {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::HasActorOn(node));
        }
    }

    pub fn add_host(&mut self, ctx: &Context, node: NodeId, creator: OwnerId) {
        self.hosts.extend([(node, creator), (node, ctx.id())]);
    }

    pub fn forget_the_dead(&mut self, ctx: &Context) {
        self.hosts.retain(|&(node, creator)| !ctx.is_dead(node) && !ctx.is_dead(creator));
    }

    /// What a question may wait for. The nodes and the creators are watched all at once, so that their silences do not add up.
    pub fn watched_endpoints(&self, ctx: &Context) -> impl Iterator<Item = Endpoint> {
        let hosts = (self.is_job_ending && ctx.is_driver()).then_some(&self.hosts).into_iter().flatten();
        hosts.flat_map(|&(node, creator)| [node.into(), creator.into()]).chain(self.awaited.iter().map(|&it| it.into()))
    }

    /// Whether the job's end would kill an actor that went on waiting for its turn to end.
    pub fn is_last_turn(&self) -> bool {
        self.is_last_turn
    }

    pub(super) fn on_turn_begun(&self, ctx: &mut Context) {
        if self.is_job_ending {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::TurnBegun);
        }
    }

    pub fn count_turn_of(&mut self, creator: OwnerId) {
        self.turns_begun += u64::from(creator.is_driver() || self.first_creators.contains(&creator));
    }

    pub fn turns_begun(&self) -> u64 {
        self.turns_begun
    }

    pub fn on_asked_for_releases(&mut self, creator: OwnerId) {
        self.askers.insert(creator);
    }

    pub fn is_job_ending(&self) -> bool {
        self.is_job_ending
    }

    pub fn has_message_due(&self, ctx: &Context) -> bool {
        !self.askers.is_empty() || self.due_question(ctx).is_some()
    }

    fn due_question(&self, ctx: &Context) -> Option<Question> {
        let is_out_of_reach = |process: OwnerId| ctx.health(process) != Health::Healthy;
        // A creator that is only suspect may have yet to stop an actor, which its node cannot know.
        match self.unsent {
            Some(question) => self.awaited.iter().copied().all(is_out_of_reach).then_some(question),
            None => self.sent.filter(|question| ctx.health(question.creator) >= Health::GivenUp),
        }
    }
}

impl Actors {
    pub fn on_releases_sent(&mut self, holder: OwnerId, only_called: Vec<(RecordId, u64)>) {
        self.wind_down.awaited.remove(&holder);
        // An answer about a group's removal would be out of date by the end of the job.
        if self.wind_down.is_job_ending {
            self.only_called.of_holders.insert(holder, only_called.into_iter().collect());
        }
    }

    /// Whether any process of this driver's job may have an actor.
    pub fn may_job_have_any(&self) -> bool {
        !self.all.is_empty() || !self.wind_down.hosts.is_empty()
    }

    /// Call this once the process has queued its releases, and has stopped the actors that have no handle left.
    pub fn send_wind_down_messages(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
    ) {
        for asker in self.wind_down.askers.drain() {
            objects.send_once_registered(asker, OwnerToOwner::ReleasesSent(only_called_of(asker, objects, tasks)));
        }
        let Some(question @ Question { operation, node, creator, is_node_given_up }) = self.wind_down.due_question(ctx)
        else {
            return;
        };
        self.wind_down.unsent = None;
        let is_last_turn = self.wind_down.is_last_turn;
        let health_of_creator = (creator != ctx.id()).then(|| ctx.health(creator));
        self.wind_down.sent = (health_of_creator == Some(Health::Healthy)).then_some(question);
        if self.wind_down.sent.is_some() {
            return ctx.send_to_owner(
                creator,
                OwnerToOwner::AskIfWindingDown { operation, node, is_last_turn, is_node_given_up },
            );
        }
        // The job will have ended before the grace period of a dead holder has.
        for id in objects.actors_without_live_handles(ctx, self.running_on(node)) {
            self.on_last_handle_dropped(ctx, objects, placement, tasks, id);
        }
        let awaits_calls = self.await_calls_on(ctx, objects, placement, tasks, node, is_last_turn);
        if is_node_given_up {
            return ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::NothingWindsDown(operation));
        }
        let is_awaited = health_of_creator.map_or(self.family.is_ending() && !is_last_turn, |it| it == Health::Suspect);
        let (job, awaited_creator) =
            (ctx.job_id(), if awaits_calls { Some(ctx.id()) } else { is_awaited.then_some(creator) });
        ctx.send_to_node(node, OwnerToNode::AskIfWindingDown { operation, job, is_last_turn, awaited_creator });
    }

    pub(super) fn running_on(&self, node: NodeId) -> impl Iterator<Item = RecordId> {
        self.all.iter().filter(move |(_, it)| it.instance.is_some_and(|(host, _)| host == node)).map(|(&id, _)| id)
    }

    /// Lists the nodes that the driver must ask, each with the process to ask it through.
    pub fn hosts_of_ending_actors(&self, objects: &Objects, tasks: &Tasks) -> Set<(NodeId, OwnerId)> {
        let may_end = |id| {
            objects.other_holders_of(id).next().is_some() || self.calls_that_alone_keep(objects, tasks, id).is_some()
        };
        let own = self.all.iter().filter(|(id, _)| may_end(**id));
        let own = own.filter_map(|(id, actor)| Some((actor.instance?.0, id.owner)));
        self.wind_down.hosts.iter().copied().chain(own).collect()
    }

    /// Asks a node, by way of `creator`, whether an actor of this job is winding down there. The answer is yes while the node
    /// is suspect, or a suspect creator has an actor there, since it may only be paused. One that has been given up on is not
    /// waited for.
    pub fn ask_if_winding_down(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        (node, creator): (NodeId, OwnerId),
        is_last_turn: bool,
    ) -> Step {
        if !std::mem::replace(&mut self.wind_down.is_job_ending, true) {
            self.wind_down.first_creators = self.wind_down.hosts.iter().map(|&(_, creator)| creator).collect();
        }
        if ctx.health(node) == Health::Suspect {
            return Step::Done(Answer::WindingDown(true));
        }
        let (operation, is_node_given_up) = (ctx.open_operation(), ctx.health(node) >= Health::GivenUp);
        self.queue_question(ctx, objects, Question { operation, node, creator, is_node_given_up }, is_last_turn);
        Step::Pending(operation)
    }

    pub fn queue_question(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        question @ Question { node, creator, .. }: Question,
        is_last_turn: bool,
    ) {
        self.wind_down.is_job_ending = true;
        self.wind_down.is_last_turn |= is_last_turn;
        let actors = Vec::from_iter(self.running_on(node).filter(|_| creator == ctx.id()));
        // A handle may also be inside one of this process's objects, which its borrower has dropped.
        let borrowers = (!actors.is_empty()).then(|| objects.borrowers_that_may_have_handles()).into_iter().flatten();
        let holders = actors.iter().flat_map(|&id| objects.other_holders_of(id)).chain(borrowers);
        self.wind_down.awaited = holders.filter(|&holder| ctx.health(holder) == Health::Healthy).collect();
        self.wind_down.awaited.iter().for_each(|&holder| ctx.send_to_owner(holder, OwnerToOwner::SendReleases));
        self.wind_down.unsent = Some(question);
    }
}
