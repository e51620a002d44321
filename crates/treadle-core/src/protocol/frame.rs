//! The frames that can be forwarded across the cluster. Each variant means the same as the [`Frame`] variant of that
//! name.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::job::DriverReport;
use crate::protocol::member::{Health, Isolation};
use crate::protocol::message::{Message, OwnerToNode};
use crate::protocol::portion::Portion;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

/// The size of a test of whether a link or a path carries large transfers. It is many packets even with jumbo frames.
pub(crate) const TEST_TRANSFER_BYTES: usize = 128 << 10;

/// Filler of [`TEST_TRANSFER_BYTES`]. All callers share one buffer.
pub(crate) fn full_size_padding() -> Blob {
    static PADDING: LazyLock<Blob> = LazyLock::new(|| vec![0; TEST_TRANSFER_BYTES].into());
    PADDING.clone()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// From any endpoint to any other: carries a channel's messages and acknowledgements. Nodes forward a packet until
    /// it reaches its addressee.
    Packet(Packet),
    /// From the node that saw `owner` die, to an endpoint that has exchanged packets with `owner`. It has no answer. A
    /// process that receives its own id here has been declared dead.
    OwnerDied { owner: OwnerId, to: Endpoint },
    /// From a process to its node, once in each heartbeat interval while the process depends on any peer: asks the
    /// node's failure detector to watch these endpoints. Answered by `HealthReport`, and also by an `Echo` while a
    /// remote driver finds that packet loss nearly stops its link. `lossy_for` says how long it has, at whichever nodes.
    WatchRequest { watching: Vec<Endpoint>, lossy_for: Option<Duration> },
    /// From a node to one of its processes, in answer to `WatchRequest`. Endpoints that are not listed are healthy.
    HealthReport(HealthReport),
    /// From a node to one of its processes, unasked, when the last report has become out of date. Unlike
    /// `HealthReport`, it does not show that the node can hear the process.
    HealthChanged(HealthReport),
    /// From a node to one of its workers that has sent nothing for a while. Answered by `KeepAlive`. A driver is sent its
    /// channel's probe instead, which cannot overtake other packets.
    Ping,
    /// Between a process and its node, in either direction, at most once in each heartbeat interval: says that the
    /// other side's bytes are arriving. On a slow link or a starved machine, a ping or its answer can be stuck behind a
    /// long frame for minutes, and this frame counts as the answer.
    KeepAlive,
    /// From a node to its drivers, on each tick while the node cannot reach the rest of the cluster properly. The
    /// drivers move to another node if they can. `is_degraded` means that the node's transfers with some peer are
    /// failing.
    NodeIsolated { isolation: Isolation, is_degraded: bool },
    /// From a driver to its node when the driver shuts down, or from a node to a driver whose job was stopped. It means
    /// that the job is over, and has no answer. From a node to another, it means that the receiver is listed as dead.
    Goodbye,
    /// From a driver to its node, just before `Goodbye`: says how the job has ended. It is not a message on a channel,
    /// because the driver does not wait for credit or for an acknowledgement.
    FinalReport(Box<DriverReport>),
    /// From one node to a relay node, which is to forward `routed_frame` to `node`. If that frame is from a process,
    /// packets for the process are to be written to its node at most once in `interval`, so that they share writes.
    Relay { node: NodeId, routed_frame: RoutedFrame, interval: Duration },
    /// From a relay node to the nodes that send through it: says that `node` seems to be out of the relay's reach, or
    /// that it can be reached again.
    RelayStatus { node: NodeId, status: RelayStatus },
    /// A frame that travels over a fallback path, or that helps to find one.
    SourceRouted(Box<SourceRouted>),
    /// From one node to another: padding that shows whether full-size packets get through on this lane. If `echo` is
    /// set, the receiver answers with a `TestTransfer` of its own.
    TestTransfer { lane: Lane, echo: bool, padding: Blob },
    /// From one node to another: all of the failure detector's probes and replies that are due to cross this link.
    Probes(Vec<Probe>),
    /// From a worker to its node, whenever the answer changes: says whether anything could be lost with the worker. It is
    /// not a message on a channel, because it must reach the node before any packet can tell of a new record.
    HasEstate(bool),
    /// From one node to another: a probe or a reply that overtakes the backlog of their link. It counts only for the processes
    /// that it is about, since it does not show that messages get through.
    OvertakingProbe(Box<Probe>),
}

/// A failure detector's probe, or the reply to one. A node forwards a probe that is addressed to another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub from: NodeId,
    pub to: NodeId,
    /// When the request was sent, on its sender's clock. The reply repeats it.
    pub asked_at: Time,
    pub body: ProbeBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProbeBody {
    /// Asks whether the addressed node is alive, and how these processes of that node are. Answered by `Reply`.
    Request(Vec<OwnerId>),
    /// Answers `Request`, with a report on each process that was asked about.
    Reply(Vec<(OwnerId, ProcessReport)>),
}

/// A node's report on one of its own processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessReport {
    Answering,
    /// The process is frozen, or is a driver whose link has stalled or closed.
    SilentFor(Duration),
    Dead,
}

