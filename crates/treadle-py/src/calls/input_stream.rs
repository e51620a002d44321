//! The iterator that a task is given for a `treadle.stream` argument.
//!
//! It holds one batch of verified pieces, while the node reads the next. A read that raises leaves it where it was, so the task
//! may ask again after a transient error.

use pyo3::exceptions::{PyRuntimeError, PyStopAsyncIteration, PyStopIteration, PyTypeError, PyValueError};
use pyo3::prelude::*;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::Span;

use super::failure::Failure;
use super::get::GetCall;
use crate::clock::NEVER;
use crate::hooks;
use crate::refs::ObjectRef;
use crate::values::piece_list::PieceList;
use crate::worker::task::unread_inputs::{UnreadInputs, has_ended};

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct InputStream(Py<UnreadInputs>);

impl InputStream {
    fn unread<'py>(&'py self, py: Python<'py>) -> PyResult<PyRefMut<'py, UnreadInputs>> {
        let is_busy = |_| PyValueError::new_err("This stream is already being read. Let one thread at a time read it.");
        let unread = self.0.try_borrow_mut(py).map_err(is_busy)?;
        unread.check_task_is_running()?;
        Ok(unread)
    }

    /// Returns the next pieces, verified but not decoded, for a reader that decodes a whole batch at once.
    pub fn next_batch(&self, py: Python<'_>) -> PyResult<Option<PieceList>> {
        let mut unread = self.unread(py)?;
        refill(py, &mut unread)?;
        Ok(Some(std::mem::take(&mut unread.batch)).filter(|batch| batch.len() > 0))
    }
}

fn needs_refill(unread: &UnreadInputs) -> bool {
    unread.batch.len() == 0 && !unread.cursor.is_at_end()
}

fn refill(py: Python<'_>, unread: &mut UnreadInputs) -> PyResult<()> {
    while needs_refill(unread) {
        // A consumer that is written in C, such as `sum`, would otherwise never see that its task was cancelled.
        py.check_signals()?;
        let (session, ahead) = (unread.session().clone(), unread.ahead.take());
        let operation = ahead.map_or_else(|| unread.begin_read(false), Ok)?;
        let take = |owner: &mut Owner| owner.take_answer(operation).map_or(Step::Pending(operation), Step::Done);
        let (objects, pieces, ids) = match session.ask(py, take)? {
            Answer::InputBatch(objects, pieces, ids) => (objects, pieces, ids),
            // The node may have come back since.
            Answer::Failed(..) if ahead.is_some() => continue,
            Answer::Failed(object, failure) => return Err(Failure::new(object, &failure).into_error(py)),
            answer => unreachable!("a batch was answered with {answer:?}"),
        };
        match ahead {
            _ if !objects.is_empty() => {}
            Some(_) => continue,
            None => return Err(has_ended()),
        }
        let mut spans = Vec::with_capacity(objects.len());
        objects.into_iter().for_each(|object| Span::push(&mut spans, object));
        let verified = match pieces {
            Ok(pieces) => PieceList::verify(py, pieces, ids)?.ok_or(None),
            Err(outage) => Err(Some(outage)),
        };
        unread.batch = verified.or_else(|missed| {
            session.acquire(&spans, Vec::new())?;
            let _borrowed = ObjectRef::adopt_all(py, &session, &spans)?;
            GetCall::new(py, &session, &spans, NEVER)?.fetch_verified(&spans, |owner, retry| {
                owner.get_after_miss(&spans, retry.or(missed).unwrap_or_default(), retry.is_some() || missed.is_none())
            })
        })?;
        unread.pass_batch()?;
    }
    Ok(())
}

#[pymethods]
impl InputStream {
    #[new]
    fn new(unread: Py<UnreadInputs>) -> Self {
        Self(unread)
    }

    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let mut unread = self.unread(py)?;
        refill(py, &mut unread)?;
        let session = unread.session().clone();
        // Frames that are decoded together share objects, and which ones arrive together differs in a rerun.
        unread.batch.decode_or_keep(py, &session).map_err(|error| not_the_end(py, error))
    }

    fn __length_hint__(&self, py: Python<'_>) -> PyResult<usize> {
        let unread = self.unread(py)?;
        Ok(unread.batch.len() + (unread.cursor.end - unread.cursor.next) as usize)
    }

    fn __aiter__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        hooks::call(slf.py(), "iterate_asynchronously", (slf,))
    }

    fn would_block(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(needs_refill(&*self.unread(py)?))
    }

    fn wait(&self, py: Python<'_>) -> PyResult<()> {
        refill(py, &mut *self.unread(py)?)
    }

    fn __reduce__(&self) -> PyResult<()> {
        Err(PyTypeError::new_err(
            "A stream can be read only by the task that it was given to. To pass its refs on, give that task the list of refs.",
        ))
    }
}

/// A `StopIteration` from a value's own unpickling code must not pass for the end of the stream.
pub(super) fn not_the_end(py: Python<'_>, error: PyErr) -> PyErr {
    if !error.is_instance_of::<PyStopIteration>(py) && !error.is_instance_of::<PyStopAsyncIteration>(py) {
        return error;
    }
    let wrapped = PyRuntimeError::new_err("Unpickling a value of the stream raised StopIteration.");
    wrapped.set_cause(py, Some(error));
    wrapped
}
