//! What parties say to each other, over channels that deliver it once and in order.

mod insight;
mod pieces;
mod runs;
mod sources;
mod work;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::insight::{Cause, Finding, HistoryPage, Lead, PastRun, Printed};
pub use self::pieces::Pieces;
pub use self::sources::{Picks, Sources};
pub use self::work::{Batch, Body, Call, Children, Ended, Execution, Fate, Order, Product, Whereabouts};
use crate::failure::Loss;
use crate::ids::{Attempt, FunctionId, JobId, NodeId, ObjectId, OwnerId, RecordId, Span, TableId, Ticket, Version};
use crate::job::Score;
use crate::member::Listing;
use crate::node::Report;
use crate::outcome::Outcome;
use crate::owner::NamedActor;
use crate::resources::Resources;
use crate::seal::Holders;
use crate::segment::Segment;
use crate::task::{Function, Job};
use crate::time::Time;
use crate::wire::{Blob, Blobs};

/// The most entries in one message's list, so that no message takes long to handle.
pub const LIST_LIMIT: usize = 4096;
/// A subscription this short is somebody's get, not part of a flood, and may overtake longer ones.
pub(crate) const SHORT_LIST: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    OwnerToNode(OwnerToNode),
    NodeToOwner(NodeToOwner),
    NodeToNode(NodeToNode),
    OwnerToOwner(OwnerToOwner),
}

