//! Lays the members out in a grid. Every node computes the same grid from the same membership, so no agreement is
//! needed.
//!
//! The replicator sends small stripes along a row, and the router relays through the nodes where rows and columns meet.
//! Both use the same grid, so they share their links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::membership::Membership;
use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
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
        membership.len() > self.one_row_up_to
    }

    pub fn latest(&self) -> &Grid {
        &self.grid
    }

    pub fn get(&mut self, ctx: &Context, membership: &Membership, max_age: Duration) -> &Arc<Grid> {
        let last_change = membership.last_change();
        if self.computed.is_none_or(|(change, at)| change != last_change && ctx.now() - at >= max_age) {
            self.grid = Arc::new(Grid::of(ctx.me(), membership, self.one_row_up_to));
            self.computed = Some((last_change, ctx.now()));
        }
        &self.grid
    }
}

fn silent_nodes(membership: &Membership) -> Vec<NodeId> {
    let silent = membership.member_states().filter(|it| it.status == MemberStatus::Silent);
    let mut nodes = Vec::from_iter(silent.map(|it| it.member.id));
    nodes.sort_unstable();
    nodes
}

/// The silent node whose place a node that has just joined should take. One that was restarted sorts into its own old place.
pub(super) fn vacancy_for(me: NodeId, membership: &Membership) -> Option<NodeId> {
    let was_restarted =
        membership.member_states().any(|it| !it.status.is_running() && it.member.id.machine() == me.machine());
    let mut silent = silent_nodes(membership);
    silent.retain(|&node| {
        membership
            .member_state(node)
            .is_some_and(|it| it.stands_in_for.is_none_or(|other| membership.status(other) != MemberStatus::Silent))
    });
    me.bits().checked_rem(silent.len() as u64).filter(|_| !was_restarted).map(|nth| silent[nth as usize])
}

/// Node ids sort by machine and fill the grid column by column, so a row spans machines. A silent node keeps its place.
/// If it did not, every node after it would move up, and would have a new row and a new column to dial. For the same reason
/// a new machine takes a silent node's place if there is one. See journal/stormy-night.md.
#[derive(Debug, Default)]
pub(crate) struct Grid {
    nodes: Vec<NodeId>,
    /// A silent node shares its place with the node that stands in for it.
    places: Map<NodeId, usize>,
    rows: usize,
    my_place: usize,
}

impl Grid {
    fn of(me: NodeId, membership: &Membership, one_row_up_to: usize) -> Self {
        let (mut nodes, mut vacant) = (Vec::from_iter(membership.others().chain([me])), silent_nodes(membership));
        if vacant.is_empty() || nodes.len() <= one_row_up_to {
            return Self::new(me, nodes, one_row_up_to);
        }
        let wish = |&node: &NodeId| Some((node, membership.member_state(node)?.stands_in_for?));
        let mut wishes = BTreeMap::from_iter(nodes.iter().filter_map(wish).filter(|(_, it)| vacant.contains(it)));
        nodes.retain(|node| !wishes.contains_key(node));
        // A stand-in that has fallen silent itself needs no place, and leaves no second one vacant.
        vacant.retain(|node| wishes.remove(node).is_none());
        nodes.extend(wishes.keys().skip(vacant.len()));
        let mut grid = Self::new(me, nodes, one_row_up_to);
        for (node, wanted) in wishes.into_iter().take(vacant.len()) {
            let place = grid.places[&vacant.remove(vacant.partition_point(|&it| it < wanted) % vacant.len())];
            grid.nodes[place] = node;
            grid.places.insert(node, place);
        }
        Self { my_place: grid.places.get(&me).copied().unwrap_or(0), ..grid }
    }

    fn new(me: NodeId, mut nodes: Vec<NodeId>, one_row_up_to: usize) -> Self {
        nodes.sort_unstable();
        let rows = if nodes.len() <= one_row_up_to { 1 } else { nodes.len().isqrt() };
        let places = nodes.iter().copied().zip(0..).collect();
        Self { my_place: nodes.partition_point(|&node| node < me), nodes, places, rows }
    }

