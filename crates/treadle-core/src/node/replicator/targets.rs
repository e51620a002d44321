//! Chooses the nodes that get this node's replicas.
//!
//! A replica goes to another machine and zone than the other replica's. The `pusher` says which nodes a replica
//! may go to, and this module ranks them.
//!
//! A result whose owner has not mapped it is striped evenly along this node's row of the grid. Stripe `s` of every task
//! therefore lands in column `s`, and a reader of that stripe needs only that column. Each node then has about 2 sqrt(N)
//! peers and not N. A small cluster is a single row, and so is a job's node set, if it is small enough.

use std::sync::Arc;
use std::time::Duration;

use crate::node::cluster::{Grid, LocalHealth, Peers};
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, JobId, NodeId};
use crate::protocol::member::MemberStatus;
use crate::protocol::striping::{STRIPE_FROM_PIECES, StageId, StagePlan, Striping};
use crate::protocol::time::Time;
use crate::protocol::timing::{IDLE_BEFORE_TARGETS_CHANGE, TARGETS_STALE_AT_MOST};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct TargetSelector {
    /// The grid from which `row` was taken. A node that has died since is still in it, so that node's column can be
    /// found.
    grid: Arc<Grid>,
    row: Vec<NodeId>,
    /// When the membership first changed after `row` was computed.
    stale_since: Option<Time>,
    used_at: Time,
    /// The nodes of each job that is confined to some. None of these lists is empty.
    node_sets: Map<JobId, Arc<[NodeId]>>,
    /// The latest map of each stage that this node makes results for.
    stage_maps: Map<StageId, Striping>,
    /// When each node last refused a replica, unless it has stored one since.
    refused_at: Map<NodeId, Time>,
}

impl TargetSelector {
    pub fn mark_row_stale(&mut self, now: Time) {
        self.stale_since.get_or_insert(now);
    }

    pub fn set_node_set(&mut self, job: JobId, nodes: Arc<[NodeId]>) {
        _ = if nodes.is_empty() { self.node_sets.remove(&job) } else { self.node_sets.insert(job, nodes) };
    }

    pub fn follow_plan(&mut self, stage: StageId, plan: &StagePlan) {
        _ = match plan {
            StagePlan::Direct(map) => self.stage_maps.insert(stage, map.clone()),
            _ => self.stage_maps.remove(&stage),
        };
    }

    pub fn forget_dead_owners(&mut self, ctx: &Context) {
        self.stage_maps.retain(|&(owner, _), _| !ctx.is_dead(owner));
    }

    /// Lists the sinks for a stripe that begins at `index`, the best first. That is the one which its stage's latest map names, since
    /// the readers will go there. After it, half of the makers agree on one sink and half on another. So no node gets all that a late
    /// one would have, and a reader still has few sources.
    pub fn sinks_for(&self, ctx: &Context, stage: StageId, index: u32) -> impl Iterator<Item = NodeId> {
        let goes_down = ctx.me().machine().count_ones() % 2 == 1;
        self.stage_maps.get(&stage).into_iter().flat_map(move |map| {
            let (first, count) = (map.stripe_of(index) as usize, map.stripes().len());
            (0..count)
                .map(move |step| map.stripes()[(first + if goes_down { count - step } else { step }) % count].node)
        })
    }

    pub fn note_refusal(&mut self, now: Time, node: NodeId) {
        self.refused_at.insert(node, now);
    }

    pub fn has_refused(&self, node: NodeId) -> bool {
        self.refused_at.contains_key(&node)
    }

    pub fn forget_refusals_by(&mut self, node: NodeId) {
        self.refused_at.remove(&node);
    }

    /// Brings this node's row up to date with the membership, if the row is stale and may change now.
    pub fn refresh_row(&mut self, ctx: &Context, peers: &mut Peers) {
        let may_change = |since| {
            self.row.len() < 2
                || ctx.now() - self.used_at > IDLE_BEFORE_TARGETS_CHANGE
                || ctx.now() - since > TARGETS_STALE_AT_MOST
        };
        if self.stale_since.is_some_and(may_change) {
            self.grid = peers.grid(ctx, Duration::ZERO).clone();
            self.row = self.grid.row(|node| node == ctx.me() || peers.status(node) == MemberStatus::Alive);
            self.stale_since = None;
        }
    }

    /// Stripes a result with this many pieces. There are no stripes only if the cluster has no other node.
    pub fn striping_for(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        job: Option<JobId>,
        pieces: u32,
        plan: StagePlan,
    ) -> Striping {
        let takes_grid = match plan {
            StagePlan::Direct(striping) if striping.nodes().any(|node| node != ctx.me()) => return striping,
            plan => plan == StagePlan::Grid,
        };
        self.refresh_row(ctx, peers);
        self.used_at = ctx.now();
        if pieces >= STRIPE_FROM_PIECES {
            // A stage that takes the grid is read by every node, however few make it just now.
            let set = self.node_set(job).filter(|_| !takes_grid);
            let row = set.map_or_else(|| self.grid_row_without_driver(peers, job), <[_]>::to_vec);
            if row.len() >= 2 {
                return Striping::even(&row, pieces);
            }
        }
        let (me, is_alone) = (ctx.me(), peers.membership().other_machines() == 0);
        let is_allowed = |node: NodeId| node != me && (is_alone || node.machine() != me.machine());
        let mut choose = |is_allowed: &dyn Fn(NodeId) -> bool| {
            self.choose_in_node_set(ctx, peers, job, is_allowed).or_else(|| self.choose(ctx, peers, is_allowed, &[]))
        };
        let in_another_zone =
            peers.membership().spans_zones().then(|| choose(&|it| is_allowed(it) && !it.shares_zone_with(me)));
        let target = in_another_zone.flatten().or_else(|| choose(&is_allowed));
        Striping::even(target.or_else(|| peers.membership().others().next()).as_slice(), pieces)
    }

