//! Which nodes have been sent the code of each function.

use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::ids::{FunctionId, NodeId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::task::Function;
use crate::protocol::wire::DeduplicatedBlob;
use crate::{Map, Set};

/// A node cannot spill a function, and finished tasks keep theirs for reruns. So once the functions that have been sent
/// exceed both of these limits, the nodes are told to forget the least recently used.
const MOST_BYTES: usize = 32 << 20;
const FEWEST_KEPT: usize = 4;

#[derive(Debug, Default)]
pub struct SentFunctions {
    all: Map<FunctionId, Sent>,
    /// The number of tasks that have been sent.
    uses: u64,
}

#[derive(Debug)]
struct Sent {
    /// A function is unused once this is the only `Arc` of it.
    function: Arc<Function>,
    nodes: Set<NodeId>,
    last_use: u64,
}

impl SentFunctions {
    /// Sends the function to the node, unless the node has it already.
    pub fn send(&mut self, ctx: &mut Context, function: &Arc<Function>, node: NodeId) {
        let new = || Sent { function: function.clone(), nodes: Set::default(), last_use: 0 };
        let sent = self.all.entry(function.id).or_insert_with(new);
        self.uses += 1;
        sent.last_use = self.uses;
        if sent.nodes.insert(node) {
            ctx.send_to_node(node, OwnerToNode::DefineFunction(function.id, DeduplicatedBlob(function.code.clone())));
        }
    }

    /// A task that a node has been sent keeps its function there until it ends.
    pub fn forget_unused(&mut self, ctx: &mut Context) {
        let cutoff = self.latest_use_to_forget();
        let is_unused = |sent: &Sent| Arc::strong_count(&sent.function) == 1 || sent.last_use <= cutoff;
        for (id, sent) in self.all.extract_if(|_, sent| is_unused(sent)) {
            sent.nodes.into_iter().for_each(|node| ctx.send_to_node(node, OwnerToNode::ForgetFunction(id)));
        }
    }

    /// Returns the last use of the most recent function that is beyond the limits, or 0 if none is.
    fn latest_use_to_forget(&self) -> u64 {
        let sizes = self.all.values().map(|sent| (sent.last_use, sent.function.code.len()));
        let mut bytes: usize = sizes.clone().map(|(_, size)| size).sum();
        if bytes <= MOST_BYTES {
            return 0;
        }
        let (mut oldest_first, mut cutoff) = (Vec::from_iter(sizes), 0);
        oldest_first.sort_unstable();
        oldest_first.truncate(oldest_first.len().saturating_sub(FEWEST_KEPT));
        for (last_use, size) in oldest_first {
            if bytes > MOST_BYTES {
                (bytes, cutoff) = (bytes - size, last_use);
            }
        }
        cutoff
    }
}
