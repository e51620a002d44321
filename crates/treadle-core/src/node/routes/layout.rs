//! The grid in which every node lays the roster out. All lay it out alike, so they agree on it without a word.

use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;
use crate::protocol::ids::NodeId;
use crate::protocol::replica_locations::{ONE_ROW_UP_TO, StripeRow};
use crate::protocol::time::Time;

/// The last layout that was made. Copies and crossings both take theirs from here, and so share their links.
#[derive(Debug)]
pub(crate) struct Latest {
    one_row_up_to: usize,
    layout: Arc<Layout>,
    /// The roster's last change that it shows, and when it was made.
    made: Option<(u64, Time)>,
}

impl Default for Latest {
    fn default() -> Self {
        Self { one_row_up_to: ONE_ROW_UP_TO, layout: Arc::default(), made: None }
    }
}

impl Node {
    /// Gives clusters of more than `nodes` several rows, so that a simulation need not be large to try them.
    pub fn with_one_row_up_to(mut self, nodes: usize) -> Self {
        self.latest_layout.one_row_up_to = nodes;
        self
    }

    pub(super) fn has_crossings(&self) -> bool {
        self.membership.len() > self.latest_layout.one_row_up_to
    }

    /// The roster as it is, or was at most `lag` ago: sorting it at every change is too dear for those who ask often.
    pub(crate) fn layout(&mut self, lag: Duration) -> &Arc<Layout> {
        let (latest, change) = (&mut self.latest_layout, self.membership.last_change());
        if latest.made.is_none_or(|(shown, at)| shown != change && self.now - at >= lag) {
            let nodes = self.membership.others().chain([self.me.id]).collect();
            latest.layout = Arc::new(Layout::new(self.me.id, nodes, latest.one_row_up_to));
            latest.made = Some((change, self.now));
        }
        &latest.layout
    }
}

/// Ids sort by machine and fill the grid column by column, so a row crosses machines. A silent node keeps its place:
/// without it everyone after it would move up, and have a new row and column to dial.
#[derive(Debug, Default)]
pub(crate) struct Layout {
    nodes: Vec<NodeId>,
    rows: usize,
    my_place: usize,
}

impl Layout {
    fn new(me: NodeId, mut nodes: Vec<NodeId>, one_row_up_to: usize) -> Self {
        nodes.sort_unstable();
        let rows = if nodes.len() <= one_row_up_to { 1 } else { nodes.len().isqrt() };
        Self { my_place: nodes.partition_point(|&node| node < me), nodes, rows }
    }

    pub fn row(&self, is_well: impl Fn(NodeId) -> bool) -> StripeRow {
        let pick = |column: &[NodeId]| {
            let ours = column[self.my_place % self.rows % column.len()];
            if is_well(ours) { Some(ours) } else { self.fallback_in_column(ours, &is_well) }
        };
        self.nodes.chunks(self.rows).filter_map(pick).collect()
    }

    /// Another of its column, to which the stripe's readers have links already. Each of a row picks a different one.
    pub fn fallback_in_column(&self, node: NodeId, is_well: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let place = self.nodes.binary_search(&node).ok()?;
        let column = self.nodes.chunks(self.rows).nth(place / self.rows)?;
        let able: Vec<NodeId> = column.iter().copied().filter(|&other| is_well(other)).collect();
        Some(able[(self.my_place / self.rows).checked_rem(able.len())?])
    }

    /// Where our row meets its column, and its row ours. Both ends list them in the same order, and half of all pairs
    /// prefer each kind. There are none if it shares a row or a column with us, and one if the last column is short.
    pub fn crossings(&self, node: NodeId) -> Crossings {
        let Ok(place) = self.nodes.binary_search(&node) else { return Crossings::new() };
        let (low, high) = (place.min(self.my_place), place.max(self.my_place));
        let (row, column) = (|place| place % self.rows, |place| place / self.rows);
        if row(low) == row(high) || column(low) == column(high) {
            return Crossings::new();
        }
        let mut places = [column(low) * self.rows + row(high), column(high) * self.rows + row(low)];
        places.rotate_left((row(low) + column(low) + row(high) + column(high)) % 2);
        places.into_iter().filter_map(|place| self.nodes.get(place).copied()).collect()
    }
}

pub(crate) type Crossings = smallvec::SmallVec<[NodeId; 2]>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Map, Set};

    fn layouts(count: u64) -> (Vec<NodeId>, Vec<Layout>) {
        let nodes: Vec<NodeId> = (0..count).map(NodeId::from_bits).collect();
        let layouts = nodes.iter().map(|&node| Layout::new(node, nodes.clone(), ONE_ROW_UP_TO)).collect();
        (nodes, layouts)
    }

    #[test]
    fn each_stripe_lands_on_few_nodes_and_every_node_takes_one() {
        for (nodes, layouts) in [2, 64, 65, 400, 1000].map(layouts) {
            let rows: Vec<StripeRow> = layouts.iter().map(|layout| layout.row(|_| true)).collect();
            let column = |stripe: usize| rows.iter().map(|row| row[stripe]).collect::<Set<_>>().len();
            assert!((0..rows[0].len()).all(|stripe| column(stripe) <= nodes.len().isqrt()));
            assert_eq!((0..rows[0].len()).map(column).sum::<usize>(), nodes.len());
        }
    }

    #[test]
    fn a_silent_node_changes_one_place_in_one_row_and_its_column_shares_the_load() {
        let (nodes, layouts) = layouts(400);
        let (silent, column) = (nodes[47], &nodes[40..60]);
        let mut fallbacks = Vec::new();
        for layout in layouts {
            let (before, after) = (layout.row(|_| true), layout.row(|node| node != silent));
            assert_eq!(before.len(), after.len());
            fallbacks.extend(before.iter().zip(after.iter()).filter(|(old, new)| old != new).map(|(_, new)| *new));
        }
        assert!(fallbacks.len() == 20 && fallbacks.iter().all(|node| column.contains(node)));
        assert_eq!(fallbacks.iter().collect::<Set<_>>().len(), 19);
    }

    #[test]
    fn both_ends_pick_the_same_crossing_which_is_next_to_each_and_no_node_is_picked_much_more_than_the_rest() {
        for (nodes, layouts) in [65, 150, 400].map(layouts) {
            let mut picked = Map::<NodeId, usize>::default();
            for (one, other) in (0..nodes.len()).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let crossings = layouts[one].crossings(nodes[other]);
                assert_eq!(crossings, layouts[other].crossings(nodes[one]));
                let is_next_to_both =
                    |&it: &NodeId| [one, other].iter().all(|&end| layouts[end].crossings(it).is_empty());
                assert!(crossings.iter().all(is_next_to_both));
                crossings.first().into_iter().for_each(|&first| *picked.entry(first).or_default() += 1);
            }
            assert!(picked.values().all(|&pairs| 3 * pairs <= 2 * nodes.len()), "{picked:?}");
        }
    }
}
