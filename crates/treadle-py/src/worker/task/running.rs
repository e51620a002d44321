//! Tracks which task each thread is running, and raises the interruption in a task that has been cancelled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering;

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;
use treadle_core::protocol::ids::RecordId;

use super::Task;
use crate::cancellation::{interrupt_signal, interruption};
use crate::sync::lock;
use crate::{hooks, interpreter, session, threads};

thread_local! {
    static WORKS_FOR_NO_TASK: Cell<bool> = const { Cell::new(false) };
    static RUNNING: RefCell<Option<Py<Task>>> = const { RefCell::new(None) };
    /// The tasks that have given this thread its work, through a thread pool or as a future's callback, innermost last.
    static WORKS_FOR: RefCell<Vec<Option<RecordId>>> = const { RefCell::new(Vec::new()) };
}

/// The main thread's task, which also counts as the task of any thread that it starts. This is locked only while the
/// GIL is held, so it is never locked when Python forks.
static ON_MAIN_THREAD: Mutex<Option<Py<Task>>> = Mutex::new(None);

/// The threads that have outlived a function, each with that function's task. This too is locked only with the GIL.
static LEFTOVER_THREADS: Mutex<BTreeMap<i32, RecordId>> = Mutex::new(BTreeMap::new());

/// What to call just before each task's own code. This too is locked only with the GIL.
static CHECK: Mutex<Option<Py<PyAny>>> = Mutex::new(None);

#[pyfunction]
pub fn check_before_tasks(check: Option<Py<PyAny>>) {
    *lock(&CHECK) = check;
}

pub fn call_any_check(py: Python<'_>) -> PyResult<()> {
    let check = lock(&CHECK).as_ref().map(|check| check.clone_ref(py));
    check.map_or(Ok(()), |check| check.call0(py).map(drop))
}

pub fn note_leftover_threads(py: Python<'_>, task: RecordId) {
    _ = hooks::call(py, "follow_thread_pools", ());
    let mut leftover = lock(&LEFTOVER_THREADS);
    *leftover = threads::ids().map(|id| (id, *leftover.get(&id).unwrap_or(&task))).collect();
}

/// The task on whose behalf this thread submits. What a leftover thread submits is not cancelled with a later task,
/// unless that task has given it the work through a thread pool or a future.
pub fn submitting_task(py: Python<'_>) -> PyResult<Option<RecordId>> {
    if WORKS_FOR_NO_TASK.get() {
        return Ok(None);
    }
    let left_by = || lock(&LEFTOVER_THREADS).get(&rustix::thread::gettid().as_raw_nonzero().get()).copied();
    let given_by = || WORKS_FOR.with_borrow(|tasks| *tasks.last()?);
    match RUNNING.with_borrow(Option::is_none).then(|| given_by().or_else(left_by)).flatten() {
        Some(task) => Ok(Some(task)),
        None => Ok(current_task(py)?.map(|task| task.get().record())),
    }
}

/// What `submit` submits is no task's child, and so is not cancelled with one.
#[pyfunction]
pub fn call_for_no_task<'py>(submit: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let before = WORKS_FOR_NO_TASK.replace(true);
    let result = submit.call0();
    WORKS_FOR_NO_TASK.set(before);
    result
}

/// The task on whose behalf a thread submitted when it made this object.
#[derive(Debug)]
#[pyclass(frozen, module = "treadle._native")]
pub struct Submitter(Option<RecordId>);

#[pymethods]
impl Submitter {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        submitting_task(py).map(Self)
    }

    fn __enter__(&self) {
        WORKS_FOR.with_borrow_mut(|tasks| tasks.push(self.0));
    }

    fn __exit__(&self, _kind: Bound<'_, PyAny>, _error: Bound<'_, PyAny>, _traceback: Bound<'_, PyAny>) {
        WORKS_FOR.with_borrow_mut(Vec::pop);
    }
}

/// Runs `body` with `task` as this thread's current task.
pub fn with_current_task<T>(task: &Bound<'_, Task>, body: impl FnOnce() -> T) -> T {
    let set = |task: Option<&Py<Task>>, py| {
        let copy = || task.map(|task| task.clone_ref(py));
        let _previous = threads::on_main_thread().then(|| std::mem::replace(&mut *lock(&ON_MAIN_THREAD), copy()));
        RUNNING.replace(copy())
    };
    let outer = set(Some(task.as_unbound()), task.py());
    let result = body();
    set(outer.as_ref(), task.py());
    result
}

