//! Chooses the nodes that get this node's replicas.
//!
//! Every node stripes its results along its own row of the grid. Stripe `s` of every task therefore lands in column
//! `s`, and a reader of that stripe needs only that column. Each node then has about 2 sqrt(N) peers and not N. A small
//! cluster is a single row, in which each stripe lands on the node that will read it. A job that is confined to a node
//! set has a row of its own, and so works like a small cluster inside the large one.

use std::sync::Arc;
use std::time::Duration;

use crate::Map;
use crate::node::cluster::{Grid, LocalHealth, Peers};
use crate::node::context::Context;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::replica_locations::StripeRow;
use crate::protocol::time::Time;

/// A result with fewer pieces than this is not worth striping, and goes whole to one node.
const STRIPE_FROM_PIECES: u32 = 4;
/// A row that changed in the middle of a job would scatter stripes that belong together. So a change waits until no
/// result has been stored for `IDLE_BEFORE_CHANGE`, but for no longer than `STALE_AT_MOST`.
const IDLE_BEFORE_CHANGE: Duration = Duration::from_millis(500);
const STALE_AT_MOST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct TargetSelector {
    /// The grid from which `row` was taken. A node that has died since is still in it, so that node's column can be
    /// found.
    grid: Arc<Grid>,
    row: StripeRow,
    /// When the membership first changed after `row` was computed.
    stale_since: Option<Time>,
    used_at: Time,
    /// The rows of the jobs that are confined to node sets. No row here is empty.
    rows_of_jobs: Map<JobId, StripeRow>,
}

