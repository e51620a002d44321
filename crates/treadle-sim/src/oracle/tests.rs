//! Hand-written histories that show that the oracle's rules can fail. Most tests pair a history that is refused with a
//! similar one that is accepted.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{Attempt, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::replica_locations::ReplicaLocations;
use treadle_core::protocol::task::{Kind, Strategy, Template};
use treadle_core::protocol::time::Time;

use super::{End, Inventory, Oracle, Outage, Replica, Waiter};
use crate::lockstep::template;
use crate::python::{Call, CallEnd};
use crate::world::{Site, Sites};

/// An oracle for four nodes, each on its own machine and with one worker. The driver is on the first node's machine.
struct Fixture {
    oracle: Oracle,
    last_serial: u64,
}

fn node(nth: u16) -> NodeId {
    NodeId::new(nth.into(), nth.into())
}

fn worker(nth: u16) -> OwnerId {
    OwnerId::worker(node(nth), 1)
}

fn driver() -> OwnerId {
    OwnerId::driver(node(0), 0)
}

fn waiter(object: ObjectId) -> Waiter {
    Waiter { since: Time(0), objects: vec![object], needs_all: true }
}

fn isolate(nth: u16) -> Outage {
    Outage::Partition(Site(nth).into(), !Sites::from(Site(nth)))
}

fn pause(process: OwnerId) -> Outage {
    Outage::Pause(vec![process.into()])
}

impl Fixture {
    fn new() -> Self {
        let mut oracle = Oracle::default();
        for nth in 0..4 {
            oracle.born(node(nth).into(), Site(nth));
            oracle.born(worker(nth).into(), Site(nth));
            oracle.works_for(worker(nth), driver());
        }
        oracle.born(driver().into(), Site(0));
        oracle.works_for(driver(), driver());
        Self { oracle, last_serial: 0 }
    }

    fn at(&mut self, second: u64) -> &mut Self {
        self.oracle.now = Time(0) + Duration::from_secs(second);
        self
    }

    /// Injects a fault that lasts for the rest of the test.
    fn inject(&mut self, outage: Outage) {
        self.oracle.outage(outage, Duration::from_secs(1000));
        self.oracle.fault_injected(self.oracle.now + Duration::from_secs(1000));
    }

    fn kill(&mut self, nth: u16) {
        self.oracle.ended(node(nth).into(), End::Fault);
        self.oracle.process_ended(worker(nth), End::Fault);
    }

    /// Submits a task that has one retry.
    fn submit(&mut self, owner: OwnerId, kind: Kind, strategy: Strategy, actor: Option<RecordId>) -> RecordId {
        self.last_serial += 1;
        let id = RecordId { owner, serial: self.last_serial, item: 0 };
        let template = Template { kind, strategy, retries: 1, ..template(1) };
        self.oracle.submitted(id, Arc::new(template), Vec::new(), actor, None);
        id
    }

    fn function(&mut self, owner: OwnerId) -> RecordId {
        self.submit(owner, Kind::Function, Strategy::Default, None)
    }

    fn run(&mut self, id: RecordId, nth: u16) {
        let attempt = Attempt(self.oracle.tasks[&id].attempts.len() as u32);
        let (refs, hints, depth, under_actor, steps, sleep, result_bytes, items, deterministic) = Default::default();
        let end = CallEnd::Return;
        let call = Call { refs, hints, depth, under_actor, steps, sleep, result_bytes, items, deterministic, end };
        self.oracle.dispatched(id, attempt, node(nth));
        self.oracle.attempt_received(id, attempt, worker(nth), &call);
    }

    /// Returns a result that the driver owns, with replicas on nodes 1 and 2. Its task is not deterministic.
    fn stored_result(&mut self) -> ObjectId {
        let id = self.function(driver());
        self.run(id, 1);
        self.oracle.finished(id, worker(1), true);
        let (striping, moved) = Default::default();
        let locations = ReplicaLocations {
            attempt: Attempt(0),
            pieces: 1,
            bytes: 1,
            largest_kib: 0,
            home: node(1),
            striping,
            moved,
            origin: None,
        };
        self.oracle.owner_has_recorded(id, &Outcome::Stored(Arc::new(locations)));
        self.find_replicas(id.object(0), &[(1, true), (2, true)]);
        id.object(0)
    }

