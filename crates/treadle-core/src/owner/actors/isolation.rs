//! Whether this process may itself be cut off, so that the silence of an actor's node says nothing against that node.
//!
//! A restart resets an actor's state, which must not happen to an actor that the rest of the cluster can hear. So a silent
//! node is blamed only if this process still hears the job's driver, and either hears most of the cluster or has lost
//! nothing but that node's machine.

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::HARMLESS_PAUSE;

#[derive(Debug, Default)]
pub(super) struct Isolation {
    /// When this process last seemed to be cut off.
    last_seen_at: Option<Time>,
}

impl Isolation {
    /// Call this from the start of a node's silence, since a partition may heal just before the node is given up on.
    pub fn observe(&mut self, ctx: &Context, silent: NodeId) {
        if seems_cut_off(ctx, silent) {
            self.last_seen_at = Some(ctx.now());
        }
    }

    /// Whether the silence of this node may be this process's own fault. That stays so for a while after a partition
    /// has healed, because the nodes are not all heard from again at the same moment.
    pub fn may_explain_silence_of(&mut self, ctx: &Context, node: NodeId) -> bool {
        self.observe(ctx, node);
        self.last_seen_at.is_some_and(|at| ctx.now() - at < HARMLESS_PAUSE)
    }
}

fn seems_cut_off(ctx: &Context, silent: NodeId) -> bool {
    // Nodes fail by the machine, unless it is the machine of this process's own node.
    let is_remote = silent.machine() != ctx.node().id.machine();
    let unit_of = |node: NodeId| (node.machine(), (!is_remote).then_some(node));
    let living = || ctx.cluster().known_nodes().filter(|&node| ctx.may_be_alive(node));
    let is_heard = |&node: &NodeId| ctx.health(node) == Health::Healthy && !ctx.is_given_up(node);
    let heard: Set<_> = living().filter(is_heard).map(unit_of).collect();
    let lost: Set<_> = living().map(unit_of).filter(|unit| !heard.contains(unit)).collect();
    let has_lost_most = heard.len() <= lost.len() && lost.iter().any(|&unit| unit != unit_of(silent));
    ctx.has_no_node() || ctx.health(ctx.driver_id()) != Health::Healthy || has_lost_most
}
