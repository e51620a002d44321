//! Tells a library's scheduler where objects and actors are, and which objects have been freed. Nothing here blocks.

use std::sync::{Arc, Mutex, Weak};

use pyo3::prelude::*;
use treadle_core::owner::ActorPhase;
use treadle_core::protocol::ids::{NodeId, ObjectId};

use crate::refs::ObjectRef;
use crate::session::{self, Session};
use crate::sync::lock;

#[pyfunction]
pub fn place_of(r#ref: &ObjectRef) -> PyResult<Option<(u64, Vec<String>)>> {
    let (object, session) = r#ref.locate()?;
    let place = session.with(|owner| owner.place_of(object))?;
    Ok(place.map(|place| (place.bytes, place.holders.iter().map(NodeId::to_string).collect())))
}

#[pyfunction]
pub fn phase_of(actor: &ObjectRef) -> PyResult<Option<&'static str>> {
    let (object, session) = actor.locate()?;
    Ok(session.with(|owner| owner.phase_of(object.record))?.map(|(phase, _)| match phase {
        ActorPhase::Starting => "starting",
        ActorPhase::Alive => "alive",
        ActorPhase::Unavailable => "unavailable",
        ActorPhase::Dead => "dead",
    }))
}

#[pyfunction]
pub fn nodes_of_own_actors(py: Python<'_>) -> PyResult<Vec<(String, String)>> {
    Ok(session::connect::current(py)?.with(|owner| {
        owner.own_actors().filter_map(|id| Some((id.to_string(), owner.phase_of(id)?.1?.to_string()))).collect()
    })?)
}

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct FreedObjects {
    session: Weak<Session>,
    watched: Mutex<Vec<(ObjectId, u64)>>,
}

#[pymethods]
impl FreedObjects {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        Ok(Self { session: Arc::downgrade(&session::connect::current(py)?), watched: Mutex::default() })
    }

    fn watch(&self, r#ref: &ObjectRef, token: u64) -> PyResult<()> {
        let object = r#ref.id()?;
        lock(&self.watched).push((object, token));
        Ok(())
    }

    fn take(&self) -> PyResult<Vec<u64>> {
        let Some(session) = self.session.upgrade() else { return Ok(Vec::new()) };
        session.apply_drops()?;
        session.flush_later();
        Ok(session.with(|owner| {
            let mut watched = lock(&self.watched);
            watched.extract_if(.., |(object, _)| !owner.is_referenced(*object)).map(|(_, token)| token).collect()
        })?)
    }
}
