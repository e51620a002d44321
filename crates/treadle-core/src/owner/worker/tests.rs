use bytes::Bytes;

use super::{OwnTasks, Worker};
use crate::owner::inheritance::{Estate, InheritanceProtocol};
use crate::owner::objects::Objects;
use crate::owner::samples::{other_worker, sample_record};
use crate::owner::session::Context;
use crate::protocol::ids::{Attempt, AttemptId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{IdRuns, Inheritance, OwnerToOwner, RetirePolicy};
use crate::protocol::timing::WIND_DOWN_LIMIT;

struct IdleWorker {
    ctx: Context,
    objects: Objects,
    inheritance: InheritanceProtocol,
    worker: Worker,
}

impl IdleWorker {
    fn new() -> Self {
        let ctx = Context::sample_worker();
        Self { objects: Objects::new(ctx.id()), ctx, inheritance: Default::default(), worker: Default::default() }
    }

    fn put(&mut self, bytes: usize) -> Span {
        self.objects.put(&mut self.ctx, Bytes::from(vec![0; bytes]), Vec::new(), true).span()
    }

    fn hear_from_driver(&mut self, message: Inheritance) {
        let driver = self.ctx.driver_id();
        self.inheritance.on_message(&mut self.ctx, &mut self.objects, driver, message);
    }

    /// Returns whether the worker has decided to exit.
    fn retire(&mut self, when: RetirePolicy) -> bool {
        self.worker.on_retire(&mut self.ctx, when);
        let Self { ctx, objects, inheritance, worker } = self;
        for _ in 0..2 {
            worker.exit_if_ready(ctx, objects, inheritance, OwnTasks::default(), false, |objects| Estate {
                records: objects.lent_records([].into_iter()),
                lineage: Default::default(),
            });
            worker.on_wound_down(ctx);
        }
        worker.retire_policy().is_none()
    }

    /// Returns a worker that is handing over its one object, that object, and the answer that the driver owes.
    fn handing_over() -> (Self, Span, Inheritance) {
        let mut idle = Self::new();
        let span = idle.put(4);
        idle.hear_from_driver(Inheritance::StandbyAccepted(IdRuns::of(&[span.record])));
        assert!(!idle.retire(RetirePolicy::WhenUnneeded));
        let answer = |(_, message)| match message {
            OwnerToOwner::Inheritance(Inheritance::HandOver { id, .. }) => Some(Inheritance::HandedOver(id)),
            _ => None,
        };
        let answer = idle.ctx.take_sent_to_owners().into_iter().find_map(answer).expect("the record has an heir");
        (idle, span, answer)
    }
}

#[test]
fn a_worker_does_not_exit_while_a_put_is_on_its_way_to_the_store() {
    let mut idle = IdleWorker::new();
    idle.put(1 << 20);
    assert!(!idle.retire(RetirePolicy::WhenUnneeded) && !idle.inheritance.has_handover_begun());
}

#[test]
fn a_borrower_that_comes_during_the_handover_does_not_keep_the_worker() {
    let (mut idle, span, answer) = IdleWorker::handing_over();
    idle.objects.add_borrows(&idle.ctx, other_worker(1), &[span]);
    idle.hear_from_driver(answer);
    assert!(idle.retire(RetirePolicy::WhenUnneeded));
}

#[test]
fn a_worker_that_has_handed_over_stays_until_its_node_hears_the_driver() {
    let (mut idle, _, answer) = IdleWorker::handing_over();
    idle.ctx.set_health(&[idle.ctx.driver_id().into()], Health::GivenUp);
    idle.hear_from_driver(answer);
    assert!(!idle.retire(RetirePolicy::WhenUnneeded));
    idle.ctx.set_health(&[], Health::GivenUp);
    assert!(idle.retire(RetirePolicy::WhenUnneeded));
}

#[test]
fn a_worker_whose_node_is_leaving_waits_for_a_silent_driver_only_if_the_driver_lacks_a_record() {
    for driver_is_heir in [false, true] {
        let mut idle = IdleWorker::new();
        let (driver, span) = (idle.ctx.driver_id(), idle.put(4));
        idle.objects.add_borrows(&idle.ctx, driver, &[span]);
        if driver_is_heir {
            idle.hear_from_driver(Inheritance::StandbyAccepted(IdRuns::of(&[span.record])));
        }
        idle.ctx.set_health(&[driver.into()], Health::GivenUp);
        assert_eq!(idle.retire(RetirePolicy::BeforeItsNodeLeaves), driver_is_heir);
    }
}

#[test]
fn a_worker_whose_node_is_leaving_hands_over_the_refs_that_it_returned_to_a_caller_that_has_exited() {
    let mut idle = IdleWorker::new();
    let (caller, span) = (other_worker(1), idle.put(4));
    let attempt_id = AttemptId { record: RecordId { owner: caller, ..sample_record(1) }, attempt: Attempt(0) };
    idle.objects.pin_result_refs(&idle.ctx, attempt_id, vec![span]);
    idle.objects.expire_in_transit_pins(&idle.ctx);
    assert!(!idle.retire(RetirePolicy::BeforeItsNodeLeaves) && !idle.inheritance.has_handover_begun());

    idle.ctx.set_health(&[caller.into()], Health::Dead);
    idle.objects.expire_in_transit_pins(&idle.ctx);
    assert!(!idle.retire(RetirePolicy::BeforeItsNodeLeaves));
    let sent = idle.ctx.take_sent_to_owners();
    let [(_, OwnerToOwner::Inheritance(Inheritance::HandOver { id, saved, no_other_borrowers, .. }))] = &sent[..]
    else {
        panic!("the worker has not begun its handover: {sent:?}");
    };
    assert!(saved.iter().map(|record| record.id).eq([span.record]));
    assert!(!no_other_borrowers, "the caller may have passed the ref on before it exited");
    idle.hear_from_driver(Inheritance::HandedOver(*id));
    assert!(idle.retire(RetirePolicy::BeforeItsNodeLeaves));
}

#[test]
fn a_worker_that_halts_its_program_does_not_exit_before_it_has_looked_at_its_actors_again() {
    let IdleWorker { ctx, objects, inheritance, worker } = &mut IdleWorker::new();
    worker.on_retire(ctx, RetirePolicy::WhenIdle);
    for (has_stopped, has_exited) in [(false, false), (true, false), (true, true)] {
        let estate = |_: &mut Objects| Estate { records: Default::default(), lineage: Default::default() };
        worker.exit_if_ready(ctx, objects, inheritance, OwnTasks::default(), false, estate);
        assert_eq!((worker.has_program_stopped(), worker.retire_policy().is_none()), (has_stopped, has_exited));
        ctx.pass_time(WIND_DOWN_LIMIT);
    }
}
