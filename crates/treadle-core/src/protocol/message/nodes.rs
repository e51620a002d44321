//! The messages that nodes send each other: gossip about the membership, and the replication and fetching of objects.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LIST_LIMIT, RequestId};
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::member::MemberState;
use crate::protocol::replica_locations::Holders;
use crate::protocol::report::Obstacle;
use crate::protocol::resume::{Life, RunState};
use crate::protocol::segment::{Contents, Segment};
use crate::protocol::speed::Speed;
use crate::protocol::wire::{Blob, Blobs};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PushBody {
    Whole(Segment),
    /// The bytes go ahead of the push, in `PushStep`s.
    InSteps(Contents),
}

impl PushBody {
    pub fn contents(&self) -> &Contents {
        let (Self::Whole(Segment { contents, .. }) | Self::InSteps(contents)) = self;
        contents
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToNode {
    /// From a new node to the member through which it joins. Answered by `Welcome` or `Introduction`.
    Join(MemberState),
    /// From a member to a joining node, in answer to `Join`: gives the whole membership.
    Welcome(Vec<GossipUpdate>),
    /// From a member of a large cluster to a joining node, in place of `Welcome`: gives a few nodes to choose
    /// neighbours from. The neighbours then send the rest of the membership.
    Introduction(Vec<GossipUpdate>),
    /// From a node to a peer that it has chosen as a gossip neighbour. Neighbours watch each other, and pass every
    /// update on to each other.
    AddNeighbour,
    /// The same, from a node that any other neighbour would serve as well. It may be answered by `ChooseInstead`.
    AddNeighbourUnlessCrowded,
    /// The sender has not become a neighbour, and names a node that is connected with it.
    ChooseInstead(MemberState),
    /// From a node to a peer that it had chosen as a gossip neighbour: withdraws that choice.
    RemoveNeighbour,
    /// From a node to a neighbour: gives the updates that the neighbour has not been sent yet.
    Gossip(Vec<GossipUpdate>),
    /// From a node that is short of CPU time, to a few peers: asks whether they are short of it too. Answered by
    /// `Speed`.
    AskSpeed,
    /// Answers `AskSpeed`, with the result of the peer's own speed test.
    Speed(Speed),
    /// From a node to a neighbour: what it knows of a named run, and when that expires if its driver is gone.
    Run {
        state: Box<RunState>,
        expires_in: Option<Duration>,
    },
    /// From a draining node to one that is staying, after `Run`: the pages of this life's ledger. Answered by `LedgerKept`.
    KeepLedger(Life, Vec<Blob>),
    /// Answers `KeepLedger`.
    LedgerKept(Life),

    /// From a node that has a stripe to a node that is to store a replica of it. Answered by `Pushed`.
    Push {
        id: RequestId,
        attempt_id: AttemptId,
        /// The job of the process that created the record. It is `None` if that job has ended.
        job: Option<JobId>,
        indices: Range<u32>,
        /// The receiver has been sent `MakeRoom` for this replica. The push may overtake that message, and so repeats it.
        needs_room: bool,
        /// The replica should not be kept by a node that is exposed to work which may bring it down.
        seeks_refuge: bool,
        /// Further pushes of the same batch follow, and the answers should wait for the last, to share a packet.
        is_amid_batch: bool,
        body: PushBody,
        origin: PushOrigin,
    },
    /// Some bytes of an invited push of `size` bytes, which go straight to the disk. Answered by `StepTaken`, or by a `Pushed` that refuses.
    PushStep {
        id: RequestId,
        size: u64,
        from: u64,
        data: Blob,
    },
    /// Answered by the next `PushStep`, by the `Push` if there is none, or by `WithdrawPush`.
    StepTaken {
        id: RequestId,
        up_to: u64,
    },
    /// Takes the place of a large `Push`. Answered by `InvitePush`, or by a `Pushed` that says that there is no room.
    OfferPush {
        id: RequestId,
        bytes: u64,
    },
    /// Says that there is now room for a push that was offered, or whose bytes had to be dropped. Answered by a `Push`
    /// with the same id, or by `WithdrawPush`.
    InvitePush(RequestId),
    /// Says that an invited push has gone to another node meanwhile.
    WithdrawPush(RequestId),
    /// To each node that has answered `NoRoomUnlessMade`, once no other node is left to try: asks it to have the objects
    /// that are kept only for reruns freed. A replica of this attempt's output may be pushed to it again.
    MakeRoom(AttemptId),
    /// From a node that needs room, to another holder: offers to delete the sender's spare replicas of these stripes.
    /// Answered by `SparesAnswered`.
    OfferSpares(Vec<(AttemptId, Range<u32>)>),
    /// Answers `OfferSpares`. The sender keeps its own replicas of the stripes that it has `agreed` to.
    SparesAnswered {
        agreed: Vec<(AttemptId, Range<u32>)>,
        refused: Vec<(AttemptId, Range<u32>)>,
    },
    /// Answers `Push`, and says whether the replica was stored.
    Pushed {
        id: RequestId,
        push_result: PushResult,
    },
    /// From a node that has just stored a replica of a stripe, to the other nodes that are thought to hold that stripe.
    ReplicaAdded {
        attempt_id: AttemptId,
        indices: Range<u32>,
        /// A node that the receiver counts as a holder, but which had no room for its own replica.
        replaces: Option<NodeId>,
        /// This is as in `ReplicaGaps`.
        gaps: Vec<u32>,
    },
    /// From a holder to a stripe's other holders: lists all the pieces that are damaged or unreadable in its replica.
    ReplicaGaps {
        attempt_id: AttemptId,
        indices: Range<u32>,
        gaps: Vec<u32>,
    },
    /// From a node that was thought to hold a stripe, to the stripe's other holders: says that the sender has no good
    /// replica.
    ReplicaLost {
        attempt_id: AttemptId,
        indices: Range<u32>,
    },
    /// From a node that is catching up to the other nodes, with the sender's own state and the nodes that it has
    /// stopped waiting for. Answered by `RepairStatus`, and again whenever that changes, until the sender has caught up.
    AwaitRepairs {
        id: RequestId,
        state: MemberState,
        absent: Vec<NodeId>,
    },
    /// Answers `AwaitRepairs`. There is no obstacle once everything that the sender and its processes know of has its
    /// copies.
    RepairStatus {
        id: RequestId,
        obstacle: Option<Obstacle>,
    },
    /// Asks the receiver to read and verify the replicas that it shares with the sender. It may leave out those that it has
    /// stored or verified `within` this time. Answered by `ReplicasVerified`.
    VerifyReplicas {
        within: Duration,
    },
    /// Answers `VerifyReplicas`. `is_complete` is true if every piece is intact, except for the gaps that
    /// the sender has already reported.
    ReplicasVerified {
        is_complete: bool,
    },
    /// From a draining node to each node that shares a stripe with it, with the sender's own state. Answered by
    /// `LeavingNoted`.
    Leaving(MemberState),
    /// Answers `Leaving`. It carries the sender's own state, since the sender may be draining too.
    LeavingNoted(MemberState),
    /// From a draining node to one that stays, which sends it on as `ResultLeft`.
    KeepResult(Box<super::LeftResult>),
    Refuge(RefugeMessage),
    Sibling(SiblingMessage),
    /// To the stop's receiver, or from a draining node to one that stays, which sends it on.
    StopLeft(Box<super::LeftStop>),
    /// A request or a reply about job records, between two shells that cannot dial each other. The core never opens it.
    JobHistory(Blob),
    /// From a node that needs these pieces, each given by its attempt and index, to a holder. Answered by `Fetched` or
    /// `Redirect`.
    Fetch {
        id: RequestId,
        pieces: Vec<(AttemptId, u32)>,
        options: FetchOptions,
    },
    /// Answers `Fetch`. A piece that could not be read is empty. If there are fewer pieces than were
    /// asked for, the reader asks again for the rest.
    Fetched {
        id: RequestId,
        pieces: Blobs,
        status: FetchStatus,
    },
    /// Answers a `Fetch` of one large piece that many nodes want: tells the reader to fetch from `to`, which has the
    /// piece or soon will.
    Redirect {
        id: RequestId,
        to: NodeId,
    },
}

/// Why a replica is pushed, which tells its receiver where the other replicas are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PushOrigin {
    /// The push is the second replica of a new result. The sender has the first, and will tell the owner of both.
    Commit { is_recomputable: bool },
    /// The push is any later replica. The receiver tells the owner and the other holders that it has the replica.
    Repair(Box<RepairOrigin>),
}

impl PushOrigin {
    pub fn is_recomputable(&self) -> bool {
        match self {
            Self::Commit { is_recomputable } => *is_recomputable,
            Self::Repair(repair) => repair.is_recomputable,
        }
    }

