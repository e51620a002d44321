//! A node's part in a borrow barrier: it tells the owner that runs the barrier which other endpoints must answer.
//!
//! An owner runs a barrier before it releases what a dead borrower had, to show that nobody still has a borrow to
//! register. The node keeps no state for a barrier, and leaves retrying to the owner.

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::timing::FORGET_AFTER;

/// Lists the job's workers on this node. The first node that an owner asks also lists the other nodes and the driver.
///
/// Returns `None` while any member is unreachable, because a ref may be on its way to or from that member. A member
/// that has been silent for an hour does not count, even if too few nodes are left for it to expire.
pub(super) fn participants(
    ctx: &Context,
    peers: &Peers,
    job: JobId,
    workers: impl Iterator<Item = OwnerId>,
    is_first: bool,
) -> Option<Vec<Endpoint>> {
    let is_forgotten = |node| peers.status(node) == MemberStatus::Expired || peers.silence(ctx, node) >= FORGET_AFTER;
    let is_another_member = |&node: &NodeId| node != ctx.me() && !ctx.is_dead(node) && !is_forgotten(node);
    let others: Vec<NodeId> =
        peers.membership().member_states().map(|state| state.member.id).filter(is_another_member).collect();
    if others.iter().any(|&node| peers.status(node) == MemberStatus::Silent || !peers.is_healthy(ctx, node)) {
        return None;
    }
    let mut participants: Vec<Endpoint> = workers.map(Endpoint::Owner).collect();
    if is_first {
        participants.extend(others.into_iter().map(Endpoint::Node).chain([job.driver.into()]));
    }
    Some(participants)
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::node::testing::{cluster_with, driver, node};

    #[test]
    fn a_barrier_waits_for_a_suspect_member_but_not_for_a_dead_one() {
        let ((mut ctx, mut cluster), job) = (cluster_with([node(1), node(2)]), JobId { driver: driver() });
        cluster.on_connection_refused(&ctx, node(2));
        assert_eq!(participants(&ctx, cluster.peers(), job, iter::empty(), true), None);
        cluster.publish_death(&mut ctx, node(2));
        let expected = vec![node(1).into(), driver().into()];
        assert_eq!(participants(&ctx, cluster.peers(), job, iter::empty(), true), Some(expected));
    }
}
