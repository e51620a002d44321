//! Keeps a node that has joined catching up until the next machine can be restarted without losing anything.
//!
//! That is so once every saved object and job record has the copies that it asked for, on two machines where there are
//! two. No node knows that alone, so the joining node asks every node, itself included, and `repair_waiters` answers
//! for each. A node takes its answer back if it finds a shortage later. Meanwhile the joining node takes work and
//! replicas like any other node.
//!
//! A node that does not answer is waited for until it is listed as silent. It is then *absent*, and the question is
//! asked afresh, so that the owners can say whether the cluster can do without it. Nothing else is excused, so the wait
//! lasts for as long as a replica cannot be replaced.
//!
//! A driver whose own node is absent or dead cannot be asked. While only one machine is missing, each of its objects
//! has a holder that speaks for it. Otherwise the driver is waited for, until it is heard again or its job is stopped.

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::message::RequestId;
use crate::protocol::report::Obstacle;
use crate::{Map, Set};

/// A joining node watches at most this many nodes, and has at most this many questions open that have had no answer at all.
/// It does not wait for one node's obstacle to go before it asks the next, since each later question has the stores read again.
const QUESTIONS_AT_ONCE: usize = 64;

#[derive(Debug, Default)]
pub(super) enum CatchUp {
    #[default]
    NotBegun,
    UnderWay(Round),
    Done,
}

/// One question, which is asked of every node that is not absent.
#[derive(Debug)]
pub(super) struct Round {
    id: RequestId,
    absent: Set<NodeId>,
    /// The nodes of the drivers that are waited for because they cannot be asked.
    lost_hosts: Set<NodeId>,
    /// The nodes that have been asked, each with what it last gave as the reason to wait.
    answers: Map<NodeId, Option<Obstacle>>,
}

#[derive(Debug)]
pub(super) struct Question {
    pub id: RequestId,
    pub absent: Vec<NodeId>,
    pub to: Vec<NodeId>,
}

impl CatchUp {
    /// A node catches up only once.
    pub fn start(&mut self, ctx: &mut Context) {
        if matches!(self, Self::NotBegun) {
            *self = Self::UnderWay(Round::new(ctx, Set::default(), Set::default()));
        }
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self, Self::UnderWay(_))
    }

    /// Returns the most telling of the reasons to wait, with the node that gave it.
    pub fn obstacle(&self) -> Option<(Obstacle, NodeId)> {
        let Self::UnderWay(round) = self else { return None };
        round.awaited().chain(round.lost_hosts.iter().map(|&node| (Obstacle::DriverOutOfReach, node))).max()
    }

    pub fn on_answer(&mut self, node: NodeId, id: RequestId, obstacle: Option<Obstacle>) {
        if let Self::UnderWay(round) = self
            && round.id == id
        {
            round.answers.entry(node).and_modify(|answer| *answer = obstacle);
        }
    }

    /// Returns the question that the caller must send now, if the node is still catching up.
    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) -> Option<Question> {
        if !self.is_under_way() {
            return None;
        }
        // Gossip from a node that was isolated lists healthy nodes as silent, so this node must find them silent too.
        let is_absent = |&node: &NodeId| peers.status(node) == MemberStatus::Silent && !peers.is_healthy(ctx, node);
        let members = peers.membership().member_states().filter(|state| state.status < MemberStatus::Expired);
        let (absent, present) = members.map(|state| state.member.id).partition(is_absent);
        let lost_hosts = lost_hosts(peers, &absent);
        let question = self.advance(ctx, &present, absent, lost_hosts);
        if let Self::UnderWay(round) = self {
            round.watched().for_each(|node| peers.watch(ctx, node));
        }
        question
    }

    fn advance(
        &mut self,
        ctx: &mut Context,
        present: &Set<NodeId>,
        absent: Set<NodeId>,
        lost_hosts: Set<NodeId>,
    ) -> Option<Question> {
        let Self::UnderWay(round) = self else { return None };
        // A node that has died since it was asked may have taken replicas with it, which the others must look for.
        let has_lost_a_node = round.answers.keys().any(|node| !present.contains(node));
        if round.absent != absent || round.lost_hosts != lost_hosts || has_lost_a_node {
            *round = Round::new(ctx, absent, lost_hosts);
        }
        let unasked = present.iter().copied().filter(|node| !round.answers.contains_key(node));
        let to: Vec<NodeId> = unasked.take(QUESTIONS_AT_ONCE.saturating_sub(round.unanswered().count())).collect();
        round.answers.extend(to.iter().map(|&node| (node, Some(Obstacle::NoAnswer))));
        if round.awaited().next().is_none() && round.lost_hosts.is_empty() {
            *self = Self::Done;
            return None;
        }
        Some(Question { id: round.id, absent: round.absent.iter().copied().collect(), to })
    }
}