/// Whether a relay node can reach a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayStatus {
    Open,
    /// The relay cannot reach the destination. `affects_many` means that the relay is telling several other nodes the
    /// same.
    Blocked {
        affects_many: bool,
    },
}

/// The frames that cross the cluster, and not just one link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoutedFrame {
    Packet(Packet),
    OwnerDied { owner: OwnerId, to: Endpoint },
}

/// A frame that names every node on its way. Each relay finds itself in the path, and passes the frame to the next node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceRouted {
    /// The sender, the relays and the destination, in that order. A reply travels the same path backwards.
    pub path: Vec<NodeId>,
    pub body: SourceRoutedBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SourceRoutedBody {
    Frame(RoutedFrame),
    Fragment(Fragment),
    Probe(Probe),
    /// Tests the path. The destination sends the check back in a `CheckReply`.
    Check(PathCheck),
    CheckReply(PathCheck),
    /// Asks the relays for room. The destination sends the request back in a `CreditReply`.
    CreditRequest(Credit),
    /// Each relay that has no room sets the bytes to zero as the reply passes.
    CreditReply(Credit),
}

/// A part of the encoding of a frame that is too large for a relay to hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    pub lane: Lane,
    /// The sender numbers the frames that it cuts, and the fragments within each frame.
    pub serial: u64,
    pub index: u64,
    pub portion: Portion,
    /// The last fragment has the weight of the whole frame, because a relay counts a frame once it has passed all of it on.
    pub completed_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathCheck {
    /// By the clock of the node that sent the check.
    pub sent_at: Time,
    pub purpose: CheckPurpose,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckPurpose {
    /// The sender wants to know whether a path that it knows of works.
    Test,
    /// The sender's path to the destination is failing. With `may_extend`, the last relay continues the path with its own
    /// path to the destination.
    Search { may_extend: bool },
    /// The sender is about to adopt the path, and wants to know whether it carries large transfers.
    Confirm { padding: Blob },
}

/// A request for room at the relays of a path, or the answer to one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Credit {
    pub lane: Lane,
    /// Identifies the request. It is by the sender's clock, and stays the same when the request is repeated.
    pub asked_at: Time,
    pub bytes: u64,
}

impl From<RoutedFrame> for Frame {
    fn from(routed_frame: RoutedFrame) -> Self {
        match routed_frame {
            RoutedFrame::Packet(packet) => Self::Packet(packet),
            RoutedFrame::OwnerDied { owner, to } => Self::OwnerDied { owner, to },
        }
    }
}

impl SourceRoutedBody {
    /// The bytes of data that a relay holds for this body.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Frame(frame) => frame.weight(),
            Self::Fragment(fragment) => fragment.portion.bytes(),
            _ => 0,
        }
    }
}

impl RoutedFrame {
    pub(crate) fn lane(&self) -> Lane {
        if let Self::Packet(packet) = self { packet.lane } else { Lane::Main }
    }

    /// Returns the endpoint that sent the frame. Only a packet names its sender.
    pub(crate) fn sender(&self) -> Option<Endpoint> {
        if let Self::Packet(packet) = self { Some(packet.from) } else { None }
    }

    pub(crate) fn addressee(&self) -> Endpoint {
        match self {
            Self::Packet(Packet { to, .. }) | Self::OwnerDied { to, .. } => *to,
        }
    }

    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Packet(packet) => packet.weight(),
            Self::OwnerDied { .. } => 0,
        }
    }
}

/// Lists the unhealthy endpoints among those that a process watches.
pub type HealthReport = Vec<PeerHealth>;

/// A node's failure detector's conclusion about an endpoint that is not healthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHealth {
    pub endpoint: Endpoint,
    pub health: Health,
    /// How long ago the endpoint was last known to be healthy. It is a duration because the receiver has another clock.
    pub silent_for: Duration,
    /// The endpoint is a dead node that has left results with another.
    pub may_have_left_results: bool,
}

impl Frame {
    /// Whether a worker says here how an attempt has ended, what it has yielded, or that the work which it left has ended.
    pub fn reports_an_attempt(&self) -> bool {
        self.requests().any(|it| matches!(it, OwnerToNode::AttemptEnded(_) | OwnerToNode::WorkerHasLeftWork(false)))
    }

