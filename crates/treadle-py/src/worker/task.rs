//! One attempt at a task, from its arguments to its call.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pyo3::exceptions::{PyRuntimeError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use treadle_core::owner::{Answer, Assignment, Ending, Target};
use treadle_core::protocol::ids::{Attempt, RecordId};
use treadle_core::protocol::piece::IdHash;
use treadle_core::protocol::task::{Kind, Returns, Template};
use treadle_core::protocol::time::Time;

use super::running::{self, Cancellation};
use super::{ending, functions};
use crate::convert::amounts;
use crate::hooks::Problem;
use crate::refs::ObjectRef;
use crate::session::Session;
use crate::values::arguments::{self, Call};
use crate::values::decode::{CAREFUL_READS, Checked};
use crate::{clock, lock};

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Task {
    pub(super) session: Arc<Session>,
    pub(super) record: RecordId,
    attempt: Attempt,
    pub(super) template: Arc<Template>,
    target: Target,
    #[pyo3(get)]
    pub(super) gpus: Vec<u32>,
    #[pyo3(get)]
    restarted: bool,
    pub(super) cancellation: Arc<Cancellation>,
    /// The arguments and the inputs, until they are decoded.
    undecoded: Mutex<Option<(Bytes, Vec<Bytes>)>>,
    input_ids: IdHash,
    /// When the task's own work began. Loading its function does not count, since later tasks will not pay for that.
    pub(super) started: Mutex<Option<Time>>,
    pub(super) ended: AtomicBool,
}

impl Task {
    pub(super) fn new(session: &Arc<Session>, assignment: Assignment, cancellation: Arc<Cancellation>) -> Self {
        let Assignment { task, attempt, template, target, arguments, inputs, input_ids, gpus, restarted } = assignment;
        Self {
            session: Arc::clone(session),
            record: task,
            attempt,
            template,
            target,
            gpus,
            restarted,
            cancellation,
            undecoded: Mutex::new(Some((arguments, inputs))),
            input_ids,
            started: Mutex::new(None),
            ended: AtomicBool::new(false),
        }
    }

    pub fn record(&self) -> RecordId {
        self.record
    }

    fn decode<'py>(&self, py: Python<'py>) -> PyResult<Call<'py>> {
        let undecoded = lock(&self.undecoded).take();
        let (row, inputs) = undecoded.ok_or_else(|| PyRuntimeError::new_err("The arguments were already taken."))?;
        *lock(&self.started) = Some(clock::now());
        let (Some(row), Some(inputs)) = (arguments::check(py, row), self.check_inputs(py, inputs)?) else {
            ending::end(py, self, Ending::Unreadable)?;
            return Err(Problem::Corrupt.error("The task's arguments fail their checksums, so it was not run here."));
        };
        arguments::decode(py, &self.session, &row, &inputs)
    }

    fn check_inputs(&self, py: Python<'_>, inputs: Vec<Bytes>) -> PyResult<Option<Vec<Checked>>> {
        let mut checked = Checked::all(py, inputs, self.input_ids);
        for _ in 0..CAREFUL_READS {
            if checked.is_some() {
                break;
            }
            let Answer::Pieces(inputs, _) = self.session.ask(py, |owner| owner.reread_inputs(self.record))? else {
                break;
            };
            checked = Checked::all(py, inputs, self.input_ids);
        }
        Ok(checked)
    }

    /// The arguments are gone when this returns, so the refs among them that the task did not keep cost no messages.
    fn call<'py>(&self, function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let py = function.py();
        let (args, kwargs) = self.decode(py)?;
        let body = || {
            let value = function.call(args, kwargs.as_ref())?;
            if self.template.returns != Returns::Stream {
                return Ok(value);
            }
            for item in value.try_iter()? {
                self.yield_item(&item?)?;
                if self.cancellation.is_asked() {
                    return Err(running::interruption());
                }
            }
            Ok(py.None().into_bound(py))
        };
        match self.template.kind {
            Kind::Function => self.cancellation.exposing(body),
            _ if self.cancellation.is_asked() => Err(running::interruption()),
            Kind::Actor | Kind::Method => body(),
        }
    }
}

#[pymethods]
impl Task {
    #[getter]
    fn id(&self) -> String {
        self.record.to_string()
    }

    #[getter]
    fn attempt(&self) -> u32 {
        self.attempt.0
    }

    #[getter]
    fn kind(&self) -> &'static str {
        match self.template.kind {
            Kind::Function => "function",
            Kind::Actor => "actor",
            Kind::Method => "method",
        }
    }

    #[getter]
    fn name(&self) -> &str {
        &self.template.name
    }

    #[getter]
    fn function_id(&self) -> &[u8] {
        &self.template.function.0
    }

    #[getter]
    fn details(&self) -> &[u8] {
        &self.template.details
    }

    #[getter]
    fn streams(&self) -> bool {
        self.template.returns == Returns::Stream
    }

    #[getter]
    fn resources(&self) -> BTreeMap<&str, f64> {
        amounts(&self.template.demand)
    }

    #[getter]
    fn cancelled(&self) -> bool {
        self.cancellation.is_asked()
    }

    fn actor(&self) -> PyResult<ObjectRef> {
        match (&self.target, self.template.kind) {
            (Target::Actor(actor), _) => ObjectRef::acquire(&self.session, actor.object(0)),
            (_, Kind::Actor) => ObjectRef::acquire(&self.session, self.record.object(0)),
            _ => Err(PyTypeError::new_err("A function's task has no actor.")),
        }
    }

    fn function(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match &self.target {
            Target::Function(function) => functions::load(py, &self.session, function),
            Target::Actor(_) => Err(PyTypeError::new_err("A method's task carries no code.")),
        }
    }

    pub(super) fn run(slf: &Bound<'_, Self>, function: &Bound<'_, PyAny>) -> PyResult<()> {
        running::inside(slf, || match slf.get().call(function) {
            Ok(value) => ending::returned(slf, value),
            Err(error) => ending::raised(slf, error),
        })
    }

    fn arguments<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyTuple>, Bound<'py, PyDict>)> {
        let (args, kwargs) = self.decode(py)?;
        Ok((args, kwargs.unwrap_or_else(|| PyDict::new(py))))
    }

    fn yield_item(&self, value: &Bound<'_, PyAny>) -> PyResult<()> {
        ending::yield_item(self, value)
    }

    fn finish(slf: &Bound<'_, Self>, value: Bound<'_, PyAny>) -> PyResult<()> {
        ending::returned(slf, value)
    }

    fn fail(slf: &Bound<'_, Self>, error: Bound<'_, PyAny>) -> PyResult<()> {
        ending::raised(slf, PyErr::from_value(error))
    }
}