#[pyfunction]
pub fn current_task(py: Python<'_>) -> PyResult<Option<Py<Task>>> {
    let copy = |task: &Option<Py<Task>>| task.as_ref().map(|task| task.clone_ref(py));
    let mut task = RUNNING.with_borrow(copy);
    if task.is_none() && session::connect::existing().is_some_and(|session| session.is_worker) {
        task = hooks::call(py, "coroutine_task", ())?.extract()?;
        task = task.or_else(|| copy(&lock(&ON_MAIN_THREAD)));
    }
    // A forked child is not running its parent's task.
    Ok(task.filter(|task| task.get().session.is_connected()))
}

/// The task that this thread is running, or else the unfinished call that started the thread or gave it its work.
#[pyfunction]
pub fn own_task(py: Python<'_>) -> PyResult<Option<Py<Task>>> {
    let mut task = RUNNING.with_borrow(|task| task.as_ref().map(|task| task.clone_ref(py)));
    if task.is_none() && session::connect::existing().is_some_and(|session| session.is_worker) {
        task = hooks::call(py, "coroutine_task", ())?.extract()?;
        if task.is_none() {
            task = hooks::call(py, "call_of_thread", ())?.extract()?;
            task = task.filter(|call| !call.get().ended.load(Ordering::Relaxed));
        }
    }
    Ok(task.filter(|task| task.get().session.is_connected()))
}

pub fn listen_for_interrupts(py: Python<'_>) -> PyResult<()> {
    py.import("signal")?.call_method1("signal", (interrupt_signal(), wrap_pyfunction!(on_interrupt, py)?))?;
    py.import("sys")?.setattr("unraisablehook", wrap_pyfunction!(on_unraisable, py)?)
}

/// Python discards an exception that is raised in a finalizer. If that was the interruption, the task is interrupted
/// when the signal is repeated.
#[pyfunction]
fn on_unraisable(report: Bound<'_, PyAny>) -> PyResult<()> {
    let restore = |task: &Option<Py<Task>>| task.as_ref().is_some_and(|it| it.get().cancellation.restore_interrupt());
    if report.getattr("exc_value")?.is_instance_of::<PyKeyboardInterrupt>() && RUNNING.with_borrow(restore) {
        return Ok(());
    }
    interpreter::call(&report.py().import("sys")?.getattr("__unraisablehook__")?, (report,), None).map(drop)
}

/// Handles the interrupt signal. An interrupted import would leave half-initialised modules behind, which would fail
/// the worker's later tasks. So the signal is ignored during an import, and the task is interrupted when the signal is
/// repeated.
#[pyfunction]
fn on_interrupt(_signal: i32, frame: Bound<'_, PyAny>) -> PyResult<()> {
    let py = frame.py();
    if is_importing(frame.clone())? {
        return Ok(());
    }
    // The loop may itself be blocked, as by a protocol's method, and would then never get to the callback.
    let may_defer = |task: &Option<Py<Task>>| task.as_ref().is_some_and(|it| it.get().cancellation.take_deferral());
    if !is_inside_asyncio(frame)? || !RUNNING.with_borrow(may_defer) {
        return raise_if_cancelled();
    }
    let event_loop = py.import("asyncio")?.call_method0("_get_running_loop")?;
    if !event_loop.is_none() {
        event_loop.call_method1("call_soon_threadsafe", (wrap_pyfunction!(raise_if_cancelled, py)?,))?;
    }
    Ok(())
}

/// Whether asyncio's own code is running, and no coroutine or callback of the task's. An exception there can lose a coroutine's
/// wake-up, for which `asyncio.run` would then wait for ever. So the loop is given it as a callback.
fn is_inside_asyncio(mut frame: Bound<'_, PyAny>) -> PyResult<bool> {
    /// `inspect.CO_COROUTINE` and `inspect.CO_ASYNC_GENERATOR`.
    const IS_ASYNC: u32 = 0x80 | 0x200;
    let mut is_innermost = true;
    while !frame.is_none() {
        let code = frame.getattr("f_code")?;
        if frame.getattr("f_globals")?.call_method1("get", ("__package__",))?.eq("asyncio")? {
            return Ok(is_innermost || code.getattr("co_qualname")?.ne("Handle._run")?);
        }
        if code.getattr("co_flags")?.extract::<u32>()? & IS_ASYNC != 0 {
            break;
        }
        (frame, is_innermost) = (frame.getattr("f_back")?, false);
    }
    Ok(false)
}

#[pyfunction]
fn raise_if_cancelled() -> PyResult<()> {
    let should_raise =
        RUNNING.with_borrow(|task| task.as_ref().is_some_and(|task| task.get().cancellation.take_interrupt()));
    if should_raise { Err(interruption()) } else { Ok(()) }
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