    fn requests(&self) -> impl Iterator<Item = &OwnerToNode> {
        let messages = if let Self::Packet(packet) = self { packet.messages.as_ref() } else { None };
        messages.into_iter().flat_map(|it| it.iter()).filter_map(|message| match message {
            Message::OwnerToNode(request) => Some(request),
            _ => None,
        })
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Packet(packet) | Self::Relay { routed_frame: RoutedFrame::Packet(packet), .. } => packet.lane,
            Self::TestTransfer { lane, .. } => *lane,
            Self::SourceRouted(routed) => match &routed.body {
                SourceRoutedBody::Frame(frame) => frame.lane(),
                SourceRoutedBody::Fragment(fragment) => fragment.lane,
                SourceRoutedBody::CreditRequest(request) => request.lane,
                _ => Lane::Main,
            },
            _ => Lane::Main,
        }
    }

    /// The connection that the frame takes from one node to the next.
    pub fn connection(&self) -> Connection {
        match (self.lane(), self) {
            (Lane::Main, Self::SourceRouted(routed)) if routed.only_asks_through_a_relay() => Connection::Checks,
            (Lane::Main, Self::OvertakingProbe(_)) => Connection::Checks,
            (Lane::Main, _) => Connection::Main,
            (Lane::Bulk, Self::SourceRouted(_)) => Connection::Fallback,
            (Lane::Bulk, _) => Connection::Bulk,
        }
    }

    /// The lane within which the frame must keep its order, on a link that carries both lanes. The frames of failure
    /// detection have none, so they never wait behind data. Neither does a packet that only acknowledges bulk data.
    pub fn ordered_within(&self) -> Option<Lane> {
        match self {
            Self::Packet(packet) if packet.only_acknowledges_bulk_data() => None,
            Self::WatchRequest { .. }
            | Self::HealthReport(_)
            | Self::HealthChanged(_)
            | Self::Ping
            | Self::KeepAlive
            | Self::NodeIsolated { .. } => None,
            _ => Some(self.lane()),
        }
    }

    /// Whether the frame is part of a transfer, as opposed to the probes and acknowledgements that even idle nodes
    /// exchange.
    pub fn carries_data(&self) -> bool {
        match self {
            Self::Packet(packet) | Self::Relay { routed_frame: RoutedFrame::Packet(packet), .. } => {
                packet.messages.is_some()
            }
            Self::SourceRouted(routed) => match &routed.body {
                SourceRoutedBody::Frame(RoutedFrame::Packet(packet)) => packet.messages.is_some(),
                body => matches!(body, SourceRoutedBody::Fragment(_)) || body.is_full_size_check(),
            },
            _ => matches!(self, Self::TestTransfer { .. }),
        }
    }
}

impl SourceRouted {
    /// A check of a direct link is left out, since it is meant to test the main connection.
    fn only_asks_through_a_relay(&self) -> bool {
        use SourceRoutedBody::{Check, CheckReply, Probe};
        self.path.len() > 2
            && matches!(self.body, Check(_) | CheckReply(_) | Probe(_))
            && !self.body.is_full_size_check()
    }
}

impl SourceRoutedBody {
    fn is_full_size_check(&self) -> bool {
        matches!(self, Self::Check(check) | Self::CheckReply(check) if matches!(check.purpose, CheckPurpose::Confirm { .. }))
    }
}

/// Large payloads take the bulk lane, which has its own [`Connection`] between two nodes, so that gigabytes never queue
/// in front of a small message. A remote driver has only one connection, on which the two lanes take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Main,
    Bulk,
}

/// One of the connections between a pair of nodes. Each is dialled when it first has a frame to carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Connection {
    Main,
    Bulk,
    /// Carries the bulk lane of fallback paths. A relay is chosen by checks on the main lane, so other nodes' values must
    /// not wait behind a value of the relay's own, which may take any time.
    Fallback,
    /// Carries the small checks and the probes of fallback paths. Those are the only sign of life of a node that is reached
    /// through a relay, since no heartbeat is relayed, so they must not wait behind the backlog of a slow link. Nor must
    /// a [`Frame::OvertakingProbe`].
    Checks,
}

impl Connection {
    pub const ALL: [Self; 4] = [Self::Main, Self::Bulk, Self::Fallback, Self::Checks];

    pub fn lane(self) -> Lane {
        if matches!(self, Self::Main | Self::Checks) { Lane::Main } else { Lane::Bulk }
    }
}

/// The unit that a channel sends, acknowledges and retransmits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub from: Endpoint,
    pub to: Endpoint,
    pub lane: Lane,
    /// The number of packets with messages that the sender sent on this channel before this packet. It is zero in a packet
    /// that only acknowledges bulk data, since the receiver would take the packets that it has overtaken for lost.
    pub sequence: u64,
    /// A cumulative acknowledgement: the number of packets with messages that the sender has received in order from the
    /// addressee.
    pub acknowledged: u64,
    pub flags: PacketFlags,
    /// The messages are shared with the sending channel, which keeps them until they are acknowledged. A packet without
    /// messages carries only the acknowledgement and the flags.
    pub messages: Option<Arc<Vec<Message>>>,
}

impl Packet {
    /// Whether the packet may overtake its lane, so that values which go one way do not wait for those that go the other.
    pub(crate) fn only_acknowledges_bulk_data(&self) -> bool {
        self.lane == Lane::Bulk && self.messages.is_none() && !self.flags.probe
    }

    pub(crate) fn weight(&self) -> usize {
        self.messages.iter().flat_map(|messages| messages.iter()).map(Message::weight).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketFlags {
    /// Asks the receiver to answer at once.
    pub probe: bool,
    /// Marks the packet as the answer to a probe.
    pub answer: bool,
    /// Reports a gap in the sequence, and asks the receiver to retransmit every unacknowledged packet.
    pub resend: bool,
}
