//! Creates, finds and kills actors. A handle to an actor is a ref to object zero of its constructor's record.

use std::time::Duration;
use std::{mem, thread};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use treadle_core::owner::{Answer, Owner, Submission};
use treadle_core::protocol::failure::{Loss, lost};
use treadle_core::protocol::message::NamedActor;
use treadle_core::protocol::timing::{LAST_TURN_LIMIT, WIND_DOWN_LIMIT};

use super::failure::Failure;
use super::observability::ask_with_timeout;
use crate::clock;
use crate::refs::ObjectRef;
use crate::session::{self, Session};
use crate::timing::{ASK_ABOUT_ENDINGS_EVERY, ASK_FOR_NAME_EVERY};
use crate::worker::task::ancestry;

/// Returns the new actor's ref. If `name` is taken, this creates nothing, and returns the ref and the description of
/// the actor that has the name. A caller that `will_use_holder` waits for that actor's owner to say that it lives. If
/// the holder is ending with its creator, this waits for the name.
pub(super) fn create<'py>(
    py: Python<'py>,
    session: &Session,
    constructor: Submission,
    name: Option<String>,
    description: &[u8],
    will_use_holder: bool,
) -> PyResult<(ObjectRef, Option<Bound<'py, PyBytes>>)> {
    // Each further round follows the end of another actor that had the name, or a wait for that.
    let actor = loop {
        let actor = session.with(|owner| owner.reserve_actor())?;
        let Some(name) = name.clone() else { break actor };
        let claim = NamedActor { actor, description: description.to_vec().into() };
        let Some((holder, description)) = resolve(py, session, name, Some(claim))? else { break actor };
        let found = holder.object().record;
        let ask = |owner: &mut Owner| owner.ask_if_actor_lives(found);
        match if will_use_holder { Some(session.ask(py, ask)?) } else { ask_with_timeout(py, session, ask)? } {
            Some(Answer::ActorLives(false) | Answer::Unanswered(Loss::OwnerDied)) => {
                session.with(|owner| owner.release_name(found))?
            }
            // A last call would be waiting for itself.
            Some(Answer::ActorIsEnding) if !ancestry::is_last_call(py)? => {
                drop(holder);
                session.apply_drops()?;
                pause(py, ASK_FOR_NAME_EVERY)?;
            }
            Some(Answer::Unanswered(cause)) => {
                let loss = lost(holder.object(), cause);
                if !session.with(|owner| owner.sits_out(&loss))? {
                    return Err(Failure::new(holder.object(), &loss).into_error(py));
                }
                pause(py, ASK_FOR_NAME_EVERY)?;
            }
            _ => return Ok((holder, Some(description))),
        }
    };
    session.with(|owner| owner.create_actor(actor, constructor, name.is_some()))?;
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
    // Whoever would have created the actor keeps it alive, since its creator may be an attempt that has lost to this one.
    let is_weak = claim.is_none();
    match session.ask(py, |owner| owner.resolve_name(name, claim))? {
        Answer::Name(None) => Ok(None),
        Answer::Name(Some(NamedActor { actor, description })) => {
            let handle = if is_weak { actor.weak_actor_handle() } else { actor.object(0) };
            let handle = ObjectRef::acquire(session, handle)?;
            session.with(|owner| owner.note_unrepeatable())?;
            Ok(Some((handle, PyBytes::new(py, &description))))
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

/// Waits while the actors that have ended in good order, and the workers that have anything left, end as programs do. The job's end
/// would kill them. A node, or the creator of a living actor, that does not answer is waited for until it is given up on.
/// Returns the job's first failure of an ending, and the first output that it has lost.
#[pyfunction]
pub fn await_endings(py: Python<'_>) -> PyResult<(Option<String>, Option<String>)> {
    let Some(session) = session::connect::existing() else { return Ok((None, None)) };
    _ = session.apply_drops();
    session.flush();
    let deadline = clock::now() + WIND_DOWN_LIMIT;
    while clock::now() < deadline && !session.with(Owner::has_dropped_unused_handles).unwrap_or(true) {
        session.flush();
        py.check_signals()?;
    }
    session.flush();
    let mut is_out_of_time = ask_while_any_winds_down(py, &session, false)?;
    // What a function has left may call an actor, or have its last handle. So the actors that are still in use end last.
    if end_programs(py, &session, false)? && !is_out_of_time {
        is_out_of_time = ask_while_any_winds_down(py, &session, false)?;
    }
    if is_out_of_time {
        ask_while_any_winds_down(py, &session, true)?;
    }
    _ = session.with(Owner::ask_for_last_reports);
    let deadline = clock::now() + WIND_DOWN_LIMIT;
    wait_while(py, &session, |owner| clock::now() < deadline && owner.awaits_last_reports(!is_out_of_time))?;
    end_programs(py, &session, false)?;
    end_programs(py, &session, true)?;
    _ = session.with(Owner::cut_actors_short);
    wait_while(py, &session, |owner| owner.is_cutting_actors_short())?;
    let conclusion = session.with(Owner::conclude_endings).unwrap_or_default();
    session.flush();
    Ok((conclusion.failure, conclusion.lost_output))
}

/// Returns whether there were any to end.
fn end_programs(py: Python<'_>, session: &Session, of_actors: bool) -> PyResult<bool> {
    let are_any = session.with(|owner| owner.ask_for_exits(of_actors)).unwrap_or(false);
    wait_while(py, session, Owner::await_exits)?;
    Ok(are_any)
}

fn wait_while(py: Python<'_>, session: &Session, must_wait: impl Fn(&mut Owner) -> bool) -> PyResult<()> {
    while session.with(&must_wait).unwrap_or(false) {
        session.flush();
        pause(py, ASK_ABOUT_ENDINGS_EVERY)?;
    }
    Ok(())
}

fn pause(py: Python<'_>, time: Duration) -> PyResult<()> {
    py.detach(|| thread::sleep(time));
    py.check_signals()
}

/// Returns whether the time has run out. Until the last turn, it begins anew whenever another actor begins to end.
fn ask_while_any_winds_down(py: Python<'_>, session: &Session, is_last_turn: bool) -> PyResult<bool> {
    let mut deadline = clock::now() + if is_last_turn { LAST_TURN_LIMIT } else { WIND_DOWN_LIMIT };
    let (mut may_be_any, mut turns) = (true, 0);
    // An actor that ends may drop the handles of others, so every node is asked again.
    while mem::take(&mut may_be_any) && clock::now() < deadline {
        for (node, creator) in session.with(|owner| owner.hosts_of_ending_actors()).unwrap_or_default() {
            if clock::now() >= deadline {
                break;
            }
            match ask_with_timeout(py, session, |owner| owner.ask_if_winding_down(node, creator, is_last_turn)) {
                Ok(answer) => may_be_any |= !matches!(answer, Some(Answer::WindingDown(false))),
                // The error of a job that has ended meanwhile is of no interest, but that of a signal handler is.
                Err(error) => return if session.check_open().is_ok() { Err(error) } else { Ok(false) },
            }
        }
        if may_be_any {
            pause(py, ASK_ABOUT_ENDINGS_EVERY)?;
        }
        let turns_now = session.with(|owner| owner.turns_begun()).unwrap_or(turns);
        if mem::replace(&mut turns, turns_now) != turns_now && !is_last_turn {
            deadline = clock::now() + WIND_DOWN_LIMIT;
        }
    }
    Ok(clock::now() >= deadline)
}
