//! A node's part in a roll call (`owner/borrowing/grace`): to say who else must answer.

use super::Node;
use crate::ids::{JobId, NodeId, OwnerId, Party};
use crate::member::{Health, Standing};
use crate::message::{NodeToOwner, RequestId};

impl Node {
    /// A ref may be on its way to or from a node that is out of touch, so while there is one the call goes unanswered.
    pub(super) fn on_call_roll(&mut self, caller: OwnerId, id: RequestId, job: JobId, first: bool) {
        let counts =
            |&node: &NodeId| !self.transport.is_dead(node.into()) && self.roster.standing(node) != Standing::Expired;
        let others = self.roster.listings().map(|listing| listing.member.id).filter(|&node| node != self.me.id);
        let others: Vec<NodeId> = others.filter(counts).collect();
        let is_in_touch = |&node: &NodeId| {
            self.roster.standing(node) != Standing::Silent && self.health(node.into()) == Health::Healthy
        };
        if !others.iter().all(is_in_touch) {
            return;
        }
        let workers = self.workers.all.iter().filter(|(_, worker)| worker.job == job && worker.attached);
        let mut parties: Vec<Party> = workers.map(|(&id, _)| id.into()).collect();
        if first {
            parties.extend(others.into_iter().map(Party::Node).chain([job.driver.into()]));
        }
        self.tell_owner(caller, NodeToOwner::Roll { id, parties });
    }
}
