//! An owner's part in sharing a busy cluster by space. The owner declares its demand, and keeps its tasks to
//! the node set that its node works out for it (`node/sharing`).
//!
//! The node set is where tasks that could run anywhere are sent. It may change at any time, because a stage's data does not
//! follow it (`stage`).
//!
//! An owner with few tasks declares nothing, and is never confined to a node set.

use std::mem;
use std::sync::Arc;

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{DataDemand, Demand, NodeSet, OwnerToNode};
use crate::protocol::replica_locations::ONE_ROW_UP_TO;
use crate::protocol::time::Time;
use crate::protocol::timing::RENEW_DEMAND_EVERY;

/// An owner with fewer ready tasks than this takes too little of a cluster to be worth the gossip.
pub(super) const DECLARE_FROM_TASKS: usize = 16;
/// A smaller cluster cannot be divided into sets of two nodes.
pub(super) const DIVIDE_FROM_NODES: usize = 4;
/// A demand that is rising is overstated by this factor, so that it takes few declarations to reach any size.
const HEADROOM: u64 = 4;
const SAME_SIZE_WITHIN_ONE_IN: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct ClusterDemand {
    /// What was last declared, and when. It is `None` while there is no demand.
    declared: Option<(Demand, Time)>,
    sequence: u64,
    /// A demand dips between a job's stages, so it is lowered only once two ticks agree.
    cpu_at_last_tick: u64,
    /// The number of tasks that were sent in this tick, and in each of the two before it. A new demand counts as many.
    launches: [usize; 3],
    set: NodeSet,
    /// The nodes that should keep the replicas of results outside any stage. It is empty if they follow the grid.
    replica_nodes: Arc<[NodeId]>,
    /// The nodes that know `replica_nodes`. It is `None` as long as there has been nothing to tell.
    told: Option<Set<NodeId>>,
}

/// These methods tell this process's node how much of the cluster the process could use.
impl ClusterDemand {
    pub fn is_declared(&self) -> bool {
        self.declared.is_some()
    }

    /// The first declaration holds the confined tasks back until the node has answered it.
    pub fn is_undecided(&self) -> bool {
        self.set == NodeSet::Undecided
    }

    pub fn is_less_than(&self, cpu: u64) -> bool {
        self.declared.as_ref().map_or(0, |(demand, _)| demand.cpu) < cpu
    }

    pub fn raise(&mut self, ctx: &mut Context, cpu: u64, data: DataDemand) {
        self.declare(ctx, cpu * HEADROOM, data);
    }

    /// Lowers or renews the demand. Returns whether the nodes that may take tasks have changed.
    pub fn tick(&mut self, ctx: &mut Context, cpu_now: u64, data: DataDemand) -> bool {
        let Some((declared, at)) = self.declared.clone() else { return false };
        let was_feeding_many = self.is_feeding_many();
        self.launches = [0, self.launches[0], self.launches[1]];
        let has_spared_node_changed =
            self.is_feeding_many() != was_feeding_many && ctx.cluster().known_nodes().len() > ONE_ROW_UP_TO;
        let cpu = cpu_now.max(mem::replace(&mut self.cpu_at_last_tick, cpu_now));
        // A demand beyond the whole cluster's CPUs means the same whatever its size.
        let all_cpu: u64 = ctx.cluster().member_states().map(|state| state.member.resources.cpu).sum();
        if 2 * cpu < declared.cpu.min(all_cpu) {
            self.declare(ctx, cpu + cpu / 4, data);
        } else if ctx.now() - at >= RENEW_DEMAND_EVERY || has_changed_much(&declared.data, &data) {
            self.declare(ctx, declared.cpu, data);
        }
        has_spared_node_changed || !self.is_declared()
    }

    pub fn declare_again(&mut self, ctx: &mut Context, data: DataDemand) {
        if let Some((declared, _)) = &self.declared {
            self.declare(ctx, declared.cpu, data);
        }
    }

