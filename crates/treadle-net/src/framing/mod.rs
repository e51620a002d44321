//! Values on a byte stream. The reader and the writer do no I/O of their own, so they serve any kind of socket.
//!
//! ```text
//! frame       head's length: u32, attachments: u32, head, attachment...
//! attachment  kind: u8, length: u56, offset: u64, and then its bytes, unless they are in shared memory or were kept
//! ```
//!
//! On a Unix socket the first frame may be no more than a mark that comes with the sender's hatch.

mod kept;
mod reader;
mod unix;
mod writer;

use std::cell::RefCell;

pub use reader::FrameReader;
pub use writer::FrameWriter;

use crate::error::{Error, Result};

const PREFIX_BYTES: usize = 8;
const HATCH_MARK: [u8; PREFIX_BYTES] = *b"\0\0\0\0htch";
const LABEL_BYTES: usize = 16;
/// Set in a label's kind.
const KEEP: u8 = 0x80;
const LONGEST_HEAD: usize = 1 << 30;
const MOST_ATTACHMENTS: usize = 1 << 24;
const LONGEST_ATTACHMENT: u64 = 1 << 38;
/// The writer never sends more descriptors than this ahead of their labels.
const MOST_DESCRIPTORS: usize = 64;
const SCRATCH_BYTES: usize = 256 << 10;

/// How much of what a socket held one read took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    Nothing,
    Part,
    Everything,
}

/// Space to read into. It belongs to the thread, so that an idle link has none.
pub(crate) fn with_scratch<R>(read: impl FnOnce(&mut [u8]) -> R) -> R {
    thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]));
    SCRATCH.with_borrow_mut(|scratch| read(scratch))
}

/// What comes before each attachment.
#[derive(Clone, Copy, Debug)]
struct Label {
    kind: Kind,
    len: usize,
    /// Later ones may repeat it.
    keep: bool,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The bytes follow.
    Private,
    /// The bytes follow. The sender had them in shared memory, and so should the receiver.
    Shareable,
    /// The bytes are in the file that came with this label.
    Descriptor { offset: u64 },
    /// The bytes are in a block of the sender's hatch.
    Block { offset: u64 },
    /// The bytes came earlier, and have this place among those that are kept.
    Repeat { place: usize },
}

impl Label {
    fn to_bytes(self) -> [u8; LABEL_BYTES] {
        let (kind, offset) = match self.kind {
            Kind::Private => (0, 0),
            Kind::Shareable => (1, 0),
            Kind::Descriptor { offset } => (2, offset),
            Kind::Block { offset } => (3, offset),
            Kind::Repeat { place } => (4, place as u64),
        };
        let kind = if self.keep { kind | KEEP } else { kind };
        (u128::from(offset) << 64 | (self.len as u128) << 8 | u128::from(kind)).to_le_bytes()
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let bits = u128::from_le_bytes(bytes.try_into().expect("the reader took a label's length"));
        let kind = match bits as u8 & !KEEP {
            0 => Kind::Private,
            1 => Kind::Shareable,
            2 => Kind::Descriptor { offset: (bits >> 64) as u64 },
            3 => Kind::Block { offset: (bits >> 64) as u64 },
            4 => Kind::Repeat { place: (bits >> 64) as usize },
            _ => return Err(Error::BadFrame("an attachment is of no known kind")),
        };
        match bits as u64 >> 8 {
            len @ 1..=LONGEST_ATTACHMENT => Ok(Self { kind, len: len as usize, keep: bits as u8 & KEEP != 0 }),
            _ => Err(Error::BadFrame("an attachment is empty or too long")),
        }
    }
}