    pub fn is_irreplaceable(&self) -> bool {
        !self.is_recomputable() || matches!(self, Self::Repair(repair) if repair.wants_spare)
    }

    pub fn is_spare(&self) -> bool {
        matches!(self, Self::Repair(repair) if repair.is_spare)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairOrigin {
    /// The nodes that have a replica. If the sender is not among them, the new replica takes the place of the sender's
    /// own.
    pub holders: Holders,
    /// Whether the stripe should have two replicas, and not just one.
    pub second_copy: bool,
    /// Whether the stripe should have a spare replica too. See `OwnerToNode::MakeSpares` and `WantSpares`.
    pub wants_spare: bool,
    /// Whether this is such a replica, which nothing depends on.
    pub is_spare: bool,
    /// Whether the stripe is from a task that may be run again.
    pub is_recomputable: bool,
    /// Whether the sender drains. Its first pushes can arrive before the gossip that says so.
    pub is_from_a_drain: bool,
    /// Whether every piece passed its checksum at the sender.
    pub was_intact: bool,
    /// The pieces that are left out because the sender's are damaged or unreadable.
    pub gaps: Vec<u32>,
}

/// The bytes of a replica or a piece of this size are sent to a node only when the node has reserved memory for them.
pub const RESERVE_FROM_BYTES: u64 = 16 << 20;

/// Says what the receiver did with a replica that was pushed to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushResult {
    Stored,
    NoRoom,
    /// The receiver's disk is full, and may hold objects that are kept only for reruns. See [`NodeToNode::MakeRoom`].
    NoRoomUnlessMade,
    /// The receiver has no room while its disk is stalled, so it is worth asking again later.
    Stalled,
    /// The push seeks a refuge, and the receiver is exposed.
    Exposed,
    /// The receiver is leaving, or the record's owner is dead.
    Declined,
    /// The replica was damaged on its way, so it is worth sending again.
    Damaged,
}

/// How a fetch is to be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchOptions {
    /// Makes the holder verify each piece's checksum first, and withhold a piece that fails.
    pub verify: bool,
    /// Makes the holder leave out this many bytes at the start of the piece, which the reader already has.
    pub offset: u64,
    pub redirect: Redirect,
    /// The reader knows that the piece is large, and has reserved memory for it.
    pub takes_large: bool,
}

impl FetchOptions {
    /// Returns whether the reader can take a piece of this size.
    pub fn allows(self, piece_bytes: u64) -> bool {
        self.takes_large || self.offset > 0 || piece_bytes < RESERVE_FROM_BYTES
    }

