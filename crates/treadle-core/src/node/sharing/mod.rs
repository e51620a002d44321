//! Shares a busy cluster between jobs by space: each job works on a node set about the size of its fair share.
//!
//! An owner with many tasks to place declares its demand to its node, which gossips the demand. Every node that has
//! such an owner computes the same division of the cluster from the same list of demands (`assignment`), and tells its
//! own owners their sets (`notifier`).
//!
//! There is no coordinator, and the nodes need not agree. While their lists differ, sets overlap or leave nodes idle,
//! which costs only time. What an owner does with its set is left to the owner. A new rule for the size of a set
//! belongs in `quotas`, one for where a stage's data goes in `homes`, one for where tasks run in `assignment`,
//! and one for when a job waits for its set in `notifier`.

mod assignment;
mod homes;
mod notifier;
mod quotas;

use self::notifier::NodeSetNotifier;
use self::quotas::Request;
use crate::Map;
use crate::node::cluster::{Cluster, Peers};
use crate::node::context::Context;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::{Demand, GossipUpdate, NodeToOwner};
use crate::protocol::ring::ring;
use crate::protocol::time::Time;
use crate::protocol::timing::DEMAND_LASTS;

#[derive(Debug, Default)]
pub(crate) struct Sharing {
    notifier: NodeSetNotifier,
}

impl Sharing {
    /// Publishes the demand of one of this node's processes.
    pub fn declare_demand(&mut self, ctx: &mut Context, cluster: &mut Cluster, demand: Demand) {
        self.notifier.on_local_demand(ctx.now(), &demand);
        cluster.merge(ctx, GossipUpdate::Demand(demand), None);
    }

    /// An owner that has died or stopped answering will place no tasks, so its nodes are better used by other jobs.
    pub fn withdraw_demand(&mut self, ctx: &mut Context, cluster: &mut Cluster, owner: OwnerId) {
        let demand = cluster.peers().membership().demand_of(owner).cloned();
        if let Some(demand) = demand.filter(|demand| demand.cpu > 0 && self.notifier.has_owner(owner)) {
            self.declare_demand(ctx, cluster, Demand { sequence: demand.sequence + 1, cpu: 0, ..demand });
        }
    }

    pub fn on_demand_changed(&mut self, ctx: &Context, demand: &Demand, had_demand: bool) {
        self.notifier.on_demand_changed(ctx.now(), demand, had_demand);
    }

    pub fn tick(&mut self, ctx: &mut Context, cluster: &mut Cluster) {
        self.notifier.retain(|owner| cluster.peers().processes().is_attached(owner));
        let silent: Vec<OwnerId> =
            self.notifier.owners().filter(|&owner| !cluster.peers().is_healthy(ctx, owner)).collect();
        silent.into_iter().for_each(|owner| self.withdraw_demand(ctx, cluster, owner));
        // Demands lapse, and nodes come and go, without any update of a demand.
        self.notifier.mark_dirty();
    }

    pub fn node_sets_due_at(&self) -> Option<Time> {
        self.notifier.next_due()
    }

    /// Divides the cluster again if that is due, and tells the local owners whose node sets have changed.
    pub fn send_node_sets(&mut self, ctx: &mut Context, peers: &Peers) {
        if !self.notifier.is_due(ctx.now()) {
            return;
        }
        let mut requests = Map::<JobId, Request>::default();
        for demand in peers.membership().demands_since(ctx.now().earlier_by(DEMAND_LASTS)).filter(|it| it.cpu > 0) {
            let &Demand { job, claim, cpu, ref data, .. } = demand;
            let add_owner = |request: &mut Request| {
                request.cpu += cpu;
                request.data.stored_bytes += data.stored_bytes;
                request.data.stage_bytes =
                    request.data.stage_bytes.into_iter().chain(data.stage_bytes).reduce(u64::saturating_add);
                if (data.is_settled, &data.sinks) > (request.data.is_settled, &request.data.sinks) {
                    (request.data.is_settled, request.data.sinks) = (data.is_settled, data.sinks.clone());
                }
                request.data.most_nodes = None;
                request.data.large_made_eighths =
                    request.data.large_made_eighths.into_iter().chain(data.large_made_eighths).min();
                request.data.has_stage |= data.has_stage;
                request.data.is_reading &= data.is_reading;
            };
            let arrived_at = self.notifier.arrival_of(job);
            let first = || Request { job, claim, cpu, data: data.clone(), arrived_at };
            requests.entry(job).and_modify(add_owner).or_insert_with(first);
        }
        let (ring, requests) = (ring(peers.membership().member_states()), Vec::from_iter(requests.into_values()));
        for (owner, set) in self.notifier.reassign(ctx.now(), &ring, &requests) {
            ctx.send_to_owner(owner, NodeToOwner::NodeSet(set));
        }
    }

    pub fn check_invariants(&self) {
        self.notifier.check_invariants();
    }
}
