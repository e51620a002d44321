//! Keeps this node's owners informed of their node sets.
//!
//! A set pays only if it stays much the same while the job runs, or if so many jobs compete that a node could not serve
//! them all well. So a job is confined to its set only if it started together with several other jobs, as nightly jobs
//! do, or if it has very many competitors. A few jobs that come and go are faster if each uses every node
//! (journal/node-sets.md).
//!
//! Jobs that start together would at first scatter their results over nodes that they are about to lose. So a job that
//! has only just declared its demand, and that wants more than its share, is told to wait while other jobs are still
//! arriving. That wait is bounded, and a job that is alone or small never waits.

use super::assignment::{Capacity, Request, assign};
use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::{Demand, NodeSet};
use crate::protocol::time::Time;
use crate::protocol::timing::{ARRIVALS_SETTLE_IN, LONGEST_WAIT_FOR_ARRIVALS, REASSIGN_AT_MOST_EVERY, TOGETHER_WITHIN};

/// Jobs are confined if this many start together.
const CONFINE_FROM_STARTING_TOGETHER: usize = 8;
/// Jobs are confined if this many compete, whenever they started.
const CONFINE_FROM_COMPETING: usize = 16;

#[derive(Debug, Default)]
pub(super) struct NodeSetNotifier {
    /// The local owners that have a demand.
    owners: Map<OwnerId, LocalOwner>,
    /// The jobs that have lately declared a demand after having none, and when each did so.
    arrivals: Map<JobId, Time>,
    due_at: Option<Time>,
    reassigned_at: Time,
}

#[derive(Debug)]
struct LocalOwner {
    job: JobId,
    since: Time,
    /// Once this is true it stays true until the owner withdraws its demand, so that the owner's set grows gradually as
    /// other jobs end.
    is_confined: bool,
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

    pub fn on_local_demand(&mut self, now: Time, demand: &Demand) {
        if demand.cpu == 0 {
            self.owners.remove(&demand.owner);
        } else if !self.has_owner(demand.owner) {
            self.owners
                .insert(demand.owner, LocalOwner { job: demand.job, since: now, is_confined: false, told: None });
            self.due_at = Some(now);
        }
    }

    /// Call this for each change of any owner's demand. `had_demand` says whether the owner wanted any CPUs before the
    /// change.
    pub fn on_demand_changed(&mut self, now: Time, demand: &Demand, had_demand: bool) {
        if demand.cpu > 0 && !had_demand {
            self.arrivals.retain(|_, at| now - *at < 2 * TOGETHER_WITHIN);
            self.arrivals.insert(demand.job, now);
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
    pub(super) fn reassign(
        &mut self,
        now: Time,
        nodes: Vec<Capacity>,
        requests: Vec<Request>,
    ) -> Vec<(OwnerId, NodeSet)> {
        (self.due_at, self.reassigned_at) = (None, now);
        let shares = assign(nodes, requests);
        let (mut changed, mut waits) = (Vec::new(), Vec::new());
        for (&owner, local) in &mut self.owners {
            let last_arrival = self.arrivals.iter().filter(|(job, _)| **job != local.job).map(|(_, at)| *at).max();
            let settled_at =
                last_arrival.map(|at| (at + ARRIVALS_SETTLE_IN).min(local.since + LONGEST_WAIT_FOR_ARRIVALS));
            let is_together = |&&at: &&Time| at.max(local.since) - at.min(local.since) <= TOGETHER_WITHIN;
            local.is_confined |= shares.len() >= CONFINE_FROM_COMPETING
                || self.arrivals.values().filter(is_together).count() >= CONFINE_FROM_STARTING_TOGETHER;
            let set = match shares.iter().find(|share| share.job == local.job) {
                None => NodeSet::All,
                Some(share) if share.is_capped && settled_at > Some(now) => {
                    waits.extend(settled_at);
                    NodeSet::Undecided
                }
                Some(share) if local.is_confined => NodeSet::Only(share.nodes[..].into()),
                Some(_) => NodeSet::All,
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
    use crate::protocol::ids::NodeId;

    fn demand(nth: u32) -> Demand {
        let owner = OwnerId::driver(NodeId::new(0, 0), nth);
        Demand { owner, job: JobId { driver: owner }, sequence: 1, cpu: 100, stored_bytes: 0 }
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
        let nodes = (0..96).map(|nth| Capacity { node: NodeId::new(nth, 0), cpu: 1, store_bytes: 1 });
        let requests = (0..jobs).map(|nth| Request { job: demand(nth).job, cpu: 100, stored_bytes: 0 });
        notifier.reassign(now, nodes.collect(), requests.collect());
        notifier.owners[&demand(0).owner].told.clone().expect("every owner is answered")
    }

    fn has_nodes(set: NodeSet, count: usize) -> bool {
        matches!(set, NodeSet::Only(nodes) if nodes.len() == count)
    }

    #[test]
    fn jobs_that_start_together_wait_for_each_other_and_their_sets_grow_as_others_end() {
        let (mut notifier, now) = after_arrivals(8, Duration::from_millis(10));
        assert_eq!(reassign(&mut notifier, now, 8), NodeSet::Undecided);
        let settled = notifier.next_due().expect("the wait must end by itself");
        assert!(has_nodes(reassign(&mut notifier, settled, 8), 24));
        assert!(has_nodes(reassign(&mut notifier, settled, 4), 48));
        assert_eq!(reassign(&mut notifier, settled, 1), NodeSet::All);
    }

    #[test]
    fn jobs_that_arrive_one_by_one_are_confined_only_when_they_are_very_many() {
        let (mut notifier, now) = after_arrivals(15, LONGEST_WAIT_FOR_ARRIVALS);
        assert_eq!(reassign(&mut notifier, now, 15), NodeSet::All);
        assert!(has_nodes(reassign(&mut notifier, now, 16), 12));
    }
}
