//! Which nodes take this node's second copies.
//!
//! Every node stripes its results along its own row of the grid (`layout`). So stripe `s` of every
//! task lands in column `s`, and a reader of that stripe needs only that column: 2 sqrt(N) peers a node, not N. A small
//! cluster is one row, where each stripe lands whole on the node that will read it. A job that is confined to a node set
//! (`node/sharing`) has a row of its own, and so is a small cluster within the large one.

use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::routes::layout::Layout;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::replica_locations::StripeRow;
use crate::protocol::time::Time;

/// Fewer pieces than this are not worth spreading.
const STRIPE_FROM_PIECES: u32 = 4;
/// A grid that changed in mid-job would scatter stripes that belong together, so a change waits until no result has
/// been stored for this long, but for no longer than `STALE_AT_MOST`.
const IDLE_BEFORE_CHANGE: Duration = Duration::from_millis(500);
const STALE_AT_MOST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Grid {
    /// The layout that `row` was taken from. A node that has died since is still in it, so its column can be found.
    layout: Arc<Layout>,
    row: StripeRow,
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
        let may_change =
            |since| row.len() < 2 || self.now - *used_at > IDLE_BEFORE_CHANGE || self.now - since > STALE_AT_MOST;
        if stale_since.is_some_and(may_change) {
            self.grid.layout = self.layout(Duration::ZERO).clone();
            self.grid.row =
                self.grid.layout.row(|node| node == self.me.id || self.membership.status(node) == MemberStatus::Alive);
            self.grid.stale_since = None;
        }
    }

    /// Empty if there is no other node.
    pub(super) fn row_for(&mut self, attempt_id: AttemptId, pieces: u32) -> StripeRow {
        self.refresh_row();
        self.grid.used_at = self.now;

        let row = self.row_of_job(attempt_id).cloned().unwrap_or_else(|| self.grid_row_sparing_driver(attempt_id));
        let pieces = pieces as usize;
        if row.len() < 2 || pieces < STRIPE_FROM_PIECES as usize {
            let in_job = self.target_in_row_of_job(attempt_id, self.me.id, &[self.me.id]);
            in_job
                .or_else(|| self.choose_target(self.me.id, &[self.me.id]))
                .or_else(|| self.membership.others().next())
                .into_iter()
                .collect()
        } else if pieces < row.len() {
            (0..pieces).map(|stripe| row[stripe * row.len() / pieces]).collect()
        } else {
            row
        }
    }

    /// This node's row of the grid, where the node of the job's driver is replaced by another of its column. A job that
    /// uses the whole grid waits for its driver's machine more than for any other. Readers are placed on the nodes that
    /// rows name, so they stay away too.
    fn grid_row_sparing_driver(&self, attempt_id: AttemptId) -> StripeRow {
        let Grid { layout, row, .. } = &self.grid;
        let drivers_node =
            self.worker_jobs.job_of(attempt_id.record.owner).map(|job| self.membership.node_of(job.driver));
        let is_able = |node| Some(node) != drivers_node && self.membership.status(node) == MemberStatus::Alive;
        match drivers_node.filter(|node| row.contains(node)).and_then(|node| layout.fallback_in_column(node, is_able)) {
            Some(other) => row.iter().map(|&node| if Some(node) == drivers_node { other } else { node }).collect(),
            None => row.clone(),
        }
    }

    /// The row of the job that this result belongs to, if that job is confined to a node set.
    fn row_of_job(&self, attempt_id: AttemptId) -> Option<&StripeRow> {
        let job = self.jobs.get(&self.worker_jobs.job_of(attempt_id.record.owner)?)?;
        Some(&job.row).filter(|row| !row.is_empty())
    }

    /// A node of the job's own row that can take a replica, and is on another machine than `sibling`.
    pub(super) fn target_in_row_of_job(
        &mut self,
        attempt_id: AttemptId,
        sibling: NodeId,
        except: &[NodeId],
    ) -> Option<NodeId> {
        let row = self.row_of_job(attempt_id)?;
        let is_one_machine = row.iter().all(|node| node.machine() == sibling.machine());
        let is_apart = |node: &NodeId| is_one_machine || node.machine() != sibling.machine();
        let able =
            row.iter().copied().filter(|node| is_apart(node) && !except.contains(node) && self.may_push_to(*node));
        let able: Vec<NodeId> = able.collect();
        self.rng.choice(able)
    }

    /// The node that takes a stripe which was meant for `node`: another of the same column. It is on a third machine,
    /// because the nodes of one machine mostly fall silent together. Only one is tried, since if that is silent too,
    /// this node may be the one that is partitioned.
    pub(crate) fn fallback_target(&self, node: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_able = |other: NodeId| {
            ![node.machine(), self.me.id.machine()].contains(&other.machine())
                && self.membership.status(other) == MemberStatus::Alive
        };
        self.grid
            .layout
            .fallback_in_column(node, is_able)
            .filter(|&other| !except.contains(&other) && self.may_push_to(other))
    }

    /// Chooses a node that seems able to take a replica. It prefers one on another machine than `sibling`, which has
    /// the other replica, and among those one to which this node has a link already.
    pub(super) fn choose_target(&mut self, sibling: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_eligible = |node: &NodeId| !except.contains(node) && self.may_push_to(*node);
        let is_apart = |node: &NodeId| node.machine() != sibling.machine();
        let is_ideal = |node: &NodeId| is_apart(node) && is_eligible(node);
        let mut candidates: Vec<NodeId> = self.grid.row.iter().copied().filter(is_ideal).collect();
        // A node that we do not watch only seems fine, which counts for little while most that we do watch are silent.
        if candidates.is_empty() || self.local_health() >= LocalHealth::Degraded {
            candidates = self.liveness.watched_nodes().filter(is_ideal).collect();
        }
        if candidates.is_empty() && self.local_health() < LocalHealth::Isolated {
            candidates = self.membership.others().filter(is_ideal).collect();
        }
        // A machine that is slow still outlives this one.
        if candidates.is_empty() {
            candidates = self.last_resort_targets().filter(|node| is_apart(node) && !except.contains(node)).collect();
        }
        if candidates.is_empty() {
            let is_near = |node: &NodeId| !is_apart(node) || node.machine() == self.me.id.machine();
            candidates = self.membership.others().filter(|node| is_near(node) && is_eligible(node)).collect();
        }
        if candidates.is_empty() {
            candidates = self.last_resort_targets().filter(|node| !except.contains(node)).collect();
        }
        self.rng.choice(candidates)
    }

    /// Nodes whose transfers with most others fail, but which answer this one well. Any copy is better than none.
    pub(super) fn last_resort_targets(&self) -> impl Iterator<Item = NodeId> {
        let degraded =
            self.membership.member_states().filter(|member_state| member_state.status == MemberStatus::Degraded);
        let others = degraded.map(|member_state| member_state.member.id).filter(|&node| node != self.me.id);
        others.filter(|&node| self.health(node.into()) == Health::Healthy)
    }
}
