//! The results that a drained node has left with other nodes, because this process was silent.
//!
//! They are taken in just before their node counts as dead. Until then the node itself may still deliver them, and afterwards their
//! attempts are lost. So the news of such a death waits for them. Nobody else knows which nodes keep them, if any do, so every
//! node is asked, and answers behind what it has kept. The wait ends when all have answered or been given up on.

use super::Owner;
use super::session::Context;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::MemberState;
use crate::protocol::message::{AttemptReport, LeftResult, NodeToOwner, OwnerToNode, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::{Map, Set};

pub(super) type LeftResults = Map<NodeId, OfNode>;

#[derive(Debug, Default)]
pub(super) struct OfNode {
    reports: Vec<AttemptReport>,
    /// Each keeper sends them all, in the same order.
    seen: Set<AttemptId>,
    is_complete: bool,
    /// This is set once the node is known to have left.
    awaited_until: Option<Time>,
    /// The latest question to the nodes, and those that have yet to answer it.
    question: Option<(RequestId, Set<NodeId>)>,
}

impl Owner {
    pub(super) fn on_left_result(&mut self, LeftResult { node, report, is_last }: LeftResult) {
        if !self.ctx.is_dead(node) && self.has_attempts_on(node) {
            let results = self.left_results.entry(node).or_default();
            if !results.seen.insert(report.attempt_id) {
                results.is_complete |=
                    is_last && results.reports.last().is_some_and(|it| it.attempt_id == report.attempt_id);
                return;
            }
            results.reports.push(report);
            results.is_complete = is_last;
            results.awaited_until = results.awaited_until.map(|_| self.ctx.now() + GIVE_UP_AFTER);
        }
    }

    /// Call this before `on_death`, for a node that may have left results for some process.
    pub(super) fn expect_left_results(&mut self, node: NodeId) {
        if !self.ctx.is_dead(node) && self.has_attempts_on(node) {
            let until = self.ctx.now() + GIVE_UP_AFTER;
            self.left_results.entry(node).or_default().awaited_until.get_or_insert(until);
            self.ctx.subscribe_to_membership();
        }
    }

    pub(super) fn on_left_results_sent(&mut self, from: NodeId, id: RequestId) {
        let questions = self.left_results.values_mut().filter_map(|it| it.question.as_mut());
        questions.filter(|(asked, _)| *asked == id).for_each(|(_, awaited)| _ = awaited.remove(&from));
    }

    /// Returns whether some node may yet send what the `departed` one has left.
    fn ask_for_left_results(&mut self, departed: NodeId) -> bool {
        let (ctx, question) = (&mut self.ctx, &mut self.left_results.entry(departed).or_default().question);
        if !ctx.cluster().has_membership() || ctx.cluster().may_lack_members() || ctx.is_cut_off() {
            return true;
        }
        let has_gone = |ctx: &Context, node| !ctx.may_be_alive(node) || ctx.is_given_up(node);
        // A keeper that is drained in turn may pass the results to a node that has answered already.
        let has_drained = |&node: &NodeId| {
            !ctx.may_be_alive(node) && ctx.cluster().member_state(node).is_some_and(MemberState::may_have_left_results)
        };
        question.take_if(|(_, awaited)| awaited.iter().any(has_drained));
        let (_, awaited) = question.get_or_insert_with(|| {
            let nodes = Set::from_iter(ctx.cluster().known_nodes().filter(|&it| it != departed && !has_gone(ctx, it)));
            let id = ctx.new_request();
            nodes.iter().for_each(|&node| ctx.send_to_node(node, OwnerToNode::AskForLeftResults(id)));
            (id, nodes)
        });
        !awaited.iter().all(|&node| has_gone(ctx, node))
    }

    fn has_attempts_on(&self, node: NodeId) -> bool {
        self.tasks.in_flight().nodes().any(|it| it == node)
    }

    /// Takes in what a dead node has left. Returns false, and does nothing, if that may still be on its way.
    pub(super) fn take_left_results(&mut self, node: NodeId) -> bool {
        let is_awaited = |it: &OfNode| !it.is_complete && it.awaited_until.is_some_and(|until| self.ctx.now() < until);
        if self.left_results.get(&node).is_some_and(is_awaited) && self.ask_for_left_results(node) {
            return false;
        }
        for report in self.left_results.remove(&node).into_iter().flat_map(|it| it.reports) {
            // A report that has arrived before would be taken for a loser's, and its replicas deleted.
            let (attempt, item) = (self.tasks.in_flight().get(report.attempt_id.task()), report.attempt_id.record.item);
            if attempt.is_some_and(|it| it.node == node && (item == 0 || item == it.yielded.count + 1)) {
                self.on_node_message(node, NodeToOwner::AttemptEnded(report));
                self.route_component_events();
            }
        }
        true
    }

    pub(super) fn review_left_results(&mut self) {
        let departed = self.left_results.iter().filter(|(_, it)| it.awaited_until.is_some()).map(|(&node, _)| node);
        for node in Vec::from_iter(departed.filter(|&node| node != self.ctx.node().id)) {
            self.on_death(node.into());
        }
    }
}
