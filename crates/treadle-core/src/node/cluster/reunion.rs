//! Joining the two halves of a cluster that have never heard of each other. That happens when the nodes that two
//! newcomers joined through both die before passing the news on. All that the halves then share is a list of the dead,
//! so they meet when one calls an old address and a node of the other answers.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use crate::node::Node;
use crate::protocol::ids::NodeId;
use crate::protocol::member::Member;

/// One is enough to join two halves. The rest is room for callers from other clusters.
const MOST_CALLERS: usize = 8;

/// Strangers that called here, each with the node that it wanted. They are kept because our roster may be on its way.
#[derive(Debug, Default)]
pub(crate) struct Callers(VecDeque<(Arc<Member>, NodeId)>);

impl Node {
    pub(crate) fn on_wrong_number(&mut self, caller: Arc<Member>, wanted: NodeId) {
        if self.member(caller.id).is_none() {
            self.callers.0.push_front((caller, wanted));
            self.callers.0.truncate(MOST_CALLERS);
        }
    }

    /// A stranger is one of us only if we too know whom it wanted: an address may have passed to another cluster.
    pub(crate) fn call_back(&mut self) {
        for (caller, wanted) in mem::take(&mut self.callers.0) {
            let id = caller.id;
            match (self.member(id), self.member(wanted)) {
                (Some(_), _) => {}
                (None, None) => self.callers.0.push_back((caller, wanted)),
                (None, Some(_)) => {
                    self.on_met(caller);
                    self.add_neighbour(id);
                }
            }
        }
    }
}
