//! `get`: from refs to checked values.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use treadle_core::ids::Span;
use treadle_core::owner::{Answer, Outage, Owner, Status};
use treadle_core::piece::IdHash;
use treadle_core::time::Time;

use super::failure::Failure;
use super::feed::{Feed, LOOK_AGAIN_AFTER};
use crate::clock::{self, NEVER};
use crate::hooks::Problem;
use crate::refs::ObjectRef;
use crate::session::{CHUNK, Session};
use crate::values::decode::{CAREFUL_READS, Checked};

/// However short its timeout, a get of saved objects has this long to fetch them. Otherwise polling with a timeout of
/// zero would start a fetch and abandon it, for ever.
const LEAST_FETCH_TIME: Duration = Duration::from_secs(1);

#[pyfunction]
#[pyo3(signature = (refs, timeout = None))]
pub fn get<'py>(py: Python<'py>, refs: &Bound<'py, PyAny>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
    let deadline = clock::deadline(timeout)?;
    if let Ok(reference) = refs.cast_exact::<ObjectRef>() {
        let (object, session) = reference.get().locate()?;
        let spans = [object.span()];
        let pieces = Reading::new(py, &session, &spans, deadline)?.checked(&spans, || Ok(NEVER))?;
        return pieces[0].decode(py, &session);
    }
    // The copy holds the refs, whatever other threads do to the list meanwhile.
    let refs = refs.cast::<PyList>().map_err(|_| not_refs(refs))?.get_slice(0, usize::MAX);
    let mut spans = Vec::new();
    for item in &refs {
        Span::push(&mut spans, item.cast_exact::<ObjectRef>().map_err(|_| not_refs(&item))?.get().id()?);
    }
    let Some(first) = refs.iter().next() else { return Ok(refs.into_any()) };
    let (_, session) = first.cast_exact::<ObjectRef>()?.get().locate()?;
    Ok(Reading::new(py, &session, &spans, deadline)?.values(&spans)?.into_any())
}

fn not_refs(found: &Bound<'_, PyAny>) -> PyErr {
    PyValueError::new_err(format!("get() takes an ObjectRef or a list of ObjectRefs, but found {}.", found.get_type()))
}

fn timed_out() -> PyErr {
    Problem::Timeout.error("get() timed out: some objects are not ready. They are still being computed.")
}

fn any_pending(owner: &Owner, spans: &[Span]) -> bool {
    spans.iter().any(|span| owner.status(span.record) == Status::Pending)
}

struct Reading<'py, 's> {
    py: Python<'py>,
    session: &'s Arc<Session>,
    deadline: Time,
    look_ahead_at: Cell<Time>,
}

impl<'py, 's> Reading<'py, 's> {
    fn new(py: Python<'py>, session: &'s Arc<Session>, spans: &[Span], mut deadline: Time) -> PyResult<Self> {
        let pending = |owner: &Owner, span| any_pending(owner, &[span]).then_some(());
        if deadline != NEVER && session.sift(spans, pending)?.is_empty() {
            deadline = deadline.max(clock::now() + LEAST_FETCH_TIME);
        }
        Ok(Self { py, session, deadline, look_ahead_at: Cell::new(clock::now() + LOOK_AGAIN_AFTER) })
    }

