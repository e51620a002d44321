//! Tells another thread whether the running function is computing or is idle.
//!
//! A function may wait for another thread in ways that Treadle cannot see, such as a lock, an event loop or a loop of
//! sleeps. It may equally compute while that thread waits. So a waiting thread samples the main thread, on which functions
//! run, and releases the function's slot only while the main thread is idle, and none of the function's other threads
//! and processes is computing.
//!
//! One timed sleep waits for nothing but the time, so it does not count as idle. A function that goes on to another sleep
//! may be polling, and would never end without its slot being released.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use treadle_core::protocol::time::Time;

use crate::clock;
use crate::sync::lock;
use crate::threads::{is_runnable, stat};
use crate::timing::{LEAST_THREAD_SAMPLE_INTERVAL, MOST_THREAD_SAMPLE_INTERVAL, POLLING_WORK_BELOW};

/// One sample may catch a computing thread while it waits for the GIL.
const IDLE_AFTER_SAMPLES: u8 = 2;
/// How the names of the extension's own threads begin in a `stat` file.
const OUR_NAMES: &[u8] = b"(treadle-";
/// A look at the other threads and processes is believed for this many times as long as it took.
const LOOK_LASTS_FOR_TIMES: u32 = 20;
/// A computing thread blocks now and then too, as for the GIL, so an average over fewer times than this shows nothing.
const LEAST_POLLS: u32 = 8;

/// The threads that are waiting on the function's behalf. They wake only to take samples, which is not computing.
static WAITERS: Mutex<BTreeSet<i32>> = Mutex::new(BTreeSet::new());
/// The run of a function in which the main thread was first seen in a timed sleep, and how often it had blocked by then.
static FIRST_SLEEP: Mutex<Option<(u64, u64)>> = Mutex::new(None);
static LATEST_LOOK: Mutex<Option<Look>> = Mutex::new(None);

thread_local! {
    static LATEST: Cell<Option<Sample>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The run of a function that the sample is of.
    function: u64,
    taken_at: Time,
    cpu_time: Duration,
    /// How many samples in a row have found the main thread idle.
    idle_samples: u8,
    interval: Duration,
}

/// A sample of the function's other threads and processes. All the waiting threads share it, because it takes longer the
/// more threads there are.
#[derive(Debug, Default)]
struct Look {
    function: u64,
    taken_at: Time,
    believed_until: Time,
    threads: BTreeMap<i32, Usage>,
    /// Each thread as the first look at it found it.
    at_first: BTreeMap<i32, Usage>,
    idle_looks: u8,
}

#[derive(Clone, Copy, Debug)]
struct Usage {
    is_runnable: bool,
    cpu_time: Duration,
    times_blocked: u64,
}

impl Usage {
    fn has_polled_since(self, earlier: Self) -> bool {
        let times_blocked = u32::try_from(self.times_blocked.saturating_sub(earlier.times_blocked)).unwrap_or(u32::MAX);
        times_blocked >= LEAST_POLLS
            && self.cpu_time.saturating_sub(earlier.cpu_time) < POLLING_WORK_BELOW * times_blocked
    }
}

/// Lists the thread that made it as a waiter, until it is dropped.
#[derive(Debug)]
pub(super) struct Waiter(i32);

impl Waiter {
    pub fn this_thread() -> Self {
        let thread = rustix::thread::gettid().as_raw_nonzero().get();
        lock(&WAITERS).insert(thread);
        Self(thread)
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        lock(&WAITERS).remove(&self.0);
    }
}

/// Returns whether this thread's latest samples have found the function idle.
pub(super) fn is_idle(function: u64) -> bool {
    let now = clock::now();
    let is_usable =
        |sample: &Sample| sample.function == function && now - sample.taken_at < 16 * MOST_THREAD_SAMPLE_INTERVAL;
    let first = || Sample {
        function,
        taken_at: now,
        cpu_time: cpu_time(),
        idle_samples: 0,
        interval: LEAST_THREAD_SAMPLE_INTERVAL,
    };
    let latest = LATEST.get().filter(is_usable).unwrap_or_else(first);
    LATEST.set(Some(latest));
    latest.idle_samples == IDLE_AFTER_SAMPLES
}

pub(super) fn next_sample_at() -> Time {
    LATEST.get().map_or(clock::NEVER, |latest| latest.taken_at + latest.interval)
}

