//! Tests of the memory monitor and of solo retries. The workers may use 1000 MiB, unless a test says otherwise.

use super::*;
use crate::node::event::MemorySample;
use crate::protocol::resources::MEMORY;
use crate::protocol::task::Returns;

fn task(retries: u32) -> Batch {
    batch(Template { retries, ..template("task") })
}

impl Fixture {
    fn sample_of(&self, mib_by_serial: &[(u64, u64)]) -> MemorySample {
        let workers = mib_by_serial.iter().map(|&(serial, mib)| (self.worker_of(serial), mib * MIB)).collect();
        MemorySample { workers, available: 1 << 40, allowance: Some(1000 * MIB), ..MemorySample::default() }
    }

    /// Returns the serials whose workers are killed, and lets those workers exit.
    fn take(&mut self, sample: &MemorySample) -> Vec<u64> {
        self.take_with_spillable(sample, 0)
    }

    fn take_with_spillable(&mut self, sample: &MemorySample, spillable: u64) -> Vec<u64> {
        self.executor.on_memory_sampled(&mut self.ctx, sample, spillable);
        let mut killed = Vec::new();
        for effect in effects(&mut self.ctx) {
            if let Effect::KillWorker(worker) = effect {
                killed.extend(self.executed.iter().rfind(|(to, _)| *to == worker).map(|&(_, serial)| serial));
                self.executor.on_worker_exited(&mut self.ctx, worker, "killed");
            }
        }
        killed
    }

    fn measure(&mut self, mib_by_serial: &[(u64, u64)]) -> Vec<u64> {
        self.take(&self.sample_of(mib_by_serial))
    }

    fn with_tasks(count: u64) -> Self {
        let mut fixture = Self::new();
        fixture.submit(task(1), 0..count);
        fixture.poll();
        fixture
    }

    /// Runs tasks with these serials for a second job.
    fn run_other_job(&mut self, serials: Range<u64>) -> Vec<u64> {
        let other = OwnerId::driver(node(1), 1);
        self.define_job(other);
        self.submit_as(other, task(1), serials, 0);
        self.poll()
    }

    fn out_of_memory(&self) -> Vec<u64> {
        let is_out =
            |it: &AttemptResult| matches!(it, AttemptResult::Failed { failure: Failure::OutOfMemory { .. }, .. });
        self.results.iter().filter(|(_, result)| is_out(result)).map(|&(serial, _)| serial).collect()
    }
}

#[test]
fn a_task_that_does_not_fit_alone_fails_at_once_and_is_named() {
    let mut fixture = Fixture::with_tasks(2);
    assert_eq!(fixture.measure(&[(0, 980), (1, 20)]), []);
    assert_eq!(fixture.measure(&[(0, 990), (1, 20)]), [0]);
    assert_eq!(fixture.poll(), []);
    let [(0, AttemptResult::Failed { failure: Failure::OutOfMemory { reason }, retryable: false })] =
        &fixture.results[..]
    else {
        panic!("{:?}", fixture.results)
    };
    assert!(reason.contains("task() was killed when it used 990 MiB") && reason.contains("1000 MiB"), "{reason}");
}

#[test]
fn a_task_is_retried_if_most_of_the_machines_memory_is_held_by_something_else() {
    let mut fixture = Fixture::with_tasks(1);
    let sample = MemorySample { limit: 512 * MIB, available: 0, allowance: None, ..fixture.sample_of(&[(0, 195)]) };
    assert_eq!(fixture.take(&sample), [0]);
    assert_eq!((fixture.poll(), fixture.out_of_memory()), (vec![0], vec![]));
}

#[test]
fn a_task_that_may_fit_alone_waits_for_its_competitors_and_holds_back_only_its_own_job() {
    let mut fixture = Fixture::with_tasks(3);
    assert_eq!(fixture.measure(&[(0, 600), (1, 500), (2, 10)]), [0]);
    fixture.submit(task(1), 3..4);
    assert_eq!(fixture.run_other_job(10..11), [10]);
    fixture.report(1, succeeded(1));
    assert_eq!(fixture.poll(), [0]);
    assert_ne!(fixture.worker_of(0), fixture.worker_of(1));
    fixture.report(0, succeeded(1));
    assert_eq!(fixture.poll(), [3]);
    assert!(fixture.results.iter().all(|(_, result)| matches!(result, AttemptResult::Succeeded(_))));
}

