//! Marks the tasks and actors that were lost with a node, since one of them may be what brought it down.
//!
//! Their next nodes decide when they may start (`node/quarantine.rs`). An owner only keeps them together: each lost node's work
//! forms classes of its own, and every owner fills the other nodes with it in the same order. So if one node has room for it
//! all, it can bring down only that one, however long it takes to.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::task::{Quarantine, Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::REMEMBER_LOST_NODES_FOR;

/// When work was first lost with each of the nodes that have lately gone.
#[derive(Debug, Default)]
pub(super) struct LostNodes(Map<NodeId, Time>);

impl LostNodes {
    pub fn quarantine(&mut self, ctx: &Context, template: &mut Arc<Template>, lost: NodeId) {
        self.0.retain(|_, at| ctx.now() - *at < REMEMBER_LOST_NODES_FOR);
        self.0.entry(lost).or_insert(ctx.now());
        let is_repeat = match template.strategy {
            Strategy::OnNode { soft: false, .. } => return,
            Strategy::Quarantined(earlier) if earlier.lost == lost => return,
            // A node that has come back was not brought down.
            Strategy::Quarantined(earlier) => self.0.contains_key(&earlier.lost) && !ctx.is_usable(earlier.lost),
            _ => false,
        };
        Arc::make_mut(template).strategy = Strategy::Quarantined(Quarantine { lost, is_repeat });
    }
}

/// Ends a task's quarantine, because an attempt has ended and left its node alive.
pub fn release_from_quarantine(template: &mut Arc<Template>) {
    if matches!(template.strategy, Strategy::Quarantined(_)) {
        Arc::make_mut(template).strategy = Strategy::Default;
    }
}

/// Returns the key by which nodes are filled, given a node and its slots. Large nodes come first, and the keeper of the gate last.
/// Each lost node has an order of its own, so the work of a wave does not all try the same nodes.
pub(super) fn filling_order(ctx: &Context, lost: NodeId) -> impl Fn(NodeId, u32) -> (bool, Reverse<u32>, u64) + use<> {
    let usable = ctx.cluster().members().filter(|it| ctx.is_usable(it.id));
    let keeper = usable.min_by_key(|it| it.rank_as_gatekeeper()).map(|it| it.id);
    move |node, slots| {
        (Some(node) == keeper, Reverse(slots), FxBuildHasher.hash_one((FxBuildHasher.hash_one((lost, node)), lost)))
    }
}
