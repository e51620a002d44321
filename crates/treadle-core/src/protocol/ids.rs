//! The ids of nodes, processes, jobs, objects and attempts. Each kind of id has its own type.

use std::cmp::Ordering;
use std::fmt;
use std::hash::BuildHasher;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// Identifies one run of one node. A node that restarts has a new id, so nothing that was known about the old run is
/// applied to the new one.
///
/// The top bits identify the machine, and the next the zone if there is one, so two ids show whether their nodes can fail
/// together.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeId([u8; 8]);

/// Hashes the id as one word. A derived implementation would hash it as a slice of any length, which is slower.
impl Hash for NodeId {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bits().hash(state);
    }
}

/// Orders ids by their bytes, without the call to `memcmp` that a derived implementation would make.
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

/// Stands for the name of a zone. Names that differ in one character, or in their last two, have different codes. Any other two
/// have the same with a chance of one in 8,191, and then count as one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Zone(u16);

impl Zone {
    const CODES: u64 = (1 << 13) - 1;

    pub fn named(name: &str) -> Self {
        Self(name.bytes().fold(0, |code, byte| (code * 83 + u64::from(byte)) % Self::CODES) as u16)
    }
}

impl NodeId {
    const HAS_ZONE: u64 = 1 << 39;
    const ZONE_SHIFT: u32 = 26;

    /// Takes 24 bits of `machine` and 39 of `random`.
    pub fn new(machine: u32, random: u64) -> Self {
        Self::from_bits(u64::from(machine) << 40 | random & (Self::HAS_ZONE - 1))
    }

    /// This leaves 26 random bits to tell the nodes of one machine apart.
    pub fn in_zone(self, zone: Option<Zone>) -> Self {
        let Some(Zone(code)) = zone else { return self };
        let kept = Self::new(self.machine(), self.bits() & ((1 << Self::ZONE_SHIFT) - 1));
        Self::from_bits(kept.bits() | Self::HAS_ZONE | u64::from(code) << Self::ZONE_SHIFT)
    }

    pub fn zone(self) -> Option<Zone> {
        (self.bits() & Self::HAS_ZONE != 0).then(|| Zone((self.bits() >> Self::ZONE_SHIFT & Zone::CODES) as u16))
    }

    /// Reorders the nodes so that every machine has a turn before any has a second.
    pub(crate) fn interleave_machines(nodes: &mut [Self]) {
        let mut turns = crate::Map::<u32, usize>::default();
        nodes.sort_by_cached_key(|node| *turns.entry(node.machine()).and_modify(|turn| *turn += 1).or_default());
    }

    /// A node that has no zone shares one with nobody.
    pub fn shares_zone_with(self, other: NodeId) -> bool {
        self.zone().is_some() && self.zone() == other.zone()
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

/// Identifies one Python process, which is a driver or a worker. `home` is the node to which the process first
/// attached. A worker dies with that node, but a driver may move to another.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnerId {
    pub home: NodeId,
    /// The number is odd for a driver and even for a worker.
    pub number: u32,
}

impl OwnerId {
    pub fn driver(home: NodeId, nth: u32) -> Self {
        Self { home, number: nth << 1 | 1 }
    }

    pub fn worker(home: NodeId, nth: u32) -> Self {
        Self { home, number: nth << 1 }
    }

    /// The process's position among its home node's drivers, or among that node's workers.
    pub fn nth(self) -> u32 {
        self.number >> 1
    }

    pub fn is_driver(self) -> bool {
        self.number & 1 == 1
    }
}

/// Identifies a job, which is a driver and every worker that runs for it. A command that was submitted to a node has an
/// id from the same series as that node's drivers, so the command is stopped in the same way as a driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId {
    pub driver: OwnerId,
}

/// A node or a process, as one end of a channel or a link.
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

/// Identifies a record, which is a group of objects that become ready together: a task's returns, one item of a stream,
/// or a run of puts. A task or an actor is identified by the id of the record that it was submitted with.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId {
    pub owner: OwnerId,
    pub serial: u64,
    /// This is zero, except for a run of puts and for the items that a streaming task yields, which count from one.
    pub item: u32,
}

impl RecordId {
    /// The `item` of a run of small puts.
    pub const RUN_OF_PUTS: u32 = u32::MAX;

    pub fn is_run_of_puts(self) -> bool {
        self.item == Self::RUN_OF_PUTS
    }

    /// Returns the id of the task that makes this record.
    pub fn task(self) -> RecordId {
        Self { item: 0, ..self }
    }

    pub fn object(self, index: u32) -> ObjectId {
        ObjectId { record: self, index }
    }

    /// Returns the object that a weak handle to this actor refers to. Counts on it keep the actor's record, so that
    /// callers can go on following the actor. Only counts on object zero keep the actor itself alive.
    pub fn weak_actor_handle(self) -> ObjectId {
        self.object(1)
    }

    pub fn span(self, indices: Range<u32>) -> Span {
        Span { record: self, start: indices.start, end: indices.end }
    }
}

/// Identifies one object, which is what one `ObjectRef` refers to.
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

/// A range of consecutive objects of one record. Lists of refs are always passed as spans, so a task's 2,000 returns
/// cost what one return does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub record: RecordId,
    pub start: u32,
    pub end: u32,
}

impl Span {
    /// No record has this many objects, so the indices from here on are free to count weak refs.
    pub const WEAK_FROM: u32 = 1 << 31;

    /// Returns weak refs to the same objects. Those keep the objects alive, and the objects inside them, but no actor.
    pub fn weak(self) -> Self {
        Self { start: self.start | Self::WEAK_FROM, end: self.end | Self::WEAK_FROM, ..self }
    }

    pub fn is_weak(self) -> bool {
        self.start >= Self::WEAK_FROM
    }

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

/// Numbers the tries at running one task. The number rises each time that the task is sent to a node, whether for a
/// retry, a speculative attempt or a rerun, or after a node has handed the task back. The task's owner accepts the
/// result of exactly one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt(pub u32);

/// Identifies one attempt at one record. Replicas are stored and fetched under this id, so two attempts' results never
/// mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    pub record: RecordId,
    pub attempt: Attempt,
}

impl AttemptId {
    /// Returns the id of the task's own attempt, which differs from `self` only for an item of a stream.
    pub fn task(self) -> AttemptId {
        Self { record: self.record.task(), ..self }
    }

    /// Returns a number that tells this attempt from the few others that a worker holds at the same time.
    pub fn fingerprint(self) -> u64 {
        FxBuildHasher.hash_one(self)
    }
}

/// Identifies a function, class or method. The id is chosen at random where the function is defined, and is the same in
/// every process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FunctionId(pub [u8; 16]);

/// Identifies an input list, which is a list of records that several tasks take their arguments from. Each owner
/// numbers its own lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputListId(pub u64);

/// Identifies a pending operation of an owner, such as a `get` that could not be answered at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId(pub u64);

impl NodeId {
    /// Reads what `Display` writes.
    pub fn parse(hex: &str) -> Option<Self> {
        u64::from_str_radix(hex, 16).ok().map(Self::from_bits)
    }
}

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

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.driver)
    }
}

impl JobId {
    /// Parses an id in the form in which it is displayed.
    pub fn parse(hex: &str) -> Option<Self> {
        let bits = u128::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 24)?;
        Some(Self { driver: OwnerId { home: NodeId::from_bits((bits >> 32) as u64), number: bits as u32 } })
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
