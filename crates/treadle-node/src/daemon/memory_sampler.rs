//! Measures the memory of the node's workers, off the core loop's thread. The core decides what to do about a sample.
//!
//! A node that runs nothing and holds little is not sampled. A busy node is sampled once a second while its workers are far from their
//! limit, and more often as they near it.

use std::cell::LazyCell;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use tokio::task::spawn_blocking;
use treadle_core::node::MemorySample;
use treadle_core::protocol::ids::OwnerId;
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use super::descendants::Mark;
use super::inbox::{Inbox, Input};
use super::page_warmer;
use super::speed_test::thread_cpu_time;
use crate::timing::{LONGEST_SAMPLING_PAUSE, SHORTEST_SAMPLING_PAUSE};
use treadle_net::{memory, memory_limits};

/// The next sample is due before workers that each grow this fast could reach the limit.
const FASTEST_GROWTH_BYTES_PER_SECOND: f64 = 2e9;
/// A pause is at least this many times the CPU time of the last sample, which bounds the sampler's use of a CPU.
const LEAST_PAUSE_PER_SAMPLE_TIME: u32 = 4;
/// A worker without children shares pages only with its zygote, and those are a small part of a worker of this size.
const LARGE_WORKER_BYTES: u64 = 512 << 20;
/// The workers' shared memory matters only for the choice of a victim, so it is measured only when less than this is left,
/// or less than an eighth of the limit.
const MEASURE_SHARED_BELOW_BYTES: u64 = 128 << 20;

/// A node that holds this much is sampled although it runs nothing, because a driver may come to need the room.
const WATCH_STORE_FROM_BYTES: u64 = 64 << 20;

pub struct MemorySampler {
    /// Only the thread that is taking a sample locks the meter.
    meter: Arc<Mutex<Meter>>,
    inbox: Inbox,
    /// When the next sample may begin. It is `None` while a sample is being taken.
    not_before: Option<Time>,
    /// The node has been busy since the last sample began, or has had no sample yet.
    is_stale: bool,
}

impl MemorySampler {
    pub fn new(allowance: Option<u64>, cpus: u64, inbox: Inbox) -> Self {
        let meter = Meter { allowance, cpus: cpus.max(1), overcounts: Map::default() };
        Self { meter: Arc::new(Mutex::new(meter)), inbox, not_before: Some(Time::default()), is_stale: true }
    }

    /// Starts a sample if one is due, and returns when the next sample is due. The result arrives through the inbox.
    pub fn turn(
        &mut self,
        now: Time,
        is_busy: bool,
        stored: u64,
        workers: impl Iterator<Item = (OwnerId, Pid)>,
    ) -> Option<Time> {
        let is_busy = is_busy || stored >= WATCH_STORE_FROM_BYTES;
        self.is_stale |= is_busy;
        let due_at = self.not_before.filter(|_| self.is_stale)?;
        if now < due_at {
            return Some(due_at);
        }
        (self.not_before, self.is_stale) = (None, is_busy);
        let (workers, meter, inbox) = (Vec::from_iter(workers), self.meter.clone(), self.inbox.clone());
        let measure = move || meter.lock().expect("a panic ends the daemon").measure(&workers, stored);
        tokio::spawn(async move {
            if let Ok(input) = spawn_blocking(measure).await {
                inbox.send(input).await;
            }
        });
        None
    }

    pub fn on_sampled(&mut self, now: Time, pause: Duration) {
        self.not_before = Some(now + pause);
    }
}

/// Counts the workers' memory in two ways. The quick count includes a page that processes share after a fork once for
/// each process. The exact count takes about 60 ms for each GiB, during which a leak goes on growing. It is therefore
/// made only when the quick count would cost a worker its life, and its result is reused.
struct Meter {
    /// The value of `--memory`.
    allowance: Option<u64>,
    /// The most workers that can be growing at once.
    cpus: u64,
    overcounts: Map<OwnerId, Overcount>,
}

