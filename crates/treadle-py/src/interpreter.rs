//! Calls Python code safely from a thread that may outlive the interpreter.
//!
//! Before Python 3.14, a daemon thread that asks for the GIL while the program exits is ended by unwinding its stack.
//! If the unwinding reaches a foreign call that Rust assumes cannot unwind, the whole process aborts with no message.
//! [`call`] stops the unwinding before that happens. Anything that may run Python code on such a thread, an import or a
//! property included, must go through it.

use std::sync::OnceLock;
use std::{hint, mem, ptr, thread};

use pyo3::IntoPyObjectExt;
use pyo3::ffi::PyObject;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTypeCheck, intern};

type Call = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> *mut PyObject;

unsafe extern "C-unwind" {
    fn PyObject_Call(function: *mut PyObject, args: *mut PyObject, kwargs: *mut PyObject) -> *mut PyObject;
}

pub trait Arguments<'py>: IntoPyObject<'py, Target = PyTuple> {}

impl<'py, T: IntoPyObject<'py, Target = PyTuple>> Arguments<'py> for T {}

/// A guard that is dropped only by unwinding. It then parks the thread until the process ends, as Python 3.14 does.
struct StopUnwinding;

impl Drop for StopUnwinding {
    fn drop(&mut self) {
        loop {
            thread::park();
        }
    }
}

pub fn call<'py>(
    function: &Bound<'py, PyAny>,
    args: impl Arguments<'py>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = function.py();
    let args = args.into_bound_py_any(py)?;
    // Without `black_box`, the optimiser would trust PyO3's declaration that this function cannot unwind, and would
    // remove the guard.
    let call = hint::black_box::<Call>(PyObject_Call);
    let guard = StopUnwinding;
    // SAFETY: this thread holds the GIL, and all three objects outlive the call. The keyword arguments may be null.
    let result = unsafe { call(function.as_ptr(), args.as_ptr(), kwargs.map_or(ptr::null_mut(), Bound::as_ptr)) };
    mem::forget(guard);
    // SAFETY: the call gives a new reference, or null with an exception set.
    unsafe { Bound::from_owned_ptr_or_err(py, result) }
}

/// Reads an attribute that may be a property.
pub fn attribute<'py>(object: &Bound<'py, PyAny>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    static GETATTR: Cached<Py<PyAny>> = Cached::new();
    call(GETATTR.import(object.py(), "builtins", "getattr")?, (object, name), None)
}

/// Compares two objects whose `__eq__` may be written in Python.
pub fn are_equal(one: &Bound<'_, PyAny>, other: &Bound<'_, PyAny>) -> PyResult<bool> {
    static EQ: Cached<Py<PyAny>> = Cached::new();
    call(EQ.import(one.py(), "operator", "eq")?, (one, other), None)?.is_truthy()
}

/// Imports a module in the way that is safe while other threads decode values too.
pub fn import<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    // The package imports this module before anything can call the extension, so looking it up runs no Python code.
    let imports = py.import(intern!(py, "treadle._serialization.imports"))?;
    call(&imports.getattr(intern!(py, "import_module"))?, (name,), None)
}

/// A value that Python code computes when it is first needed.
///
/// Unlike a once-cell, this holds no lock meanwhile, because a finalizer or a signal handler may ask for the same value
/// in the middle of that code. The value may therefore be computed more than once, and the first to finish is kept.
#[derive(Debug)]
pub struct Cached<T>(OnceLock<T>);

impl<T> Cached<T> {
    pub const fn new() -> Self {
        Self(OnceLock::new())
    }

    pub fn get(&self) -> Option<&T> {
        self.0.get()
    }

    pub fn get_or_compute(&self, compute: impl FnOnce() -> PyResult<T>) -> PyResult<&T> {
        if self.get().is_none() {
            let _computed_twice = self.0.set(compute()?);
        }
        Ok(self.get().expect("the value has been set"))
    }
}

impl<T: PyTypeCheck> Cached<Py<T>> {
    pub fn import<'py>(&self, py: Python<'py>, module: &str, name: &str) -> PyResult<&Bound<'py, T>> {
        Ok(self.get_or_compute(|| Ok(import(py, module)?.getattr(name)?.cast_into()?.unbind()))?.bind(py))
    }
}

/// Runs Python's cycle collector on a new thread, because the caller may not wait for the GIL, and the main thread may
/// be blocked for a long time. If the thread cannot be started, the collection is skipped.
pub fn collect_garbage_in_background() {
    let collect = |py: Python<'_>| call(&import(py, "gc")?.getattr("collect")?, (), None).map(drop);
    _ = thread::Builder::new().name("treadle-gc".to_owned()).spawn(move || drop(Python::try_attach(collect)));
}