impl TargetSelector {
    pub fn mark_row_stale(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    pub fn set_row_of_job(&mut self, job: JobId, row: StripeRow) {
        _ = if row.is_empty() { self.rows_of_jobs.remove(&job) } else { self.rows_of_jobs.insert(job, row) };
    }

    /// Brings this node's row up to date with the membership, if the row is stale and may change now.
    pub fn refresh_row(&mut self, ctx: &Context, peers: &mut Peers) {
        let may_change = |since| {
            self.row.len() < 2 || ctx.now() - self.used_at > IDLE_BEFORE_CHANGE || ctx.now() - since > STALE_AT_MOST
        };
        if self.stale_since.is_some_and(may_change) {
            self.grid = peers.grid(ctx, Duration::ZERO).clone();
            self.row = self.grid.row(|node| node == ctx.me() || peers.status(node) == MemberStatus::Alive);
            self.stale_since = None;
        }
    }

    /// Returns the nodes that should get the stripes of a result with this many pieces. The row is empty only if the
    /// cluster has no other node.
    pub fn row_for(&mut self, ctx: &mut Context, peers: &mut Peers, job: Option<JobId>, pieces: u32) -> StripeRow {
        self.refresh_row(ctx, peers);
        self.used_at = ctx.now();
        let row = self.row_of_job(job).cloned().unwrap_or_else(|| self.grid_row_without_driver(peers, job));
        let (me, pieces) = (ctx.me(), pieces as usize);
        if row.len() < 2 || pieces < STRIPE_FROM_PIECES as usize {
            let target =
                self.choose_in_row_of_job(ctx, peers, job, me, &[me]).or_else(|| self.choose(ctx, peers, me, &[me]));
            target.or_else(|| peers.membership().others().next()).into_iter().collect()
        } else if pieces < row.len() {
            (0..pieces).map(|stripe| row[stripe * row.len() / pieces]).collect()
        } else {
            row
        }
    }

    /// Returns this node's row of the grid, in which the node of the job's driver is replaced by another node of its
    /// column. A job that uses the whole grid waits for its driver's machine more than for any other machine. Readers
    /// are placed on the nodes that rows name, so they avoid the driver's node too.
    fn grid_row_without_driver(&self, peers: &Peers, job: Option<JobId>) -> StripeRow {
        let drivers_node = job.map(|job| peers.node_of(job.driver));
        let is_usable = |node| Some(node) != drivers_node && peers.status(node) == MemberStatus::Alive;
        match drivers_node
            .filter(|node| self.row.contains(node))
            .and_then(|node| self.grid.fallback_in_column(node, is_usable))
        {
            Some(other) => self.row.iter().map(|&node| if Some(node) == drivers_node { other } else { node }).collect(),
            None => self.row.clone(),
        }
    }

    fn row_of_job(&self, job: Option<JobId>) -> Option<&StripeRow> {
        self.rows_of_jobs.get(&job?)
    }

    /// Chooses a node of the job's own row that can take a replica. The node is on another machine than `co_holder`,
    /// unless the whole row is on that machine.
    pub fn choose_in_row_of_job(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        job: Option<JobId>,
        co_holder: NodeId,
        except: &[NodeId],
    ) -> Option<NodeId> {
        let row = self.row_of_job(job)?;
        let is_one_machine = row.iter().all(|node| node.machine() == co_holder.machine());
        let is_eligible = |node: &NodeId| {
            (is_one_machine || node.machine() != co_holder.machine())
                && !except.contains(node)
                && may_push_to(ctx, peers, *node)
        };
        let candidates: Vec<NodeId> = row.iter().copied().filter(is_eligible).collect();
        ctx.rng.choice(candidates)
    }

    /// Returns the node that takes a stripe which was meant for `intended`. That node is in the same column and on a
    /// third machine, because the nodes of one machine usually fall silent together. Only one fallback is tried: if it
    /// is silent too, this node may be the one that is partitioned.
    pub fn fallback_for(&self, ctx: &Context, peers: &Peers, intended: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_usable = |node: NodeId| {
            node.machine() != intended.machine()
                && !ctx.is_on_this_machine(node)
                && peers.status(node) == MemberStatus::Alive
        };
        self.grid
            .fallback_in_column(intended, is_usable)
            .filter(|&node| !except.contains(&node) && may_push_to(ctx, peers, node))
    }

    /// Chooses any node that seems able to take a replica. It prefers a node on another machine than `co_holder`, which
    /// has the other replica. Among those it prefers a node to which this node already has a link.
    pub fn choose(&self, ctx: &mut Context, peers: &Peers, co_holder: NodeId, except: &[NodeId]) -> Option<NodeId> {
        let is_eligible = |node: &NodeId| !except.contains(node) && may_push_to(ctx, peers, *node);
        let is_apart = |node: &NodeId| node.machine() != co_holder.machine();
        let is_ideal = |node: &NodeId| is_apart(node) && is_eligible(node);
        let mut candidates: Vec<NodeId> = self.row.iter().copied().filter(is_ideal).collect();
        // A node that is not watched only seems healthy, which counts for little while many watched nodes are silent.
        if candidates.is_empty() || peers.local_health() >= LocalHealth::Degraded {
            candidates = peers.detector().watched_nodes().filter(is_ideal).collect();
        }
        if candidates.is_empty() && peers.local_health() < LocalHealth::Isolated {
            candidates = peers.membership().others().filter(is_ideal).collect();
        }
        // A degraded node on another machine comes before a good node on the same machine, because it survives the loss
        // of that machine.
        if candidates.is_empty() {
            candidates =
                last_resort_targets(ctx, peers).filter(|node| is_apart(node) && !except.contains(node)).collect();
        }
        if candidates.is_empty() {
            let is_near = |node: &NodeId| !is_apart(node) || ctx.is_on_this_machine(*node);
            candidates = peers.membership().others().filter(|node| is_near(node) && is_eligible(node)).collect();
        }
        if candidates.is_empty() {
            candidates = last_resort_targets(ctx, peers).filter(|node| !except.contains(node)).collect();
        }
        ctx.rng.choice(candidates)
    }
}

pub(super) fn may_push_to(ctx: &Context, peers: &Peers, node: NodeId) -> bool {
    peers.is_healthy(ctx, node) && peers.status(node) == MemberStatus::Alive && !peers.is_partitioned_from(ctx, node)
}

/// Lists the nodes that answer this node well, but are degraded or can be reached only through relays. A replica on such
/// a node is better than no replica.
pub(super) fn last_resort_targets(ctx: &Context, peers: &Peers) -> impl Iterator<Item = NodeId> {
    let is_second_best = |state: &&MemberState| match state.status {
        MemberStatus::Alive => peers.is_partitioned_from(ctx, state.member.id),
        status => status == MemberStatus::Degraded,
    };
    let states = peers.membership().member_states().filter(is_second_best);
    states.map(|state| state.member.id).filter(|&node| node != ctx.me() && peers.is_healthy(ctx, node))
}
