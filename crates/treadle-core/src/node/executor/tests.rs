mod memory;
mod shares;

use std::iter;
use std::ops::Range;
use std::time::Duration;

use super::*;
use crate::node::cluster::Cluster;
use crate::node::event::Effect;
use crate::node::testing::{MIB, attempt, cluster_with, driver, effects, node, output, sent_to_owners, template, wait};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, InputListId};
use crate::protocol::job::JobOrigin;
use crate::protocol::member::Health;
use crate::protocol::message::{ActorCall, Batch, ChildPolicy, OutputBody, TaskOutput, TaskSpec};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::task::{Environment, Job, Kind};
use crate::protocol::wire;
use crate::protocol::wire::Blob;

const BRIEF: Option<Duration> = Some(Duration::from_micros(100));

/// The executor of a node with two CPUs, on which `driver()` has defined its job.
struct Fixture {
    ctx: Context,
    cluster: Cluster,
    executor: Executor,
    /// What has happened since the test last looked: the tasks sent to workers, and the results sent to owners.
    executed: Vec<(OwnerId, u64)>,
    results: Vec<(u64, AttemptResult)>,
    /// The workers that have been asked to install packages.
    installers: Vec<OwnerId>,
}

fn batch(template: Template) -> Batch {
    Batch {
        template: template.into(),
        estimate: None,
        short: false,
        inline_bytes: 100,
        call: None,
        restarted: false,
        restores: None,
    }
}

fn needing_cpus(cpus: u64) -> Batch {
    batch(Template { resources: Resources::cpus(cpus), retries: 1, ..template("task") })
}

fn in_environment(settings: &'static str, installs_packages: bool) -> Batch {
    let environment = Environment { settings: settings.into(), installs_packages, ..Environment::default() };
    batch(Template { environment, ..Template::clone(&needing_cpus(1).template) })
}

fn succeeded(pieces: u32) -> AttemptResult {
    AttemptResult::Succeeded(TaskOutput {
        body: OutputBody::Inline(output(0, pieces)),
        digest: 0,
        nested: None,
        rerun_note: None,
    })
}

fn miss() -> ReadMiss {
    ReadMiss { object: attempt(99).record.object(0), sought_for: Duration::ZERO, cut_off: false, lacks_memory: false }
}

/// The locations of an object of this size whose only replica is on this node.
fn locations(bytes: u64) -> ReplicaLocations {
    ReplicaLocations {
        attempt: Attempt(0),
        pieces: 1,
        bytes,
        largest_kib: 0,
        home: node(0),
        striping: Default::default(),
        moved: Vec::new(),
        origin: None,
    }
}

impl Fixture {
    fn new() -> Self {
        let (ctx, cluster) = cluster_with([node(1)]);
        let mut fixture = Self {
            executor: Executor::new(ctx.member()),
            ctx,
            cluster,
            executed: Vec::new(),
            results: Vec::new(),
            installers: Vec::new(),
        };
        fixture.define_job(driver());
        fixture
    }

    fn define_job(&mut self, driver: OwnerId) {
        self.define_job_of(driver, JobOrigin::default());
    }

    fn define_job_of(&mut self, driver: OwnerId, origin: JobOrigin) {
        let job = Job { id: JobId { driver }, origin, setup: Blob::default() };
        self.executor.define_job(&mut self.ctx, driver, job.into());
        self.executor.client(driver).define_function(template("").function, Blob::default());
    }

    /// Submits tasks, each of which has one stored input of `input_bytes` unless that is zero.
    fn submit_as(&mut self, owner: OwnerId, batch: Batch, serials: Range<u64>, input_bytes: u64) {
        let spec = |serial| {
            let sources =
                Sources(vec![(attempt(1000 + serial).record, Outcome::Stored(locations(input_bytes).into()))]);
            self.executor.client(owner).define_input_list(InputListId(serial), &wire::to_bytes(&sources));
            let inputs = (input_bytes > 0).then_some((InputListId(serial), InputIndices::Same(0)));
            TaskSpec {
                is_list_ready: false,
                given_actors: Box::default(),
                serial,
                attempt: Attempt(0),
                depth: 0,
                may_spill_back: false,
                must_run_alone: false,
                arguments: Blob::default(),
                inputs,
            }
        };
        let specs = serials.map(spec).collect();
        self.executor.accept_tasks(&mut self.ctx, &Default::default(), owner, batch.into(), specs);
    }

