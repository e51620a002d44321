//! The calls that the cluster's registry of shared names answers, each of which is linearizable, and what nodes tell each other of it.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::NodeId;
use crate::protocol::wire::Blob;

pub const LONGEST_KEY: usize = 1 << 10;
pub const LARGEST_VALUE: usize = 64 << 10;
/// Every voter keeps the whole registry in memory, and a new voter is sent it in one message.
pub const CAPACITY: usize = 16 << 20;

/// Every write has a greater version than all earlier writes, to whatever key, so a version can serve as a fencing epoch.
pub type Version = u64;
/// The version of a key that has no entry.
pub const ABSENT: Version = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: String,
    pub version: Version,
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegistryCall {
    /// Answered by `Entries`, with one or none.
    Get { key: String },
    /// Answered by `Entries`, in the order of their keys.
    List { prefix: String },
    /// Writes the value, or deletes the entry if there is no value, provided that the key has the expected version.
    /// Answered by `Written` or `Conflict`.
    Write { key: String, expected: Version, value: Option<Vec<u8>> },
    /// Answered at once by the caller's own node: with an error if gossip says that a call would only wait and fail, and
    /// otherwise by `Entries`, with none.
    Probe,
}

impl RegistryCall {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. })
    }

    pub fn is_too_large(&self) -> bool {
        let (Self::Get { key } | Self::List { prefix: key } | Self::Write { key, .. }) = self else { return false };
        key.len() > LONGEST_KEY || self.weight() > LARGEST_VALUE
    }

    pub(crate) fn weight(&self) -> usize {
        if let Self::Write { value: Some(value), .. } = self { value.len() } else { 0 }
    }

    /// The error for a call that was sent, and has not been answered.
    pub fn unanswered(&self) -> RegistryError {
        if self.is_write() { RegistryError::OutcomeUnknown } else { RegistryError::Unavailable }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegistryReply {
    Entries(Vec<Entry>),
    Written(Version),
    /// Nothing was written, because the key has this entry.
    Conflict(Option<Entry>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RegistryError {
    #[error(
        "no majority of the registry's voters can be reached, so shared names cannot be used just now. Nothing was changed. \
         Try again, or see `treadle status`"
    )]
    Unavailable,
    /// The write may have happened, or may still happen, but only while its key has the version that it expects.
    #[error(
        "the registry has not answered, so the change to the shared name may or may not take effect. \
         Look at the name again later, or see `treadle status`"
    )]
    OutcomeUnknown,
    #[error("a shared name may have {LONGEST_KEY} bytes, and its entry {LARGEST_VALUE} bytes. Use a shorter one")]
    TooLarge,
    #[error("the registry of shared names is full, at {} MiB. Remove some names", CAPACITY >> 20)]
    Full,
    #[error(
        "clusters that each had shared names have merged, so a name could have two meanings. Run `treadle recover-names`"
    )]
    Split,
}

pub type RegistryAnswer = Result<RegistryReply, RegistryError>;

pub(crate) fn weight_of(answer: &RegistryAnswer) -> usize {
    let entries = match answer {
        Ok(RegistryReply::Entries(entries)) => entries,
        Ok(RegistryReply::Conflict(entry)) => entry.as_slice(),
        Ok(RegistryReply::Written(_)) | Err(_) => &[],
    };
    entries.iter().map(|it| it.key.len() + it.value.len()).sum()
}

/// Identifies one Raft group. Its generation is greater than that of every group that its founder knew of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RegistryId {
    pub generation: u32,
    pub founder: NodeId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// It answers nothing until it has its voters, and has found no other registry in the cluster.
    #[default]
    Forming,
    Open,
    /// It has given way to another, for good.
    Retired,
}

/// What gossip tells every node of a registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub id: RegistryId,
    /// The first of the registries whose every write this one has. That may be itself.
    pub history: RegistryId,
    pub phase: Phase,
    pub term: u64,
    pub leader: NodeId,
    /// The index in the log at which these became the voters.
    pub configured_at: u64,
    pub voters: Vec<NodeId>,
}

impl Notice {
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.phase, self.term, self.configured_at) > (other.phase, other.term, other.configured_at)
    }
}

pub fn is_majority(nodes: &[NodeId], counts: impl Fn(NodeId) -> bool) -> bool {
    2 * nodes.iter().filter(|&&node| counts(node)).count() > nodes.len()
}

/// What one node has of a registry, from which a person can have it rebuilt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remains {
    pub id: RegistryId,
    /// The term and the index of the last entry in the node's log.
    pub recency: (u64, u64),
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberedCall {
    pub number: u64,
    /// The calling node waits for no call with a lower number.
    pub settled_below: u64,
    pub call: RegistryCall,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryMessage {
    /// Asks a node to found a registry, unless it knows of one.
    Found,
    /// From the leader of a registry that is forming, to every node. Answered by `Known`.
    Announce(Notice),
    /// The registries that the sender knows of, now that it knows of this one.
    Known(RegistryId, Vec<Notice>),
    Raft(RegistryId, Blob),
    /// Answered by `Answer` or `Refused`, unless the receiver stops being the leader.
    Call(RegistryId, NumberedCall),
    /// This transmission of the call has not entered the log.
    Refused(u64),
    Answer(u64, RegistryAnswer),
}

impl RegistryMessage {
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Raft(_, message) => message.len(),
            Self::Call(_, numbered) => numbered.call.weight(),
            Self::Answer(_, answer) => weight_of(answer),
            Self::Found | Self::Announce(_) | Self::Known(..) | Self::Refused(_) => 0,
        }
    }
}
