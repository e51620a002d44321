//! Refs inside pickles. Our encoder collects those that it meets, so that the value can keep them alive. Nobody can
//! tell when any other pickle is gone, so its refs are pinned for as long as this process lives.

use std::cell::RefCell;
use std::mem;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyTuple};
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::wire;

use super::ObjectRef;
use crate::session::{self, ClusterId};

thread_local! {
    static COLLECTED: RefCell<Option<Vec<Py<ObjectRef>>>> = const { RefCell::new(None) };
}

/// Runs `pickle`, which may itself encode other values, and returns the refs that it met.
pub fn collecting<T>(pickle: impl FnOnce() -> T) -> (T, Vec<Py<ObjectRef>>) {
    let outer = COLLECTED.replace(Some(Vec::new()));
    let result = pickle();
    (result, COLLECTED.replace(outer).unwrap_or_default())
}

pub(super) fn reduce<'py>(reference: &Bound<'py, ObjectRef>) -> PyResult<Bound<'py, PyTuple>> {
    static RESTORE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = reference.py();
    let cluster = if reference.get().is_nil() { None } else { Some(keep_alive(reference)?) };
    let state = PyBytes::new(py, &wire::to_bytes(&(cluster, reference.get().object())));
    (RESTORE.import(py, "treadle._native", "_restore_ref")?, (state,)).into_pyobject(py)
}

fn keep_alive(reference: &Bound<'_, ObjectRef>) -> PyResult<ClusterId> {
    let (_, session) = reference.get().locate()?;
    let held = reference.clone().unbind();
    COLLECTED.with_borrow_mut(|collected| match collected {
        Some(collected) => collected.push(held),
        None => mem::forget(held),
    });
    Ok(session.cluster)
}

#[pyfunction(name = "_restore_ref")]
pub fn restore_ref(state: &[u8]) -> PyResult<ObjectRef> {
    let (cluster, object): (Option<ClusterId>, ObjectId) =
        wire::from_bytes(state).map_err(|error| PyValueError::new_err(format!("Not a pickled ObjectRef: {error}.")))?;
    match session::connect::existing() {
        Some(session) if cluster == Some(session.cluster) => ObjectRef::acquire(&session, object),
        _ => Ok(ObjectRef::uncounted(object)),
    }
}
