//! Makes the catalogue of everything that a value refers to, directly or through other objects, and waits for it to be saved.
//!
//! A stored record with no refs inside is only named. Any other is read, and goes into the catalogue whole: a small one has no copy
//! outside its owner, and the refs inside one must be given each reader's own ids.

use std::sync::Arc;

use bytes::Bytes;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::owner::Answer;
use treadle_core::protocol::failure::{self, Loss};
use treadle_core::protocol::ids::{ObjectId, OwnerId, RecordId, Span};
use treadle_core::protocol::message::{Catalogue, RefsByPiece};
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::wire::Blobs;
use treadle_core::ref_counts::RefCounts;

use crate::calls::failure::Failure;
use crate::calls::get::GetCall;
use crate::clock::NEVER;
use crate::session::{CHUNK, Session};
use crate::values::published;

/// A publisher needs three times this much memory, and a reader's driver twice. All the small values that one process may have put fit.
const MOST_COPIED_BYTES: u64 = 768 << 20;

fn check_size_of_copies(bytes: u64) -> PyResult<()> {
    if bytes <= MOST_COPIED_BYTES {
        return Ok(());
    }
    Err(PyValueError::new_err(format!(
        "Nothing was published, since the value refers to over {} MiB of objects that are small or have refs inside, and every \
         reader would keep those in memory. Join small objects into larger ones, and return bulk data from tasks that return no refs.",
        MOST_COPIED_BYTES >> 20
    )))
}

pub fn lost(py: Python<'_>, object: ObjectId, cause: Loss) -> PyErr {
    Failure::new(object, &failure::Failure::Lost { object, cause }).into_error(py)
}

/// Keeps everything that it has gathered alive, until it is dropped.
pub struct Gatherer<'py, 's> {
    py: Python<'py>,
    session: &'s Arc<Session>,
    pub reader: GetCall<'py, 's>,
    held: Vec<Span>,
}

#[derive(Default)]
struct Gathered {
    indices: RefCounts,
    outcome: Option<Outcome>,
    nested: RefsByPiece,
}

impl Drop for Gatherer<'_, '_> {
    fn drop(&mut self) {
        self.held.iter().for_each(|&span| self.session.drop_queue.release(span));
    }
}

/// Lists each of these objects once, in as few spans as can be.
pub fn merged(spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut by_record = Map::<RecordId, Vec<Span>>::default();
    for span in spans {
        let of_record = by_record.entry(span.record).or_default();
        match of_record.last_mut() {
            Some(last) if last.end == span.start => last.end = span.end,
            _ => of_record.push(span),
        }
    }
    for spans in by_record.values_mut() {
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, last| (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some());
    }
    by_record.into_values().flatten().collect()
}

impl<'py, 's> Gatherer<'py, 's> {
    pub fn new(py: Python<'py>, session: &'s Arc<Session>) -> PyResult<Self> {
        Ok(Self { py, session, reader: GetCall::new(py, session, &[], NEVER)?, held: Vec::new() })
    }

    /// The spans must be [`merged`].
    pub fn catalogue_of(&mut self, mut spans: Vec<Span>) -> PyResult<Catalogue> {
        let mut records = Map::<RecordId, Gathered>::default();
        while !spans.is_empty() {
            self.session.acquire(&spans, Vec::new())?;
            self.held.extend(&spans);
            spans.iter().for_each(|span| records.entry(span.record).or_default().indices.add(span.indices()));
            spans.dedup_by_key(|span| span.record);
            self.describe(spans.iter().map(|span| span.first().span()).collect(), &mut records)?;
            let inside = spans.iter().flat_map(|span| {
                let Gathered { indices, nested, .. } = &records[&span.record];
                nested.iter().filter(|(index, _)| indices.contains(*index)).flat_map(|(_, spans)| spans)
            });
            let is_new = |span: &Span| !records.get(&span.record).is_some_and(|it| it.indices.covers(span.indices()));
            spans = merged(inside.copied().filter(is_new));
        }
        let (mut catalogue, mut copied, mut known_bytes) = (Catalogue::default(), Vec::new(), 0);
        for (&id, Gathered { indices, outcome, nested }) in &mut records {
            nested.retain(|(index, _)| indices.contains(*index));
            if !nested.is_empty() || !matches!(outcome, Some(Outcome::Stored(_))) {
                copied.extend(indices.support().into_iter().map(|it| id.span(it)));
                if let Some(Outcome::Stored(locations)) = outcome
                    && indices.covers(0..locations.pieces)
                {
                    known_bytes += locations.bytes;
                }
            }
        }
        check_size_of_copies(known_bytes)?;
        let mut copies = self.copy(&copied)?;
        for (id, Gathered { indices, outcome, nested }) in records {
            let copy = copies.remove(&id).map(|pieces| Outcome::Values(Blobs(pieces).into()));
            catalogue.records.0.push((id, copy.or(outcome).expect("every record has been described")));
            catalogue.contents.push((indices.support().into(), nested));
        }
        Ok(catalogue)
    }

