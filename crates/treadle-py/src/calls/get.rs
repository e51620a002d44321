//! Implements `get`: waits for objects, verifies their checksums and decodes them.
//!
//! A long list is read in chunks, so that no single step holds the owner's lock for long. The owner decides where to
//! read each object from, and when an object is lost.

use std::sync::Arc;

use bytes::Bytes;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyList;
use treadle_core::owner::{Answer, LONG_GET_FAILED, Outage, Owner, Status, Step};
use treadle_core::protocol::ids::{OperationId, Span};
use treadle_core::protocol::piece::IdHash;
use treadle_core::protocol::time::Time;

use super::completion_queue::CompletionQueue;
use super::failure::Failure;
use crate::clock::{self, NEVER};
use crate::hooks::Problem;
use crate::refs::{ObjectRef, lazy};
use crate::session::drop_queue::Dropped;
use crate::session::waiting::SlotPolicy;
use crate::session::{CHUNK, Session};
use crate::timing::{BUSY_OWNER_ANSWERS_WITHIN, LEAST_FETCH_TIME, OWNER_ANSWERS_WITHIN};
use crate::values::arrivals;
use crate::values::decode::MOST_REREADS;
use crate::values::piece_list::PieceList;

#[pyfunction]
#[pyo3(signature = (refs, timeout = None))]
pub fn get<'py>(py: Python<'py>, refs: &Bound<'py, PyAny>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
    let deadline = clock::deadline(timeout)?;
    if let Ok(reference) = refs.cast_exact::<ObjectRef>() {
        let (object, session) = reference.get().locate()?;
        let spans = [object.span()];
        let verify = |mut pieces: Vec<Bytes>, wanted| {
            let identified = arrivals::identify(py, pieces.pop().expect("one object has one piece"));
            Ok(identified.and_then(|(id, piece)| (id == wanted).then_some(piece)))
        };
        let call = GetCall::new(py, &session, &spans, deadline)?;
        return call.fetch_until(&spans, |owner, retry| owner.get(&spans, retry), verify)?.decode(py, &session);
    }
    let refs = lazy::copy_of_list(refs)?.ok_or_else(|| PyValueError::new_err(not_refs(refs)))?;
    let mut spans = Vec::new();
    for item in &refs {
        let reference = item.cast_exact::<ObjectRef>().map_err(|_| PyTypeError::new_err(not_refs(&item)))?;
        Span::push(&mut spans, reference.get().id()?);
    }
    let Some(first) = refs.iter().next() else { return Ok(refs.into_any()) };
    let (_, session) = first.cast_exact::<ObjectRef>()?.get().locate()?;
    Ok(GetCall::new(py, &session, &spans, deadline)?.values(&spans)?.into_any())
}

fn not_refs(found: &Bound<'_, PyAny>) -> String {
    format!("get() takes an ObjectRef or a list of ObjectRefs, but found {}.", found.get_type())
}

fn timed_out() -> PyErr {
    Problem::Timeout.error("get() timed out: some objects are not ready. They are still being computed.")
}

fn any_pending(owner: &Owner, spans: &[Span]) -> bool {
    spans.iter().any(|span| owner.status_for_waiters(span.record) == Status::Pending)
}

/// A borrowed object counts as pending until its owner has been asked, even if its bytes are on this node already. A saved
/// object that has no replica within reach may be waiting for a rerun, which may need this very slot.
fn slot_policy(owner: &Owner, spans: &[Span]) -> SlotPolicy {
    let mut pending = spans.iter().filter(|span| owner.status_for_waiters(span.record) == Status::Pending).peekable();
    let is_out_of_reach = |&span: &Span| owner.is_being_located(span.record) || owner.lost_parts(span).next().is_some();
    match pending.peek() {
        None if spans.iter().any(is_out_of_reach) => SlotPolicy::Release,
        None => SlotPolicy::KeepForNow,
        Some(_) => {
            if pending.clone().any(|span| span.record.owner == owner.id()) {
                SlotPolicy::Release
            } else if pending.all(|span| owner.was_given_ready_list_by(span.record.owner)) {
                SlotPolicy::ReleaseIfSlow(BUSY_OWNER_ANSWERS_WITHIN)
            } else {
                SlotPolicy::ReleaseIfSlow(OWNER_ANSWERS_WITHIN)
            }
        }
    }
}

/// One call of `get` that is in progress.
pub(super) struct GetCall<'py, 's> {
    py: Python<'py>,
    session: &'s Arc<Session>,
    deadline: Time,
}

/// A `get` of several chunks. Until this is dropped, the owner watches for losses in the chunks that have not been
/// read.
struct LongGet<'s> {
    session: &'s Session,
    operation: OperationId,
}

impl Drop for LongGet<'_> {
    fn drop(&mut self) {
        self.session.drop_queue.push(Dropped::Operation(self.operation));
    }
}

impl<'py, 's> GetCall<'py, 's> {
    pub(super) fn new(
        py: Python<'py>,
        session: &'s Arc<Session>,
        spans: &[Span],
        mut deadline: Time,
    ) -> PyResult<Self> {
        let pending = |owner: &Owner, span| any_pending(owner, &[span]).then_some(());
        if deadline != NEVER && session.filter_map_spans(spans, pending)?.is_empty() {
            deadline = deadline.max(clock::now() + LEAST_FETCH_TIME);
        }
        Ok(Self { py, session, deadline })
    }