    /// A redirect, an offset and a reservation each apply to a whole fetch, so a piece that may need one is fetched alone.
    pub fn most_pieces(self) -> usize {
        if self.redirect == Redirect::Refused && self.offset == 0 && !self.takes_large { LIST_LIMIT } else { 1 }
    }
}

/// Says how to interpret the pieces in a `Fetched`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchStatus {
    /// Each piece that is not empty is complete. The sender has no good replica of the empty pieces.
    Whole,
    /// The one piece is incomplete. The reader asks again from the offset at which it ends.
    Partial,
    /// No piece is sent, because the first has this many bytes. The reader asks again when it has reserved room for them.
    Large(u64),
    /// Each piece that is not empty is complete. The sender may have replicas of the empty pieces on a disk that has
    /// been unreadable for this long.
    Unavailable(Duration),
}

/// What holders tell each other while one is exposed to work that may bring it down. See `node/replicator/refuges.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefugeMessage {
    /// From an exposed node to a co-holder, for its pledge.
    Ask {
        ticket: u64,
    },
    Answer {
        ticket: u64,
        pledge: Pledge,
    },
    /// To each node that has been asked, refused or turned away.
    ExposureEnded,
}

/// What a holder will keep free of suspect work, until the stripes that it shares with the asker have another refuge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pledge {
    Nothing,
    Node,
    Machine,
}

