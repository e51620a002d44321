//! The form in which a small table is stored. Its reader must copy it anyway, so the copy also undoes a light codec, and
//! can put the rows of many pieces in one batch. journal/packed-tables.md has what that gains and costs.
//!
//! Nothing is aligned, and counts are varints. The body is the schema's length, the schema, and then each batch:
//!
//! 1. Three 32-bit words: the length of its dictionaries, that of its arrays, and the size of those arrays once unpacked.
//! 2. Its dictionaries, and then its arrays, both in depth-first order. An array is its counts of rows and of nulls, its
//!    bitmap if it has nulls, and its values. The offsets of lists are stored as lengths, numbers as [`numbers`] says, and
//!    strings as [`strings`] does.

mod numbers;
pub mod read;
mod strings;
pub mod write;

const BATCH_HEAD_BYTES: usize = 12;
