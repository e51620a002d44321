//! The messages that nodes and owners send each other. Channels deliver every message exactly once and in order for as
//! long as both ends live, so no sender retransmits and no receiver has to detect duplicates.
//!
//! There is one enum for each pair of sender and receiver. An *owner* here is any driver or worker, since each contains
//! an [`Owner`](crate::owner::Owner). A variant whose comment names no answer has none.

mod inheritance;
mod nodes;
mod notices;
mod observability;
mod owners;
mod pieces;
mod requests;
mod runs;
mod sharing;
mod sources;
mod stops;
mod work;

use serde::{Deserialize, Serialize};

pub use self::inheritance::{Inheritance, LineageEntry, SavedLineage, SavedRecord, SavedTask, TransferredTask};
pub use self::nodes::{
    DriverState, DriverStatus, FetchOptions, FetchStatus, GossipUpdate, NodeToNode, Pledge, PushBody, PushOrigin,
    PushResult, RESERVE_FROM_BYTES, Redirect, RefugeMessage, RepairOrigin, SiblingMessage,
};
pub use self::notices::{LeftResult, NodeToOwner, RetirePolicy, UnreadablePieces};
pub use self::observability::{
    ExplainTarget, Explanation, HistoryPage, Listed, Listing, ListingOf, PastRun, PendingReason, PrintedLines,
};
pub use self::owners::{
    ActorQuestion, Debts, EndingNews, IdleProcess, ListedActor, NamedActor, OwnerToOwner, RecordBlock, Standing,
    actor_name,
};
pub use self::pieces::{InputCursor, InputPieces, StreamId};
pub use self::requests::OwnerToNode;
pub use self::runs::IdRuns;
pub use self::sharing::{DataDemand, Demand, NodeSet};
pub use self::sources::{InputIndices, Sources};
pub use self::stops::{LeftStop, OwnersStop, Stop};
pub use self::work::{
    ActorCall, ActorState, AttemptReport, AttemptResult, Batch, Caveats, ChildPolicy, ErrorItem, Execution,
    LostStripes, NestedRefs, OutputBody, ReadMiss, RefsByPiece, TaskOutput, TaskSpec,
};
use crate::protocol::portion::Portion;

/// The most entries in one message's list, so that no message takes long to handle.
pub const LIST_LIMIT: usize = 4096;
/// A subscription with at most this many records is taken to be a single `get` and not part of a flood, so it may
/// overtake longer ones.
pub(crate) const SHORT_LIST: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    OwnerToNode(OwnerToNode),
    NodeToOwner(NodeToOwner),
    NodeToNode(NodeToNode),
    OwnerToOwner(OwnerToOwner),
    /// A part of a large message. Only channels see it.
    Portion(Portion),
}

/// Matches an answer to its request. Each endpoint numbers its own requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

