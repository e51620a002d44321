//! The attempts on whose behalf code is running. What that code does is wasted if any of them loses to another attempt.
//!
//! A function or an unnamed actor descends from the code that submitted it. A named actor descends from nothing, since every
//! attempt can find it. A call descends from what its actor does, except for an attempt whose rival has made the call. What
//! any thread submits descends from the running task, since a needless refusal is better than work that is silently split. Only
//! the tasks that may run twice are listed. The list travels with a task's arguments.

use std::mem;
use std::sync::Mutex;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::{Deserialize, Serialize};
use treadle_core::owner::Answer;
use treadle_core::protocol::ids::{AttemptId, RecordId};
use treadle_core::protocol::task::Kind;
use treadle_core::protocol::wire;

use super::Task;
use super::running::current_task;
use crate::session;
use crate::sync::lock;

/// A longer list loses its middle, or the arguments of a chain of nested tasks would grow with the square of its length.
const MOST_ANCESTORS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ancestor {
    attempt_id: AttemptId,
    /// A node runs an attempt that was killed for lack of memory again under the same id, in another process.
    pid: u32,
    /// The gone worker's task that the driver is running again as one of its own.
    replaces: Option<RecordId>,
}

impl Ancestor {
    fn task(&self) -> RecordId {
        self.replaces.unwrap_or(self.attempt_id.record)
    }
}

/// The ancestors of the actor that this worker hosts. This is locked only while the GIL is held.
static OF_ACTOR: Mutex<Vec<Ancestor>> = Mutex::new(Vec::new());

pub(super) fn inherit(task: &Task, encoded: &[u8]) {
    let ancestors = if task.template.kind == Kind::Actor { &OF_ACTOR } else { &task.ancestors };
    *lock(ancestors) = wire::from_bytes(encoded).unwrap_or_default();
}

fn ancestors_of(task: Option<&Task>) -> Vec<Ancestor> {
    let Some(task) = task.filter(|task| task.template.kind != Kind::Actor) else { return lock(&OF_ACTOR).clone() };
    let mut ancestors = lock(&task.ancestors).clone();
    if task.template.kind == Kind::Method {
        let of_caller = mem::replace(&mut ancestors, lock(&OF_ACTOR).clone());
        ancestors.retain(|ancestor| of_caller.iter().all(|other| other == ancestor || other.task() != ancestor.task()));
    }
    if task.template.may_be_rerun() {
        if ancestors.len() == MOST_ANCESTORS {
            ancestors.remove(MOST_ANCESTORS / 2);
        }
        let attempt_id = AttemptId { record: task.record, attempt: task.attempt };
        ancestors.push(Ancestor {
            attempt_id,
            pid: std::process::id(),
            replaces: task.template.replaces.map(|replaced| replaced.record),
        });
    }
    ancestors
}

/// Encodes the ancestors of a task that this thread submits, if there are any.
pub fn of_child(py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
    let ancestors = ancestors_of(current_task(py)?.as_ref().map(Py::get));
    Ok((!ancestors.is_empty()).then(|| wire::to_bytes(&ancestors)))
}

#[pyfunction]
pub fn ancestry(py: Python<'_>) -> PyResult<Vec<(String, Bound<'_, PyBytes>)>> {
    let describe = |it: Ancestor| (it.task().to_string(), PyBytes::new(py, &wire::to_bytes(&(it.attempt_id, it.pid))));
    Ok(ancestors_of(current_task(py)?.as_ref().map(Py::get)).into_iter().map(describe).collect())
}

#[pyfunction]
pub fn claim_attempt(py: Python<'_>, attempt: &[u8], is_first_to_ask: bool) -> PyResult<bool> {
    let (attempt_id, _pid): (AttemptId, u32) =
        wire::from_bytes(attempt).map_err(|_| PyValueError::new_err("This does not name an attempt."))?;
    let answer = session::connect::current(py)?.ask(py, |owner| owner.claim_attempt(attempt_id, is_first_to_ask))?;
    Ok(!matches!(answer, Answer::Claimed(false)))
}