#[test]
fn a_task_does_not_wait_for_the_last_of_its_competitors_if_that_uses_little() {
    let mut fixture = Fixture::with_tasks(3);
    assert_eq!(fixture.measure(&[(0, 500), (1, 450), (2, 100)]), [0]);
    assert_eq!(fixture.poll(), []);
    fixture.report(1, succeeded(1));
    assert_eq!(fixture.poll(), [0]);
    // That little was too much after all, so the task now waits for it and does not fail.
    assert_eq!(fixture.measure(&[(0, 910), (2, 100)]), [0]);
    assert_eq!((fixture.poll(), fixture.out_of_memory()), (vec![], vec![]));
    fixture.report(2, succeeded(1));
    assert_eq!(fixture.poll(), [0]);
}

#[test]
fn an_owner_cannot_recall_a_task_that_waits_to_run_alone() {
    let mut fixture = Fixture::with_tasks(2);
    assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), [0]);
    fixture.submit(task(1), 2..3);
    let constraint = task(1).template.constraint().into();
    fixture.executor.recall_queued_tasks(&mut fixture.ctx, driver(), Resources::default(), constraint, 10);
    fixture.poll();
    assert!(matches!(fixture.results[..], [(2, AttemptResult::NotStarted)]));
}

#[test]
fn another_job_is_held_back_once_it_has_got_the_same_task_killed_twice() {
    let mut fixture = Fixture::with_tasks(2);
    assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), [0]);
    fixture.report(1, succeeded(1));
    assert_eq!(fixture.run_other_job(10..11), [0, 10]);
    assert_eq!(fixture.measure(&[(0, 600), (10, 500)]), [0]);
    assert_eq!(fixture.run_other_job(11..12), []);
}

#[test]
fn a_blocked_task_is_not_waited_for_and_holds_nothing_back() {
    let mut fixture = Fixture::with_tasks(2);
    assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), [0]);
    fixture.submit(task(1), 2..3);
    for (blocked, started) in [(1, 0), (0, 2)] {
        let worker = fixture.worker_of(blocked);
        fixture.executor.on_worker_blocked(&mut fixture.ctx, worker, true);
        assert_eq!(fixture.poll(), [started]);
    }
}

#[test]
fn a_task_in_a_used_worker_gets_one_more_try_in_a_new_worker() {
    let mut fixture = Fixture::with_tasks(1);
    fixture.report(0, succeeded(1));
    fixture.submit(task(1), 1..2);
    fixture.poll();
    for (started, failed) in [(vec![1], vec![]), (vec![], vec![1])] {
        assert_eq!(fixture.measure(&[(1, 1100)]), [1]);
        assert_eq!((fixture.poll(), fixture.out_of_memory()), (started, failed));
    }
}

#[test]
fn the_node_never_reruns_a_stream_that_has_yielded_or_a_task_that_may_not_run_twice() {
    let stream = batch(Template { retries: 1, returns: Returns::Stream, ..template("stream") });
    for (batch, owner_may_retry) in [(task(0), false), (stream, true)] {
        let mut fixture = Fixture::new();
        fixture.submit(batch, 0..2);
        fixture.poll();
        if owner_may_retry {
            for serial in 0..2 {
                let (worker, mut item) = (fixture.worker_of(serial), attempt(serial));
                item.record.item = 1;
                let report = AttemptReport::new(item, succeeded(1));
                fixture.executor.on_worker_report(&mut fixture.ctx, fixture.cluster.peers(), worker, report);
            }
        }
        assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), [0]);
        assert_eq!((fixture.poll(), fixture.out_of_memory()), (vec![], vec![0]));
        assert!(
            matches!(fixture.results.last().unwrap().1, AttemptResult::Failed { retryable, .. } if retryable == owner_may_retry)
        );
    }
}

