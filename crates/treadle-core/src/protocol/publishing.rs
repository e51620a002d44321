//! What processes and nodes say to each other about published results, and what the registry holds for each name.
//!
//! A published *version* has no owner. Its pieces stay where they were made, under *pins* that keep their holders from deleting
//! them. A job that looks the version up gives those pieces ids of its own, as a resumed run does. See journal/publishing.md.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId, RecordId};
use crate::protocol::registry::{ABSENT, Entry, RegistryCall};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::resume::Holding;
use crate::protocol::wire;

/// Ranges of indices that ascend, and of which no two touch.
pub type Indices = Arc<[Range<u32>]>;

/// The registry's key for a name is the name after this prefix.
pub const KEY_PREFIX: &str = "published/";

/// A publisher that dies before any node has heard of its version stays pending until this many others have come after it.
const MOST_PENDING: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionId {
    pub publisher: OwnerId,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub user: String,
}

/// The registry's value for one name.
///
/// A version is listed as pending before any node hears of it, and becomes current only if it is still pending. So a node that
/// does not find one of its versions here knows that the version will never be current.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameEntry {
    pub current: Option<Version>,
    pending: Vec<VersionId>,
    /// The registry's own number for the write that left the entry as it was read.
    #[serde(skip)]
    revision: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub id: VersionId,
    /// It counts from one since the name was last free.
    pub number: u64,
    /// It is higher for each later version of a name, even if the name was free in between.
    pub revision: u64,
    pub user: String,
    /// In seconds since 1970, by the publisher's clock. It is only shown to people: each node times `ttl` by its own.
    pub published_at: u64,
    pub ttl: Option<Duration>,
    pub objects: u64,
    pub bytes: u64,
    pub root: Root,
}

/// The stored object that has the published value and the catalogue of the records inside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Root {
    pub record: RecordId,
    pub locations: Arc<ReplicaLocations>,
    pub records_inside: u32,
}

impl NameEntry {
    pub fn of(stored: Option<&Entry>) -> Self {
        stored
            .and_then(|it| Some(Self { revision: it.version, ..wire::from_bytes(&it.value).ok()? }))
            .unwrap_or_default()
    }

    pub fn key_of(name: &str) -> String {
        format!("{KEY_PREFIX}{name}")
    }

    pub fn call_to_list() -> RegistryCall {
        RegistryCall::List { prefix: KEY_PREFIX.to_owned() }
    }

    pub fn call_to_read(name: &str) -> RegistryCall {
        RegistryCall::Get { key: Self::key_of(name) }
    }

    pub fn call_to_write(&self, name: &str, in_place_of: Option<&Entry>) -> RegistryCall {
        RegistryCall::Write {
            key: Self::key_of(name),
            expected: in_place_of.map_or(ABSENT, |it| it.version),
            value: (self.current.is_some() || !self.pending.is_empty()).then(|| wire::to_bytes(self)),
        }
    }

    pub fn is_current(&self, id: VersionId) -> bool {
        self.current.as_ref().is_some_and(|it| it.id == id)
    }

    pub fn lists(&self, id: VersionId) -> bool {
        self.is_current(id) || self.pending.contains(&id)
    }

    pub fn announce(&mut self, id: VersionId) {
        if !self.lists(id) {
            self.pending.insert(0, id);
            self.pending.truncate(MOST_PENDING);
        }
    }

    pub fn abandon(&mut self, id: VersionId) {
        self.pending.retain(|it| *it != id);
    }

    /// Gives a version the next number and makes it current, if it is still pending.
    pub fn commit(&mut self, version: &Version) {
        if self.pending.contains(&version.id) {
            self.abandon(version.id);
            let number = self.current.as_ref().map_or(1, |it| it.number + 1);
            self.current = Some(Version { number, revision: self.revision, ..version.clone() });
        }
    }

    /// Brings an entry that was recovered from an old copy up to date with a version that a node knows to have been current.
    pub fn restore(&mut self, version: &Version) {
        if self.current.as_ref().is_none_or(|it| it.revision < version.revision) {
            self.current = Some(version.clone());
        }
        self.abandon(version.id);
    }

