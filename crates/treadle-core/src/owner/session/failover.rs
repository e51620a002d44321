//! Chooses the nodes that a driver tries when it has to leave the one that it is attached to.
//!
//! The candidates are spread over machines, because the nodes of one machine tend to fail together. The node that the
//! driver began at is offered too, because the address that the user gave may be the only one that leads to the
//! cluster. A driver never goes back and forth between nodes that are all isolated from each other. Noticing that the
//! node has failed is left to `link`, and dialling is left to the shell.

use std::sync::Arc;

use crate::protocol::ids::NodeId;
use crate::protocol::member::Member;
use crate::protocol::time::Time;
use crate::protocol::timing::{FAILOVER_RETRY_EVERY, GIVE_UP_AFTER, STAY_AFTER_FAILED_MOVE};
use crate::{Map, Set};

/// How many other nodes are offered at a time. They are dialled one after another.
const CANDIDATES: usize = 4;
/// How often a driver that is forwarded to an isolated node tries again at once, before it stays there for a while.
const MOST_FAILED_MOVES: u32 = 8;

/// Why a driver is looking for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MoveReason {
    /// The link was closed. The node itself may be healthy.
    LinkClosed,
    /// The node does not answer, or has said that it is leaving.
    NodeLost,
    /// The node answers, but says that it cannot reach the rest of the cluster properly.
    NodeIsolated,
}

/// A node that the driver could move to.
#[derive(Debug)]
pub(super) struct Candidate {
    pub member: Arc<Member>,
    pub looks_healthy: bool,
}

#[derive(Debug)]
pub(super) struct Failover {
    /// The node that answered at the address that the user gave.
    first: Arc<Member>,
    /// When candidates were last offered since the driver attached to its present node.
    offered_at: Option<Time>,
    /// The nodes that have said that they are isolated. They are remembered until no node has said so for a while.
    isolated: Set<NodeId>,
    isolation_reported_at: Time,
    /// The latest node that said that it was isolated. That node does at least answer this driver.
    fallback: Option<Arc<Member>>,
    /// The first node that the driver lost after it left `fallback`.
    first_lost: Option<NodeId>,
    /// Until this time, the driver does not leave an isolated node that it has come back to.
    stay_until: Time,
    /// How often the driver has landed on one of the nodes in `isolated`.
    failed_moves: u32,
    /// The nodes that were last offered, and whether the driver then landed on some other node.
    offered: Vec<NodeId>,
    is_forwarded: bool,
}

impl Failover {
    pub fn new(first: Arc<Member>) -> Self {
        Self {
            first,
            offered_at: None,
            isolated: Set::default(),
            isolation_reported_at: Time(0),
            fallback: None,
            first_lost: None,
            stay_until: Time(0),
            failed_moves: 0,
            offered: Vec::new(),
            is_forwarded: false,
        }
    }

    /// The node that answered need not be the one that was dialled, for example behind a port forwarder. A driver that
    /// lands on a node that it has already left for being isolated tries again, since a forwarder may pick any node.
    /// After several such moves it has nowhere better to go, and stays for a while.
    pub fn on_attached(&mut self, now: Time, node: NodeId) {
        (self.offered_at, self.is_forwarded) = (None, !self.offered.contains(&node));
        if self.isolated.contains(&node) && now - self.isolation_reported_at <= GIVE_UP_AFTER {
            self.failed_moves += 1;
            let tries_again = self.failed_moves <= MOST_FAILED_MOVES;
            self.stay_until = now + if tries_again { FAILOVER_RETRY_EVERY } else { STAY_AFTER_FAILED_MOVE };
        }
    }

    /// Returns whether it is time to offer the shell nodes to move to. If so, the offer is counted as made.
    pub fn take_turn(&mut self, now: Time) -> bool {
        let is_due = self.offered_at.is_none_or(|at| now - at >= FAILOVER_RETRY_EVERY);
        if is_due {
            self.offered_at = Some(now);
        }
        is_due
    }

