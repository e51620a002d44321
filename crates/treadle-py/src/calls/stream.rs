//! The caller's side of a generator task, which hands out a ref for each item that the task yields.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use treadle_core::protocol::ids::RecordId;

use crate::refs::ObjectRef;
use crate::session::Session;
use crate::session::drop_queue::{DropQueue, Dropped};
use crate::sync::lock;

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Stream {
    task: RecordId,
    drop_queue: Arc<DropQueue>,
    /// This changes only while the GIL is held and no Python code runs, so each item goes to exactly one reader.
    upcoming: Mutex<Option<Py<ObjectRef>>>,
    #[pyo3(get)]
    completed: Py<ObjectRef>,
}

impl Stream {
    /// Takes over the reference count that the owner gave for a task that was just submitted.
    pub fn adopt(py: Python<'_>, session: &Session, task: RecordId) -> PyResult<Self> {
        let completed = Py::new(py, ObjectRef::adopt(session, task.object(0)))?;
        Ok(Self { task, drop_queue: Arc::clone(&session.drop_queue), upcoming: Mutex::default(), completed })
    }
}

#[pymethods]
impl Stream {
    fn upcoming(&self, py: Python<'_>) -> PyResult<Py<ObjectRef>> {
        if let Some(item) = &*lock(&self.upcoming) {
            return Ok(item.clone_ref(py));
        }
        let (_, session) = self.completed.get().locate()?;
        let item = Py::new(py, ObjectRef::adopt(&session, session.with(|owner| owner.next_item(self.task))?))?;
        *lock(&self.upcoming) = Some(item.clone_ref(py));
        session.flush_later();
        Ok(item)
    }

    fn take(&self, item: &Bound<'_, ObjectRef>) -> PyResult<bool> {
        let (_, session) = self.completed.get().locate()?;
        let taken = lock(&self.upcoming).take_if(|upcoming| upcoming.is(item));
        if taken.is_some() && session.with(|owner| owner.mark_item_read(self.task))? {
            session.flush();
        }
        Ok(taken.is_some())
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