    /// Sends this process's demand to its node. A demand of no CPUs withdraws the earlier one.
    fn declare(&mut self, ctx: &mut Context, cpu: u64, mut data: DataDemand) {
        // Homes are laid out by these sizes, and would shift with every sample.
        let declared_bytes = self.declared.as_ref().and_then(|(demand, _)| demand.data.stage_bytes);
        if let Some((old, new)) = declared_bytes.zip(data.stage_bytes.as_mut())
            && old.abs_diff(*new) < old / SAME_SIZE_WITHIN_ONE_IN
        {
            *new = old;
        }
        // The sequence number in between is left for the node, which withdraws the demand of an owner that falls silent.
        self.sequence += 2;
        let demand =
            Demand { owner: ctx.id(), job: ctx.job_id(), claim: ctx.claim(), sequence: self.sequence, cpu, data };
        ctx.send_to_own_node(OwnerToNode::Demand(demand.clone()));
        match (mem::replace(&mut self.declared, (cpu > 0).then_some((demand, ctx.now()))), cpu) {
            (None, _) => {
                (self.set, self.cpu_at_last_tick) = (NodeSet::Undecided, cpu);
                self.launches = [0, ONE_ROW_UP_TO, 0];
            }
            (Some(_), 0) => self.set = NodeSet::All,
            (Some(_), _) => {}
        }
    }

    pub fn note_launch(&mut self) {
        self.launches[0] += 1;
    }

    fn is_feeding_many(&self) -> bool {
        self.is_declared() && self.launches[1] + self.launches[2] >= ONE_ROW_UP_TO
    }

    /// The node that is left out of a set with this many usable nodes. Feeding so many keeps a driver's machine busier than
    /// any task would, and one node fewer costs the job little. The node is used again as soon as the tasks prove to be long.
    pub fn spared_node(&self, ctx: &Context, usable_nodes: usize) -> Option<NodeId> {
        (ctx.is_driver() && self.is_feeding_many() && usable_nodes > ONE_ROW_UP_TO).then(|| ctx.node().id)
    }
}

/// Every declaration is gossiped to the whole cluster, so smaller changes wait for the next renewal.
fn has_changed_much(old: &DataDemand, new: &DataDemand) -> bool {
    let has_size_changed = match (old.stage_bytes, new.stage_bytes) {
        (Some(old), Some(new)) => old.max(new) / 2 > old.min(new),
        (old, new) => old != new,
    };
    has_size_changed
        || new.stored_bytes > 2 * old.stored_bytes
        || (new.is_reading, new.is_settled, new.most_nodes) != (old.is_reading, old.is_settled, old.most_nodes)
        || new.sinks != old.sinks
        || new.is_large() != old.is_large()
}

/// These methods adopt the node set that the node has worked out.
impl ClusterDemand {
    pub fn node_set(&self) -> &NodeSet {
        &self.set
    }

    pub fn includes(&self, node: NodeId) -> bool {
        let NodeSet::Only { nodes, .. } = &self.set else { return true };
        nodes.binary_search(&node).is_ok()
    }

    pub fn adopt(&mut self, set: NodeSet) {
        let replica_nodes = match &set {
            NodeSet::Undecided => self.replica_nodes.clone(),
            NodeSet::Only { nodes, .. } if nodes.len() <= ONE_ROW_UP_TO => nodes.clone(),
            NodeSet::Only { .. } | NodeSet::All => Arc::default(),
        };
        if replica_nodes != self.replica_nodes {
            (self.replica_nodes, self.told) = (replica_nodes, Some(Set::default()));
        }
        self.set = set;
    }

    /// Tells a node where to keep the replicas of this job's results, unless it knows.
    pub fn send_node_set(&mut self, ctx: &mut Context, node: NodeId) {
        if self.told.as_mut().is_some_and(|told| told.insert(node)) {
            ctx.send_to_node(node, OwnerToNode::KeepReplicasOn(self.replica_nodes.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::owner::samples::sample_node;

    #[test]
    fn each_node_is_told_once_of_each_change_of_the_set() {
        let nodes = |numbers: Range<u64>| numbers.map(NodeId::from_bits).collect::<Arc<[_]>>();
        let only = |numbers| NodeSet::Only { nodes: nodes(numbers), home: nodes(0..1), spared: [].into() };
        let (mut demand, mut ctx) = (ClusterDemand::default(), Context::sample_driver());
        let mut told_after = |set: NodeSet| {
            demand.adopt(set);
            demand.send_node_set(&mut ctx, sample_node(2));
            let mut sent = ctx.take_sent_to_nodes().into_iter();
            sent.find_map(|(_, it)| if let OwnerToNode::KeepReplicasOn(nodes) = it { Some(nodes) } else { None })
        };
        assert_eq!(told_after(only(0..80)), None);
        assert_eq!(told_after(only(0..10)), Some(nodes(0..10)));
        assert_eq!(told_after(NodeSet::Undecided), None);
        assert_eq!(told_after(only(2..13)), Some(nodes(2..13)));
        assert_eq!(told_after(NodeSet::All), Some(nodes(0..0)));
    }
}
