//! The definitions that all the encodings share: a piece's tag, the envelope of a pickle, and the parts of a body.

use std::fmt::Display;
use std::slice;

use bytes::Bytes;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use strum::FromRepr;
use treadle_core::owner::Hints;
use treadle_core::protocol::ids::{RecordId, Span};

use crate::hooks::Problem;

/// Copying this many bytes, or taking their checksum, is slow enough that the GIL is released meanwhile.
pub const RELEASE_GIL_FROM_BYTES: usize = 1 << 20;
/// At most this many tables or frames are handled together, so that their rows stay in the CPU's cache.
pub const GROUP_VALUES: usize = 128;

/// How a piece's body is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum Tag {
    None,
    False,
    True,
    Int,
    Float,
    Bytes,
    Str,
    /// A NumPy array, as [`super::array`] describes.
    Array,
    /// A list of nothing but refs, as an [`Envelope`].
    Refs,
    /// A pickle with no refs or buffers in it.
    Pickle,
    /// An [`Envelope`], a pickle, and the pickle's buffers, each aligned.
    PickleWithEnvelope,
    /// Used only among a call's arguments. The body says how many of the next arguments are inputs of the task.
    Inputs,
    /// Used only among a call's arguments. The body is the name of the next argument.
    Keyword,
    /// A table or a column of pyarrow or Polars, as [`super::table`] describes.
    Table,
    /// The same, if it is small.
    PackedTable,
    /// A pandas frame or series, as [`super::dataframe`] describes.
    Frame,
    /// Used only among a call's arguments. The body lists the attempts that the task descends from.
    Ancestry,
    /// Used only among a call's arguments, after all the others. The body is what an earlier attempt has left for reruns.
    RerunNote,
    /// Used only among a call's arguments. The body says how many of the streamed inputs the next argument stands for, and the
    /// next piece is that stream's reader.
    Stream,
    /// Used only among a call's arguments. The body says how many of the next inputs are merged into one table.
    Merged,
    /// Like [`Self::Merged`], but the argument is the list of what would be concatenated.
    MergedRuns,
    /// A published value with refs inside: a [`RenamedHead`], and then the original body, aligned.
    Renamed,
}

/// What a reader needs to know before it unpickles a value. It is written after its own length, which takes eight
/// bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub refs: Vec<Span>,
    pub hints: Vec<Hints>,
    /// The lengths of the parts that follow the envelope.
    pub lengths: Vec<usize>,
}

/// It is written after its own length, which takes eight bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenamedHead {
    /// The tag of the original body.
    pub tag: u8,
    /// Each record that the body names, with the id that it has in this job.
    pub renaming: Vec<(RecordId, RecordId)>,
}

/// One slice of an encoded value's body.
#[derive(Debug)]
pub enum Part {
    Word([u8; 8]),
    Owned(Vec<u8>),
    Bytes(PyBackedBytes),
    Str(PyBackedStr),
    Buffer(PyUntypedBuffer),
    /// Memory of an Arrow array. A NumPy array may share this memory, so it may change.
    Shared(Bytes),
}

pub type Parts = SmallVec<[Part; 1]>;
/// A body that has no refs inside.
pub type Tagged = (Tag, Parts);

impl Part {
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Word(word) => word,
            Self::Owned(bytes) => bytes,
            Self::Bytes(bytes) => bytes,
            Self::Shared(bytes) => bytes,
            Self::Str(text) => text.as_bytes(),
            Self::Buffer(buffer) if buffer.len_bytes() == 0 => &[],
            // SAFETY: only contiguous memory is made a part, and it stays in place while the part holds the buffer
            // export. The memory is only copied, and the checksum is taken of the copy. So a thread that writes to the
            // memory meanwhile can change only its own value.
            Self::Buffer(buffer) => unsafe { slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) },
        }
    }
}

pub fn malformed(why: impl Display) -> PyErr {
    Problem::Corrupt.error(format_args!("A value cannot be decoded: {why}. Run the same Treadle on every machine."))
}
