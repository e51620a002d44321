//! Runs many shuffles at once on a lockstep cluster of one-core machines that differ in speed, and measures how well the
//! owners and nodes place the work and the data. `machine` has the costs.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use treadle_core::node::Event;
use treadle_core::protocol::patience::Patience;

use super::machine::{Machine, Parcel};
use super::night_job::{NightDriver, NightJob};
use super::shuffle::SETTLE_FOR;
use super::traffic::{Purpose, packets_a_second};
use super::{LockstepCluster, STEPS_PER_HEARTBEAT, place};

const BUSY_SAMPLE: Duration = Duration::from_secs(5);
const LONGEST_NIGHT: Duration = Duration::from_secs(600);

/// The nights of bench/night.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Night {
    Alone,
    Equal,
    Mixed,
    Quarter,
    Heavy,
}

/// A tenth of the machines vanish at once with all that they hold, and are replaced this much later.
const REPLACED_AFTER: Duration = Duration::from_secs(30);

impl Night {
    fn jobs(self, nodes: usize, rng: &mut fastrand::Rng) -> Vec<NightJob> {
        let uneven =
            |size, middling, small| [vec![(size, 10_240)], vec![(2000, 32_768); middling], vec![(2000, 2048); small]];
        let (sizes, starts_within_ms) = match self {
            Self::Alone => (vec![(2000, 2048)], 1),
            Self::Equal => (vec![(2000, 2048); nodes / 10], 400),
            Self::Mixed => ([2000, 1400, 1000, 700, 400].map(|size| (size, 2048)).repeat(nodes / 25), 12_000),
            Self::Quarter => (uneven(5000, 2, 8).concat(), 400),
            Self::Heavy => (uneven(10_000, 8, 31).concat(), 400),
        };
        // One script in five is up to two seconds late.
        let job = |(nth, (size, bytes))| {
            let late_ms = if nth % 5 == 4 { rng.u64(..2000) } else { 0 };
            NightJob::new(size, bytes, Duration::from_millis(rng.u64(..starts_within_ms) + late_ms), rng)
        };
        sizes.into_iter().enumerate().map(job).collect()
    }
}

#[derive(Debug, Serialize)]
pub struct NightReport {
    pub last_end_s: f64,
    pub mean_job_s: f64,
    pub jobs_s: Vec<f64>,
    pub mean_busy_s: f64,
    /// How many cores were busy in each period of `BUSY_SAMPLE`.
    pub busy_cores: Vec<u32>,
    pub bytes_sent_over_data: f64,
    pub fullest_over_mean: f64,
    pub mean_peers: f64,
    pub mean_workers: f64,
    /// What the mean node without a driver sent, and the node of the first job's driver.
    pub packets_a_second: BTreeMap<Purpose, f64>,
    pub first_drivers_packets_a_second: BTreeMap<Purpose, f64>,
    pub peers_suspected: u64,
}

/// `slow` has, for each of the last machines, when it slows down and to what part of its speed.
pub fn night(
    night: Night,
    nodes: usize,
    seed: u64,
    wave_at: Option<Duration>,
    slow: &[(Duration, f64)],
) -> NightReport {
    let mut rng = fastrand::Rng::with_seed(seed);
    // The standard deviation is a sixth, so the fastest machine of a hundred has twice the speed of the slowest.
    let speed = |_| 0.5 + (rng.f64() + rng.f64() + rng.f64()) / 3.0;
    let speeds: Vec<f64> = (0..nodes).map(speed).collect();
    let jobs = night.jobs(nodes, &mut rng);
    let wave = wave_at.map(|at| Wave { at, lost: rng.choose_multiple(jobs.len()..nodes, nodes / 10) });
    run(&jobs, &speeds, wave, slow)
}

pub(super) struct Wave {
    at: Duration,
    lost: Vec<usize>,
}

fn run(jobs: &[NightJob], speeds: &[f64], wave: Option<Wave>, slow: &[(Duration, f64)]) -> NightReport {
    run_and_keep(jobs, speeds, wave, slow).1
}

