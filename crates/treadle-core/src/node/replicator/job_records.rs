//! Knows whether this node's job records have reached the nodes that keep the job history.
//!
//! The shell moves the records, and reports how far it has got. They are saved data like any replica, so a drain and a
//! restarted node wait for them. The nodes that must have them are chosen here, from the membership as it is now, so a
//! report that is out of date can only prolong a wait.

use crate::job_history::choose_replicas;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::event::{Effect, JobRecordCopies};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(super) struct JobRecords {
    copies: JobRecordCopies,
    /// By the shell's clock. What the replicas said before this time no longer counts.
    confirmation_asked_at: Time,
}

impl JobRecords {
    pub fn on_report(&mut self, ctx: &Context, peers: &mut Peers, copies: JobRecordCopies) {
        if copies.changed_at.is_some() {
            peers.publish_that_replicas_exist(ctx);
        }
        self.copies = copies;
    }

    /// Has the replicas say again that they have the records, which a replica does only while it is not draining. Two
    /// nodes that drain together could otherwise each rely on the other.
    pub fn confirm(&mut self, ctx: &mut Context) {
        self.confirmation_asked_at = ctx.real_now();
        ctx.emit(Effect::ConfirmJobRecords);
    }

    /// Returns whether the node can leave without taking away any record, id or stop, including those still on its disk.
    pub fn are_handed_over(&self, ctx: &Context, peers: &Peers, since: Time) -> bool {
        let is_cluster_ending = peers.membership().others().next().is_none();
        let has_more = self.copies.is_reading_disk || self.copies.has_facts_to_hand_over;
        (!has_more || is_cluster_ending) && self.are_copied(ctx, peers, since)
    }

    /// Returns whether no running node could take the records, and this node's successor will find them on its disk.
    pub fn may_stay_on_disk(&self, peers: &Peers) -> bool {
        self.copies.is_on_lasting_disk && !peers.membership().others().any(|node| peers.status(node).is_running())
    }

    /// Returns whether each of the history's replicas has every record that this node had at `since`.
    pub fn are_copied(&self, ctx: &Context, peers: &Peers, since: Time) -> bool {
        let Some(changed_at) = self.copies.changed_at else { return true };
        let since = ctx.real_now().earlier_by(ctx.now() - since);
        let membership: Vec<_> = peers.membership().member_states().cloned().collect();
        let replicas = choose_replicas(&membership);
        if replicas.is_empty() {
            // A silent node may come back to take the records. If every other node is leaving too, the cluster is ending.
            return peers.membership().others().next().is_none();
        }
        let needed = since.min(changed_at).max(self.confirmation_asked_at);
        let has_them = |node| self.copies.complete_at.get(&node).is_some_and(|&at| at >= needed);
        replicas.iter().all(|replica| replica.id == ctx.me() || has_them(replica.id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::{cluster_with, node};
    use crate::protocol::timing::TICK;

    #[test]
    fn every_replica_must_have_confirmed_the_records_and_must_do_so_again_for_a_drain() {
        let (mut ctx, mut cluster) = cluster_with([node(1), node(2)]);
        let (mut records, changed_at) = (JobRecords::default(), ctx.real_now());
        assert!(records.are_copied(&ctx, cluster.peers(), ctx.now()));
        ctx.advance_clock(changed_at + TICK);
        for (confirmed, expected) in [(&[node(1)][..], false), (&[node(1), node(2)], true)] {
            let complete_at = confirmed.iter().map(|&node| (node, changed_at)).collect();
            records.on_report(
                &ctx,
                cluster.peers_mut(),
                JobRecordCopies { changed_at: Some(changed_at), complete_at, ..Default::default() },
            );
            assert_eq!(records.are_copied(&ctx, cluster.peers(), ctx.now()), expected);
        }
        records.confirm(&mut ctx);
        assert!(!records.are_copied(&ctx, cluster.peers(), ctx.now()));
    }
}
