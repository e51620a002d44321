//! A node as the rest of the cluster knows it: its fixed details, its gossiped status, and its health as one observer
//! sees it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::NodeId;
use crate::protocol::labels::{Labels, NODE_ID_LABEL, ZONE_LABEL};
use crate::protocol::resources::Resources;
use crate::protocol::timing::{GIVE_UP_AFTER, SUSPECT_AT_THE_LATEST};

/// The name of the state of a node that is catching up.
pub const CATCHING_UP: &str = "catching up";

/// The details of a node that never change while it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    /// The advertised name or address.
    pub host: String,
    /// The port for both links (TCP) and heartbeats (UDP).
    pub port: u16,
    pub http_port: u16,
    pub pid: u32,
    pub resources: Resources,
    /// The labels that the node was started with. [`Self::all_labels`] adds the label of its id.
    pub labels: Labels,
    pub store_bytes: u64,
    /// The major and minor version of the Python that the node's workers run, or `None` if that could not be found out.
    pub python: Option<(u8, u8)>,
    /// The `PYTHONHASHSEED` of the node's workers. All the workers of one job must have the same.
    pub hash_seed: u32,
    /// This is set if `host` is a loopback address at which the node itself listens.
    pub loopback: Option<Loopback>,
}

/// Where a node listens on loopback. The same address leads elsewhere on every other machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loopback {
    /// Identifies the loopback interface, of which each network namespace of each running machine has its own.
    pub interface: u64,
    /// Whether the address is `::1`. The name "localhost" may stand for two addresses, and the node has only one.
    pub is_ipv6: bool,
}

impl Member {
    pub fn address(&self) -> String {
        self.at(self.port)
    }

    pub fn http_address(&self) -> String {
        self.at(self.http_port)
    }

    pub fn zone_name(&self) -> Option<&str> {
        self.labels.get(ZONE_LABEL).map(String::as_str)
    }

    pub fn all_labels(&self) -> Labels {
        self.labels.clone().into_iter().chain([(NODE_ID_LABEL.to_owned(), self.id.to_string())]).collect()
    }

    fn at(&self, port: u16) -> String {
        if self.host.contains(':') { format!("[{}]:{port}", self.host) } else { format!("{}:{port}", self.host) }
    }

    /// Returns a member with made-up details, for the tests of this crate and of the crates that use it.
    pub fn sample(id: NodeId) -> Arc<Self> {
        let (host, resources, labels) = Default::default();
        Arc::new(Self {
            id,
            host,
            port: 1,
            http_port: 2,
            pid: 3,
            resources,
            labels,
            store_bytes: 4,
            python: None,
            hash_seed: 0,
            loopback: None,
        })
    }
}

/// The status of a node in the gossiped membership. Every status except `Dead` is only a hint for placement, and never
/// fails a waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberStatus {
    Alive,
    /// The node answers heartbeats, but has found that its transfers with most other nodes fail, or that its machine is
    /// far slower than theirs. It gets no new work or replicas while another node can take them.
    Degraded,
    /// The node takes no new work, and is moving its replicas to other nodes before it leaves.
    Draining,
    /// A neighbour has given up on the node. If the node is alive, it refutes this by raising its incarnation.
    Silent,
    /// The node has been silent for an hour, and no longer counts as a member. It can rejoin by refuting this status.
    Expired,
    /// The node said that it was leaving, its death was proved, or someone had it forgotten. This status is final.
    Dead,
}

impl MemberStatus {
    /// Whether a node with this status should answer when it is asked.
    pub fn is_running(self) -> bool {
        self <= Self::Draining
    }

    /// Returns the status as users see it.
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

/// One node's entry in the gossiped membership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    pub member: Arc<Member>,
    /// As in SWIM, only the node itself raises its incarnation, which it does to change its status or to refute a
    /// suspicion.
    pub incarnation: u32,
    pub status: MemberStatus,
    /// A node that is partitioned from most of its peers names one that it still reaches. The others send to it through
    /// that gateway, and give it no new work or replicas while another node can take them.
    pub gateway: Option<NodeId>,
    /// The node has not yet found that every saved object and job record has its copies, so no other machine may be
    /// restarted. The node works like any other meanwhile.
    pub is_catching_up: bool,
}

