//! Marks the tasks and actors that were lost with a node, since one of them may be what brought it down.
//!
//! Their next nodes decide when they may start (`node/quarantine.rs`). An owner only keeps them together: each lost node's work
//! forms classes of its own, and every owner fills the other nodes with it in the same order. So if one node has room for it
//! all, it can bring down only that one, and nothing need be copied for its sake.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::task::{Strategy, Template};
use crate::protocol::timing::LEAST_PROBATION;

/// Puts a task in quarantine, because its node has died or fallen silent. An actor that had `lived` there for some time stays
/// suspect until it has lived twice as long again. Whatever it does after that, it does for the first time.
pub fn quarantine(template: &mut Arc<Template>, lost: NodeId, lived: Duration) {
    // Rounding up keeps a node's actors in a few classes.
    let probation_s = (2 * lived).max(LEAST_PROBATION).as_secs().next_power_of_two().try_into().unwrap_or(u32::MAX);
    let strategy = Strategy::Quarantined { lost, probation_s };
    if template.strategy != strategy && !matches!(template.strategy, Strategy::OnNode { soft: false, .. }) {
        Arc::make_mut(template).strategy = strategy;
    }
}

/// Ends a task's quarantine, because an attempt has ended and left its node alive.
pub fn release_from_quarantine(template: &mut Arc<Template>) {
    if template.strategy.is_quarantined() {
        Arc::make_mut(template).strategy = Strategy::Default;
    }
    if template.suspect_parent.is_some() {
        Arc::make_mut(template).suspect_parent = None;
    }
}

/// Returns the key by which nodes are filled, given a node and its slots. Large nodes come first, and the driver's node last.
/// Each lost node has an order of its own, so the work of a wave does not all try the same nodes.
pub(super) fn filling_order(ctx: &Context, lost: NodeId) -> impl Fn(NodeId, u32) -> (bool, Reverse<u32>, u64) + use<> {
    let spared = ctx.driver_id().home;
    move |node, slots| {
        (node == spared, Reverse(slots), FxBuildHasher.hash_one((FxBuildHasher.hash_one((lost, node)), lost)))
    }
}
