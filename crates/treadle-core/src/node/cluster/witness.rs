//! Nodes that others call silent, but that still answer this one. Its own processes take its word over the rumour.
//! Nobody else is told: a node that most cannot reach is best left out of their plans.

use crate::Set;
use crate::node::Node;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::NodeToOwner;

#[derive(Debug, Default)]
pub(crate) struct StillHeard(Set<NodeId>);

impl Node {
    pub(super) fn bear_witness(&mut self) {
        let is_accused =
            |&node: &NodeId| self.membership.member_state(node).is_some_and(|it| it.status == MemberStatus::Silent);
        let heard: Set<NodeId> = self.liveness.answering_nodes().filter(is_accused).collect();
        // Our word must not lapse merely because our business with them has paused.
        heard.iter().for_each(|&node| self.liveness.watch(self.now, node.into()));
        if heard != self.still_reachable.0 {
            self.still_reachable.0 = heard;
            self.gossip.followers().collect::<Vec<_>>().into_iter().for_each(|owner| self.tell_who_is_heard(owner));
        }
    }

    pub(super) fn bear_witness_to_newcomer(&mut self, owner: OwnerId) {
        if !self.still_reachable.0.is_empty() {
            self.tell_who_is_heard(owner);
        }
    }

    fn tell_who_is_heard(&mut self, owner: OwnerId) {
        self.tell_owner(owner, NodeToOwner::StillReachable(self.still_reachable.0.iter().copied().collect()));
    }
}
