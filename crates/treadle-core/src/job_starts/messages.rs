//! What arbiters say to each other, and to their daemons.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::facts::{Ballot, Fact, LatestLife, Presence, Subject};
use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::time::Time;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a node that has no vote yet, to an usher. Answered by `Admission`.
    Application(Presence),
    /// Has the number of a batch of applicants, those, and the digest of the usher's members. Answered by `Welcome`.
    Greeting(u32, Vec<Presence>, u64),
    Welcome(u32, Introduction),
    /// Has the applicant's turn.
    Admission(u32, Introduction),
    /// Has the digest of the sender's members, and those of them that have no vote.
    Ask(Tag, Question, u64, Vec<NodeId>),
    Answer(Tag, Answer),
    Settled(LatestLife),
    /// Has the life, and the time by the sender's clock.
    AskForPermit(JobId, Time),
    /// Returns that time, with what is left of the lease.
    Permit(LatestLife, Time, Duration),
    /// Has the digests of the sender's buckets. Answered by `Differences`.
    Compare(Comparison, Vec<u64>),
    Differences(Differences),
}

/// What a newcomer must know of a member before it votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub presence: Option<Fact>,
    /// The sender's members, unless the receiver has the same.
    pub members: Vec<NodeId>,
    pub leases: Vec<Grant>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Differences {
    pub to: Comparison,
    pub are_none: bool,
    /// What the sender has in the first buckets that differ, or in all of them if `is_all`.
    pub facts: Vec<Fact>,
    pub is_all: bool,
    pub is_leaving: bool,
}

/// A lease that a voter has given, and for how much longer it binds that voter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub subject: Subject,
    pub life: JobId,
    /// The latest of the life's rounds in which it was given.
    pub round: u32,
    pub time_left: Duration,
    /// Another life has been accepted since. Only permits can be left of this lease.
    pub is_superseded: bool,
}

/// When the asking node compared, by its own clock, and how many facts had been news to it by then.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Comparison {
    pub at: Time,
    pub serial: u64,
    pub is_draining: bool,
    /// The sender compares only because the receiver has, and may know more.
    pub is_in_return: bool,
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
    /// A node with no vote may not know yet of a lease that its promise would break.
    pub has_vote: bool,
    /// As far as this node knows, the workers of the subject's other lives may have permits for this much longer.
    pub permits_last: Duration,
    /// The number of the highest ballot that the node knows of.
    pub promised: u64,
    pub facts: Vec<Fact>,
    /// The node's members, unless the asker has the same.
    pub members: Vec<NodeId>,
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
    /// The worker may run until this time, and no longer, whatever it was told before. This is repeated while that time is past.
    Permit(OwnerId, Time),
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
