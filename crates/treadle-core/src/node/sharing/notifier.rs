//! Keeps this node's owners informed of their node sets.
//!
//! Jobs that start together would at first scatter their results over nodes that they are about to lose. So a job that
//! has only just declared its demand, and that wants more than its share, is told to wait while other jobs are still
//! arriving. That wait is bounded, and a job that is alone or small never waits.

use super::assignment::share_of;
use super::quotas::Request;
use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::member::Member;
use crate::protocol::message::{Demand, NodeSet};
use crate::protocol::ring::MOST_SINKS;
use crate::protocol::time::Time;
use crate::protocol::timing::{ARRIVALS_SETTLE_IN, DEMAND_LASTS, LONGEST_WAIT_FOR_ARRIVALS, REASSIGN_AT_MOST_EVERY};

#[derive(Debug, Default)]
pub(super) struct NodeSetNotifier {
    /// The local owners that have a demand.
    owners: Map<OwnerId, LocalOwner>,
    /// Every job that has a demand, and some whose demands have lately ended.
    arrivals: Map<JobId, Arrival>,
    due_at: Option<Time>,
    reassigned_at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Arrival {
    /// When this node heard that one of the job's owners had declared a demand after having none.
    at: Time,
    /// When this node last heard any news of the job's demand.
    renewed_at: Time,
}

#[derive(Debug)]
struct LocalOwner {
    job: JobId,
    since: Time,
    /// The set that the owner was last sent. It is `None` while the owner waits for its first answer.
    told: Option<NodeSet>,
}

impl NodeSetNotifier {
    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.owners.keys().copied()
    }

    pub fn retain(&mut self, is_still_here: impl Fn(OwnerId) -> bool) {
        self.owners.retain(|&owner, _| is_still_here(owner));
    }

    pub fn has_owner(&self, owner: OwnerId) -> bool {
        self.owners.contains_key(&owner)
    }

    pub fn arrival_of(&self, job: JobId) -> Time {
        self.arrivals.get(&job).map_or(Time(0), |arrival| arrival.at)
    }

    pub fn on_local_demand(&mut self, now: Time, demand: &Demand) {
        if demand.cpu == 0 {
            self.owners.remove(&demand.owner);
        } else if !self.has_owner(demand.owner) {
            self.owners.insert(demand.owner, LocalOwner { job: demand.job, since: now, told: None });
            self.due_at = Some(now);
        }
    }

    /// Call this for each change of any owner's demand. `had_demand` says whether the owner wanted any CPUs before the
    /// change.
    pub fn on_demand_changed(&mut self, now: Time, demand: &Demand, had_demand: bool) {
        if demand.cpu > 0 && !had_demand {
            self.arrivals.retain(|_, arrival| now - arrival.renewed_at <= DEMAND_LASTS);
            self.arrivals.insert(demand.job, Arrival { at: now, renewed_at: now });
        } else if demand.cpu > 0 {
            self.arrivals.entry(demand.job).or_insert(Arrival { at: now, renewed_at: now }).renewed_at = now;
        }
        self.mark_dirty();
    }

    pub fn mark_dirty(&mut self) {
        self.reassign_by(self.reassigned_at + REASSIGN_AT_MOST_EVERY);
    }

    fn reassign_by(&mut self, time: Time) {
        if !self.owners.is_empty() {
            self.due_at = Some(self.due_at.map_or(time, |due| due.min(time)));
        }
    }

    pub fn next_due(&self) -> Option<Time> {
        self.due_at
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due_at.is_some_and(|due| due <= now)
    }

