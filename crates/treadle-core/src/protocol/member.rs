//! A node as the rest of the cluster knows it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::NodeId;
use crate::protocol::resources::Resources;
use crate::protocol::timing::{GIVE_UP_AFTER, SUSPECT_AT_THE_LATEST};

/// What never changes about a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    /// The advertised name or address.
    pub host: String,
    /// Links (TCP) and heartbeats (UDP).
    pub port: u16,
    pub http_port: u16,
    pub pid: u32,
    pub resources: Resources,
    pub store_bytes: u64,
    /// The memory of its machine, or of its control group if that is less. It is only reported, and places nothing.
    pub memory_limit_bytes: u64,
    /// The major and minor version that its workers run, unless that could not be found out.
    pub python: Option<(u8, u8)>,
}

impl Member {
    pub fn address(&self) -> String {
        self.at(self.port)
    }

    pub fn http_address(&self) -> String {
        self.at(self.http_port)
    }

    fn at(&self, port: u16) -> String {
        if self.host.contains(':') { format!("[{}]:{port}", self.host) } else { format!("{}:{port}", self.host) }
    }

    /// A member with made-up details, for the tests of this crate and of those that use it.
    pub fn sample(id: NodeId) -> Arc<Self> {
        let (host, resources) = Default::default();
        Arc::new(Self {
            id,
            host,
            port: 1,
            http_port: 2,
            pid: 3,
            resources,
            store_bytes: 4,
            memory_limit_bytes: 0,
            python: None,
        })
    }
}

/// What the roster says of a node. Short of `Dead` it is a hint for placement, and never fails a waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberStatus {
    Alive,
    /// It answers heartbeats, but has found that its transfers with most other nodes fail, or that its machine is far
    /// slower than theirs. It gets no new work or copies while another node can take them.
    Degraded,
    /// Takes no new work, and wants its copies moved.
    Draining,
    /// A neighbour gave up on it. The node itself refutes this if it can.
    Silent,
    /// It has been silent for an hour, and no longer counts as a member. It rejoins by refuting this.
    Expired,
    /// It said that it was leaving, or its death was proved. Final.
    Dead,
}

impl MemberStatus {
    /// Whether it should answer if it is asked.
    pub fn is_running(self) -> bool {
        self <= Self::Draining
    }

    /// As users see it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Alive => "alive",
            Self::Degraded => "degraded",
            Self::Draining => "draining",
            Self::Silent => "silent",
            Self::Expired => "expired",
            Self::Dead => "dead",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    pub member: Arc<Member>,
    /// Raised only by the node itself.
    pub incarnation: u32,
    pub status: MemberStatus,
}

impl MemberState {
    /// A node raises its edition past this when it begins to drain. Every later listing of it then shows that it was
    /// draining, including one in which another node calls it silent or dead.
    pub const FIRST_DRAINING_INCARNATION: u32 = 1 << 31;

    pub fn has_begun_to_drain(&self) -> bool {
        self.incarnation >= Self::FIRST_DRAINING_INCARNATION
    }

    /// Whether this is later news than `other`. Every node picks the same winner, in any order of arrival.
    pub fn supersedes(&self, other: &MemberState) -> bool {
        let rank = |member_state: &MemberState| {
            (member_state.status == MemberStatus::Dead, member_state.incarnation, member_state.status)
        };
        rank(self) > rank(other)
    }
}

/// What one party concludes about another from what it hears itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Healthy,
    Suspect,
    GivenUp,
    /// Its death was proved, or its job has ended. The only state with no way back.
    Dead,
}

/// The best health that an endpoint can have after so long without a round trip, whatever else is heard from it.
pub(crate) fn health_after(silence: Duration) -> Health {
    match silence {
        _ if silence >= GIVE_UP_AFTER => Health::GivenUp,
        _ if silence >= SUSPECT_AT_THE_LATEST => Health::Suspect,
        _ => Health::Healthy,
    }
}
