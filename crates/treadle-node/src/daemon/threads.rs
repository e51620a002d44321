//! The daemon's tokio runtimes. Encrypting and copying data between nodes is nearly all of the daemon's work and is not
//! urgent, so the bulk lane has threads of its own. The core loop and small messages then never wait behind bulk data,
//! either in the daemon or in the kernel.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{JoinHandle, spawn_blocking};
use treadle_core::protocol::frame::Lane;

use crate::timing::IDLE_THREAD_LIFE;

const CPUS_A_THREAD: u64 = 4;
/// Moving a byte to another node costs about as much as a task that does next to nothing with it.
const CPUS_A_BULK_THREAD: u64 = 2;
/// A channel's window holds two parcels for each of these.
const MOST_CONNECTIONS: u64 = 16;
/// The number of tasks that may run between two polls of the sockets. It is low because some tasks copy half a megabyte
/// in one turn.
const TASKS_BETWEEN_POLLS: u32 = 15;

#[derive(Debug)]
pub struct Threads {
    main: Handle,
    bulk: Handle,
}

#[derive(Debug)]
pub struct MainRuntime {
    runtime: Runtime,
    keeper_of_a_thread: JoinHandle<()>,
}

impl MainRuntime {
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// Waits up to `patience` for the blocking jobs that have begun.
    pub fn stop(self, patience: Duration) {
        // A runtime of one thread drops its tasks only after that wait, so the keeper's empty job would use all of it.
        self.keeper_of_a_thread.abort();
        let _ = self.runtime.block_on(self.keeper_of_a_thread);
        self.runtime.shutdown_timeout(patience);
    }
}

impl Threads {
    /// Starts both runtimes, and returns the main one. A hand-off between threads costs more than a small node's whole
    /// turn, so only large nodes get several threads.
    pub fn start(cpus: u64) -> io::Result<(MainRuntime, Self)> {
        let cpus = cpus.clamp(1, treadle_net::cores() as u64);
        let count = cpus.div_ceil(CPUS_A_THREAD) as usize;
        if count > 1 {
            treadle_net::memory::expect_many_threads();
        }
        let mut builder = if count > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        builder.worker_threads(count).event_interval(TASKS_BETWEEN_POLLS);
        builder.thread_keep_alive(IDLE_THREAD_LIFE).thread_stack_size(treadle_net::BURST_STACK_BYTES);
        let runtime = builder.thread_name("treadle").enable_all().build()?;
        let mut builder = Builder::new_multi_thread();
        builder.on_thread_start(never_preempt).worker_threads(bulk_threads(cpus) as usize).thread_name("treadle-bulk");
        let bulk = Box::leak(Box::new(builder.enable_all().build()?));
        let threads = Self { main: runtime.handle().clone(), bulk: bulk.handle().clone() };
        Ok((MainRuntime { runtime, keeper_of_a_thread: threads.keep_a_blocking_thread() }, threads))
    }

    /// A task can use up the threads that this user may have. Tokio panics if it then has blocking work and no thread at
    /// all, and otherwise queues the work. So one thread is kept busy with empty jobs, between which it does what is
    /// queued. Each of those jobs outlasts an idle thread, so that the other threads still expire.
    fn keep_a_blocking_thread(&self) -> JoinHandle<()> {
        self.main.spawn(async {
            loop {
                let (_until_the_runtime_ends, closed) = mpsc::channel::<()>();
                let _ = spawn_blocking(move || closed.recv_timeout(IDLE_THREAD_LIFE * 5 / 4)).await;
            }
        })
    }

    /// How many connections may carry this node's bulk data to a node with this many CPUs.
    pub fn most_connections_to(&self, cpus: u64) -> usize {
        self.bulk.metrics().num_workers().min(bulk_threads(cpus).min(MOST_CONNECTIONS) as usize)
    }

    pub fn of(&self, lane: Lane) -> Handle {
        if lane == Lane::Bulk { self.bulk.clone() } else { self.main.clone() }
    }
}

fn bulk_threads(cpus: u64) -> u64 {
    (cpus / CPUS_A_BULK_THREAD).max(1)
}

/// Gives the calling thread the batch scheduling policy. The thread keeps its share of the processor, but does not
/// preempt others when it wakes, so it finds more work to do each time that it runs.
fn never_preempt() {
    // SAFETY: the parameters are plain data, which the kernel only reads. A refusal leaves the default policy in place.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_node_that_stops_does_not_wait_for_the_job_that_keeps_its_thread() {
        let (main, threads) = Threads::start(1).unwrap();
        let (keeper, (events, seen)) = (main.keeper_of_a_thread.abort_handle(), mpsc::channel());
        threads.main.spawn_blocking(move || {
            let _ = events.send("started");
            while !keeper.is_finished() {
                std::thread::sleep(Duration::from_millis(1));
            }
            let _ = events.send("the keeper has ended");
        });
        assert_eq!(seen.recv(), Ok("started"));
        main.stop(Duration::from_secs(60));
        assert_eq!(seen.try_recv(), Ok("the keeper has ended"));
    }
}
