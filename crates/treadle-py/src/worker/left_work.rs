//! Tells the node what this worker's finished tasks have left running, ahead of their results.
//!
//! `left_processes` and `left_threads` in `treadle._worker` make the lists.
//! A task may take microseconds, so this asks only if they may have changed.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, process};

use pyo3::prelude::*;
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::message::LeftRunning;
use treadle_core::protocol::time::Time;

use super::children::{faults_of_reaped_children, has_children};
use crate::hooks;
use crate::session::Session;
use crate::sync::lock;

/// A briefer task would feel the system calls. They are left out then, unless a submitted job's outcome depends on them.
const LEAST_RUN_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
struct Look {
    number: u64,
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
static ACTOR_USES_EXECUTOR: AtomicBool = AtomicBool::new(false);

#[pyfunction]
pub fn note_work_of_call() {
    ACTOR_USES_EXECUTOR.store(true, Ordering::Relaxed);
}

#[pyfunction]
pub fn note_submitted_job() {
    IS_SUBMITTED.store(true, Ordering::Relaxed);
}

fn last_pid() -> Option<u32> {
    fs::read_to_string("/proc/sys/kernel/ns_last_pid").ok()?.trim().parse().ok()
}

pub struct EndedTask {
    pub task: RecordId,
    pub began: Time,
    pub took: Duration,
    /// This is false for a task that was cut short, whose leftovers are no loss.
    pub has_finished: bool,
    /// This is false for an actor, whose threads are meant to end with it.
    pub has_threads: bool,
}

pub fn on_task_ended(py: Python<'_>, session: &Session, ended: EndedTask) -> PyResult<()> {
    let EndedTask { task, began, took, has_finished, has_threads } = ended;
    let has_left_work =
        || lock(&LAST).as_ref().is_some_and(|it| !it.left.processes.is_empty() || !it.left.threads.is_empty());
    let may_have_changed =
        IS_SUBMITTED.load(Ordering::Relaxed) || took >= LEAST_RUN_TIME || has_threads || has_left_work();
    if !IS_DUE.fetch_or(may_have_changed, Ordering::Relaxed) && !may_have_changed {
        return Ok(());
    }
    revise(session, |look| {
        let (has_children, faults_of_children) = (has_children(), faults_of_reaped_children());
        let last_pid = has_children.then(last_pid).flatten();
        let may_have_new_child = has_children && (last_pid.is_none() || last_pid != look.last_pid);
        let may_have_orphans = faults_of_children != look.faults_of_children;
        // Another call of an actor may be waiting for a process that it has started. The last call to end looks for all of them.
        let is_beside_others = has_finished && session.state()?.running.len() > 1;
        let left = &mut look.left;
        if may_have_new_child || may_have_orphans {
            let listing = if is_beside_others {
                hooks::call(
                    py,
                    "left_processes_beside_others",
                    (task.to_string(), began.0 as f64 / 1e6, may_have_orphans),
                )
            } else {
                hooks::call(py, "left_processes", (has_finished,))
            };
            left.processes = listing?.extract()?;
        }
        if ACTOR_USES_EXECUTOR.load(Ordering::Relaxed) {
            left.threads = hooks::call(py, "left_by_call", (task.to_string(), has_finished))?.extract()?;
        } else if has_threads || !left.threads.is_empty() {
            left.threads = hooks::call(py, "left_threads", (has_finished && has_threads,))?.extract()?;
        }
        if !is_beside_others {
            (look.faults_of_children, look.last_pid) = (faults_of_children, last_pid);
            IS_DUE.store(false, Ordering::Relaxed);
        }
        Ok(())
    })
}

#[pyfunction]
pub fn announce_left_threads(py: Python<'_>) -> PyResult<()> {
    let Some(session) = crate::session::connect::existing() else { return Ok(()) };
    revise(&session, |look| {
        look.number += 1; // Another thread may be about to announce work that has just ended.
        look.left.threads = hooks::call(py, "left_threads", (None::<bool>,))?.extract()?;
        Ok(())
    })?;
    session.flush();
    Ok(())
}

/// `change` may give up the GIL. It is repeated if another thread has had news meanwhile, so that no older list replaces a newer.
fn revise(session: &Session, change: impl Fn(&mut Look) -> PyResult<()>) -> PyResult<()> {
    loop {
        let last = lock(&LAST).clone().unwrap_or_default();
        let mut look = last.clone();
        change(&mut look)?;
        look.number += u64::from(look.left != last.left);
        if lock(&LAST).as_ref().is_none_or(|it| it.number == last.number) {
            if look.left != last.left {
                session.with(|owner| {
                    owner.announce_left_running(LeftRunning { worker: process::id(), ..look.left.clone() })
                })?;
            }
            *lock(&LAST) = Some(look);
            return Ok(());
        }
    }
}
