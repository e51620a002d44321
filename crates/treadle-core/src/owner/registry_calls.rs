//! This process's calls on the registry of shared names. Its node does all the work, so they need care only if that node is lost.

use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{NodeId, OperationId};
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToNode;
use crate::protocol::registry::{RegistryAnswer, RegistryCall, RegistryError};

#[derive(Debug, Default)]
pub struct RegistryCalls {
    /// Each unanswered call, with the node that it was sent to.
    open: Map<OperationId, (NodeId, RegistryCall)>,
}

impl RegistryCalls {
    pub fn call(&mut self, ctx: &mut Context, call: RegistryCall) -> Step {
        if call.is_too_large() {
            return Step::Done(Answer::Registry(Err(RegistryError::TooLarge)));
        }
        let operation = ctx.open_operation();
        self.send(ctx, operation, call);
        Step::Pending(operation)
    }

    fn send(&mut self, ctx: &mut Context, operation: OperationId, call: RegistryCall) {
        ctx.send_to_own_node(OwnerToNode::Registry(operation, call.clone().into()));
        self.open.insert(operation, (ctx.node().id, call));
    }

    pub fn on_answer(&mut self, ctx: &mut Context, operation: OperationId, answer: RegistryAnswer) {
        if self.open.remove(&operation).is_some() {
            ctx.answer(operation, Answer::Registry(answer));
        }
    }

    /// A driver that has moved reads again at its new node. A write cannot be repeated there, since it might then happen twice.
    pub fn tick(&mut self, ctx: &mut Context) {
        let is_stranded = |(node, call): &(NodeId, RegistryCall)| {
            *node != ctx.node().id && (!call.is_write() || ctx.health(*node) != Health::Healthy)
        };
        for (operation, (_, call)) in self.open.extract_if(|_, it| is_stranded(it)).collect::<Vec<_>>() {
            if call.is_write() {
                ctx.answer(operation, Answer::Registry(Err(RegistryError::OutcomeUnknown)));
            } else {
                self.send(ctx, operation, call);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn forget(&mut self, operation: OperationId) {
        self.open.remove(&operation);
    }
}