/// Matches an answer to its request. Each party numbers its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToNode {
    /// Comes before this owner's first `Run`, as do the functions and tables that a `Run` names.
    Job(Arc<Job>),
    Define(Arc<Function>),
    Undefine(FunctionId),
    /// `sources` is an encoded [`Sources`], so that it is encoded once however many nodes get it.
    Table {
        id: TableId,
        sources: Blob,
    },
    ForgetTable(TableId),
    Run {
        batch: Arc<Batch>,
        orders: Vec<Order>,
    },
    /// Hand back up to `most` tasks that have not started. Answered by `Recalled`.
    Recall {
        demand: Resources,
        most: u32,
    },
    Cancel {
        version: Version,
        force: bool,
        children: Children,
    },
    StopActor {
        actor: RecordId,
        epoch: Attempt,
        force: bool,
    },
    /// Kill its process as if by accident. Answered by `ActorEnded`, once it can run no more calls.
    CrashActor {
        actor: RecordId,
        epoch: Attempt,
    },
    /// Answers `RenewLease`.
    Lease {
        asked: Time,
    },

    Drop(Version),
    /// Nobody holds the other pieces.
    Keep {
        version: Version,
        live: Vec<Range<u32>>,
    },
    /// Answers `Audit`.
    Unwanted {
        stamp: u64,
        versions: Vec<Version>,
    },
    /// Copy these pieces to a node that is not among `holders`. Answered by `Copied`.
    Copy {
        id: RequestId,
        version: Version,
        indices: Range<u32>,
        holders: Holders,
    },
    /// Answers `Subscribe`.
    Outcomes(Sources),
    /// Answers `Fetch`. A piece that is gone is empty.
    Fetched {
        id: RequestId,
        pieces: Blobs,
    },
    AskReport(Ticket),
    /// Answered by `Explained`.
    Explain(Ticket, Version),
    /// Answered by `History`.
    AskHistory {
        ticket: Ticket,
        job: JobId,
        before: u64,
    },

    // The rest go only to the sender's own node.
    /// Answered by `Outcomes`, as each stops being pending.
    Watch(#[serde(with = "runs")] Vec<RecordId>),
    /// Answered by `Gathered`.
    Read {
        id: RequestId,
        sources: Sources,
        picks: Picks,
        careful: bool,
    },
    /// Answered by `Ended`.
    Put {
        version: Version,
        segment: Segment,
        second_copy: bool,
    },
    /// Answered by `Roster`, now and whenever it changes.
    FollowRoster,
    /// Once a tick at most.
    Score(Score),
    /// From a worker: how a task went, or an item that it yielded.
    Ended(Ended),
    Blocked(bool),
    /// From a worker: an input failed its checksum. Answered by `Gathered`.
    Reread {
        id: RequestId,
        version: Version,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToOwner {
    Ended(Ended),
    /// This task has given up its slot to wait, so there is room for another.
    Blocked(Version),
    /// Your tasks are waiting for these resources here. `Free` follows when the resources are going spare.
    Full(Resources),
    Free(Resources),
    /// `more` if others of yours are still waiting.
    Recalled {
        demand: Resources,
        more: bool,
    },
    ActorEnded {
        actor: RecordId,
        epoch: Attempt,
        reason: String,
        may_restart: bool,
    },
    RenewLease {
        asked: Time,
    },

    Subscribe(#[serde(with = "runs")] Vec<RecordId>),
    Fetch {
        id: RequestId,
        objects: Vec<ObjectId>,
    },
    /// Which of these copies, stored by `stamp`, are unwanted? Finds what a crash left behind.
    Audit {
        stamp: u64,
        versions: Vec<Version>,
    },
    /// We were thought to have these pieces, and have no good copy of them.
    CopyLost {
        version: Version,
        indices: Range<u32>,
    },
    Copied {
        id: RequestId,
        holder: Option<NodeId>,
    },
    Report(Ticket, Box<Report>),
    Explained(Ticket, Box<Finding>),
    History(Ticket, HistoryPage),

    // The rest go only to a node's own processes.
    Outcomes(Sources),
    Gathered {
        id: RequestId,
        result: Result<Blobs, ObjectId>,
    },
    Roster(Vec<Listing>),
    Job(Arc<Job>),
    Define(Arc<Function>),
    ForgetFunctions,
    Execute {
        batch: Arc<Batch>,
        executions: Vec<Execution>,
    },
    Interrupt {
        version: Version,
        children: Children,
    },
    /// This result could not be stored, so the refs inside it need not be kept.
    Discarded(Version),
    /// On this machine's clock.
    LeaseUntil(Time),
    /// Exit once nobody needs you or, if `now`, as soon as nothing is running.
    Retire {
        now: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToNode {
    /// Answered by `Welcome`.
    Join(Listing),
    Welcome(Vec<Rumour>),
    /// Neighbours watch each other and pass on every rumour.
    Befriend,
    Unfriend,
    Rumours(Vec<Rumour>),

    /// Keep this copy. Answered by `Pushed`.
    Push {
        id: RequestId,
        version: Version,
        indices: Range<u32>,
        segment: Segment,
    },
    Pushed {
        id: RequestId,
        reception: Reception,
    },
    Fetch {
        id: RequestId,
        pieces: Vec<(Version, u32)>,
        manner: Manner,
    },
    /// A piece that could not be had is empty.
    Fetched {
        id: RequestId,
        pieces: Blobs,
    },
    /// Instead of `Fetched`, for one large piece in demand: that node has it, or soon will.
    Referral {
        id: RequestId,
        to: NodeId,
    },
}

/// What became of a copy that was pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reception {
    Kept,
    NoRoom,
    /// The node is leaving, or the copy's owner is dead.
    Declined,
}

/// How a fetch is to be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manner {
    /// Check each piece first.
    pub careful: bool,
    /// The reader has somewhere else to try, so do not keep it waiting on a slow disk.
    pub hurried: bool,
    pub referral: Referral,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Referral {
    #[default]
    Refused,
    Accepted,
    /// This fetch follows one, so it is asking for a cached piece.
    Followed,
}

/// One entry of the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rumour {
    Node(Listing),
    /// Where a driver that left its first node is now, or `None` once it has ended.
    Driver {
        owner: OwnerId,
        moves: u32,
        at: Option<NodeId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToOwner {
    /// Count me as a holder of these. Answered by `Held`.
    Hold {
        id: RequestId,
        #[serde(with = "runs")]
        spans: Vec<Span>,
    },
    Held(RequestId),
    Release(#[serde(with = "runs")] Vec<Span>),
    /// To a worker: answer with `Settled` once you have registered what you kept of this task's arguments.
    Settle(Version),
    Settled(Version),
    /// To a worker: I have registered the refs inside this result of yours.
    Unpin(Version),

    /// I could not read this. Answered by `Located` or `Lost`.
    Locate(ObjectId),
    Located {
        record: RecordId,
        outcome: Outcome,
    },
    /// Holds until a `Located`.
    Lost {
        record: RecordId,
        cause: Loss,
    },
    Cancel {
        record: RecordId,
        force: bool,
        children: Children,
    },

    /// Answered by `Actor`, now and whenever that changes.
    FollowActor(RecordId),
    Actor {
        actor: RecordId,
        whereabouts: Whereabouts,
    },
    KillActor {
        actor: RecordId,
        restart: bool,
    },
    /// To the job's driver. Answered by `Named`.
    Name {
        ticket: Ticket,
        name: String,
        claim: Option<NamedActor>,
    },
    Named {
        ticket: Ticket,
        holder: Option<NamedActor>,
    },
    Unname(RecordId),

    /// Answered by `Explained`.
    Explain(Ticket, Lead),
    Explained(Ticket, Box<Finding>),
    /// To the job's driver.
    Printed(Printed),
}

impl Message {
    /// Roughly the bytes that it keeps in memory, for credits.
    pub(crate) fn weight(&self) -> usize {
        use {NodeToNode as Peer, NodeToOwner as Notice, OwnerToNode as Request};
        const ENTRY: usize = 64;
        let payload = match self {
            Self::OwnerToNode(Request::Define(function)) | Self::NodeToOwner(Notice::Define(function)) => {
                function.code.len()
            }
            Self::OwnerToNode(Request::Table { sources, .. }) => sources.len(),
            Self::OwnerToNode(Request::Run { orders, .. }) => {
                orders.iter().map(|order| ENTRY + order.arguments.len()).sum()
            }
            Self::NodeToOwner(Notice::Execute { executions, .. }) => {
                executions.iter().map(|task| ENTRY + task.arguments.len() + task.inputs.expected_bytes()).sum()
            }
            Self::OwnerToNode(Request::Outcomes(outcomes)) | Self::NodeToOwner(Notice::Outcomes(outcomes)) => {
                outcomes.0.len() * ENTRY + outcomes.carried_bytes()
            }
            Self::OwnerToNode(Request::Watch(records)) | Self::NodeToOwner(Notice::Subscribe(records)) => {
                records.len() * ENTRY
            }
            Self::OwnerToNode(Request::Ended(ended)) | Self::NodeToOwner(Notice::Ended(ended)) => ended.inline_bytes(),
            Self::OwnerToNode(Request::Fetched { pieces, .. })
            | Self::NodeToNode(Peer::Fetched { pieces, .. })
            | Self::NodeToOwner(Notice::Gathered { result: Ok(pieces), .. }) => pieces.bytes(),
            Self::OwnerToNode(Request::Put { segment, .. }) | Self::NodeToNode(Peer::Push { segment, .. }) => {
                segment.data.len()
            }
            Self::OwnerToOwner(OwnerToOwner::Hold { spans, .. } | OwnerToOwner::Release(spans)) => spans.len() * ENTRY,
            Self::OwnerToOwner(OwnerToOwner::Printed(printed)) => printed.bytes(),
            Self::NodeToOwner(Notice::History(_, page)) => page.runs.len() * ENTRY,
            _ => 0,
        };
        4 * ENTRY + payload
    }

    /// Whether it may be overtaken by later messages, and so may take the bulk lane.
    pub(crate) fn may_be_overtaken(&self) -> bool {
        matches!(self, Self::NodeToNode(NodeToNode::Push { .. } | NodeToNode::Fetched { .. }))
    }
}