    /// Returns how many places a node's column has. Only the last column can be short.
    pub fn height_at(&self, node: NodeId) -> usize {
        let top = self.places.get(&node).map_or(0, |place| place - place % self.rows);
        self.rows.min(self.nodes.len() - top)
    }

    /// Returns this node's row, in which each unusable node is replaced by another node of its column.
    pub fn row(&self, is_usable: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let pick = |column: &[NodeId]| {
            let ours = column[self.my_place % self.rows % column.len()];
            if is_usable(ours) { Some(ours) } else { self.fallback_in_column(ours, &is_usable) }
        };
        self.nodes.chunks(self.rows).filter_map(pick).collect()
    }

    /// Returns a usable node in the same column as `node`, because the readers of that column's stripe already have
    /// links to it. The nodes of one row each choose a different fallback.
    pub fn fallback_in_column(&self, node: NodeId, is_usable: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let place = *self.places.get(&node)?;
        let column = self.nodes.chunks(self.rows).nth(place / self.rows)?;
        let able: Vec<NodeId> = column.iter().copied().filter(|&other| is_usable(other)).collect();
        Some(able[(self.my_place / self.rows).checked_rem(able.len())?])
    }

    /// Returns the nodes where this node's row meets the column of `node`, and where that node's row meets this node's
    /// column. Both ends list the two relays in the same order, and half of all pairs prefer each kind. There are no
    /// relays if the nodes share a row or a column, and there may be only one if the last column is short.
    pub fn relays_to(&self, node: NodeId) -> Relays {
        let Some(&place) = self.places.get(&node) else { return Relays::new() };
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

/// A few relays. As a path, it lists the nodes between the two ends in order, so a direct link has none.
pub(crate) type Relays = smallvec::SmallVec<[NodeId; 2]>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Set;
    use crate::protocol::member::{Member, MemberState};
    use crate::protocol::message::GossipUpdate;
    use crate::protocol::striping::Striping;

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
    fn the_nodes_of_a_short_column_take_no_more_than_the_others() {
        for (nodes, grids) in [401, 1000].map(grids) {
            let (pieces, mut taken) = (10 * nodes.len(), Map::<NodeId, usize>::default());
            for grid in &grids {
                let striping = Striping::weighted(&grid.row(|_| true), pieces as u32, |node| grid.height_at(node));
                for (stripe, node) in (0..).zip(striping.nodes()) {
                    *taken.entry(node).or_default() += striping.indices_of(stripe, pieces as u32).len();
                }
            }
            assert!(taken.values().all(|&it| it < pieces + pieces / 10));
        }
    }

    #[test]
    fn new_machines_take_the_places_of_silent_nodes_and_move_no_other_wave_after_wave() {
        let (node, me) = (|machine| NodeId::new(machine, 0), NodeId::new(2000, 0));
        let mut membership = Membership::new(Member::sample(me));
        let list = |membership: &mut Membership, id, status| {
            let known = membership.member_state(id).map(|it| it.stands_in_for);
            let stands_in_for = known.unwrap_or_else(|| vacancy_for(id, membership));
            let state = MemberState { stands_in_for, ..MemberState::new(Member::sample(id), 0, status) };
            membership.merge(Time(0), GossipUpdate::Node(state), None);
        };
        (1..100).for_each(|nth| list(&mut membership, node(10 * nth), MemberStatus::Alive));
        let before = Grid::of(me, &membership, ONE_ROW_UP_TO);
        for wave in 0..3 {
            (1..10).for_each(|nth| list(&mut membership, node(70 * nth + wave), MemberStatus::Silent));
            (1..10).for_each(|nth| list(&mut membership, node(70 * nth + wave + 1), MemberStatus::Alive));
            let after = Grid::of(me, &membership, ONE_ROW_UP_TO);
            assert_eq!((after.nodes.len(), after.my_place), (100, before.my_place));
            assert_eq!(before.nodes.iter().zip(&after.nodes).filter(|(old, new)| old != new).count(), 9);
            assert!(after.nodes.iter().all(|&it| membership.status(it) == MemberStatus::Alive));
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
