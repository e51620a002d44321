//! Implements `lookup`.

use std::sync::Arc;

use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::message::{Catalogue, OpenVersion};
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::publishing::Version;

use super::gathering::lost;
use super::names;
use crate::calls::get::GetCall;
use crate::clock::NEVER;
use crate::refs::renaming::{self, Renaming};
use crate::refs::{ObjectRef, packed};
use crate::session::{self, Session};
use crate::values::published;

#[pyfunction]
pub fn lookup<'py>(py: Python<'py>, name: &str) -> PyResult<Option<(Bound<'py, PyAny>,)>> {
    let session = session::connect::current(py)?;
    while let Some(version) = names::read(py, name)?.current {
        if let Some(value) = read(py, &session, name, &version)? {
            return Ok(Some((value,)));
        }
    }
    Ok(None)
}

/// Returns `None` if the version may have been withdrawn from some node before that node heard of this job.
fn read<'py>(
    py: Python<'py>,
    session: &Arc<Session>,
    name: &str,
    version: &Version,
) -> PyResult<Option<Bound<'py, PyAny>>> {
    let is_kept = |open: OpenVersion| PyResult::Ok(open.is_whole || names::read(py, name)?.is_current(version.id));
    let (open, root_ref) = ask_driver(py, session, version, |it| it.open_version(version.id, version.root.clone()))?;
    if !is_kept(open)? {
        return Ok(None);
    }
    let mut root = None;
    GetCall::new(py, session, &[], NEVER)?.for_each_piece(&[root_ref.object().span()], |piece| root = Some(piece))?;
    let root = root.expect("one object has one piece");
    let mut catalogue = published::catalogue_in(&root)?;
    let renaming =
        Renaming::from_iter(catalogue.records.0.iter().enumerate().map(|(nth, it)| (it.0, open.record(nth))));
    let first_ranges = catalogue.contents.iter().enumerate().map(|(nth, it)| open.record(nth).span(it.0[0].clone()));
    let long_spans = Vec::from_iter(first_ranges.filter(|span| span.count() > 1));
    if !open.is_adopted {
        rename(&mut catalogue, &renaming)?;
        if !is_kept(ask_driver(py, session, version, |it| it.adopt_version(version.id, catalogue))?.0)? {
            return Ok(None);
        }
    }
    packed::with_counts_in_hand(session, &long_spans, || renaming::with(renaming, || root.decode(py, session)))
        .map(Some)
}

/// The ref is to the version's root, and keeps the version open.
fn ask_driver(
    py: Python<'_>,
    session: &Session,
    version: &Version,
    question: impl FnOnce(&mut Owner) -> Step,
) -> PyResult<(OpenVersion, ObjectRef)> {
    match session.ask(py, question)? {
        Answer::Opened(open) => Ok((open, ObjectRef::adopt(session, open.root.object(0)))),
        Answer::Unanswered(cause) => Err(lost(py, version.root.record.object(0), cause)),
        answer => unreachable!("a version was opened with {answer:?}"),
    }
}

/// Gives this job's ids to the pieces that the catalogue carries, and to the refs inside them.
fn rename(catalogue: &mut Catalogue, renaming: &Renaming) -> PyResult<()> {
    for ((id, outcome), (_, nested)) in catalogue.records.0.iter_mut().zip(&mut catalogue.contents) {
        let Outcome::Values(pieces) = outcome else { continue };
        let mut inside = Map::<u32, Renaming>::default();
        for (index, spans) in nested {
            for span in spans {
                span.record = *inside.entry(*index).or_default().entry(span.record).or_insert(renaming[&span.record]);
            }
        }
        for (index, piece) in (0..).zip(&mut Arc::make_mut(pieces).0).filter(|(_, piece)| !piece.is_empty()) {
            let renamed = inside.remove(&index).into_iter().flatten().collect();
            *piece = published::bound(piece, renaming[&*id].object(index), renamed)?;
        }
    }
    Ok(())
}