impl MemberState {
    /// The state of a node that names no gateway, and is not catching up.
    pub fn new(member: Arc<Member>, incarnation: u32, status: MemberStatus) -> Self {
        Self { member, incarnation, status, gateway: None, is_catching_up: false }
    }

    /// This is the one test by which a node is listed as alive, so that the next machine may be restarted.
    pub fn is_alive(&self) -> bool {
        self.status.is_running() && !self.is_catching_up
    }

    /// Returns the state as users see it.
    pub fn name(&self) -> &'static str {
        if self.is_catching_up && self.status < MemberStatus::Draining { CATCHING_UP } else { self.status.name() }
    }

    /// A node raises its incarnation past this when it begins to drain. Every later state of the node then shows that
    /// it was draining, including a state in which another node calls it silent or dead.
    pub const FIRST_DRAINING_INCARNATION: u32 = 1 << 31;

    pub fn has_begun_to_drain(&self) -> bool {
        self.incarnation >= Self::FIRST_DRAINING_INCARNATION
    }

    /// A node that cuts its drain short leaves with at least this incarnation if it has sent no result to a keeper.
    pub const FIRST_INCARNATION_WITHOUT_KEEPERS: u32 = 5 << 29;

    /// A node leaves with at least this incarnation only if its drain has been verified to the end.
    pub const FIRST_DRAINED_INCARNATION: u32 = 3 << 30;

    pub fn has_drained(&self) -> bool {
        self.incarnation >= Self::FIRST_DRAINED_INCARNATION
    }

    /// A drained node leaves with at least this incarnation if another node keeps results of its for silent owners.
    pub const FIRST_INCARNATION_WITH_LEFT_RESULTS: u32 = 7 << 29;

    /// A draining node may be found dead before its goodbye is heard. Only that goodbye can show that it has left no results.
    pub fn may_have_left_results(&self) -> bool {
        let without_results = Self::FIRST_INCARNATION_WITHOUT_KEEPERS..Self::FIRST_INCARNATION_WITH_LEFT_RESULTS;
        self.has_begun_to_drain() && !without_results.contains(&self.incarnation)
    }

    /// Whether this state is later news than `other`. Every node picks the same winner, in any order of arrival.
    pub fn supersedes(&self, other: &MemberState) -> bool {
        let rank = |it: &MemberState| (it.status == MemberStatus::Dead, it.incarnation, it.status, !it.is_catching_up);
        rank(self) > rank(other)
    }
}

/// The failure detector's conclusion about an endpoint, from what the observer itself hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Healthy,
    /// The endpoint has been silent for a few seconds. It gets no new work, and its work is also started elsewhere.
    Suspect,
    /// The endpoint has been silent for so long that waiters who need it are failed. Nothing is deleted, and it may
    /// recover.
    GivenUp,
    /// The endpoint's death was proved, or its job has ended. This is the only state from which there is no recovery.
    Dead,
}

/// How badly a node serves the drivers that are attached to it, from the mildest to the worst. A driver whose node still
/// answers moves only to a node that is better off, so it never circles among nodes that are all isolated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Isolation {
    /// The node cannot reach most of the cluster properly, but does reach some node of another machine.
    Partial,
    /// The node's drain has run out of time.
    Leaving,
    /// The node reaches only nodes of its own machine.
    OwnMachine,
    Total,
}

/// Returns the best health that an endpoint can have after this long without a round trip, whatever else is heard from
/// it.
pub(crate) fn health_after(silence: Duration) -> Health {
    match silence {
        _ if silence >= GIVE_UP_AFTER => Health::GivenUp,
        _ if silence >= SUSPECT_AT_THE_LATEST => Health::Suspect,
        _ => Health::Healthy,
    }
}
