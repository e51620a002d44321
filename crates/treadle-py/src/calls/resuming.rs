//! Makes a driver a life of a named run, and says what it has adopted.

use pyo3::prelude::*;
use treadle_core::owner::{Answer, Verdict};

use crate::refs::ObjectRef;
use crate::session;

#[pyfunction]
pub fn open_run(py: Python<'_>, name: String) -> PyResult<(usize, usize)> {
    match session::connect::current(py)?.ask(py, |owner| owner.open_run(name))? {
        Answer::RunOpened { earlier_lives, finished_tasks } => Ok((earlier_lives, finished_tasks)),
        answer => unreachable!("a run was opened with {answer:?}"),
    }
}

#[pyfunction]
pub fn adoption_of(r#ref: &ObjectRef) -> PyResult<Option<(bool, String)>> {
    let (object, session) = r#ref.locate()?;
    session.flush();
    let verdict = session.with(|owner| owner.verdict(object.record))?;
    Ok(verdict.and_then(|verdict| Some((verdict == Verdict::Adopted, verdict.describe()?))))
}
