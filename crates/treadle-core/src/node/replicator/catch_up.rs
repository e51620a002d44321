//! Reports a restarted node as catching up until the replicas that were lost with its predecessor have been replaced.
//!
//! A rolling restart that went on to the next node any sooner could destroy the last replica of an object. So a node
//! that joins a cluster which has ever stored a replica asks every other node to answer once its repairs are done.
//! Meanwhile the joining node takes work and replicas like any other node. Only its report says that it is catching up,
//! and `treadle up` and the readiness probe wait on that report.
//!
//! A holder first has its co-holders verify their replicas, so that a damaged replica is replaced too.
//!
//! The wait always ends. A holder does not wait for replicas that cannot be read or replaced, and the joining node does
//! not wait for a holder that it has given up on.

use crate::Set;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::NodeToNode;

/// A joining node has at most this many questions unanswered, so that it does not watch the whole of a large cluster at
/// once.
const QUESTIONS_AT_ONCE: usize = 64;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    is_under_way: bool,
    /// The nodes that have been asked, and those of them that have not answered.
    asked: Set<NodeId>,
    awaited: Set<NodeId>,
}

impl CatchUp {
    pub fn start(&mut self) {
        self.is_under_way = true;
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    pub fn on_answer(&mut self, node: NodeId) {
        self.awaited.remove(&node);
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        if !self.is_under_way {
            return;
        }
        let members = peers.membership().member_states().filter(|state| state.status != MemberStatus::Silent);
        let is_reachable = |&node: &NodeId| node != ctx.me() && peers.health(ctx, node) < Health::GivenUp;
        let reachable = members.map(|state| state.member.id).filter(is_reachable).collect();
        for node in self.advance(&reachable) {
            ctx.send_to_node(node, NodeToNode::AwaitRepairs(peers.membership().own().clone()));
        }
        self.awaited.iter().for_each(|&node| peers.watch(ctx, node));
    }

    /// Takes the other nodes that can still be expected to answer, and returns those to ask now.
    fn advance(&mut self, reachable: &Set<NodeId>) -> Vec<NodeId> {
        self.awaited.retain(|node| reachable.contains(node));
        let unasked = reachable.iter().copied().filter(|node| !self.asked.contains(node));
        let next: Vec<NodeId> = unasked.take(QUESTIONS_AT_ONCE - self.awaited.len()).collect();
        self.asked.extend(&next);
        self.awaited.extend(&next);
        if self.awaited.is_empty() {
            *self = Self::default();
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(count: u64) -> Set<NodeId> {
        (0..count).map(NodeId::from_bits).collect()
    }

    #[test]
    fn every_node_is_asked_once_and_only_a_few_at_a_time() {
        let (mut catch_up, mut asked) = (CatchUp::default(), Vec::new());
        catch_up.start();
        while catch_up.is_under_way() {
            let next = catch_up.advance(&nodes(200));
            assert!(next.len() <= QUESTIONS_AT_ONCE);
            next.iter().for_each(|&node| catch_up.on_answer(node));
            asked.extend(next);
        }
        assert_eq!((asked.len(), asked.into_iter().collect::<Set<_>>()), (200, nodes(200)));
    }

    #[test]
    fn a_node_that_does_not_answer_is_waited_for_only_while_it_is_reachable() {
        let mut catch_up = CatchUp::default();
        catch_up.start();
        catch_up.advance(&nodes(2));
        catch_up.on_answer(NodeId::from_bits(0));
        assert!(catch_up.advance(&nodes(2)).is_empty() && catch_up.is_under_way());
        assert!(catch_up.advance(&nodes(1)).is_empty() && !catch_up.is_under_way());
    }
}
