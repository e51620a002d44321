//! Tests of how jobs share a node whose kernel divides the cores equally among the running tasks.

use super::*;
use crate::node::testing::member;
use crate::protocol::ids::RecordId;
use crate::protocol::member::Member;
use crate::protocol::time::Time;

const STEP: Duration = Duration::from_millis(2);

/// A job that keeps `backlog` tasks on the node, each of which computes for `millis`.
#[derive(Clone)]
struct Load {
    user: u32,
    priority: &'static str,
    millis: u64,
    backlog: usize,
    cpus: u64,
}

fn busy(user: u32, millis: u64) -> Load {
    Load { user, priority: "1", millis, backlog: 8, cpus: 1 }
}

struct Machine {
    fixture: Fixture,
    loads: Vec<Load>,
    /// The job of each task, by its serial, and how many of each job's tasks have not ended.
    jobs: Vec<usize>,
    unfinished: Vec<usize>,
    /// The running tasks' workers and serials, and the milliseconds that each has yet to compute.
    running: Vec<(OwnerId, u64, f64)>,
}

fn driver_of(job: usize) -> OwnerId {
    OwnerId::driver(node(1), job as u32 + 1)
}

impl Machine {
    fn new(cpus: u64, loads: Vec<Load>) -> Self {
        let member = Member { resources: Resources::cpus(cpus), ..Member::clone(&member(node(0))) };
        let ctx = Context::new(member.into(), 0, Time(0));
        let mut fixture = Fixture { executor: Executor::new(ctx.member()), ctx, ..Fixture::new() };
        for (driver, load) in (0..).map(driver_of).zip(&loads) {
            let (user, priority) = (load.user.to_string(), load.priority.parse().unwrap());
            fixture.define_job_of(driver, JobOrigin { user, priority, ..JobOrigin::default() });
        }
        Self { fixture, unfinished: vec![0; loads.len()], loads, jobs: Vec::new(), running: Vec::new() }
    }

    /// Returns the part of the cores' time that the first job gets.
    fn run(&mut self, millis: u32) -> f64 {
        let (cores, mut got) = (self.fixture.ctx.cpus() as f64, 0.0);
        for _ in 0..millis / STEP.subsec_millis() {
            self.top_up();
            self.fixture.poll();
            let Fixture { ctx, cluster, executor, executed, .. } = &mut self.fixture;
            let length = |serial: u64| self.loads[self.jobs[serial as usize]].millis as f64;
            self.running.extend(executed.drain(..).map(|(worker, serial)| (worker, serial, length(serial))));
            wait(ctx, STEP);
            let in_use: u64 = self.running.iter().map(|it| self.loads[self.jobs[it.1 as usize]].cpus).sum();
            let progress = f64::from(STEP.subsec_millis()) * (cores / in_use as f64).min(1.0);
            for (_, serial, left) in &mut self.running {
                *left -= progress;
                got += if self.jobs[*serial as usize] == 0 { progress * self.loads[0].cpus as f64 } else { 0.0 };
            }
            for (worker, serial, _) in self.running.extract_if(.., |(.., left)| *left <= 0.0) {
                let job = self.jobs[serial as usize];
                let record = RecordId { owner: driver_of(job), serial, item: 0 };
                let report = AttemptReport::new(AttemptId { record, attempt: Attempt(0) }, succeeded(1));
                executor.on_worker_report(ctx, cluster.peers(), worker, report);
                self.unfinished[job] -= 1;
            }
        }
        got / (cores * f64::from(millis))
    }

    fn top_up(&mut self) {
        for (job, load) in self.loads.iter().enumerate() {
            while self.unfinished[job] < load.backlog {
                let (serial, estimate) = (self.jobs.len() as u64, Some(Duration::from_millis(load.millis)));
                let batch = Batch { estimate, short: load.millis < 5, ..needing_cpus(load.cpus) };
                self.fixture.submit_as(driver_of(job), batch, serial..serial + 1, 0);
                self.jobs.push(job);
                self.unfinished[job] += 1;
            }
        }
    }
}

#[test]
fn one_users_job_gets_half_beside_another_users_ten_whatever_the_lengths() {
    for cpus in [1, 3] {
        for (ours, theirs) in [(4, 4), (4, 500), (500, 4), (40, 40), (500, 40), (150, 900), (900, 150)] {
            let mut machine = Machine::new(cpus, [vec![busy(0, ours)], vec![busy(1, theirs); 10]].concat());
            machine.run(10_000);
            let share = machine.run(20_000);
            assert!((0.4..=0.6).contains(&share), "{share} of {cpus} CPUs, with tasks of {ours} and {theirs} ms");
        }
    }
}

#[test]
fn a_priority_weights_a_job_within_its_users_share_and_no_further() {
    for (cpus, millis, others_user, due) in [(1, 200, 0, 0.75), (2, 200, 0, 0.75), (2, 20, 0, 0.75), (2, 200, 1, 0.5)] {
        let loads = vec![Load { priority: "3", ..busy(0, millis) }, busy(others_user, millis)];
        let share = Machine::new(cpus, loads).run(20_000);
        assert!((share - due).abs() < 0.07, "{share} of {cpus} CPUs and not {due}, with tasks of {millis} ms");
    }
}

#[test]
fn a_burst_of_short_tasks_does_not_take_turns_with_forty_busy_jobs() {
    let mut machine = Machine::new(2, [vec![Load { backlog: 0, ..busy(0, 10) }], vec![busy(0, 60); 40]].concat());
    machine.run(20_000);
    machine.loads[0].backlog = 8;
    assert!(machine.run(500) > 0.15, "it should have one of the five slots throughout");
}

#[test]
fn a_task_that_needs_the_whole_node_is_not_starved_by_other_users() {
    let others = (1..6).map(|user| busy(user, 110 + 14 * u64::from(user)));
    let mut machine = Machine::new(4, iter::once(Load { cpus: 4, ..busy(0, 300) }).chain(others).collect());
    machine.run(5_000);
    let share = machine.run(20_000);
    assert!(share > 0.1, "{share}");
}