    fn submit(&mut self, batch: Batch, serials: Range<u64>) {
        self.submit_as(driver(), batch, serials, 0);
    }

    /// Runs the executor's steps, attaches the workers that it starts, and returns the serials of the tasks that it
    /// sends.
    fn poll(&mut self) -> Vec<u64> {
        let Self { ctx, executor, .. } = self;
        executor.kill_overdue_workers(ctx);
        executor.grant_slots(ctx);
        for effect in effects(ctx) {
            match effect {
                Effect::StartWorker { worker, .. } => executor.on_worker_attached(ctx, worker),
                Effect::KillWorker(worker) => executor.on_worker_exited(ctx, worker, "killed"),
                _ => {}
            }
        }
        executor.feed_workers(ctx);
        executor.pipeline_tasks(ctx);
        executor.feed_actors(ctx);
        executor.check_own_invariants();
        let before = self.executed.len();
        for (to, message) in sent_to_owners(ctx) {
            match message {
                NodeToOwner::Execute { executions, .. } => {
                    self.executed.extend(executions.iter().map(|execution| (to, execution.attempt_id.record.serial)));
                }
                NodeToOwner::InstallPackages(_) => self.installers.push(to),
                NodeToOwner::AttemptEnded(report) => {
                    self.results.push((report.attempt_id.record.serial, report.result))
                }
                _ => {}
            }
        }
        let mut serials: Vec<u64> = self.executed[before..].iter().map(|&(_, serial)| serial).collect();
        serials.sort_unstable();
        serials
    }

    fn worker_of(&self, serial: u64) -> OwnerId {
        self.executed.iter().rfind(|&&(_, sent)| sent == serial).expect("the task has been sent").0
    }

    fn report(&mut self, serial: u64, result: AttemptResult) {
        let (worker, report) = (self.worker_of(serial), AttemptReport::new(attempt(serial), result));
        self.executor.on_worker_report(&mut self.ctx, self.cluster.peers(), worker, report);
    }

    fn give_inputs(&mut self, serial: u64, result: Result<InputPieces, ReadMiss>) {
        self.executor.on_inputs_gathered(&mut self.ctx, attempt(serial), result);
    }

    fn events(&mut self) -> Vec<ExecutorEvent> {
        iter::from_fn(|| self.executor.next_event()).collect()
    }

    /// Starts an actor whose constructor is `attempt(0)`, and returns the batch for a round of calls to that actor.
    fn start_actor(&mut self) -> impl Fn(u32) -> Batch + use<> {
        self.submit(batch(Template { kind: Kind::Actor, ..template("actor") }), 0..1);
        self.poll();
        self.report(0, succeeded(1));
        self.poll();
        self.results.clear();
        |round| Batch {
            call: Some(ActorCall { actor: attempt(0).record, epoch: Attempt(0), round }),
            ..batch(Template { kind: Kind::Method, ..template("method") })
        }
    }
}

#[test]
fn tasks_wait_for_a_slot_and_reuse_the_worker_that_had_it() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(1), 0..3);
    assert_eq!(fixture.poll(), [0, 1]);
    fixture.report(0, succeeded(1));
    assert_eq!(fixture.poll(), [2]);
    assert_eq!(fixture.worker_of(2), fixture.worker_of(0));
    assert!(matches!(fixture.results[..], [(0, AttemptResult::Succeeded(_))]));
}

