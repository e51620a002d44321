//! Keeps this node's owners informed of their node sets.
//!
//! Nightly jobs start in the same second, and each would at first scatter its results over a share that it is about to
//! lose. So a job that has only just declared its demand, and wants more than its share, is told to wait while other jobs
//! are still arriving. That wait is bounded, and a job that is alone or small never meets it.

use super::assignment::{Capacity, Method, Request, assign};
use crate::Map;
use crate::ids::{JobId, OwnerId};
use crate::message::{Demand, NodeSet};
use crate::time::Time;
use crate::timing::{ARRIVALS_SETTLE_IN, LONGEST_WAIT_FOR_ARRIVALS, REASSIGN_AT_MOST_EVERY};

#[derive(Debug, Default)]
pub(crate) struct Advisor {
    pub method: Method,
    /// The local owners that have a demand.
    owners: Map<OwnerId, Advised>,
    /// The jobs that have lately declared a demand after having none, and when.
    arrivals: Map<JobId, Time>,
    due_at: Option<Time>,
    advised_at: Time,
}

#[derive(Debug)]
struct Advised {
    job: JobId,
    since: Time,
    /// `None` until the owner has had its first answer, for which it waits.
    told: Option<NodeSet>,
}

impl Advisor {
    pub fn owners(&self) -> impl Iterator<Item = OwnerId> {
        self.owners.keys().copied()
    }

    pub fn retain(&mut self, is_still_here: impl Fn(OwnerId) -> bool) {
        self.owners.retain(|&owner, _| is_still_here(owner));
    }

    pub fn advises(&self, owner: OwnerId) -> bool {
        self.owners.contains_key(&owner)
    }

    pub fn on_local_demand(&mut self, now: Time, demand: &Demand) {
        if demand.cpu == 0 {
            self.owners.remove(&demand.owner);
        } else if !self.advises(demand.owner) {
            self.owners.insert(demand.owner, Advised { job: demand.job, since: now, told: None });
            self.due_at = Some(now);
        }
    }

    /// Call this for each piece of news about any owner's demand, with the demand that it replaces.
    pub fn on_news(&mut self, now: Time, demand: &Demand, had_demand: bool) {
        if demand.cpu > 0 && !had_demand {
            self.arrivals.retain(|_, at| now - *at < ARRIVALS_SETTLE_IN);
            self.arrivals.insert(demand.job, now);
        }
        self.mark_dirty();
    }

    pub fn mark_dirty(&mut self) {
        self.advise_by(self.advised_at + REASSIGN_AT_MOST_EVERY);
    }

    fn advise_by(&mut self, time: Time) {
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
    pub(super) fn advise(
        &mut self,
        now: Time,
        nodes: Vec<Capacity>,
        requests: Vec<Request>,
    ) -> Vec<(OwnerId, NodeSet)> {
        (self.due_at, self.advised_at) = (None, now);
        let shares = assign(self.method, nodes, requests);
        let (mut news, mut waits) = (Vec::new(), Vec::new());
        for (&owner, advised) in &mut self.owners {
            let last_arrival = self.arrivals.iter().filter(|(job, _)| **job != advised.job).map(|(_, at)| *at).max();
            let settled_at =
                last_arrival.map(|at| (at + ARRIVALS_SETTLE_IN).min(advised.since + LONGEST_WAIT_FOR_ARRIVALS));
            let set = match shares.iter().find(|share| share.job == advised.job) {
                None => NodeSet::All,
                Some(share) if share.is_capped && settled_at > Some(now) => {
                    waits.extend(settled_at);
                    NodeSet::Undecided
                }
                Some(share) => NodeSet::Only(share.nodes[..].into()),
            };
            if advised.told.as_ref() != Some(&set) {
                advised.told = Some(set.clone());
                news.push((owner, set));
            }
        }
        waits.into_iter().for_each(|until| self.advise_by(until));
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;

    fn demand(nth: u32) -> Demand {
        let owner = OwnerId::driver(NodeId::new(0, 0), nth);
        Demand { owner, job: JobId { driver: owner }, sequence: 1, cpu: 100, stored_bytes: 0 }
    }

    /// Job 0 is local. Returns what it is told now that `jobs` jobs have arrived, the last of them just now or not.
    fn advice(advisor: &mut Advisor, now: Time, jobs: u32, has_just_arrived: bool) -> Option<NodeSet> {
        if has_just_arrived {
            advisor.on_news(now, &demand(jobs - 1), false);
        }
        let nodes = (0..12).map(|nth| Capacity { node: NodeId::new(nth, 0), cpu: 1, store_bytes: 1 });
        let requests = (0..jobs).map(|nth| Request { job: demand(nth).job, cpu: 100, stored_bytes: 0 });
        advisor.advise(now, nodes.collect(), requests.collect()).pop().map(|(_, set)| set)
    }

    #[test]
    fn a_new_job_waits_only_while_others_are_arriving() {
        let mut advisor = Advisor::default();
        advisor.on_local_demand(Time(0), &demand(0));
        assert_eq!(advice(&mut advisor, Time(0), 1, true), Some(NodeSet::All));
        assert_eq!(advice(&mut advisor, Time(1), 2, true), Some(NodeSet::Undecided));
        let settled = advisor.next_due().expect("the wait must end by itself");
        assert!(matches!(advice(&mut advisor, settled, 2, false), Some(NodeSet::Only(nodes)) if nodes.len() == 6));
    }

    #[test]
    fn a_job_that_is_no_longer_new_never_waits() {
        let mut advisor = Advisor::default();
        advisor.on_local_demand(Time(0), &demand(0));
        let set = advice(&mut advisor, Time(0) + LONGEST_WAIT_FOR_ARRIVALS, 3, true);
        assert!(matches!(set, Some(NodeSet::Only(nodes)) if nodes.len() == 4));
    }
}