    fn values(&self, spans: &[Span]) -> PyResult<Bound<'py, PyList>> {
        let chunks = chunks(spans);
        if chunks.len() > 1 {
            self.settle(spans, &chunks)?;
        }
        let values = PyList::empty(self.py);
        for (place, chunk) in chunks.iter().enumerate() {
            for piece in self.checked(chunk, || self.look_ahead(&chunks[place..]))? {
                values.append(piece.decode(self.py, self.session)?)?;
            }
            self.py.check_signals()?;
        }
        Ok(values)
    }

    /// Waits until nothing is pending, so that a failure in a late chunk is not held up by a slow task in an early one.
    fn settle(&self, spans: &[Span], chunks: &[Vec<Span>]) -> PyResult<()> {
        let feed = Feed::following(self.session, spans)?;
        let mut left = spans.len();
        while left > 0 {
            let look_at = self.when_due(|| self.read_what_looks_unreadable(chunks, 0))?;
            match feed.take_by(self.py, CHUNK, self.deadline.min(look_at))? {
                Some(tokens) => {
                    left -= tokens.len();
                    self.raise_any_failure(&tokens.into_iter().map(|token| spans[token as usize]).collect::<Vec<_>>())?;
                }
                None if clock::now() >= self.deadline => return Err(timed_out()),
                None => {}
            }
        }
        Ok(())
    }

    /// While the first chunk holds the get up, what it has not begun to read may be lost. Returns when to look again.
    fn look_ahead(&self, chunks: &[Vec<Span>]) -> PyResult<Time> {
        self.when_due(|| {
            let is_being_read = !self.session.with(|owner| any_pending(owner, &chunks[0]))?;
            self.read_what_looks_unreadable(chunks, usize::from(is_being_read))
        })
    }

    /// Looks if it is time to, and returns when it next will be.
    fn when_due(&self, look: impl FnOnce() -> PyResult<()>) -> PyResult<Time> {
        if clock::now() >= self.look_ahead_at.get() {
            look()?;
            self.look_ahead_at.set(clock::now() + LOOK_AGAIN_AFTER);
        }
        Ok(self.look_ahead_at.get())
    }

    /// Only reading tells whether it is, and raises the error if so. A read that gets round a cut may be a long one.
    fn read_what_looks_unreadable(&self, chunks: &[Vec<Span>], from: usize) -> PyResult<()> {
        let meanwhile = || self.when_due(|| chunks.iter().try_for_each(|chunk| self.raise_any_failure(chunk)));
        for mut spans in chunks[from..].iter().cloned() {
            self.session.with(|owner| spans.retain(|&span| owner.looks_unreadable(span)))?;
            if !spans.is_empty() {
                self.fetch(&spans, None, meanwhile)?;
            }
        }
        Ok(())
    }

    fn raise_any_failure(&self, spans: &[Span]) -> PyResult<()> {
        let failed = |owner: &Owner, span: Span| match owner.status(span.record) {
            Status::Failed(_) => Some(span),
            _ => owner.lost_parts(span).next().map(|(part, _)| part),
        };
        // Asking raises the failure, unless it was a loss and the object has been found again.
        for span in self.session.sift(spans, failed)? {
            self.fetch(&[span.first().span()], None, || Ok(NEVER))?;
        }
        Ok(())
    }

    fn checked(&self, spans: &[Span], meanwhile: impl Fn() -> PyResult<Time>) -> PyResult<Vec<Checked>> {
        let mut retry = None;
        for _ in 0..=CAREFUL_READS {
            let (pieces, outage) = self.fetch(spans, retry, &meanwhile)?;
            if let Some(pieces) = Checked::all(self.py, pieces, IdHash::of_spans(spans)) {
                return Ok(pieces);
            }
            retry = Some(outage);
        }
        Err(Problem::Corrupt.error("A value fails its checksum each time it is read. Check this machine's memory."))
    }

    fn fetch(
        &self,
        spans: &[Span],
        retry: Option<Outage>,
        meanwhile: impl Fn() -> PyResult<Time>,
    ) -> PyResult<(Vec<Bytes>, Outage)> {
        let question = |owner: &mut Owner| owner.get(spans, retry);
        match self.session.ask_idly(self.py, self.deadline, question, |owner| any_pending(owner, spans), meanwhile)? {
            Some(Answer::Pieces(pieces, outage)) => Ok((pieces, outage)),
            Some(Answer::Failed(object, failure)) => Err(Failure::new(object, &failure).into_error(self.py)),
            Some(answer) => unreachable!("a get was answered with {answer:?}"),
            None => Err(timed_out()),
        }
    }
}

/// The same objects in the same order, at most [`CHUNK`] to a list.
fn chunks(spans: &[Span]) -> Vec<Vec<Span>> {
    let mut chunks = Vec::new();
    let (mut chunk, mut room) = (Vec::new(), CHUNK as u32);
    for mut span in spans.iter().copied() {
        while span.start < span.end {
            let taken = room.min(span.end - span.start);
            chunk.push(span.record.span(span.start..span.start + taken));
            span.start += taken;
            room -= taken;
            if room == 0 {
                chunks.push(std::mem::take(&mut chunk));
                room = CHUNK as u32;
            }
        }
    }
    chunks.extend((!chunk.is_empty()).then_some(chunk));
    chunks
}
