//! The attempts on whose behalf code is running. What that code does is wasted if any of them loses to another attempt.
//!
//! A function or an unnamed actor descends from the code that submitted it. A named actor descends from nothing, since every
//! attempt can find it. A call descends from what its actor does, except for an attempt whose rival has made the call. What
//! any thread submits descends from the running function, so that a retry misses nothing that a thread has taken. An
//! actor's threads outlive its calls, so each descends only from the call that started it or gave it its work. Only
//! the tasks, calls and constructors that may run twice are listed. The list travels with a task's arguments.
//!
//! So does the fact that the code is a *last call*: that it works for a program that is ending.
//!
//! Code that belongs to none of an actor's calls may still work for any of them. Those that are running are its *bystanders*.

use std::collections::BTreeMap;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use treadle_core::owner::Answer;
use treadle_core::protocol::failure::Loss;
use treadle_core::protocol::ids::{AttemptId, OwnerId, RecordId};
use treadle_core::protocol::task::{Creator, Kind, Tenure};
use treadle_core::protocol::wire;

use super::Task;
use super::running::{current_task, own_task};
use crate::sync::lock;
use crate::{hooks, session};

/// A longer list loses its middle, or the arguments of a chain of nested tasks would grow with the square of its length.
const MOST_ANCESTORS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ancestor {
    attempt_id: AttemptId,
    /// A node runs an attempt that was killed for lack of memory again under the same id, in another worker.
    worker: OwnerId,
    /// For a function, this is false only if it is sure not to be retried after an exception.
    may_retry_errors: bool,
    /// Whether it is a call or a constructor, whose actor may keep what it has started.
    is_in_actor: bool,
    /// The gone worker's task that the driver is running again as one of its own.
    replaces: Option<RecordId>,
    is_bystander: bool,
}

impl Ancestor {
    fn task(&self) -> RecordId {
        self.replaces.unwrap_or(self.attempt_id.record)
    }
}

/// The ancestors of the actor that this worker hosts. This is locked only while the GIL is held.
static OF_ACTOR: Mutex<Vec<Ancestor>> = Mutex::new(Vec::new());
/// The running calls that may be retried, or such a constructor. This too is locked only while the GIL is held.
static RETRIABLE: Mutex<BTreeMap<RecordId, Retriable>> = Mutex::new(BTreeMap::new());
/// Whether this worker's program has begun to wind down, or its actor's hook has begun.
static IS_WINDING_DOWN: AtomicBool = AtomicBool::new(false);

struct Retriable {
    itself: Ancestor,
    is_constructor: bool,
    /// What it ends with, whatever it returns.
    error: Option<Py<PyAny>>,
}

fn is_retriable_in_actor(task: &Task) -> bool {
    task.template.kind != Kind::Function && task.template.retries > 0
}

pub(super) fn note_start(task: &Task) -> PyResult<()> {
    if is_retriable_in_actor(task) {
        let is_constructor = task.template.kind == Kind::Actor;
        let retriable = Retriable { itself: as_ancestor(task)?, is_constructor, error: None };
        let _dropped_once_unlocked = lock(&RETRIABLE).insert(task.record, retriable);
    }
    Ok(())
}

pub(super) fn note_end(task: &Task) {
    let _dropped_once_unlocked = is_retriable_in_actor(task).then(|| lock(&RETRIABLE).remove(&task.record));
}

pub(super) fn check_not_failed(task: &Task) -> PyResult<()> {
    if !is_retriable_in_actor(task) {
        return Ok(());
    }
    Python::attach(|py| {
        let error = lock(&RETRIABLE).get(&task.record).and_then(|it| Some(it.error.as_ref()?.clone_ref(py)));
        error.map_or(Ok(()), |error| Err(PyErr::from_value(error.into_bound(py))))
    })
}

#[pyfunction]
pub fn fail_call(task: &str, error: &Bound<'_, PyAny>) -> bool {
    let mut running = lock(&RETRIABLE);
    let call = running.values_mut().find(|it| it.itself.task().to_string() == task);
    call.map(|call| call.error.get_or_insert_with(|| error.clone().unbind())).is_some()
}