/// The driver of each job is on the machine that has the job's number.
pub(super) fn run_and_keep(
    jobs: &[NightJob],
    speeds: &[f64],
    wave: Option<Wave>,
    slow: &[(Duration, f64)],
) -> (LockstepCluster, NightReport) {
    let mut cluster = LockstepCluster::start_for_a_night(speeds.len());
    cluster.run_for(SETTLE_FOR);
    cluster.hosts.iter_mut().for_each(|host| host.traffic = Default::default());
    let mut machines: Vec<Machine> = speeds.iter().copied().map(Machine::new).collect();
    let mut drivers: Vec<NightDriver> = jobs.iter().map(|_| NightDriver::default()).collect();
    let (started, mut ends) = (cluster.now, vec![None; jobs.len()]);
    for host in &mut cluster.hosts[..jobs.len()] {
        host.origin.patience = Patience(LONGEST_NIGHT);
        host.driver(started);
    }
    // From the twentieth second, two machines of a hundred have a third of their speed, each for forty seconds.
    for (nth, machine) in (0..).zip(machines.iter_mut().skip(13).step_by(20)) {
        let from = started + Duration::from_secs(20) * (1 + nth % 5);
        machine.slow_spell = (from..from + Duration::from_secs(40), 1.0 / 3.0);
    }
    for (machine, &(from, part)) in machines.iter_mut().rev().zip(slow) {
        machine.slow_spell = (started + from..started + LONGEST_NIGHT, part);
    }
    let mut busy_so_far = Vec::new();
    while ends.contains(&None) {
        let elapsed = cluster.now - started;
        assert!(elapsed < LONGEST_NIGHT, "the night has not ended");
        for (at, &nth) in wave.iter().flat_map(|wave| wave.lost.iter().map(|nth| (wave.at, nth))) {
            if elapsed == at {
                cluster.hosts[nth].unreachable_until = started + LONGEST_NIGHT;
            } else if elapsed == at + REPLACED_AFTER {
                cluster.start_node();
                machines.push(Machine::new(speeds[nth]));
            }
        }
        let is_submitting = |nth: usize| {
            jobs.get(nth).is_some_and(|job| elapsed >= job.starts_after && drivers[nth].is_submitting(job))
        };
        if elapsed.as_millis().is_multiple_of(BUSY_SAMPLE.as_millis()) {
            busy_so_far.push(machines.iter().map(|machine| machine.busy_s).sum::<f64>());
        }
        let for_drivers = cluster.step_with_costs(&mut machines, jobs, is_submitting);
        for (nth, job) in jobs.iter().enumerate() {
            if drivers[nth].run(cluster.hosts[nth].driver(cluster.now), job, for_drivers[nth]) {
                ends[nth].get_or_insert(elapsed);
            }
        }
    }
    let ends: Vec<Duration> = ends.into_iter().flatten().collect();
    let jobs_s: Vec<f64> = ends.iter().zip(jobs).map(|(&end, job)| (end - job.starts_after).as_secs_f64()).collect();
    let reports = Vec::from_iter(cluster.hosts.iter().map(|host| host.node.report()));
    let data: u64 = jobs.iter().map(|job| u64::from(job.size).pow(2) * job.mean_bytes).sum();
    let sent: u64 = reports.iter().map(|it| it.counters.bytes_pushed + it.counters.bytes_fetched).sum();
    let stored = || reports.iter().map(|report| report.memory_bytes as f64);
    let report = NightReport {
        last_end_s: ends.iter().max().map_or(0.0, Duration::as_secs_f64),
        mean_job_s: mean(jobs_s.iter().copied()),
        jobs_s,
        mean_busy_s: mean(machines.iter().map(|machine| machine.busy_s)),
        busy_cores: busy_so_far.windows(2).map(|it| ((it[1] - it[0]) / BUSY_SAMPLE.as_secs_f64()) as u32).collect(),
        bytes_sent_over_data: sent as f64 / data as f64,
        fullest_over_mean: stored().fold(0.0, f64::max) / mean(stored()),
        mean_peers: cluster.mean(|host| host.linked.len()),
        mean_workers: mean(machines.iter().map(|machine| machine.workers_used() as f64)),
        packets_a_second: packets_a_second(&cluster.hosts[jobs.len()..], cluster.now - started),
        first_drivers_packets_a_second: packets_a_second(&cluster.hosts[..1], cluster.now - started),
        peers_suspected: reports.iter().map(|it| it.counters.peers_suspected).sum(),
    };
    (cluster, report)
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len();
    values.sum::<f64>() / count as f64
}

