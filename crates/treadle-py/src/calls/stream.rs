//! The caller's side of a generator task, which hands out a ref for each item that the task yields.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::protocol::ids::RecordId;

use crate::refs::ObjectRef;
use crate::session::Session;
use crate::session::drop_queue::{DropQueue, Dropped};

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Stream {
    task: RecordId,
    drop_queue: Arc<DropQueue>,
    #[pyo3(get)]
    completed: Py<ObjectRef>,
}

impl Stream {
    /// Takes over the reference count that the owner gave for a task that was just submitted.
    pub fn adopt(py: Python<'_>, session: &Session, task: RecordId) -> PyResult<Self> {
        let completed = Py::new(py, ObjectRef::adopt(session, task.object(0)))?;
        Ok(Self { task, drop_queue: Arc::clone(&session.drop_queue), completed })
    }
}

#[pymethods]
impl Stream {
    fn next_ref(&self) -> PyResult<ObjectRef> {
        let (_, session) = self.completed.get().locate()?;
        let item = session.with(|owner| owner.next_item(self.task))?;
        session.flush_later();
        Ok(ObjectRef::adopt(&session, item))
    }

    fn mark_item_read(&self) -> PyResult<()> {
        let (_, session) = self.completed.get().locate()?;
        if session.with(|owner| owner.mark_item_read(self.task))? {
            session.flush();
        }
        Ok(())
    }

    fn is_decided(&self, item: &ObjectRef) -> PyResult<bool> {
        let (item, session) = item.locate()?;
        Ok(session.with(|owner| owner.is_item_decided(item.record))?)
    }
}

impl Drop for Stream {
    // This runs before the fields are dropped, so the stream is closed before its task's record is released.
    fn drop(&mut self) {
        self.drop_queue.push(Dropped::Stream(self.task));
    }
}
