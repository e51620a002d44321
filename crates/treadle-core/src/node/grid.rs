//! Which nodes take this node's second copies.
//!
//! Every node lays the roster out in the same grid and stripes its results along its own row. So stripe `s` of every
//! task lands in column `s`, and a reader of that stripe needs only that column: 2 sqrt(N) peers a node, not N. A small
//! cluster is one row, where each stripe lands whole on the node that will read it.

use std::time::Duration;

use super::Node;
use crate::ids::NodeId;
use crate::member::Standing;
use crate::seal::Row;
use crate::time::Time;

const ONE_ROW_UP_TO: usize = 64;
/// Fewer pieces than this are not worth spreading.
const STRIPE_FROM_PIECES: u32 = 4;
/// A grid that changed in mid-job would scatter stripes that belong together, so it waits for a lull, within reason.
const LULL: Duration = Duration::from_millis(500);
const STALE_AT_MOST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Grid {
    layout: Layout,
    row: Row,
    stale_since: Option<Time>,
    used_at: Time,
}

impl Grid {
    pub fn invalidate(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }
}

/// Ids sort by machine and fill the grid column by column, so a row crosses machines. A silent node keeps its place:
/// without it everyone after it would move up, and have a new row and column to dial.
#[derive(Debug, Default)]
struct Layout {
    nodes: Vec<NodeId>,
    rows: usize,
    my_place: usize,
}

impl Layout {
    fn new(me: NodeId, mut nodes: Vec<NodeId>) -> Self {
        nodes.sort_unstable();
        let rows = if nodes.len() <= ONE_ROW_UP_TO { 1 } else { nodes.len().isqrt() };
        Self { my_place: nodes.partition_point(|&node| node < me), nodes, rows }
    }

    fn row(&self, is_well: impl Fn(NodeId) -> bool) -> Row {
        let pick = |column: &[NodeId]| {
            let ours = column[self.my_place % self.rows % column.len()];
            if is_well(ours) { Some(ours) } else { self.stand_in(ours, &is_well) }
        };
        self.nodes.chunks(self.rows).filter_map(pick).collect()
    }

    /// Another of its column, to which the stripe's readers have links already. Each of a row picks a different one.
    fn stand_in(&self, node: NodeId, is_well: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let place = self.nodes.binary_search(&node).ok()?;
        let column = self.nodes.chunks(self.rows).nth(place / self.rows)?;
        let able: Vec<NodeId> = column.iter().copied().filter(|&other| is_well(other)).collect();
        Some(able[(self.my_place / self.rows).checked_rem(able.len())?])
    }
}

impl Node {
    /// Empty if there is no other node.
    pub(super) fn row_for(&mut self, pieces: u32) -> Row {
        let Grid { row, stale_since, used_at, .. } = &self.grid;
        let may_change = |since| row.len() < 2 || self.now - *used_at > LULL || self.now - since > STALE_AT_MOST;
        if stale_since.is_some_and(may_change) {
            self.grid.layout = Layout::new(self.me.id, self.roster.others().chain([self.me.id]).collect());
            self.grid.row =
                self.grid.layout.row(|node| node == self.me.id || self.roster.standing(node) == Standing::Alive);
            self.grid.stale_since = None;
        }
        self.grid.used_at = self.now;

        let (row, pieces) = (&self.grid.row, pieces as usize);
        if row.len() < 2 || pieces < STRIPE_FROM_PIECES as usize {
            self.pick_holder(self.me.id, &[self.me.id]).or_else(|| self.roster.others().next()).into_iter().collect()
        } else if pieces < row.len() {
            (0..pieces).map(|stripe| row[stripe * row.len() / pieces]).collect()
        } else {
            row.clone()
        }
    }

    /// Who takes a stripe that was meant for `node`. Only one is tried: if that is silent too, we may be the ones cut off.
    pub(super) fn stand_in(&self, node: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_able = |other: NodeId| {
            other != node && other.machine() != self.me.id.machine() && self.roster.standing(other) == Standing::Alive
        };
        self.grid.layout.stand_in(node, is_able).filter(|&other| !except.contains(&other) && self.may_push_to(other))
    }

    /// A node that seems able to take a copy: on another machine than `twin`, which has the other, if possible, and
    /// then one that we already talk to.
    pub(super) fn pick_holder(&mut self, twin: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let eligible = |node: &NodeId| !except.contains(node) && self.may_push_to(*node);
        let apart = |node: &NodeId| node.machine() != twin.machine();
        let afar = |node: &NodeId| apart(node) && eligible(node);
        let mut candidates: Vec<NodeId> = self.grid.row.iter().copied().filter(afar).collect();
        // A node that we do not watch only seems fine, which counts for little while most that we do watch are silent.
        if candidates.is_empty() || self.poll_afar().is_discouraging() {
            candidates = self.liveness.watched_nodes().filter(afar).collect();
        }
        if candidates.is_empty() && !self.seems_cut_off() {
            candidates = self.roster.others().filter(afar).collect();
        }
        if candidates.is_empty() {
            let near = |node: &NodeId| !apart(node) || node.machine() == self.me.id.machine();
            candidates = self.roster.others().filter(|node| near(node) && eligible(node)).collect();
        }
        self.rng.choice(candidates)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;

    #[test]
    fn each_stripe_lands_on_few_nodes_and_every_node_takes_one() {
        for count in [2, 64, 65, 400, 1000] {
            let nodes: Vec<NodeId> = (0..count).map(NodeId::from_bits).collect();
            let rows: Vec<Row> = nodes.iter().map(|&node| Layout::new(node, nodes.clone()).row(|_| true)).collect();
            let column = |stripe: usize| rows.iter().map(|row| row[stripe]).collect::<Set<_>>().len();
            assert!((0..rows[0].len()).all(|stripe| column(stripe) <= nodes.len().isqrt()));
            assert_eq!((0..rows[0].len()).map(column).sum::<usize>(), nodes.len());
        }
    }

    #[test]
    fn a_silent_node_changes_one_place_in_one_row_and_its_column_shares_the_load() {
        let nodes: Vec<NodeId> = (0..400).map(NodeId::from_bits).collect();
        let (silent, column) = (nodes[47], &nodes[40..60]);
        let mut stand_ins = Vec::new();
        for layout in nodes.iter().map(|&node| Layout::new(node, nodes.clone())) {
            let (before, after) = (layout.row(|_| true), layout.row(|node| node != silent));
            assert_eq!(before.len(), after.len());
            stand_ins.extend(before.iter().zip(after.iter()).filter(|(old, new)| old != new).map(|(_, new)| *new));
        }
        assert!(stand_ins.len() == 20 && stand_ins.iter().all(|node| column.contains(node)));
        assert_eq!(stand_ins.iter().collect::<Set<_>>().len(), 19);
    }
}