/// What the nodes of one machine tell each other of work that may bring it down. See `node/quarantine.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiblingMessage {
    /// The sender would start such work. Answered by `Secured`.
    Warning(RequestId),
    Secured(RequestId),
    WorkEnded,
}

/// Whether a reader may be sent to an earlier reader of the same piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Redirect {
    #[default]
    Refused,
    Accepted,
    /// This fetch is following a redirect, so it asks for a piece from the receiver's cache.
    Followed,
}

/// One entry of the gossiped state. Entries can be merged in any order, so every node ends with the same state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GossipUpdate {
    Node(MemberState),
    Driver(DriverState),
    Demand(super::Demand),
    Room(Box<crate::protocol::room::RoomClaim>),
    Disk(crate::protocol::room::DiskNotice),
    /// Some node has stored a replica. From then on, every node that joins catches up before it is called ready.
    ReplicasExist,
    /// One of the node's neighbours suspects it, so whoever relies on it should look. Each new doubt has a higher serial.
    Doubt {
        node: NodeId,
        serial: u32,
    },
}

impl GossipUpdate {
    pub(crate) fn member_state(&self) -> Option<&MemberState> {
        match self {
            Self::Node(member_state) => Some(member_state),
            _ => None,
        }
    }

    pub(crate) fn room_claim(&self) -> Option<&crate::protocol::room::RoomClaim> {
        if let Self::Room(claim) = self { Some(claim) } else { None }
    }

    pub(crate) fn demand(&self) -> Option<&super::Demand> {
        if let Self::Demand(demand) = self { Some(demand) } else { None }
    }
}

/// A driver's entry in the gossiped state. A driver that has never moved or fallen silent has no entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverState {
    pub owner: OwnerId,
    /// The number of times that the driver has tried to attach to a node since its first attachment.
    pub moves: u32,
    /// The driver's node raises this each time that the status changes without a move.
    pub incarnation: u32,
    pub status: DriverStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriverStatus {
    /// The driver is attached to this node.
    At(NodeId),
    /// The driver was last attached to this node, which has given up on it.
    SilentAt(NodeId),
    /// The driver exited, or was silent for an hour.
    Ended,
    /// A user stopped the driver's job.
    Stopped,
}

impl DriverState {
    pub(crate) fn ended(owner: OwnerId, status: DriverStatus) -> Self {
        Self { owner, moves: u32::MAX, incarnation: u32::from(status == DriverStatus::Stopped), status }
    }

    /// Returns the node through which the driver is reached, unless the driver's job is over.
    pub(crate) fn node(&self) -> Option<NodeId> {
        match self.status {
            DriverStatus::At(node) | DriverStatus::SilentAt(node) => Some(node),
            DriverStatus::Ended | DriverStatus::Stopped => None,
        }
    }

    /// Whether this state is later news than `other`. Every node picks the same winner, in any order of arrival.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        (self.moves, self.incarnation) > (other.moves, other.incarnation)
    }
}
