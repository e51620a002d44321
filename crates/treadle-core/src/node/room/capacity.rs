//! How much the cluster's stores and disks hold. A node gossips its disk's size only once the claims could come near the size
//! of the stores, and again when that has changed much. So a cluster whose data fits in memory hears nothing of disks.

use crate::node::cluster::{Cluster, Membership};
use crate::node::context::Context;
use crate::protocol::member::MemberStatus;
use crate::protocol::message::GossipUpdate;
use crate::protocol::room::{DiskNotice, DiskSize};
use crate::protocol::time::Time;
use crate::protocol::timing::SCALER_COUNTS_FOR;

/// A disk is gossiped again once its size has changed by one part in this many.
const NEWS_ONE_IN: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct CapacityMeter {
    /// The latest measurement, and what the spill files took then.
    disk: Option<(DiskSize, u64)>,
    scaler_counts_until: Time,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Capacity {
    pub stores: u64,
    /// The stores and the disks.
    pub bytes: u64,
    pub is_final: bool,
}

impl CapacityMeter {
    pub fn on_disk_surveyed(&mut self, size: DiskSize, spilled_bytes: u64) {
        self.disk = Some((size, spilled_bytes));
    }

    pub fn on_scaler_seen(&mut self, now: Time) {
        self.scaler_counts_until = now + SCALER_COUNTS_FOR;
    }

    /// Nodes that spill to one file system each count an equal part of its free space.
    fn own_part(&self, ctx: &Context, membership: &Membership) -> Option<DiskSize> {
        let (size, spilled) = self.disk?;
        let shares_device = |node| membership.disk_of(node).is_none_or(|it| it.size.device == size.device);
        let others = membership.others().filter(|&node| {
            size.device.is_some()
                && ctx.is_on_this_machine(node)
                && membership.status(node).is_running()
                && shares_device(node)
        });
        let free = size.bytes.saturating_sub(spilled);
        Some(DiskSize { bytes: size.bytes - free + free / (1 + others.count() as u64), ..size })
    }

    /// Returns nothing until this node's disk has been measured. A disk that has not been heard of counts as much as the
    /// largest that has.
    pub fn measure(&self, ctx: &Context, membership: &Membership) -> Option<Capacity> {
        let own = self.own_part(ctx, membership)?.bytes;
        let mut capacity = Capacity { is_final: ctx.now() >= self.scaler_counts_until, ..Capacity::default() };
        let (mut unknown, mut largest) = (0, own);
        for state in membership.member_states() {
            let node = state.member.id;
            capacity.is_final &= !matches!(state.status, MemberStatus::Silent | MemberStatus::Draining);
            if state.status < MemberStatus::Draining || (node == ctx.me() && membership.others().next().is_none()) {
                let disk = if node == ctx.me() { Some(own) } else { membership.disk_of(node).map(|it| it.size.bytes) };
                (unknown, largest) = (unknown + u64::from(disk.is_none()), largest.max(disk.unwrap_or(0)));
                capacity.stores = capacity.stores.saturating_add(state.member.store_bytes);
                capacity.bytes = capacity.bytes.saturating_add(disk.unwrap_or(0));
            }
        }
        capacity.bytes = capacity.bytes.saturating_add(capacity.stores).saturating_add(largest.saturating_mul(unknown));
        Some(Capacity { is_final: capacity.is_final && unknown == 0, ..capacity })
    }

    pub fn publish(&self, ctx: &mut Context, cluster: &mut Cluster) {
        let membership = cluster.peers().membership();
        let Some(size) = self.own_part(ctx, membership) else { return };
        let known = membership.disk_of(ctx.me());
        let noise = ctx.member().store_bytes.saturating_add(size.bytes) / NEWS_ONE_IN;
        if known.is_none_or(|it| it.size.bytes.abs_diff(size.bytes) > noise || it.size.device != size.device) {
            let notice = DiskNotice { node: ctx.me(), sequence: ctx.now().0, size };
            cluster.merge(ctx, GossipUpdate::Disk(notice), None);
        }
    }
}
