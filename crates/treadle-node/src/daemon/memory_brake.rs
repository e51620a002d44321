//! Pauses the workers that are growing when memory is nearly gone, so that the node always has time to act before the kernel.
//!
//! The kernel need not spare the node: Kubernetes has it kill all of a container's processes together. A few workers can
//! use up the last margin in milliseconds, which is less than a sample, the core's decision and a kill take. So a thread of
//! its own watches only what is left, and stops them with a signal. They go on when memory has been freed.
//!
//! The brake leaves the choice of a victim to the core. It kills a worker itself only where the kernel was about to: if pauses
//! have not helped and a third of the margin is left, or if three quarters are left and the worker is in a system call that goes on
//! taking memory, which only a fatal signal interrupts.
//!
//! Well before that, the same thread gives back the pages that the node keeps for reuse, whichever program is growing.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{iter, mem};

use rustix::process::{Pid, Signal, kill_process};
use treadle_core::protocol::ids::OwnerId;
use treadle_core::protocol::timing::SUSPECT_AFTER;
use treadle_core::{Map, Set};

use super::memory_sampler::process_trees;
use super::page_warmer;
use crate::timing::{
    BRAKE_TURN, BRAKE_WATCHES_FOR, LONGEST_BRAKE_SLEEP, LONGEST_BRAKING, SHORTEST_BRAKE_SLEEP,
    SHORTEST_BRAKE_SLEEP_WHILE_FALLING,
};
use treadle_net::memory_limits;

/// The next look is due before threads that fill huge pages on every core could reach the margin. Beyond a few cores they
/// are held back by the memory's bandwidth.
const GROWTH_PER_CORE: f64 = 8e9;
const MOST_GROWING_CORES: usize = 8;
const NICENESS: i32 = -10;
/// A process counts as growing if it has gained this much since the brake last looked at it.
const GROWTH_BYTES: u64 = 1 << 20;

pub struct MemoryBrake {
    workers: Arc<Mutex<Map<OwnerId, Worker>>>,
    cpus: u64,
    /// The thread runs only while the node is busy, which it learns from this flag.
    thread: Option<(JoinHandle<()>, Arc<AtomicBool>)>,
}

struct Worker {
    pid: Pid,
    paused_at: Option<Instant>,
    is_killed: bool,
}

fn lock(workers: &Mutex<Map<OwnerId, Worker>>) -> MutexGuard<'_, Map<OwnerId, Worker>> {
    workers.lock().expect("a panic ends the daemon")
}

impl MemoryBrake {
    pub fn new(cpus: u64) -> Self {
        Self { workers: Arc::default(), cpus, thread: None }
    }

    pub fn add(&self, worker: OwnerId, pid: Pid) {
        lock(&self.workers).insert(worker, Worker { pid, paused_at: None, is_killed: false });
    }

    /// Forgets a worker that has ended, and returns whether the brake killed it.
    pub fn remove(&self, worker: OwnerId) -> bool {
        lock(&self.workers).remove(&worker).is_some_and(|it| it.is_killed)
    }

    /// Returns whether the brake is the reason why a signal has stopped this worker.
    pub fn has_paused(&self, worker: OwnerId) -> bool {
        lock(&self.workers).get(&worker).and_then(|it| it.paused_at).is_some_and(|at| at.elapsed() < SUSPECT_AFTER)
    }

    /// Call this on each turn in which the node has busy workers, or keeps many pages. It makes no system call unless the node was idle.
    pub fn keep_watching(&mut self) {
        match &self.thread {
            Some((thread, was_busy)) if !thread.is_finished() => was_busy.store(true, Ordering::Relaxed),
            _ => {
                let (watcher, was_busy) =
                    (Watcher::new(self.workers.clone(), self.cpus), Arc::new(AtomicBool::new(true)));
                let (builder, flag) = (thread::Builder::new().name("treadle-brake".to_owned()), was_busy.clone());
                // If the user has no threads left, this is tried again on the next turn.
                let started = builder.stack_size(treadle_net::BURST_STACK_BYTES).spawn(move || watcher.run(&flag));
                self.thread = started.ok().map(|thread| (thread, was_busy));
            }
        }
    }
}

