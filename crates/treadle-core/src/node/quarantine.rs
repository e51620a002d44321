//! Decides when this node starts *suspect* work: that which was lost with another node, and may be what brought that node down.
//!
//! **Guarantees.** The node is *exposed* from when such work could start until the last of it has ended, and starts it only once the
//! replicator has found a refuge for its stripes (`replicator/refuges.rs`). So it does not matter when the work strikes, or on how
//! many nodes at once. The work already has its slot, its worker and its inputs, so where nothing must be copied it waits for one round trip.
//!
//! The work may take the whole machine. So if the cluster has another, this machine's other nodes are exposed too, and find refuges first.
//!
//! **Left to others.** Owners mark the work, and put it on as few nodes as they can (`owner/placement/quarantine.rs`).

use std::time::Duration;

use super::cluster::Peers;
use super::context::Context;
use super::executor::Executor;
use super::replicator::{Danger, Replicator};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::Health;
use crate::protocol::message::{NodeToNode, RequestId, SiblingMessage};
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Ward {
    /// Some suspect work has started here, and had not ended at the last tick.
    has_running_work: bool,
    /// The restarted actors that are still suspect, by their constructors, each with its probation and when that began.
    actors: Map<AttemptId, (Duration, Time)>,
    /// The nodes of this machine that have suspect work, each with its warning while that has yet to be answered.
    warned_by: Map<NodeId, Option<RequestId>>,
    has_answered_a_warning: bool,
    /// The nodes of this machine that have been warned of this node's work.
    warned: Set<NodeId>,
    /// The warning of the work that is held now, and the nodes that have yet to answer it.
    warning: Option<(RequestId, Set<NodeId>)>,
    has_news: bool,
}

impl Ward {
    pub fn needs_review(&self, replicator: &Replicator, executor: &Executor) -> bool {
        self.has_news || executor.has_begun_to_hold() || replicator.has_news_of_refuges()
    }

    pub fn review(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        replicator: &mut Replicator,
        executor: &mut Executor,
    ) {
        self.has_news = false;
        let holds_work = executor.holds_suspect_work();
        let are_siblings_secure = holds_work && self.warn_siblings(ctx, peers);
        let danger = self.danger(holds_work);
        replicator.set_danger(ctx, danger);
        if danger.waits && replicator.secure(ctx, peers) {
            for (&sibling, warning) in &mut self.warned_by {
                warning.take().into_iter().for_each(|id| send(ctx, sibling, SiblingMessage::Secured(id)));
                self.has_answered_a_warning = true;
            }
            if are_siblings_secure {
                let constructors = executor.release_suspect_work().into_iter();
                self.actors.extend(constructors.map(|(constructor, probation)| (constructor, (probation, ctx.now()))));
                (self.has_running_work, self.warning) = (true, None);
            }
            replicator.set_danger(ctx, self.danger(holds_work && !are_siblings_secure));
        }
        self.warning.take_if(|_| !holds_work);
        if !holds_work && !self.has_running_work {
            self.warned.drain().for_each(|sibling| send(ctx, sibling, SiblingMessage::WorkEnded));
        }
    }

    fn danger(&mut self, holds_work: bool) -> Danger {
        self.has_answered_a_warning &= !self.warned_by.is_empty();
        Danger {
            waits: holds_work || self.warned_by.values().any(Option::is_some),
            has_own_work: holds_work || self.has_running_work,
            runs_here: self.has_running_work,
            runs_on_machine: self.has_running_work || self.has_answered_a_warning,
        }
    }

    /// Returns whether every other node of this machine that answers has found refuges for the work that is held here.
    fn warn_siblings(&mut self, ctx: &mut Context, peers: &mut Peers) -> bool {
        let (_, awaited) = self.warning.get_or_insert_with(|| {
            let (id, spans_machines) = (ctx.new_request_id(), peers.membership().other_machines() > 0);
            let is_sibling = |&node: &NodeId| spans_machines && ctx.is_on_this_machine(node);
            let siblings = Set::from_iter(peers.membership().others().filter(is_sibling));
            siblings.iter().for_each(|&sibling| send(ctx, sibling, SiblingMessage::Warning(id)));
            self.warned.extend(&siblings);
            (id, siblings)
        });
        awaited.retain(|&sibling| peers.is_healthy(ctx, sibling) && peers.status(sibling).is_running());
        awaited.iter().for_each(|&sibling| peers.watch(ctx, sibling));
        awaited.is_empty()
    }

    pub fn on_message(&mut self, sibling: NodeId, message: SiblingMessage) {
        self.has_news = true;
        match (message, &mut self.warning) {
            (SiblingMessage::Warning(id), _) => _ = self.warned_by.insert(sibling, Some(id)),
            (SiblingMessage::WorkEnded, _) => _ = self.warned_by.remove(&sibling),
            (SiblingMessage::Secured(id), Some((latest, awaited))) if id == *latest => _ = awaited.remove(&sibling),
            (SiblingMessage::Secured(_), _) => {}
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers, replicator: &mut Replicator, executor: &mut Executor) {
        // A sibling that has been given up on may yet hear this node, and would wait for its answer without end.
        let forgotten_from = |warning: &Option<_>| if warning.is_some() { Health::Dead } else { Health::GivenUp };
        self.warned_by.retain(|&sibling, warning| peers.health(ctx, sibling) < forgotten_from(warning));
        self.warned_by.keys().for_each(|&sibling| peers.watch(ctx, sibling));
        if self.has_running_work {
            self.actors.retain(|&constructor, (probation, since)| {
                *since = if executor.has_task(constructor) { ctx.now() } else { *since };
                ctx.now() - *since < *probation && (executor.has_task(constructor) || executor.hosts(constructor))
            });
            self.has_running_work = !self.actors.is_empty() || executor.runs_suspect_tasks();
        }
        self.review(ctx, peers, replicator, executor);
    }

    pub fn is_exposed(&self) -> bool {
        self.has_running_work || !self.warned_by.is_empty()
    }
}

fn send(ctx: &mut Context, sibling: NodeId, message: SiblingMessage) {
    if !ctx.is_dead(sibling) {
        ctx.send_to_node(sibling, NodeToNode::Sibling(message));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::{cluster_with, node, sent_to_nodes, wait};
    use crate::protocol::timing::TICK;

    #[test]
    fn a_warning_is_answered_although_its_sender_has_been_given_up_on() {
        let (sibling, id) = (NodeId::new(0, 1), RequestId(1));
        let (mut ctx, mut cluster) = cluster_with([sibling, node(1)]);
        while cluster.peers().health(&ctx, sibling) < Health::GivenUp {
            cluster.peers_mut().watch(&ctx, sibling);
            wait(&mut ctx, TICK);
            cluster.run_failure_detector(&mut ctx, |_| false);
        }
        let (mut ward, mut executor) = (Ward::default(), Executor::new(ctx.member()));
        ward.on_message(sibling, SiblingMessage::Warning(id));
        ward.tick(&mut ctx, cluster.peers_mut(), &mut Replicator::default(), &mut executor);
        let is_answer = |(_, it): &(_, NodeToNode)| matches!(it, NodeToNode::Sibling(SiblingMessage::Secured(_)));
        assert!(sent_to_nodes(&mut ctx).iter().any(is_answer));
    }
}
