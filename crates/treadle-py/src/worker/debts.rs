//! Tells the driver what would be lost with this worker, ahead of its results.
//!
//! `treadle._worker.left_work` says what is at work. A task may take microseconds, so that is asked only if the worker has a thread
//! or a descendant. While it has, a thread of the extension's asks again between results.

use std::os::fd::RawFd;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{mem, thread};

use pyo3::prelude::*;
use treadle_core::protocol::message::Debts;
use treadle_core::protocol::timing::{
    DEBTS_HEARD_WITHIN, EXIT_HANDLERS_OWED_AFTER, LOOK_AT_DEBTS_EVERY, LOOK_FOR_DEBTS_EVERY, TICK,
};

use super::children::{faults_of_reaped_children, has_children};
use super::kept_files::{self, Open};
use crate::interpreter::Cached;
use crate::session::{self, Session};
use crate::sync::lock;
use crate::timing::LEAST_RUN_TIME_WITH_CHILDREN;
use crate::{descriptors, hooks, outputs, threads};

/// An actor spends at most one part in this many on listing descriptors that seem not to have changed.
const TIME_PER_LISTING: u32 = 50;

struct Notes {
    is_actor: bool,
    /// This grows with each look, so that one which has given up the GIL can tell whether it has been overtaken.
    looks: u64,
    /// A process can become an orphan only if this worker has a descendant, or has reaped one.
    faults_of_children: i64,
    has_descendants: bool,
    /// The program has threads or processes that could begin work with no task's help.
    may_change: bool,
    exit_handlers: usize,
    lowest_free_descriptor: RawFd,
    next_listing: Option<Instant>,
    is_listing_due: bool,
    is_watched: bool,
    /// Results wait until the driver has heard the latest debts, or until this time.
    heard_by: Option<Instant>,
}

/// This is locked only with the GIL, and no Python code runs meanwhile.
static NOTES: Mutex<Notes> = Mutex::new(Notes {
    is_actor: false,
    looks: 0,
    faults_of_children: 0,
    has_descendants: false,
    may_change: false,
    exit_handlers: 0,
    lowest_free_descriptor: 0,
    next_listing: None,
    is_listing_due: false,
    is_watched: false,
    heard_by: None,
});

