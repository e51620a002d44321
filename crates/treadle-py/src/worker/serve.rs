//! A worker's main loop.
//!
//! The loop asks Python what to call for the first task of each kind, and caches the answer. Later tasks of that kind
//! are called directly, with no Python code in between.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::owner::{Assignment, Owner};
use treadle_core::protocol::ids::{AttemptId, FunctionId, RecordId};
use treadle_core::protocol::task::{Kind, Template};
use treadle_core::protocol::timing::{NODE_KEEPS_FREED_PAGES_FOR, TICK};
use treadle_core::protocol::wire::Blob;

use super::task::{Task, ancestry, finish, running};
use super::title::ProcessTitle;
use super::{debts, functions, kept_files};
use crate::cancellation::Cancellation;
use crate::clock;
use crate::current_folder;
use crate::heap;
use crate::session::waiting::Poll;
use crate::session::{self, Session, State, WakeKey};

enum Next {
    Run(Assignment, Arc<Cancellation>),
    ReportCancellation(RecordId),
    InstallPackages(Blob),
    RunHook,
    EndWithJob,
    WindDown,
}

fn next(state: &mut State) -> Poll<Next> {
    while let Some(task) = state.newly_cancelled.pop() {
        if state.running.contains_key(&task) {
            return Poll::Ready(Next::ReportCancellation(task));
        }
    }
    if state.owner.start_hook() {
        return Poll::Ready(Next::RunHook);
    }
    if !state.should_wind_down && state.owner.start_exit() {
        return Poll::Ready(Next::EndWithJob);
    }
    let State { owner, concurrency, .. } = state;
    let next_task = || owner.next_task_where(clock::now(), |task| concurrency.has_room_for(task));
    match concurrency.any_has_room().then(next_task).flatten() {
        Some(assignment) => {
            concurrency.on_started(&assignment.template);
            let cancellation = Arc::<Cancellation>::default();
            state.running.insert(assignment.task, Arc::clone(&cancellation));
            Poll::Ready(Next::Run(assignment, cancellation))
        }
        None if let Some(settings) = state.packages_to_install.take() => Poll::Ready(Next::InstallPackages(settings)),
        None if state.should_wind_down => Poll::Ready(Next::WindDown),
        None => Poll::Pending(WakeKey::WorkerLoop),
    }
}

#[pyfunction]
pub fn set_concurrency(py: Python<'_>, limits: Vec<usize>) -> PyResult<()> {
    session::connect::current(py)?.state()?.concurrency.set_limits(&limits);
    Ok(())
}

#[pyfunction]
pub fn announce_hook(py: Python<'_>) -> PyResult<()> {
    Ok(session::connect::current(py)?.with(Owner::announce_hook)?)
}

#[pyfunction]
pub fn report_failed_ending(what: &str) {
    if let Some(session) = session::connect::existing() {
        _ = session.with(|owner| owner.report_failed_ending(what));
        session.flush();
    }
}

#[pyfunction]
pub fn serves_last_call(py: Python<'_>) -> PyResult<bool> {
    Ok(ancestry::serves_an_ending(running::current_task(py)?.as_ref().map(Py::get)))
}

#[pyfunction]
pub fn keep_family() {
    if let Some(session) = session::connect::existing() {
        _ = session.with(Owner::keep_family);
    }
}

#[pyfunction]
pub fn exit_actor() -> PyResult<()> {
    if let Some(session) = session::connect::existing().filter(|session| session.is_worker) {
        session.with(Owner::exit_actor)?;
        session.flush();
    }
    Ok(())
}

