//! Scenarios in which tasks are blocked by a transient loss. They check that the waiters are told within the promised
//! 30 s.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use treadle_core::owner::{Answer, Hints, LONG_GET_FAILED, Owner, Permit, Status, Step, Submission, Target};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{JobId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Function, Job, Kind, Returns, Strategy, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{
    FORGET_AFTER, GIVE_UP_AFTER, HARMLESS_PAUSE, HEARTBEAT_INTERVAL, LOSS_DEADLINE, PROMISED_LIMIT, RERUN_DEADLINE,
};

use super::shuffle::{submit_as, template};
use super::{LockstepCluster, TIME_LIMIT};

const DRIVER: usize = 0;

impl LockstepCluster {
    /// Makes an object whose only copy is on `host`.
    fn make_on(&mut self, host: usize, retries: u32, inputs: Vec<ObjectId>) -> RecordId {
        let strategy = Strategy::OnNode { node: self.members[host].id, soft: true };
        let template = Template { strategy, retries, second_copy: false, ..template(1) };
        let driver = self.hosts[DRIVER].driver(self.now);
        let record = submit_as(driver, template, &vec![0; 1 << 16].into(), iter::once(inputs))[0];
        self.run_for(Duration::from_secs(1));
        assert_eq!(self.status(record), Status::Saved);
        record
    }

    fn status(&mut self, record: RecordId) -> Status {
        self.hosts[DRIVER].driver(self.now).status(record)
    }

    /// Returns a driver that is not attached to any host, and that therefore gives up on its node.
    fn detached_driver(&self) -> Owner {
        let id = JobId { driver: OwnerId::driver(self.members[DRIVER].id, 0) };
        let job = Job { id, origin: Default::default(), setup: Default::default() };
        Owner::driver(job, self.members[DRIVER].clone(), 0, Time(0))
    }
}

fn poll_for(owner: &mut Owner, now: &mut Time, duration: Duration) {
    let end = *now + duration;
    while *now < end {
        *now = *now + HEARTBEAT_INTERVAL;
        owner.poll(*now, &mut Vec::new());
    }
}

pub(super) fn submission(template: Template, target: Target, inputs: Vec<ObjectId>) -> Submission {
    let (arguments, nested) = Default::default();
    Submission {
        template: Arc::new(template),
        target,
        arguments,
        inputs,
        put_bytes: 0,
        nested,
        parent: None,
        call: None,
    }
}

fn is_transient(status: &Status) -> bool {
    matches!(status, Status::Failed(failure) if failure.is_transient())
}

#[test]
fn a_rerun_waits_for_an_input_that_is_out_of_reach_and_keeps_its_lineage() {
    let mut cluster = LockstepCluster::start(6);
    let input = cluster.make_on(1, 0, Vec::new());
    let output = cluster.make_on(2, 3, vec![input.object(0)]);
    cluster.partition = Some(|one, _| one == 1 || one == 2);
    cluster.run_for(2 * PROMISED_LIMIT);
    assert!(is_transient(&cluster.status(input)) && is_transient(&cluster.status(output)));

    cluster.partition = Some(|one, _| one == 2);
    cluster.run_for(Duration::from_secs(5));
    let Step::Pending(operation) = cluster.hosts[DRIVER].driver(cluster.now).get(&[output.span(0..1)], None) else {
        panic!()
    };
    cluster.run_for(HEARTBEAT_INTERVAL);
    assert!(matches!(cluster.hosts[DRIVER].driver(cluster.now).take_answer(operation), Some(Answer::Pieces(..))));
}

