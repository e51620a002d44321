//! An owner's part in sharing a busy cluster by space (`node/sharing`): it declares its demand, and keeps its tasks and its
//! replicas to the node set that its node works out for it.
//!
//! The set is where tasks that could run anywhere are sent. The row is where results are striped: it is the set, unless
//! that is too large for one row. Results that were striped over another row than most of their siblings cross the network
//! twice. So when the set changes in the middle of a stage, the row is kept until the stage ends.
//!
//! Only tasks that need nothing but CPUs, and have no placement of their own, are confined. An owner with few tasks
//! declares nothing, and is never confined.

use std::mem;

use super::backlog::Key;
use crate::Set;
use crate::owner::Owner;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{Demand, NodeSet, OwnerToNode};
use crate::protocol::replica_locations::{ONE_ROW_UP_TO, StripeRow};
use crate::protocol::task::Strategy;
use crate::protocol::time::Time;
use crate::protocol::timing::RENEW_DEMAND_EVERY;

/// An owner with fewer ready tasks than this takes too little of a cluster to be worth the gossip.
const DECLARE_FROM_TASKS: u64 = 16;
/// A smaller cluster cannot be divided into sets of two nodes.
const DIVIDE_FROM_NODES: usize = 4;
/// A demand that is rising is overstated by this factor, so that it takes few rumours to reach any size.
const HEADROOM: u64 = 4;
/// The row follows the set at once if this many tasks remain for each result that has been striped over the old row.
const EARLY_IN_STAGE: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Sharing {
    /// What was last declared, and when. It is `None` while there is no demand.
    declared: Option<(Demand, Time)>,
    sequence: u64,
    /// The demand at the last tick. A demand is lowered only once two ticks agree, as it dips between a job's stages.
    cpu_at_last_tick: u64,
    /// The tasks that were sent in this tick, and in the two before it. A new demand counts as many.
    launches: [usize; 3],
    set: NodeSet,
    /// Empty if results are striped over the cluster's own grid.
    row: StripeRow,
    /// How many results have been stored since the row last changed, or the demand began.
    results_on_row: usize,
    /// While the row differs from the set, how many more tasks are sent before the row follows the set.
    keeps_row_for: Option<usize>,
    /// The nodes that know the present row.
    knows_row: Set<NodeId>,
    has_ever_had_a_row: bool,
}

impl Sharing {
    pub fn is_undecided(&self) -> bool {
        self.set == NodeSet::Undecided
    }

    pub fn needs_ticks(&self) -> bool {
        self.declared.is_some()
    }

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

    pub fn note_launch(&mut self) {
        self.launches[0] += 1;
        self.keeps_row_for = self.keeps_row_for.map(|tasks| tasks.saturating_sub(1));
    }

    fn is_feeding_many(&self) -> bool {
        self.declared.is_some() && self.launches[1] + self.launches[2] >= ONE_ROW_UP_TO
    }

    /// Begins a new tick, and returns whether that has changed [`Self::is_feeding_many`].
    fn age_launches(&mut self) -> bool {
        let was_feeding_many = self.is_feeding_many();
        self.launches = [0, self.launches[0], self.launches[1]];
        self.is_feeding_many() != was_feeding_many
    }

    /// The row, if this node has yet to be told it.
    fn row_to_tell(&mut self, node: NodeId) -> Option<StripeRow> {
        (self.has_ever_had_a_row && self.knows_row.insert(node)).then(|| self.row.clone())
    }

