//! The daemon's tokio runtimes. Encrypting and copying data between nodes is nearly all of the daemon's work and is not
//! urgent, so the bulk lane has threads of its own. The core loop and small messages then never wait behind bulk data,
//! either in the daemon or in the kernel.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::spawn_blocking;
use treadle_core::protocol::frame::Lane;

const MOST_THREADS: u64 = 8;
const CPUS_A_THREAD: u64 = 4;
/// The number of tasks that may run between two polls of the sockets. It is low because some tasks copy half a megabyte
/// in one turn.
const TASKS_BETWEEN_POLLS: u32 = 15;
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Threads {
    main: Handle,
    bulk: Handle,
}

impl Threads {
    /// Starts both runtimes, and returns the main one. A hand-off between threads costs more than a small node's whole
    /// turn, so only large nodes get several threads.
    pub fn start(cpus: u64) -> io::Result<(Runtime, Self)> {
        let cores = treadle_net::cores() as u64;
        let count = cpus.min(cores).div_ceil(CPUS_A_THREAD).clamp(1, MOST_THREADS) as usize;
        if count > 1 {
            treadle_net::memory::expect_many_threads();
        }
        let mut builder = if count > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        builder.worker_threads(count).event_interval(TASKS_BETWEEN_POLLS);
        builder.thread_keep_alive(IDLE_THREAD_LIFE).thread_stack_size(treadle_net::BURST_STACK_BYTES);
        let runtime = builder.thread_name("treadle").enable_all().build()?;
        let mut builder = Builder::new_multi_thread();
        builder.on_thread_start(never_preempt).worker_threads(count).thread_name("treadle-bulk");
        let bulk = Box::leak(Box::new(builder.enable_all().build()?));
        let threads = Self { main: runtime.handle().clone(), bulk: bulk.handle().clone() };
        threads.keep_a_blocking_thread();
        Ok((runtime, threads))
    }

    /// A task can use up the threads that this user may have. Tokio panics if it then has blocking work and no thread at
    /// all, and otherwise queues the work. So one thread is kept busy with empty jobs, between which it does what is
    /// queued. Each of those jobs outlasts an idle thread, so that the other threads still expire.
    fn keep_a_blocking_thread(&self) {
        self.main.spawn(async {
            loop {
                let (_until_the_runtime_ends, closed) = mpsc::channel::<()>();
                let _ = spawn_blocking(move || closed.recv_timeout(IDLE_THREAD_LIFE * 5 / 4)).await;
            }
        });
    }

    pub fn of(&self, lane: Lane) -> Handle {
        if lane == Lane::Bulk { self.bulk.clone() } else { self.main.clone() }
    }
}

/// Gives the calling thread the batch scheduling policy. The thread keeps its share of the processor, but does not
/// preempt others when it wakes, so it finds more work to do each time that it runs.
fn never_preempt() {
    // SAFETY: the parameters are plain data, which the kernel only reads. A refusal leaves the default policy in place.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}