#[test]
fn a_chain_of_tasks_is_told_at_one_deadline_though_each_rerun_of_its_input_meets_a_further_fault() {
    let mut cluster = LockstepCluster::start(8);
    let input = cluster.make_on(1, 3, Vec::new());
    cluster.hosts.iter_mut().for_each(|host| host.task_takes = TIME_LIMIT);
    let partitioned_at = cluster.now;
    cluster.hosts[1].unreachable_until = partitioned_at + TIME_LIMIT;
    cluster.run_for(Duration::from_secs(5));
    let mut last = input;
    for _ in 0..1000 {
        let driver = cluster.hosts[DRIVER].driver(cluster.now);
        last = submit_as(driver, template(1), &Default::default(), iter::once(vec![last.object(0)]))[0];
    }
    while cluster.status(last) == Status::Pending {
        assert!(
            cluster.now - partitioned_at <= RERUN_DEADLINE + 2 * HEARTBEAT_INTERVAL,
            "the end of the chain has not been told"
        );
        if cluster.now - partitioned_at == Duration::from_secs(14) {
            cluster.partition = Some(|one, _| (2..4).contains(&one));
        }
        cluster.step();
    }
    assert!(cluster.now - partitioned_at > GIVE_UP_AFTER, "{:?}", cluster.now - partitioned_at);
    let loss = Failure::Lost { object: input.object(0), cause: Loss::RerunTooSlow };
    assert_eq!(cluster.status(last), Status::Failed(loss.into()));
}

#[test]
fn blocked_tasks_are_dropped_after_an_hour_unless_somebody_holds_their_results() {
    let cluster = LockstepCluster::start(2);
    let (mut driver, mut now) = (cluster.detached_driver(), Time(0));
    let borrowed = RecordId { owner: OwnerId::worker(cluster.members[1].id, 1), serial: 1, item: 0 };
    driver.acquire(&[borrowed.span(0..1)], Hints::default());
    let mut submit = |input: RecordId| {
        submit_as(&mut driver, template(1), &Default::default(), iter::once(vec![input.object(0)]))[0]
    };
    let (held, first) = (submit(borrowed), submit(borrowed));
    let second = submit(first);
    [borrowed, first, second].into_iter().for_each(|record| driver.release(record.span(0..1)));

    poll_for(&mut driver, &mut now, FORGET_AFTER);
    assert_eq!(driver.census().owned_records, 3);
    poll_for(&mut driver, &mut now, 2 * PROMISED_LIMIT);
    assert_eq!(driver.census().owned_records, 1);
    assert!(is_transient(&driver.status(held)));
    driver.release(held.span(0..1));
    poll_for(&mut driver, &mut now, HEARTBEAT_INTERVAL);
    assert_eq!((driver.census().owned_records, driver.census().backlog_bytes), (0, 0));
}

/// If the actor's node cannot read a call's input, it drops every later call, and says so only in that call's report.
#[test]
fn calls_go_on_though_the_one_before_them_was_cancelled_while_its_report_could_not_come() {
    let mut cluster = LockstepCluster::start(4);
    let input = cluster.make_on(1, 0, Vec::new());
    let strategy = Strategy::OnNode { node: cluster.members[2].id, soft: false };
    let constructor = Template { kind: Kind::Actor, strategy, retries: 0, ..template(1) };
    let function = Target::Function(Arc::new(Function { id: constructor.function, code: Default::default() }));
    let driver = cluster.hosts[DRIVER].driver(cluster.now);
    let actor = driver.reserve_actor();
    driver.create_actor(actor, submission(constructor, function, Vec::new()), false);
    cluster.run_for(Duration::from_secs(1));

    cluster.partition = Some(|one, other| (one, other) == (2, 1));
    let driver = cluster.hosts[DRIVER].driver(cluster.now);
    let mut permit = Permit::new(driver.id());
    let [first, second] = [vec![input.object(0)], Vec::new()].map(|inputs| {
        driver.renew(&mut permit).expect("the backlog has room");
        let call = submission(Template { kind: Kind::Method, retries: 0, ..template(1) }, Target::Actor(actor), inputs);
        let id = permit.admit(&call).expect("it has just been renewed");
        driver.submit(id, call);
        id
    });
    cluster.run_for(HEARTBEAT_INTERVAL);
    cluster.partition = Some(|one, other| one == 2 && other != 2);
    cluster.run_for(PROMISED_LIMIT);
    assert!(is_transient(&cluster.status(first)) && is_transient(&cluster.status(second)));
    cluster.hosts[DRIVER].driver(cluster.now).cancel(first, false, false).expect("it is not forced");
    assert_eq!(cluster.status(first), Status::Failed(Failure::Cancelled { task: first }.into()));

    cluster.partition = None;
    cluster.run_for(GIVE_UP_AFTER);
    assert_eq!(cluster.status(second), Status::Saved);
}

