//! Implements `wait`, which splits a list of refs into those that are ready and the rest.
//!
//! Programs call `wait` in a loop on long lists. So this module checks only what is new in a list, stops asking the owner
//! as soon as enough are ready, and builds its result from slices of the list.

use std::hash::BuildHasher;
use std::iter;
use std::ops::{Range, RangeInclusive};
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

use super::completion_queue::CompletionQueue;
use super::failure::Failure;
use crate::interpreter;
use crate::refs::{ObjectRef, checked_list, lazy};
use crate::session::waiting::{Poll, SlotPolicy};
use crate::session::{self, CHUNK, Session};
use crate::timing::CHECK_FOR_LOSSES_EVERY;
use crate::{clock, hooks};

/// A list of this many spans is waited for through a completion queue, because giving the owner the whole list in one
/// step would hold its lock for milliseconds.
const LONG_LIST: usize = 8 * CHUNK;
/// A shorter list is checked quickly anyway, and a longer one would take too much memory to remember.
const REMEMBERED_LENGTHS: RangeInclusive<usize> = 64..=1 << 20;
/// A call that asks for more than this part of its list is not likely to be one of many.
const LOOP_TAKES_ONE_IN: usize = 16;

type Lists<'py> = (Bound<'py, PyList>, Bound<'py, PyList>);
type Lost = Vec<(Span, Arc<failure::Failure>)>;

#[pyfunction]
#[pyo3(signature = (refs, num_returns = 1, timeout = None))]
pub fn wait<'py>(refs: &Bound<'py, PyAny>, num_returns: i64, timeout: Option<f64>) -> PyResult<Lists<'py>> {
    let py = refs.py();
    let items = lazy::copy_of_list(refs)?.ok_or_else(|| not_refs(refs))?;
    let deadline = clock::deadline(timeout)?;
    if items.is_empty() {
        return Ok((PyList::empty(py), items));
    }
    let needed = usize::try_from(num_returns).ok().filter(|needed| (1..=items.len()).contains(needed));
    let is_in_loop = REMEMBERED_LENGTHS.contains(&items.len())
        && needed.is_some_and(|needed| needed <= items.len() / LOOP_TAKES_ONE_IN);
    if let Some(needed) = needed.filter(|_| is_in_loop)
        && let Some(session) = session::connect::existing()
        && checked_list::confirms(&items)
    {
        let spans = items.iter().filter_map(|item| Some(item.cast_exact::<ObjectRef>().ok()?.get().object().span()));
        let ready = first_ready(py, &session, spans, needed)?;
        if count(&ready) == needed {
            return split(items, &ready);
        }
        let (spans, _) = spans_of(&items)?;
        return split_when_ready(&session, items, &spans, ready, needed, deadline);
    }

    let (spans, stand_ins) = spans_of(&items)?;
    if overlap(&spans) {
        return Err(PyValueError::new_err("wait() needs a list of unique refs, but this one has a ref twice."));
    }
    let needed = needed.ok_or_else(|| {
        PyValueError::new_err(format!("'num_returns' must be from 1 to {}, the number of refs.", items.len()))
    })?;
    if is_in_loop && stand_ins.is_empty() {
        checked_list::remember(&items);
    }
    let session = session::connect::current(py)?;
    let ready = first_ready(py, &session, spans.iter().copied(), needed)?;
    split_when_ready(&session, items, &spans, ready, needed, deadline)
}

/// Blocks unless enough of the items are `ready` already.
fn split_when_ready<'py>(
    session: &Arc<Session>,
    items: Bound<'py, PyList>,
    spans: &[Span],
    mut ready: Vec<Range<usize>>,
    needed: usize,
    deadline: Time,
) -> PyResult<Lists<'py>> {
    let py = items.py();
    if count(&ready) < needed {
        let lost = if spans.len() < LONG_LIST {
            until_ready(py, session, spans, needed, deadline, SlotPolicy::Release)?
        } else {
            until_ready_in_chunks(py, session, spans, needed, deadline)?
        };
        if !lost.is_empty() {
            if lost[0].1.is_transient() {
                session.lend_slot_to_rerun(lost[0].0.record)?;
            }
            return Err(lost_error(&items, &lost)?);
        }
        ready = first_ready(py, session, spans.iter().copied(), needed)?;
    }
    split(items, &ready)
}

