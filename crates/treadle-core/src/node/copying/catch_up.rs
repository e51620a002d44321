//! Holding a restarted node back as "catching up" until the replicas that were lost with its predecessor are replaced.
//!
//! A rolling restart that went on to the next node any sooner could destroy the last replica of an object. A node that
//! joins a cluster which has ever stored a replica therefore asks every other node to answer once its repairs are done. It
//! takes work and replicas like any other node meanwhile: only its report, which `treadle up` and the readiness probe
//! wait on, says that it is catching up.
//!
//! The wait always ends. A holder does not wait for replicas that cannot be replaced, and the newcomer does not wait
//! for a holder that it has given up on.

use crate::node::Node;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode};
use crate::protocol::time::Time;
use crate::{Map, Set};

/// The most questions that a newcomer has unanswered at a time, so that it does not watch a whole large cluster at
/// once.
const QUESTIONS_AT_ONCE: usize = 64;

/// The newcomer's side: which nodes have yet to say that their repairs are done.
#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    is_under_way: bool,
    asked: Set<NodeId>,
    awaited: Set<NodeId>,
}

/// The holder's side: the newcomers that wait for this node's repairs, and when each asked.
pub(crate) type RepairWaiters = Map<NodeId, Time>;

impl CatchUp {
    pub fn start(&mut self) {
        self.is_under_way = true;
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    pub fn answered(&mut self, node: NodeId) {
        self.awaited.remove(&node);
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

impl Node {
    /// Call this when the roster has arrived. The machine that this node replaces may have vanished too lately to be
    /// listed as lost. A new cluster is not asked anything, so a thousand nodes can start together without each talking
    /// to all the others.
    pub(crate) fn catch_up_if_a_replica_may_be_lost(&mut self) {
        if self.membership.replicas_exist()
            || self.membership.member_states().any(|member_state| !member_state.status.is_running())
        {
            self.catch_up.start();
        }
    }

    /// Another node that is listed at this node's address is its predecessor, even if nobody has noticed its death.
    pub(crate) fn catch_up_if_predecessor(&mut self, member_state: &MemberState) {
        if (member_state.member.port, &member_state.member.host) == (self.me.port, &self.me.host) {
            self.catch_up.start();
        }
    }

    pub(crate) fn tend_catch_up(&mut self) {
        if self.catch_up.is_under_way() {
            let running =
                self.membership.member_states().filter(|it| it.status != MemberStatus::Silent).map(|it| it.member.id);
            let is_reachable = |&node: &NodeId| node != self.me.id && self.health(node.into()) < Health::GivenUp;
            let reachable = running.filter(is_reachable).collect();
            for node in self.catch_up.advance(&reachable) {
                self.tell_node(node, NodeToNode::AwaitRepairs(self.membership.own().clone()));
            }
            self.catch_up.awaited.iter().for_each(|&node| self.liveness.watch(self.now, node.into()));
        }

        let is_done = |&(_, &asked_at): &(&NodeId, &Time)| self.repairs_are_done_since(asked_at);
        for node in self.repair_waiters.iter().filter(is_done).map(|(&node, _)| node).collect::<Vec<_>>() {
            self.repair_waiters.remove(&node);
            self.tell_node(node, NodeToNode::RepairsDone);
        }
    }

    /// The newcomer's listing is merged first, so that the next assessment counts it as a place to put replicas.
    pub(crate) fn on_await_repairs(&mut self, member_state: MemberState) {
        let newcomer = member_state.member.id;
        self.hear(GossipUpdate::Node(member_state), Some(newcomer));
        self.repair_waiters.insert(newcomer, self.now);
    }

    /// The predecessor's death may not have been noticed here yet, so every sibling must first have been heard from
    /// since the question came, or have been given up on.
    fn repairs_are_done_since(&self, asked_at: Time) -> bool {
        let is_judged = |node: NodeId| match self.health(node.into()) {
            _ if self.membership.member_state(node).is_none() => true,
            Health::Healthy => self.liveness.silence(self.now, node.into()) < self.now - asked_at,
            Health::Suspect => false,
            Health::GivenUp | Health::Dead => true,
        };
        self.replicas.siblings().all(is_judged) && self.replicator.is_settled_since(self.now, asked_at)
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
            next.iter().for_each(|&node| catch_up.answered(node));
            asked.extend(next);
        }
        assert_eq!((asked.len(), asked.into_iter().collect::<Set<_>>()), (200, nodes(200)));
    }

    #[test]
    fn a_node_that_does_not_answer_is_waited_for_only_while_it_is_reachable() {
        let mut catch_up = CatchUp::default();
        catch_up.start();
        catch_up.advance(&nodes(2));
        catch_up.answered(NodeId::from_bits(0));
        assert!(catch_up.advance(&nodes(2)).is_empty() && catch_up.is_under_way());
        assert!(catch_up.advance(&nodes(1)).is_empty() && !catch_up.is_under_way());
    }
}
