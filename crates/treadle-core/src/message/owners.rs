//! What owners say to each other: who holds what, and where objects and actors are.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Children, Finding, Inheritance, Lead, Printed, RequestId, Runs, Whereabouts};
use crate::failure::{Failure, Loss};
use crate::ids::{ObjectId, RecordId, Span, Ticket, Version};
use crate::outcome::Outcome;
use crate::owner::NamedActor;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerToOwner {
    /// Count me as a holder of these. Answered by `Held`.
    Hold {
        id: RequestId,
        spans: Runs<Span>,
    },
    Held(RequestId),
    Release(Runs<Span>),
    /// To a worker: answer with `Settled` once you have registered what you kept of this task's arguments.
    Settle(Version),
    Settled(Version),
    /// To a worker: I have registered the refs inside this result of yours.
    Unpin(Version),
    /// A roll call: answer with `Present` once every hold that you have taken is confirmed.
    Call(RequestId),
    Present(RequestId),
    Inheritance(Inheritance),

    /// I could not read this. Answered by `Located`, `Lost` or `PartlyLost`.
    Locate(ObjectId),
    Located {
        record: RecordId,
        outcome: Outcome,
    },
    /// Before that answer: this piece of the record was let go, and nothing can make it again.
    Gone(ObjectId),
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
    Blocked {
        record: RecordId,
        loss: Option<Arc<Failure>>,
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