    /// Reports the object's replicas to the oracle. Each replica is given as its node, and whether the owner lists it.
    fn find_replicas(&mut self, object: ObjectId, replicas: &[(u16, bool)]) {
        let replica = |&(nth, listed): &(u16, bool)| Replica { node: node(nth), listed, on_disk: false, intact: true };
        let piece = self.oracle.accepted_piece(object, self.oracle.now).expect("it is stored");
        self.oracle.take_inventory(Inventory::from_iter([(piece, replicas.iter().map(replica).collect())]));
    }

    /// Whether the driver is overdue if it has waited from the start, while other programs have been busy.
    fn is_overdue(&mut self, object: ObjectId) -> bool {
        self.oracle.active_until(self.oracle.now);
        self.has_stalled(object)
    }

    fn has_stalled(&self, object: ObjectId) -> bool {
        catch_unwind(AssertUnwindSafe(|| self.oracle.check_not_overdue(driver(), &waiter(object)))).is_err()
    }

    /// Whether the driver may be given this error now, if it has only just asked for the object.
    fn allows(&mut self, object: ObjectId, failure: Failure) -> bool {
        let waiter = Waiter { since: self.oracle.now, ..waiter(object) };
        self.oracle.saw_failure(driver(), &waiter, object, &Arc::new(failure));
        catch_unwind(AssertUnwindSafe(|| self.oracle.judge_errors())).is_ok()
    }

    fn allows_loss(&mut self, object: ObjectId, cause: Loss) -> bool {
        self.allows(object, Failure::Lost { object, cause })
    }
}

#[test]
fn a_call_in_flight_is_overdue_if_its_actor_is_frozen_or_isolated() {
    for (fault, is_overdue) in [(pause(worker(1)), true), (isolate(1), true), (pause(worker(2)), false)] {
        let mut fixture = Fixture::new();
        let actor = fixture.submit(driver(), Kind::Actor, Strategy::Default, None);
        let call = fixture.submit(driver(), Kind::Method, Strategy::Default, Some(actor));
        fixture.run(actor, 1);
        fixture.run(call, 1);
        fixture.at(1).inject(fault);
        assert!(!fixture.at(30).is_overdue(call.object(0)));
        assert_eq!(fixture.at(32).is_overdue(call.object(0)), is_overdue);
    }
}

#[test]
fn a_saved_object_is_overdue_though_nobody_has_been_told_that_it_is_ready() {
    let mut fixture = Fixture::new();
    let (saved, slow) = (fixture.stored_result(), fixture.function(driver()));
    assert!(fixture.at(31).is_overdue(saved) && !fixture.is_overdue(slow.object(0)));
}

#[test]
fn the_waiter_of_a_parked_task_is_overdue_while_what_interrupted_it_is_isolated() {
    for is_parked in [false, true] {
        let mut fixture = Fixture::new();
        let (source, task) = (fixture.function(worker(2)), fixture.function(driver()));
        fixture.run(task, 1);
        fixture.inject(isolate(2));
        if is_parked {
            fixture.at(15).oracle.interrupted(task, worker(1), Time(0), source.object(0), source.object(0));
        }
        assert_eq!(fixture.at(31).is_overdue(task.object(0)), is_parked);
    }
}

#[test]
fn a_task_that_no_node_can_run_exempts_only_those_who_wait_for_it() {
    let mut fixture = Fixture::new();
    let tied = fixture.submit(driver(), Kind::Function, Strategy::OnNode { node: node(2), soft: false }, None);
    let (unrelated, waits_for_it) = (fixture.function(driver()), fixture.function(driver()));
    fixture.run(waits_for_it, 1);
    fixture.oracle.awaited_by_tasks = vec![(waits_for_it, tied.object(0))];
    fixture.inject(isolate(2));
    fixture.at(40);
    assert!(!fixture.has_stalled(tied.object(0)) && !fixture.has_stalled(waits_for_it.object(0)));
    assert!(fixture.has_stalled(unrelated.object(0)));
}