struct Watcher {
    workers: Arc<Mutex<Map<OwnerId, Worker>>>,
    cpus: u64,
    /// Growing processes are paused when less than this is left. It is the margin, unless memory is within that already.
    mark: u64,
    last_available: u64,
    bytes_per_second: f64,
    /// Each process's size when it was last looked at. It is `None` while plenty of memory is left.
    sizes: Option<Map<u32, u64>>,
    /// The private part of each process's size, when memory began to be short or when the process was last paused.
    private_sizes: Map<u32, u64>,
    paused: Vec<Paused>,
    /// The processes that have been given a turn during this shortage.
    resumed: Set<u32>,
    next_turn_at: Instant,
}

struct Paused {
    worker: OwnerId,
    pid: u32,
    bytes: u64,
    /// A process also grows as it maps stored objects, which takes no memory. So one with no private growth may be innocent.
    has_grown_privately: bool,
    since: Instant,
}

impl Watcher {
    fn new(workers: Arc<Mutex<Map<OwnerId, Worker>>>, cpus: u64) -> Self {
        let bytes_per_second = GROWTH_PER_CORE * treadle_net::cores().min(MOST_GROWING_CORES) as f64;
        let ((sizes, private_sizes, paused, resumed), next_turn_at) = (Default::default(), Instant::now());
        Self {
            workers,
            cpus,
            mark: u64::MAX,
            last_available: 0,
            bytes_per_second,
            sizes,
            private_sizes,
            paused,
            resumed,
            next_turn_at,
        }
    }

    fn run(mut self, was_busy: &AtomicBool) {
        preempt_on_waking();
        while was_busy.swap(false, Ordering::Relaxed) {
            let until = Instant::now() + BRAKE_WATCHES_FOR;
            while Instant::now() < until || !self.paused.is_empty() {
                let (limit, available) = memory_limits::tightest_and_least_available();
                let margin = margin(limit, self.cpus);
                let pause = self.look(margin, available);
                if !page_warmer::give_way(limit, available, 2 * margin) {
                    thread::sleep(pause);
                }
            }
        }
    }

    /// Acts on one reading, and returns how long to sleep before the next.
    fn look(&mut self, margin: u64, available: u64) -> Duration {
        let next_mark = available.saturating_sub(margin / 8).max(available / 2);
        self.mark = self.mark.max(next_mark).min(margin);
        if available < self.mark {
            self.mark = next_mark;
            if available < margin / 4 * 3 {
                let has_grown =
                    |it: &&Paused| size_and_state(it.pid).is_some_and(|(now, _)| now > it.bytes + margin / 16);
                self.paused.iter().filter(has_grown).for_each(|it| self.kill(it));
            }
            self.pause_growing_processes();
        } else if next_mark >= margin {
            self.resume(|_| true);
            self.resumed.clear();
        }
        if !self.paused.is_empty() && Instant::now() >= self.next_turn_at {
            self.give_turn(available < margin / 3);
        }
        if available >= 6 * margin {
            self.sizes = None;
        } else if self.sizes.is_none() && available < 4 * margin {
            // There may be no time to look for descendants, so they will count as growing.
            let pids = Vec::from_iter(lock(&self.workers).values().map(|worker| worker.pid.as_raw_pid() as u32));
            self.private_sizes = pids.iter().map(|&pid| (pid, private_size(pid))).collect();
            self.sizes = Some(pids.into_iter().filter_map(|pid| Some((pid, size_if_running(pid)?))).collect());
        }
        let is_falling = available + GROWTH_BYTES <= mem::replace(&mut self.last_available, available);
        let shortest = if is_falling { SHORTEST_BRAKE_SLEEP_WHILE_FALLING } else { SHORTEST_BRAKE_SLEEP };
        let time_left = available.saturating_sub(self.mark) as f64 / self.bytes_per_second;
        Duration::from_secs_f64(time_left).clamp(shortest, LONGEST_BRAKE_SLEEP)
    }

