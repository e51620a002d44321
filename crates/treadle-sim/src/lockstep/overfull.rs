//! Nights on which the jobs need more room than the cluster has. The nodes have no disks, so a job that is admitted wrongly
//! really fails.
//!
//! The oracle has two rules. A job ends well unless its scenario expects a refusal. And there is no deadlock: while any job is
//! unfinished, some task ends in every `LONGEST_STANDSTILL`.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use treadle_core::node::Event;
use treadle_core::owner::{Assignment, Ending, Output, Owner, Status};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::room::DiskSize;
use treadle_core::protocol::segment::Segment;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{GIVE_UP_AFTER, JOB_IS_IDLE_AFTER, WAIT_FOR_IDLE_JOBS, WAIT_IN_DEADLOCK};

use super::LockstepCluster;
use super::shuffle::{submit_as, template};

const NODES: usize = 10;
const STORE_BYTES: u64 = 256 << 20;
const CAPACITY: u64 = NODES as u64 * STORE_BYTES;
const TASKS: u32 = 200;
const PIECES: u32 = 20;
/// A lost machine is given up on, and then a job that has gone idle may have to be recognised.
const LONGEST_STANDSTILL: Duration = GIVE_UP_AFTER.saturating_add(JOB_IS_IDLE_AFTER);
static ZEROES: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 26].into());

/// A task's argument is the size of each of its pieces.
fn perform(task: &Assignment) -> Ending {
    let piece_bytes = u64::from_le_bytes(task.arguments[..].try_into().expect("the argument is a size"));
    let ends = Vec::from_iter((1..=task.template.returns.pieces()).map(|nth| u64::from(nth) * piece_bytes));
    let data = ZEROES.slice(..ends[ends.len() - 1] as usize);
    Ending::Returned(Output { segment: Segment::new(ends, data), digest: 0, nested: Vec::new(), rerun_note: None })
}

/// A chain of shuffles. It submits each when the one before has been read, and holds them all until it ends.
#[derive(Clone, Debug, Default)]
struct Job {
    user: &'static str,
    starts_after: Duration,
    /// What each shuffle takes with its copies, in thousandths of the cluster's room.
    stages: Vec<u64>,
    /// Only so many of each shuffle's first maps have their size. The others return next to nothing.
    large_maps: Option<u32>,
    never_ends: bool,
    maps: Vec<RecordId>,
    reducers: Vec<RecordId>,
    end: Option<(Duration, Option<Arc<Failure>>)>,
}

fn job(user: &'static str, starts_after_ms: u64, stages: &[u64]) -> Job {
    Job { user, starts_after: Duration::from_millis(starts_after_ms), stages: stages.to_vec(), ..Job::default() }
}

impl Job {
    fn run(&mut self, driver: &mut Owner, elapsed: Duration) {
        if self.end.is_some() || elapsed < self.starts_after {
            return;
        }
        let failure = match self.reducers.last().map(|&it| (it, driver.status(it))) {
            Some((_, Status::Pending)) => return,
            Some((_, Status::Failed(failure))) if failure.is_transient() => return,
            Some((_, Status::Failed(failure))) => Some(failure),
            Some((reducer, Status::Saved)) => {
                return driver.release(self.reducers.pop().unwrap_or(reducer).object(0).span());
            }
            None => None,
        };
        if let Some(&thousandths) = self.stages.get(self.maps.len() / TASKS as usize).filter(|_| failure.is_none()) {
            return self.submit_shuffle(driver, CAPACITY * thousandths / 1000 / u64::from(2 * TASKS * PIECES));
        }
        self.end = Some((elapsed, failure));
        if !self.never_ends {
            self.maps.iter().for_each(|map| (0..PIECES).for_each(|index| driver.release(map.object(index).span())));
        }
    }

    fn submit_shuffle(&mut self, driver: &mut Owner, piece_bytes: u64) {
        let size = |bytes: u64| Bytes::copy_from_slice(&bytes.to_le_bytes());
        let large = self.large_maps.unwrap_or(TASKS);
        let mut maps = submit_as(driver, template(PIECES), &size(piece_bytes), (0..large).map(|_| Vec::new()));
        maps.extend(submit_as(driver, template(PIECES), &size(32), (large..TASKS).map(|_| Vec::new())));
        let columns = (0..PIECES).map(|index| maps.iter().map(|map| map.object(index)).collect());
        self.reducers = submit_as(driver, template(1), &size(32), columns);
        self.maps.extend(maps);
    }

    fn took(&self) -> Duration {
        let (at, failure) = self.end.as_ref().expect("the night is over");
        assert_eq!(*failure, None, "a job of {} that needs {:?} failed", self.user, self.stages);
        *at - self.starts_after
    }

    fn refusal(&self) -> (Duration, &str) {
        match self.end.as_ref().map(|(at, failure)| (*at, failure.as_deref())) {
            Some((at, Some(Failure::RoomRefused { reason }))) => (at - self.starts_after, reason),
            other => panic!("the job was not refused: {other:?}"),
        }
    }
}

