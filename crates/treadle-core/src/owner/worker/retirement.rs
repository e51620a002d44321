//! When a worker that has been asked to exit does so.

use crate::owner::{Effect, Owner};
use crate::protocol::message::{AttemptResult, OwnerToNode, RetirePolicy};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Retirement {
    #[default]
    No,
    Asked(RetirePolicy),
    Exiting,
}

impl Retirement {
    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Asked(_))
    }

    pub fn refuses_tasks(self) -> bool {
        self >= Self::Asked(RetirePolicy::WhenIdle)
    }
}

impl Owner {
    /// Ends the actor that this worker hosts, for good. No more calls start; those that are running may finish.
    pub fn exit_actor(&mut self) {
        self.tell_own_node(OwnerToNode::ExitActor);
        self.on_retire(RetirePolicy::WhenIdle);
    }

    pub(crate) fn on_retire(&mut self, when: RetirePolicy) {
        self.retirement = self.retirement.max(Retirement::Asked(when));
        if when == RetirePolicy::WhenIdle {
            self.return_queue(AttemptResult::ActorGone { may_have_run: false });
        }
        self.tend_retirement();
    }

    /// A worker that is to go at once does not wait for a tick.
    pub(crate) fn exit_if_idle(&mut self) {
        if self.retirement == Retirement::Asked(RetirePolicy::WhenIdle) {
            self.tend_retirement();
        }
    }

    pub(crate) fn tend_retirement(&mut self) {
        let may_exit = match self.retirement {
            // A worker that has begun its handover confirms no more holds, so it must not stay on for a late borrower.
            Retirement::Asked(_) if self.handover.has_begun() => true,
            Retirement::Asked(RetirePolicy::WhenUnneeded) => !self.is_needed(),
            Retirement::Asked(RetirePolicy::WhenItsTasksEnd | RetirePolicy::BeforeItsNodeLeaves) => {
                !self.has_tasks_or_loans()
            }
            Retirement::Asked(RetirePolicy::WhenIdle) => true,
            Retirement::No | Retirement::Exiting => false,
        };
        let has_saved_its_values = self.puts.is_idle() && self.bequests.is_idle();
        let may_stay = self.retirement < Retirement::Asked(RetirePolicy::BeforeItsNodeLeaves);
        if may_exit && self.work.is_idle() && has_saved_its_values && self.hand_over(may_stay) {
            self.retirement = Retirement::Exiting;
            self.effects.push(Effect::Exit);
        }
    }

    /// Whether another process relies on this one to keep anything alive.
    pub(crate) fn is_needed(&self) -> bool {
        self.has_tasks_or_loans() || !self.borrowers.is_empty()
    }

    pub(crate) fn has_tasks_or_loans(&self) -> bool {
        self.tasks.active > 0 || !self.loans.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::owner::inheritance::handover::Handover;
    use crate::protocol::frame::PeerHealth;
    use crate::protocol::ids::{NodeId, OwnerId, Span};
    use crate::protocol::member::Health;
    use crate::protocol::message::{IdRuns, Inheritance, RequestId};
    use crate::protocol::timing::GIVE_UP_AFTER;

    /// Returns the worker, its one object, and the request that the driver has to answer.
    fn handing_over() -> (Owner, Span, RequestId) {
        let mut worker = Owner::sample_worker();
        let span = worker.put(Bytes::from("warp"), Vec::new(), true).span();
        worker.on_inheritance_message(worker.driver_id(), Inheritance::StandbyAccepted(IdRuns::of(&[span.record])));
        worker.on_retire(RetirePolicy::WhenUnneeded);
        let Handover::Sent { id, .. } = worker.handover else { panic!("the record has an heir, so it is handed over") };
        (worker, span, id)
    }

    #[test]
    fn a_worker_does_not_exit_while_a_put_is_on_its_way_to_the_store() {
        let mut worker = Owner::sample_worker();
        worker.put(Bytes::from(vec![0; 1 << 20]), Vec::new(), true);
        worker.on_retire(RetirePolicy::WhenItsTasksEnd);
        assert!(worker.retirement.is_under_way() && !worker.handover.has_begun());
    }

    #[test]
    fn a_borrower_that_comes_during_the_handover_does_not_keep_the_worker() {
        let (mut worker, span, id) = handing_over();
        worker.on_add_borrows(OwnerId::worker(NodeId::from_bits(2), 1), RequestId(1), &[span]);
        worker.on_inheritance_message(worker.driver_id(), Inheritance::HandedOver(id));
        assert_eq!(worker.retirement, Retirement::Exiting);
    }

    #[test]
    fn a_worker_that_has_handed_over_stays_until_its_node_hears_the_driver() {
        let (mut worker, _, id) = handing_over();
        let driver = worker.driver_id();
        worker.on_health_report(vec![PeerHealth {
            endpoint: driver.into(),
            health: Health::GivenUp,
            silent_for: GIVE_UP_AFTER,
        }]);
        worker.on_inheritance_message(driver, Inheritance::HandedOver(id));
        assert!(worker.retirement.is_under_way());
        worker.on_health_report(Vec::new());
        worker.tend_retirement();
        assert_eq!(worker.retirement, Retirement::Exiting);
    }

    #[test]
    fn a_worker_whose_node_is_leaving_waits_for_a_silent_driver_only_if_that_lacks_a_record() {
        for driver_is_heir in [false, true] {
            let mut worker = Owner::sample_worker();
            let (driver, span) = (worker.driver_id(), worker.put(Bytes::from("warp"), Vec::new(), true).span());
            worker.on_add_borrows(driver, RequestId(1), &[span]);
            if driver_is_heir {
                worker.on_inheritance_message(driver, Inheritance::StandbyAccepted(IdRuns::of(&[span.record])));
            }
            let silent_for = GIVE_UP_AFTER;
            worker.on_health_report(vec![PeerHealth { endpoint: driver.into(), health: Health::GivenUp, silent_for }]);
            worker.on_retire(RetirePolicy::BeforeItsNodeLeaves);
            assert_eq!(worker.retirement == Retirement::Exiting, driver_is_heir);
        }
    }
}
