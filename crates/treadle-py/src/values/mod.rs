//! Python values to pieces and back. A piece's tag says how its body is encoded: the commonest values are written
//! directly, and the rest are pickled.

pub mod arguments;
mod array;
pub mod decode;
pub mod encode;
mod frame;
pub mod pack;
pub mod table;
mod view;

use serde::{Deserialize, Serialize};
use strum::FromRepr;
use treadle_core::owner::Hints;
use treadle_core::protocol::ids::Span;

/// Copying or summing this much takes long enough that other threads should have the GIL meanwhile.
const DETACH_FROM_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
enum Tag {
    None,
    False,
    True,
    Int,
    Float,
    Bytes,
    Str,
    /// See [`array`].
    Array,
    /// A list of nothing but refs, as an [`Envelope`].
    Refs,
    /// A pickle with no refs or buffers in it.
    Pickle,
    /// An [`Envelope`], a pickle, and the pickle's buffers, each aligned.
    RoutedFrame,
    /// Only among arguments: this many of them are the task's next inputs.
    Inputs,
    /// Only among arguments: the name of the next one.
    Keyword,
    /// See [`table`].
    Table,
    /// See [`frame`].
    Frame,
}

/// What a reader needs before it unpickles. It is written after its own length, in eight bytes.
#[derive(Debug, Serialize, Deserialize)]
struct Envelope {
    refs: Vec<Span>,
    hints: Vec<Hints>,
    /// Of the parts that follow.
    lengths: Vec<usize>,
}