#[test]
fn the_victim_is_a_retryable_task_of_the_job_that_uses_most() {
    let mut fixture = Fixture::with_tasks(1);
    fixture.submit(task(0), 1..2);
    fixture.run_other_job(10..11);
    assert_eq!(fixture.measure(&[(0, 200), (1, 400), (10, 450)]), [0]);
}

#[test]
fn a_task_within_the_memory_that_it_reserved_is_spared() {
    let mut fixture = Fixture::new();
    let resources = Resources::from_amounts([(MEMORY, (800 * MIB) as f64)]);
    fixture.executor.scheduler = Scheduler::new(&resources);
    fixture.define_job(driver());
    fixture.submit(batch(Template { resources, retries: 1, ..template("declared") }), 0..1);
    fixture.submit(task(1), 1..2);
    fixture.poll();
    assert_eq!(fixture.measure(&[(0, 790), (1, 220)]), [1]);
}

#[test]
fn an_actor_is_killed_only_if_it_is_growing_fastest_or_dwarfs_every_task() {
    for (before, after, victim) in [([800, 100], [801, 210], 1), ([700, 200], [810, 201], 0), ([950, 40], [950, 60], 0)]
    {
        let mut fixture = Fixture::new();
        let _ = fixture.start_actor();
        fixture.run_other_job(1..2);
        assert_eq!(fixture.measure(&[(0, before[0]), (1, before[1])]), []);
        assert_eq!(fixture.measure(&[(0, after[0]), (1, after[1])]), [victim]);
    }
}

#[test]
fn idle_workers_go_first_and_count_again_if_they_stay() {
    let mut fixture = Fixture::with_tasks(2);
    fixture.report(0, succeeded(1));
    assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), []);
    assert!(sent_to_owners(&mut fixture.ctx).iter().any(|(_, message)| matches!(message, NodeToOwner::Retire(_))));
    wait(&mut fixture.ctx, Duration::from_secs(2));
    assert_eq!(fixture.measure(&[(0, 600), (1, 500)]), [1]);
}

#[test]
fn one_shortage_has_one_victim_however_slowly_its_memory_is_freed() {
    let mut fixture = Fixture::with_tasks(2);
    let in_a_full_group =
        |mib| MemorySample { available: 10 * MIB, allowance: None, ..fixture.sample_of(&[(0, mib), (1, 400)]) };
    let samples = [600, 650, 0].map(in_a_full_group);
    assert_eq!(samples.map(|sample| fixture.take(&sample)), [vec![0], vec![], vec![]]);
}

#[test]
fn of_the_nodes_that_share_a_machine_only_the_one_that_uses_much_acts() {
    for (mib, killed) in [(100, vec![]), (5000, vec![0])] {
        let mut fixture = Fixture::with_tasks(1);
        let sample = MemorySample { available: 200 * MIB, allowance: None, ..fixture.sample_of(&[(0, mib)]) };
        assert_eq!(fixture.take(&sample), killed);
    }
}

#[test]
fn a_task_that_cannot_run_again_is_not_killed_for_objects_that_the_store_can_spill() {
    for (stored, killed) in [(400, vec![]), (0, vec![0])] {
        let mut fixture = Fixture::new();
        fixture.submit(task(0), 0..1);
        fixture.poll();
        let sample = fixture.sample_of(&[(0, 200)]);
        let sample = MemorySample { available: 10 * MIB, allowance: None, stored: stored * MIB, ..sample };
        assert_eq!(fixture.take(&sample), killed);
    }
}

#[test]
fn no_task_is_killed_while_spilling_would_end_the_shortage() {
    for (spillable, mapped, allowance, killed) in
        [(400, 0, None, vec![]), (20, 0, None, vec![0]), (400, 400, None, vec![0]), (400, 0, Some(MIB), vec![0])]
    {
        let mut fixture = Fixture::with_tasks(1);
        let (sample, shared) = (fixture.sample_of(&[(0, 900)]), vec![(fixture.worker_of(0), mapped * MIB)]);
        let sample = MemorySample { available: 10 * MIB, allowance, stored: 400 * MIB, shared, ..sample };
        assert_eq!(fixture.take_with_spillable(&sample, spillable * MIB), killed);
    }
}

