//! Decides when a silence has lasted long enough for a node to leave the membership, or for a driver's job to end.
//!
//! Silence proves nothing, because the observer may be the one that is cut off. So the two rules here are cautious:
//! - A node expires after an hour in which it was silent to the larger side of the cluster. That deletes nothing, and the
//!   node rejoins if it returns.
//! - A job ends only after an hour in which its driver was silent to every node. A driver may be attached to a node that
//!   is out of reach, so the hour does not run while such a node is unaccounted for. A job whose driver vanished together
//!   with its node therefore stays, listed as silent, until someone stops it.
//!
//! Who is silent is decided by the failure detector, and spread by gossip.

use crate::node::{Effect, Node};
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{DriverState, DriverStatus, GossipUpdate};
use crate::protocol::time::Time;
use crate::protocol::timing::{FORGET_AFTER, REVIEW_SILENCES_EVERY};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Expiry {
    /// Since when each node has been silent at every review, with this node on the larger side at each of them.
    silent_nodes: Map<NodeId, Time>,
    silent_drivers: Map<OwnerId, SilentDriver>,
    next_review: Time,
}

#[derive(Debug)]
struct SilentDriver {
    /// Since when it is known to have been silent to every node.
    since: Time,
    /// The nodes that it could be attached to without our knowing. Each stays here until it answers or is proved dead.
    possible_hosts: Set<NodeId>,
}

impl Expiry {
    /// Whether a review is due. If so, it is counted as made.
    fn take_turn(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_review;
        if is_due {
            self.next_review = now + REVIEW_SILENCES_EVERY;
        }
        is_due
    }

    /// Takes the nodes that are silent now and the number that are running, and returns the nodes that have expired.
    fn review_nodes(&mut self, now: Time, silent: &[NodeId], running: usize) -> Vec<NodeId> {
        let since = |&node: &NodeId| (node, self.silent_nodes.get(&node).copied().unwrap_or(now));
        self.silent_nodes = silent.iter().filter(|_| running > silent.len()).map(since).collect();
        self.silent_nodes.iter().filter(|(_, since)| now - **since >= FORGET_AFTER).map(|(node, _)| *node).collect()
    }

    /// Takes the drivers that are silent now, each with its last node, and returns those whose jobs are to end.
    fn review_drivers(
        &mut self,
        now: Time,
        silent: &Map<OwnerId, NodeId>,
        silent_nodes: &[NodeId],
        is_accounted_for: impl Fn(NodeId) -> bool,
    ) -> Vec<OwnerId> {
        self.silent_drivers.retain(|driver, _| silent.contains_key(driver));
        let mut ended = Vec::new();
        for (&id, last_node) in silent {
            let driver =
                self.silent_drivers.entry(id).or_insert(SilentDriver { since: now, possible_hosts: Set::default() });
            driver.possible_hosts.extend(silent_nodes.iter().chain([last_node]));
            driver.possible_hosts.retain(|&node| !is_accounted_for(node));
            if !driver.possible_hosts.is_empty() {
                driver.since = now;
            }
            ended.extend((now - driver.since >= FORGET_AFTER).then_some(id));
        }
        ended
    }
}

impl Node {
    pub(crate) fn review_silences(&mut self) {
        if !self.expiry.take_turn(self.now) {
            return;
        }
        self.publish_status_of_own_drivers();
        let drivers = self.silent_drivers();
        for job in self.jobs.keys().copied().collect::<Vec<JobId>>() {
            self.set_driver_silent(job, drivers.contains_key(&job.driver));
        }
        if drivers.len() != self.expiry.silent_drivers.len()
            || !drivers.keys().all(|it| self.expiry.silent_drivers.contains_key(it))
        {
            let is_silent = |job: JobId| drivers.contains_key(&job.driver);
            self.store.spill_first(|owner| self.worker_jobs.job_of(owner).is_some_and(is_silent));
        }
        let silent = self.membership.member_states().filter(|member_state| member_state.status == MemberStatus::Silent);
        let nodes: Vec<NodeId> = silent.map(|member_state| member_state.member.id).collect();
        let running = self.membership.member_states().filter(|member_state| member_state.status.is_running()).count();
        let is_accounted_for = |node| self.membership.status(node).is_running() || self.transport.is_dead(node.into());
        for driver in self.expiry.review_drivers(self.now, &drivers, &nodes, is_accounted_for) {
            self.hear(GossipUpdate::Driver(DriverState::ended(driver, DriverStatus::Ended)), None);
        }
        for node in self.expiry.review_nodes(self.now, &nodes, running) {
            self.publish_status(node, MemberStatus::Expired);
        }
    }

