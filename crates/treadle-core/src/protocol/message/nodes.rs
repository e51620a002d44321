//! What nodes say to each other: who is in the cluster, and copies.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LIST_LIMIT, RequestId};
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::member::MemberState;
use crate::protocol::replica_locations::Holders;
use crate::protocol::segment::Segment;
use crate::protocol::speed::Speed;
use crate::protocol::wire::Blobs;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToNode {
    /// Answered by `Welcome` or `Introduction`.
    Join(MemberState),
    Welcome(Vec<GossipUpdate>),
    /// Instead of `Welcome`, in a large cluster: a few nodes to choose neighbours from, who will tell the rest.
    Introduction(Vec<GossipUpdate>),
    /// Neighbours watch each other and pass on every rumour.
    AddNeighbour,
    RemoveNeighbour,
    Gossip(Vec<GossipUpdate>),
    /// The sender is short of CPU time, and wants to know whether others are too. Answered by `Speed`.
    AskSpeed,
    Speed(Speed),

    /// Keep this copy. Answered by `Pushed`.
    Push {
        id: RequestId,
        attempt_id: AttemptId,
        /// The job of the process that created the record. It is `None` if that job has ended.
        job: Option<JobId>,
        indices: Range<u32>,
        segment: Segment,
        origin: PushOrigin,
    },
    Pushed {
        id: RequestId,
        push_result: PushResult,
    },
    /// The sender has taken a replica of a stripe that the receiver is thought to hold too.
    ReplicaAdded {
        attempt_id: AttemptId,
        indices: Range<u32>,
        /// A node that the receiver counts as a holder, but which had no room for its own replica.
        replaces: Option<NodeId>,
    },
    /// The sender has no good replica of this stripe.
    ReplicaLost {
        attempt_id: AttemptId,
        indices: Range<u32>,
    },
    /// From a node that is catching up. Answered by `RepairsDone`.
    AwaitRepairs(MemberState),
    /// The sender has replaced every lost replica that it can.
    RepairsDone,
    /// From a draining node to each node that shares a stripe with it. Answered by `LeavingNoted`.
    Leaving(MemberState),
    /// Carries the sender's own listing, since it may be draining too.
    LeavingNoted(MemberState),
    Fetch {
        id: RequestId,
        pieces: Vec<(AttemptId, u32)>,
        options: FetchOptions,
    },
    /// Fetch these for me, from holders that I cannot reach. Answered as `Fetch` is.
    ProxyFetch {
        id: RequestId,
        pieces: Vec<(AttemptId, u32, Holders)>,
        options: FetchOptions,
        /// About how large they are together, for the proxy's byte credit.
        expected_bytes: u64,
    },
    /// A piece that could not be had is empty. If there are fewer than were asked for, ask again for the rest.
    Fetched {
        id: RequestId,
        pieces: Blobs,
        status: FetchStatus,
    },
    /// Instead of `Fetched`, for one large piece in demand: that node has it, or soon will.
    Redirect {
        id: RequestId,
        to: NodeId,
    },
}

/// Why a replica is pushed, which tells its receiver where the other replicas are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PushOrigin {
    /// The second copy of a new result. The sender has the first, and will tell the owner of both.
    Commit,
    /// Any later copy. The receiver tells the owner and the other holders that it has it.
    Repair(Box<RepairOrigin>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairOrigin {
    /// The nodes that have a replica. If the sender is not among them, the new replica takes the place of its own.
    pub holders: Holders,
    /// Whether the stripe should have two replicas, and not just one.
    pub second_copy: bool,
    /// Every piece passed its checksum at the sender. A replica that did not is copied for the sake of its other pieces.
    pub was_intact: bool,
}

/// What became of a copy that was pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushResult {
    Stored,
    NoRoom,
    /// The node is leaving, the copy's owner is dead, or the copy was damaged on its way.
    Declined,
}

/// How a fetch is to be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchOptions {
    /// Check each piece's checksum first, and drop a copy that fails.
    pub verify: bool,
    /// Leave out this many bytes at the start of the piece, which the reader already has.
    pub offset: u64,
    pub redirect: Redirect,
}

impl FetchOptions {
    /// A redirect and an offset each apply to a whole fetch, so a piece that may need either is fetched alone.
    pub fn most_pieces(self) -> usize {
        if self.redirect == Redirect::Refused && self.offset == 0 { LIST_LIMIT } else { 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchStatus {
    /// Each piece that is not empty is there to its end. The sender has no good copy of the others.
    Whole,
    /// The one piece is only a range. Ask again from where it ends.
    Partial,
    /// As `Whole`, but the sender may have copies of the empty ones on a disk that has been unreadable for this long.
    Unavailable(Duration),
}

/// Whether a reader may be sent to an earlier reader of the same piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Redirect {
    #[default]
    Refused,
    Accepted,
    /// This fetch follows one, so it is asking for a cached piece.
    Followed,
}

/// One entry of the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GossipUpdate {
    Node(MemberState),
    Driver(DriverState),
    Demand(super::Demand),
    /// Some node has stored a replica. From then on, every node that joins catches up before it is called ready.
    ReplicasExist,
}

impl GossipUpdate {
    pub(crate) fn member_state(&self) -> Option<&MemberState> {
        match self {
            Self::Node(member_state) => Some(member_state),
            _ => None,
        }
    }

    pub(crate) fn demand(&self) -> Option<&super::Demand> {
        if let Self::Demand(demand) = self { Some(demand) } else { None }
    }
}

/// What the membership says of a driver. One that has never moved or fallen silent is not listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverState {
    pub owner: OwnerId,
    /// How often it has tried to attach to a node since its first.
    pub moves: u32,
    /// Raised by its node each time that the status changes without a move.
    pub incarnation: u32,
    pub status: DriverStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriverStatus {
    At(NodeId),
    /// This node, which it was last attached to, has given up on it.
    SilentAt(NodeId),
    /// It exited, or was silent for an hour.
    Ended,
    /// Someone stopped its job.
    Stopped,
}

impl DriverState {
    pub(crate) fn ended(owner: OwnerId, status: DriverStatus) -> Self {
        Self { owner, moves: u32::MAX, incarnation: u32::from(status == DriverStatus::Stopped), status }
    }

    /// The node through which the driver is reached, unless its job is over.
    pub(crate) fn node(&self) -> Option<NodeId> {
        match self.status {
            DriverStatus::At(node) | DriverStatus::SilentAt(node) => Some(node),
            DriverStatus::Ended | DriverStatus::Stopped => None,
        }
    }

    /// Whether this is later news than `other`. Every node picks the same winner, in any order of arrival.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        (self.moves, self.incarnation) > (other.moves, other.incarnation)
    }
}
