//! Pickles a list of refs as ranges of ids. A published value may have millions of refs, at a microsecond each if pickled singly.

use std::cell::RefCell;
use std::sync::Arc;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyTuple};
use treadle_core::Map;
use treadle_core::protocol::ids::{RecordId, Span};
use treadle_core::protocol::message::IdRuns;
use treadle_core::protocol::wire;

use super::lazy::{self, LazyRefs};
use super::{ObjectRef, Record, renaming};
use crate::interpreter::Cached;
use crate::session::{self, Session};

/// It is unpickled as the list that it was made from. It does not keep the objects alive.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct PackedRefs {
    pub spans: IdRuns<Span>,
    is_lazy: bool,
}

#[pymethods]
impl PackedRefs {
    #[staticmethod]
    fn of(refs: &Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        if let Ok(lazy) = refs.cast_exact::<LazyRefs>() {
            return Ok(lazy.get().span(refs.py())?.map(|span| Self { spans: IdRuns::of(&[span]), is_lazy: true }));
        }
        let mut spans = Vec::new();
        for item in refs.cast_exact::<PyList>()? {
            let reference = item.cast_exact::<ObjectRef>().ok().filter(|it| it.get().is_counted());
            let Some(reference) = reference else { return Ok(None) };
            Span::push(&mut spans, reference.get().object());
        }
        Ok((!spans.is_empty()).then(|| Self { spans: IdRuns::of(&spans), is_lazy: false }))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        static RESTORE: Cached<Py<PyAny>> = Cached::new();
        let state = PyBytes::new(py, &wire::to_bytes(&(&self.spans, self.is_lazy)));
        (RESTORE.import(py, "treadle._native", "_restore_refs")?, (state,)).into_pyobject(py)
    }
}

#[pyfunction(name = "_restore_refs")]
pub fn restore_refs<'py>(py: Python<'py>, state: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let (spans, is_lazy): (IdRuns<Span>, bool) =
        wire::from_bytes(state).map_err(|error| PyValueError::new_err(format!("Not a list of refs: {error}.")))?;
    let (session, mut spans) = (session::connect::current(py)?, spans.unfold());
    renaming::apply(&mut spans);
    let mut uncounted = Vec::new();
    let records = IN_HAND.with_borrow_mut(|in_hand| {
        let record_of = |&span: &Span| match in_hand.get_mut(&span.record) {
            Some((record, left)) if left.start == span.start && span.end <= left.end => {
                left.start = span.end;
                Arc::clone(record)
            }
            _ => {
                uncounted.push(span);
                Record::counted(&session, span.record)
            }
        };
        Vec::from_iter(spans.iter().map(record_of))
    });
    session.acquire(&uncounted, Vec::new())?;
    session.flush_later();
    if let (&[all], true) = (&spans[..], is_lazy) {
        return lazy::of_returns(py, &session, all.record, all.end);
    }
    let refs = PyList::empty(py);
    for (span, record) in spans.iter().zip(records) {
        let mut shared = span.indices().zip(std::iter::repeat_n(record, span.count()));
        shared.try_for_each(|(index, record)| refs.append(ObjectRef::new(record, index)))?;
    }
    Ok(refs.into_any())
}

thread_local! {
    /// What is left of the counts that [`with_counts_in_hand`] has taken, with what the refs to each record share.
    static IN_HAND: RefCell<Map<RecordId, (Arc<Record>, Span)>> = RefCell::default();
}

/// Counts one ref to each of these objects, for the lists that `decode` restores to take over in order. No two spans may have the
/// same record. A list for each reducer of a shuffle has one ref to every record, and counting those singly takes three times as long.
pub fn with_counts_in_hand<T>(session: &Session, spans: &[Span], decode: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    session.acquire(spans, Vec::new())?;
    let outer =
        IN_HAND.replace(spans.iter().map(|&it| (it.record, (Record::counted(session, it.record), it))).collect());
    let decoded = decode();
    let left = IN_HAND.replace(outer).into_values().map(|(_, left)| left);
    left.filter(|span| span.count() > 0).for_each(|span| session.drop_queue.release(span));
    decoded
}