#[test]
fn the_objects_that_a_worker_has_mapped_count_only_when_the_machine_is_full() {
    for (available, allowance, killed) in [(10 * MIB, None, [1]), (1 << 40, Some(50 * MIB), [0])] {
        let mut fixture = Fixture::with_tasks(2);
        let shared = vec![(fixture.worker_of(1), 700 * MIB)];
        let sample = MemorySample { available, allowance, shared, ..fixture.sample_of(&[(0, 60), (1, 5)]) };
        assert_eq!(fixture.take(&sample), killed);
    }
}

#[test]
fn a_task_that_the_kernel_kills_is_tried_alone_and_then_fails_for_lack_of_memory() {
    let mut fixture = Fixture::with_tasks(1);
    for (failed, started) in [(vec![], vec![0]), (vec![0], vec![])] {
        let &(worker, _) = fixture.executed.last().unwrap();
        fixture.executor.on_killed_by_kernel(worker);
        fixture.executor.on_worker_exited(&mut fixture.ctx, worker, "killed");
        assert_eq!((fixture.poll(), fixture.out_of_memory()), (started, failed));
    }
}

#[test]
fn a_forced_cancellation_does_not_cut_short_the_handover_of_a_victim() {
    let mut fixture = Fixture::with_tasks(1);
    let worker = fixture.worker_of(0);
    fixture.executor.on_worker_owns_records(worker);
    fixture.report(0, succeeded(1));
    fixture.submit(task(1), 1..2);
    assert_eq!((fixture.poll(), fixture.worker_of(1)), (vec![1], worker));
    assert_eq!(fixture.measure(&[(1, 2000)]), []);
    fixture.executor.cancel(&mut fixture.ctx, attempt(1), true, ChildPolicy::Unwanted);
    assert_eq!(fixture.measure(&[(1, 2000)]), []);
    wait(&mut fixture.ctx, Duration::from_secs(3));
    fixture.executor.kill_overdue_workers(&mut fixture.ctx);
    assert_eq!(fixture.measure(&[(1, 2000)]), [1]);
}

#[test]
fn a_victim_with_dependents_is_killed_only_if_ending_its_task_has_not_freed_enough() {
    for (mib_left, killed) in [(20, vec![]), (2000, vec![0])] {
        let mut fixture = Fixture::with_tasks(1);
        let worker = fixture.worker_of(0);
        fixture.executor.on_worker_has_dependents(worker, true);
        assert_eq!(fixture.measure(&[(0, 2000)]), []);
        fixture.executor.on_program_stopped(&mut fixture.ctx, worker, false);
        assert_eq!(fixture.measure(&[(0, 2000)]), []);
        assert_eq!(fixture.measure(&[(0, mib_left)]), killed);
        wait(&mut fixture.ctx, Duration::from_secs(10));
        assert_eq!((fixture.poll(), fixture.out_of_memory()), (vec![], vec![0]));
        assert_eq!(fixture.executor.workers.get(worker).is_none(), killed == [0]);
    }
}

#[test]
fn a_shortage_takes_the_inputs_of_queued_tasks_which_ask_again_when_they_have_a_slot() {
    let mut fixture = Fixture::with_tasks(2);
    let owner = attempt(0).record.owner;
    fixture.submit_as(owner, task(1), 2..4, MIB);
    fixture.give_inputs(2, Ok(InputPieces::default()));
    fixture.events();
    let sample = MemorySample { limit: 1000 * MIB, available: 100 * MIB, ..MemorySample::default() };
    let now = fixture.ctx.now();
    fixture.ctx.memory.on_sample(now, sample.limit, sample.available);
    assert_eq!(fixture.take(&sample), []);
    fixture.submit_as(owner, task(1), 4..5, MIB);
    assert!(matches!(fixture.events()[..], [ExecutorEvent::InputsNotNeeded(it)] if it == attempt(3)));
    fixture.report(0, succeeded(1));
    assert_eq!(fixture.poll(), []);
    assert!(matches!(&fixture.events()[..], [ExecutorEvent::InputsNeeded(it), ..] if it.attempt_id == attempt(2)));
    fixture.give_inputs(2, Ok(InputPieces::default()));
    assert_eq!(fixture.poll(), [2]);
}
