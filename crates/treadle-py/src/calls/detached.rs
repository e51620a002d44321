//! What the keeper and the callers of a detached actor need of their owners. Python knows such an actor by its id in hex.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use treadle_core::owner::{Answer, Owner};
use treadle_core::protocol::failure::Loss;
use treadle_core::protocol::ids::{Attempt, AttemptId, RecordId};
use treadle_core::protocol::message::ExplainTarget;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{LEASE, LEASE_SLACK};

use super::failure::Failure;
use super::observability::ask_with_timeout;
use crate::convert::parse_group_id;
use crate::refs::ObjectRef;
use crate::{clock, session};

/// Calls the owner about the record of a ref, and sends what that gives rise to.
fn act_on(record: &ObjectRef, act: impl FnOnce(&mut Owner, RecordId)) -> PyResult<()> {
    let (object, session) = record.locate()?;
    session.with(|owner| act(owner, object.record))?;
    session.flush();
    Ok(())
}

#[pyfunction]
pub fn create_proxy(py: Python<'_>) -> PyResult<ObjectRef> {
    let session = session::connect::current(py)?;
    Ok(ObjectRef::adopt(&session, session.with(Owner::create_proxy)?.object(0)))
}

#[pyfunction]
pub fn point_proxy(proxy: &ObjectRef, actor: &str) -> PyResult<()> {
    let actor = parse_group_id(actor)?;
    act_on(proxy, |owner, proxy| owner.point_proxy(proxy, actor))
}

#[pyfunction]
pub fn end_proxy(proxy: &ObjectRef, reason: &str) -> PyResult<()> {
    act_on(proxy, |owner, proxy| owner.end_proxy(proxy, reason))
}

#[pyfunction]
pub fn doubt_about_proxy(proxy: &ObjectRef) -> PyResult<Option<&'static str>> {
    let (object, session) = proxy.locate()?;
    let doubt = session.with(|owner| owner.doubt_about_proxy(object.record))?;
    Ok(doubt.map(|has_ended| if has_ended { "ended" } else { "silent" }))
}

#[pyfunction]
pub fn proxied_calls_at_risk() -> usize {
    session::connect::existing().and_then(|it| it.with(|owner| owner.proxied_calls_at_risk()).ok()).unwrap_or(0)
}

#[pyfunction]
pub fn ask_owner_about(py: Python<'_>, actor: &str) -> PyResult<&'static str> {
    let (actor, session) = (parse_group_id(actor)?, session::connect::current(py)?);
    Ok(match ask_with_timeout(py, &session, |owner| owner.ask_if_actor_lives(actor))? {
        Some(Answer::ActorLives(true)) => "has it",
        Some(Answer::ActorLives(false) | Answer::ActorIsEnding) => "lacks it",
        Some(Answer::Unanswered(Loss::OwnerDied)) => "dead",
        _ => "silent",
    })
}

#[pyfunction]
pub fn note_name(py: Python<'_>, name: String, is_shared: bool) -> PyResult<bool> {
    let session = session::connect::current(py)?;
    match session.ask(py, |owner| owner.note_name(name, is_shared))? {
        Answer::Names(noted) => Ok(!noted.is_empty()),
        Answer::Failed(object, failure) => Err(Failure::new(object, &failure).into_error(py)),
        answer => unreachable!("a name was noted as {answer:?}"),
    }
}

#[pyfunction]
pub fn variables_of_job(py: Python<'_>) -> PyResult<BTreeMap<&'static str, String>> {
    let origin = session::connect::current(py)?.with(|owner| owner.job().map(|job| job.origin.clone()))?;
    let variables = origin.map(|it| {
        [
            ("TREADLE_USER", it.user),
            ("TREADLE_PRIORITY", it.priority.to_string()),
            ("TREADLE_PATIENCE", it.patience.to_string()),
        ]
    });
    Ok(variables.into_iter().flatten().collect())
}

#[pyfunction]
pub fn announce_actor(py: Python<'_>) -> PyResult<ObjectRef> {
    let session = session::connect::current(py)?;
    Ok(ObjectRef::adopt(&session, session.with(Owner::announce_actor)?.object(0)))
}

#[pyfunction]
pub fn restarts_left(actor: &ObjectRef) -> PyResult<Option<u32>> {
    let (object, session) = actor.locate()?;
    Ok(session.with(|owner| owner.restarts_left(object.record))?)
}

#[pyfunction]
pub fn share_groups(py: Python<'_>) -> PyResult<()> {
    Ok(session::connect::current(py)?.with(Owner::share_groups)?)
}

#[pyfunction]
pub fn lease_clock() -> u64 {
    clock::now().0
}

#[pyfunction]
pub fn lease_seconds() -> f64 {
    (LEASE + LEASE_SLACK).as_secs_f64()
}

#[pyfunction]
pub fn set_mandate(py: Python<'_>, confirmed_at: u64) -> PyResult<()> {
    Ok(session::connect::current(py)?.with(|owner| owner.set_mandate(Time(confirmed_at)))?)
}

/// A channel keeps its order, so a node that answers any question has acted on the earlier request to stop the actor.
#[pyfunction]
pub fn has_stopped_everywhere(py: Python<'_>, actor: &ObjectRef) -> PyResult<bool> {
    let (object, session) = actor.locate()?;
    let instance = AttemptId { record: object.record, attempt: Attempt(0) };
    for node in session.with(|owner| owner.leaseholders())? {
        let answer = ask_with_timeout(py, &session, |owner| owner.explain(ExplainTarget::Node(node, instance)))?;
        if !matches!(answer, Some(Answer::Explanation(_))) {
            return Ok(false);
        }
    }
    Ok(true)
}