    fn adopt(&mut self, set: NodeSet, ready_tasks: usize, cluster_size: usize) {
        let size = if let NodeSet::Only(nodes) = &set { nodes.len() } else { cluster_size };
        self.set = set;
        // The remaining tasks gain from a new row in proportion to its size. Results on the grid are fetched in any case.
        let is_worth_changing = ready_tasks * size >= EARLY_IN_STAGE * self.results_on_row * self.row.len();
        if is_worth_changing || self.row_of_set() == self.row {
            self.follow_set();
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

    fn follow_set(&mut self) {
        let row = self.row_of_set();
        self.keeps_row_for = None;
        if row != self.row {
            (self.row, self.results_on_row, self.has_ever_had_a_row) = (row, 0, true);
            self.knows_row.clear();
        }
    }

    /// Returns whether the row has changed.
    fn follow_set_if_stage_has_ended(&mut self) -> bool {
        let has_ended = self.keeps_row_for == Some(0);
        if has_ended {
            self.follow_set();
        }
        has_ended
    }
}

impl Key {
    pub(super) fn is_confined(&self) -> bool {
        self.strategy == Strategy::Default && self.demand.cpu > 0 && self.demand.named().next().is_none()
    }
}

impl Owner {
    /// The CPUs that the ready tasks could use, or zero if they are few.
    fn cpu_demand(&self) -> u64 {
        let (mut tasks, mut cpu) = (0, 0);
        for (key, shape) in self.shapes.all.iter().filter(|(key, _)| key.is_confined()) {
            let ready = shape.ready_tasks() as u64;
            tasks += ready;
            cpu += key.demand.cpu * ready.min(self.slots_worth_using(shape).map_or(u64::MAX, u64::from));
        }
        if tasks < DECLARE_FROM_TASKS { 0 } else { cpu }
    }

    /// The node that is left out of a set with this many able nodes. Feeding so many keeps a driver's machine busier than
    /// any task would, and one node fewer costs the job little. It is taken back as soon as the tasks prove to be long.
    pub(super) fn spared_node(&self, able_nodes: usize) -> Option<NodeId> {
        (self.id.is_driver() && self.sharing.is_feeding_many() && able_nodes > ONE_ROW_UP_TO).then(|| self.node().id)
    }

    /// Call this before tasks are placed. The first declaration holds them back until the node has answered it.
    pub(super) fn raise_demand(&mut self) {
        if self.view.member_states.len() < DIVIDE_FROM_NODES || (self.tasks.active as u64) < DECLARE_FROM_TASKS {
            return;
        }
        let (cpu, declared) = (self.cpu_demand(), self.sharing.declared.map_or(0, |(demand, _)| demand.cpu));
        if cpu > declared {
            self.declare_demand(cpu * HEADROOM);
        }
    }

    pub(crate) fn tend_demand(&mut self) {
        let Some((declared, at)) = self.sharing.declared else { return };
        let may_spare_another = self.sharing.age_launches() && self.view.member_states.len() > ONE_ROW_UP_TO;
        if self.sharing.follow_set_if_stage_has_ended() || may_spare_another {
            self.reseat();
        }
        let now = self.cpu_demand();
        let cpu = now.max(mem::replace(&mut self.sharing.cpu_at_last_tick, now));
        // A demand beyond the whole cluster's CPUs means the same whatever its size.
        let all_cpu: u64 = self.view.member_states.values().map(|member_state| member_state.member.resources.cpu).sum();
        if 2 * cpu < declared.cpu.min(all_cpu) {
            self.declare_demand(cpu + cpu / 4);
        } else if self.now - at >= RENEW_DEMAND_EVERY || self.repairs.stored_bytes() > 2 * declared.stored_bytes {
            self.declare_demand(declared.cpu);
        }
    }

    /// After a move: the demand was known to the old node.
    pub(crate) fn declare_demand_again(&mut self) {
        if let Some((declared, _)) = self.sharing.declared {
            self.declare_demand(declared.cpu);
        }
    }

    fn declare_demand(&mut self, cpu: u64) {
        // The sequence number in between is left for the node, which withdraws the demand of an owner that falls silent.
        self.sharing.sequence += 2;
        let (owner, job, sequence) = (self.id, self.own_job().id, self.sharing.sequence);
        let demand = Demand { owner, job, sequence, cpu, stored_bytes: self.repairs.stored_bytes() };
        self.tell_own_node(OwnerToNode::Demand(demand));
        match (mem::replace(&mut self.sharing.declared, (cpu > 0).then_some((demand, self.now))), cpu) {
            (None, _) => {
                (self.sharing.set, self.sharing.cpu_at_last_tick) = (NodeSet::Undecided, cpu);
                (self.sharing.launches, self.sharing.results_on_row) = ([0, ONE_ROW_UP_TO, 0], 0);
            }
            (Some(_), 0) => {
                self.sharing.set = NodeSet::All;
                self.reseat();
            }
            (Some(_), _) => {}
        }
    }

    pub(crate) fn on_node_set(&mut self, set: NodeSet) {
        if self.sharing.declared.is_some() {
            let confined = self.shapes.all.iter().filter(|(key, _)| key.is_confined());
            let ready_tasks = confined.map(|(_, shape)| shape.ready_tasks()).sum();
            self.sharing.adopt(set, ready_tasks, self.view.member_states.len());
            self.reseat();
        }
    }

    /// Call this before a task is sent to the node.
    pub(crate) fn tell_row(&mut self, node: NodeId) {
        if let Some(row) = self.sharing.row_to_tell(node) {
            self.tell_node(node, OwnerToNode::SetStripeRow(row));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(numbers: std::ops::Range<u64>) -> StripeRow {
        numbers.map(NodeId::from_bits).collect()
    }

    #[test]
    fn each_node_is_told_once_of_each_change_of_the_row() {
        let (mut sharing, node) = (Sharing::default(), NodeId::from_bits(0));
        let mut told_after = |set: NodeSet| {
            sharing.adopt(set, 100, 100);
            sharing.row_to_tell(node)
        };
        assert_eq!(told_after(NodeSet::Only(nodes(0..80))), None);
        assert_eq!(told_after(NodeSet::Only(nodes(0..10))), Some(nodes(0..10)));
        assert_eq!(told_after(NodeSet::Undecided), None);
        assert_eq!(told_after(NodeSet::Only(nodes(2..13))), Some(nodes(2..13)));
        assert_eq!(told_after(NodeSet::All), Some(nodes(0..0)));
    }

    /// A job on ten of 100 nodes has made `made` of 2,000 results when its set becomes `set`.
    fn after_change(made: usize, set: NodeSet) -> Sharing {
        let mut sharing = Sharing::default();
        sharing.adopt(NodeSet::Only(nodes(0..10)), 2000, 100);
        (0..made).for_each(|_| sharing.note_stored_result());
        sharing.adopt(set, 2000 - made, 100);
        sharing
    }

    #[test]
    fn a_row_follows_its_set_early_in_a_stage_or_if_the_set_has_grown_greatly() {
        assert_eq!(after_change(100, NodeSet::Only(nodes(5..15))).row, nodes(5..15));
        assert_eq!(after_change(1000, NodeSet::Only(nodes(0..50))).row, nodes(0..50));
        assert_eq!(after_change(1800, NodeSet::All).row, nodes(0..10));
    }

    #[test]
    fn a_row_is_otherwise_kept_until_the_tasks_that_were_ready_have_been_sent() {
        let (mut sharing, old) = (after_change(1000, NodeSet::Only(nodes(5..15))), NodeId::from_bits(0));
        for _ in 0..1000 {
            assert!(!sharing.follow_set_if_stage_has_ended() && sharing.includes(old));
            sharing.note_launch();
        }
        assert!(sharing.follow_set_if_stage_has_ended() && !sharing.includes(old));
        assert_eq!(sharing.row, nodes(5..15));
    }
}
