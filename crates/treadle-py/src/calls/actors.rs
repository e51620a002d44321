//! Creates, finds and kills actors. A handle to an actor is a ref to object zero of its constructor's record.

use std::thread;
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use treadle_core::owner::{Answer, Owner, Submission};
use treadle_core::protocol::message::NamedActor;
use treadle_core::protocol::timing::WIND_DOWN_LIMIT;

use super::failure::Failure;
use super::observability::ask_with_timeout;
use crate::clock;
use crate::refs::ObjectRef;
use crate::session::{self, Session};

/// Returns the new actor's ref. If `name` is taken, this creates nothing, and returns the ref and the description of
/// the actor that has the name.
pub(super) fn create<'py>(
    py: Python<'py>,
    session: &Session,
    constructor: Submission,
    name: Option<String>,
    description: &[u8],
) -> PyResult<(ObjectRef, Option<Bound<'py, PyBytes>>)> {
    let actor = session.with(|owner| owner.reserve_actor())?;
    let named = name.is_some();
    if let Some(name) = name {
        let claim = NamedActor { actor, description: description.to_vec().into() };
        if let Some((holder, description)) = resolve(py, session, name, Some(claim))? {
            return Ok((holder, Some(description)));
        }
    }
    session.with(|owner| owner.create_actor(actor, constructor, named))?;
    session.flush_soon();
    Ok((ObjectRef::adopt(session, actor.object(0)), None))
}

#[pyfunction]
pub fn find_actor(py: Python<'_>, name: String) -> PyResult<Option<(ObjectRef, Bound<'_, PyBytes>)>> {
    resolve(py, &*session::connect::current(py)?, name, None)
}

/// Looks up the actor that has this name. If there is none and `claim` is given, the name is registered for `claim`.
fn resolve<'py>(
    py: Python<'py>,
    session: &Session,
    name: String,
    claim: Option<NamedActor>,
) -> PyResult<Option<(ObjectRef, Bound<'py, PyBytes>)>> {
    // A name is released with the actor's last handle, and the caller may have dropped that handle just now.
    session.apply_drops()?;
    match session.ask(py, |owner| owner.resolve_name(name, claim))? {
        Answer::Name(None) => Ok(None),
        Answer::Name(Some(NamedActor { actor, description })) => {
            Ok(Some((ObjectRef::acquire(session, actor.weak_actor_handle())?, PyBytes::new(py, &description))))
        }
        Answer::Failed(object, failure) => Err(Failure::new(object, &failure).into_error(py)),
        answer => unreachable!("a name was resolved to {answer:?}"),
    }
}

#[pyfunction]
pub fn actor_names(py: Python<'_>) -> PyResult<Vec<String>> {
    let session = session::connect::current(py)?;
    session.apply_drops()?;
    match session.ask(py, Owner::list_actor_names)? {
        Answer::Names(names) => Ok(names),
        Answer::Failed(object, failure) => Err(Failure::new(object, &failure).into_error(py)),
        answer => unreachable!("the names were listed as {answer:?}"),
    }
}

/// Does nothing once the ref's session has ended.
#[pyfunction]
pub fn mark_actor(actor: &ObjectRef) {
    if let Ok((object, session)) = actor.locate() {
        _ = session.with(|owner| owner.mark_actor(object.record));
    }
}

#[pyfunction]
pub fn kill_actor(actor: &ObjectRef, restart: bool) -> PyResult<()> {
    let (object, session) = actor.locate()?;
    session.with(|owner| owner.kill_actor(object.record, restart))?;
    session.flush();
    Ok(())
}

/// Waits while actors that have ended in good order wind down, because the job's end would kill them before they had
/// finished their files. A node that does not answer is passed over.
#[pyfunction]
pub fn await_ended_actors(py: Python<'_>) -> PyResult<()> {
    const ASK_EVERY: Duration = Duration::from_millis(5);
    let Some(session) = session::connect::existing() else { return Ok(()) };
    _ = session.apply_drops();
    session.flush();
    let deadline = clock::now() + WIND_DOWN_LIMIT;
    for node in session.with(|owner| owner.former_hosts_of_actors()).unwrap_or_default() {
        while clock::now() < deadline {
            match ask_with_timeout(py, &session, |owner| owner.ask_if_winding_down(node)) {
                Ok(Some(Answer::WindingDown(true))) => py.detach(|| thread::sleep(ASK_EVERY)),
                // The error of a job that has ended meanwhile is of no interest, but that of a signal handler is.
                Err(error) if session.check_open().is_ok() => return Err(error),
                _ => break,
            }
            py.check_signals()?;
        }
    }
    Ok(())
}