fn notes(_: Python<'_>) -> MutexGuard<'static, Notes> {
    lock(&NOTES)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Moment {
    TaskFinished {
        has_returned: bool,
    },
    /// What such a task has left is no loss, since it fails, is run again or was given up.
    TaskCutShort,
    BetweenResults,
    /// The program has ended, and has finished its files.
    Exit,
}

pub struct EndedTask {
    pub took: Duration,
    pub has_finished: bool,
    pub has_returned: bool,
    pub is_actors: bool,
    /// This is false for an actor, some of whose threads are Treadle's.
    pub has_threads: bool,
    /// No brief task follows, so the result is about to leave.
    pub ends_a_run: bool,
}

/// Call this before the worker's first task.
pub fn note_start(py: Python<'_>) {
    let exit_handlers = count_exit_handlers(py);
    let mut notes = notes(py);
    (notes.exit_handlers, notes.lowest_free_descriptor) = (exit_handlers, descriptors::lowest_free());
    descriptors::note_start();
}

/// Returns once the task's result may leave.
pub fn on_task_ended(py: Python<'_>, session: &Session, task: EndedTask) -> PyResult<()> {
    // Even the briefest task can give work to an executor that has its threads.
    let is_plain = task.took < LEAST_RUN_TIME_WITH_CHILDREN
        && !task.has_threads
        && !notes(py).may_change
        && !kept_files::are_any();
    if is_plain && !task.ends_a_run && task.is_actors {
        return Ok(());
    }
    // Such a function can still have opened a file, and its result may leave while the next one runs.
    if is_plain && !task.is_actors {
        let open = if task.ends_a_run { Open::now(py) } else { Open::after_a_brief_task(py, task.took) };
        if !open.may_write() && (!has_more_to_end(py, &open) || session.with(|owner| owner.debts().is_some())?) {
            return if task.ends_a_run { await_driver(py, session) } else { Ok(()) };
        }
    }
    notes(py).is_actor = task.is_actors;
    let finished = Moment::TaskFinished { has_returned: task.has_returned };
    look(py, session, if task.has_finished { finished } else { Moment::TaskCutShort })?;
    await_driver(py, session)
}

/// Returns whether any work is left.
pub fn look_between_tasks(py: Python<'_>, session: &Session) -> PyResult<bool> {
    look(py, session, Moment::BetweenResults)?;
    Ok(session.with(|owner| owner.debts().is_some_and(|it| it.left_work.is_some()))?)
}

/// Only slow handlers become a debt. Libraries have brief ones in most workers, and a machine may be lost at any moment.
#[pyfunction]
pub fn run_exit_handlers(run: &Bound<'_, PyAny>) -> PyResult<()> {
    let session = session::connect::current(run.py())?;
    let (running, has_ended) = mpsc::channel::<()>();
    let declare = |are_running| {
        _ = session.with(|owner| owner.declare_exit_handlers(are_running));
        session.flush();
    };
    let result = thread::scope(|scope| {
        _ = thread::Builder::new().name("treadle-exit".to_owned()).spawn_scoped(scope, move || {
            threads::block_signals();
            if has_ended.recv_timeout(EXIT_HANDLERS_OWED_AFTER) == Err(RecvTimeoutError::Timeout) {
                declare(true);
            }
        });
        let result = run.call0();
        drop(running);
        result
    });
    declare(false);
    result.map(drop)
}

#[pyfunction]
pub fn report_lost_output(py: Python<'_>, what: String) -> PyResult<()> {
    let session = session::connect::current(py)?;
    session.with(|owner| owner.report_lost_output(what))?;
    session.flush();
    Ok(())
}

#[pyfunction]
pub fn declare_last_debts(py: Python<'_>) -> PyResult<()> {
    let session = session::connect::current(py)?;
    look(py, &session, Moment::Exit)?;
    await_driver(py, &session)?;
    session.with(|owner| owner.program_over())?;
    session.flush();
    Ok(())
}

fn look(py: Python<'_>, session: &Session, moment: Moment) -> PyResult<()> {
    let is_a_result = matches!(moment, Moment::TaskFinished { .. } | Moment::TaskCutShort);
    let (others, told) = {
        let state = session.state()?;
        (state.running.len().saturating_sub(is_a_result.into()), state.owner.debts().cloned())
    };
    let (is_known, before) = (told.is_some(), told.unwrap_or_default());
    let (has_children, faults, has_threads) = (has_children(), faults_of_reaped_children(), has_other_threads(py));
    let (number, is_actor, may_have_descendants) = {
        let mut notes = notes(py);
        notes.looks += 1;
        (notes.looks, notes.is_actor, has_children || notes.has_descendants || notes.faults_of_children != faults)
    };
    let (mut left_work, mut has_descendants, mut may_change) = (None, false, false);
    if has_threads || may_have_descendants {
        let excuses = moment == Moment::TaskCutShort && others == 0 && before.left_work.is_none();
        let may_wait = is_a_result && before.left_work.is_none();
        let found = hooks::call(py, "left_work", (may_have_descendants, others == 0, excuses, may_wait))?;
        (left_work, has_descendants, may_change) = found.extract::<(Option<String>, _, _)>()?;
    }
    let (output, has_more_to_end) = match moment {
        Moment::Exit => (None, false),
        _ if is_actor => (output(py, moment, &before), false),
        _ => {
            let open = Open::now(py);
            let has_more_to_end = !is_known && has_more_to_end(py, &open);
            (open.debt(py, moment == Moment::TaskFinished { has_returned: true }, !is_a_result)?, has_more_to_end)
        }
    };
    let mut notes = notes(py);
    let mut state = session.state()?;
    // An older look may add to a newer one, but not take from it. What runs beside a task may be that task's own.
    let now = state.owner.debts().cloned().unwrap_or_default();
    let is_overtaken = notes.looks != number && moment != Moment::Exit;
    let may_add = moment != Moment::BetweenResults || (others == 0 && state.running.is_empty() && !is_overtaken);
    let merge = |found: Option<String>, told: &Option<String>| match found {
        None if is_overtaken => told.clone(),
        Some(_) if !may_add => told.clone(),
        found => found,
    };
    let (left_work, output) = (merge(left_work, &now.left_work), merge(output, &now.output));
    if !is_overtaken {
        (notes.faults_of_children, notes.has_descendants, notes.may_change) = (faults, false, false);
    }
    notes.has_descendants |= has_descendants;
    notes.may_change = (notes.may_change || may_change) && moment != Moment::Exit;
    // A halted worker kills its own descendants, and that pays nothing.
    if state.is_halted {
        return Ok(());
    }
    if (left_work.is_some(), output.is_some()) != (now.left_work.is_some(), now.output.is_some()) {
        // A driver that has yet to answer is silent, and is not waited for again.
        let deadline = notes.heard_by.filter(|_| !state.owner.are_debts_heard());
        notes.heard_by = deadline.or_else(|| Some(Instant::now() + DEBTS_HEARD_WITHIN));
    }
    let needs_watch = left_work.is_some() || notes.may_change || notes.is_listing_due;
    if is_known || left_work.is_some() || output.is_some() || notes.may_change || has_more_to_end {
        state.owner.declare_debts(left_work, output);
    }
    if needs_watch && moment != Moment::Exit && !mem::replace(&mut notes.is_watched, true) {
        notes.is_watched = thread::Builder::new().name("treadle-debts".to_owned()).spawn(watch).is_ok();
    }
    Ok(())
}

/// Whether the program has registered an exit handler, or has kept a descriptor.
fn has_more_to_end(py: Python<'_>, open: &Open) -> bool {
    let exit_handlers = count_exit_handlers(py);
    open.has_new_descriptors || exit_handlers != notes(py).exit_handlers
}

/// Names a file that the actor has open for writing.
fn output(py: Python<'_>, moment: Moment, before: &Debts) -> Option<String> {
    let (began, lowest_free) = (Instant::now(), descriptors::lowest_free());
    {
        let mut notes = notes(py);
        let seems_unchanged = mem::replace(&mut notes.lowest_free_descriptor, lowest_free) == lowest_free;
        notes.is_listing_due =
            seems_unchanged && moment != Moment::BetweenResults && notes.next_listing.is_some_and(|at| began < at);
        if notes.is_listing_due {
            return before.output.clone();
        }
    }
    let mut open = outputs::list();
    if !open.is_empty() {
        outputs::note_logs(py);
        open = outputs::list();
    }
    notes(py).next_listing = Some(began + began.elapsed() * TIME_PER_LISTING);
    open.first().map(outputs::Output::name)
}

fn await_driver(py: Python<'_>, session: &Session) -> PyResult<()> {
    // News that is not waited for still leaves first.
    if !session.with(|owner| owner.are_debts_heard())? {
        session.flush();
    }
    let Some(deadline) = notes(py).heard_by else { return Ok(()) };
    let mut pause = Duration::from_micros(50);
    while !session.with(|owner| owner.are_debts_heard())? {
        if Instant::now() >= deadline {
            return Ok(());
        }
        py.detach(|| thread::sleep(pause));
        pause = (pause * 2).min(TICK);
    }
    notes(py).heard_by.take_if(|it| *it == deadline);
    Ok(())
}

/// Runs on a thread of its own, until the debts can change only by a task.
fn watch() {
    threads::block_signals();
    let mut looked_at = Instant::now();
    let mut look_again = |py: Python<'_>| {
        let Some(session) = session::connect::existing() else { return false };
        let has_left_work = || session.with(|owner| owner.debts().is_some_and(|it| it.left_work.is_some()));
        if has_left_work().unwrap_or(false) || notes(py).is_listing_due || looked_at.elapsed() >= LOOK_FOR_DEBTS_EVERY {
            _ = look(py, &session, Moment::BetweenResults);
            session.flush();
            looked_at = Instant::now();
        }
        let has_left_work = has_left_work().unwrap_or(false);
        let mut notes = notes(py);
        notes.is_watched = has_left_work || notes.may_change || notes.is_listing_due;
        notes.is_watched
    };
    thread::sleep(LOOK_AT_DEBTS_EVERY);
    while Python::try_attach(&mut look_again) == Some(true) {
        thread::sleep(LOOK_AT_DEBTS_EVERY);
    }
}

/// Whether Python has a thread besides the main one.
pub fn has_other_threads(py: Python<'_>) -> bool {
    static COUNT: Cached<Py<PyAny>> = Cached::new();
    COUNT.import(py, "_thread", "_count").and_then(|count| count.call0()?.is_truthy()).unwrap_or(true)
}

fn count_exit_handlers(py: Python<'_>) -> usize {
    static COUNT: Cached<Py<PyAny>> = Cached::new();
    COUNT.import(py, "atexit", "_ncallbacks").and_then(|count| count.call0()?.extract()).unwrap_or(usize::MAX)
}