#[test]
fn a_partition_allows_no_error_that_calls_itself_final() {
    let mut fixture = Fixture::new();
    let object = fixture.stored_result();
    fixture.inject(isolate(1));
    fixture.inject(isolate(2));
    assert!(fixture.at(20).allows_loss(object, Loss::Unreachable) && !fixture.allows_loss(object, Loss::NoCopy));
}

#[test]
fn nothing_is_lost_while_there_is_an_intact_replica_that_the_owner_does_not_list() {
    for survivors in [&[][..], &[(3, false)]] {
        let mut fixture = Fixture::new();
        let object = fixture.stored_result();
        fixture.at(1).kill(1);
        fixture.find_replicas(object, &[&[(2, true)], survivors].concat());
        fixture.at(2).kill(2);
        fixture.find_replicas(object, survivors);
        for cause in [Loss::NoCopy, Loss::Unreachable] {
            assert_eq!(fixture.at(20).allows_loss(object, cause), survivors.is_empty());
        }
    }
}

#[test]
fn a_rerun_is_not_slow_because_another_task_is_at_work() {
    let mut fixture = Fixture::new();
    let (object, other) = (fixture.stored_result(), fixture.function(driver()));
    fixture.oracle.tasks.get_mut(&object.record).expect("it was submitted").is_pure = true;
    fixture.oracle.tasks.values_mut().for_each(|task| Arc::make_mut(&mut task.template).retries = 3);
    fixture.at(1).kill(1);
    fixture.kill(2);
    fixture.find_replicas(object, &[]);
    fixture.run(other, 3);
    assert!(!fixture.at(20).allows_loss(object, Loss::RerunTooSlow));
    fixture.run(object.record, 0);
    assert!(fixture.at(21).allows_loss(object, Loss::RerunTooSlow));
}

#[test]
fn a_retry_that_is_sent_to_a_node_that_died_with_the_first_costs_nothing() {
    for dies_with_the_first in [false, true] {
        let mut fixture = Fixture::new();
        let task = fixture.function(driver());
        fixture.run(task, 1);
        fixture.at(1).kill(1);
        fixture.at(if dies_with_the_first { 1 } else { 3 }).kill(2);
        fixture.at(2).oracle.dispatched(task, Attempt(1), node(2));
        assert_eq!(fixture.at(20).allows(task.object(0), Failure::NodeDied(node(2))), !dies_with_the_first);
    }
}

#[test]
fn damage_to_the_first_replica_during_a_commit_allows_a_loss_only_if_the_second_was_damaged_too() {
    for is_second_damaged in [false, true] {
        let mut fixture = Fixture::new();
        let id = fixture.at(100).function(driver());
        let (striping, moved) = Default::default();
        let locations = ReplicaLocations {
            attempt: Attempt(0),
            pieces: 1,
            bytes: 1,
            largest_kib: 0,
            home: node(1),
            striping,
            moved,
            origin: None,
        };
        let attempt_id = locations.attempt_id(id);
        for intact in [true, false] {
            let replica = Replica { node: node(1), listed: true, on_disk: true, intact };
            fixture.oracle.take_inventory(Inventory::from_iter([((attempt_id, 0), vec![replica])]));
        }
        if is_second_damaged {
            fixture.at(101).oracle.pushed_replica_was_corrupted(attempt_id, 0..1);
        }
        fixture.at(102).oracle.owner_has_recorded(id, &Outcome::Stored(Arc::new(locations)));
        assert_eq!(fixture.oracle.allowed_destruction(id.object(0), fixture.oracle.now).is_some(), is_second_damaged);
    }
}