/// By how much a worker's quick count exceeded its exact count. It holds only while the worker has the same processes.
struct Overcount {
    bytes: u64,
    processes: Vec<u32>,
    expires_at: Instant,
}

impl Meter {
    fn measure(&mut self, workers: &[(OwnerId, Pid)], stored: u64) -> Input {
        let (now, cpu_time_before) = (Instant::now(), thread_cpu_time());
        let trees = process_trees(workers);
        self.overcounts.retain(|id, it| now < it.expires_at && trees.get(id) == Some(&it.processes));
        let quick_count = |(id, tree): (&OwnerId, &Vec<u32>)| {
            let bytes: u64 = tree.iter().copied().filter_map(resident_anonymous_bytes).sum();
            (*id, bytes.saturating_sub(self.overcounts.get(id).map_or(0, |it| it.bytes)))
        };
        let workers = trees.iter().map(quick_count).collect();
        let (mut kept, (limit, available)) = look();
        let mut sample = MemorySample {
            workers,
            shared: Vec::new(),
            stored,
            read_ahead: 0,
            limit,
            available,
            allowance: self.allowance,
        };
        // What the store has spilled is of use to others only once the kernel has its pages.
        let wanted = sample.kept_free();
        while page_warmer::give_way(limit, sample.available, wanted) {
            (kept, (_, sample.available)) = look();
        }
        if available < MEASURE_SHARED_BELOW_BYTES.max(limit / 8) {
            sample.shared =
                trees.iter().map(|(&id, tree)| (id, tree.iter().map(|&pid| shared_bytes(pid)).sum())).collect();
        }
        let least_pause = (thread_cpu_time() - cpu_time_before) * LEAST_PAUSE_PER_SAMPLE_TIME;
        if sample.headroom() == 0 {
            sample.workers.iter_mut().for_each(|(id, bytes)| *bytes -= self.find_overcount(*id, &trees[id], *bytes));
            (kept, (_, sample.available)) = look();
        }
        let pause = pause_after(&sample, self.cpus).max(least_pause).min(LONGEST_SAMPLING_PAUSE);
        // The pages that are kept for reuse are given up as they are needed, so nothing is refused or spilled for them.
        sample.available = sample.available.saturating_add(kept);
        Input::MemorySampled { sample, pause }
    }

    /// Returns how much must still be subtracted from a worker's quick count.
    fn find_overcount(&mut self, worker: OwnerId, processes: &[u32], quick: u64) -> u64 {
        if self.overcounts.contains_key(&worker) || (processes.len() == 1 && quick > LARGE_WORKER_BYTES) {
            return 0;
        }
        let started_at = Instant::now();
        let exact = |&pid: &u32| proportional_anonymous_bytes(pid).or_else(|| resident_anonymous_bytes(pid));
        let bytes = quick.saturating_sub(processes.iter().filter_map(exact).sum());
        let expires_at =
            Instant::now() + LONGEST_SAMPLING_PAUSE.max(started_at.elapsed() * LEAST_PAUSE_PER_SAMPLE_TIME);
        self.overcounts.insert(worker, Overcount { bytes, processes: processes.to_vec(), expires_at });
        bytes
    }
}

/// Returns the bytes of the node's kept pages, and the limit and what is available. The brake may be giving those pages back,
/// so they are counted first, and none is missed.
fn look() -> (u64, (u64, u64)) {
    (memory::freed_bytes() as u64, memory_limits::tightest_and_least_available())
}

fn pause_after(sample: &MemorySample, cpus: u64) -> Duration {
    let growth = FASTEST_GROWTH_BYTES_PER_SECOND * cpus as f64;
    Duration::from_secs_f64(sample.headroom() as f64 / growth).max(SHORTEST_SAMPLING_PAUSE)
}

