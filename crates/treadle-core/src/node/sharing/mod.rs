//! Shares a busy cluster between jobs by space: each job works on a node set about the size of its fair share.
//!
//! An owner with many tasks to place declares its demand to its node, which gossips it. Every node that has such an
//! owner computes the same division of the cluster from the same list (`assignment`), and tells its own owners their
//! set (`advisor`). There is no coordinator, and no agreement: while views differ, sets overlap or leave nodes idle, which
//! costs time and nothing else. What an owner does with its set is in `owner/placing/node_set`.

mod advisor;
mod assignment;

pub(crate) use self::advisor::NodeSetNotifier;
use self::assignment::{Capacity, Request};
use super::Node;
use crate::Map;
use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{Demand, GossipUpdate, NodeToOwner};
use crate::protocol::replica_locations::StripeRow;
use crate::protocol::time::Time;
use crate::protocol::timing::DEMAND_LASTS;

impl Node {
    pub(super) fn on_demand(&mut self, demand: Demand) {
        self.advisor.on_local_demand(self.now, &demand);
        self.hear_demand(demand, None);
    }

    pub(super) fn hear_demand(&mut self, demand: Demand, from: Option<NodeId>) {
        let had_demand = self.membership.demand_of(demand.owner).is_some_and(|known| known.cpu > 0);
        if self.membership.merge(self.now, GossipUpdate::Demand(demand), from) {
            self.advisor.on_news(self.now, &demand, had_demand);
        }
    }

    /// An owner that has died, or has stopped answering, will place nothing, so its nodes are better used by others.
    pub(super) fn withdraw_demand_of(&mut self, owner: OwnerId) {
        if let Some(demand) = self.membership.demand_of(owner).filter(|it| it.cpu > 0 && self.advisor.advises(owner)) {
            self.on_demand(Demand { sequence: demand.sequence + 1, cpu: 0, ..*demand });
        }
    }

    pub(super) fn tend_demands(&mut self) {
        self.advisor.retain(|owner| self.links.is_attached(owner));
        let silent = self.advisor.owners().filter(|&owner| self.health(owner.into()) != Health::Healthy);
        silent.collect::<Vec<_>>().into_iter().for_each(|owner| self.withdraw_demand_of(owner));
        // Demands lapse and nodes come and go without any news of demand.
        self.advisor.mark_dirty();
    }

    /// Tells local owners of changes to their node sets. Returns when to look again.
    pub(super) fn advise_owners(&mut self) -> Option<Time> {
        if self.advisor.is_due(self.now) {
            let alive = self
                .membership
                .member_states()
                .filter(|it| it.status == MemberStatus::Alive && it.member.resources.cpu > 0);
            let nodes = alive.map(|it| Capacity::of(&it.member)).collect();
            let mut requests = Map::<JobId, Request>::default();
            for demand in self.membership.demands_since(self.now.earlier_by(DEMAND_LASTS)).filter(|it| it.cpu > 0) {
                let request =
                    requests.entry(demand.job).or_insert(Request { job: demand.job, cpu: 0, stored_bytes: 0 });
                request.cpu += demand.cpu;
                request.stored_bytes += demand.stored_bytes;
            }
            for (owner, set) in self.advisor.advise(self.now, nodes, requests.into_values().collect()) {
                self.tell_owner(owner, NodeToOwner::NodeSet(set));
            }
        }
        self.advisor.next_due()
    }

    pub(super) fn on_set_stripe_row(&mut self, owner: OwnerId, row: StripeRow) {
        if let Some(job) = self.client(owner).job().and_then(|job| self.jobs.get_mut(&job)) {
            job.row = row;
        }
    }
}
