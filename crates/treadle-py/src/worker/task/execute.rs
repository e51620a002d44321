//! Runs one attempt at a task: verifies and decodes its arguments, and calls its function. `Task` in `_native.pyi`
//! documents the methods that Python calls.

use std::collections::BTreeMap;

use bytes::Bytes;
use pyo3::exceptions::{PyRuntimeError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use treadle_core::owner::{Answer, Backpressure, Ending, Owner, Target, UnreadLimits};
use treadle_core::protocol::ids::AttemptId;
use treadle_core::protocol::message::ErrorItem;
use treadle_core::protocol::task::{Fate, Kind};
use treadle_core::protocol::{failure, wire};

use super::unread_inputs::UnreadInputs;
use super::{Task, ancestry, finish, running};
use crate::cancellation::interruption;
use crate::clock;
use crate::convert::amounts;
use crate::hooks::{self, Problem};
use crate::own_code;
use crate::refs::ObjectRef;
use crate::session::waiting::{Poll, SlotPolicy};
use crate::sync::lock;
use crate::values::arguments::{self, Call};
use crate::values::decode::MOST_REREADS;
use crate::values::piece_list::PieceList;
use crate::worker::functions;

impl Task {
    fn decode<'py>(&self, slf: &Bound<'py, Self>) -> PyResult<Call<'py>> {
        let py = slf.py();
        let undecoded = lock(&self.undecoded).take();
        let (row, inputs) = undecoded.ok_or_else(|| PyRuntimeError::new_err("The arguments were already taken."))?;
        ancestry::follow_threads(py, self)?;
        *lock(&self.started) = Some(clock::now());
        if self.template.kind == Kind::Function {
            functions::put_members_back(py, self.template.function)?;
            if own_code::must_prepare() {
                hooks::call(py, "prepare_task", (self.classes_of_function(py),))?;
            }
        }
        let (Some(row), Some(inputs)) = (arguments::check(py, row), self.check_inputs(py, inputs)?) else {
            finish::end(py, self, Ending::Unreadable)?;
            return Err(Problem::Corrupt.error("The task's arguments fail their checksums, so it was not run here."));
        };
        if let Some(encoded) = arguments::ancestry(&row) {
            ancestry::inherit(self, encoded);
        }
        ancestry::note_start(self)?;
        lock(&self.rerun_notes).received = arguments::rerun_note(&row);
        let open_stream = |batch, rest| UnreadInputs::open_stream(slf, batch, rest);
        arguments::decode(py, &self.session, &row, inputs, self.template.streams_inputs_from, open_stream)
    }

    /// Verifies the inputs' checksums, and reads the inputs again if one fails. Returns `None` if they keep failing.
    fn check_inputs(&self, py: Python<'_>, inputs: Vec<Bytes>) -> PyResult<Option<PieceList>> {
        let mut checked = PieceList::verify(py, inputs, self.input_ids)?;
        for _ in 0..MOST_REREADS {
            if checked.is_some() {
                break;
            }
            let Answer::Pieces(inputs, ..) = self.session.ask(py, |owner| owner.reread_inputs(self.record))? else {
                break;
            };
            checked = PieceList::verify(py, inputs, self.input_ids)?;
        }
        Ok(checked)
    }

    /// Returns whether a generator may go on. With `block`, waits until it may. Raises if the task is cancelled.
    fn wait_for_room(
        &self,
        py: Python<'_>,
        block: bool,
        slot: SlotPolicy,
        mut room: impl FnMut(&mut Owner) -> Result<(), Backpressure>,
    ) -> PyResult<bool> {
        let deadline = if block { clock::NEVER } else { clock::now() };
        let found = self.session.block_on(py, deadline, |state, guard| {
            if self.cancellation.is_requested() {
                return Poll::Ready(Err(self.cancellation.raise_now()));
            }
            match room(&mut state.owner) {
                Ok(()) => Poll::Ready(Ok(())),
                Err(Backpressure(operation)) => guard.wait_for(&mut state.owner, operation, slot),
            }
        })?;
        Ok(found.transpose()?.is_some())
    }

    /// Decodes the arguments and calls `function`. Both are dropped before this returns, so the refs among
    /// them that the task did not keep are never registered with their owners.
    fn call<'py>(&self, slf: &Bound<'py, Self>, function: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let py = function.py();
        let (args, kwargs) = self.decode(slf)?;
        let body = || {
            running::call_any_check(py)?;
            let value = function.call(args, kwargs.as_ref())?;
            if !self.template.returns.yields_items() {
                return Ok(value);
            }
            for item in value.try_iter()? {
                self.yield_item(&item?)?;
                self.keep_pace_with_node(py, true)?;
            }
            Ok(py.None().into_bound(py))
        };
        match self.template.kind {
            Kind::Function => self.cancellation.run_interruptibly(body),
            _ if self.cancellation.is_requested() => Err(interruption()),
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
    fn original_id(&self) -> String {
        finish::record_made_by(self).to_string()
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
    fn folder(&self) -> &[u8] {
        &self.template.folder
    }

    #[getter]
    fn environment(&self) -> &[u8] {
        &self.template.environment.settings
    }

    #[getter]
    fn modules(&self) -> &[u8] {
        &self.template.environment.modules
    }

    #[getter]
    fn streams(&self) -> bool {
        self.template.returns.yields_items()
    }

    #[getter]
    fn concurrency_group(&self) -> u16 {
        self.template.concurrency_group
    }

    #[getter]
    fn resources(&self) -> BTreeMap<&str, f64> {
        amounts(&self.template.resources)
    }

    #[getter]
    fn cancelled(&self) -> bool {
        self.cancellation.is_requested()
    }

    fn actor(&self) -> PyResult<ObjectRef> {
        match self.template.kind {
            Kind::Actor => ObjectRef::acquire(&self.session, self.record.weak_actor_handle()),
            Kind::Function | Kind::Method => Err(PyTypeError::new_err("Only a constructor's task has an actor.")),
        }
    }

    fn function(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match &self.target {
            Target::Function(function) => functions::load(py, &self.session, function, self.template.kind),
            Target::Actor(_) => Err(PyTypeError::new_err("A method's task carries no code.")),
        }
    }

    pub fn run(slf: &Bound<'_, Self>, function: Bound<'_, PyAny>) -> PyResult<()> {
        running::with_current_task(slf, || match slf.get().call(slf, function) {
            Ok(value) => finish::with_value(slf, value),
            Err(error) => finish::with_error(slf, error),
        })
    }

    fn arguments<'py>(slf: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyTuple>, Bound<'py, PyDict>)> {
        let (args, kwargs) = slf.get().decode(slf)?;
        Ok((args, kwargs.unwrap_or_else(|| PyDict::new(slf.py()))))
    }

    #[pyo3(signature = (task_limit, actor_limit, holds_up_started_calls, block, until_silence = false))]
    fn reserve_item(
        &self,
        py: Python<'_>,
        task_limit: Option<u32>,
        actor_limit: Option<u32>,
        holds_up_started_calls: bool,
        block: bool,
        until_silence: bool,
    ) -> PyResult<bool> {
        let limits = UnreadLimits { of_task: task_limit, of_actor: actor_limit };
        let mut has_room = false;
        self.wait_for_room(py, block, SlotPolicy::Release, |owner| {
            let room = owner.reserve_item(self.record, limits, holds_up_started_calls);
            has_room = room.is_ok();
            match room {
                Err(Backpressure(operation)) if until_silence && owner.has_silent_reader(self.record) => {
                    owner.forget(operation);
                    Ok(())
                }
                room => room,
            }
        })?;
        Ok(has_room)
    }

    fn keep_pace_with_node(&self, py: Python<'_>, block: bool) -> PyResult<bool> {
        self.wait_for_room(py, block, SlotPolicy::Keep, |owner| owner.check_item_window(self.record))
    }

    fn yield_item(&self, value: &Bound<'_, PyAny>) -> PyResult<()> {
        finish::yield_item(self, value)
    }

    fn finish(slf: &Bound<'_, Self>, value: Bound<'_, PyAny>) -> PyResult<()> {
        finish::with_value(slf, value)
    }

    fn is_superseded(&self, py: Python<'_>) -> PyResult<bool> {
        if self.template.kind != Kind::Function {
            return Ok(false);
        }
        let attempt_id = AttemptId { record: self.record, attempt: self.attempt };
        let answer = self
            .session
            .ask(py, |owner| owner.ask_about_attempts(self.record.owner, vec![(attempt_id, owner.id())]))?;
        Ok(matches!(answer, Answer::Fates(fates) if !matches!(fates[..], [(Fate::Running | Fate::Repeating, _)])))
    }

    fn note_error_item(&self, is_a_lack: bool) -> PyResult<()> {
        let item = if is_a_lack { ErrorItem::Hindered } else { ErrorItem::Raised };
        Ok(self.session.with(|owner| owner.note_error_item(self.record, item))?)
    }

    #[getter]
    fn rerun_note(&self) -> Vec<u8> {
        lock(&self.rerun_notes).received.clone()
    }

    fn note_unrepeatable(&self) -> PyResult<()> {
        Ok(self.session.with(|owner| owner.note_unrepeatable())?)
    }

    fn add_to_rerun_note(&self, more: &[u8]) {
        lock(&self.rerun_notes).unsent.extend(more);
    }

    fn classes_of_function(&self, py: Python<'_>) -> Py<PyDict> {
        functions::classes_of(py, self.template.function).unwrap_or_else(|| PyDict::new(py).unbind())
    }

    fn with_stored_cause(&self, error: Vec<u8>, cause: &ObjectRef) -> PyResult<Vec<u8>> {
        let cause = cause.id()?;
        let mut state = self.session.state()?;
        if state.running.contains_key(&self.record) {
            state.owner.pin_stored_cause(self.record, cause);
        }
        Ok(failure::with_stored_cause(error, cause))
    }

    fn fail_on_this_node(&self, py: Python<'_>, error: Vec<u8>) -> PyResult<()> {
        finish::end(py, self, Ending::NodeUnfit { error: error.into() })
    }

    fn wait_for_environment(&self, py: Python<'_>, error: Vec<u8>, interruption: &[u8]) -> PyResult<()> {
        let by = wire::from_bytes(interruption).map_err(|_| PyTypeError::new_err("That is not an interruption."))?;
        finish::end(py, self, Ending::Blocked { error: error.into(), retryable: false, by, has_started: false })
    }

    fn fail(slf: &Bound<'_, Self>, error: Bound<'_, PyAny>) -> PyResult<()> {
        finish::with_error(slf, PyErr::from_value(error))
    }
}
