//! Lets the unit tests of other components set the time and the cluster's health, and see what was sent.

use std::sync::Arc;
use std::time::Duration;

use super::context::Context;
use crate::owner::samples::{at_second, sample_job, sample_member, sample_node};
use crate::owner::types::Effect;
use crate::protocol::frame::{Frame, Packet, PeerHealth};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{Message, OwnerToNode, OwnerToOwner};
use crate::protocol::time::RunningClock;

impl Context {
    /// A driver on node 1, in a cluster of nodes 1 to 4 with one CPU each.
    pub fn sample_driver() -> Self {
        Self::sample(sample_job().id.driver)
    }

    /// A worker on node 1, in the same cluster and the same job as [`Self::sample_driver`].
    pub fn sample_worker() -> Self {
        Self::sample(OwnerId::worker(sample_node(1), 1))
    }

    fn sample(id: OwnerId) -> Self {
        let mut ctx = Self::new(id, sample_member(1, 1), 0, at_second(0));
        ctx.job = Some(Arc::new(sample_job()));
        (1..=4).for_each(|number| ctx.set_member(number, MemberStatus::Alive));
        ctx
    }

    pub fn set_member(&mut self, number: u32, status: MemberStatus) {
        let incarnation = self.cluster.member_state(sample_node(number)).map_or(0, |state| state.incarnation + 1);
        let least = if status == MemberStatus::Draining { MemberState::FIRST_DRAINING_INCARNATION } else { 0 };
        let state = MemberState::new(sample_member(number, 1), incarnation.max(least), status);
        self.cluster.update_member(self.now, self.node().id, state);
        self.cluster.finish_membership_update();
    }

    /// Makes these the only unhealthy endpoints. A death is permanent.
    pub fn set_health(&mut self, endpoints: &[Endpoint], health: Health) {
        let report = endpoints.iter().map(|&endpoint| PeerHealth {
            endpoint,
            health,
            may_have_left_results: false,
            silent_for: Duration::ZERO,
        });
        self.cluster.set_unhealthy(self.now, report.collect());
        for &endpoint in endpoints.iter().filter(|_| health == Health::Dead) {
            self.outbox.transport_mut().mark_dead(self.now, endpoint);
        }
    }

    /// Moves both clocks forward.
    pub fn pass_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.clock = RunningClock::new(self.now);
    }

    /// Takes the effects, and the messages with their addressees, since the last call.
    pub fn take_output(&mut self) -> (Vec<Effect>, Vec<(Endpoint, Message)>) {
        let (mut all, mut effects, mut messages) = (Vec::new(), Vec::new(), Vec::new());
        self.outbox.flush(self.now, &mut all);
        for effect in all {
            match effect {
                Effect::Send(Frame::Packet(Packet { to, messages: sent, .. })) => {
                    messages.extend(sent.into_iter().flat_map(Arc::unwrap_or_clone).map(|message| (to, message)));
                }
                effect => effects.push(effect),
            }
        }
        while let Some(message) = self.outbox.next_message_to_self() {
            messages.push((self.id().into(), Message::OwnerToOwner(message)));
        }
        (effects, messages)
    }

    pub fn take_sent_to_nodes(&mut self) -> Vec<(NodeId, OwnerToNode)> {
        let to_node = |sent| match sent {
            (Endpoint::Node(node), Message::OwnerToNode(message)) => Some((node, message)),
            _ => None,
        };
        self.take_output().1.into_iter().filter_map(to_node).collect()
    }

    pub fn take_sent_to_owners(&mut self) -> Vec<(OwnerId, OwnerToOwner)> {
        let to_owner = |sent| match sent {
            (Endpoint::Owner(owner), Message::OwnerToOwner(message)) => Some((owner, message)),
            _ => None,
        };
        self.take_output().1.into_iter().filter_map(to_owner).collect()
    }
}