    /// Divides the cluster afresh, and returns the owners whose sets have changed.
    pub(super) fn reassign(&mut self, now: Time, ring: &[&Member], requests: &[Request]) -> Vec<(OwnerId, NodeSet)> {
        (self.due_at, self.reassigned_at) = (None, now);
        let (mut changed, mut waits) = (Vec::new(), Vec::new());
        for (&owner, local) in &mut self.owners {
            let last_arrival = self.arrivals.iter().filter(|(job, _)| **job != local.job).map(|(_, it)| it.at).max();
            let settled_at =
                last_arrival.map(|at| (at + ARRIVALS_SETTLE_IN).min(local.since + LONGEST_WAIT_FOR_ARRIVALS));
            let share = share_of(local.job, ring, requests);
            // A demand begins small. Each node that a stage is given meanwhile would become a peer of all its sinks.
            let is_starting = |it: &&Request| it.data.has_stage && it.data.stage_bytes.is_none();
            let is_one_of_several = ring.len() > MOST_SINKS
                && requests.iter().filter(is_starting).any(|it| it.job == local.job)
                && requests.iter().filter(is_starting).count() > 1;
            let may_wait = is_one_of_several || share.as_ref().is_some_and(|it| it.is_capped);
            let set = match share {
                _ if may_wait && settled_at > Some(now) => {
                    waits.extend(settled_at);
                    NodeSet::Undecided
                }
                None => NodeSet::All,
                Some(share) => {
                    NodeSet::Only { nodes: share.nodes.into(), home: share.home.into(), spared: share.spared.into() }
                }
            };
            if local.told.as_ref() != Some(&set) {
                local.told = Some(set.clone());
                changed.push((owner, set));
            }
        }
        waits.into_iter().for_each(|until| self.reassign_by(until));
        changed
    }

    pub fn check_invariants(&self) {
        for (owner, local) in &self.owners {
            let is_waiting = matches!(local.told, None | Some(NodeSet::Undecided));
            assert!(!is_waiting || self.due_at.is_some(), "an owner would wait for its node set for ever: {owner:?}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::node::sharing::assignment::tests::{cluster, jobs as requests};
    use crate::protocol::ids::NodeId;
    use crate::protocol::ring::ring;

    fn demand(nth: u32) -> Demand {
        let owner = OwnerId::driver(NodeId::new(0, 0), nth);
        Demand {
            owner,
            job: JobId { driver: owner },
            claim: Default::default(),
            sequence: 1,
            cpu: 100,
            data: Default::default(),
        }
    }

    /// Job 0 is local and arrives first. The others follow, `gap` apart. Returns the notifier and the last arrival's
    /// time.
    fn after_arrivals(jobs: u32, gap: Duration) -> (NodeSetNotifier, Time) {
        let mut notifier = NodeSetNotifier::default();
        notifier.on_local_demand(Time(0), &demand(0));
        for nth in 0..jobs {
            notifier.on_demand_changed(Time(0) + gap * nth, &demand(nth), false);
            reassign(&mut notifier, Time(0) + gap * nth, nth + 1);
        }
        (notifier, Time(0) + gap * (jobs - 1))
    }

    /// Returns what job 0 has been told once the cluster of 96 nodes is divided between this many jobs.
    fn reassign(notifier: &mut NodeSetNotifier, now: Time, jobs: u32) -> NodeSet {
        notifier.reassign(now, &ring(cluster(96, 1).iter()), &requests(&vec![100; jobs as usize]));
        notifier.owners[&demand(0).owner].told.clone().expect("every owner is answered")
    }

    fn has_nodes(set: NodeSet, count: usize) -> bool {
        matches!(set, NodeSet::Only { nodes, .. } if nodes.len() == count)
    }

    #[test]
    fn jobs_that_start_together_wait_for_each_other_and_their_sets_grow_as_others_end() {
        let (mut notifier, now) = after_arrivals(8, Duration::from_millis(10));
        assert_eq!(reassign(&mut notifier, now, 8), NodeSet::Undecided);
        let settled = notifier.next_due().expect("the wait must end by itself");
        assert!(has_nodes(reassign(&mut notifier, settled, 8), 12));
        assert!(has_nodes(reassign(&mut notifier, settled, 4), 24));
        assert_eq!(reassign(&mut notifier, settled, 1), NodeSet::All);
    }

    #[test]
    fn jobs_that_arrive_one_by_one_divide_the_cluster_too() {
        let (mut notifier, now) = after_arrivals(3, 2 * LONGEST_WAIT_FOR_ARRIVALS);
        assert!(has_nodes(reassign(&mut notifier, now, 3), 32));
    }
}