/// The driver of each job is on the machine that has the job's number. The last machine may vanish.
fn night(mut jobs: Vec<Job>, longest_standstill: Duration, loss_at: Option<Duration>) -> Vec<Job> {
    let empty = LockstepCluster { nodes_per_machine: 1, store_bytes: STORE_BYTES, ..LockstepCluster::default() };
    let mut cluster = LockstepCluster::grow(LockstepCluster { has_hollow_pieces: true, ..empty }, NODES);
    for host in &mut cluster.hosts {
        (host.perform, host.has_full_disk) = (perform, true);
        host.inbox.push(Event::DiskSurveyed(DiskSize { bytes: 0, device: None }));
    }
    for (job, host) in jobs.iter().zip(&mut cluster.hosts) {
        (host.origin.user, host.origin.patience) = (job.user.to_owned(), Patience(Duration::from_secs(600)));
        host.driver(cluster.now);
    }
    cluster.run_for(Duration::from_secs(1));
    let (started, mut progress) = (cluster.now, (0, cluster.now));
    while jobs.iter().any(|job| job.end.is_none()) {
        let (now, mut unfinished) = (cluster.now, 0);
        if loss_at.is_some_and(|at| now - started >= at) {
            cluster.hosts[NODES - 1].unreachable_until = Time(u64::MAX);
        }
        for (job, host) in jobs.iter_mut().zip(&mut cluster.hosts) {
            job.run(host.driver(now), now - started);
            unfinished += host.driver(now).census().backlog_bytes;
            if cluster.steps.is_multiple_of(200) {
                host.driver(now).check_invariants();
            }
        }
        if unfinished != progress.0 || unfinished == 0 {
            progress = (unfinished, now);
        }
        let waits = || {
            Vec::from_iter(cluster.hosts.iter().flat_map(|it| it.node.job_stats()).filter_map(|it| it.waiting_for_room))
        };
        assert!(now - progress.1 < longest_standstill, "deadlock after {:?}: {:#?}", progress.1 - started, waits());
        cluster.step();
    }
    jobs
}

/// Up to nine jobs of four users, each of up to three shuffles and up to three tenths of the room.
fn random_night(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let spread_ms = [1, 50, 3000][rng.usize(..3)];
    let random_job = |_| {
        let (count, total) = (rng.u64(1..=3), rng.u64(100..=300));
        let weights = Vec::from_iter((0..count).map(|_| rng.u64(1..10)));
        let stages = Vec::from_iter(weights.iter().map(|weight| total * weight / weights.iter().sum::<u64>()));
        job(["ann", "bob", "cy", "di"][rng.usize(..4)], rng.u64(..spread_ms), &stages)
    };
    let jobs = Vec::from_iter((0..6 + seed % 4).map(random_job));
    let loss_at = (seed % 2 == 1).then(|| Duration::from_millis(rng.u64(..5000)));
    println!("seed {seed}, loss at {loss_at:?}: {:?}", Vec::from_iter(jobs.iter().map(|it| &it.stages)));
    night(jobs, LONGEST_STANDSTILL, loss_at).iter().for_each(|job| _ = job.took());
}

#[test]
fn jobs_that_grow_unannounced_all_finish_even_if_a_tenth_of_the_machines_are_lost() {
    (0..6).for_each(random_night);
}

#[test]
#[ignore = "a search of a few minutes, for after a change to node/room or owner/room"]
fn many_more_such_nights() {
    (6..300).into_par_iter().for_each(random_night);
}

#[test]
fn users_take_turns_and_a_small_job_waits_for_nobody() {
    let mut jobs = Vec::from_iter((0..6).map(|nth| job("ann", 100 * nth, &[450])));
    jobs.extend([job("bob", 700, &[450]), job("cy", 800, &[10])]);
    let jobs = night(jobs, LONGEST_STANDSTILL, None);
    let end = |nth: usize| jobs[nth].starts_after + jobs[nth].took();
    assert!(end(6) < end(3) && end(7) < end(1), "{:?}", Vec::from_iter((0..8).map(end)));
}

#[test]
fn a_job_that_is_larger_than_the_cluster_fails_at_once_and_harms_no_other() {
    let jobs =
        night(vec![job("ann", 0, &[300]), job("bob", 0, &[1500]), job("cy", 100, &[300])], LONGEST_STANDSTILL, None);
    let (after, reason) = jobs[1].refusal();
    assert!(after < Duration::from_secs(5) && reason.contains("needs about 3.7 GiB"), "{after:?}: {reason}");
    _ = (jobs[0].took(), jobs[2].took());
}

#[test]
fn a_job_whose_first_results_are_its_largest_is_not_refused_for_them() {
    let idle = Job { never_ends: true, ..job("ann", 0, &[400]) };
    let skewed = |starts_after_ms, size| Job { large_maps: Some(TASKS / 3), ..job("bob", starts_after_ms, &[size]) };
    _ = night(vec![skewed(0, 1500)], LONGEST_STANDSTILL, None)[0].took();
    _ = night(vec![idle, skewed(20_000, 900)], LONGEST_STANDSTILL, None)[1].took();
}

#[test]
fn a_job_whose_room_an_idle_one_holds_fails_after_the_stated_time_and_names_it() {
    let jobs =
        vec![Job { never_ends: true, ..job("ann", 0, &[600]) }, job("bob", 3000, &[500]), job("cy", 4000, &[150])];
    let jobs = night(jobs, WAIT_FOR_IDLE_JOBS + LONGEST_STANDSTILL, None);
    let (after, reason) = jobs[1].refusal();
    assert!(after > WAIT_FOR_IDLE_JOBS && reason.contains("ann's idle job"), "{after:?}: {reason}");
    assert!(jobs[2].took() < LONGEST_STANDSTILL);
}

#[test]
fn of_two_jobs_that_have_outgrown_their_estimates_the_newer_gives_way() {
    let jobs = night(vec![job("ann", 0, &[350, 450]), job("bob", 100, &[350, 450])], 2 * WAIT_IN_DEADLOCK, None);
    let (_, reason) = jobs[1].refusal();
    assert!(reason.contains("ann's job") && reason.contains("the newest"), "{reason}");
    _ = jobs[0].took();
}
