//! Tells the node what this worker's finished tasks have left running, ahead of their results.
//!
//! `treadle._worker.left_work` makes the lists. A task may take microseconds, so this asks only if they may have changed.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, process};

use pyo3::prelude::*;
use treadle_core::protocol::message::LeftRunning;

use super::effects::holdings::{faults_of_reaped_children, has_children};
use crate::hooks;
use crate::session::Session;
use crate::sync::lock;

/// A briefer task would feel the system calls. They are left out then, unless a submitted job's outcome depends on them.
const LEAST_RUN_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
struct Look {
    left: LeftRunning,
    /// A process can become an orphan only if a child has ended.
    faults_of_children: i64,
    /// The id that the kernel gave out last, if this worker has children.
    last_pid: Option<u32>,
}

/// This is locked only with the GIL.
static LAST: Mutex<Option<Look>> = Mutex::new(None);
static IS_DUE: AtomicBool = AtomicBool::new(false);
static IS_SUBMITTED: AtomicBool = AtomicBool::new(false);

#[pyfunction]
pub fn note_submitted_job() {
    IS_SUBMITTED.store(true, Ordering::Relaxed);
}

fn last_pid() -> Option<u32> {
    fs::read_to_string("/proc/sys/kernel/ns_last_pid").ok()?.trim().parse().ok()
}

/// `has_finished` is false for a task that was cut short, whose leftovers are no loss. `has_threads` is false for an actor,
/// whose threads are meant to end with it.
pub fn on_task_ended(
    py: Python<'_>,
    session: &Session,
    took: Duration,
    has_finished: bool,
    has_threads: bool,
) -> PyResult<()> {
    let last = lock(&LAST).clone().unwrap_or_default();
    let may_have_changed = IS_SUBMITTED.load(Ordering::Relaxed)
        || took >= LEAST_RUN_TIME
        || has_threads
        || !last.left.processes.is_empty()
        || !last.left.threads.is_empty();
    if !IS_DUE.fetch_or(may_have_changed, Ordering::Relaxed) && !may_have_changed {
        return Ok(());
    }
    let (has_children, faults_of_children) = (has_children(), faults_of_reaped_children());
    let last_pid = has_children.then(last_pid).flatten();
    let may_have_new_child = has_children && (last_pid.is_none() || last_pid != last.last_pid);
    let must_list_processes = may_have_new_child || faults_of_children != last.faults_of_children;
    // Another call of an actor may be waiting for a process that it has started. The last call to end looks for all of them.
    let must_wait = || PyResult::Ok(has_finished && session.state()?.running.len() > 1);
    if must_wait()? {
        return Ok(());
    }
    if !must_list_processes && !has_threads && last.left.threads.is_empty() {
        IS_DUE.store(false, Ordering::Relaxed);
        return Ok(());
    }
    let list = |hook, new_ones_count: bool| hooks::call(py, hook, (new_ones_count,))?.extract::<Vec<(u32, String)>>();
    let processes =
        if must_list_processes { list("left_processes", has_finished)? } else { last.left.processes.clone() };
    let threads = list("left_threads", has_finished && has_threads)?;
    if must_wait()? {
        return Ok(());
    }
    let has_changed = processes != last.left.processes || threads != last.left.threads;
    let left = LeftRunning { worker: process::id(), processes, threads };
    if has_changed {
        session.with(|owner| owner.announce_left_running(left.clone()))?;
    }
    IS_DUE.store(false, Ordering::Relaxed);
    *lock(&LAST) = Some(Look { left, faults_of_children, last_pid });
    Ok(())
}

/// The worker has waited for its threads, and may exit before the node has seen them end.
#[pyfunction]
pub fn note_joined_threads(py: Python<'_>) -> PyResult<()> {
    let Some(Look { mut left, .. }) = lock(&LAST).clone().filter(|it| !it.left.threads.is_empty()) else {
        return Ok(());
    };
    left.threads = hooks::call(py, "left_threads", (false,))?.extract()?;
    let session = crate::session::connect::current(py)?;
    session.with(|owner| owner.announce_left_running(left))?;
    session.flush();
    Ok(())
}
