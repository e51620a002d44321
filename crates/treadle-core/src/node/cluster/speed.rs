//! What a node does about slow machines, its own and its peers'.
//!
//! A node that the `speed_monitor` finds slow lists itself as degraded. Owners then place nothing on it and back up its
//! attempts (`owner/attempts/backups`). Other nodes push their stripes elsewhere (`copying/replicate`) and read the other
//! replica first (`reading/sources`), and they do the same for a peer that their `outliers` detector has ejected.
//!
//! Slowness never changes a node's health, so it fails no waiter, starts no repair, and costs no replica.

use std::time::Duration;

use super::speed_monitor::{CONTROL_GROUP_SIZE, SpeedMonitorAction};
use crate::node::{Effect, Node};
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::NodeToNode;

impl Node {
    /// Whether transfers should go to another peer, if there is one that is not slow too.
    pub(crate) fn is_slow_peer(&self, node: NodeId) -> bool {
        self.membership.status(node) == MemberStatus::Degraded || self.outliers.is_ejected(self.now, node)
    }

    pub(crate) fn tend_speed(&mut self, tick_late_by: Duration) {
        let has_work = !self.tasks.is_empty() || !self.store.is_empty();
        let has_peers = self.gossip.neighbours().next().is_some();
        self.speed.tick(self.now, tick_late_by, has_work && has_peers);
    }

    pub(crate) fn act_on_speed(&mut self) {
        for action in self.speed.take_actions() {
            match action {
                SpeedMonitorAction::Test { enough } => self.effects.push(Effect::TestSpeed { enough }),
                SpeedMonitorAction::AskControls => self.ask_controls_for_their_speed(),
                SpeedMonitorAction::Answer { node, speed } => self.tell_node(node, NodeToNode::Speed(speed)),
            }
        }
        if self.speed.is_slow() {
            self.publish_degradation();
        }
    }

    /// The control group is drawn from the watched nodes. Those on other machines come first, since the nodes of one
    /// machine are slow together.
    fn ask_controls_for_their_speed(&mut self) {
        let is_running = |node: &NodeId| {
            self.health((*node).into()) == Health::Healthy && self.membership.status(*node) <= MemberStatus::Degraded
        };
        let mut controls: Vec<NodeId> = self.liveness.watched_nodes().filter(is_running).collect();
        controls.retain(|&node| node != self.me.id);
        self.rng.shuffle(&mut controls);
        controls.sort_by_key(|node| node.machine() == self.me.id.machine());
        controls.truncate(CONTROL_GROUP_SIZE);
        self.speed.on_controls_asked(&controls);
        controls.into_iter().for_each(|node| self.tell_node(node, NodeToNode::AskSpeed));
    }
}