#[test]
fn a_generator_does_not_end_while_its_driver_has_no_node() {
    let (mut driver, mut now) = (LockstepCluster::start(1).detached_driver(), Time(0));
    let template = Template { returns: Returns::Stream, ..template(1) };
    let stream = submit_as(&mut driver, template, &Default::default(), iter::once(Vec::new()))[0];
    let item = driver.next_item(stream).record;
    poll_for(&mut driver, &mut now, PROMISED_LIMIT);
    assert!(is_transient(&driver.status(item)) && !driver.is_item_decided(item));
    assert!(driver.census().backlog_bytes > 0);
}

#[test]
fn a_long_get_that_is_held_up_hears_of_a_loss_in_a_later_chunk() {
    for is_reading in [false, true] {
        let mut cluster = LockstepCluster::start(3);
        let doomed = cluster.make_on(1, 0, Vec::new());
        cluster.hosts.iter_mut().for_each(|host| host.task_takes = TIME_LIMIT);
        let driver = cluster.hosts[DRIVER].driver(cluster.now);
        let slow = submit_as(driver, template(1), &Default::default(), iter::once(Vec::new()))[0];
        let queue = driver.open_completion_queue();
        let long_get = driver.begin_long_get([slow, doomed].map(|it| [it.span(0..1)].into()).into(), queue);
        let first = is_reading.then(|| driver.get_chunk(long_get, 0, None));

        cluster.partition = Some(|one, _| one == 1);
        cluster.run_for(LOSS_DEADLINE);
        let driver = cluster.hosts[DRIVER].driver(cluster.now);
        let answer = if let Some(Step::Pending(operation)) = first {
            driver.take_answer(operation)
        } else {
            assert_eq!(driver.take_tokens(queue, 2), [LONG_GET_FAILED]);
            driver.take_answer(long_get)
        };
        assert!(matches!(answer, Some(Answer::Failed(object, _)) if object.record == doomed), "{answer:?}");
        driver.forget(queue);
        assert_eq!(driver.census().operations, 0);
    }
}

#[test]
fn a_rerun_is_dropped_when_nobody_wants_its_result_any_more() {
    let mut cluster = LockstepCluster::start(3);
    let record = cluster.make_on(1, 3, Vec::new());
    cluster.hosts.iter_mut().for_each(|host| host.task_takes = TIME_LIMIT);
    cluster.partition = Some(|one, _| one == 1);
    cluster.run_for(HARMLESS_PAUSE);
    assert_eq!(cluster.hosts[DRIVER].driver(cluster.now).census().reruns, 0);
    cluster.run_for(LOSS_DEADLINE - HARMLESS_PAUSE);
    assert_eq!(cluster.hosts[DRIVER].driver(cluster.now).census().reruns, 1);
    cluster.hosts[DRIVER].driver(cluster.now).release(record.span(0..1));
    cluster.run_for(HEARTBEAT_INTERVAL);
    assert_eq!(cluster.hosts[DRIVER].driver(cluster.now).census().owned_records, 0);
}

#[test]
fn an_attempt_on_a_silent_node_does_not_put_off_the_news_that_an_input_is_lost() {
    let mut cluster = LockstepCluster::start(6);
    let input = cluster.make_on(1, 0, Vec::new());
    cluster.hosts[2].task_takes = TIME_LIMIT;
    let template = Template { strategy: Strategy::OnNode { node: cluster.members[2].id, soft: false }, ..template(1) };
    let driver = cluster.hosts[DRIVER].driver(cluster.now);
    let task = submit_as(driver, template, &Default::default(), iter::once(vec![input.object(0)]))[0];
    cluster.run_for(HEARTBEAT_INTERVAL);
    cluster.partition = Some(|one, _| one == 1);
    cluster.run_for(LOSS_DEADLINE / 2);
    cluster.partition = Some(|one, _| one == 1 || one == 2);
    cluster.run_for(LOSS_DEADLINE / 2);
    assert!(is_transient(&cluster.status(task)));
}