    fn values(&self, spans: &[Span]) -> PyResult<Bound<'py, PyList>> {
        let chunks = chunks(spans);
        let long_get = (chunks.len() > 1).then(|| self.wait_until_none_pending(spans, &chunks)).transpose()?;
        let values = PyList::empty(self.py);
        for (place, chunk) in chunks.iter().enumerate() {
            let question = |owner: &mut Owner, retry| match &long_get {
                Some(long_get) => owner.get_chunk(long_get.operation, place, retry),
                None => owner.get(chunk, retry),
            };
            let mut pieces = self.fetch_verified(chunk, question)?;
            while let Some(value) = pieces.decode_next(self.py, self.session) {
                values.append(value?)?;
            }
            self.py.check_signals()?;
        }
        Ok(values)
    }

    /// Waits until no object is pending, or until any has failed. Reading the chunks in order without this step would
    /// let a slow task in an early chunk delay the report of a failure in a late one.
    fn wait_until_none_pending(&self, spans: &[Span], chunks: &[Arc<[Span]>]) -> PyResult<LongGet<'s>> {
        let (queue, session) = (CompletionQueue::watching(self.session, spans)?, self.session);
        let operation = session.with(|owner| owner.begin_long_get(chunks.to_vec(), queue.operation()))?;
        let long_get = LongGet { session, operation };
        let mut left = spans.len();
        while left > 0 {
            let tokens = queue.take_by(self.py, CHUNK, self.deadline)?.ok_or_else(timed_out)?;
            // The caller's first `get_chunk` will return the failure.
            if tokens.contains(&LONG_GET_FAILED) {
                break;
            }
            left -= tokens.len();
            self.raise_any_failure(&tokens.into_iter().map(|token| spans[token as usize]).collect::<Vec<_>>())?;
        }
        Ok(long_get)
    }

    fn raise_any_failure(&self, spans: &[Span]) -> PyResult<()> {
        let failed = |owner: &Owner, span: Span| match owner.status(span.record) {
            Status::Failed(failure) => Some((span, failure)),
            _ => owner.lost_parts(span).next(),
        };
        // Fetching a failed object raises its error, unless the object was lost and has been found again since.
        for (span, failure) in self.session.filter_map_spans(spans, failed)? {
            if !self.session.with(|owner| owner.sits_out(&failure))? {
                let first = [span.first().span()];
                self.fetch(&first, |owner| owner.get(&first, None))?;
            }
        }
        Ok(())
    }

    /// Fetches the pieces of `spans`, and fetches them again if a checksum fails. `question` asks the owner for the
    /// pieces. On a retry it is given the outage so far, so that the deadline for a loss does not start again.
    pub(super) fn fetch_verified(
        &self,
        spans: &[Span],
        question: impl Fn(&mut Owner, Option<Outage>) -> Step,
    ) -> PyResult<PieceList> {
        self.fetch_until(spans, question, |pieces, ids| PieceList::verify(self.py, pieces, ids))
    }

    fn fetch_until<T>(
        &self,
        spans: &[Span],
        question: impl Fn(&mut Owner, Option<Outage>) -> Step,
        verify: impl Fn(Vec<Bytes>, IdHash) -> PyResult<Option<T>>,
    ) -> PyResult<T> {
        let mut retry = None;
        for _ in 0..=MOST_REREADS {
            let (pieces, outage, ids) = self.fetch(spans, |owner| question(owner, retry))?;
            if let Some(pieces) = verify(pieces, ids.unwrap_or_else(|| IdHash::of_spans(spans)))? {
                return Ok(pieces);
            }
            retry = Some(outage);
        }
        Err(Problem::Corrupt.error("A value fails its checksum each time it is read. Check this machine's memory."))
    }

    fn fetch(
        &self,
        spans: &[Span],
        question: impl FnOnce(&mut Owner) -> Step,
    ) -> PyResult<(Vec<Bytes>, Outage, Option<IdHash>)> {
        let mut reads_ahead = false;
        let question = |owner: &mut Owner| {
            let step = question(owner);
            reads_ahead = owner.take_has_begun_to_read_ahead();
            step
        };
        let answer = self.session.ask_until(self.py, self.deadline, question, |owner| slot_policy(owner, spans))?;
        if reads_ahead {
            self.session.flush();
        }
        match answer {
            Some(Answer::Pieces(pieces, outage, ids)) => Ok((pieces, outage, ids)),
            Some(Answer::Failed(object, failure)) => {
                self.session.with(|owner| owner.mark_error_read(&failure))?;
                if failure.is_transient() {
                    self.session.lend_slot_to_rerun(object.record)?;
                }
                let left = (self.deadline != NEVER).then(|| (self.deadline - clock::now()).max(LEAST_FETCH_TIME));
                Err(Failure::new(object, &failure).into_error_within(self.py, left))
            }
            Some(answer) => unreachable!("a get was answered with {answer:?}"),
            None => Err(timed_out()),
        }
    }
}

/// Splits `spans` into lists of at most [`CHUNK`] objects each, and keeps their order.
fn chunks(spans: &[Span]) -> Vec<Arc<[Span]>> {
    let mut chunks = Vec::new();
    let (mut chunk, mut room) = (Vec::new(), CHUNK as u32);
    for mut span in spans.iter().copied() {
        while span.start < span.end {
            let taken = room.min(span.end - span.start);
            chunk.push(span.record.span(span.start..span.start + taken));
            span.start += taken;
            room -= taken;
            if room == 0 {
                chunks.push(chunk.drain(..).collect());
                room = CHUNK as u32;
            }
        }
    }
    chunks.extend((!chunk.is_empty()).then(|| chunk.into()));
    chunks
}