#[test]
fn jobs_take_turns() {
    let (mut fixture, other) = (Fixture::new(), OwnerId::driver(node(1), 1));
    fixture.define_job(other);
    fixture.submit(needing_cpus(1), 0..5);
    fixture.submit_as(other, needing_cpus(1), 10..15, 0);
    assert_eq!(fixture.poll(), [0, 10]);
}

#[test]
fn a_blocked_task_lends_its_cpus() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(2), 0..2);
    assert_eq!(fixture.poll(), [0]);
    let worker = fixture.worker_of(0);
    fixture.executor.on_worker_blocked(&mut fixture.ctx, worker, true);
    assert_eq!(fixture.poll(), [1]);
}

#[test]
fn a_large_task_that_has_waited_long_reserves_the_slots_that_come_free() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(1), 0..1);
    fixture.submit(needing_cpus(2), 1..2);
    fixture.submit(needing_cpus(1), 2..10);
    assert_eq!(fixture.poll(), [0, 2]);
    wait(&mut fixture.ctx, Duration::from_secs(1));
    fixture.report(0, succeeded(1));
    assert_eq!(fixture.poll(), [3], "the other running task looks long, so nothing is reserved");
    fixture.report(2, succeeded(1));
    assert_eq!(fixture.poll(), [0; 0]);
    fixture.report(3, succeeded(1));
    assert_eq!(fixture.poll(), [1]);
}

#[test]
fn tasks_whose_inputs_would_not_fit_in_memory_together_run_one_at_a_time() {
    let mut fixture = Fixture::new();
    fixture.submit_as(driver(), needing_cpus(1), 0..2, 60 * MIB);
    fixture.poll();
    assert_eq!(fixture.executor.queued_and_running_tasks(), (1, 1));
}

#[test]
fn a_large_result_is_reported_only_after_its_commit() {
    for is_stored in [true, false] {
        let mut fixture = Fixture::new();
        fixture.submit(needing_cpus(1), 0..1);
        fixture.poll();
        fixture.report(0, succeeded(4));
        fixture.poll();
        assert!(fixture.results.is_empty() && matches!(fixture.events()[..], [.., ExecutorEvent::CommitNeeded(_)]));
        fixture.executor.on_commit_ended(
            &mut fixture.ctx,
            attempt(0),
            if is_stored { Ok(Committed::At(locations(1))) } else { Err(NoRoom) },
        );
        fixture.poll();
        match &fixture.results[..] {
            [(0, AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(_), .. }))] => assert!(is_stored),
            [(0, AttemptResult::Failed { failure: Failure::NoRoom { .. }, .. })] => assert!(!is_stored),
            other => panic!("{other:?}"),
        }
        assert_eq!(matches!(fixture.events()[..], [ExecutorEvent::ResultDiscarded(_)]), !is_stored);
    }
}

#[test]
fn a_shortage_of_memory_holds_tasks_back_for_fewer_uncommitted_results() {
    for (available, started) in [(1 << 30, 1), (0, 0)] {
        let mut fixture = Fixture::new();
        fixture.submit(needing_cpus(1), 0..1);
        fixture.poll();
        fixture.ctx.memory.on_sample(fixture.ctx.now(), 1 << 30, available);
        let body = OutputBody::Inline(crate::protocol::segment::Segment::single(vec![0; 16 << 20].into()));
        fixture.report(0, AttemptResult::Succeeded(TaskOutput { body, digest: 0, nested: None, rerun_note: None }));
        fixture.submit(needing_cpus(1), 1..2);
        assert_eq!(fixture.poll().len(), started);
        fixture.executor.on_commit_ended(&mut fixture.ctx, attempt(0), Ok(Committed::At(locations(1))));
        assert_eq!(fixture.poll().len(), 1 - started);
    }
}

#[test]
fn a_task_spends_no_retry_on_a_worker_that_died_before_it_began_that_task() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(1), 0..1);
    fixture.poll();
    fixture.report(0, succeeded(1));
    fixture.submit(needing_cpus(1), 1..2);
    assert_eq!(fixture.poll(), [1]);
    let worker = fixture.worker_of(1);
    fixture.executor.on_last_started(worker, attempt(0).fingerprint());
    fixture.executor.on_worker_exited(&mut fixture.ctx, worker, "signal 9");
    assert_eq!((fixture.poll(), fixture.results.len()), (vec![1], 1));
}