/// Lists each worker's processes. They include its orphans, which its zygote has adopted.
pub(super) fn process_trees(workers: &[(OwnerId, Pid)]) -> Map<OwnerId, Vec<u32>> {
    let by_pid: Map<u32, OwnerId> = workers.iter().map(|&(id, pid)| (pid.as_raw_pid() as u32, id)).collect();
    let mut trees: Map<_, _> = by_pid.iter().map(|(&pid, &id)| (id, process_tree(pid))).collect();
    if !workers.is_empty() {
        let zygotes = Set::from_iter(by_pid.keys().copied().filter_map(parent));
        let adopted = zygotes.into_iter().flat_map(children).filter(|pid| !by_pid.contains_key(pid));
        let by_mark =
            LazyCell::new(|| Map::from_iter(by_pid.iter().filter_map(|(&pid, &id)| Some((Mark::of(pid)?, id)))));
        for (orphan, &id) in adopted.filter_map(|pid| Some((pid, by_mark.get(&Mark::of(pid)?)?))) {
            trees.entry(id).or_default().extend(process_tree(orphan));
        }
    }
    trees
}

/// This is far less to read than the children of each of the daemon's threads.
fn parent(pid: u32) -> Option<u32> {
    let stat = memory_limits::read(format!("/proc/{pid}/stat").into());
    stat.rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()
}

/// The kernel lists a child under the thread that started it.
fn children(pid: u32) -> impl Iterator<Item = u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.flat_map(|thread| {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        children.split_whitespace().filter_map(|child| child.parse().ok()).collect::<Vec<_>>()
    })
}

/// Lists a process and its descendants.
fn process_tree(root: u32) -> Vec<u32> {
    let (mut tree, mut visited) = (vec![root], 0);
    while let Some(&pid) = tree.get(visited) {
        tree.extend(children(pid));
        visited += 1;
    }
    tree
}

/// Leaves out mapped files and shared memory, and therefore the stored objects that the process is reading.
fn resident_anonymous_bytes(pid: u32) -> Option<u64> {
    let statm = memory_limits::read(format!("/proc/{pid}/statm").into());
    let mut pages = statm.split_whitespace().skip(1).map(|field| field.parse::<u64>().ok());
    let (resident, file_backed) = (pages.next()??, pages.next()??);
    Some(resident.saturating_sub(file_backed) * procfs::page_size())
}

/// Returns the shared memory that a process has touched, or the size of the objects that it has mapped if that is more. A
/// mapped object stays in memory even if the process has not read it yet.
fn shared_bytes(pid: u32) -> u64 {
    let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let length = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?)
    };
    let mapped = read("maps").lines().filter(|line| line.contains("/memfd:treadle ")).filter_map(length).sum();
    (memory_limits::field(&read("status"), "RssShmem:").unwrap_or(0) << 10).max(mapped)
}

fn proportional_anonymous_bytes(pid: u32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    memory_limits::field(&rollup, "Pss_Anon:").map(|kib| kib << 10)
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::super::inbox;
    use super::*;

    #[tokio::test]
    async fn an_idle_node_is_sampled_once_at_its_start_and_after_its_last_work_and_then_not_at_all() {
        let (inbox, mut inputs) = inbox::channel();
        let (mut sampler, mut now) = (MemorySampler::new(None, 1, inbox), Time::default());
        for (is_busy, is_sampled) in [(false, true), (false, false), (true, true), (false, true), (false, false)] {
            assert_eq!(sampler.turn(now, is_busy, 0, iter::empty()), None);
            assert_eq!(sampler.not_before.is_none(), is_sampled);
            if is_sampled {
                let Some(Input::MemorySampled { pause, .. }) = inputs.recv().await else { panic!("no sample came") };
                sampler.on_sampled(now, pause);
                now = now + pause;
            }
        }
    }

    #[test]
    fn samples_come_faster_near_the_limit() {
        let pause =
            |allowance| pause_after(&MemorySample { available: 1 << 40, allowance, ..MemorySample::default() }, 2);
        assert_eq!((pause(Some(2_000_000_000)), pause(Some(1))), (Duration::from_millis(500), SHORTEST_SAMPLING_PAUSE));
    }
}
