//! The refs to a task's many returns, made on demand. `ObjectRefList` in Python gives them the rest of a list's methods.
//!
//! A list of refs takes 40 bytes for each object, so a shuffle's driver would grow with maps times reduces.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use pyo3::{PyTraverseError, PyVisit};
use treadle_core::protocol::ids::{ObjectId, RecordId, Span};

use super::{ObjectRef, PARKED, Record};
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
    /// Once a program has asked for what only a real list can do, that list is the sequence.
    list: OnceLock<Py<PyList>>,
}

impl LazyRefs {
    /// Takes over the reference counts that the owner has already added to a task's returns.
    pub fn adopt(session: &Session, task: RecordId, count: u32) -> Self {
        let drop_queue = Some(Arc::clone(&session.drop_queue));
        let record = Arc::new(Record { id: task, drop_queue, shared_counts: Some(GilCell::default()) });
        Self { record, count, list: OnceLock::new() }
    }

    /// Returns an object's id without making its ref, or raises as that ref would. The sequence must not have become a list.
    #[inline]
    pub(super) fn id(&self, py: Python<'_>, index: u32) -> PyResult<ObjectId> {
        let is_current = self.record.drop_queue.as_ref().is_some_and(|drop_queue| drop_queue.is_open());
        if is_current { Ok(self.record.id.object(index)) } else { self.make(py, index)?.get().id() }
    }

    /// Returns all the objects, unless the sequence has become a list.
    pub(super) fn span(&self, py: Python<'_>) -> PyResult<Option<Span>> {
        self.list.get().is_none().then(|| Ok(self.id(py, 0)?.record.span(0..self.count))).transpose()
    }

    #[inline]
    fn make<'py>(&self, py: Python<'py>, index: u32) -> PyResult<Bound<'py, ObjectRef>> {
        let slot = self.record.shared_counts(py).add_ref(index);
        Bound::new(py, ObjectRef { record: Arc::clone(&self.record), index: index.into(), hold: slot.into() })
    }

    /// Makes a ref out of one of this sequence's that the program has dropped, as `zip` does with its tuple. A new ref costs
    /// several atomic operations, and a shuffle's driver makes a hundred million.
    #[inline]
    fn reuse<'py>(&self, old: Bound<'py, ObjectRef>, index: u32) -> Option<Bound<'py, ObjectRef>> {
        let slot = old.get().hold.load(Ordering::Relaxed);
        // SAFETY: `old` keeps the object alive, and this thread has the GIL.
        (unsafe { pyo3::ffi::Py_REFCNT(old.as_ptr()) } == 1 && slot < PARKED).then(|| {
            self.record.shared_counts(old.py()).move_ref(slot, index);
            old.get().index.store(index, Ordering::Relaxed);
            old
        })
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
        LazyRefsIterator::new(Some((slf, 0)))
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
pub struct LazyRefsIterator(GilCell<Option<Cursor>>);

#[derive(Debug)]
struct Cursor {
    refs: Py<LazyRefs>,
    position: usize,
    /// The latest refs, by their positions. A loop over a `zip` still has two of them when it asks for the next.
    latest: [Option<Py<ObjectRef>>; 3],
}

impl Cursor {
    #[inline]
    fn item<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (refs, index) = (self.refs.get(), self.position as u32);
        if refs.list.get().is_some() || self.position >= refs.count as usize {
            self.latest = Default::default();
            return refs.item(py, self.position);
        }
        let oldest = &mut self.latest[self.position % self.latest.len()];
        let reused = oldest.take().and_then(|old| refs.reuse(old.into_bound(py), index));
        let reference = reused.map_or_else(|| refs.make(py, index), Ok)?;
        *oldest = Some(reference.clone().unbind());
        Ok(Some(reference.into_any()))
    }
}

impl LazyRefsIterator {
    fn new(at: Option<(Py<LazyRefs>, usize)>) -> Self {
        Self(GilCell::new(at.map(|(refs, position)| Cursor { refs, position, latest: Default::default() })))
    }
}

#[pymethods]
impl LazyRefsIterator {
    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let state = self.0.get(py).as_ref().map(|cursor| (cursor.refs.clone_ref(py), cursor.position));
        let rest = py.get_type::<PyList>().call1((Self::new(state),))?;
        rest.try_iter()?.call_method0("__reduce__")
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        // Python code must not run while the cell is borrowed, and dropping the sequence can run a finalizer.
        let Some(mut cursor) = self.0.get(py).take() else { return Ok(None) };
        let item = cursor.item(py)?;
        if item.is_some() {
            cursor.position += 1;
            *self.0.get(py) = Some(cursor);
        }
        Ok(item)
    }
}
