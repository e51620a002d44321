//! Which nodes have been sent the code of each function.

use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::ids::{FunctionId, NodeId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::Function;
use crate::protocol::wire::DeduplicatedBlob;
use crate::{Map, Set};

/// Each function is kept with the nodes that have it. A function is unused once this is the only `Arc` of it.
#[derive(Debug, Default)]
pub struct SentFunctions(Map<FunctionId, (Arc<Function>, Set<NodeId>)>);

impl SentFunctions {
    /// Sends the function to the node, unless the node has it already.
    pub fn send(&mut self, ctx: &mut Context, function: &Arc<Function>, node: NodeId) {
        let (_, nodes) = self.0.entry(function.id).or_insert_with(|| (function.clone(), Set::default()));
        if nodes.insert(node) {
            ctx.send_to_node(node, OwnerToNode::DefineFunction(function.id, DeduplicatedBlob(function.code.clone())));
        }
    }

    pub fn forget_unused(&mut self, ctx: &mut Context) {
        for (id, (_, nodes)) in self.0.extract_if(|_, (function, _)| Arc::strong_count(function) == 1) {
            nodes.into_iter().for_each(|node| ctx.send_to_node(node, OwnerToNode::ForgetFunction(id)));
        }
    }
}
