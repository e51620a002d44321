//! Crosses into a library once for many small tables. An export or an import costs more than copying a few dozen rows.
//!
//! The stored bytes and the decoded values are the same as if each table had been alone. journal/tables-in-groups.md has the gains.

use std::iter;
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::PyList;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

use super::exported::{Exported, schema_of, store_packed_below};
use super::ffi::ArrowArray;
use super::packed::read::{self as packed, Batch};
use super::read::{self, cut_short};
use super::schema::{Class, LastSchema, Schema};
use crate::hooks;
use crate::values::format::{Tag, Tagged};
use crate::values::view::{View, make_private};

/// Joining fewer tables than this saves next to nothing.
const LEAST_JOINED: usize = 8;
/// A merged batch stays well within what offsets of 32 bits can reach, even in a list of booleans.
const MERGED_BYTES: usize = 128 << 20;

/// Encodes the rows between each two bounds as a table of its own. Returns `None` if the batch lacks those rows.
///
/// With `packs_large`, a large table takes less room, and is not read in place.
pub fn cut(schema: &Schema, batch: ArrowArray, bounds: &[usize], packs_large: bool) -> Option<Vec<Tagged>> {
    if !bounds.is_sorted() || *bounds.last()? > batch.length as usize {
        return None;
    }
    let (batches, below) = (Arc::new(vec![batch]), if packs_large { MERGED_BYTES } else { SHARE_FROM_BYTES });
    bounds
        .windows(2)
        .map(|pair| store_packed_below(below, schema, &batches, std::slice::from_ref(&(pair[0]..pair[1]))))
        .collect()
}

/// Has the library join values of one class, and cuts the result. Gives `None` for each that must be encoded alone.
pub fn encode_together(values: &[Bound<'_, PyAny>], last: &mut LastSchema) -> PyResult<Option<Vec<Option<Tagged>>>> {
    let (py, first) = (values[0].py(), &values[0]);
    // The other classes are no cheaper to join than to export. Joining would unify dictionaries.
    let Some(class @ (Class::Table | Class::PolarsFrame)) = Class::of(first) else { return Ok(None) };
    if values.len() < LEAST_JOINED || schema_of(first, class, last)?.is_none_or(|it| it.root.has_dictionary()) {
        return Ok(None);
    }
    let hook = if class.is_polars() { "join_polars" } else { "join_pyarrow" };
    let joined: Option<(Bound<'_, PyAny>, Vec<Option<usize>>)> =
        hooks::call(py, hook, (PyList::new(py, values)?,))?.extract()?;
    let Some((whole, lengths)) = joined else { return Ok(None) };
    let Some(Exported { schema, batches }) = Exported::with_last_schema(&whole, last)? else { return Ok(None) };
    let Ok([batch]) = <[_; 1]>::try_from(batches) else { return Ok(None) };
    let bounds = Vec::from_iter(iter::once(0).chain(ends(lengths.iter().flatten().copied())));
    let Some(mut pieces) = cut(&schema, batch, &bounds, false).map(Vec::into_iter) else { return Ok(None) };
    Ok(Some(lengths.iter().map(|length| length.and_then(|_| pieces.next())).collect()))
}

fn ends(lengths: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
    lengths.scan(0, |end, length| {
        *end += length;
        Some(*end)
    })
}

/// Consecutive packed batches that can become one.
#[derive(Default)]
struct Run<'a> {
    batches: Vec<Batch<'a>>,
    unpacked_bytes: usize,
}

impl<'a> Run<'a> {
    fn accepts(&self, batch: &Batch<'_>, most_bytes: usize) -> bool {
        self.batches.first().is_none_or(|first| {
            self.unpacked_bytes + batch.unpacked_bytes <= most_bytes && first.dictionaries == batch.dictionaries
        })
    }

    fn push(&mut self, batch: Batch<'a>) {
        self.unpacked_bytes += batch.unpacked_bytes;
        self.batches.push(batch);
    }

    /// Moves the rows so far, if there are any batches, to the end of `merged`.
    fn flush(&mut self, merged: &mut Exported) -> PyResult<()> {
        if !self.batches.is_empty() {
            merged.batches.push(packed::concatenate(&merged.schema.root, &self.batches).ok_or_else(cut_short)?);
            *self = Self::default();
        }
        Ok(())
    }
}

/// About how much memory a piece's value takes.
pub fn decoded_bytes(tag: Tag, body: &[u8]) -> usize {
    let table = (tag == Tag::PackedTable).then(|| packed::Table::parse(body)).flatten();
    table.map_or(0, |table| table.batches.iter().map(|batch| batch.unpacked_bytes).sum()).max(body.len())
}

/// Returns the rows of all the pieces, in few batches. Returns `None` unless they are tables of one class and schema.
pub fn merge<'a>(py: Python<'_>, pieces: impl Iterator<Item = (Tag, &'a [u8])>) -> PyResult<Option<Exported>> {
    let (mut merged, mut run) = (None::<Exported>, Run::default());
    for (tag, body) in pieces {
        let (schema, in_place, packed) = match tag {
            Tag::Table => {
                let parts: Arc<[_]> = Arc::new([View::aligned(make_private(py, body)?)]);
                read::table(&parts).map(|(schema, batches)| (schema, batches, Default::default()))?
            }
            Tag::PackedTable => {
                let table = packed::Table::parse(body).ok_or_else(cut_short)?;
                let known = merged.as_ref().map(|it| &it.schema).filter(|known| *known.stored == *table.schema);
                (known.cloned().map_or_else(|| Schema::parse(table.schema), Ok)?, Vec::new(), table.batches)
            }
            _ => return Ok(None),
        };
        // A record batch or an array cannot hold several batches.
        if !matches!(schema.class, Class::Table | Class::PolarsFrame | Class::PandasFrame) {
            return Ok(None);
        }
        let merged = merged.get_or_insert_with(|| Exported { schema: Arc::clone(&schema), batches: Vec::new() });
        if merged.schema.stored != schema.stored {
            return Ok(None);
        }
        for batch in in_place {
            run.flush(merged)?;
            merged.batches.push(batch);
        }
        for batch in packed {
            if !run.accepts(&batch, MERGED_BYTES) {
                run.flush(merged)?;
            }
            run.push(batch);
        }
    }
    merged.map(|mut merged| run.flush(&mut merged).map(|()| merged)).transpose()
}

/// Each table gets buffers of its own. A slice of a shared import is cheaper, but shows its neighbours' rows to `pickle` and
/// to any code that reads its buffers.
pub fn decode_packed<'py>(py: Python<'py>, body: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let table = packed::Table::parse(body).ok_or_else(cut_short)?;
    let schema = Schema::parse(table.schema)?;
    let batches = table.batches.iter().map(|&batch| packed::concatenate(&schema.root, &[batch]));
    Exported { batches: batches.collect::<Option<_>>().ok_or_else(cut_short)?, schema }.into_value(py)
}
