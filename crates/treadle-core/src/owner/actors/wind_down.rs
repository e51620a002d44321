//! How a driver finds the actors that are still winding down, which the end of its job would cut short.
//!
//! The driver asks each node that may have such an actor. The question takes the way that the actor's end took: it follows
//! the driver's releases to the actor's creator, and then the creator's `StopActor` to the node. So it cannot overtake them.

use crate::Set;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{NodeId, OperationId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner};

#[derive(Debug, Default)]
pub struct WindDownQuestions {
    /// The nodes to ask, each with a process that has had an actor there. The driver stands in for dead processes.
    hosts: Set<(NodeId, OwnerId)>,
    /// The driver asks one question at a time. This one waits for the releases and the stops that go before it.
    unsent: Option<Question>,
    /// The question that was last sent to a creator, which may die before it has passed that on.
    sent: Option<Question>,
}

#[derive(Clone, Copy, Debug)]
struct Question {
    operation: OperationId,
    node: NodeId,
    creator: OwnerId,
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

    pub fn hosts(&self) -> impl Iterator<Item = (NodeId, OwnerId)> {
        self.hosts.iter().copied()
    }

    pub fn forget_the_dead(&mut self, ctx: &Context) {
        self.hosts.retain(|&(node, creator)| !ctx.is_dead(node) && !ctx.is_dead(creator));
        self.unsent = self.unsent.or(self.sent.take_if(|question| ctx.is_dead(question.creator)));
    }

    /// Asks a node, by way of `creator`, whether an actor of this job is winding down there. A node that is silent is not
    /// waited for.
    pub fn ask(&mut self, ctx: &mut Context, node: NodeId, creator: OwnerId) -> Step {
        if ctx.health(node) >= Health::GivenUp {
            return Step::Done(Answer::WindingDown(false));
        }
        let operation = ctx.open_operation();
        self.unsent = Some(Question { operation, node, creator });
        Step::Pending(operation)
    }

    pub fn on_asked_to_pass_on(&mut self, ctx: &Context, operation: OperationId, node: NodeId) {
        self.unsent = Some(Question { operation, node, creator: ctx.id() });
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    /// Call this once the process has sent its releases, and has stopped the actors that have no handle left.
    pub fn send(&mut self, ctx: &mut Context) {
        let Some(question @ Question { operation, node, creator }) = self.unsent.take() else { return };
        self.sent = (creator != ctx.id() && ctx.health(creator) == Health::Healthy).then_some(question);
        if self.sent.is_some() {
            ctx.send_to_owner(creator, OwnerToOwner::AskIfWindingDown { operation, node });
        } else {
            ctx.send_to_node(node, OwnerToNode::AskIfWindingDown { operation, job: ctx.job_id() });
        }
    }
}