    /// Returns the nodes to try, best first. `others` lists every living node but `current`, in random order.
    pub fn choose(
        &mut self,
        now: Time,
        reason: MoveReason,
        current: &Arc<Member>,
        mut others: Vec<Candidate>,
    ) -> Vec<Arc<Member>> {
        if reason == MoveReason::NodeIsolated {
            let is_back = self.isolated.contains(&current.id);
            self.leave_out_isolated_nodes(now, current.id, &mut others);
            self.first_lost = None;
            self.fallback = Some(current.clone());
            if is_back && now < self.stay_until {
                return Vec::new();
            }
        }
        // Each machine's first node comes before any machine's second. Among equals the present machine comes first,
        // since a driver that runs there can share memory with its nodes.
        let mut seen_on_machine = Map::<(bool, u32), usize>::default();
        others.sort_by_cached_key(|Candidate { member, looks_healthy }| {
            let seen = seen_on_machine.entry((*looks_healthy, member.id.machine())).or_default();
            *seen += 1;
            (!looks_healthy, *seen, member.id.machine() != current.id.machine())
        });
        let again = match reason {
            MoveReason::LinkClosed => Some(current.clone()),
            MoveReason::NodeLost => self.fall_back(now, current.id),
            MoveReason::NodeIsolated => None,
        };
        // The health reports came from the node that the driver has lost. The nodes which that node cannot reach may be
        // the only ones that the driver can reach.
        let suspect = others.iter().skip(CANDIDATES).find(|it| !it.looks_healthy && reason != MoveReason::NodeIsolated);
        let others = others.iter().take(CANDIDATES).chain(suspect).map(|other| other.member.clone());
        let mut chosen: Vec<_> = again.into_iter().chain(others).collect();
        // A forwarded driver may have met an isolated node on every machine by chance, which says little of the other nodes.
        let tries_its_luck = self.is_forwarded && chosen.is_empty();
        if (reason != MoveReason::NodeIsolated || tries_its_luck) && chosen.iter().all(|it| it.id != self.first.id) {
            chosen.push(self.first.clone());
        }
        if !chosen.is_empty() {
            self.offered = chosen.iter().map(|member| member.id).collect();
        }
        chosen
    }

    /// A driver that leaves a node for being isolated, and promptly loses two more, most likely shares the first node's
    /// faulty network, for example a switch. It goes back there, where its job can at least go on.
    fn fall_back(&mut self, now: Time, current: NodeId) -> Option<Arc<Member>> {
        let is_recent = now - self.isolation_reported_at <= 2 * GIVE_UP_AFTER;
        let is_second = *self.first_lost.get_or_insert(current) != current;
        let fallback = self.fallback.clone().filter(|node| is_recent && is_second && node.id != current)?;
        self.stay_until = now + STAY_AFTER_FAILED_MOVE;
        Some(fallback)
    }

    /// Leaves out the machines of the nodes that are isolated, or in a cluster on one machine only those nodes.
    fn leave_out_isolated_nodes(&mut self, now: Time, current: NodeId, others: &mut Vec<Candidate>) {
        if now - self.isolation_reported_at > GIVE_UP_AFTER {
            self.isolated.clear();
            self.failed_moves = 0;
        }
        self.isolated.insert(current);
        self.isolation_reported_at = now;
        let spans_machines = others.iter().any(|other| other.member.id.machine() != current.machine());
        let fail_together =
            |one: NodeId, other: NodeId| one == other || (spans_machines && one.machine() == other.machine());
        let is_left_out = |other: &Candidate| self.isolated.iter().any(|&node| fail_together(node, other.member.id));
        if others.iter().all(is_left_out) {
            // A node of this machine that the present node cannot reach is not on its side.
            let is_apart = |it: &Candidate| it.member.id.machine() == current.machine() && !it.looks_healthy;
            others.retain(|other| is_apart(other) && !self.isolated.contains(&other.member.id));
        } else {
            others.retain(|other| !is_left_out(other));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(machine: u32, number: u64) -> Arc<Member> {
        Member::sample(NodeId::new(machine, number))
    }

    /// Chooses among three machines of five nodes, and returns each candidate's machine.
    fn machines(failover: &mut Failover, now: Time, reason: MoveReason, current: &Arc<Member>) -> Vec<u32> {
        let all = (0..3).flat_map(|machine| (0..5).map(move |number| node(machine, number)));
        let others = all.filter(|it| it.id != current.id).map(|member| Candidate { member, looks_healthy: true });
        failover.choose(now, reason, current, others.collect()).iter().map(|member| member.id.machine()).collect()
    }

    #[test]
    fn every_machine_is_tried_before_any_is_tried_twice() {
        let mut failover = Failover::new(node(0, 0));
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(0, 0))[..3], [0, 1, 2]);
    }

