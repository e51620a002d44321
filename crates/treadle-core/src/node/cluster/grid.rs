//! Lays the members out in a grid. Every node computes the same grid from the same membership, so no agreement is
//! needed.
//!
//! The replicator sends small stripes along a row, and the router relays through the nodes where rows and columns meet.
//! Both use the same grid, so they share their links, unless the stripes' columns can be whole machines.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::membership::Membership;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::replica_locations::ONE_ROW_UP_TO;
use crate::protocol::time::Time;

/// Keeps the latest grid, because sorting the members at every change would cost too much.
#[derive(Debug)]
pub(super) struct GridCache {
    one_row_up_to: usize,
    grid: Arc<Grid>,
    /// The last change of the membership that `grid` reflects, and when `grid` was computed.
    computed: Option<(u64, Time)>,
}

impl Default for GridCache {
    fn default() -> Self {
        Self { one_row_up_to: ONE_ROW_UP_TO, grid: Arc::default(), computed: None }
    }
}

impl GridCache {
    pub fn set_one_row_up_to(&mut self, nodes: usize) {
        self.one_row_up_to = nodes;
    }

    pub fn has_several_rows(&self, membership: &Membership) -> bool {
        membership.nodes() > self.one_row_up_to
    }

    pub fn latest(&self) -> &Grid {
        &self.grid
    }

    pub fn get(&mut self, ctx: &Context, membership: &Membership, max_age: Duration) -> &Arc<Grid> {
        let last_change = membership.last_change();
        if self.computed.is_none_or(|(change, at)| change != last_change && ctx.now() - at >= max_age) {
            let nodes = membership.others().chain([ctx.me()]).collect();
            self.grid = Arc::new(Grid::new(ctx.me(), nodes, self.one_row_up_to));
            self.computed = Some((last_change, ctx.now()));
        }
        &self.grid
    }
}

/// Node ids sort by machine and fill the grid column by column, so a row spans machines. A silent node keeps its place.
/// If it did not, every node after it would move up, and would have a new row and a new column to dial.
#[derive(Debug, Default)]
pub(crate) struct Grid {
    nodes: Vec<NodeId>,
    rows: usize,
    my_place: usize,
    /// The columns that stripes go to, as places in `nodes`.
    columns: Vec<Range<usize>>,
}

impl Grid {
    fn new(me: NodeId, mut nodes: Vec<NodeId>, one_row_up_to: usize) -> Self {
        nodes.sort_unstable();
        let rows = if nodes.len() <= one_row_up_to { 1 } else { nodes.len().isqrt() };
        let even = || (0..nodes.len()).step_by(rows).map(|start| start..nodes.len().min(start + rows)).collect();
        let columns = (rows > 1).then(|| machines_as_columns(&nodes, one_row_up_to)).flatten().unwrap_or_else(even);
        Self { my_place: nodes.partition_point(|&node| node < me), nodes, rows, columns }
    }

    /// Returns the number of the column that has this place, and the place's row. Not every node is in a column.
    fn column_and_row(&self, place: usize) -> (usize, Option<usize>) {
        let column = self.columns.partition_point(|column| column.end <= place);
        (column, self.columns.get(column).and_then(|column| place.checked_sub(column.start)))
    }

    /// Returns this node's row, in which each unusable node is replaced by another node of its column.
    pub fn row(&self, is_usable: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let row = self.column_and_row(self.my_place).1.unwrap_or(self.my_place);
        let pick = |column: &Range<usize>| {
            let ours = self.nodes[column.start + row % column.len()];
            if is_usable(ours) { Some(ours) } else { self.fallback_in_column(ours, &is_usable) }
        };
        self.columns.iter().filter_map(pick).collect()
    }

    /// Returns a usable node in the same column as `node`, because the readers of that column's stripe already have
    /// links to it. The nodes of one row each choose a different fallback.
    pub fn fallback_in_column(&self, node: NodeId, is_usable: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let (column, row) = self.column_and_row(self.nodes.binary_search(&node).ok()?);
        let column = &self.nodes[row.map(|_| self.columns[column].clone())?];
        let able: Vec<NodeId> = column.iter().copied().filter(|&other| is_usable(other)).collect();
        Some(able[self.column_and_row(self.my_place).0.checked_rem(able.len())?])
    }

    /// Returns the nodes where this node's row meets the column of `node`, and where that node's row meets this node's
    /// column. Both ends list the two relays in the same order, and half of all pairs prefer each kind. There are no
    /// relays if the nodes share a row or a column, and there may be only one if the last column is short.
    pub fn relays_to(&self, node: NodeId) -> Relays {
        let Ok(place) = self.nodes.binary_search(&node) else { return Relays::new() };
        let (low, high) = (place.min(self.my_place), place.max(self.my_place));
        let (row, column) = (|place| place % self.rows, |place| place / self.rows);
        if row(low) == row(high) || column(low) == column(high) {
            return Relays::new();
        }
        let mut places = [column(low) * self.rows + row(high), column(high) * self.rows + row(low)];
        places.rotate_left((row(low) + column(low) + row(high) + column(high)) % 2);
        places.into_iter().filter_map(|place| self.nodes.get(place).copied()).collect()
    }
}

