//! What crosses one link. A link may drop frames when it breaks; channels make up for that, end to end.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::message::Message;
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Passed on by nodes until it reaches its addressee.
    Packet(Packet),
    /// From the node that saw `owner` die, to a party that has dealt with it.
    OwnerDied { owner: OwnerId, to: Endpoint },
    /// From an owner to its node, once a beat while it depends on anyone: how are these?
    WatchRequest { watching: Vec<Endpoint> },
    /// The answer to a pulse. Those not listed are fine.
    HealthReport(HealthReport),
    /// The same, sent unasked because it has changed. So it does not show that the node hears its owner.
    HealthChanged(HealthReport),
    /// From a node to one of its processes that has said nothing for a while. The answer is `Receiving`.
    Ping,
    /// Either way between a process and its node, at most once a beat: your bytes are arriving. On a slow link or a
    /// starved machine, a ping or an answer can be stuck behind a long frame for minutes, and this stands in for it.
    KeepAlive,
    /// From a node to its drivers, once a tick while it cannot reach the rest of the cluster properly. They move to
    /// another node if they can.
    NodeIsolated { is_degraded: bool },
    /// From a driver to its node, or the other way if it was stopped: the job is over.
    Goodbye,
    /// From one node to another, which is to pass it on to `node`. If the parcel is from a process, packets for that
    /// process are to be written to its node at most once in `interval` (`node/routes/fan_out.rs`).
    Relay { node: NodeId, routed_frame: RoutedFrame, interval: Duration },
    /// The answer, when that node seems to be out of reach, and when it is back.
    RelayStatus { node: NodeId, status: RelayStatus },
    /// From one node to another, perhaps through a third: I send to you over a link of my own, so do likewise.
    UseDirectLink { from: NodeId },
    /// From one node to another: filler that shows whether full-size packets get through on this lane. With `echo`, the
    /// receiver sends one back.
    TestTransfer { lane: Lane, echo: bool, padding: Blob },
    /// From one node to another: all the failure detector's probes and replies that are to cross this link just now.
    Probes(Vec<Probe>),
}

/// A failure detector's probe, or the reply to one. A node passes on a probe that is addressed to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub from: NodeId,
    pub to: NodeId,
    pub body: ProbeBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProbeBody {
    /// Are you there, and how are these processes of yours?
    Request(Vec<OwnerId>),
    Reply(Vec<(OwnerId, ProcessReport)>),
}

/// What a node says of one of its own processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessReport {
    Answering,
    /// The process is frozen, or is a driver whose link has stalled or closed.
    SilentFor(Duration),
    Dead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayStatus {
    Open,
    /// It is `affects_many` if several others are being told the same.
    Blocked {
        affects_many: bool,
    },
}

/// The frames that cross the cluster, and not just one link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoutedFrame {
    Packet(Packet),
    OwnerDied { owner: OwnerId, to: Endpoint },
    UseDirectLink { from: NodeId, to: NodeId },
}

impl From<RoutedFrame> for Frame {
    fn from(routed_frame: RoutedFrame) -> Self {
        match routed_frame {
            RoutedFrame::Packet(packet) => Self::Packet(packet),
            RoutedFrame::OwnerDied { owner, to } => Self::OwnerDied { owner, to },
            RoutedFrame::UseDirectLink { from, .. } => Self::UseDirectLink { from },
        }
    }
}

impl RoutedFrame {
    /// Only a packet has one.
    pub(crate) fn sender(&self) -> Option<Endpoint> {
        if let Self::Packet(packet) = self { Some(packet.from) } else { None }
    }

    pub(crate) fn addressee(&self) -> Endpoint {
        match self {
            Self::Packet(Packet { to, .. }) | Self::OwnerDied { to, .. } => *to,
            Self::UseDirectLink { to, .. } => (*to).into(),
        }
    }

    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Packet(packet) => packet.weight(),
            Self::OwnerDied { .. } | Self::UseDirectLink { .. } => 0,
        }
    }
}

pub type HealthReport = Vec<PeerHealth>;

/// What a node's failure detector concludes about a party that is not healthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHealth {
    pub endpoint: Endpoint,
    pub health: Health,
    /// How long ago the party was last known to be good. It is a duration because the receiver has another clock.
    pub silent_for: Duration,
}

impl Frame {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Packet(packet) | Self::Relay { routed_frame: RoutedFrame::Packet(packet), .. } => packet.lane,
            Self::TestTransfer { lane, .. } => *lane,
            _ => Lane::Main,
        }
    }

    /// Whether it is part of a transfer, as opposed to the probes and acknowledgements that even idle nodes exchange.
    pub fn carries_data(&self) -> bool {
        match self {
            Self::Packet(packet) | Self::Relay { routed_frame: RoutedFrame::Packet(packet), .. } => {
                packet.messages.is_some()
            }
            _ => matches!(self, Self::TestTransfer { .. }),
        }
    }
}

/// Between two nodes each lane has its own connection, so that gigabytes never stand in front of a small message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Main,
    Bulk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub from: Endpoint,
    pub to: Endpoint,
    pub lane: Lane,
    /// How many packets with messages came before this one.
    pub sequence: u64,
    /// How many packets with messages the sender has taken from the addressee.
    pub acknowledged: u64,
    pub flags: PacketFlags,
    /// Shared with the sender, which keeps them until they are acknowledged.
    pub messages: Option<Arc<Vec<Message>>>,
}

impl Packet {
    pub(crate) fn weight(&self) -> usize {
        self.messages.iter().flat_map(|messages| messages.iter()).map(Message::weight).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketFlags {
    /// Answer at once.
    pub probe: bool,
    /// This answers a probe.
    pub answer: bool,
    /// Something was dropped: send again all that is not acknowledged.
    pub resend: bool,
}
