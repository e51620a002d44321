//! Who and what: one type for each kind of name.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One run of one node. A node that restarts has a new id, so nothing said of the old one is believed of the new.
///
/// The top bits name the machine, so that anyone can tell from two ids whether they fail together.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeId([u8; 8]);

/// As one word. Derived, it would be hashed as a slice of any length.
impl Hash for NodeId {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bits().hash(state);
    }
}

/// The order of its bytes, without the call to `memcmp` that deriving it would cost.
impl Ord for NodeId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.bits().cmp(&other.bits())
    }
}

impl PartialOrd for NodeId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl NodeId {
    /// Takes 24 bits of `machine` and 40 of `random`.
    pub fn new(machine: u32, random: u64) -> Self {
        Self::from_bits(u64::from(machine) << 40 | random & ((1 << 40) - 1))
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits.to_be_bytes())
    }

    pub fn bits(self) -> u64 {
        u64::from_be_bytes(self.0)
    }

    pub fn machine(self) -> u32 {
        (self.bits() >> 40) as u32
    }
}

/// One Python process. `home` is where it first attached: a worker dies with that node, a driver may move on.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnerId {
    pub home: NodeId,
    /// Odd for drivers, even for workers.
    pub number: u32,
}

impl OwnerId {
    pub fn driver(home: NodeId, nth: u32) -> Self {
        Self { home, number: nth << 1 | 1 }
    }

    pub fn worker(home: NodeId, nth: u32) -> Self {
        Self { home, number: nth << 1 }
    }

    /// Among its home's drivers, or among its workers.
    pub fn nth(self) -> u32 {
        self.number >> 1
    }

    pub fn is_driver(self) -> bool {
        self.number & 1 == 1
    }
}

/// A driver and every worker that runs for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId {
    pub driver: OwnerId,
}

/// Either end of a channel or a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Endpoint {
    Node(NodeId),
    Owner(OwnerId),
}

impl From<NodeId> for Endpoint {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl From<OwnerId> for Endpoint {
    fn from(owner: OwnerId) -> Self {
        Self::Owner(owner)
    }
}

/// The objects that become ready together: a task's returns, one item of a stream, or a run of puts.
/// A task, and an actor, go by the id of the record that they were submitted with.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId {
    pub owner: OwnerId,
    pub serial: u64,
    /// Zero, except for the items that a streaming task yields, which count from one, and for a run of puts.
    pub item: u32,
}

impl RecordId {
    /// The `item` of a run of small puts.
    pub const RUN_OF_PUTS: u32 = u32::MAX;

    pub fn is_run_of_puts(self) -> bool {
        self.item == Self::RUN_OF_PUTS
    }

    /// The task that makes this record.
    pub fn task(self) -> RecordId {
        Self { item: 0, ..self }
    }

    pub fn object(self, index: u32) -> ObjectId {
        ObjectId { record: self, index }
    }

    pub fn span(self, indices: Range<u32>) -> Span {
        Span { record: self, start: indices.start, end: indices.end }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId {
    pub record: RecordId,
    pub index: u32,
}

impl ObjectId {
    pub fn span(self) -> Span {
        self.record.span(self.index..self.index + 1)
    }
}

/// Neighbouring objects of one record. Lists of refs cross every boundary as spans, so that a task's 2,000 returns
/// cost what one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub record: RecordId,
    pub start: u32,
    pub end: u32,
}

impl Span {
    pub fn indices(self) -> Range<u32> {
        self.start..self.end
    }

    pub fn count(self) -> usize {
        (self.end - self.start) as usize
    }

    pub fn first(self) -> ObjectId {
        self.record.object(self.start)
    }

    pub fn objects(self) -> impl Iterator<Item = ObjectId> {
        self.indices().map(move |index| self.record.object(index))
    }

    /// Appends `object` to a list of spans, keeping its order.
    #[inline]
    pub fn push(spans: &mut Vec<Span>, object: ObjectId) {
        match spans.last_mut() {
            Some(last) if last.end == object.index && last.record == object.record => last.end += 1,
            _ => spans.push(object.span()),
        }
    }
}

/// One try at running a task. Its owner acknowledges exactly one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt(pub u32);

/// What one attempt made of one record. Copies are stored and asked for under this name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    pub record: RecordId,
    pub attempt: Attempt,
}

impl AttemptId {
    /// The attempt that makes this version, which differs from it only for a stream's item.
    pub fn task(self) -> AttemptId {
        Self { record: self.record.task(), ..self }
    }
}

/// A function, class or method. Chosen at random where it is defined, and kept wherever it travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FunctionId(pub [u8; 16]);

/// A list of input records, numbered by the owner that submitted tasks on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputListId(pub u64);

/// A question that an owner could not answer on the spot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.bits())
    }
}

impl fmt::Display for OwnerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:08x}", self.home, self.number)
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:016x}{:08x}", self.owner, self.serial, self.item)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:08x}", self.record, self.index)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{:x}", self.bits())
    }
}

impl fmt::Debug for OwnerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}/{}{}", self.home, if self.is_driver() { 'd' } else { 'w' }, self.nth())
    }
}

impl fmt::Debug for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}.{}", self.owner, self.serial, self.item)
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}[{}]", self.record, self.index)
    }
}
