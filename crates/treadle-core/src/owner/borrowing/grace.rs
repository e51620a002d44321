//! How long to keep what a dead process held or was lent. It may have passed a ref on just before it died, to a process
//! that nobody else knows has it, and that may be unable to say so. No fixed wait covers that, so we call the roll: each
//! node names the job's workers on it, and they and the driver answer once all their holds are confirmed.
//!
//! It takes two full calls in a row. A ref that was held up behind a cut may arrive just after its receiver has answered
//! the first, or be passed on by one that then dies.

use crate::Set;
use crate::ids::{NodeId, Party};
use crate::member::Health;
use crate::message::{OwnerToNode, OwnerToOwner, RequestId};
use crate::owner::Owner;
use crate::time::Time;
use crate::timing::{FORGET_AFTER, HOLD_GRACE, RETRY_ROLL_CALL_AFTER, ROLL_CALL_AFTER, ROLL_CALL_LASTS};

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
    awaited: Set<Party>,
}

impl Grace {
    pub fn is_over(&self, now: Time, since: Time) -> bool {
        now - since >= if self.has_cleared(since) { HOLD_GRACE } else { FORGET_AFTER }
    }

    fn has_cleared(&self, since: Time) -> bool {
        self.cleared - since >= ROLL_CALL_AFTER
    }

    pub fn answered(&mut self, id: RequestId, party: Party) -> bool {
        self.call.as_mut().is_some_and(|call| call.id == id && call.awaited.remove(&party))
    }
}

impl Owner {
    /// Whether a process has been silent for so long that nothing is kept for it any more.
    pub(super) fn is_long_silent(&self, party: Party) -> bool {
        self.health(party) == Health::GivenUp && self.now - self.last_known_good(party) >= FORGET_AFTER
    }

    pub(crate) fn tend_grace(&mut self) {
        let now = self.now;
        if let Some(call) = self.grace.call.take_if(|call| now - call.began >= ROLL_CALL_LASTS) {
            self.close_call(&call);
        }
        let wants_a_call = |since: Time| now - since >= ROLL_CALL_AFTER && !self.grace.has_cleared(since);
        let may_call = self.grace.call.is_none() && now >= self.grace.next_call_from;
        let in_grace = self.borrowers.in_grace_since().chain(self.loans.in_grace_since());
        if may_call && in_grace.chain(self.succession.in_grace_since()).any(wants_a_call) {
            self.grace.call = Some(Call { id: self.new_request(), began: now, awaited: Set::default() });
            self.call_on(self.node().id.into(), true);
        }
    }

    fn close_call(&mut self, call: &Call) {
        if !call.awaited.iter().all(|&party| self.transport.is_dead(party)) {
            (self.grace.last_full, self.grace.next_call_from) = (None, self.now + RETRY_ROLL_CALL_AFTER);
        } else if let Some(began) = self.grace.last_full.replace(call.began) {
            self.grace.cleared = began;
        }
    }

    pub(crate) fn on_roll(&mut self, node: NodeId, id: RequestId, parties: Vec<Party>) {
        if self.grace.answered(id, node.into()) {
            parties.into_iter().for_each(|party| self.call_on(party, false));
        }
    }

    fn call_on(&mut self, party: Party, first: bool) {
        let (Some(call), Some(job)) = (&mut self.grace.call, &self.job) else { return };
        let (id, job) = (call.id, job.id);
        call.awaited.insert(party);
        match party {
            Party::Node(node) => self.tell_node(node, OwnerToNode::CallRoll { id, job, first }),
            Party::Owner(owner) => self.tell_owner(owner, OwnerToOwner::Call(id)),
        }
    }
}