    /// Tells the cluster when a driver that was last attached here has been given up on, and when it is back.
    fn publish_status_of_own_drivers(&mut self) {
        for (driver, moves) in self.links.drivers_last_here().collect::<Vec<_>>() {
            let is_silent = self.health(driver.into()) >= Health::GivenUp;
            let status = if is_silent { DriverStatus::SilentAt(self.me.id) } else { DriverStatus::At(self.me.id) };
            let known = self.membership.driver_state(driver).copied();
            if known.map_or(is_silent, |known| known.status != status) {
                let incarnation = known.map_or(0, |known| known.incarnation) + 1;
                self.hear(GossipUpdate::Driver(DriverState { owner: driver, moves, incarnation, status }), None);
            }
        }
    }

    /// The drivers that this node keeps anything for, and that the membership calls silent or places on a node that is
    /// not running. Each comes with the node that it was last attached to.
    fn silent_drivers(&self) -> Map<OwnerId, NodeId> {
        let contacts = self.transport.peers().filter_map(|endpoint| match endpoint {
            Endpoint::Owner(owner) if owner.is_driver() => Some(owner),
            _ => None,
        });
        let own = self.links.drivers_last_here().map(|(driver, _)| driver);
        let is_silent = |&driver: &OwnerId| {
            self.membership.driver_state(driver).is_some_and(|it| matches!(it.status, DriverStatus::SilentAt(_)))
                || !self.membership.status(self.membership.node_of(driver)).is_running()
        };
        let known = contacts.chain(own).chain(self.jobs.keys().map(|job| job.driver));
        known.filter(is_silent).map(|driver| (driver, self.membership.node_of(driver))).collect()
    }

    /// Every worker of a job that has ended is killed. One on a node that is out of reach will never be reported dead, so
    /// what was kept for it is dropped here.
    pub(super) fn forget_unreachable_workers_of(&mut self, job: JobId) {
        let of_the_job = self.clients.iter().filter(|(_, client)| client.job() == Some(job)).map(|(&id, _)| id);
        let is_unreachable =
            |worker: &OwnerId| !worker.is_driver() && !self.membership.status(worker.home).is_running();
        for worker in of_the_job.filter(is_unreachable).collect::<Vec<_>>() {
            self.on_death(worker.into());
        }
    }

    /// Stops watching and dialling the nodes that have been listed as expired for long enough for everyone to hear of
    /// it. Their channels and copies are kept, so one that returns after all carries on where it stopped.
    pub(crate) fn prune_membership(&mut self) {
        for node in self.membership.prune(self.now) {
            let processes = self.liveness.watched_processes().filter(|&owner| self.membership.node_of(owner) == node);
            for endpoint in processes.map(Endpoint::Owner).chain([node.into()]).collect::<Vec<_>>() {
                self.liveness.forget(endpoint);
            }
            self.effects.push(Effect::Disconnect(node));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn half_hours() -> impl Iterator<Item = Time> {
        (0..).map(|nth| Time(0) + FORGET_AFTER / 2 * nth)
    }

    /// Each review is given how many nodes are silent, out of five.
    fn has_a_node_expired(silent_counts: &[usize]) -> bool {
        let (mut expiry, nodes) = (Expiry::default(), [1, 2, 3, 4].map(NodeId::from_bits));
        half_hours()
            .zip(silent_counts)
            .any(|(now, &silent)| !expiry.review_nodes(now, &nodes[..silent], 5 - silent).is_empty())
    }

    #[test]
    fn a_node_expires_only_after_an_unbroken_hour_in_which_the_observer_was_on_the_larger_side() {
        assert!(has_a_node_expired(&[2, 2, 2]));
        assert!(!has_a_node_expired(&[3; 9]));
        assert!(!has_a_node_expired(&[1, 0, 1, 1]));
        assert!(!has_a_node_expired(&[1, 4, 4, 1, 1]));
    }

    /// The driver's last node is running. Each review is given the standing of one other node.
    fn has_the_job_ended(statuses: &[MemberStatus]) -> bool {
        let (mut expiry, [home, other]) = (Expiry::default(), [1, 2].map(NodeId::from_bits));
        let drivers = Map::from_iter([(OwnerId::driver(home, 0), home)]);
        half_hours().zip(statuses).any(|(now, &status)| {
            let silent = Vec::from_iter((status == MemberStatus::Silent).then_some(other));
            let is_accounted_for = |node| node == home || matches!(status, MemberStatus::Alive | MemberStatus::Dead);
            !expiry.review_drivers(now, &drivers, &silent, is_accounted_for).is_empty()
        })
    }

    #[test]
    fn a_job_does_not_end_while_its_driver_may_have_moved_to_a_node_that_is_out_of_reach() {
        use MemberStatus::*;
        assert!(has_the_job_ended(&[Alive; 3]));
        assert!(has_the_job_ended(&[Silent, Dead, Dead]));
        assert!(has_the_job_ended(&[Expired; 3]));
        assert!(!has_the_job_ended(&[Alive, Silent, Silent, Alive]));
        assert!(!has_the_job_ended(&[Alive, Silent, Silent, Expired, Expired, Expired, Expired]));
    }
}
