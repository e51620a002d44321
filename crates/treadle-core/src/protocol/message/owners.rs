//! What owners say to each other: who holds what, and where objects and actors are.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ActorState, ChildPolicy, ExplainTarget, Explanation, IdRuns, Inheritance, PrintedLines, RequestId};
use crate::protocol::failure::{Failure, Loss};
use crate::protocol::ids::{AttemptId, ObjectId, OperationId, RecordId, Span};
use crate::protocol::outcome::Outcome;
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToOwner {
    /// Count me as a holder of these. Answered by `Held`.
    AddBorrows {
        id: RequestId,
        spans: IdRuns<Span>,
    },
    BorrowsAdded(RequestId),
    RemoveBorrows(IdRuns<Span>),
    /// To a worker: answer with `Settled` once you have registered what you kept of this task's arguments.
    FlushBorrows(AttemptId),
    BorrowsFlushed(AttemptId),
    /// To a worker: I have registered the refs inside this result of yours.
    UnpinResultRefs(AttemptId),
    /// A roll call: answer with `Present` once every hold that you have taken is confirmed.
    BorrowBarrier(RequestId),
    BorrowBarrierReached(RequestId),
    Inheritance(Inheritance),

    /// I could not read this. Answered by `Located`, `Lost` or `PartlyLost`.
    Locate(ObjectId),
    Located {
        record: RecordId,
        outcome: Outcome,
    },
    /// Before that answer: this piece of the record was let go, and nothing can make it again.
    PieceFreed(ObjectId),
    /// Holds until a `Located`.
    Lost {
        record: RecordId,
        cause: Loss,
    },
    /// Only these pieces are lost, and the others are where `outcome` says. Holds until a `Located` or a `Lost`.
    PartlyLost {
        record: RecordId,
        outcome: Outcome,
        pieces: Vec<(Range<u32>, Loss)>,
    },
    /// This pending record is blocked by a transient loss, or, with `None`, no longer is.
    RecordBlocked {
        record: RecordId,
        loss: Option<Arc<Failure>>,
    },
    Cancel {
        record: RecordId,
        force: bool,
        children: ChildPolicy,
    },

    /// Answered by `Actor`, now and whenever that changes.
    SubscribeToActor(RecordId),
    ActorState {
        actor: RecordId,
        actor_state: ActorState,
    },
    KillActor {
        actor: RecordId,
        restart: bool,
    },
    /// To the job's driver. Answered by `Named`.
    ResolveActorName {
        operation: OperationId,
        name: String,
        claim: Option<NamedActor>,
    },
    ActorNameResolved {
        operation: OperationId,
        existing: Option<NamedActor>,
    },
    RemoveActorName(RecordId),

    /// Answered by `Explained`.
    Explain(OperationId, ExplainTarget),
    Explained(OperationId, Box<Explanation>),
    /// To the job's driver.
    Printed(PrintedLines),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedActor {
    pub actor: RecordId,
    /// What Python needs to make a handle, less the ref itself: a name does not keep an actor alive.
    pub description: Blob,
}