#[test]
fn a_crash_among_brief_tasks_blames_none_of_them_until_one_crashes_alone() {
    let mut fixture = Fixture::new();
    fixture.submit(Batch { estimate: BRIEF, ..needing_cpus(2) }, 0..3);
    assert_eq!(fixture.poll(), [0, 1, 2]);
    for (rerun, failures) in [(0, 0), (1, 1)] {
        let worker = fixture.worker_of(0);
        fixture.executor.on_worker_exited(&mut fixture.ctx, worker, "signal 11");
        assert_eq!((fixture.poll(), fixture.results.len()), (vec![rerun], failures));
    }
}

#[test]
fn a_forced_cancellation_does_not_kill_a_worker_whose_other_tasks_may_be_leaving_dependents() {
    let mut fixture = Fixture::new();
    fixture.submit(Batch { estimate: BRIEF, ..needing_cpus(2) }, 0..3);
    assert_eq!(fixture.poll(), [0, 1, 2]);
    let worker = fixture.worker_of(0);
    fixture.executor.cancel(&mut fixture.ctx, attempt(2), true, ChildPolicy::Spared);
    fixture.poll();
    fixture.executor.on_worker_has_dependents(worker, true);
    fixture.executor.on_program_stopped(&mut fixture.ctx, worker, true);
    assert_eq!(fixture.poll(), [0]);
    assert!(matches!(fixture.results[..], [(2, AttemptResult::Failed { failure: Failure::Cancelled { .. }, .. })]));
    assert!(fixture.executor.workers.get(worker).is_some());
}

#[test]
fn a_task_that_overruns_its_timeout_fails_and_its_worker_is_killed() {
    let (mut fixture, timeout) = (Fixture::new(), Duration::from_secs(1));
    fixture.submit(batch(Template { timeout: Some(timeout), ..template("slow") }), 0..1);
    fixture.poll();
    assert_eq!(fixture.executor.next_worker_deadline(), Some(fixture.ctx.now() + timeout));
    wait(&mut fixture.ctx, timeout);
    fixture.poll();
    assert!(matches!(fixture.results[..], [(0, AttemptResult::Failed { failure: Failure::TimedOut(_), .. })]));
    assert_eq!(fixture.executor.worker_count(), 0);
}

#[test]
fn inputs_that_were_streamed_to_a_worker_that_freezes_are_read_again() {
    let (mut fixture, worker) = (Fixture::new(), OwnerId::worker(node(0), 1));
    fixture.submit_as(driver(), needing_cpus(1), 0..1, 60 * MIB);
    fixture.poll();
    assert!(matches!(fixture.events()[..], [.., ExecutorEvent::InputRecipientChanged(_, Some(to))] if to == worker));
    fixture.executor.on_inputs_streamed(attempt(0), worker);
    fixture.executor.on_worker_health(&mut fixture.ctx, worker, Health::Suspect);
    fixture.poll();
    assert!(matches!(fixture.events()[..], [ExecutorEvent::InputsNotNeeded(_), _, ExecutorEvent::InputsNeeded(_), _]));
    fixture.give_inputs(0, Ok(InputPieces::default()));
    assert_eq!(fixture.poll(), [0]);
    assert_ne!(fixture.worker_of(0), worker);
}

#[test]
fn inputs_stop_being_streamed_to_a_worker_that_no_longer_has_their_task() {
    let (mut fixture, worker) = (Fixture::new(), OwnerId::worker(node(0), 1));
    fixture.submit_as(driver(), needing_cpus(1), 0..1, 60 * MIB);
    fixture.poll();
    fixture.events();
    fixture.executor.on_worker_exited(&mut fixture.ctx, worker, "signal 9");
    assert!(matches!(fixture.events()[..], [ExecutorEvent::InputRecipientChanged(_, None)]));
}

