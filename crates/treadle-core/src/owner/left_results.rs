//! The results that a drained node has left with other nodes, because this process was silent.
//!
//! They are taken in just before their node counts as dead. Until then the node itself may still deliver them, and afterwards their
//! attempts are lost. So the news of such a death waits for them, until their keepers would be given up on.

use super::Owner;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{AttemptReport, LeftResult, NodeToOwner};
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
        }
    }

    fn has_attempts_on(&self, node: NodeId) -> bool {
        self.tasks.in_flight().nodes().any(|it| it == node)
    }

    /// Takes in what a dead node has left. Returns false, and does nothing, if that may still be on its way.
    pub(super) fn take_left_results(&mut self, node: NodeId) -> bool {
        let is_awaited = |it: &OfNode| !it.is_complete && it.awaited_until.is_some_and(|until| self.ctx.now() < until);
        if self.left_results.get(&node).is_some_and(is_awaited) {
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
