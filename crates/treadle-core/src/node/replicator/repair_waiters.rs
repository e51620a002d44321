//! Answers the nodes that are catching up: says whether everything that this node and its processes know of has its
//! copies, and says so again whenever that changes.
//!
//! The caller judges this node's replicas and job records. This module adds what only an owner can know, which is that
//! an object's replicas are all on nodes that are absent.

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToOwner, RequestId};
use crate::protocol::report::Obstacle;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct RepairWaiters {
    waiters: Map<NodeId, Waiter>,
}

#[derive(Debug)]
struct Waiter {
    question: RequestId,
    first_asked_at: Time,
    /// The co-holders have verified their replicas since then. That is not asked twice, or the wait might never end.
    is_verified: bool,
    last_sent: Option<Obstacle>,
    absent: Vec<NodeId>,
    /// The id with which this node's processes are asked about the absent nodes. Waiters that name the same ones share it.
    owners_question: RequestId,
    /// It is empty if no node is absent.
    owners: Map<OwnerId, OwnerAnswer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OwnerAnswer {
    Unasked,
    Awaited,
    /// The owner depends on an absent node, and is asked again from this time.
    Depends(Time),
    DoesNotDepend,
}

impl RepairWaiters {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn on_question(&mut self, ctx: &mut Context, peers: &Peers, node: NodeId, id: RequestId, absent: Vec<NodeId>) {
        let earlier = self.waiters.get(&node).map(|waiter| (waiter.first_asked_at, waiter.is_verified));
        let (first_asked_at, is_verified) = earlier.unwrap_or((ctx.now(), false));
        let owners = peers.processes().last_attached_here().filter(|_| !absent.is_empty());
        let alike = self.waiters.iter().find(|(other, waiter)| **other != node && waiter.absent == absent);
        let waiter = Waiter {
            question: id,
            first_asked_at,
            is_verified,
            last_sent: Some(Obstacle::NoAnswer),
            owners_question: alike.map_or_else(|| ctx.new_request_id(), |(_, it)| it.owners_question),
            owners: owners.map(|owner| (owner, OwnerAnswer::Unasked)).collect(),
            absent,
        };
        self.waiters.insert(node, waiter);
    }

    pub fn on_owner_answered(&mut self, now: Time, owner: OwnerId, id: RequestId, depends: bool) {
        let answer = if depends { OwnerAnswer::Depends(now + RETRY_REPAIR_AFTER) } else { OwnerAnswer::DoesNotDepend };
        for waiter in self.waiters.values_mut().filter(|waiter| waiter.owners_question == id) {
            // A waiter that has not asked yet is still waiting for something else, after which the answer would be old.
            if let Some(known @ (OwnerAnswer::Awaited | OwnerAnswer::Depends(_))) = waiter.owners.get_mut(&owner) {
                *known = answer;
            }
        }
    }

    /// Returns the answers that have changed. `shortage` says what is short of copies on this node, for a waiter that first asked
    /// at the given time. `verify` has the co-holders verify their replicas since a time, and returns since when they all have.
    ///
    /// Each test runs once for all the waiters, unless it finds something, since hundreds may wait for minutes.
    pub fn tick(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        shortage: impl Fn(&Context, Time) -> Option<Obstacle>,
        verify: impl FnOnce(&mut Context, Time) -> Option<Time>,
    ) -> Vec<(NodeId, RequestId, Option<Obstacle>)> {
        self.waiters.retain(|&node, _| {
            peers.membership().member_state(node).is_some_and(|it| it.is_catching_up && it.status != MemberStatus::Dead)
        });
        let Some(latest) = self.waiters.values().map(|it| it.first_asked_at).max() else { return Vec::new() };
        let is_any_short = shortage(ctx, latest).is_some();
        let shortage_for = |it: &Waiter| is_any_short.then(|| shortage(ctx, it.first_asked_at)).flatten();
        let shortages = Vec::from_iter(self.waiters.values().map(shortage_for));
        // Verifying waits for the repairs, with which it would compete for the disks.
        let to_verify = self.waiters.values().zip(&shortages).filter(|(it, short)| !it.is_verified && short.is_none());
        let verified_since = to_verify.map(|(it, _)| it.first_asked_at).max().and_then(|since| verify(ctx, since));
        let (mut changed, mut asked) = (Vec::new(), Set::default());
        for ((&node, waiter), shortage) in self.waiters.iter_mut().zip(shortages) {
            waiter.is_verified |= shortage.is_none() && verified_since >= Some(waiter.first_asked_at);
            // An owner goes through all its records to answer, so it is asked last.
            let obstacle = shortage
                .or((!waiter.is_verified).then_some(Obstacle::Verification))
                .or_else(|| waiter.ask_owners(ctx, peers, &mut asked));
            if std::mem::replace(&mut waiter.last_sent, obstacle) != obstacle {
                changed.push((node, waiter.question, obstacle));
            }
        }
        changed
    }
}

impl Waiter {
    /// A worker that starts later cannot own anything on a node that was absent by then, but a driver may move here.
    /// `asked` has the questions that other waiters have just sent.
    fn ask_owners(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        asked: &mut Set<(OwnerId, RequestId)>,
    ) -> Option<Obstacle> {
        if self.absent.is_empty() {
            return None;
        }
        let processes = peers.processes();
        self.owners.retain(|&owner, _| processes.is_hosted(owner));
        for driver in processes.last_attached_here().filter(|owner| owner.is_driver()) {
            self.owners.entry(driver).or_insert(OwnerAnswer::Unasked);
        }
        let mut obstacle = None;
        for (&owner, answer) in &mut self.owners {
            let mut ask = |ctx: &mut Context| {
                let id = self.owners_question;
                if asked.insert((owner, id)) {
                    ctx.send_to_owner(owner, NodeToOwner::AskAboutAbsentNodes { id, absent: self.absent.clone() });
                }
            };
            let was_watching = |&node: &NodeId| processes.was_watching(owner, node.into());
            obstacle = obstacle.max(match *answer {
                OwnerAnswer::DoesNotDepend => None,
                // A process that is silent is judged by the nodes on which it last said that it depends.
                _ if peers.health(ctx, owner) >= Health::GivenUp => {
                    self.absent.iter().any(was_watching).then_some(Obstacle::ReplicasOutOfReach)
                }
                OwnerAnswer::Unasked => {
                    ask(ctx);
                    *answer = OwnerAnswer::Awaited;
                    Some(Obstacle::Verification)
                }
                OwnerAnswer::Awaited => Some(Obstacle::Verification),
                OwnerAnswer::Depends(ask_at) => {
                    if ctx.now() >= ask_at {
                        ask(ctx);
                        *answer = OwnerAnswer::Depends(Time(u64::MAX));
                    }
                    Some(Obstacle::ReplicasOutOfReach)
                }
            });
        }
        obstacle
    }
}
