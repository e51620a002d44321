//! Calling a node silent, and its answer. Its own neighbours may be the very nodes that cannot reach it, so neither is
//! left to gossip alone: all who deal with it tell it directly, and are answered directly.

use crate::Map;
use crate::ids::NodeId;
use crate::member::{Health, Listing, Standing};
use crate::message::{NodeToNode, Rumour};
use crate::node::Node;

/// For each watched node that is called silent, the edition that it has been told of.
#[derive(Debug, Default)]
pub(crate) struct Warned(Map<NodeId, u32>);

impl Node {
    pub(super) fn accuse(&mut self, node: NodeId) {
        self.publish_standing(node, Standing::Silent);
        self.tell_listing(node, node);
    }

    /// For others' accusations. One that we have given up on was told then, and more would only queue up for it.
    pub(super) fn warn_the_accused(&mut self) {
        let answering = self.liveness.watched_nodes().filter(|&node| self.health(node.into()) < Health::GivenUp);
        let accused =
            answering.filter_map(|node| self.roster.listing(node)).filter(|it| it.standing == Standing::Silent);
        let accused: Map<NodeId, u32> = accused.map(|listing| (listing.member.id, listing.edition)).collect();
        for (&node, edition) in &accused {
            if self.warned.0.get(&node) != Some(edition) {
                self.tell_listing(node, node);
            }
        }
        self.warned = Warned(accused);
    }

    pub(super) fn refute(&mut self, of_us: &Listing, from: Option<NodeId>) {
        if of_us.standing != Standing::Silent {
            return;
        }
        if of_us.supersedes(self.roster.own()) {
            self.publish_own(self.roster.own().standing, of_us.edition);
        }
        // Even if we have refuted it before, since that has not reached this one.
        if let Some(teller) = from {
            self.tell_listing(teller, self.me.id);
        }
    }

    fn tell_listing(&mut self, listener: NodeId, of: NodeId) {
        if let Some(listing) = self.roster.listing(of).cloned() {
            self.tell_node(listener, NodeToNode::Rumours(vec![Rumour::Node(listing)]));
        }
    }
}
