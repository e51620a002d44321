//! What an owner asks of a node.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Batch, Children, Ended, Order, Picks, RequestId, Runs, SavedRecord, Sources};
use crate::failure::Failure;
use crate::ids::{Attempt, FunctionId, JobId, RecordId, TableId, Ticket, Version};
use crate::job::Score;
use crate::resources::Resources;
use crate::segment::Segment;
use crate::task::Job;
use crate::time::Time;
use crate::wire::{Blobs, Recurring};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToNode {
    /// Comes before this owner's first `Run`, as do the functions and tables that a `Run` names.
    Job(Arc<Job>),
    Define(FunctionId, Recurring),
    Undefine(FunctionId),
    /// `sources` is an encoded [`Sources`], so that it is encoded once however many nodes get it.
    Table {
        id: TableId,
        sources: Recurring,
    },
    ForgetTable(TableId),
    /// From now on, keep the second copies of this job's results on these nodes. If there are none, use the grid.
    StripeOver(crate::seal::Row),
    Run {
        batch: Arc<Batch>,
        orders: Vec<Order>,
    },
    /// An input is out of reach. Hand this attempt back, unless it has its inputs already.
    Reclaim(Version),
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
    /// Kill its process as if by accident. Answered by `ActorEnded`, or by its constructor's failure, once it is gone.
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
        /// Delete them even if that saves little room, because the refs inside them are no longer kept alive.
        must_delete: bool,
    },
    /// Answers `Replicas`.
    Unwanted {
        stamp: u64,
        versions: Vec<Version>,
    },
    /// Give this stripe one more replica than it has. The node that takes it sends `Replicas`.
    Copy {
        version: Version,
        indices: Range<u32>,
    },
    /// Answered at once by `ReportsFlushed`, which the channel delivers after any earlier report of a replica.
    FlushReports(RequestId),
    /// From an owner or an heir that can reach no holder. Answered by `Replicas`, if the node has any of these.
    FindReplicas(Vec<Version>),
    /// Answers `Subscribe`.
    Outcomes(Sources),
    /// Answers `Fetch`. A piece that is gone is empty.
    Fetched {
        id: RequestId,
        pieces: Blobs,
    },
    /// Answered by `Roll`, unless some node is out of touch. The `first` to be asked also lists the nodes and the driver.
    CallRoll {
        id: RequestId,
        job: JobId,
        first: bool,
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
    Watch(Runs<RecordId>),
    /// Answered by `Gathered`.
    Read {
        id: RequestId,
        sources: Sources,
        picks: Picks,
        verify: bool,
    },
    /// Answered by `Ended`.
    Put {
        version: Version,
        segment: Segment,
        second_copy: bool,
    },
    /// Answered by `Roster`, now and whenever it changes.
    FollowRoster,
    /// Answered by `NodeSet`, now and whenever that changes, until the demand is withdrawn.
    Demand(super::Demand),
    /// Once a tick at most.
    Score(Score),
    /// From a worker: how a task went, or an item that it yielded.
    Ended(Ended),
    /// From a worker: the records that go with a result that it has reported, or why they could not be stored.
    Bequest {
        version: Version,
        records: Result<Vec<SavedRecord>, Failure>,
    },
    Blocked(bool),
    /// From a worker: an input failed its checksum. Answered by `Gathered`.
    Reread {
        id: RequestId,
        version: Version,
    },
    /// From a worker: its actor asks to end for good, whether or not a call is running.
    ExitActor,
}