pub fn note_wind_down() {
    IS_WINDING_DOWN.store(true, Ordering::Relaxed);
}

pub(super) fn inherit(task: &Task, encoded: &[u8]) {
    let ancestors = if task.template.kind == Kind::Actor { &OF_ACTOR } else { &task.ancestors };
    let (inherited, serves_an_ending) = wire::from_bytes(encoded).unwrap_or_default();
    *lock(ancestors) = inherited;
    task.serves_an_ending.store(serves_an_ending, Ordering::Relaxed);
}

/// Whether this thread's code belongs to a program that is ending, or to a task that such a program started, directly or not.
pub fn is_last_call(py: Python<'_>) -> PyResult<bool> {
    Ok(IS_WINDING_DOWN.load(Ordering::Relaxed) || serves_an_ending(current_task(py)?.as_ref().map(Py::get)))
}

pub fn serves_an_ending(task: Option<&Task>) -> bool {
    task.is_some_and(|task| task.serves_an_ending.load(Ordering::Relaxed))
}

/// This is asked at each submission, which must not wait for the session's lock.
fn this_worker(task: &Task) -> PyResult<OwnerId> {
    static ID: OnceLock<OwnerId> = OnceLock::new();
    if let Some(id) = ID.get() {
        return Ok(*id);
    }
    let id = task.session.with(|owner| owner.id())?;
    Ok(*ID.get_or_init(|| id))
}

fn ancestors_of(task: Option<&Task>) -> PyResult<Vec<Ancestor>> {
    let Some(task) = task else { return Ok(lock(&OF_ACTOR).clone()) };
    let mut ancestors = lock(if task.template.kind == Kind::Actor { &OF_ACTOR } else { &task.ancestors }).clone();
    if task.template.kind == Kind::Method {
        let of_caller = mem::replace(&mut ancestors, lock(&OF_ACTOR).clone());
        // The actor that has made this one may keep it, and then it works for whichever call of that actor is using it.
        let is_callers = |it: &Ancestor| it.is_in_actor && it.worker == task.record.owner;
        if ancestors.iter().any(is_callers) {
            ancestors.retain(|it| !is_callers(it));
            ancestors.extend(of_caller.iter().copied().rfind(|it| is_callers(it) && !it.is_bystander));
            ancestors.extend(of_caller.iter().filter(|it| is_callers(it) && it.is_bystander));
        }
        ancestors.retain(|ancestor| of_caller.iter().all(|other| other == ancestor || other.task() != ancestor.task()));
    }
    if task.template.retries > 0 {
        if ancestors.len() >= MOST_ANCESTORS {
            ancestors.remove(MOST_ANCESTORS / 2);
        }
        ancestors.push(as_ancestor(task)?);
    }
    Ok(ancestors)
}

fn as_ancestor(task: &Task) -> PyResult<Ancestor> {
    let is_in_actor = task.template.kind != Kind::Function;
    Ok(Ancestor {
        attempt_id: AttemptId { record: task.record, attempt: task.attempt },
        worker: this_worker(task)?,
        // The exceptions to retry are among the details, which only Python can read.
        may_retry_errors: !is_in_actor && !task.template.details.is_empty(),
        is_in_actor,
        replaces: task.template.replaces.map(|replaced| replaced.record),
        is_bystander: false,
    })
}

/// Must be called before the task's own code runs.
pub(super) fn follow_threads(py: Python<'_>, task: &Task) -> PyResult<()> {
    if task.template.kind != Kind::Function && task.template.retries > 0 {
        hooks::call(py, "follow_threads", ())?;
    }
    Ok(())
}

