//! Tasks that are blocked by a transient loss, and the deadline after which their waiters are told.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use treadle_core::owner::{Answer, Hints, LONG_GET_FAILED, Owner, Permit, Status, Step, Submission, Target};
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{JobId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Function, Job, Kind, Returns, Strategy, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{FORGET_AFTER, GIVE_UP_AFTER, HEARTBEAT_INTERVAL, LOSS_DEADLINE, PROMISED_LIMIT};

use super::shuffle::{submit_as, template};
use super::{Crowd, PATIENCE};

const DRIVER: usize = 0;

impl Crowd {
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

    /// A driver with nothing attached to it, which therefore gives up on its node.
    fn stranded_driver(&self) -> Owner {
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

fn submission(template: Template, target: Target, inputs: Vec<ObjectId>) -> Submission {
    let (arguments, nested) = Default::default();
    Submission { template: Arc::new(template), target, arguments, inputs, put_bytes: 0, nested, parent: None }
}

fn is_transient(status: &Status) -> bool {
    matches!(status, Status::Failed(failure) if failure.is_transient())
}

#[test]
fn a_rerun_waits_for_an_input_that_is_out_of_reach_and_keeps_its_lineage() {
    let mut crowd = Crowd::gather(6);
    let input = crowd.make_on(1, 0, Vec::new());
    let output = crowd.make_on(2, 3, vec![input.object(0)]);
    crowd.cut = Some(|one, _| one == 1 || one == 2);
    crowd.run_for(2 * PROMISED_LIMIT);
    assert!(is_transient(&crowd.status(input)) && is_transient(&crowd.status(output)));

    crowd.cut = Some(|one, _| one == 2);
    crowd.run_for(Duration::from_secs(5));
    let Step::Pending(operation) = crowd.hosts[DRIVER].driver(crowd.now).get(&[output.span(0..1)], None) else {
        panic!()
    };
    crowd.run_for(HEARTBEAT_INTERVAL);
    assert!(matches!(crowd.hosts[DRIVER].driver(crowd.now).take_answer(operation), Some(Answer::Pieces(..))));
}

#[test]
fn a_chain_of_tasks_is_told_at_one_deadline_though_each_rerun_of_its_input_meets_a_further_fault() {
    let mut crowd = Crowd::gather(8);
    let input = crowd.make_on(1, 3, Vec::new());
    crowd.hosts.iter_mut().for_each(|host| host.task_takes = PATIENCE);
    let cut_at = crowd.now;
    crowd.hosts[1].away_until = cut_at + PATIENCE;
    crowd.run_for(Duration::from_secs(5));
    let mut last = input;
    for _ in 0..1000 {
        let driver = crowd.hosts[DRIVER].driver(crowd.now);
        last = submit_as(driver, template(1), &Default::default(), iter::once(vec![last.object(0)]))[0];
    }
    while crowd.status(last) == Status::Pending {
        assert!(crowd.now - cut_at <= LOSS_DEADLINE + 2 * HEARTBEAT_INTERVAL, "the end of the chain has not been told");
        if crowd.now - cut_at == Duration::from_secs(14) {
            crowd.cut = Some(|one, _| (2..4).contains(&one));
        }
        crowd.step();
    }
    assert!(crowd.now - cut_at > GIVE_UP_AFTER, "{:?}", crowd.now - cut_at);
    let loss = Failure::Lost { object: input.object(0), cause: Loss::RerunTooSlow };
    assert_eq!(crowd.status(last), Status::Failed(loss.into()));
}

#[test]
fn blocked_tasks_are_dropped_after_an_hour_unless_somebody_holds_their_results() {
    let crowd = Crowd::gather(2);
    let (mut driver, mut now) = (crowd.stranded_driver(), Time(0));
    let borrowed = RecordId { owner: OwnerId::worker(crowd.members[1].id, 1), serial: 1, item: 0 };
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

/// The node drops every call after one whose input it cannot read, and says so only in its report on that one.
#[test]
fn calls_go_on_though_the_one_before_them_was_cancelled_while_its_report_could_not_come() {
    let mut crowd = Crowd::gather(4);
    let input = crowd.make_on(1, 0, Vec::new());
    let strategy = Strategy::OnNode { node: crowd.members[2].id, soft: false };
    let constructor = Template { kind: Kind::Actor, strategy, retries: 0, ..template(1) };
    let function = Target::Function(Arc::new(Function { id: constructor.function, code: Default::default() }));
    let driver = crowd.hosts[DRIVER].driver(crowd.now);
    let actor = driver.reserve_actor();
    driver.create_actor(actor, submission(constructor, function, Vec::new()), false);
    crowd.run_for(Duration::from_secs(1));

    crowd.cut = Some(|one, other| (one, other) == (2, 1));
    let driver = crowd.hosts[DRIVER].driver(crowd.now);
    let mut permit = Permit::new(driver.id());
    let [first, second] = [vec![input.object(0)], Vec::new()].map(|inputs| {
        driver.renew(&mut permit).expect("the backlog has room");
        let call = submission(Template { kind: Kind::Method, retries: 0, ..template(1) }, Target::Actor(actor), inputs);
        let id = permit.admit(&call).expect("it has just been renewed");
        driver.submit(id, call);
        id
    });
    crowd.run_for(HEARTBEAT_INTERVAL);
    crowd.cut = Some(|one, other| one == 2 && other != 2);
    crowd.run_for(PROMISED_LIMIT);
    assert!(is_transient(&crowd.status(first)) && is_transient(&crowd.status(second)));
    crowd.hosts[DRIVER].driver(crowd.now).cancel(first, false, false).expect("it is not forced");
    assert_eq!(crowd.status(first), Status::Failed(Failure::Cancelled { task: first }.into()));

    crowd.cut = None;
    crowd.run_for(GIVE_UP_AFTER);
    assert_eq!(crowd.status(second), Status::Saved);
}

#[test]
fn a_generator_does_not_end_while_its_driver_has_no_node() {
    let (mut driver, mut now) = (Crowd::gather(1).stranded_driver(), Time(0));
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
        let mut crowd = Crowd::gather(3);
        let doomed = crowd.make_on(1, 0, Vec::new());
        crowd.hosts.iter_mut().for_each(|host| host.task_takes = PATIENCE);
        let driver = crowd.hosts[DRIVER].driver(crowd.now);
        let slow = submit_as(driver, template(1), &Default::default(), iter::once(Vec::new()))[0];
        let feed = driver.open_feed();
        let long_get = driver.begin_long_get([slow, doomed].map(|it| [it.span(0..1)].into()).into(), feed);
        let first = is_reading.then(|| driver.get_chunk(long_get, 0, None));

        crowd.cut = Some(|one, _| one == 1);
        crowd.run_for(LOSS_DEADLINE);
        let driver = crowd.hosts[DRIVER].driver(crowd.now);
        let answer = if let Some(Step::Pending(operation)) = first {
            driver.take_answer(operation)
        } else {
            assert_eq!(driver.take_tokens(feed, 2), [LONG_GET_FAILED]);
            driver.take_answer(long_get)
        };
        assert!(matches!(answer, Some(Answer::Failed(object, _)) if object.record == doomed), "{answer:?}");
        driver.forget(feed);
        assert_eq!(driver.census().operations, 0);
    }
}

#[test]
fn a_rerun_is_dropped_when_nobody_wants_its_result_any_more() {
    let mut crowd = Crowd::gather(3);
    let record = crowd.make_on(1, 3, Vec::new());
    crowd.hosts.iter_mut().for_each(|host| host.task_takes = PATIENCE);
    crowd.cut = Some(|one, _| one == 1);
    crowd.run_for(Duration::from_secs(5));
    assert_eq!(crowd.hosts[DRIVER].driver(crowd.now).census().reruns, 1);
    crowd.hosts[DRIVER].driver(crowd.now).release(record.span(0..1));
    crowd.run_for(HEARTBEAT_INTERVAL);
    assert_eq!(crowd.hosts[DRIVER].driver(crowd.now).census().owned_records, 0);
}

#[test]
fn an_attempt_on_a_silent_node_does_not_put_off_the_news_that_an_input_is_lost() {
    let mut crowd = Crowd::gather(6);
    let input = crowd.make_on(1, 0, Vec::new());
    crowd.hosts[2].task_takes = PATIENCE;
    let template = Template { strategy: Strategy::OnNode { node: crowd.members[2].id, soft: false }, ..template(1) };
    let driver = crowd.hosts[DRIVER].driver(crowd.now);
    let task = submit_as(driver, template, &Default::default(), iter::once(vec![input.object(0)]))[0];
    crowd.run_for(HEARTBEAT_INTERVAL);
    crowd.cut = Some(|one, _| one == 1);
    crowd.run_for(LOSS_DEADLINE / 2);
    crowd.cut = Some(|one, _| one == 1 || one == 2);
    crowd.run_for(LOSS_DEADLINE / 2);
    assert!(is_transient(&crowd.status(task)));
}