    #[test]
    fn a_node_that_only_the_lost_node_suspects_is_tried_too() {
        let others = (1..=10).map(|machine| Candidate { member: node(machine, 0), looks_healthy: machine != 7 });
        let chosen = Failover::new(node(0, 0)).choose(Time(0), MoveReason::NodeLost, &node(0, 0), others.collect());
        assert!(chosen.contains(&node(7, 0)));
    }

    #[test]
    fn a_closed_link_is_dialled_again_first_and_the_first_address_is_always_tried() {
        let chosen = Failover::new(node(9, 0)).choose(Time(0), MoveReason::LinkClosed, &node(1, 0), Vec::new());
        assert_eq!(chosen, [node(1, 0), node(9, 0)]);
    }

    #[test]
    fn a_driver_that_fares_no_better_elsewhere_goes_back_and_stays_for_a_while() {
        let mut failover = Failover::new(node(0, 0));
        machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(0, 0));
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(1, 0))[0], 1);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(2, 0))[0], 0);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(0, 0)), []);
        assert_ne!(
            machines(&mut failover, Time(0) + STAY_AFTER_FAILED_MOVE, MoveReason::NodeIsolated, &node(0, 0)),
            []
        );
    }

    #[test]
    fn a_driver_that_is_forwarded_to_the_node_that_it_left_stays_for_a_while() {
        let mut failover = Failover::new(node(0, 0));
        machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(0, 0));
        failover.on_attached(Time(0), node(0, 0).id);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(0, 0)), []);
    }

    #[test]
    fn a_forwarded_driver_tries_several_times_to_leave_an_isolated_node_before_it_stays() {
        let (mut failover, mut moves) = (Failover::new(node(0, 0)), 0);
        for now in (0..30).map(|turn| Time(0) + turn * FAILOVER_RETRY_EVERY) {
            if !machines(&mut failover, now, MoveReason::NodeIsolated, &node(0, 0)).is_empty() {
                failover.on_attached(now, node(0, 0).id);
                moves += 1;
            }
        }
        assert_eq!(moves, MOST_FAILED_MOVES + 1);
    }

    #[test]
    fn a_forwarded_driver_tries_again_although_it_has_met_an_isolated_node_on_every_machine() {
        let mut failover = Failover::new(node(0, 0));
        (0..3).for_each(|machine| _ = machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(machine, 0)));
        failover.on_attached(Time(0), node(1, 0).id);
        assert_ne!(machines(&mut failover, Time(0) + FAILOVER_RETRY_EVERY, MoveReason::NodeIsolated, &node(1, 0)), []);
    }

    #[test]
    fn a_driver_does_not_circle_among_machines_that_are_all_isolated() {
        let mut failover = Failover::new(node(0, 0));
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(0, 0)), [1, 2, 1, 2]);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(1, 0)), [2, 2, 2, 2]);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeIsolated, &node(2, 0)), []);
        let after_the_heal = Time(0) + 2 * GIVE_UP_AFTER;
        assert_eq!(machines(&mut failover, after_the_heal, MoveReason::NodeIsolated, &node(2, 0)), [0, 1, 0, 1]);
    }
}