/// Call this without the GIL, since the main thread would otherwise be waiting for it.
pub(super) fn sample_if_due() {
    let now = clock::now();
    let Some(latest) = LATEST.get().filter(|_| now >= next_sample_at()) else { return };
    let cpu_time = cpu_time();
    // On a crowded machine a computing thread gets little CPU time, but it stays runnable.
    let is_idle = 3 * cpu_time.saturating_sub(latest.cpu_time) < now - latest.taken_at
        && !is_runnable(&stat("/proc/self"))
        && !is_in_first_sleep(latest.function)
        && !do_others_compute(latest.function);
    let idle_samples = if is_idle { IDLE_AFTER_SAMPLES.min(latest.idle_samples + 1) } else { 0 };
    let interval = if idle_samples == latest.idle_samples { 2 * latest.interval } else { LEAST_THREAD_SAMPLE_INTERVAL };
    LATEST.set(Some(Sample {
        taken_at: now,
        cpu_time,
        idle_samples,
        interval: interval.min(MOST_THREAD_SAMPLE_INTERVAL),
        ..latest
    }));
}

fn cpu_time() -> Duration {
    // This is how Linux numbers a thread's CPU clock. The main thread has the id of its process.
    let clock = (!rustix::process::getpid().as_raw_nonzero().get() << 3) | 6;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a `timespec`, which stays zero if the call fails.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn is_in_first_sleep(function: u64) -> bool {
    let read = |name| fs::read_to_string(format!("/proc/self/{name}")).unwrap_or_default();
    let is_asleep = || read("syscall").split(' ').next() == Some(&libc::SYS_clock_nanosleep.to_string());
    let Some(times_blocked) = is_asleep().then(|| times_blocked(&read("status"))).flatten() else { return false };
    let mut first = lock(&FIRST_SLEEP);
    first.take_if(|(earlier, _)| *earlier != function);
    *first.get_or_insert((function, times_blocked)) == (function, times_blocked)
}

fn times_blocked(status: &str) -> Option<u64> {
    status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")?.trim().parse().ok())
}

fn do_others_compute(function: u64) -> bool {
    let mut latest = lock(&LATEST_LOOK);
    latest.take_if(|look| look.function != function);
    let (look, now) = (latest.get_or_insert_with(|| Look { function, ..Look::default() }), clock::now());
    if now >= look.believed_until {
        let threads = other_threads();
        let at_first: BTreeMap<_, _> =
            threads.iter().map(|(&id, it)| (id, *look.at_first.get(&id).unwrap_or(it))).collect();
        let since_then = |(id, it): (&i32, &Usage)| Some(it.cpu_time.saturating_sub(look.threads.get(id)?.cpu_time));
        let used: Duration = threads.iter().filter_map(since_then).sum();
        let wants_a_core = |(id, it): (&i32, &Usage)| it.is_runnable && !it.has_polled_since(at_first[id]);
        let is_idle = !threads.iter().any(wants_a_core) && 3 * used < now - look.taken_at;
        let idle_looks = if is_idle { IDLE_AFTER_SAMPLES.min(look.idle_looks + 1) } else { 0 };
        let believed_until = now
            + ((clock::now() - now) * LOOK_LASTS_FOR_TIMES)
                .clamp(LEAST_THREAD_SAMPLE_INTERVAL, MOST_THREAD_SAMPLE_INTERVAL);
        *look = Look { function, taken_at: now, believed_until, threads, at_first, idle_looks };
    }
    look.idle_looks < IDLE_AFTER_SAMPLES
}

/// Looks at the threads of this process and of its descendants, except the waiters and Treadle's own.
fn other_threads() -> BTreeMap<i32, Usage> {
    let (mut processes, mut threads) = (vec!["self".to_owned()], BTreeMap::new());
    while let Some(process) = processes.pop() {
        for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
            let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            processes.extend(read("children").split_whitespace().map(str::to_owned));
            let id = thread.file_name().to_str().and_then(|id| id.parse().ok());
            let Some(id) = id.filter(|id| !lock(&WAITERS).contains(id)) else { continue };
            let stat = stat(thread.path());
            if !stat.windows(OUR_NAMES.len()).any(|name| name == OUR_NAMES) {
                let nanos = read("schedstat").split(' ').next().and_then(|nanos| nanos.parse().ok());
                let (cpu_time, times_blocked) =
                    (Duration::from_nanos(nanos.unwrap_or(0)), times_blocked(&read("status")).unwrap_or(0));
                threads.insert(id, Usage { is_runnable: is_runnable(&stat), cpu_time, times_blocked });
            }
        }
    }
    threads
}
