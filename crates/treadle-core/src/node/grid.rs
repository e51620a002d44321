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
    row: Row,
    stale_since: Option<Time>,
    used_at: Time,
}

impl Grid {
    pub fn invalidate(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }
}

/// Ids sort by machine and fill the grid column by column, so a row crosses machines.
fn row_of(me: NodeId, mut nodes: Vec<NodeId>) -> Row {
    nodes.sort_unstable();
    let rows = if nodes.len() <= ONE_ROW_UP_TO { 1 } else { nodes.len().isqrt() };
    let row = nodes.partition_point(|&node| node < me) % rows;
    nodes.chunks(rows).map(|column| column[row % column.len()]).collect()
}

impl Node {
    /// Empty if there is no other node.
    pub(super) fn row_for(&mut self, pieces: u32) -> Row {
        let Grid { row, stale_since, used_at } = &self.grid;
        let may_change = |since| row.len() < 2 || self.now - *used_at > LULL || self.now - since > STALE_AT_MOST;
        if stale_since.is_some_and(may_change) {
            let alive = self.roster.others().filter(|&node| self.roster.standing(node) == Standing::Alive);
            self.grid.row = row_of(self.me.id, alive.chain([self.me.id]).collect());
            self.grid.stale_since = None;
        }
        self.grid.used_at = self.now;

        let (row, pieces) = (&self.grid.row, pieces as usize);
        if row.len() < 2 || pieces < STRIPE_FROM_PIECES as usize {
            self.pick_holder(&[self.me.id]).or_else(|| self.roster.others().next()).into_iter().collect()
        } else if pieces < row.len() {
            (0..pieces).map(|stripe| row[stripe * row.len() / pieces]).collect()
        } else {
            row.clone()
        }
    }

    /// A node that seems able to take a copy: on another machine if possible, and then one that we already talk to.
    pub(super) fn pick_holder(&mut self, except: &[NodeId]) -> Option<NodeId> {
        let eligible = |node: &NodeId| !except.contains(node) && self.may_push_to(*node);
        let apart = |node: &NodeId| node.machine() != self.me.id.machine();
        let mut candidates: Vec<NodeId> = self.grid.row.iter().copied().filter(eligible).filter(apart).collect();
        if candidates.is_empty() {
            candidates = self.roster.others().filter(eligible).collect();
        }
        if candidates.iter().any(apart) {
            candidates.retain(apart);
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
            let rows: Vec<Row> = nodes.iter().map(|&node| row_of(node, nodes.clone())).collect();
            let column = |stripe: usize| rows.iter().map(|row| row[stripe]).collect::<Set<_>>().len();
            assert!((0..rows[0].len()).all(|stripe| column(stripe) <= nodes.len().isqrt()));
            assert_eq!((0..rows[0].len()).map(column).sum::<usize>(), nodes.len());
        }
    }
}
