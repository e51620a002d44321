//! Implements `put` and `cancel`, and the queries about an object's status that never block.

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use treadle_core::Map;
use treadle_core::owner::{CannotForce, Status};
use treadle_core::protocol::failure::Failure::Raised;
use treadle_core::protocol::failure::stored_cause_in;

use super::failure::Failure;
use super::wait;
use crate::clock::NEVER;
use crate::refs::ObjectRef;
use crate::session;
use crate::session::waiting::SlotPolicy;
use crate::values::encode::Encoded;
use crate::values::pack;

#[pyfunction]
pub fn put_in_memory(py: Python<'_>, value: &Bound<'_, PyBytes>) -> PyResult<ObjectRef> {
    let session = session::connect::current(py)?;
    pack::put_in_memory(py, &session, Encoded::with_hints(value, &session)?)
}

#[pyfunction]
#[pyo3(signature = (value, second_copy = true))]
pub fn put(py: Python<'_>, value: &Bound<'_, PyAny>, second_copy: bool) -> PyResult<ObjectRef> {
    if value.is_exact_instance_of::<ObjectRef>() {
        return Err(PyTypeError::new_err("put() was given an ObjectRef. To store the ref itself, wrap it in a list."));
    }
    let session = session::connect::current(py)?;
    let reference = pack::put(py, &session, Encoded::with_hints(value, &session)?, second_copy)?;
    let object = reference.id()?;
    loop {
        match session.with(|owner| owner.status_for_waiters(object.record))? {
            Status::Saved => return Ok(reference),
            Status::Failed(failure) => return Err(Failure::new(object, &failure).into_error(py)),
            Status::Pending => wait::until_ready(py, &session, &[object.span()], 1, NEVER, SlotPolicy::Keep)?,
        };
    }
}

#[pyfunction]
pub fn cancel(r#ref: &ObjectRef, force: bool, recursive: bool) -> PyResult<()> {
    let (object, session) = r#ref.locate()?;
    let cancelled = session.with(|owner| owner.cancel(object.record, force, recursive))?;
    session.flush_soon();
    cancelled.map_err(|CannotForce| {
        PyValueError::new_err("An actor's method cannot be cancelled with force=True. To end the actor, use kill().")
    })
}

#[pyfunction]
pub fn cancel_if_unstarted(r#ref: &ObjectRef) -> PyResult<()> {
    let (object, session) = r#ref.locate()?;
    session.with(|owner| owner.cancel_if_unstarted(object.record))?;
    session.flush_soon();
    Ok(())
}

#[pyfunction]
pub fn runs_on(r#ref: &ObjectRef) -> PyResult<bool> {
    let (object, session) = r#ref.locate()?;
    Ok(session.with(|owner| owner.runs_on(object.record))?)
}

#[pyfunction]
pub fn is_ready(r#ref: &ObjectRef) -> PyResult<bool> {
    let (object, session) = r#ref.locate()?;
    Ok(session.with(|owner| {
        owner.status_for_waiters(object.record) != Status::Pending && !owner.would_sit_out_piece(object)
    })?)
}

#[pyfunction]
pub fn is_in_memory(r#ref: &ObjectRef) -> PyResult<bool> {
    let (object, session) = r#ref.locate()?;
    Ok(session.with(|owner| match owner.status(object.record) {
        Status::Failed(failure) => !matches!(&*failure, Raised(error) if stored_cause_in(error).is_some()),
        Status::Pending | Status::Saved => owner.has_in_memory(object.record),
    })?)
}

#[pyfunction]
pub fn failure_of(r#ref: &ObjectRef) -> PyResult<Option<Failure>> {
    let (object, session) = r#ref.locate()?;
    Ok(match session.with(|owner| owner.status_of(object))? {
        Status::Failed(failure) => Some(Failure::new(object, &failure)),
        Status::Pending | Status::Saved => None,
    })
}

#[pyfunction]
pub fn size_with_contents<'py>(py: Python<'py>, put: &ObjectRef) -> PyResult<(u64, Bound<'py, PyList>)> {
    let (object, session) = put.locate()?;
    let (bytes, pending) = session.with(|owner| owner.size_with_contents(object))?;
    session.acquire(&pending, Vec::new())?;
    Ok((bytes, ObjectRef::adopt_all(py, &session, &pending)?))
}

#[pyfunction]
pub fn lineage_store_budget(py: Python<'_>) -> PyResult<u64> {
    Ok(session::connect::current(py)?.with(|owner| owner.lineage_store_budget())?)
}

#[pyfunction]
pub fn group_by_record<'py>(refs: &Bound<'py, PyAny>) -> PyResult<Vec<(Bound<'py, ObjectRef>, usize)>> {
    let mut groups = Map::default();
    for item in refs.try_iter()? {
        let reference = item?.cast_into::<ObjectRef>()?;
        groups.entry(reference.get().id()?.record).or_insert((reference, 0)).1 += 1;
    }
    Ok(groups.into_values().collect())
}
