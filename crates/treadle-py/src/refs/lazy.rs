//! The refs to a task's many returns, made on demand. `ObjectRefList` in Python gives them the rest of a list's methods.
//!
//! A list of refs takes 40 bytes for each object, so a shuffle's driver would grow with maps times reduces.

use std::mem;
use std::sync::{Arc, OnceLock};

use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use pyo3::{PyTraverseError, PyVisit};
use treadle_core::protocol::ids::{ObjectId, RecordId};

use super::recent::RecentRefs;
use super::{ObjectRef, Record};
use crate::hooks;
use crate::session::Session;
use crate::sync::GilCell;

/// A call with no more returns than this gives a real list. It is the most that Ray says it supports.
const MOST_LISTED_RETURNS: u32 = 3000;

/// Returns the refs to a task's returns, which take over the reference counts that the owner has already added.
pub fn of_returns<'py>(py: Python<'py>, session: &Session, task: RecordId, count: u32) -> PyResult<Bound<'py, PyAny>> {
    if count <= MOST_LISTED_RETURNS {
        return Ok(ObjectRef::adopt_all(py, session, &[task.span(0..count)])?.into_any());
    }
    hooks::call(py, "ref_list", (LazyRefs::adopt(session, task, count),))
}

/// Copies a list, or anything that `isinstance` takes for one. The copy keeps its refs alive, whatever other threads do to
/// the original meanwhile.
pub fn copy_of_list<'py>(value: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyList>>> {
    if let Ok(list) = value.cast::<PyList>() {
        return Ok(Some(list.get_slice(0, usize::MAX)));
    }
    let list = value.py().get_type::<PyList>();
    value.is_instance(&list)?.then(|| Ok(list.call1((value,))?.cast_into()?)).transpose()
}

#[pyclass(frozen, sequence, module = "treadle._native")]
#[derive(Debug)]
pub struct LazyRefs {
    record: Arc<Record>,
    count: u32,
    recent: GilCell<RecentRefs>,
    /// Once a program has asked for what only a real list can do, that list is the sequence.
    list: OnceLock<Py<PyList>>,
}

impl LazyRefs {
    /// Takes over the reference counts that the owner has already added to a task's returns.
    pub fn adopt(session: &Session, task: RecordId, count: u32) -> Self {
        let drop_queue = Some(Arc::clone(&session.drop_queue));
        let record = Arc::new(Record { id: task, drop_queue, shared_counts: Some(GilCell::default()) });
        Self { record, count, recent: GilCell::default(), list: OnceLock::new() }
    }

    /// Returns an object's id without making its ref, or raises as that ref would. The sequence must not have become a list.
    #[inline]
    pub(super) fn id(&self, py: Python<'_>, index: u32) -> PyResult<ObjectId> {
        let is_current = self.record.drop_queue.as_ref().is_some_and(|drop_queue| drop_queue.is_open());
        if is_current { Ok(self.record.id.object(index)) } else { self.make(py, index)?.get().id() }
    }

    #[inline]
    fn make<'py>(&self, py: Python<'py>, index: u32) -> PyResult<Bound<'py, ObjectRef>> {
        self.recent.get(py).make(py, &self.record, index)
    }

    #[inline]
    fn item<'py>(&self, py: Python<'py>, position: usize) -> PyResult<Option<Bound<'py, PyAny>>> {
        match self.list.get() {
            Some(list) => (position < list.bind(py).len()).then(|| list.bind(py).get_item(position)).transpose(),
            None if position < self.count as usize => Ok(Some(self.make(py, position as u32)?.into_any())),
            None => Ok(None),
        }
    }

    fn let_go(&self, py: Python<'_>) {
        // Freeing a ref may run Python code, so these go last.
        let recent = mem::take(&mut *self.recent.get(py));
        recent.give_slots(py);
        let unheld = self.record.shared_counts(py).let_go(self.count);
        if let Some(drop_queue) = &self.record.drop_queue {
            unheld.into_iter().for_each(|indices| drop_queue.release(self.record.id.span(indices)));
        }
    }
}

impl Drop for LazyRefs {
    fn drop(&mut self) {
        // SAFETY: this lives only in a Python object, which only the GIL's holder can free.
        self.let_go(unsafe { Python::assume_attached() });
    }
}

#[pymethods]
impl LazyRefs {
    fn __len__(&self, py: Python<'_>) -> usize {
        self.list.get().map_or(self.count as usize, |list| list.bind(py).len())
    }

    fn at<'py>(&self, py: Python<'py>, position: isize) -> PyResult<Bound<'py, PyAny>> {
        let start = if position < 0 { self.__len__(py) } else { 0 };
        let item = start.checked_add_signed(position).map(|position| self.item(py, position)).transpose()?;
        item.flatten().ok_or_else(|| PyIndexError::new_err("list index out of range"))
    }

    fn __iter__(slf: Py<Self>) -> LazyRefsIterator {
        LazyRefsIterator(GilCell::new(Some((slf, 0))))
    }

    fn become_list(&self, py: Python<'_>) -> PyResult<Py<PyList>> {
        if self.list.get().is_none() {
            // Making the list can run the collector, and so another thread, which may get here too. Appending cannot.
            let list = PyList::empty(py);
            if self.list.get().is_none() {
                (0..self.count).try_for_each(|index| list.append(self.make(py, index)?))?;
                self.list.set(list.unbind()).expect("no Python code has run");
                self.let_go(py);
            }
        }
        Ok(self.list.get().expect("it was just set").clone_ref(py))
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(self.list.get())
    }
}

/// As a list's iterator does, this sees changes to the sequence, and lets go of the sequence at its end.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct LazyRefsIterator(GilCell<Option<(Py<LazyRefs>, usize)>>);

#[pymethods]
impl LazyRefsIterator {
    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let state = self.0.get(py).as_ref().map(|(refs, position)| (refs.clone_ref(py), *position));
        let rest = py.get_type::<PyList>().call1((Self(GilCell::new(state)),))?;
        rest.try_iter()?.call_method0("__reduce__")
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        // Python code must not run while the cell is borrowed, and dropping the sequence can run a finalizer.
        let Some((refs, position)) = self.0.get(py).take() else { return Ok(None) };
        let item = refs.get().item(py, position)?;
        if item.is_some() {
            *self.0.get(py) = Some((refs, position + 1));
        }
        Ok(item)
    }
}
