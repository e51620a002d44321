//! A node's part in a roll call (`owner/borrowing/grace`): to say who else must answer.

use super::Node;
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{NodeToOwner, RequestId};

impl Node {
    /// A ref may be on its way to or from a node that is out of touch, so while there is one the call goes unanswered.
    pub(super) fn on_list_barrier_participants(&mut self, caller: OwnerId, id: RequestId, job: JobId, first: bool) {
        let counts = |&node: &NodeId| {
            !self.transport.is_dead(node.into()) && self.membership.status(node) != MemberStatus::Expired
        };
        let others = self
            .membership
            .member_states()
            .map(|member_state| member_state.member.id)
            .filter(|&node| node != self.me.id);
        let others: Vec<NodeId> = others.filter(counts).collect();
        let is_in_touch = |&node: &NodeId| {
            self.membership.status(node) != MemberStatus::Silent && self.health(node.into()) == Health::Healthy
        };
        if !others.iter().all(is_in_touch) {
            return;
        }
        let workers = self.workers.all.iter().filter(|(_, worker)| worker.job == job && worker.attached);
        let mut endpoints: Vec<Endpoint> = workers.map(|(&id, _)| id.into()).collect();
        if first {
            endpoints.extend(others.into_iter().map(Endpoint::Node).chain([job.driver.into()]));
        }
        self.tell_owner(caller, NodeToOwner::BarrierParticipants { id, endpoints });
    }
}