#[pyfunction]
pub fn serve<'py>(
    dispatch: &Bound<'py, PyAny>,
    on_cancel: &Bound<'py, PyAny>,
    install_packages: &Bound<'py, PyAny>,
    run_hook: &Bound<'py, PyAny>,
) -> PyResult<bool> {
    let py = dispatch.py();
    let session = session::connect::current(py)?;
    running::listen_for_interrupts(py)?;
    heap::set_up();
    debts::note_start(py);
    let mut is_actor = false;
    let mut dispatch_cache = DispatchCache::default();
    // SAFETY: a process runs its main loop only once.
    let mut title = unsafe { ProcessTitle::take_over() };
    loop {
        let park_at = functions::time_to_park();
        let trim_at = if heap::may_keep_much() { clock::now() + NODE_KEEPS_FREED_PAGES_FOR } else { clock::NEVER };
        let step = session.block_on(py, park_at.min(trim_at), |state, _| {
            let step = next(state);
            if matches!(step, Poll::Pending(_)) {
                title.show_idle();
            }
            step
        })?;
        match step {
            Some(Next::Run(assignment, cancellation)) => {
                // Brief tasks are reported together, so this is how the node learns which of them a crash has cut short.
                let attempt_id = AttemptId { record: assignment.task, attempt: assignment.attempt };
                session.arena.iter().for_each(|arena| arena.set_last_word(attempt_id.fingerprint()));
                if assignment.ends_window {
                    session.flush();
                }
                if functions::must_park_before(assignment.template.function) {
                    dispatch_cache.park_refs(py);
                }
                kept_files::before_task(py, assignment.attempt.0 > 0);
                super::current_group::enter(&assignment.template);
                is_actor |= assignment.template.kind == Kind::Actor;
                heap::prepare_for(&assignment.template);
                title.show_running(&assignment.template);
                let task = Bound::new(py, Task::new(&session, assignment, cancellation))?;
                match dispatch_cache.find(&task, dispatch) {
                    Ok(Some(function)) => Task::run(&task, function)?,
                    Ok(None) => {}
                    Err(error) => finish::with_error(&task, error)?,
                }
            }
            Some(Next::ReportCancellation(task)) => drop(on_cancel.call1((task.to_string(),))?),
            Some(Next::InstallPackages(settings)) => {
                let error: Option<Vec<u8>> = install_packages.call1((&settings[..],))?.extract()?;
                session.with(|owner| owner.packages_installed(error.map_or(Ok(()), |error| Err(error.into()))))?;
                session.flush();
            }
            Some(Next::RunHook) => {
                begin_last_calls(&session)?;
                run_hook.call0()?;
                // Python treats the calls that come after the hook differently.
                dispatch_cache = DispatchCache::default();
                session.with(Owner::hook_returned)?;
                session.flush();
            }
            // An actor that is still in use is killed with its job, unless that would lose its work.
            Some(Next::EndWithJob) if is_actor && !debts::look_between_tasks(py, &session).unwrap_or(true) => {
                session.with(Owner::decline_exit)?;
                session.flush();
            }
            Some(Next::EndWithJob) => {
                functions::unpark_all(&session)?;
                return Ok(true);
            }
            None if trim_at < park_at => heap::trim(),
            None => dispatch_cache.park_refs(py),
            Some(Next::WindDown) => {
                functions::unpark_all(&session)?;
                return begin_last_calls(&session).map(|()| false);
            }
        }
    }
}

fn begin_last_calls(session: &Session) -> PyResult<()> {
    ancestry::note_wind_down();
    session.begin_last_calls()?;
    session.flush();
    Ok(())
}

/// Tells the owner that the program has ended, and returns when no process needs this one any more. The GIL is held
/// throughout, so that no daemon thread runs meanwhile.
#[pyfunction]
pub fn hand_over(py: Python<'_>) -> PyResult<()> {
    let session = session::connect::current(py)?;
    session.apply_drops()?;
    session.flush();
    let mut pause = Duration::from_micros(100);
    while !session.state()?.should_exit {
        // A program that has ended for its job may be told to wind down later.
        if mem::take(&mut session.state()?.should_wind_down) {
            session.with(Owner::wound_down)?;
            session.flush();
        }
        thread::sleep(pause);
        pause = (pause * 2).min(TICK);
    }
    Ok(())
}

/// What Python said to call for a task. It also serves later tasks with the same template and the same GPUs, unless
/// a function has changed the worker's folder.
struct CachedDispatch<'py> {
    template: Arc<Template>,
    gpus: Vec<u32>,
    folder: PathBuf,
    function: Bound<'py, PyAny>,
}

impl CachedDispatch<'_> {
    fn serves(&self, task: &Task) -> bool {
        (Arc::ptr_eq(&self.template, &task.template) || self.template == task.template)
            && self.gpus.iter().eq(&task.gpus)
            && (task.template.kind == Kind::Method || current_folder::is(&self.folder))
    }
}

/// Holds an entry for each of an actor's methods, but only for the latest function. Dispatching a function sets the
/// process's environment up for it, so a change of function must go through Python again.
#[derive(Default)]
struct DispatchCache<'py>(Map<FunctionId, CachedDispatch<'py>>);

impl<'py> DispatchCache<'py> {
    fn park_refs(&mut self, py: Python<'py>) {
        self.0.retain(|_, cached| cached.template.kind == Kind::Method);
        // A signal handler may raise in the middle of the search, which then only parks nothing.
        functions::park_refs(py).unwrap_or_else(|error| error.write_unraisable(py, None));
    }

    fn find(&mut self, task: &Bound<'py, Task>, dispatch: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let Task { template, gpus, .. } = task.get();
        if let Some(cached) = self.0.get_mut(&template.function).filter(|cached| cached.serves(task.get())) {
            // The rest of this task's batch is then recognised by its address.
            if !Arc::ptr_eq(&cached.template, template) {
                cached.template = Arc::clone(template);
            }
            return Ok(Some(cached.function.clone()));
        }
        if template.kind != Kind::Method {
            self.0.clear();
        }
        // Loading a function can run any code, such as a module's imports, and what that code submits is the task's.
        let load = || dispatch.call1((task,));
        let function = if template.kind == Kind::Function { running::with_current_task(task, load) } else { load() }?;
        if function.is_none() {
            return Ok(None);
        }
        if template.kind != Kind::Actor {
            let cached = CachedDispatch {
                template: Arc::clone(template),
                gpus: gpus.clone(),
                folder: current_folder::get(),
                function: function.clone(),
            };
            self.0.insert(template.function, cached);
        }
        Ok(Some(function))
    }
}
