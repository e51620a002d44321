//! Measures how much CPU time the machine will give this node.
//!
//! The test first counts the CPU time of the daemon and of every process that descends from it, so the node's own work
//! is never mistaken for a slow machine, and a node that is busy and healthy gives up nothing to the test. Only if that is
//! short of the target does it spin, to see whether more was to be had. A CPU quota, other tenants, time stolen by a
//! hypervisor, and stop signals all lower the result. A lower clock frequency does not.

use std::collections::HashMap;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tokio::task::spawn_blocking;
use treadle_core::node::Event;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::resources::UNIT;
use treadle_core::protocol::speed::Speed;
use treadle_core::protocol::timing::{SPEED_TEST_LASTS, SPEED_TEST_LOADS_FOR, SPEED_TEST_WATCHES_FOR};

use super::inbox::Inbox;

pub struct SpeedTest {
    /// The number of CPUs that the node's workers and its daemon could keep busy, if the machine has that many.
    cpus: u32,
    inbox: Inbox,
}

impl SpeedTest {
    pub fn new(member: &Member, inbox: Inbox) -> Self {
        Self { cpus: (member.resources.cpu / UNIT) as u32 + 1, inbox }
    }

    /// Starts a test, whose result arrives through the inbox. If the test cannot be made, it reports that the speed is
    /// enough.
    pub fn start(&self, enough: Speed) {
        let (cpus, inbox) = (self.cpus, self.inbox.clone());
        tokio::spawn(async move {
            let measured = spawn_blocking(move || measure(enough, cpus)).await.ok().flatten();
            let (speed, burned) = measured.unwrap_or((enough, SPEED_TEST_LASTS));
            inbox.send(Event::SpeedMeasured { speed, burned }).await;
        });
    }
}

/// Blocks for up to [`SPEED_TEST_LASTS`], and returns the speed and the CPU time that the test itself used.
fn measure(enough: Speed, cpus: u32) -> Option<(Speed, Duration)> {
    // Without the kernel's lists of children, the workers' CPU time would be missed, and a busy node would seem starved.
    fs::metadata("/proc/thread-self/children").ok()?;
    let cpus = cpus.min(treadle_net::cores() as u32);
    let before = thread_cpu_time();
    let mut speed = speed_during(cpus, || thread::sleep(SPEED_TEST_WATCHES_FOR));
    if speed < enough {
        let under_load = speed_during(cpus, || {
            let (started_at, before) = (Instant::now(), thread_cpu_time());
            while started_at.elapsed() < SPEED_TEST_LOADS_FOR
                && Speed::of(thread_cpu_time() - before, SPEED_TEST_LOADS_FOR) <= enough
            {}
        });
        speed = speed.max(under_load);
    }
    Some((speed, thread_cpu_time() - before))
}

/// Returns the larger of two speeds: this thread's, and that of the node's own work for each CPU. An overloaded machine
/// divides its time between threads, so the sum of the two would make a busy node seem several times as fast as an idle
/// one.
fn speed_during(cpus: u32, activity: impl FnOnce()) -> Speed {
    let (started_at, thread_before, before) = (Instant::now(), thread_cpu_time(), cpu_times_of_descendants());
    activity();
    let growth = |(pid, time): (u32, Duration)| time.saturating_sub(before.get(&pid).copied().unwrap_or_default());
    let all: Duration = cpu_times_of_descendants().into_iter().map(growth).sum();
    let own = thread_cpu_time() - thread_before;
    Speed::of(own.max(all.saturating_sub(own) / cpus), started_at.elapsed())
}

/// Returns the CPU time of this process and of each descendant, including the time of the children that each has
/// reaped.
fn cpu_times_of_descendants() -> HashMap<u32, Duration> {
    let (mut times, mut unvisited) = (HashMap::new(), vec![std::process::id()]);
    while let Some(pid) = unvisited.pop() {
        let Some(own) = process_cpu_time(pid) else { continue };
        if times.insert(pid, own + reaped_cpu_time(pid).unwrap_or_default()).is_none() {
            for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
                let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
                unvisited.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
            }
        }
    }
    times
}

fn reaped_cpu_time(pid: u32) -> Option<Duration> {
    let stat = procfs::process::Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
    Some(Duration::from_secs_f64((stat.cutime + stat.cstime).max(0) as f64 / procfs::ticks_per_second() as f64))
}

fn process_cpu_time(pid: u32) -> Option<Duration> {
    let mut clock = 0;
    // SAFETY: the call only writes the clock's id to a place that is valid for it.
    (unsafe { libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) } == 0).then(|| read_clock(clock))?
}

pub fn thread_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID).expect("every thread has a CPU clock")
}

/// Returns `None` if the clock's process has ended.
fn read_clock(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes the time to a place that is valid for it.
    let is_read = unsafe { libc::clock_gettime(clock, &mut time) } == 0;
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