    /// Learns the outcome of each of these objects' records, or raises what a `get` of the object would.
    fn describe(&self, mut objects: Vec<Span>, records: &mut Map<RecordId, Gathered>) -> PyResult<()> {
        self.ask_owners(&mut objects, records)?;
        self.reader.wait_for(&objects)?;
        self.ask_owners(&mut objects, records)?;
        // What is left has failed, or its owner has just died, or it is a resumed run's and is made only when it is read.
        self.reader.for_each_piece(&objects, drop)?;
        let cause = self.ask_owners(&mut objects, records)?;
        objects.first().map_or(Ok(()), |span| Err(lost(self.py, span.first(), cause)))
    }

    /// Leaves in `objects` those whose records have no value just now, and returns the likely cause.
    fn ask_owners(&self, objects: &mut Vec<Span>, records: &mut Map<RecordId, Gathered>) -> PyResult<Loss> {
        let (mut by_owner, mut cause) = (Map::<OwnerId, Vec<RecordId>>::default(), Loss::Unreachable);
        let owners = self.session.filter_map_spans(objects, |owner, span| Some(owner.describer_of(span.record)))?;
        owners
            .into_iter()
            .zip(&*objects)
            .for_each(|(owner, span)| by_owner.entry(owner).or_default().push(span.record));
        for (owner, ids) in by_owner.iter().flat_map(|(&owner, ids)| ids.chunks(CHUNK).map(move |ids| (owner, ids))) {
            let description = match self.session.ask(self.py, |it| it.describe_records(owner, ids.to_vec()))? {
                Answer::Described(description) => *description,
                Answer::Unanswered(loss) => {
                    cause = loss;
                    continue;
                }
                answer => unreachable!("records were described as {answer:?}"),
            };
            if description.has_actor {
                return Err(PyTypeError::new_err(
                    "An actor's handle cannot be published. Give the actor a name, and let readers call get_actor().",
                ));
            }
            for (id, outcome) in description.records.0.into_iter().filter(|it| !matches!(it.1, Outcome::Failed(_))) {
                records.entry(id).or_default().outcome = Some(outcome);
            }
            description.nested.into_iter().for_each(|(id, nested)| records.entry(id).or_default().nested = nested);
        }
        objects.retain(|span| records[&span.record].outcome.is_none());
        Ok(cause)
    }

    /// Returns the pieces of each record, with an empty piece for each index that is not wanted.
    fn copy(&self, spans: &[Span]) -> PyResult<Map<RecordId, Vec<Bytes>>> {
        let (mut copies, mut objects) = (Map::<_, Vec<_>>::default(), spans.iter().flat_map(|span| span.objects()));
        let mut bytes = 0;
        self.reader.try_for_each_piece(spans, |piece| {
            bytes += piece.whole_length(self.py) as u64;
            check_size_of_copies(bytes)?;
            let object = objects.next().expect("each object has one piece");
            let pieces = copies.entry(object.record).or_default();
            pieces.resize(object.index as usize, Bytes::new());
            pieces.push(published::unbound(self.py, &piece));
            Ok(())
        })?;
        Ok(copies)
    }
}
