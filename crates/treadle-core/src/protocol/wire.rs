//! Encodes values as bytes, and decodes them. A value's structure is encoded with postcard. Large payloads are not
//! copied into that encoding, and travel beside it as attachments.

use std::cell::RefCell;
use std::fmt;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Below this size, copying a payload is cheaper than tracking it as an attachment.
const ATTACH_FROM_BYTES: usize = 8 << 10;
/// From this size a value lives in shared memory, so it travels as an attachment of its own.
pub const SHARE_FROM_BYTES: usize = 1 << 20;

/// Small payloads are joined into buffers of about this size, so that their receiver can free some before it has used all.
const MOST_JOINED_BYTES: usize = 4 << 20;

/// Slices that are sent back to back, and received as one buffer.
pub type Attachment = SmallVec<[Bytes; 1]>;

/// Memory that is filled with an attachment, and is then frozen.
pub trait Buffer: DerefMut<Target = [u8]> + fmt::Debug + Send + Sync {
    fn freeze(self: Box<Self>) -> Bytes;
}

/// Returns a buffer of exactly this length, or `None` if there is no memory for it.
pub type Allocator = fn(usize) -> Option<Box<dyn Buffer>>;

pub(crate) const ON_THE_HEAP: Allocator = |len| Some(Box::new(vec![0; len]));

impl Buffer for Vec<u8> {
    fn freeze(self: Box<Self>) -> Bytes {
        (*self).into()
    }
}

#[derive(Debug, Default)]
pub struct Encoded {
    /// The postcard encoding of everything except the attachments.
    pub head: Vec<u8>,
    pub attachments: Vec<Attachment>,
    /// The positions of the attachments that are [`DeduplicatedBlob`]s.
    pub deduplicated: Vec<usize>,
}

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

// Serde passes no context to the values that it visits, so attachments are kept in these variables during one call.
thread_local! {
    static OUTGOING: RefCell<Option<Encoded>> = const { RefCell::new(None) };
    static INCOMING: RefCell<std::vec::IntoIter<Bytes>> = RefCell::default();
}

pub fn encode<T: Serialize>(value: &T) -> Encoded {
    OUTGOING.set(Some(Encoded::default()));
    let head = to_bytes(value);
    Encoded { head, ..OUTGOING.take().unwrap_or_default() }
}

pub fn decode<T: DeserializeOwned>(head: &[u8], attachments: Vec<Bytes>) -> Result<T, Malformed> {
    INCOMING.set(attachments.into_iter());
    let value = from_bytes(head);
    INCOMING.take();
    value
}

/// Encodes into one buffer, copying the payloads.
pub fn to_bytes<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("our types have known lengths")
}

pub fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

#[derive(Serialize, Deserialize)]
enum Carried<'a> {
    Inline(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Attached,
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A payload that is opaque to the core, and is shared rather than copied.
#[derive(Clone, Default, Eq)]
pub struct Blob(pub Bytes);

impl PartialEq for Blob {
    /// An empty slice may point at no page. With AVX-512, glibc's `memcmp` then takes hundreds of cycles to compare nothing.
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && (self.is_empty() || self.0 == other.0)
    }
}

/// Several payloads that are sent as if they were one.
struct Joined<'a>(&'a [Bytes]);

impl Serialize for Joined<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let large = self.0.iter().map(Bytes::len).sum::<usize>() >= ATTACH_FROM_BYTES;
        let attach = |outgoing: &mut Option<Encoded>| outgoing.as_mut().map(|it| it.attachments.push(self.0.into()));
        match self.0 {
            _ if large && OUTGOING.with_borrow_mut(attach).is_some() => Carried::Attached.serialize(serializer),
            [only] => Carried::Inline(only).serialize(serializer),
            several => Carried::Inline(&several.concat()).serialize(serializer),
        }
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Joined(std::slice::from_ref(&self.0)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Carried::deserialize(deserializer)? {
            Carried::Inline(bytes) => Ok(Blob(Bytes::copy_from_slice(bytes))),
            Carried::Attached => {
                INCOMING.with_borrow_mut(Iterator::next).map(Blob).ok_or_else(|| D::Error::custom("no attachment"))
            }
        }
    }
}

impl Deref for Blob {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.0
    }
}

impl<T: Into<Bytes>> From<T> for Blob {
    fn from(bytes: T) -> Self {
        Blob(bytes.into())
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.len())
    }
}

/// A payload that goes to many nodes, and so may cross one link many times. The link caches it, and carries it only
/// once.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct DeduplicatedBlob(pub Blob);

impl Serialize for DeduplicatedBlob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.len() >= ATTACH_FROM_BYTES {
            OUTGOING.with_borrow_mut(|outgoing| outgoing.as_mut().map(|it| it.deduplicated.push(it.attachments.len())));
        }
        self.0.serialize(serializer)
    }
}

/// A list of payloads. Consecutive small payloads are gathered into attachments, and arrive as slices of a few buffers.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Blobs(pub Vec<Bytes>);

impl Blobs {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

impl Serialize for Blobs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut joined_bytes = 0;
        let runs = self.0.chunk_by(|left, right| {
            joined_bytes += left.len();
            let joins = left.len().max(right.len()) < SHARE_FROM_BYTES && joined_bytes < MOST_JOINED_BYTES;
            joined_bytes = if joins { joined_bytes } else { 0 };
            joins
        });
        let runs: Vec<(Vec<usize>, Joined)> =
            runs.map(|run| (run.iter().map(Bytes::len).collect(), Joined(run))).collect();
        runs.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Blobs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut blobs = Vec::new();
        for (lengths, Blob(mut joined)) in Vec::<(Vec<usize>, Blob)>::deserialize(deserializer)? {
            blobs.reserve(lengths.len());
            for length in lengths {
                if length > joined.len() {
                    return Err(D::Error::custom("lengths exceed their payload"));
                }
                blobs.push(joined.split_to(length));
            }
        }
        Ok(Blobs(blobs))
    }
}

impl fmt::Debug for Blobs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} blobs, {} bytes>", self.0.len(), self.bytes())
    }
}
