//! Cuts the table that a map of `treadle.tables` returns into pieces, and merges the pieces that a reducer is given.
//!
//! Where [`super::table`] can do that, no piece becomes a Python object. Otherwise the table's own library slices it, and
//! concatenates the pieces. Both ways give the same values.

use pyo3::prelude::*;
use treadle_core::protocol::ids::RecordId;

use super::decode::VerifiedPiece;
use super::encode::{Encoded, has_serializer};
use super::piece_list::PieceList;
use super::table::{self, Exported};
use crate::interpreter::{self, Cached};
use crate::session::Session;

/// Pieces are merged in groups, each of which ends with the piece that brings its table to this size. A group's pieces
/// are freed before the next is merged. Groups depend only on the pieces, since a rerun must see the same chunks.
const GROUP_BYTES: usize = 16 << 20;

#[pyclass(frozen, subclass, module = "treadle._native")]
#[derive(Debug)]
pub struct Partitioned {
    #[pyo3(get)]
    table: Py<PyAny>,
    #[pyo3(get)]
    bounds: Vec<usize>,
    /// One more result, after the pieces. Only `Partitions` gives one, and no user sees its pieces, so all of them are packed.
    #[pyo3(get)]
    note: Option<Py<PyAny>>,
}

#[pymethods]
impl Partitioned {
    #[new]
    #[pyo3(signature = (table, bounds, note = None))]
    fn new(table: Py<PyAny>, bounds: Vec<usize>, note: Option<Py<PyAny>>) -> Self {
        Self { table, bounds, note }
    }

    fn __len__(&self) -> usize {
        self.bounds.len().saturating_sub(1) + usize::from(self.note.is_some())
    }
}

impl Partitioned {
    /// Returns `None` if the library must slice the table, or if the pieces would not be `count`.
    pub fn cut(&self, py: Python<'_>, record: RecordId, count: usize) -> PyResult<Option<Vec<Encoded>>> {
        let value = self.table.bind(py);
        if self.__len__() != count || has_serializer(value)? {
            return Ok(None);
        }
        let Some(Exported { schema, batches }) = Exported::of_any_library(value)? else { return Ok(None) };
        let Ok([batch]) = <[_; 1]>::try_from(batches) else { return Ok(None) };
        let Some(pieces) = table::cut(&schema, batch, &self.bounds, self.note.is_some()) else { return Ok(None) };
        let note = self.note.as_ref().map(|note| Encoded::deterministic(note.bind(py), record)).transpose()?;
        Ok(Some(pieces.into_iter().map(Encoded::tagged).chain(note).collect()))
    }
}

/// Returns what the library's concatenation of the pieces' values gives.
pub fn merge<'py>(
    py: Python<'py>,
    session: &Session,
    pieces: impl Iterator<Item = VerifiedPiece>,
) -> PyResult<Bound<'py, PyAny>> {
    static CONCAT: Cached<Py<PyAny>> = Cached::new();
    let runs = runs(py, session, pieces)?;
    match runs.values.as_slice() {
        [whole] if runs.last_is_merged => Ok(whole.clone()),
        _ => interpreter::call(CONCAT.import(py, "treadle.tables._libraries", "concat")?, (runs.values,), None),
    }
}

#[derive(Debug)]
pub struct Runs<'py> {
    /// A table for each run of pieces that could be merged, and the value of each other piece.
    pub values: Vec<Bound<'py, PyAny>>,
    last_is_merged: bool,
}

pub fn runs<'py>(
    py: Python<'py>,
    session: &Session,
    pieces: impl Iterator<Item = VerifiedPiece>,
) -> PyResult<Runs<'py>> {
    let (mut pieces, mut tables, mut open) = (pieces.peekable(), Vec::new(), None::<Exported>);
    while pieces.peek().is_some() {
        let mut group = Group::default();
        group.fill(&mut pieces);
        match (table::merge(py, group.pieces.iter().map(|piece| (piece.tag, &piece.body[..])))?, &mut open) {
            (Some(more), Some(open)) if more.schema.stored == open.schema.stored => open.batches.extend(more.batches),
            (more, open) => {
                tables.extend(std::mem::replace(open, more).map(|ended| ended.into_value(py)).transpose()?);
                let mut unmerged = PieceList::from(if open.is_none() { group.pieces } else { Vec::new() });
                while let Some(value) = unmerged.decode_next(py, session) {
                    tables.push(value?);
                }
            }
        }
    }
    let last_is_merged = open.is_some();
    tables.extend(open.map(|last| last.into_value(py)).transpose()?);
    Ok(Runs { values: tables, last_is_merged })
}

/// Consecutive pieces that are merged together.
#[derive(Debug, Default)]
pub struct Group {
    pub pieces: Vec<VerifiedPiece>,
    bytes: usize,
}

impl Group {
    /// Takes pieces until the group is full, and returns whether it is.
    pub fn fill(&mut self, pieces: &mut impl Iterator<Item = VerifiedPiece>) -> bool {
        while self.bytes < GROUP_BYTES {
            let Some(piece) = pieces.next() else { return false };
            self.bytes += table::decoded_bytes(piece.tag, &piece.body);
            self.pieces.push(piece);
        }
        true
    }
}
