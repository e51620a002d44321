//! Merges two parts of a cluster that have never heard of each other.
//!
//! A cluster splits like that when two new nodes join through different nodes, and both of those die before they pass
//! the news on. The two parts then share only a list of dead nodes. They meet when a node of one part dials a dead
//! node's address, and a node of the other part answers there.

use std::collections::VecDeque;
use std::sync::Arc;

use super::membership::Membership;
use crate::protocol::ids::NodeId;
use crate::protocol::member::Member;

/// One caller is enough to merge two parts. The rest of the room is for callers from unrelated clusters.
const MOST_CALLERS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct ClusterMerge {
    /// Unknown nodes that dialled this node's address, newest first, each with the node that it wanted. They are kept
    /// because this node's membership may still be on its way.
    callers: VecDeque<(Arc<Member>, NodeId)>,
}

impl ClusterMerge {
    pub fn on_misdirected_dial(&mut self, membership: &Membership, caller: Arc<Member>, wanted: NodeId) {
        if membership.member_state(caller.id).is_none() {
            self.callers.push_front((caller, wanted));
            self.callers.truncate(MOST_CALLERS);
        }
    }

    /// Returns the callers that should be added to the membership. A caller belongs to this cluster only if the node
    /// that it wanted is listed here too, because an address may have passed to another cluster.
    pub fn take_callers_of_this_cluster(&mut self, membership: &Membership) -> Vec<Arc<Member>> {
        let is_listed = |node: NodeId| membership.member_state(node).is_some();
        let mut found: Vec<Arc<Member>> = Vec::new();
        self.callers.retain(|(caller, wanted)| {
            let is_known = is_listed(caller.id) || found.iter().any(|member| member.id == caller.id);
            found.extend((!is_known && is_listed(*wanted)).then(|| caller.clone()));
            !is_known && !is_listed(*wanted)
        });
        found
    }
}
