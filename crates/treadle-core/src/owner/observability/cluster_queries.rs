//! Questions about the cluster: which nodes it has, and what each node reports of itself.

use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{NodeId, OperationId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::OwnerToNode;
use crate::protocol::report::NodeReport;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct ClusterQueries {
    /// The `membership` calls that wait for the first membership message.
    awaiting_membership: Set<OperationId>,
    /// The `reports` calls that wait for the first membership message, and so have asked no node yet.
    unasked: Set<OperationId>,
    collecting: Map<OperationId, ReportCollection>,
}

#[derive(Debug)]
struct ReportCollection {
    awaited: Set<NodeId>,
    reports: Vec<NodeReport>,
}

/// A process that has given up on its node answers from what it knows, because the membership may never arrive.
fn must_await_membership(ctx: &Context) -> bool {
    !ctx.cluster().has_membership() && !ctx.has_no_node()
}

/// Every node, with this process's own view of its health where that is worse than the gossiped status.
fn membership(ctx: &Context) -> Answer {
    let judge = |state: &MemberState| {
        let node = state.member.id;
        let status = match ctx.health(node) {
            Health::GivenUp if state.status == MemberStatus::Degraded => MemberStatus::Degraded,
            Health::Healthy | Health::Suspect if ctx.cluster().may_refute_silence(node) => MemberStatus::Alive,
            Health::Healthy | Health::Suspect => ctx.cluster().status(node).unwrap_or(state.status),
            Health::GivenUp => state.status.max(MemberStatus::Silent),
            Health::Dead => MemberStatus::Dead,
        };
        MemberState { status, ..state.clone() }
    };
    Answer::Membership(
        ctx.cluster().member_states().filter(|it| it.status != MemberStatus::Expired).map(judge).collect(),
    )
}

impl ClusterQueries {
    pub fn membership(&mut self, ctx: &mut Context) -> Step {
        ctx.subscribe_to_membership();
        if !must_await_membership(ctx) {
            return Step::Done(membership(ctx));
        }
        let operation = ctx.open_operation();
        self.awaiting_membership.insert(operation);
        Step::Pending(operation)
    }

    pub fn reports(&mut self, ctx: &mut Context) -> Step {
        ctx.subscribe_to_membership();
        let operation = ctx.open_operation();
        self.unasked.insert(operation);
        self.advance(ctx);
        Step::Pending(operation)
    }

    pub fn on_report(&mut self, ctx: &mut Context, operation: OperationId, report: NodeReport) {
        if let Some(collection) = self.collecting.get_mut(&operation) {
            collection.awaited.remove(&report.member_state.member.id);
            collection.reports.push(report);
            self.advance(ctx);
        }
    }

    /// Answers every query that can be answered now. Call this when the membership or the health of a node has changed.
    /// A node that is not healthy is not waited for.
    pub fn advance(&mut self, ctx: &mut Context) {
        if must_await_membership(ctx) {
            return self.answer_complete_collections(ctx);
        }
        self.awaiting_membership.drain().for_each(|operation| ctx.answer(operation, membership(ctx)));
        for operation in self.unasked.drain() {
            let nodes = ctx.cluster().members().map(|member| member.id);
            let awaited: Set<NodeId> = nodes.filter(|&node| ctx.health(node) == Health::Healthy).collect();
            awaited.iter().for_each(|&node| ctx.send_to_node(node, OwnerToNode::AskReport(operation)));
            self.collecting.insert(operation, ReportCollection { awaited, reports: Vec::new() });
        }
        self.answer_complete_collections(ctx);
    }

    fn answer_complete_collections(&mut self, ctx: &mut Context) {
        let is_complete = |it: &ReportCollection| it.awaited.iter().all(|&node| ctx.health(node) != Health::Healthy);
        for (operation, collection) in self.collecting.extract_if(|_, it| is_complete(it)).collect::<Vec<_>>() {
            ctx.answer(operation, Answer::Reports(collection.reports));
        }
    }

    /// The nodes that owe a report.
    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.collecting.values().flat_map(|collection| collection.awaited.iter().copied())
    }

    pub fn forget(&mut self, operation: OperationId) {
        self.awaiting_membership.remove(&operation);
        self.unasked.remove(&operation);
        self.collecting.remove(&operation);
    }

    pub fn check_invariants(&self, ctx: &Context) {
        let mut operations = self.awaiting_membership.iter().chain(&self.unasked).chain(self.collecting.keys());
        assert!(operations.all(|&operation| ctx.is_unanswered(operation)), "a query outlived its operation");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_node;
    use crate::protocol::ids::Endpoint;

    #[test]
    fn reports_are_asked_only_of_healthy_nodes_and_a_node_that_falls_silent_is_not_waited_for() {
        let (mut ctx, mut queries) = (Context::sample_driver(), ClusterQueries::default());
        let nodes = [1, 2, 3, 4].map(|number| Endpoint::Node(sample_node(number)));
        ctx.set_health(&nodes[3..], Health::Suspect);
        let Step::Pending(operation) = queries.reports(&mut ctx) else { panic!("no node has answered") };
        assert_eq!(queries.watched_nodes().count(), 3);
        ctx.set_health(&nodes[1..], Health::Suspect);
        queries.advance(&mut ctx);
        assert!(ctx.is_unanswered(operation));
        queries.collecting.get_mut(&operation).expect("it is unanswered").awaited.remove(&sample_node(1));
        queries.advance(&mut ctx);
        assert!(matches!(ctx.take_answer(operation), Some(Answer::Reports(_))));
    }
}
