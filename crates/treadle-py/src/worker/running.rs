//! Which task each thread is running, and interrupting the one that was cancelled.
//!
//! A cancellation reaches the main thread as a signal, because only a signal ends a `time.sleep`. A signal can arrive
//! late, so its handler decides: it raises only inside the very call that was cancelled.

use std::cell::RefCell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU8, Ordering};

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;
use treadle_core::protocol::task::Kind;

use super::task::Task;
use crate::{hooks, lock, session};

thread_local! {
    static RUNNING: RefCell<Option<Py<Task>>> = const { RefCell::new(None) };
    static IS_MAIN: bool = rustix::thread::gettid() == rustix::process::getpid();
}

/// For threads that a task starts. Locked only with the GIL held, so never at a fork.
static ON_MAIN_THREAD: Mutex<Option<Py<Task>>> = Mutex::new(None);

pub fn on_main_thread() -> bool {
    IS_MAIN.with(|&is_main| is_main)
}

/// Runs `body` as this task.
pub(super) fn inside<T>(task: &Bound<'_, Task>, body: impl FnOnce() -> T) -> T {
    let set = |task: Option<&Py<Task>>, py| {
        let copy = || task.map(|task| task.clone_ref(py));
        let _previous = on_main_thread().then(|| std::mem::replace(&mut *lock(&ON_MAIN_THREAD), copy()));
        RUNNING.replace(copy())
    };
    let outer = set(Some(task.as_unbound()), task.py());
    let result = body();
    set(outer.as_ref(), task.py());
    result
}

/// Whether this thread is the one that a function task's slot was given for.
pub fn holds_slot() -> bool {
    RUNNING.with_borrow(|task| task.as_ref().is_some_and(|task| task.get().template.kind == Kind::Function))
}

#[pyfunction]
pub fn current_task(py: Python<'_>) -> PyResult<Option<Py<Task>>> {
    let copy = |task: &Option<Py<Task>>| task.as_ref().map(|task| task.clone_ref(py));
    let mut task = RUNNING.with_borrow(copy);
    if task.is_none() && session::connect::existing().is_some_and(|session| session.is_worker) {
        task = hooks::call(py, "ambient_task", ())?.extract()?;
        task = task.or_else(|| copy(&lock(&ON_MAIN_THREAD)));
    }
    // A forked child is not running its parent's task.
    Ok(task.filter(|task| task.get().session.ledger.is_open()))
}

/// Shared between a task and whichever thread hears of its cancellation.
#[derive(Debug, Default)]
pub struct Cancellation(AtomicU8);

impl Cancellation {
    const ASKED: u8 = 1;
    /// The task's own code is running, and has not been interrupted yet.
    const EXPOSED: u8 = 2;

    /// Signals each time, until the task has been interrupted. Needs no GIL.
    pub fn ask(&self) {
        if self.0.fetch_or(Self::ASKED, Ordering::SeqCst) & Self::EXPOSED != 0 {
            let pid = std::process::id();
            // SAFETY: this only sends a signal, to our own main thread, for which `serve` has set a handler.
            unsafe { libc::syscall(libc::SYS_tgkill, pid, pid, interrupt_signal()) };
        }
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::SeqCst) & Self::ASKED != 0
    }

    /// Runs `body` on the main thread, unless it is too late, and lets a cancellation interrupt it.
    pub(super) fn exposing<T>(&self, body: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let asked = self.0.fetch_or(Self::EXPOSED, Ordering::SeqCst) & Self::ASKED != 0;
        let result = if asked { Err(interruption()) } else { body() };
        // It may have seen that it was cancelled, and returned ahead of the signal.
        let escaped = self.0.fetch_and(!Self::EXPOSED, Ordering::SeqCst) == Self::ASKED | Self::EXPOSED;
        result.and_then(|value| if escaped { Err(interruption()) } else { Ok(value) })
    }

    /// True at most once.
    fn strikes(&self) -> bool {
        self.0.compare_exchange(Self::ASKED | Self::EXPOSED, Self::ASKED, Ordering::SeqCst, Ordering::SeqCst).is_ok()
    }
}

pub(super) fn interruption() -> PyErr {
    PyKeyboardInterrupt::new_err("the task was cancelled")
}

/// A real-time signal, which leaves the usual ones to the task's own code.
fn interrupt_signal() -> libc::c_int {
    libc::SIGRTMIN() + 7
}

pub(super) fn listen_for_interrupts(py: Python<'_>) -> PyResult<()> {
    py.import("signal")?.call_method1("signal", (interrupt_signal(), wrap_pyfunction!(on_interrupt, py)?))?;
    Ok(())
}

/// An import that is interrupted leaves half-made modules behind, which would fail the worker's later tasks. So the signal
/// is ignored during one, and the task is interrupted when the signal is repeated.
#[pyfunction]
fn on_interrupt(_signal: i32, frame: Bound<'_, PyAny>) -> PyResult<()> {
    if is_importing(frame)? {
        return Ok(());
    }
    let strikes = RUNNING.with_borrow(|task| task.as_ref().is_some_and(|task| task.get().cancellation.strikes()));
    if strikes { Err(interruption()) } else { Ok(()) }
}

fn is_importing(mut frame: Bound<'_, PyAny>) -> PyResult<bool> {
    while !frame.is_none() {
        if frame.getattr("f_code")?.getattr("co_filename")?.eq("<frozen importlib._bootstrap>")? {
            return Ok(true);
        }
        frame = frame.getattr("f_back")?;
    }
    Ok(false)
}