    /// Returns this node's row of the grid, in which the node of the job's driver is replaced by another node of its
    /// column. A job that uses the whole grid waits for its driver's machine more than for any other machine. Readers
    /// are placed on the nodes that rows name, so they avoid the driver's node too.
    fn grid_row_without_driver(&self, peers: &Peers, job: Option<JobId>) -> Vec<NodeId> {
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

    fn node_set(&self, job: Option<JobId>) -> Option<&[NodeId]> {
        self.node_sets.get(&job?).map(|nodes| &**nodes)
    }

    /// Chooses a node of the job's own set that can take a replica.
    pub fn choose_in_node_set(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        job: Option<JobId>,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        choose_in_row(ctx, peers, self.node_set(job)?, is_allowed)
    }

    /// Returns the node that takes a stripe which was meant for `intended`. That node is in the same column and on a
    /// third machine, because the nodes of one machine usually fall silent together. Only one fallback is tried: if it
    /// is silent too, this node may be the one that is partitioned.
    pub fn fallback_for(&self, ctx: &Context, peers: &Peers, intended: NodeId) -> Option<NodeId> {
        let is_usable = |node: NodeId| {
            node.machine() != intended.machine()
                && !ctx.is_on_this_machine(node)
                && peers.status(node) == MemberStatus::Alive
        };
        self.grid.fallback_in_column(intended, is_usable).filter(|&node| may_push_to(ctx, peers, node))
    }

    /// Chooses the allowed node that is likeliest to take a replica which the nodes in `refused_by` have refused. The
    /// nodes of one machine share a disk and fall silent together, so each machine is judged as a whole first.
    pub fn choose(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        is_allowed: impl Fn(NodeId) -> bool,
        refused_by: &[NodeId],
    ) -> Option<NodeId> {
        let local_health = peers.local_health();
        if refused_by.is_empty()
            && local_health == LocalHealth::Good
            && let Some(node) = choose_in_row(ctx, peers, &self.row, &is_allowed)
        {
            return Some(node);
        }
        let answering: Set<NodeId> = peers.detector().answering_nodes().collect();
        let machine_of = |(endpoint, _)| if let Endpoint::Node(node) = endpoint { Some(node.machine()) } else { None };
        let in_trouble: Set<u32> = peers.detector().unhealthy().filter_map(machine_of).collect();
        let rank = |node: NodeId| {
            // A node that has never answered only seems healthy, which counts for little while many others are silent.
            let is_in_doubt = !answering.contains(&node)
                && (local_health > LocalHealth::Good || in_trouble.contains(&node.machine()));
            (
                !may_push_to(ctx, peers, node),
                refused_by.iter().filter(|refuser| refuser.machine() == node.machine()).count(),
                is_in_doubt.then(|| in_trouble.contains(&node.machine())),
                self.refused_at.get(&node).copied(),
                !answering.contains(&node),
            )
        };
        let is_worth_trying = |node: NodeId| local_health < LocalHealth::Isolated || answering.contains(&node);
        let is_candidate = |&node: &NodeId| {
            is_allowed(node)
                && can_take_replicas(ctx, peers, node)
                && (is_worth_trying(node) || ctx.is_on_this_machine(node))
        };
        let ranked: Vec<_> = peers.within_reach(ctx).filter(is_candidate).map(|node| (rank(node), node)).collect();
        let best = ranked.iter().map(|&(rank, _)| rank).min()?;
        let candidates: Vec<NodeId> = ranked.iter().filter(|(rank, _)| *rank == best).map(|&(_, node)| node).collect();
        ctx.rng.choice(candidates)
    }
}

fn choose_in_row(
    ctx: &mut Context,
    peers: &Peers,
    row: &[NodeId],
    is_allowed: impl Fn(NodeId) -> bool,
) -> Option<NodeId> {
    let candidates: Vec<NodeId> =
        row.iter().copied().filter(|&node| is_allowed(node) && may_push_to(ctx, peers, node)).collect();
    ctx.rng.choice(candidates)
}

pub(super) fn may_push_to(ctx: &Context, peers: &Peers, node: NodeId) -> bool {
    peers.is_healthy(ctx, node) && peers.status(node) == MemberStatus::Alive && !peers.is_partitioned_from(ctx, node)
}

/// This is also true of a node that answers well, but is degraded or can be reached only through relays. A replica on
/// such a node is better than none.
pub(super) fn can_take_replicas(ctx: &Context, peers: &Peers, node: NodeId) -> bool {
    peers.is_healthy(ctx, node) && peers.status(node) <= MemberStatus::Degraded
}
