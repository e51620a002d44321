//! How long to keep what a dead process held or was lent. It may have passed a ref on just before it died, to a process
//! that nobody else knows has it, and that may be unable to say so. No fixed wait covers that, so we call the roll: each
//! node names the job's workers on it, and they and the driver answer once all their holds are confirmed.
//!
//! It takes two full calls in a row. A ref that was held up behind a cut may arrive just after its receiver has answered
//! the first, or be passed on by one that then dies.

use crate::Set;
use crate::owner::Owner;
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    BORROW_BARRIER_AFTER, BORROW_BARRIER_LASTS, DEAD_BORROWER_GRACE, FORGET_AFTER, RETRY_BORROW_BARRIER_AFTER,
};

#[derive(Debug, Default)]
pub(crate) struct Grace {
    call: Option<Call>,
    next_call_from: Time,
    /// When the last call began, if everyone answered it.
    last_full: Option<Time>,
    /// Every ref that was passed on well before this has been registered.
    cleared: Time,
}

#[derive(Debug)]
struct Call {
    id: RequestId,
    began: Time,
    awaited: Set<Endpoint>,
}

impl Grace {
    pub fn is_over(&self, now: Time, since: Time) -> bool {
        now - since >= if self.has_cleared(since) { DEAD_BORROWER_GRACE } else { FORGET_AFTER }
    }

    fn has_cleared(&self, since: Time) -> bool {
        self.cleared - since >= BORROW_BARRIER_AFTER
    }

    pub fn answered(&mut self, id: RequestId, endpoint: Endpoint) -> bool {
        self.call.as_mut().is_some_and(|call| call.id == id && call.awaited.remove(&endpoint))
    }
}

impl Owner {
    /// Whether a process has been silent for so long that nothing is kept for it any more.
    pub(super) fn is_long_silent(&self, endpoint: Endpoint) -> bool {
        self.health(endpoint) == Health::GivenUp && self.now - self.last_known_good(endpoint) >= FORGET_AFTER
    }

    pub(crate) fn tend_grace(&mut self) {
        let now = self.now;
        if let Some(call) = self.grace.call.take_if(|call| now - call.began >= BORROW_BARRIER_LASTS) {
            self.close_call(&call);
        }
        let wants_a_call = |since: Time| now - since >= BORROW_BARRIER_AFTER && !self.grace.has_cleared(since);
        let may_call = self.grace.call.is_none() && now >= self.grace.next_call_from;
        let in_grace = self.borrowers.in_grace_since().chain(self.loans.in_grace_since());
        if may_call && in_grace.chain(self.succession.in_grace_since()).any(wants_a_call) {
            self.grace.call = Some(Call { id: self.new_request(), began: now, awaited: Set::default() });
            self.call_on(self.node().id.into(), true);
        }
    }

    fn close_call(&mut self, call: &Call) {
        if !call.awaited.iter().all(|&endpoint| self.transport.is_dead(endpoint)) {
            (self.grace.last_full, self.grace.next_call_from) = (None, self.now + RETRY_BORROW_BARRIER_AFTER);
        } else if let Some(began) = self.grace.last_full.replace(call.began) {
            self.grace.cleared = began;
        }
    }

    pub(crate) fn on_barrier_participants(&mut self, node: NodeId, id: RequestId, endpoints: Vec<Endpoint>) {
        if self.grace.answered(id, node.into()) {
            endpoints.into_iter().for_each(|endpoint| self.call_on(endpoint, false));
        }
    }

    fn call_on(&mut self, endpoint: Endpoint, first: bool) {
        let (Some(call), Some(job)) = (&mut self.grace.call, &self.job) else { return };
        let (id, job) = (call.id, job.id);
        call.awaited.insert(endpoint);
        match endpoint {
            Endpoint::Node(node) => self.tell_node(node, OwnerToNode::ListBarrierParticipants { id, job, first }),
            Endpoint::Owner(owner) => self.tell_owner(owner, OwnerToOwner::BorrowBarrier(id)),
        }
    }
}