    /// The workers come first, because finding their descendants takes longer. A process may be listed twice.
    fn processes(&self) -> impl Iterator<Item = (OwnerId, u32)> + use<> {
        let workers = Vec::from_iter(lock(&self.workers).iter().map(|(&id, worker)| (id, worker.pid)));
        let first = Vec::from_iter(workers.iter().map(|&(id, pid)| (id, pid.as_raw_pid() as u32)));
        let trees = iter::once_with(move || process_trees(&workers)).flatten();
        first.into_iter().chain(trees.flat_map(|(id, tree)| tree.into_iter().map(move |pid| (id, pid))))
    }

    fn pause_growing_processes(&mut self) {
        let (now, mut seen) = (Instant::now(), Set::from_iter(self.paused.iter().map(|it| it.pid)));
        if self.paused.is_empty() {
            self.next_turn_at = now + BRAKE_TURN;
        }
        for (worker, pid) in self.processes().filter(|&(_, pid)| seen.insert(pid)) {
            let Some(bytes) = size_if_running(pid) else { continue };
            let before = self.sizes.get_or_insert_default().entry(pid).or_default();
            if bytes >= *before + GROWTH_BYTES {
                *before = bytes;
                lock(&self.workers).entry(worker).and_modify(|it| it.paused_at = Some(now));
                signal(pid, Signal::STOP);
                // What it gained before the signal is no sign that it ignores the pause.
                let (bytes, private) = (size_and_state(pid).map_or(bytes, |(bytes, _)| bytes), private_size(pid));
                let has_grown_privately =
                    private >= self.private_sizes.insert(pid, private).unwrap_or(0) + GROWTH_BYTES / 2;
                self.paused.push(Paused { worker, pid, bytes, has_grown_privately, since: now });
            }
            *before = bytes.min(*before);
        }
    }

    /// The largest process that has grown privately goes first, because it is most likely the core's victim. It is killed only if
    /// it has grown again since an earlier turn, because until then some other program may be what takes the memory.
    fn give_turn(&mut self, is_memory_gone: bool) {
        self.next_turn_at = Instant::now() + BRAKE_TURN;
        let living = Set::from_iter(lock(&self.workers).keys().copied());
        self.resume(|it| !living.contains(&it.worker));
        let Some(largest @ &Paused { pid, .. }) =
            self.paused.iter().max_by_key(|it| (it.has_grown_privately, it.bytes))
        else {
            return;
        };
        if !self.resumed.insert(pid) && is_memory_gone {
            self.kill(largest);
        }
        self.resume(|it| it.pid == pid || (!is_memory_gone && it.since.elapsed() >= LONGEST_BRAKING));
    }

    fn kill(&self, process: &Paused) {
        if let Some(worker) = lock(&self.workers).get_mut(&process.worker) {
            worker.is_killed = true;
            signal(worker.pid.as_raw_pid() as u32, Signal::KILL);
            signal(process.pid, Signal::KILL);
        }
    }

    fn resume(&mut self, is_due: impl Fn(&Paused) -> bool) {
        self.paused.extract_if(.., |it| is_due(it)).for_each(|it| signal(it.pid, Signal::CONT));
    }
}

/// Returns how much must be left for the workers to run freely. It is no more than the margin of workers that fill the
/// machine, so the core finds them over their limit when the brake has paused them.
fn margin(limit: u64, cpus: u64) -> u64 {
    (limit / 4).min(64 << 20).max((limit / 16).min(cpus * (16 << 20)))
}

/// A process that someone else has stopped must not be resumed by the brake, so it has no size here.
fn size_if_running(pid: u32) -> Option<u64> {
    size_and_state(pid).filter(|(_, state)| !matches!(state, 'T' | 't')).map(|(bytes, _)| bytes)
}

fn size_and_state(pid: u32) -> Option<(u64, char)> {
    let stat = procfs::process::Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
    Some((stat.rss * procfs::page_size(), stat.state))
}

fn private_size(pid: u32) -> u64 {
    let pages = procfs::process::Process::new(pid as i32).and_then(|process| process.statm());
    pages.map_or(0, |it| it.resident.saturating_sub(it.shared) * procfs::page_size())
}

fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _may_have_exited = kill_process(pid, signal);
    }
}

/// Asks for the shortest time slice, with which a thread that wakes runs before the threads that are using the CPUs. It
/// needs no privilege, and has no effect before Linux 6.12.
fn preempt_on_waking() {
    // Giving pages back takes longer than a slice. This helps with that, where the node has the privilege.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
    // SAFETY: the attributes are plain data of the size that is given.
    unsafe {
        let (mut attributes, size) = (mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            attributes.sched_runtime = 100_000;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Child, Command};

    use treadle_core::protocol::ids::NodeId;

    use super::*;

    const MARGIN: u64 = 64 << 20;

    fn worker() -> OwnerId {
        OwnerId::worker(NodeId::from_bits(1), 1)
    }

    fn wait_until(is_done: impl Fn() -> bool) {
        while !is_done() {
            thread::sleep(SHORTEST_BRAKE_SLEEP);
        }
    }

    /// The worker counts as growing for as long as the watcher has not seen it.
    fn watching_a_worker() -> (Watcher, Child) {
        let child = Command::new("bash").args(["-c", "read"]).stdin(std::process::Stdio::piped()).spawn().unwrap();
        wait_until(|| size_if_running(child.id()) > Some(2 * GROWTH_BYTES));
        let entry = Worker { pid: Pid::from_child(&child), paused_at: None, is_killed: false };
        (Watcher::new(Arc::new(Mutex::new(Map::from_iter([(worker(), entry)]))), 2), child)
    }

    #[test]
    fn a_growing_worker_is_paused_until_memory_is_free_and_one_that_does_not_grow_is_left_alone() {
        let (mut watcher, mut child) = watching_a_worker();
        watcher.look(MARGIN, MARGIN - 1);
        wait_until(|| size_if_running(child.id()).is_none());
        watcher.look(MARGIN, 2 * MARGIN);
        wait_until(|| size_if_running(child.id()).is_some());
        watcher.sizes = Some(Map::from_iter([(child.id(), u64::MAX / 2)]));
        watcher.look(MARGIN, 1);
        assert!(watcher.paused.is_empty());
        assert_eq!(child.wait().unwrap().signal(), None);
    }

    #[test]
    fn a_process_that_has_only_mapped_more_is_not_killed_in_the_place_of_a_smaller_one_that_takes_memory() {
        let ((mut watcher, mut reader), (_, mut hog)) = (watching_a_worker(), watching_a_worker());
        for (number, child, bytes) in [(1, &reader, 2 * MARGIN), (2, &hog, MARGIN)] {
            let (worker, pid) = (OwnerId::worker(NodeId::from_bits(1), number), child.id());
            lock(&watcher.workers)
                .insert(worker, Worker { pid: Pid::from_child(child), paused_at: None, is_killed: false });
            watcher.paused.push(Paused { worker, pid, bytes, has_grown_privately: number == 2, since: Instant::now() });
            watcher.resumed.insert(pid);
        }
        watcher.give_turn(true);
        assert_eq!([&mut reader, &mut hog].map(|it| it.wait().unwrap().signal()), [None, Some(libc::SIGKILL)]);
    }

    #[test]
    fn a_worker_is_killed_only_if_it_grows_again_after_a_pause_and_memory_is_all_but_gone() {
        let cases = [(MARGIN / 2, 2, None), (MARGIN / 4, 1, None), (MARGIN / 4, 2, Some(libc::SIGKILL))];
        for (available, pauses, killed_by) in cases {
            let (mut watcher, mut child) = watching_a_worker();
            for _ in 0..pauses {
                wait_until(|| size_if_running(child.id()).is_some());
                (watcher.mark, watcher.sizes) = (MARGIN, None);
                watcher.look(MARGIN, available);
                watcher.next_turn_at = Instant::now();
                watcher.look(MARGIN, available);
            }
            assert_eq!(child.wait().unwrap().signal(), killed_by);
            assert_eq!(lock(&watcher.workers)[&worker()].is_killed, killed_by.is_some());
        }
    }
}
