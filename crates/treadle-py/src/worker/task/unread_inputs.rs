//! What one `treadle.stream` argument of a running task has yet to give. `InputStream`, among the calls, reads it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{OperationId, RecordId};
use treadle_core::protocol::message::InputCursor;

use super::Task;
use crate::interpreter::Cached;
use crate::session::Session;
use crate::session::drop_queue::Dropped;
use crate::values::piece_list::PieceList;

#[pyclass(module = "treadle._native")]
#[derive(Debug)]
pub struct UnreadInputs {
    task: Py<Task>,
    pub batch: PieceList,
    pub cursor: InputCursor,
    /// The read of the batch at the cursor, if that has begun ahead of need.
    pub ahead: Option<OperationId>,
}

impl UnreadInputs {
    pub(super) fn open_stream<'py>(
        task: &Bound<'py, Task>,
        batch: PieceList,
        rest: Range<u32>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static INPUT_STREAM: Cached<Py<PyAny>> = Cached::new();
        let mut unread = Self { task: task.clone().unbind(), batch, cursor: InputCursor::over(rest), ahead: None };
        // A task's other streams take no memory until it begins on them.
        if unread.batch.len() > 0 && !unread.cursor.is_at_end() {
            unread.read_ahead()?;
        }
        INPUT_STREAM.import(task.py(), "treadle._native", "InputStream")?.call1((unread,))
    }

    pub fn session(&self) -> &Arc<Session> {
        &self.task.get().session
    }

    pub fn check_task_is_running(&self) -> PyResult<()> {
        if self.task.get().ended.load(Ordering::Relaxed) { Err(has_ended()) } else { Ok(()) }
    }

    pub fn begin_read(&self, is_ahead: bool) -> PyResult<OperationId> {
        self.tell_owner(|owner, task| owner.read_input_batch(task, self.cursor, is_ahead))
    }

    fn tell_owner<T>(&self, tell: impl FnOnce(&mut Owner, RecordId) -> T) -> PyResult<T> {
        let (task, mut state) = (self.task.get(), self.session().state()?);
        // A task is marked as ended before its owner is told, which takes this lock.
        self.check_task_is_running()?;
        Ok(tell(&mut state.owner, task.record))
    }

    /// Moves the cursor past the batch that has just been verified.
    pub fn pass_batch(&mut self) -> PyResult<()> {
        let start = self.cursor.next;
        self.cursor.advance(self.batch.len(), self.batch.received_bytes());
        self.tell_owner(|owner, task| owner.note_inputs_read(task, start..self.cursor.next))?;
        self.read_ahead()
    }

    fn read_ahead(&mut self) -> PyResult<()> {
        if !self.cursor.is_at_end() {
            self.ahead = Some(self.begin_read(true)?);
        }
        self.session().flush();
        Ok(())
    }
}

pub fn has_ended() -> PyErr {
    PyRuntimeError::new_err(
        "This stream was given to a task or a call that has ended. Read it before returning, or pass the list of refs instead.",
    )
}

impl Drop for UnreadInputs {
    fn drop(&mut self) {
        if let Some(operation) = self.ahead {
            self.session().drop_queue.push(Dropped::Operation(operation));
        }
    }
}
