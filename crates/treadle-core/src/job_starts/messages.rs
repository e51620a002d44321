//! What arbiters say to each other, and to their daemons.

use serde::{Deserialize, Serialize};

use super::facts::{Ballot, Fact, LatestLife, Subject};
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::time::Time;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Ask(Tag, Question),
    Answer(Tag, Answer),
    Facts(Vec<Fact>),
    /// Has the digests of the sender's buckets. Answered by `Differences`.
    Compare(Comparison, Vec<u64>),
    /// Names some of the buckets that differ, or all of them if `is_all`, with the facts that the sender has in those.
    Differences {
        to: Comparison,
        buckets: Vec<u8>,
        facts: Vec<Fact>,
        is_all: bool,
        is_leaving: bool,
    },
}

/// When the asking node compared, by its own clock, and how many facts had been news to it by then.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Comparison {
    pub at: Time,
    pub serial: u64,
}

/// Says which question an answer is for. The time is by the asking node's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tag {
    pub life: JobId,
    pub round: u32,
    pub asked_at: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Asks only what is known.
    Look(Subject),
    /// Asks for a promise to accept nothing with a lower ballot.
    Prepare(Subject, Ballot),
    /// To accept a life that has no outcome is to grant it the lease.
    Accept(LatestLife),
}

impl Question {
    pub fn subject(&self) -> Subject {
        match self {
            Self::Look(subject) | Self::Prepare(subject, _) => *subject,
            Self::Accept(latest) => latest.subject,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub agrees: bool,
    /// The number of the highest ballot that the node knows of.
    pub promised: u64,
    pub facts: Vec<Fact>,
    /// Those facts are on the node's disk, if it has one.
    pub has_saved: bool,
    /// The node has the command of the subject's latest life.
    pub runs_it: bool,
    /// The node would start that life's job again.
    pub stands_by: bool,
    pub absence: Option<Absence>,
}

/// How many nodes are absent, and the address of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub count: usize,
    pub address: String,
}

#[derive(Debug)]
pub enum Effect {
    Send(NodeId, Message),
    /// For the claim that has this id, and for the life that it becomes.
    Tell(JobId, News),
    /// This node has just learned of the stop.
    Stop(JobId),
    /// Call `on_saved` with the number once these facts, and all before them, are on the disk.
    Save(Vec<Fact>, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// The command is likely to start, as the life with this number. Put its files in place, and call `on_staged`.
    Stage {
        number: u32,
        retries_left: u32,
    },
    /// An earlier job has the id. It has succeeded, is running, or is about to be started again.
    Taken(LatestLife),
    Refused(Refusal),
    /// The command may begin, and may run until this time.
    Begin(LatestLife, Time),
    Extended(Time),
    /// Another life has taken this one's place, so its outcome does not count. Kill its command.
    Replaced,
    /// The outcome that was given to `end` is the job's.
    Confirmed,
}

/// Why nothing was started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    StillStopping(JobId),
    /// This job has the id, and its node is silent.
    Unheard(JobId),
    NoAnswer,
    NoMajority,
    Absent(Absence),
    NoDisk,
    /// An earlier version noted the id's success, but not whose it was.
    SucceededLongAgo,
    /// The job needs no further life, or not from this node.
    Needless,
}
