//! The refs to a task's many returns, made on demand. `ObjectRefList` in Python gives them the rest of a list's methods.
//!
//! A list of refs takes 40 bytes for each object, so a shuffle's driver would grow with maps times reduces.

use std::ffi::c_void;
use std::mem;
use std::sync::{Arc, OnceLock};

use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use pyo3::{PyTraverseError, PyVisit, ffi};
use treadle_core::protocol::ids::{ObjectId, RecordId};

use super::recent::RecentRefs;
use super::{ObjectRef, Record};
use crate::hooks;
use crate::interpreter::Cached;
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

    fn __iter__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        static CLASS: Cached<Py<PyAny>> = Cached::new();
        CLASS.get_or_compute(|| quick_iterator_class(slf.py()))?.bind(slf.py()).call1((slf,))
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
#[pyclass(frozen, subclass, module = "treadle._native")]
#[derive(Debug)]
pub struct LazyRefsIterator(GilCell<Option<(Py<LazyRefs>, usize)>>);

#[pymethods]
impl LazyRefsIterator {
    #[new]
    fn new(refs: Py<LazyRefs>) -> Self {
        Self(GilCell::new(Some((refs, 0))))
    }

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

/// Makes a subclass whose usual step passes PyO3 by, since that takes a mutex at every call.
fn quick_iterator_class(py: Python<'_>) -> PyResult<Py<PyAny>> {
    let mut slots = [ffi::PyType_Slot { slot: ffi::Py_tp_iternext, pfunc: step as _ }, ffi::PyType_Slot::default()];
    let name = c"treadle._native.RefIterator".as_ptr();
    let mut spec = ffi::PyType_Spec { name, basicsize: 0, itemsize: 0, flags: 0, slots: slots.as_mut_ptr() };
    let base = py.get_type::<LazyRefsIterator>();
    // SAFETY: the slots end with an empty one, and the name is static.
    Ok(unsafe { Bound::from_owned_ptr_or_err(py, ffi::PyType_FromSpecWithBases(&mut spec, base.as_ptr())) }?.unbind())
}

/// # Safety
///
/// The caller has the GIL, and `iterator` is a living [`LazyRefsIterator`].
unsafe extern "C" fn step(iterator: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: the caller has promised both.
    let this = unsafe { Borrowed::from_ptr(Python::assume_attached(), iterator).cast_unchecked::<LazyRefsIterator>() };
    let py = this.py();
    if let Some((refs, position)) = this.get().0.get(py).as_mut()
        && *position < refs.get().count as usize
        // A sequence that has become a list has no recent refs.
        && let Some(reused) = refs.get().recent.get(py).reuse(py, *position as u32)
    {
        *position += 1;
        return reused.into_ptr();
    }
    let base = py.get_type::<LazyRefsIterator>();
    // SAFETY: the base class has `__next__`, so its slot is a function of this type, which asks what this one does.
    unsafe {
        let slot = ffi::PyType_GetSlot(base.as_type_ptr(), ffi::Py_tp_iternext);
        mem::transmute::<*mut c_void, ffi::iternextfunc>(slot)(iterator)
    }
}
