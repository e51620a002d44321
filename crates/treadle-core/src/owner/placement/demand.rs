//! An owner's part in sharing a busy cluster by space. The owner declares its demand, and keeps its tasks and its replicas to
//! the node set that its node works out for it (`node/sharing`).
//!
//! The node set is where tasks that could run anywhere are sent. The row is where results are striped. The row is the
//! node set, unless that is too large for one row. Results that were striped over another row than most of the job's
//! other results cross the network twice, so when the set changes while a stage of the job (such as the maps of a
//! shuffle) is under way, the old row is kept until that stage's tasks have been sent.
//!
//! An owner with few tasks declares nothing, and is never confined to a node set.

use std::mem;

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{Demand, NodeSet, OwnerToNode};
use crate::protocol::replica_locations::{ONE_ROW_UP_TO, StripeRow};
use crate::protocol::time::Time;
use crate::protocol::timing::RENEW_DEMAND_EVERY;

/// An owner with fewer ready tasks than this takes too little of a cluster to be worth the gossip.
pub(super) const DECLARE_FROM_TASKS: usize = 16;
/// A smaller cluster cannot be divided into sets of two nodes.
pub(super) const DIVIDE_FROM_NODES: usize = 4;
/// A demand that is rising is overstated by this factor, so that it takes few declarations to reach any size.
const HEADROOM: u64 = 4;
/// The row follows the set at once if this many tasks remain for each result that has been striped over the old row.
const EARLY_IN_STAGE: usize = 4;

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
    /// This is empty if results are striped over the cluster's own grid.
    row: StripeRow,
    /// How many results have been stored since the row last changed, or since the demand began.
    results_on_row: usize,
    /// While the row differs from the set, how many more tasks are sent before the row follows the set.
    keeps_row_for: Option<usize>,
    /// The nodes that know the present row.
    knows_row: Set<NodeId>,
    has_ever_had_a_row: bool,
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

    pub fn raise(&mut self, ctx: &mut Context, cpu: u64, stored_bytes: u64) {
        if cpu > self.declared.map_or(0, |(demand, _)| demand.cpu) {
            self.declare(ctx, cpu * HEADROOM, stored_bytes);
        }
    }

    /// Lowers or renews the demand. Returns whether the nodes that may take tasks have changed.
    pub fn tick(&mut self, ctx: &mut Context, cpu_now: u64, stored_bytes: u64) -> bool {
        let Some((declared, at)) = self.declared else { return false };
        let was_feeding_many = self.is_feeding_many();
        self.launches = [0, self.launches[0], self.launches[1]];
        let has_spared_node_changed =
            self.is_feeding_many() != was_feeding_many && ctx.cluster().known_nodes().len() > ONE_ROW_UP_TO;
        let has_row_changed = self.update_stripe_row_if_due();
        let cpu = cpu_now.max(mem::replace(&mut self.cpu_at_last_tick, cpu_now));
        // A demand beyond the whole cluster's CPUs means the same whatever its size.
        let all_cpu: u64 = ctx.cluster().member_states().map(|state| state.member.resources.cpu).sum();
        if 2 * cpu < declared.cpu.min(all_cpu) {
            self.declare(ctx, cpu + cpu / 4, stored_bytes);
        } else if ctx.now() - at >= RENEW_DEMAND_EVERY || stored_bytes > 2 * declared.stored_bytes {
            self.declare(ctx, declared.cpu, stored_bytes);
        }
        has_spared_node_changed || has_row_changed || !self.is_declared()
    }

    pub fn declare_again(&mut self, ctx: &mut Context, stored_bytes: u64) {
        if let Some((declared, _)) = self.declared {
            self.declare(ctx, declared.cpu, stored_bytes);
        }
    }

    /// Sends this process's demand to its node. A demand of no CPUs withdraws the earlier one.
    fn declare(&mut self, ctx: &mut Context, cpu: u64, stored_bytes: u64) {
        // The sequence number in between is left for the node, which withdraws the demand of an owner that falls silent.
        self.sequence += 2;
        let demand = Demand {
            owner: ctx.id(),
            job: ctx.job_id(),
            claim: ctx.claim(),
            sequence: self.sequence,
            cpu,
            stored_bytes,
        };
        ctx.send_to_own_node(OwnerToNode::Demand(demand));
        match (mem::replace(&mut self.declared, (cpu > 0).then_some((demand, ctx.now()))), cpu) {
            (None, _) => {
                (self.set, self.cpu_at_last_tick) = (NodeSet::Undecided, cpu);
                (self.launches, self.results_on_row) = ([0, ONE_ROW_UP_TO, 0], 0);
            }
            (Some(_), 0) => self.set = NodeSet::All,
            (Some(_), _) => {}
        }
    }

    pub fn note_launch(&mut self) {
        self.launches[0] += 1;
        self.keeps_row_for = self.keeps_row_for.map(|tasks| tasks.saturating_sub(1));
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

/// These methods adopt the node set that the node has worked out, and choose the row over which results are striped.
impl ClusterDemand {
    pub fn includes(&self, node: NodeId) -> bool {
        let NodeSet::Only(nodes) = &self.set else { return true };
        nodes.binary_search(&node).is_ok() || self.row.binary_search(&node).is_ok()
    }

    /// Whether a task may be sent to this node for the sake of the stripes that are gathered there.
    pub fn may_read_on(&self, node: NodeId) -> bool {
        self.row.is_empty() || self.includes(node)
    }

    pub fn is_present_row(&self, row: &StripeRow) -> bool {
        self.row == *row
    }

    pub fn note_stored_result(&mut self) {
        self.results_on_row += 1;
    }

    /// Returns the row if this node has yet to be told it, and counts the node as told.
    pub fn row_to_send(&mut self, node: NodeId) -> Option<StripeRow> {
        (self.has_ever_had_a_row && self.knows_row.insert(node)).then(|| self.row.clone())
    }

    /// Takes in a new node set. The stripe row follows the set at once, unless so many results are on the old row that
    /// it is better kept until the ready tasks have been sent.
    pub fn adopt(&mut self, set: NodeSet, ready_tasks: usize, cluster_size: usize) {
        let size = if let NodeSet::Only(nodes) = &set { nodes.len() } else { cluster_size };
        self.set = set;
        // The remaining tasks gain from a new row in proportion to its size. Results on the grid are fetched in any case.
        let is_worth_changing = ready_tasks * size >= EARLY_IN_STAGE * self.results_on_row * self.row.len();
        if is_worth_changing || self.row_of_set() == self.row {
            self.update_stripe_row();
        } else {
            self.keeps_row_for.get_or_insert(ready_tasks);
        }
    }

    fn row_of_set(&self) -> StripeRow {
        match &self.set {
            NodeSet::Undecided => self.row.clone(),
            NodeSet::Only(nodes) if nodes.len() <= ONE_ROW_UP_TO => nodes.clone(),
            NodeSet::Only(_) | NodeSet::All => StripeRow::default(),
        }
    }

    fn update_stripe_row(&mut self) {
        let row = self.row_of_set();
        self.keeps_row_for = None;
        if row != self.row {
            (self.row, self.results_on_row, self.has_ever_had_a_row) = (row, 0, true);
            self.knows_row.clear();
        }
    }

    /// Moves the stripe row to the present node set, if the tasks for which the old row was kept have all been sent.
    /// Returns whether it did.
    fn update_stripe_row_if_due(&mut self) -> bool {
        let has_ended = self.keeps_row_for == Some(0);
        if has_ended {
            self.update_stripe_row();
        }
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    fn nodes(numbers: Range<u64>) -> StripeRow {
        numbers.map(NodeId::from_bits).collect()
    }

    #[test]
    fn each_node_is_told_once_of_each_change_of_the_row() {
        let (mut demand, node) = (ClusterDemand::default(), NodeId::from_bits(0));
        let mut told_after = |set: NodeSet| {
            demand.adopt(set, 100, 100);
            demand.row_to_send(node)
        };
        assert_eq!(told_after(NodeSet::Only(nodes(0..80))), None);
        assert_eq!(told_after(NodeSet::Only(nodes(0..10))), Some(nodes(0..10)));
        assert_eq!(told_after(NodeSet::Undecided), None);
        assert_eq!(told_after(NodeSet::Only(nodes(2..13))), Some(nodes(2..13)));
        assert_eq!(told_after(NodeSet::All), Some(nodes(0..0)));
    }

    /// A job on ten of 100 nodes has made `made` of 2,000 results when its set becomes `set`.
    fn after_change(made: usize, set: NodeSet) -> ClusterDemand {
        let mut demand = ClusterDemand::default();
        demand.adopt(NodeSet::Only(nodes(0..10)), 2000, 100);
        (0..made).for_each(|_| demand.note_stored_result());
        demand.adopt(set, 2000 - made, 100);
        demand
    }

    #[test]
    fn a_row_follows_its_set_early_in_a_stage_or_if_the_set_has_grown_greatly() {
        assert_eq!(after_change(100, NodeSet::Only(nodes(5..15))).row, nodes(5..15));
        assert_eq!(after_change(1000, NodeSet::Only(nodes(0..50))).row, nodes(0..50));
        assert_eq!(after_change(1800, NodeSet::All).row, nodes(0..10));
    }

    #[test]
    fn a_row_is_otherwise_kept_until_the_tasks_that_were_ready_have_been_sent() {
        let (mut demand, old) = (after_change(1000, NodeSet::Only(nodes(5..15))), NodeId::from_bits(0));
        for _ in 0..1000 {
            assert!(!demand.update_stripe_row_if_due() && demand.includes(old));
            demand.note_launch();
        }
        assert!(demand.update_stripe_row_if_due() && !demand.includes(old));
        assert_eq!(demand.row, nodes(5..15));
    }
}
