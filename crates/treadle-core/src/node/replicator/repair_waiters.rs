//! Answers the nodes that are catching up: says whether everything that this node and its processes know of has its
//! copies, and says so again whenever that changes.
//!
//! The caller judges this node's replicas and job records. This module adds what only an owner can know, which is that
//! an object's replicas are all on nodes that are absent.

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToOwner, RequestId};
use crate::protocol::report::Obstacle;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;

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
    /// The id with which this node's processes are asked about the absent nodes.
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
        let waiter = Waiter {
            question: id,
            first_asked_at,
            is_verified,
            last_sent: Some(Obstacle::NoAnswer),
            owners_question: ctx.new_request_id(),
            owners: owners.map(|owner| (owner, OwnerAnswer::Unasked)).collect(),
            absent,
        };
        self.waiters.insert(node, waiter);
    }

    pub fn on_owner_answered(&mut self, now: Time, owner: OwnerId, id: RequestId, depends: bool) {
        let answer = if depends { OwnerAnswer::Depends(now + RETRY_REPAIR_AFTER) } else { OwnerAnswer::DoesNotDepend };
        for waiter in self.waiters.values_mut().filter(|waiter| waiter.owners_question == id) {
            waiter.owners.insert(owner, answer);
        }
    }

    /// Returns the answers that have changed. Both tests are given the time at which a waiter first asked. `shortage`
    /// says what is short of copies on this node, and `verify` whether its co-holders have verified their replicas.
    pub fn tick(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        shortage: impl Fn(&Context, Time) -> Option<Obstacle>,
        mut verify: impl FnMut(&mut Context, Time) -> bool,
    ) -> Vec<(NodeId, RequestId, Option<Obstacle>)> {
        self.waiters.retain(|&node, _| {
            peers.membership().member_state(node).is_some_and(|it| it.is_catching_up && it.status != MemberStatus::Dead)
        });
        let mut changed = Vec::new();
        for (&node, waiter) in &mut self.waiters {
            let shortage = shortage(ctx, waiter.first_asked_at);
            // Verifying waits for the repairs, with which it would compete for the disks.
            waiter.is_verified |= !waiter.is_verified && shortage.is_none() && verify(ctx, waiter.first_asked_at);
            let obstacle =
                shortage.max(waiter.ask_owners(ctx, peers)).or((!waiter.is_verified).then_some(Obstacle::Verification));
            if std::mem::replace(&mut waiter.last_sent, obstacle) != obstacle {
                changed.push((node, waiter.question, obstacle));
            }
        }
        changed
    }
}

impl Waiter {
    /// A worker that starts later cannot own anything on a node that was absent by then, but a driver may move here.
    fn ask_owners(&mut self, ctx: &mut Context, peers: &Peers) -> Option<Obstacle> {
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
            let question =
                || NodeToOwner::AskAboutAbsentNodes { id: self.owners_question, absent: self.absent.clone() };
            let was_watching = |&node: &NodeId| processes.was_watching(owner, node.into());
            obstacle = obstacle.max(match *answer {
                OwnerAnswer::DoesNotDepend => None,
                // A process that is silent is judged by the nodes on which it last said that it depends.
                _ if peers.health(ctx, owner) >= Health::GivenUp => {
                    self.absent.iter().any(was_watching).then_some(Obstacle::ReplicasOutOfReach)
                }
                OwnerAnswer::Unasked => {
                    ctx.send_to_owner(owner, question());
                    *answer = OwnerAnswer::Awaited;
                    Some(Obstacle::Verification)
                }
                OwnerAnswer::Awaited => Some(Obstacle::Verification),
                OwnerAnswer::Depends(ask_at) => {
                    if ctx.now() >= ask_at {
                        ctx.send_to_owner(owner, question());
                        *answer = OwnerAnswer::Depends(Time(u64::MAX));
                    }
                    Some(Obstacle::ReplicasOutOfReach)
                }
            });
        }
        obstacle
    }
}