    /// Returns whether this later entry has what a change was for, whatever has happened to the name since.
    pub fn shows_change(&self, before: &Self, after: &Self) -> bool {
        let is_announced = after.pending.iter().all(|&id| before.lists(id) || self.lists(id));
        let is_settled = before.pending.iter().all(|id| after.pending.contains(id) || !self.pending.contains(id));
        let is_removed = before.current.iter().all(|it| after.is_current(it.id) || !self.is_current(it.id));
        is_announced && is_settled && is_removed
    }

    /// Removes a version whose time is up, or whose publisher died before it had finished.
    pub fn apply(&mut self, review: &Review) {
        self.current.take_if(|it| it.id == review.id && review.has_expired);
        if review.is_publisher_dead {
            self.abandon(review.id);
        }
    }
}

/// What a node knows of a version that it takes to be pending or current.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Review {
    pub id: VersionId,
    pub label: Arc<Label>,
    pub has_expired: bool,
    pub is_publisher_dead: bool,
}

/// A version that a node keeps because the registry listed it when last asked. A lost registry is rebuilt from these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedVersion {
    pub id: VersionId,
    pub label: Arc<Label>,
    pub committed: Option<Arc<Version>>,
}

/// The same pieces of up to 64 attempts whose serials are close together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinBlock {
    /// Its serial is a multiple of 64.
    pub base: AttemptId,
    /// Each bit stands for the attempt whose serial is so much higher.
    pub members: u64,
    pub indices: Indices,
}

impl PinBlock {
    /// Returns the base of an attempt's block, and the attempt's bit.
    pub fn place_of(mut attempt_id: AttemptId) -> (AttemptId, u64) {
        let offset = attempt_id.record.serial % u64::from(u64::BITS);
        attempt_id.record.serial -= offset;
        (attempt_id, 1 << offset)
    }

    pub fn attempts(base: AttemptId, members: u64) -> impl Iterator<Item = AttemptId> {
        let offsets = (0..u64::from(u64::BITS)).filter(move |offset| members >> offset & 1 == 1);
        offsets.map(move |it| AttemptId { record: RecordId { serial: base.record.serial | it, ..base.record }, ..base })
    }
}

/// Why a node keeps a version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tenure {
    pub id: VersionId,
    pub label: Arc<Label>,
    /// The registry may list the version.
    pub is_listed: bool,
    /// What the registry was given, once the version is known to have become current.
    pub committed: Option<Arc<Version>>,
    pub expires_in: Option<Duration>,
    pub readers: Vec<JobId>,
}

/// A replica's pins travel with it, so a node that has joined since the version was published needs no other news of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushedPins {
    /// The job that made the replica has ended, perhaps so long ago that the receiver has never heard of it.
    pub has_job_ended: bool,
    pub pins: Vec<(Tenure, Indices)>,
}

/// From a process to any node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PinRequest {
    /// From a publisher. The `absent` nodes are not being asked, so their replicas must not be counted on.
    Pin {
        round: RoundId,
        tenure: Tenure,
        blocks: Arc<[PinBlock]>,
        absent: Vec<NodeId>,
    },
    /// From a driver, whose job then keeps the version until it ends or says `StopReading`.
    Read {
        round: RoundId,
        id: VersionId,
    },
    StopReading(VersionId),
    /// The version has become current. Its keepers can then give it back to a registry that has lost it.
    Committed(Arc<Version>),
    /// The registry no longer lists the version. A node that misses this finds out at its next review.
    Withdraw(VersionId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    pub serial: u64,
    /// The [`fingerprint`] of the nodes that the asker takes to be running.
    pub running: u64,
}

pub fn fingerprint(nodes: impl Iterator<Item = NodeId>) -> u64 {
    nodes.fold(0, |sum, node| sum ^ super::piece::fold(node.bits(), 0))
}

/// Answers `Pin` and `Read`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinReply {
    pub round: RoundId,
    /// What the node has of the version's records.
    pub holdings: Vec<Holding>,
    /// The nodes that this one takes to be running, if they are not the same as the asker's. It may have pushed to any of them.
    pub running: Vec<NodeId>,
}
