//! Which nodes take this node's second copies.
//!
//! Every node stripes its results along its own row of the grid (`layout`). So stripe `s` of every
//! task lands in column `s`, and a reader of that stripe needs only that column: 2 sqrt(N) peers a node, not N. A small
//! cluster is one row, where each stripe lands whole on the node that will read it.

use std::sync::Arc;
use std::time::Duration;

use crate::ids::NodeId;
use crate::member::Standing;
use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::routes::layout::Layout;
use crate::seal::Row;
use crate::time::Time;

/// Fewer pieces than this are not worth spreading.
const STRIPE_FROM_PIECES: u32 = 4;
/// A grid that changed in mid-job would scatter stripes that belong together, so it waits for a lull, within reason.
const LULL: Duration = Duration::from_millis(500);
const STALE_AT_MOST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Grid {
    /// The one that `row` is from, in which a node that has since died still has a column to stand in for it.
    layout: Arc<Layout>,
    row: Row,
    stale_since: Option<Time>,
    used_at: Time,
}

impl Grid {
    pub fn invalidate(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }
}

impl Node {
    /// Brings the row up to date with the roster, if that is due.
    pub(super) fn refresh_row(&mut self) {
        let Grid { row, stale_since, used_at, .. } = &self.grid;
        let may_change = |since| row.len() < 2 || self.now - *used_at > LULL || self.now - since > STALE_AT_MOST;
        if stale_since.is_some_and(may_change) {
            self.grid.layout = self.layout(Duration::ZERO).clone();
            self.grid.row =
                self.grid.layout.row(|node| node == self.me.id || self.roster.standing(node) == Standing::Alive);
            self.grid.stale_since = None;
        }
    }

    /// Empty if there is no other node.
    pub(super) fn row_for(&mut self, pieces: u32) -> Row {
        self.refresh_row();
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
    /// It is on a third machine, because the nodes of one machine mostly fall silent together.
    pub(crate) fn stand_in(&self, node: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_able = |other: NodeId| {
            ![node.machine(), self.me.id.machine()].contains(&other.machine())
                && self.roster.standing(other) == Standing::Alive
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
        if candidates.is_empty() || self.local_health() >= LocalHealth::Degraded {
            candidates = self.liveness.watched_nodes().filter(afar).collect();
        }
        if candidates.is_empty() && self.local_health() < LocalHealth::Isolated {
            candidates = self.roster.others().filter(afar).collect();
        }
        if candidates.is_empty() {
            let near = |node: &NodeId| !apart(node) || node.machine() == self.me.id.machine();
            candidates = self.roster.others().filter(|node| near(node) && eligible(node)).collect();
        }
        self.rng.choice(candidates)
    }
}