/// Returns the absent and dead nodes to which drivers were last attached, if an object may have lost one replica and
/// have the other on an absent node. A node that has drained took no replica with it.
fn lost_hosts(peers: &Peers, absent: &Set<NodeId>) -> Set<NodeId> {
    let Some(first) = absent.iter().next() else { return Set::default() };
    let is_crashed = |state: &MemberState| state.status == MemberStatus::Dead && !state.has_drained();
    let is_second_loss = absent.iter().any(|node| node.machine() != first.machine())
        || peers.membership().member_states().any(is_crashed);
    let is_lost = |node: &NodeId| absent.contains(node) || peers.status(*node) == MemberStatus::Dead;
    peers.membership().nodes_of_drivers().filter(|node| is_second_loss && is_lost(node)).collect()
}

impl Round {
    fn new(ctx: &mut Context, absent: Set<NodeId>, lost_hosts: Set<NodeId>) -> Self {
        Self { id: ctx.new_request_id(), absent, lost_hosts, answers: Map::default() }
    }

    fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.awaited().filter(|(obstacle, _)| *obstacle == Obstacle::NoAnswer).map(|(_, node)| node)
    }

    fn watched(&self) -> impl Iterator<Item = NodeId> {
        let held_up = self.awaited().filter(|(obstacle, _)| *obstacle != Obstacle::NoAnswer).map(|(_, node)| node);
        self.unanswered().chain(held_up).take(QUESTIONS_AT_ONCE)
    }

    fn awaited(&self) -> impl Iterator<Item = (Obstacle, NodeId)> {
        self.answers.iter().filter_map(|(&node, &obstacle)| Some((obstacle?, node)))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::node::testing::{context, node};

    fn nodes(machines: Range<u32>) -> Set<NodeId> {
        machines.map(node).collect()
    }

    fn started() -> (Context, CatchUp) {
        let (mut ctx, mut catch_up) = (context(), CatchUp::default());
        catch_up.start(&mut ctx);
        (ctx, catch_up)
    }

    #[test]
    fn every_node_is_asked_once_and_only_a_few_at_a_time() {
        let ((mut ctx, mut catch_up), mut asked) = (started(), Vec::new());
        while let Some(Question { id, to, .. }) = catch_up.advance(&mut ctx, &nodes(0..200), nodes(0..0), nodes(0..0)) {
            assert!(to.len() <= QUESTIONS_AT_ONCE);
            to.iter().for_each(|&node| catch_up.on_answer(node, id, None));
            asked.extend(to);
        }
        assert_eq!((asked.len(), asked.into_iter().collect::<Set<_>>()), (200, nodes(0..200)));
        catch_up.start(&mut ctx);
        assert!(!catch_up.is_under_way());
    }

    #[test]
    fn nodes_that_are_verifying_do_not_keep_the_others_from_being_asked() {
        let ((mut ctx, mut catch_up), mut asked) = (started(), 0);
        for _ in 0..4 {
            let Question { id, to, .. } =
                catch_up.advance(&mut ctx, &nodes(0..200), nodes(0..0), nodes(0..0)).expect("no node has finished");
            to.iter().for_each(|&node| catch_up.on_answer(node, id, Some(Obstacle::Verification)));
            asked += to.len();
        }
        assert!(matches!(&catch_up, CatchUp::UnderWay(round) if round.watched().count() == QUESTIONS_AT_ONCE));
        assert_eq!(asked, 200);
    }

    #[test]
    fn the_others_are_asked_again_when_a_node_becomes_absent_and_may_take_an_answer_back() {
        let (mut ctx, mut catch_up) = started();
        let first = catch_up.advance(&mut ctx, &nodes(0..2), nodes(0..0), nodes(0..0)).expect("no node has answered");
        catch_up.on_answer(node(0), first.id, None);
        assert_eq!(catch_up.obstacle(), Some((Obstacle::NoAnswer, node(1))));

        let second =
            catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).expect("the answer is out of date");
        assert_eq!((&second.to[..], &second.absent[..]), (&[node(0)][..], &[node(1)][..]));
        for (id, obstacle) in [(second.id, None), (second.id, Some(Obstacle::ShortOfReplicas)), (first.id, None)] {
            catch_up.on_answer(node(0), id, obstacle);
        }
        assert!(catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).is_some());
        catch_up.on_answer(node(0), second.id, None);
        assert!(catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).is_none());
    }
}
