//! Calls Python code safely from a thread that may outlive the interpreter.
//!
//! Before Python 3.14, a daemon thread that asks for the GIL while the program exits is ended by unwinding its stack.
//! If the unwinding reaches a foreign call that Rust assumes cannot unwind, the whole process aborts with no message.
//! [`call`] stops the unwinding before that happens.

use std::{hint, mem, ptr, thread};

use pyo3::IntoPyObjectExt;
use pyo3::ffi::PyObject;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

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

/// Runs Python's cycle collector on a new thread, because the caller may not wait for the GIL, and the main thread may
/// be blocked for a long time. If the thread cannot be started, the collection is skipped.
pub fn collect_garbage_in_background() {
    let collect = |py: Python<'_>| call(&py.import("gc")?.getattr("collect")?, (), None).map(drop);
    _ = thread::Builder::new().name("treadle-gc".to_owned()).spawn(move || drop(Python::try_attach(collect)));
}