#[test]
fn a_call_never_overtakes_an_earlier_call_that_waits_for_its_inputs() {
    let mut fixture = Fixture::new();
    let calls = fixture.start_actor();
    fixture.submit_as(driver(), calls(0), 1..2, 1);
    fixture.submit(calls(0), 2..3);
    assert_eq!(fixture.poll(), [0; 0]);
    fixture.give_inputs(1, Ok(InputPieces::default()));
    fixture.poll();
    assert!(matches!(fixture.executed[..], [(_, 0), (_, 1), (_, 2)]));
}

#[test]
fn the_calls_behind_a_missing_input_are_dropped_until_the_caller_begins_a_new_round() {
    let mut fixture = Fixture::new();
    let calls = fixture.start_actor();
    fixture.submit_as(driver(), calls(0), 1..2, 1);
    fixture.submit(calls(0), 2..3);
    fixture.give_inputs(1, Err(miss()));
    fixture.poll();
    fixture.submit(calls(0), 3..4);
    assert_eq!(fixture.poll(), [0; 0]);
    assert!(matches!(fixture.results[..], [(1, AttemptResult::InputMissing(_))]) && !fixture.executor.has_tasks());
    fixture.submit(calls(1), 1..4);
    assert_eq!(fixture.poll(), [1, 2, 3]);
}

#[test]
fn a_draining_node_hands_back_its_queued_tasks_and_any_that_arrive_later() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(2), 0..2);
    fixture.poll();
    fixture.executor.begin_drain(&mut fixture.ctx);
    fixture.submit(needing_cpus(2), 2..3);
    fixture.poll();
    assert!(matches!(fixture.results[..], [(1, AttemptResult::NotStarted), (2, AttemptResult::NotStarted)]));
}

#[test]
fn the_end_of_a_job_frees_everything_that_it_held() {
    let mut fixture = Fixture::new();
    fixture.submit(needing_cpus(1), 0..5);
    fixture.poll();
    assert!(fixture.executor.end_job(&mut fixture.ctx, JobId { driver: driver() }));
    fixture.poll();
    assert!(!fixture.executor.has_tasks() && fixture.executor.worker_count() == 0);
    assert_eq!((fixture.executor.available_resources(), fixture.ctx.counters.tasks_failed), (Resources::cpus(2), 0));
}

#[test]
fn a_worker_is_reused_only_in_its_own_environment_even_for_brief_tasks() {
    let mut fixture = Fixture::new();
    for (serial, settings) in (0..).zip(["a", "", "b", "a", "", "b"]) {
        fixture.submit(Batch { estimate: BRIEF, ..in_environment(settings, false) }, serial..serial + 1);
    }
    for serial in 0..6 {
        fixture.poll();
        fixture.report(serial, succeeded(1));
    }
    let workers = [0, 1, 2, 3, 4, 5].map(|serial| fixture.worker_of(serial));
    assert_eq!((Set::from_iter(workers).len(), &workers[..3]), (3, &workers[3..]));
}

#[test]
fn a_worker_is_reused_only_with_the_gpus_that_it_has_seen() {
    let mut fixture = Fixture::new();
    fixture.executor.scheduler = Scheduler::new(&Resources::from_amounts([("CPU", 2.0), ("GPU", 2.0)]));
    fixture.executor.scheduler.add_job(JobId { driver: driver() }, Default::default());
    for (serial, gpus) in (0..).zip([0.0, 1.0, 2.0, 0.0, 1.0, 2.0]) {
        let resources = Resources::from_amounts([("GPU", gpus)]);
        fixture.submit(batch(Template { resources, ..template("task") }), serial..serial + 1);
        fixture.poll();
        fixture.report(serial, succeeded(1));
    }
    let workers = [0, 1, 2, 3, 4, 5].map(|serial| fixture.worker_of(serial));
    assert_eq!((Set::from_iter(workers).len(), &workers[..3]), (3, &workers[3..]));
}

