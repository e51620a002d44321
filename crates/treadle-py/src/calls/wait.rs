//! `wait`: splits a list of refs into ready and not. Programs call it in a loop on long lists, so it reads each ref
//! once, stops asking at the last one that it needs, and builds its answer from slices.

use std::hash::BuildHasher;
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyList;
use rustc_hash::FxBuildHasher;
use treadle_core::Set;
use treadle_core::owner::{Owner, Status, Waited};
use treadle_core::protocol::failure;
use treadle_core::protocol::ids::{ObjectId, Span};
use treadle_core::protocol::time::Time;

use super::failure::Failure;
use super::feed::{Feed, LOOK_AGAIN_AFTER};
use crate::refs::ObjectRef;
use crate::session::waiting::{Look, Slot};
use crate::session::{self, CHUNK, Session};
use crate::{clock, hooks};

/// Waiting on this many in one step would hold the owner for milliseconds.
const LONG_LIST: usize = 8 * CHUNK;

type Lists<'py> = (Bound<'py, PyList>, Bound<'py, PyList>);
type Lost = Vec<(Span, Arc<failure::Failure>)>;

#[pyfunction]
#[pyo3(signature = (refs, num_returns = 1, timeout = None))]
pub fn wait<'py>(refs: &Bound<'py, PyAny>, num_returns: i64, timeout: Option<f64>) -> PyResult<Lists<'py>> {
    let py = refs.py();
    // The copy holds the refs, whatever other threads do to the list meanwhile.
    let items = refs.cast::<PyList>().map_err(|_| not_refs(refs))?.get_slice(0, usize::MAX);
    let deadline = clock::deadline(timeout)?;
    if items.is_empty() {
        return Ok((PyList::empty(py), items));
    }
    let (spans, _stand_ins) = spans_of(&items)?;
    if overlap(&spans) {
        return Err(PyValueError::new_err("wait() needs a list of unique refs, but this one has a ref twice."));
    }
    let needed = usize::try_from(num_returns).ok().filter(|needed| (1..=items.len()).contains(needed));
    let needed = needed.ok_or_else(|| {
        PyValueError::new_err(format!("'num_returns' must be from 1 to {}, the number of refs.", items.len()))
    })?;

    let session = session::connect::current(py)?;
    let mut ready = first_ready(&session, &spans, needed)?;
    if count(&ready) < needed {
        let lost = if spans.len() < LONG_LIST {
            until_ready(py, &session, &spans, needed, deadline, Slot::GiveUp)?
        } else {
            until_ready_by_feed(py, &session, &spans, needed, deadline)?
        };
        if !lost.is_empty() {
            return Err(lost_error(&items, &lost)?);
        }
        ready = first_ready(&session, &spans, needed)?;
    }
    split(items, &ready)
}

/// Returns when enough are ready or time is up, or else with those that are lost.
pub fn until_ready(
    py: Python<'_>,
    session: &Session,
    spans: &[Span],
    needed: usize,
    deadline: Time,
    slot: Slot,
) -> PyResult<Lost> {
    let lost = session.block_on(py, deadline, |state, visit| match state.owner.wait(spans, needed) {
        Waited::Enough => Look::Found(Vec::new()),
        Waited::Lost(lost) => Look::Found(lost),
        Waited::Pending(operation) => visit.hold(&mut state.owner, operation, slot),
    })?;
    Ok(lost.unwrap_or_default())
}

/// The same, without ever showing the owner the whole list.
fn until_ready_by_feed(
    py: Python<'_>,
    session: &Arc<Session>,
    spans: &[Span],
    needed: usize,
    deadline: Time,
) -> PyResult<Lost> {
    let loss = |owner: &Owner, span: Span| match owner.status(span.record) {
        Status::Failed(failure) if failure.is_loss() => Some(vec![(span, failure)]),
        _ => Some(owner.lost_parts(span).collect::<Lost>()).filter(|parts| !parts.is_empty()),
    };
    let (mut feed, mut heard) = (Feed::following(session, spans)?, 0);
    loop {
        let look_at = deadline.min(clock::now() + LOOK_AGAIN_AFTER);
        while heard < needed
            && clock::now() < look_at
            && let Some(tokens) = feed.take_by(py, CHUNK, look_at)?
        {
            heard += tokens.into_iter().map(|token| spans[token as usize].count()).sum::<usize>();
        }
        if count(&first_ready(session, spans, needed)?) >= needed {
            return Ok(Vec::new());
        }
        let lost = session.sift(spans, loss)?.concat();
        if !lost.is_empty() || clock::now() >= deadline {
            return Ok(lost);
        }
        // What was heard of as lost has been found again, and is pending.
        if heard >= needed {
            (feed, heard) = (Feed::following(session, spans)?, 0);
        }
    }
}

fn not_refs(found: &Bound<'_, PyAny>) -> PyErr {
    PyTypeError::new_err(format!("wait() takes a list of ObjectRefs or generators, but found {}.", found.get_type()))
}

