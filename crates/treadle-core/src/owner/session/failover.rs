//! Chooses the nodes that a driver tries when it has to leave the one that it is attached to.
//!
//! The candidates are spread over machines, because the nodes of one machine tend to fail together. The node that the
//! driver began at is offered too, because the address that the user gave may be the only one that leads to the
//! cluster. A driver whose node is isolated keeps asking, since a node that is no better off refuses it. Noticing that the
//! node has failed is left to `link`, and dialling is left to the shell.

use std::sync::Arc;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Isolation, Member};
use crate::protocol::time::Time;
use crate::protocol::timing::{FAILOVER_RETRY_EVERY, GIVE_UP_AFTER, STAY_AFTER_FAILED_MOVE};

/// How many other nodes are offered at a time. They are dialled one after another.
const CANDIDATES: usize = 4;
/// A driver that has no node goes back to its first address after this many others have failed. That address may be its only
/// way in, and must be tried soon after a fault has ended.
const DIALS_BETWEEN_TRIES_OF_FIRST: usize = 2;

/// Why a driver is looking for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MoveReason {
    /// The link was closed. The node itself may be healthy.
    LinkClosed,
    /// The node does not answer, or has said that it is leaving.
    NodeLost,
    /// The node answers, but says that it cannot reach the rest of the cluster properly.
    NodeIsolated(Isolation),
    /// The node answers late over a lossy link. The loss may be near the node, whose warning of that is held up too.
    LinkLossy,
}

impl MoveReason {
    pub fn isolation(self) -> Option<Isolation> {
        match self {
            Self::NodeIsolated(isolation) => Some(isolation),
            Self::LinkLossy => Some(Isolation::Partial),
            Self::LinkClosed | Self::NodeLost => None,
        }
    }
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
    isolation_reported_at: Time,
    /// The latest node that said that it was isolated. That node does at least answer this driver.
    fallback: Option<Arc<Member>>,
    /// The first node that the driver lost after it left `fallback`.
    first_lost: Option<NodeId>,
    /// Until this time, the driver does not leave `fallback`, if it has come back to that node.
    stay_until: Time,
}

impl Failover {
    pub fn new(first: Arc<Member>) -> Self {
        let (offered_at, isolation_reported_at, fallback, first_lost, stay_until) = Default::default();
        Self { first, offered_at, isolation_reported_at, fallback, first_lost, stay_until }
    }

    pub fn on_attached(&mut self) {
        self.offered_at = None;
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
        let is_isolated = reason.isolation().is_some();
        if is_isolated {
            let is_back = self.fallback.replace(current.clone()).is_some_and(|node| node.id == current.id);
            (self.isolation_reported_at, self.first_lost) = (now, None);
            if !is_back {
                self.stay_until = now;
            } else if now < self.stay_until {
                return Vec::new();
            }
        }
        // Each machine's first node comes before any machine's second. Among equals the present machine comes first,
        // since a driver that runs there can share memory with its nodes. It comes last if it may be what is isolated.
        let is_here = |member: &Member| member.id.machine() == current.id.machine();
        let mut seen_on_machine = Map::<(bool, u32), usize>::default();
        others.sort_by_cached_key(|Candidate { member, looks_healthy }| {
            let seen = seen_on_machine.entry((*looks_healthy, member.id.machine())).or_default();
            *seen += 1;
            (is_isolated && is_here(member), !looks_healthy, *seen, !is_here(member))
        });
        let again = match reason {
            MoveReason::LinkClosed => Some(current.clone()),
            MoveReason::NodeLost => self.fall_back(now, current.id),
            MoveReason::NodeIsolated(_) | MoveReason::LinkLossy => None,
        };
        // The health reports came from the node that the driver has lost. The nodes which that node cannot reach may be
        // the only ones that the driver can reach.
        let suspect = others.iter().skip(CANDIDATES).find(|it| !it.looks_healthy);
        let neighbour =
            others.iter().skip(CANDIDATES).find(|it| is_isolated && is_here(&it.member) && !it.looks_healthy);
        let others = others.iter().take(CANDIDATES).chain(suspect).chain(neighbour).map(|other| other.member.clone());
        let mut chosen: Vec<_> = again.into_iter().chain(others).collect();
        chosen.dedup_by_key(|member| member.id);
        let is_first_lossy = reason == MoveReason::LinkLossy && self.first.id == current.id;
        if !is_first_lossy && chosen.iter().all(|it| it.id != self.first.id) {
            chosen.push(self.first.clone());
        }
        if !is_isolated {
            let rounds = chosen.chunks(DIALS_BETWEEN_TRIES_OF_FIRST);
            chosen = rounds.flat_map(|round| round.iter().chain([&self.first])).cloned().collect();
            chosen.dedup_by_key(|member| member.id);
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
}

#[cfg(test)]
mod tests {
    use super::*;

    const ISOLATED: MoveReason = MoveReason::NodeIsolated(Isolation::Total);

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
    fn every_machine_is_tried_before_any_is_tried_twice_and_the_first_address_is_tried_in_between() {
        let mut failover = Failover::new(node(9, 0));
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(0, 0)), [0, 1, 9, 2, 0, 9]);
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
        machines(&mut failover, Time(0), ISOLATED, &node(0, 0));
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(1, 0))[0], 1);
        assert_eq!(machines(&mut failover, Time(0), MoveReason::NodeLost, &node(2, 0))[0], 0);
        assert_eq!(machines(&mut failover, Time(0), ISOLATED, &node(0, 0)), []);
        assert_ne!(machines(&mut failover, Time(0) + STAY_AFTER_FAILED_MOVE, ISOLATED, &node(0, 0)), []);
    }

    #[test]
    fn a_driver_that_was_to_go_back_to_one_isolated_node_does_not_stay_at_another() {
        let mut failover = Failover::new(node(0, 0));
        machines(&mut failover, Time(0), ISOLATED, &node(0, 0));
        (1..3).for_each(|machine| _ = machines(&mut failover, Time(0), MoveReason::NodeLost, &node(machine, 0)));
        (0..3).for_each(|_| assert_ne!(machines(&mut failover, Time(0), ISOLATED, &node(1, 1)), []));
    }

    #[test]
    fn a_driver_keeps_asking_the_other_machines_and_its_first_address_however_many_nodes_were_isolated() {
        let mut failover = Failover::new(node(9, 0));
        (0..3).for_each(|machine| _ = machines(&mut failover, Time(0), ISOLATED, &node(machine, 0)));
        assert_eq!(machines(&mut failover, Time(0), ISOLATED, &node(2, 0)), [0, 1, 0, 1, 9]);
    }
}