/// If each machine is a column, a stripe's second hop stays within one, and so each byte crosses the network once. That takes a
/// few machines with about as many nodes each. An odd machine with far fewer is left out.
fn machines_as_columns(nodes: &[NodeId], one_row_up_to: usize) -> Option<Vec<Range<usize>>> {
    let mut machines = Vec::<Range<usize>>::new();
    for machine in nodes.chunk_by(|one, next| one.machine() == next.machine()) {
        let start = machines.last().map_or(0, |last| last.end);
        machines.push(start..start + machine.len());
    }
    let most = machines.iter().map(Range::len).max()?;
    machines.retain(|machine| 4 * machine.len() >= 3 * most);
    let has_most_nodes = 8 * machines.iter().map(Range::len).sum::<usize>() >= 7 * nodes.len();
    // A much longer row than the square grid's would cost more in peers than it saves in bytes.
    let is_short = machines.len() <= 2 * nodes.len().isqrt();
    (has_most_nodes && is_short && most > 1 && most.max(machines.len()) <= one_row_up_to).then_some(machines)
}

/// A few relays. As a path, it lists the nodes between the two ends in order, so a direct link has none.
pub(crate) type Relays = smallvec::SmallVec<[NodeId; 2]>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Map, Set};

    fn grids(count: u64) -> (Vec<NodeId>, Vec<Grid>) {
        let nodes: Vec<NodeId> = (0..count).map(NodeId::from_bits).collect();
        let grids = nodes.iter().map(|&node| Grid::new(node, nodes.clone(), ONE_ROW_UP_TO)).collect();
        (nodes, grids)
    }

    #[test]
    fn each_stripe_lands_on_few_nodes_and_every_node_takes_one() {
        for (nodes, grids) in [2, 64, 65, 400, 1000].map(grids) {
            let rows: Vec<Vec<NodeId>> = grids.iter().map(|grid| grid.row(|_| true)).collect();
            let column = |stripe: usize| rows.iter().map(|row| row[stripe]).collect::<Set<_>>().len();
            assert!((0..rows[0].len()).all(|stripe| column(stripe) <= nodes.len().isqrt()));
            assert_eq!((0..rows[0].len()).map(column).sum::<usize>(), nodes.len());
        }
    }

    #[test]
    fn with_several_nodes_on_each_machine_a_stripe_lands_on_one_machine_and_is_spread_over_its_nodes() {
        let ids = |machine, count| (0..count).map(move |nth| NodeId::new(machine, nth));
        let nodes = Vec::from_iter(ids(0, 1).chain((1..=12).flat_map(|machine| ids(machine, 8))));
        let rows = Vec::from_iter(nodes.iter().map(|&me| Grid::new(me, nodes.clone(), ONE_ROW_UP_TO).row(|_| true)));
        assert!(rows.iter().all(|row| row.len() == 12));
        for (stripe, machine) in (1..=12).enumerate() {
            assert_eq!(Set::from_iter(rows.iter().map(|row| row[stripe])), Set::from_iter(ids(machine, 8)));
        }
    }

    #[test]
    fn a_silent_node_changes_one_place_in_one_row_and_its_column_shares_the_load() {
        let (nodes, grids) = grids(400);
        let (silent, column) = (nodes[47], &nodes[40..60]);
        let mut fallbacks = Vec::new();
        for grid in grids {
            let (before, after) = (grid.row(|_| true), grid.row(|node| node != silent));
            assert_eq!(before.len(), after.len());
            fallbacks.extend(before.iter().zip(after.iter()).filter(|(old, new)| old != new).map(|(_, new)| *new));
        }
        assert!(fallbacks.len() == 20 && fallbacks.iter().all(|node| column.contains(node)));
        assert_eq!(fallbacks.iter().collect::<Set<_>>().len(), 19);
    }

    #[test]
    fn both_ends_pick_the_same_relay_which_is_next_to_each_and_no_node_is_picked_much_more_than_the_rest() {
        for (nodes, grids) in [65, 150, 400].map(grids) {
            let mut picked = Map::<NodeId, usize>::default();
            for (one, other) in (0..nodes.len()).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let relays = grids[one].relays_to(nodes[other]);
                assert_eq!(relays, grids[other].relays_to(nodes[one]));
                let is_next_to_both =
                    |&it: &NodeId| [one, other].iter().all(|&end| grids[end].relays_to(it).is_empty());
                assert!(relays.iter().all(is_next_to_both));
                relays.first().into_iter().for_each(|&first| *picked.entry(first).or_default() += 1);
            }
            assert!(picked.values().all(|&pairs| 3 * pairs <= 2 * nodes.len()), "{picked:?}");
        }
    }
}