/// The ref that an item stands for: itself, or a generator's next.
fn ref_of(item: Bound<'_, PyAny>) -> PyResult<Bound<'_, ObjectRef>> {
    item.cast_into_exact().or_else(|other| {
        let other = other.into_inner();
        let method = other.getattr_opt(intern!(other.py(), "_ref_to_wait_on"))?.ok_or_else(|| not_refs(&other))?;
        Ok(method.call0()?.cast_into_exact()?)
    })
}

/// The objects listed, and the refs that stand in for items which are not refs.
fn spans_of<'py>(items: &Bound<'py, PyList>) -> PyResult<(Vec<Span>, Vec<Bound<'py, ObjectRef>>)> {
    let (mut spans, mut stand_ins) = (Vec::with_capacity(items.len().min(1 << 14)), Vec::new());
    for item in items {
        if let Ok(reference) = item.cast_exact::<ObjectRef>() {
            Span::push(&mut spans, reference.get().id()?);
        } else {
            let reference = ref_of(item)?;
            Span::push(&mut spans, reference.get().id()?);
            stand_ins.push(reference);
        }
    }
    Ok((spans, stand_ins))
}

fn overlap(spans: &[Span]) -> bool {
    let apart = |before: &Span, after: &Span| (before.record, before.end) <= (after.record, after.start);
    // Refs are mostly listed in the order that they were made.
    if spans.is_sorted_by(apart) || all_of_different_records(spans) {
        return false;
    }
    let mut sorted = spans.to_vec();
    sorted.sort();
    !sorted.is_sorted_by(apart)
}

/// Several times quicker than sorting. It may say no when the answer is yes, but hardly ever does.
fn all_of_different_records(spans: &[Span]) -> bool {
    let mut seen = Set::with_capacity_and_hasher(2 * spans.len(), FxBuildHasher);
    spans.iter().all(|span| seen.insert(FxBuildHasher.hash_one(span.record)))
}

/// The places in the list of the first `needed` objects that are ready, or of all that are.
fn first_ready(session: &Session, spans: &[Span], mut needed: usize) -> PyResult<Vec<Range<usize>>> {
    let mut ready: Vec<Range<usize>> = Vec::new();
    let mut place = 0;
    for chunk in spans.chunks(CHUNK) {
        let owner = &session.state()?.owner;
        for span in chunk {
            if is_ready(&owner.status(span.record)) {
                // The pieces between one lost part and the next are ready. Nearly always that is the whole span.
                let mut from = span.start;
                let gaps = owner.lost_parts(*span).map(|(part, _)| part.indices());
                for gap in gaps.chain(iter::once(span.end..span.end)) {
                    let (first, taken) =
                        (place + (from - span.start) as usize, needed.min((gap.start - from) as usize));
                    match ready.last_mut() {
                        Some(run) if run.end == first => run.end += taken,
                        _ if taken == 0 => {}
                        _ => ready.push(first..first + taken),
                    }
                    (needed, from) = (needed - taken, gap.end);
                    if needed == 0 {
                        return Ok(ready);
                    }
                }
            }
            place += span.count();
        }
    }
    Ok(ready)
}

fn is_ready(status: &Status) -> bool {
    match status {
        Status::Pending => false,
        Status::Saved => true,
        Status::Failed(failure) => !failure.is_loss(),
    }
}

fn count(places: &[Range<usize>]) -> usize {
    places.iter().map(Range::len).sum()
}

fn split<'py>(items: Bound<'py, PyList>, ready: &[Range<usize>]) -> PyResult<Lists<'py>> {
    if let [run] = ready {
        let taken = items.get_slice(run.start, run.end);
        items.del_slice(run.start, run.end)?;
        return Ok((taken, items));
    }
    let (taken, rest) = (PyList::empty(items.py()), PyList::empty(items.py()));
    let extend = |list: &Bound<'py, PyList>, run: Range<usize>| {
        list.set_slice(usize::MAX, usize::MAX, &items.get_slice(run.start, run.end))
    };
    let mut place = 0;
    for run in ready {
        extend(&rest, place..run.start)?;
        extend(&taken, run.clone())?;
        place = run.end;
    }
    extend(&rest, place..items.len())?;
    Ok((taken, rest))
}

fn lost_error(items: &Bound<'_, PyList>, lost: &Lost) -> PyResult<PyErr> {
    let objects: Set<ObjectId> = lost.iter().flat_map(|(span, _)| span.objects()).collect();
    let mut refs = Vec::new();
    for item in items {
        let reference = ref_of(item)?;
        if objects.contains(&reference.get().id()?) {
            refs.push(reference);
        }
    }
    let (span, failure) = &lost[0];
    Ok(hooks::error(items.py(), "lost_error", (refs, Failure::new(span.first(), failure))))
}
