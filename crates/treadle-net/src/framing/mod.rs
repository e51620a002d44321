//! Encodes values as frames on a byte stream. The reader and the writer do no I/O, so they serve any kind of socket.
//!
//! ```text
//! frame       head's length: u32, attachments: u32, head, attachment...
//! attachment  kind: u8, length: u56, offset: u64, and then its bytes, unless they are in shared memory or cached
//! fragment    marker: 5 bytes, lane: u8, length: u16, and then the next bytes of that lane's own stream of frames
//! notice      marker: 8 bytes, kind: u32, deposit: u32, length: u64, offset: u64
//! parcel      marker: 8 bytes, attachment: u64, its length: u64, is shareable: u1, index: u63, and then that part of it
//! ```
//!
//! Fragments, notices and parcels lie between frames. Fragments let one connection carry long frames without making short ones wait.
//! Notices are about deposits, which carry long attachments over a Unix socket. Parcels spread them over several
//! TCP connections.
//!
//! On a Unix socket the stream may begin with a marker, which carries the descriptor of the sender's arena.

mod dedup_cache;
mod deposit;
mod parcels;
mod reader;
mod unix;
mod writer;

use std::cell::RefCell;

pub use deposit::DepositId;
pub(crate) use deposit::Deposits;
pub(crate) use parcels::{Assemblies, PARCEL_BYTES, Parcel};
pub use reader::FrameReader;
pub use writer::FrameWriter;

use crate::error::{Error, Result};

const PREFIX_BYTES: usize = 8;
const ARENA_MARKER: [u8; PREFIX_BYTES] = *b"\0\0\0\0htch";
const NOTICE_MARKER: [u8; PREFIX_BYTES] = *b"\0\0\0\0note";
const PARCEL_MARKER: [u8; PREFIX_BYTES] = *b"\0\0\0\0prcl";
const FRAGMENT_MARKER: [u8; 5] = *b"\0\0\0\0f";
/// On a link of 1 Mbit/s, a fragment takes a quarter of a second.
pub(crate) const FRAGMENT_BYTES: usize = 32 << 10;
const LANES: usize = 2;
const HEADER_BYTES: usize = 16;
/// This bit of a header's kind tells the reader to add the attachment to its [`dedup_cache`].
const CACHE_FLAG: u8 = 0x80;
const LONGEST_HEAD: usize = 1 << 30;
const MOST_ATTACHMENTS: usize = 1 << 24;
const LONGEST_ATTACHMENT: u64 = 1 << 38;
/// The writer never sends more descriptors than this ahead of their attachment headers.
const MOST_DESCRIPTORS: usize = 64;

/// How much of the bytes that were waiting in a socket one read took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    Nothing,
    Part,
    Everything,
}

/// What a read does when descriptors come, and this process has no room for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WithoutDescriptors {
    /// It fails with [`Error::NoDescriptors`], which ends the stream. This is the cheapest, for a link that carries none.
    Fail,
    /// It fails with [`Error::NoDescriptors`], and leaves the stream as it was.
    LeaveUnread,
    /// It maps their files without keeping the descriptors. This is for a process whose shortage may never end.
    MapAside,
}

/// Lends a buffer. The buffer belongs to the thread, so an idle link holds none.
pub(crate) fn with_scratch<R>(len: usize, work: impl FnOnce(&mut [u8]) -> R) -> R {
    thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::default());
    SCRATCH.with_borrow_mut(|scratch| {
        if scratch.len() < len {
            *scratch = vec![0; len];
        }
        work(&mut scratch[..len])
    })
}

/// The header that precedes each attachment.
#[derive(Clone, Copy, Debug)]
struct AttachmentHeader {
    kind: Kind,
    len: usize,
    /// Whether the reader is to cache the attachment, so that later attachments can repeat it.
    is_cached: bool,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The bytes follow the header.
    Private,
    /// The bytes follow the header. The sender had them in shared memory, and the receiver should put them there too.
    Shareable,
    /// The bytes are in the file whose descriptor came with this header.
    Descriptor { offset: u64 },
    /// The bytes are in a block of the sender's arena.
    Block { offset: u64 },
    /// The bytes were sent earlier, and have this index in the link's [`dedup_cache`].
    Repeat { index: usize },
    /// The bytes were deposited ahead of the frame.
    Deposit(DepositId),
    /// The bytes travel in the [`parcels`] that have this id.
    Parcelled { id: u64, is_shareable: bool },
}

impl AttachmentHeader {
    fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let (kind, offset) = match self.kind {
            Kind::Private => (0, 0),
            Kind::Shareable => (1, 0),
            Kind::Descriptor { offset } => (2, offset),
            Kind::Block { offset } => (3, offset),
            Kind::Repeat { index } => (4, index as u64),
            Kind::Deposit(DepositId(id)) => (5, id.into()),
            Kind::Parcelled { id, is_shareable } => (6 + u8::from(is_shareable), id),
        };
        let kind = if self.is_cached { kind | CACHE_FLAG } else { kind };
        (u128::from(offset) << 64 | (self.len as u128) << 8 | u128::from(kind)).to_le_bytes()
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let bits = u128::from_le_bytes(bytes.try_into().expect("the reader took a header's length"));
        let kind = match bits as u8 & !CACHE_FLAG {
            0 => Kind::Private,
            1 => Kind::Shareable,
            2 => Kind::Descriptor { offset: (bits >> 64) as u64 },
            3 => Kind::Block { offset: (bits >> 64) as u64 },
            4 => Kind::Repeat { index: (bits >> 64) as usize },
            5 => Kind::Deposit(DepositId((bits >> 64) as u32)),
            kind @ (6 | 7) => Kind::Parcelled { id: (bits >> 64) as u64, is_shareable: kind == 7 },
            _ => return Err(Error::BadFrame("an attachment is of no known kind")),
        };
        match bits as u64 >> 8 {
            len @ 1..=LONGEST_ATTACHMENT => {
                Ok(Self { kind, len: len as usize, is_cached: bits as u8 & CACHE_FLAG != 0 })
            }
            _ => Err(Error::BadFrame("an attachment is empty or too long")),
        }
    }
}
