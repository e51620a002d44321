//! Makes a driver a life of a named run, and says what it has adopted.

use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::owner::{Answer, Verdict};

use crate::refs::ObjectRef;
use crate::{path_states, session};

#[pyfunction]
pub fn open_run(py: Python<'_>, name: String) -> PyResult<(usize, usize)> {
    match session::connect::current(py)?.ask(py, |owner| owner.open_run(name))? {
        Answer::RunOpened { earlier_lives, finished_tasks } => Ok((earlier_lives, finished_tasks)),
        answer => unreachable!("a run was opened with {answer:?}"),
    }
}

#[pyfunction]
pub fn check_sightings(py: Python<'_>, on_ready: &Bound<'_, PyAny>) -> PyResult<()> {
    let session = session::connect::current(py);
    on_ready.call0()?;
    let (session, mut holds) = (session?, Vec::new());
    loop {
        let Answer::SightingsToCheck(sightings) = session.ask(py, |owner| owner.check_sightings(&holds))? else {
            return Ok(());
        };
        // Many workers have seen the same.
        let mut known = Map::default();
        let check = |it| *known.entry(it).or_insert_with(|| path_states::still_holds(it));
        holds = py.detach(|| sightings.iter().map(check).collect());
    }
}

#[pyfunction]
pub fn adoption_of(r#ref: &ObjectRef) -> PyResult<Option<(bool, String)>> {
    let (object, session) = r#ref.locate()?;
    session.flush();
    let verdict = session.with(|owner| owner.verdict(object.record))?;
    Ok(verdict.and_then(|verdict| Some((verdict == Verdict::Adopted, verdict.describe()?))))
}
