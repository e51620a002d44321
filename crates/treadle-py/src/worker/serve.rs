//! A worker's main loop. Python is asked what to call once for each kind of task, and then the loop calls it directly.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::owner::{Assignment, Owner};
use treadle_core::protocol::ids::{FunctionId, RecordId};
use treadle_core::protocol::task::{Kind, Template};

use super::running::{self, Cancellation};
use super::task::Task;
use super::{ending, functions};
use crate::clock::{self, NEVER};
use crate::session::waiting::{Bell, Look};
use crate::session::{self, State};

enum Next {
    Run(Assignment, Arc<Cancellation>),
    TellOfCancel(RecordId),
    Exit,
}

fn next(state: &mut State) -> Look<Next> {
    while let Some(task) = state.newly_cancelled.pop() {
        if state.running.contains_key(&task) {
            return Look::Found(Next::TellOfCancel(task));
        }
    }
    let has_room = state.running.len() < state.concurrency;
    match has_room.then(|| state.owner.next_task(clock::now())).flatten() {
        Some(assignment) => {
            let cancellation = Arc::<Cancellation>::default();
            state.running.insert(assignment.task, Arc::clone(&cancellation));
            Look::Found(Next::Run(assignment, cancellation))
        }
        None if state.dismissed => Look::Found(Next::Exit),
        None => Look::Again(Bell::Work),
    }
}

#[pyfunction]
pub fn set_concurrency(py: Python<'_>, tasks: usize) -> PyResult<()> {
    session::connect::current(py)?.state()?.concurrency = tasks;
    Ok(())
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
pub fn serve<'py>(dispatch: &Bound<'py, PyAny>, on_cancel: &Bound<'py, PyAny>) -> PyResult<()> {
    let py = dispatch.py();
    let session = session::connect::current(py)?;
    running::listen_for_interrupts(py)?;
    disable_malloc_fastbins();
    let mut routes = Routes::default();
    loop {
        match session.block_on(py, NEVER, |state, _| next(state))? {
            Some(Next::Run(assignment, cancellation)) => {
                let task = Bound::new(py, Task::new(&session, assignment, cancellation))?;
                match routes.find(&task, dispatch) {
                    Ok(Some(function)) => Task::run(&task, &function)?,
                    Ok(None) => {}
                    Err(error) => ending::raised(&task, error)?,
                }
            }
            Some(Next::TellOfCancel(task)) => drop(on_cancel.call1((task.to_string(),))?),
            Some(Next::Exit) | None => return Ok(()),
        }
    }
}

/// What Python said to call for a task, and so for any like it.
struct Route<'py> {
    template: Arc<Template>,
    gpus: Vec<u32>,
    function: Bound<'py, PyAny>,
}

impl Route<'_> {
    fn serves(&self, task: &Task) -> bool {
        (Arc::ptr_eq(&self.template, &task.template) || self.template == task.template) && self.gpus == task.gpus
    }
}

/// One for each of an actor's methods. Otherwise only the last, since dispatching a function sets up the process for it.
#[derive(Default)]
struct Routes<'py>(Map<FunctionId, Route<'py>>);

impl<'py> Routes<'py> {
    fn find(&mut self, task: &Bound<'py, Task>, dispatch: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let Task { template, gpus, .. } = task.get();
        if let Some(route) = self.0.get(&template.function).filter(|route| route.serves(task.get())) {
            return Ok(Some(route.function.clone()));
        }
        if template.kind != Kind::Method {
            self.0.clear();
        }
        let function = dispatch.call1((task,))?;
        if function.is_none() {
            return Ok(None);
        }
        if template.kind == Kind::Method || functions::is_kept(template.function) {
            let route = Route { template: Arc::clone(template), gpus: gpus.clone(), function: function.clone() };
            self.0.insert(template.function, route);
        }
        Ok(Some(function))
    }
}

/// A task with thousands of Arrow tables frees tens of thousands of small C++ objects at once. glibc would put them in
/// its fastbins, and visit them all again at the next large allocation, which took a sixth of such a task's time. The
/// cache that each thread has in front of those bins is not affected.
fn disable_malloc_fastbins() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only changes a setting of the allocator, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MXFAST, 0)
    };
}