impl Message {
    /// Returns roughly the bytes that the message keeps in memory, which is what a channel's flow control counts.
    pub(crate) fn weight(&self) -> usize {
        const ENTRY: usize = 64;
        let payload = match self {
            Self::OwnerToNode(
                OwnerToNode::DefineFunction(_, payload) | OwnerToNode::DefineInputList { sources: payload, .. },
            ) => payload.0.len(),
            Self::OwnerToNode(OwnerToNode::DeleteReplicas(attempt_ids)) => attempt_ids.len().saturating_sub(1) * ENTRY,
            Self::OwnerToNode(OwnerToNode::DriverReport(report)) => report.output.text.len(),
            Self::NodeToNode(NodeToNode::JobHistory(message)) => message.len(),
            Self::NodeToOwner(NodeToOwner::DefineFunction(function)) => function.code.len(),
            Self::OwnerToNode(OwnerToNode::RunTasks { specs, .. }) => {
                specs.iter().map(|spec| ENTRY + spec.arguments.len()).sum()
            }
            Self::NodeToOwner(NodeToOwner::Execute { executions, .. }) => {
                executions.iter().map(|task| ENTRY + task.arguments.len() + task.inputs.expected_bytes()).sum()
            }
            Self::OwnerToNode(OwnerToNode::Outcomes(outcomes)) | Self::NodeToOwner(NodeToOwner::Outcomes(outcomes)) => {
                outcomes.0.len() * ENTRY + outcomes.carried_bytes()
            }
            Self::OwnerToNode(OwnerToNode::WatchRecords(records))
            | Self::NodeToOwner(NodeToOwner::Subscribe(records)) => records.count() * ENTRY,
            Self::OwnerToNode(OwnerToNode::AttemptEnded(report))
            | Self::NodeToOwner(NodeToOwner::AttemptEnded(report)) => report.inline_bytes(),
            Self::NodeToNode(NodeToNode::KeepResult(left)) | Self::NodeToOwner(NodeToOwner::ResultLeft(left)) => {
                left.report.inline_bytes()
            }
            Self::OwnerToNode(OwnerToNode::Fetched { pieces, .. })
            | Self::NodeToNode(NodeToNode::Fetched { pieces, .. })
            | Self::NodeToOwner(
                NodeToOwner::ReadResult { result: Ok(pieces), .. } | NodeToOwner::Streamed { pieces, .. },
            ) => pieces.bytes(),
            Self::OwnerToNode(OwnerToNode::Put { segment, .. } | OwnerToNode::PutForHeir { segment, .. })
            | Self::NodeToNode(NodeToNode::Push { body: PushBody::Whole(segment), .. }) => segment.data.len(),
            Self::NodeToNode(NodeToNode::PushStep { data, .. }) => data.len(),
            Self::OwnerToOwner(OwnerToOwner::AddBorrows { spans, .. } | OwnerToOwner::RemoveBorrows(spans)) => {
                spans.count() * ENTRY
            }
            Self::OwnerToOwner(OwnerToOwner::Inheritance(Inheritance::Lineage { lineage, .. })) => {
                SavedRecord::weight_of(&lineage.records)
                    + lineage.entries.iter().map(LineageEntry::weight).sum::<usize>()
            }
            Self::OwnerToNode(OwnerToNode::StandbyRecords { records: Ok(saved), .. })
            | Self::OwnerToOwner(OwnerToOwner::Inheritance(
                Inheritance::StandbyRecords { saved, .. } | Inheritance::HandOver { saved, .. },
            )) => SavedRecord::weight_of(saved),
            Self::OwnerToOwner(OwnerToOwner::Inheritance(Inheritance::Found(outcomes))) => {
                outcomes.0.len() * ENTRY + outcomes.carried_bytes()
            }
            Self::OwnerToOwner(OwnerToOwner::AskWhichAreGone(blocks) | OwnerToOwner::Gone(blocks)) => {
                blocks.len() * ENTRY
            }
            Self::OwnerToOwner(OwnerToOwner::LookForActors(questions)) => questions.len() * ENTRY,
            Self::OwnerToOwner(OwnerToOwner::TakeTasks(tasks)) => tasks.iter().map(|it| it.task.weight()).sum(),
            Self::OwnerToOwner(OwnerToOwner::Printed(printed)) => printed.bytes(),
            Self::NodeToOwner(NodeToOwner::History(_, page)) => page.runs.len() * ENTRY,
            Self::NodeToOwner(NodeToOwner::Listing(_, listing)) => listing.entries.len() * ENTRY,
            Self::OwnerToNode(OwnerToNode::Metrics(_, changes)) => changes.len() * 4 * ENTRY,
            Self::OwnerToNode(OwnerToNode::Run(request)) => request.bytes(),
            Self::NodeToOwner(NodeToOwner::Run(reply)) => reply.bytes(),
            Self::NodeToNode(NodeToNode::KeepLedger(_, pages)) => pages.iter().map(|page| page.len()).sum(),
            Self::Portion(portion) => portion.bytes(),
            _ => 0,
        };
        4 * ENTRY + payload
    }

    /// Whether a process must not exit until this message has been acknowledged. Only its sender would send it again, and the
    /// news of the sender's death does not take its place, as it does for a release, a question or a task.
    pub(crate) fn must_outlive_its_sender(&self) -> bool {
        use OwnerToNode::{CrashActor, KeepStop, StopActor};
        match self {
            Self::OwnerToOwner(OwnerToOwner::Ending(news)) => news.must_outlive_its_sender(),
            _ => matches!(self, Self::OwnerToNode(StopActor { .. } | CrashActor { .. } | KeepStop(_))),
        }
    }

    pub(crate) fn left_stop(&self) -> Option<LeftStop> {
        match self {
            Self::NodeToNode(NodeToNode::StopLeft(left)) | Self::NodeToOwner(NodeToOwner::StopLeft(left)) => {
                Some(**left)
            }
            _ => None,
        }
    }

    /// Whether two nodes may exchange this message through a relay. Any other message between two nodes makes them open
    /// a direct link.
    pub(crate) fn may_be_relayed(&self) -> bool {
        use NodeToNode::{AwaitRepairs, Fetch, Fetched, JobHistory, RepairStatus};
        matches!(
            self,
            Self::NodeToNode(Fetch { .. } | Fetched { .. } | AwaitRepairs { .. } | RepairStatus { .. } | JobHistory(_))
        )
    }

    /// Whether a process sends this message, which may have any size, through a node that has no memory reserved for it.
    pub(crate) fn is_forwarded_unreserved(&self) -> bool {
        matches!(self, Self::OwnerToNode(OwnerToNode::DefineFunction(..) | OwnerToNode::Fetched { .. }))
    }

    /// Whether this message has pieces that a process is reading, or must stay in order with them.
    pub(crate) fn answers_read(&self) -> bool {
        use NodeToOwner::{ReadChecked, ReadResult, Streamed};
        matches!(self, Self::NodeToOwner(ReadResult { result: Ok(_), .. } | Streamed { .. } | ReadChecked { .. }))
    }

    /// Whether this message answers bulk data. See [`crate::transport::Transport::send_reply`].
    pub(crate) fn is_reply_to_bulk_data(&self) -> bool {
        matches!(self, Self::NodeToNode(NodeToNode::Pushed { .. }))
    }

    /// Whether later messages may overtake this message, which lets it take the bulk lane.
    pub(crate) fn may_be_overtaken(&self) -> bool {
        matches!(
            self,
            Self::NodeToNode(NodeToNode::Push { .. } | NodeToNode::PushStep { .. } | NodeToNode::Fetched { .. })
        )
    }
}
