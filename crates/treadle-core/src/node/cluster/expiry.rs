//! Decides when a silence has lasted long enough for a node to leave the membership, or for a driver's job to end.
//!
//! Silence proves nothing, because the observer may be the one that is partitioned. The two rules here are therefore
//! cautious:
//!
//! - A node expires after an hour in which it was silent to the larger side of the cluster. Expiry deletes nothing, and
//!   the node rejoins if it returns.
//! - A job ends only after an hour in which its driver was silent to every node. The driver may be attached to a node
//!   that is unreachable, so that hour of silence is not counted while such a node is unaccounted for. A job whose
//!   driver vanished together with its node therefore stays, listed as silent, until someone stops the job.
//!
//! The failure detector decides who is silent, and gossip spreads its conclusions.

use super::peers::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{DriverState, DriverStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::{FORGET_AFTER, REVIEW_SILENCES_EVERY};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Expiry {
    /// For each silent node, the start of the unbroken series of reviews at which it was silent and this node was on
    /// the larger side.
    silent_nodes: Map<NodeId, Time>,
    silent_drivers: Map<OwnerId, SilentDriver>,
    next_review: Time,
}

#[derive(Debug)]
struct SilentDriver {
    /// The driver is known to have been silent to every node since this time.
    since: Time,
    /// The unreachable nodes to which the driver could be attached. Each stays listed until it answers or is proved
    /// dead.
    possible_hosts: Set<NodeId>,
}

impl Expiry {
    pub fn start_review_if_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_review;
        if is_due {
            self.next_review = now + REVIEW_SILENCES_EVERY;
        }
        is_due
    }

    pub fn is_silent(&self, driver: OwnerId) -> bool {
        self.silent_drivers.contains_key(&driver)
    }

    /// Takes the nodes that are silent now and the number that are running, and returns the nodes that have expired.
    fn review_nodes(&mut self, now: Time, silent: &[NodeId], running: usize) -> Vec<NodeId> {
        let since = |&node: &NodeId| (node, self.silent_nodes.get(&node).copied().unwrap_or(now));
        self.silent_nodes = silent.iter().filter(|_| running > silent.len()).map(since).collect();
        self.silent_nodes.iter().filter(|(_, since)| now - **since >= FORGET_AFTER).map(|(node, _)| *node).collect()
    }

    /// Takes the drivers that are silent now, each with its last node, and returns the drivers whose jobs must end.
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

/// What one review found.
#[derive(Debug)]
pub(super) struct ExpiryResult {
    pub silent_drivers: Set<OwnerId>,
    /// The silent drivers are not the same as at the previous review.
    pub has_changed: bool,
    /// The drivers whose jobs must now end.
    pub ended_drivers: Vec<OwnerId>,
    pub expired_nodes: Vec<NodeId>,
}

impl Expiry {
    /// Returns the states to publish for drivers that were last attached to this node, and that have been given up on
    /// or have returned since the last review. A driver is also published once it depends on another node, so that a
    /// node that is catching up knows of it if this node falls silent.
    pub fn changed_states_of_local_drivers(ctx: &Context, peers: &Peers) -> Vec<DriverState> {
        let changed_state = |(owner, moves)| {
            let is_silent = peers.health(ctx, owner) >= Health::GivenUp && !peers.detector.is_heard(ctx.now(), owner);
            let status = if is_silent { DriverStatus::SilentAt(ctx.me()) } else { DriverStatus::At(ctx.me()) };
            let known = peers.membership.driver_state(owner);
            let incarnation = known.map_or(0, |known| known.incarnation) + 1;
            let is_worth_listing = is_silent || peers.processes.was_watching_another_node(owner, ctx.me());
            known.map_or(is_worth_listing, |known| known.status != status).then_some(DriverState {
                owner,
                moves,
                incarnation,
                status,
            })
        };
        peers.processes.drivers().filter_map(changed_state).collect()
    }

    /// Finds the nodes and the drivers that have now been silent for long enough to expire.
    pub fn review(&mut self, ctx: &Context, peers: &Peers, jobs: impl Iterator<Item = JobId>) -> ExpiryResult {
        let drivers = silent_drivers(ctx, peers, jobs);
        let has_changed = drivers.len() != self.silent_drivers.len()
            || !drivers.keys().all(|it| self.silent_drivers.contains_key(it));
        let silent = peers.membership.member_states().filter(|state| state.status == MemberStatus::Silent);
        let nodes: Vec<NodeId> = silent.map(|state| state.member.id).collect();
        let running = peers.membership.member_states().filter(|state| state.status.is_running()).count();
        let is_accounted_for = |node| peers.status(node).is_running() || ctx.is_dead(node);
        ExpiryResult {
            ended_drivers: self.review_drivers(ctx.now(), &drivers, &nodes, is_accounted_for),
            expired_nodes: self.review_nodes(ctx.now(), &nodes, running),
            silent_drivers: drivers.into_keys().collect(),
            has_changed,
        }
    }
}

/// Finds the drivers for which this node keeps anything, and which the membership lists as silent or places on a node
/// that is not running. Each driver comes with the node to which it was last attached.
fn silent_drivers(ctx: &Context, peers: &Peers, jobs: impl Iterator<Item = JobId>) -> Map<OwnerId, NodeId> {
    let with_channels = ctx.transport.peers().filter_map(|endpoint| match endpoint {
        Endpoint::Owner(owner) if owner.is_driver() => Some(owner),
        _ => None,
    });
    let known =
        with_channels.chain(peers.processes.drivers().map(|(driver, _)| driver)).chain(jobs.map(|job| job.driver));
    let is_silent = |&driver: &OwnerId| {
        peers.membership.driver_state(driver).is_some_and(|state| matches!(state.status, DriverStatus::SilentAt(_)))
            || !peers.status(peers.node_of(driver)).is_running()
    };
    known.filter(is_silent).map(|driver| (driver, peers.node_of(driver))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn half_hours() -> impl Iterator<Item = Time> {
        (0..).map(|nth| Time(0) + FORGET_AFTER / 2 * nth)
    }

    /// Returns whether a node expires if these numbers of nodes, out of five, are silent at successive reviews.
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

    /// Returns whether the job ends if the driver's last node is running, and one other node has these statuses at
    /// successive reviews.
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