fn ancestors_of_thread(py: Python<'_>, current: Option<&Task>) -> PyResult<Vec<Ancestor>> {
    if current.is_some_and(|task| task.template.kind == Kind::Function) {
        return ancestors_of(current);
    }
    let own = own_task(py)?;
    let own = own.as_ref().map(Py::get);
    let mut ancestors = ancestors_of(own.or(current))?;
    if own.is_none() {
        ancestors.retain(|it| current.is_none_or(|call| it.attempt_id.record != call.record));
    }
    if own.is_none_or(|call| call.ended.load(Ordering::Relaxed)) {
        // Every thread of a new process works for its constructor.
        ancestors
            .extend(lock(&RETRIABLE).values().map(|it| Ancestor { is_bystander: !it.is_constructor, ..it.itself }));
    }
    Ok(ancestors)
}

/// Encodes what a task that this thread submits inherits, if there is anything.
pub fn of_child(py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
    let parent = current_task(py)?;
    let parent = parent.as_ref().map(Py::get);
    let ancestors = ancestors_of_thread(py, parent)?;
    let is_for_an_ending = IS_WINDING_DOWN.load(Ordering::Relaxed) || serves_an_ending(parent);
    Ok((is_for_an_ending || !ancestors.is_empty()).then(|| wire::to_bytes(&(ancestors, is_for_an_ending))))
}

/// The terms on which what this thread submits has its resources: it is superseded as soon as any function above it is.
pub fn tenure_of_child(py: Python<'_>) -> PyResult<Tenure> {
    let ancestors = ancestors_of(current_task(py)?.as_ref().map(Py::get))?.into_iter().filter(|it| !it.is_in_actor);
    let creators = ancestors.map(|Ancestor { attempt_id, worker, .. }| Creator { attempt_id, worker, is_actor: false });
    Ok(Tenure { creators: creators.collect(), ..Tenure::default() })
}

/// An attempt's task, its owner, itself, `may_retry_errors` and `is_in_actor`.
type Described = (String, Vec<u8>, Vec<u8>, bool, bool);

#[pyfunction]
pub fn ancestry(py: Python<'_>) -> PyResult<Vec<Described>> {
    describe_ancestors(py, false)
}

#[pyfunction]
pub fn bystanders(py: Python<'_>) -> PyResult<Vec<Described>> {
    describe_ancestors(py, true)
}

fn describe_ancestors(py: Python<'_>, are_bystanders: bool) -> PyResult<Vec<Described>> {
    let describe = |it: Ancestor| {
        let (owner, name) = (wire::to_bytes(&it.attempt_id.record.owner), wire::to_bytes(&(it.attempt_id, it.worker)));
        (it.task().to_string(), owner, name, it.may_retry_errors, it.is_in_actor)
    };
    let ancestors = ancestors_of_thread(py, current_task(py)?.as_ref().map(Py::get))?;
    Ok(ancestors.into_iter().filter(|it| it.is_bystander == are_bystanders).map(describe).collect())
}

#[pyfunction]
pub fn this_process(py: Python<'_>) -> PyResult<Vec<u8>> {
    Ok(wire::to_bytes(&session::connect::current(py)?.with(|owner| owner.id())?))
}

type Fates = Vec<(String, String)>;

#[pyfunction]
pub fn ask_about_attempts(py: Python<'_>, process: &[u8], attempts: Vec<Vec<u8>>) -> PyResult<(&'static str, Fates)> {
    let malformed = |_| PyValueError::new_err("This does not name a process and its attempts.");
    let process = wire::from_bytes(process).map_err(malformed)?;
    let attempts = attempts.iter().map(|it| wire::from_bytes(it)).collect::<Result<_, _>>().map_err(malformed)?;
    Ok(match session::connect::current(py)?.ask(py, |owner| owner.ask_about_attempts(process, attempts))? {
        Answer::Fates(fates) => {
            ("alive", fates.iter().map(|(fate, prospect)| (format!("{fate:?}"), format!("{prospect:?}"))).collect())
        }
        Answer::Unanswered(Loss::OwnerDied) => ("dead", Vec::new()),
        _ => ("silent", Vec::new()),
    })
}