impl LockstepCluster {
    /// Takes a step in which frames and tasks wait for their machines' cores. Returns the time that each driver gets.
    pub(super) fn step_with_costs(
        &mut self,
        machines: &mut [Machine],
        jobs: &[NightJob],
        is_submitting: impl Fn(usize) -> bool + Sync,
    ) -> Vec<f64> {
        (self.now, self.steps) = (self.now + super::STEP, self.steps + 1);
        let is_lost = Vec::from_iter(self.hosts.iter().map(|host| self.now < host.unreachable_until));
        let hosts = self.hosts.par_iter_mut().zip(&mut *machines).enumerate();
        let for_drivers = hosts.map(|(nth, (host, machine))| {
            if is_lost[nth] {
                machine.arrived.clear();
                return 0.0;
            }
            if (self.steps + nth).is_multiple_of(STEPS_PER_HEARTBEAT) {
                machine.charge_heartbeats(host.watched.len());
                host.traffic.add_heartbeats(host.watched.len());
                let answered = host.watched.iter().filter(|&&node| !is_lost[place(node, 1)]);
                host.inbox.push(Event::Heartbeats(answered.map(|&node| (node, Duration::ZERO)).collect()));
            }
            host.turn(self.now, false);
            machine.step(self.now, host, jobs, is_submitting(nth))
        });
        let for_drivers = for_drivers.collect();
        for nth in 0..machines.len() {
            let me = self.members[nth].id;
            for parcel in mem::take(&mut machines[nth].sent) {
                machines[place(parcel.peer, 1)].arrived.push(Parcel { peer: me, ..parcel });
            }
            for Parcel { peer, frame, .. } in mem::take(&mut machines[nth].received) {
                self.deliver(place(peer, 1), me, frame);
            }
        }
        for_drivers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(size: u32, mean_bytes: u64) -> NightJob {
        NightJob::new(size, mean_bytes, Duration::ZERO, &mut fastrand::Rng::with_seed(0))
    }

    #[test]
    fn large_stripes_make_one_hop_on_a_large_cluster_and_hot_indices_have_nodes_of_their_own() {
        let report = run(&[job(400, 64 << 10)], &[1.0; 70], None, &[]);
        // A hot index has over three times a node's due. Half of what a node stores is first replicas.
        assert!(report.bytes_sent_over_data < 1.1 && report.fullest_over_mean < 2.2, "{report:?}");
    }

    #[test]
    fn large_stages_end_together_after_the_small_ones_and_make_one_hop() {
        // The first wave is a sixth of a stage of 400 tasks.
        for (size, bytes) in [(400, 256 << 10), (1000, 40 << 10)] {
            let jobs = [job(size, 2 * bytes), job(size, bytes), job(400, 16 << 10), job(400, 16 << 10)];
            let report = run(&jobs, &[8.0; 16], None, &[]);
            let [larger, large, small, _] = report.jobs_s[..] else { panic!("there are four jobs") };
            assert!(5.0 * small < large && larger.max(large) < 1.25 * larger.min(large), "{report:?}");
            assert!(report.bytes_sent_over_data < 1.1, "{report:?}");
        }
    }

    #[test]
    fn a_machine_that_slows_down_late_in_a_stage_neither_keeps_its_readers_nor_serves_them() {
        let seconds = |slow: &[_]| run(&[job(1000, 4 << 10)], &[1.0; 10], None, slow).last_end_s;
        let healthy = seconds(&[]);
        for (speed, most) in [(0.1, 1.6), (0.2, 1.5)] {
            let slowed = seconds(&[(Duration::from_secs(5), speed)]);
            assert!(slowed < most * healthy, "{slowed} s against {healthy}");
        }
    }

    #[test]
    fn a_slow_machine_does_not_set_the_pace_of_a_shuffle() {
        let report = run(&[job(600, 8 << 10)], &[1.0, 1.0, 1.0, 1.0, 1.0, 0.25], None, &[]);
        assert!(report.last_end_s < 1.5 * report.mean_busy_s && report.bytes_sent_over_data < 1.1, "{report:?}");
    }
}