#[test]
fn tasks_that_wait_for_packages_share_one_installer_and_take_no_slot() {
    let mut fixture = Fixture::new();
    fixture.submit(in_environment("a", true), 0..3);
    fixture.submit(needing_cpus(1), 3..5);
    assert_eq!(fixture.poll(), [3, 4]);
    let [installer] = fixture.installers[..] else { panic!("{:?}", fixture.installers) };
    fixture.executor.cancel(&mut fixture.ctx, attempt(0), false, ChildPolicy::Unwanted);
    fixture.executor.on_packages_installed(&mut fixture.ctx, installer, Ok(()));
    [3, 4].into_iter().for_each(|serial| fixture.report(serial, succeeded(1)));
    assert_eq!(fixture.poll(), [1, 2]);
    assert_eq!((fixture.worker_of(1), fixture.installers.len()), (installer, 1));
}

#[test]
fn an_environment_is_installed_again_once_its_last_worker_has_gone() {
    let mut fixture = Fixture::new();
    fixture.submit(in_environment("a", true), 0..1);
    fixture.poll();
    fixture.executor.on_packages_installed(&mut fixture.ctx, fixture.installers[0], Ok(()));
    assert_eq!(fixture.poll(), [0]);
    fixture.executor.on_worker_exited(&mut fixture.ctx, fixture.installers[0], "signal 9");
    fixture.submit(in_environment("a", true), 1..2);
    assert_eq!((fixture.poll(), fixture.installers.len()), (vec![], 2));
}

#[test]
fn every_end_of_an_installation_ends_its_waiting_tasks() {
    type Ending = fn(&mut Executor, &mut Context, OwnerId);
    type Check = fn(&AttemptResult) -> bool;
    let is_crash: Check = |result| matches!(result, AttemptResult::Failed { retryable: true, .. });
    let cases: [(Ending, Check); 4] = [
        (
            |executor, ctx, id| executor.on_packages_installed(ctx, id, Err("no such package".into())),
            |result| matches!(result, AttemptResult::Hindered { retryable: false, .. }),
        ),
        (|executor, ctx, id| executor.on_worker_exited(ctx, id, "signal 9"), is_crash),
        (|executor, ctx, id| executor.on_worker_health(ctx, id, Health::GivenUp), is_crash),
        (|executor, ctx, _| executor.begin_drain(ctx), |result| matches!(result, AttemptResult::NotStarted)),
    ];
    for (end, is_expected) in cases {
        let mut fixture = Fixture::new();
        fixture.submit(in_environment("a", true), 0..2);
        fixture.poll();
        fixture.executor.on_worker_health(&mut fixture.ctx, fixture.installers[0], Health::Suspect);
        fixture.poll();
        assert!(fixture.results.is_empty());
        end(&mut fixture.executor, &mut fixture.ctx, fixture.installers[0]);
        assert_eq!(fixture.poll(), [0; 0]);
        assert!(fixture.results.len() == 2 && fixture.results.iter().all(|(_, result)| is_expected(result)));

        fixture.submit(in_environment("a", true), 2..3);
        assert_eq!(fixture.poll(), [0; 0]);
        assert_eq!(fixture.installers.len(), if fixture.executor.is_leaving { 1 } else { 2 });
    }
}

#[test]
fn the_end_of_a_job_ends_its_installations() {
    let mut fixture = Fixture::new();
    fixture.submit(in_environment("a", true), 0..1);
    fixture.submit(in_environment("b", true), 1..2);
    fixture.poll();
    fixture.executor.on_packages_installed(&mut fixture.ctx, fixture.installers[0], Ok(()));
    fixture.executor.end_job(&mut fixture.ctx, JobId { driver: driver() });
    fixture.executor.on_packages_installed(&mut fixture.ctx, fixture.installers[1], Ok(()));
    fixture.poll();
    assert!(!fixture.executor.has_tasks() && fixture.executor.worker_count() == 0);
}