/// Blocks until `needed` objects are ready or the deadline passes, and then returns an empty list. If losses keep
/// enough objects from being ready, this returns the lost ones instead.
pub fn until_ready(
    py: Python<'_>,
    session: &Session,
    spans: &[Span],
    needed: usize,
    deadline: Time,
    slot: SlotPolicy,
) -> PyResult<Lost> {
    let lost = session.block_on(py, deadline, |state, guard| match state.owner.wait(spans, needed) {
        Waited::Enough => Poll::Ready(Vec::new()),
        Waited::Lost(lost) => Poll::Ready(lost),
        Waited::Pending(operation) => guard.wait_for(&mut state.owner, operation, slot),
    })?;
    Ok(lost.unwrap_or_default())
}

/// Does what [`until_ready`] does, but gives the owner only one chunk of the list at a time.
fn until_ready_in_chunks(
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
    let (mut queue, mut reported) = (CompletionQueue::watching(session, spans)?, 0);
    loop {
        let check_at = deadline.min(clock::now() + CHECK_FOR_LOSSES_EVERY);
        while reported < needed
            && clock::now() < check_at
            && let Some(tokens) = queue.take_by(py, CHUNK, check_at)?
        {
            reported += tokens.into_iter().map(|token| spans[token as usize].count()).sum::<usize>();
        }
        if count(&first_ready(py, session, spans.iter().copied(), needed)?) >= needed {
            return Ok(Vec::new());
        }
        let losses = session.filter_map_spans(spans, loss)?.concat();
        let mut lost = Vec::new();
        for chunk in losses.chunks(CHUNK) {
            session.with(|owner| lost.extend(chunk.iter().filter(|(_, loss)| !owner.sits_out(loss)).cloned()))?;
        }
        if !lost.is_empty() || clock::now() >= deadline {
            return Ok(lost);
        }
        // The queue has reported enough objects, yet too few are ready. So an object that was lost has become pending
        // again, and a new queue must watch it.
        if reported >= needed {
            // A queue reports a record at once if only a part of it is lost.
            if let Some(&(part, _)) = losses.first() {
                until_ready(py, session, &[part], part.count(), check_at, SlotPolicy::Release)?;
            }
            (queue, reported) = (CompletionQueue::watching(session, spans)?, 0);
        }
    }
}

fn not_refs(found: &Bound<'_, PyAny>) -> PyErr {
    PyTypeError::new_err(format!("wait() takes a list of ObjectRefs or generators, but found {}.", found.get_type()))
}

/// Returns the item itself if it is a ref, or the ref of its next item if it is a generator.
fn ref_of(item: Bound<'_, PyAny>) -> PyResult<Bound<'_, ObjectRef>> {
    item.cast_into_exact().or_else(|other| {
        let other = other.into_inner();
        let method = other.getattr_opt(intern!(other.py(), "_ref_to_wait_on"))?.ok_or_else(|| not_refs(&other))?;
        Ok(interpreter::call(&method, (), None)?.cast_into_exact()?)
    })
}

/// Returns the listed objects as spans. The refs that stand for generators are returned too, to keep them alive.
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

/// Whether any object is listed twice.
fn overlap(spans: &[Span]) -> bool {
    let apart = |before: &Span, after: &Span| (before.record, before.end) <= (after.record, after.start);
    // Programs usually list refs in the order in which they were made, so the list is usually sorted already.
    if spans.is_sorted_by(apart) || all_of_different_records(spans) {
        return false;
    }
    let mut sorted = spans.to_vec();
    sorted.sort();
    !sorted.is_sorted_by(apart)
}

/// Whether no two spans share a record. This compares hashes, which is several times quicker than sorting. A collision
/// gives a false "no", which only costs the caller a sort.
fn all_of_different_records(spans: &[Span]) -> bool {
    let mut seen = Set::with_capacity_and_hasher(2 * spans.len(), FxBuildHasher);
    spans.iter().all(|span| seen.insert(FxBuildHasher.hash_one(span.record)))
}

/// Returns the list positions of the first `needed` objects that are ready, or of all the ready ones if there are
/// fewer. `spans` is read under the owner's lock, so it must run no Python code.
fn first_ready(
    py: Python<'_>,
    session: &Session,
    spans: impl Iterator<Item = Span>,
    mut needed: usize,
) -> PyResult<Vec<Range<usize>>> {
    let mut ready: Vec<Range<usize>> = Vec::new();
    let (mut place, mut spans) = (0, spans.peekable());
    while spans.peek().is_some() {
        let owner = &session.state_unless_halted(py)?.owner;
        for span in spans.by_ref().take(CHUNK) {
            if owner.is_ready(span.record) {
                // The pieces between one lost part of the span and the next are ready. Nearly always, nothing is lost.
                let mut from = span.start;
                let gaps = owner.unready_parts(span).map(|part| part.indices());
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

fn count(places: &[Range<usize>]) -> usize {
    places.iter().map(Range::len).sum()
}

/// Splits `items` into a list of the items at the `ready` positions and a list of the rest.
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
