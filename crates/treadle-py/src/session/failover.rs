//! Dials another node for a driver whose own node has failed.
//!
//! The owner decides when the driver moves, and lists the nodes to try. This module makes the connection, finds the nodes on this
//! machine that the owner has not heard of, and ensures that one round of dialling runs at a time.

use std::mem;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use treadle_core::Set;
use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::member::{Isolation, Member};
use treadle_core::protocol::timing::FAILOVER_DIAL_LIMIT;
use treadle_net::discovery::{Entry, Home};
use treadle_net::{ClusterKey, Connection, Hello};

use crate::sync::lock;

const MOST_OTHER_ADDRESSES: usize = 5;
const MOST_NEW_LOCAL_NODES: usize = 2;

#[derive(Debug)]
pub struct Failover {
    driver: OwnerId,
    key: ClusterKey,
    /// The address that the user gave, unless that was "auto". It may be a proxy's, and the only way into the cluster.
    given_address: Option<String>,
    /// The node that the driver connected to first.
    first_node: NodeId,
    /// A tunnel may take longer to open than a node takes to answer, so this allows for what the first connection took.
    dial_limit: Duration,
    progress: Mutex<Progress>,
}

#[derive(Debug, Default)]
struct Progress {
    /// The nodes that the owner has asked to be tried, best first. This is empty unless a request is waiting.
    candidates: Vec<Arc<Member>>,
    /// How isolated the driver's node is, if that is why the driver is to move.
    isolation: Option<Isolation>,
    is_dialling: bool,
    /// How many dials have been made. Failed dials count too, because a node that was paused may still read the
    /// greeting of a dial that timed out, and must be able to tell that it is out of date.
    dials: u32,
    /// The node that answered at the given address in the latest failover through it.
    at_given_address: Option<NodeId>,
}

impl Failover {
    pub fn new(
        driver: OwnerId,
        key: ClusterKey,
        given_address: Option<String>,
        first_node: NodeId,
        first_dial_time: Duration,
    ) -> Self {
        let dial_limit = FAILOVER_DIAL_LIMIT.max(first_dial_time * 2);
        Self { driver, key, given_address, first_node, dial_limit, progress: Mutex::default() }
    }

    /// Records the owner's request to move to one of these nodes, and says whether it was accepted. A request that
    /// comes during a round of dialling is dropped, since the owner repeats its requests.
    pub fn request(&self, nodes: &[Arc<Member>], isolation: Option<Isolation>) -> bool {
        let mut progress = lock(&self.progress);
        if !progress.is_dialling {
            (progress.candidates, progress.isolation) = (nodes.to_vec(), isolation);
        }
        !progress.is_dialling
    }

    /// Returns the nodes to try, if a request is waiting. The caller must then call [`Self::end_dialling`] when done.
    pub fn begin_dialling(&self) -> Option<Vec<Arc<Member>>> {
        let mut progress = lock(&self.progress);
        let candidates = Some(mem::take(&mut progress.candidates)).filter(|nodes| !nodes.is_empty())?;
        progress.is_dialling = true;
        Some(candidates)
    }

    pub fn end_dialling(&self) {
        lock(&self.progress).is_dialling = false;
    }

    /// Tries the given address if it has led to this node before, and then the address that the node advertises.
    pub fn connect_to(&self, node: &Member) -> Option<Connection> {
        let through_given = self.given_address_of(node).and_then(|address| self.dial(address).ok());
        through_given
            .inspect(|connection| lock(&self.progress).at_given_address = Some(connection.welcome.member.id))
            .or_else(|| self.dial(&node.address()).ok())
    }

    /// Tries the nodes that have replaced all those on this machine that the driver knows, as may happen while it is paused.
    /// Another cluster may have the same key, so a node accepts the driver only if it has heard of `last_node`.
    pub fn connect_to_new_local_node(&self, known: &Set<String>, last_node: NodeId) -> Option<Connection> {
        let mut local = Home::open().and_then(|home| home.live()).ok()?;
        if lock(&self.progress).isolation.is_some() || local.iter().any(|entry| known.contains(&entry.node_id)) {
            return None;
        }
        local.sort_by_cached_key(|_| treadle_net::random::<8>());
        let may_be_ours = |entry: &&Entry| !entry.embedded && self.key.is_in(&entry.key_file);
        local.iter().filter(may_be_ours).take(MOST_NEW_LOCAL_NODES).find_map(|entry| {
            let hello = Hello::SearchingDriver { returning: self.count_dial(), last_node };
            treadle_net::connect_with_key(&entry.address, &self.key, hello, FAILOVER_DIAL_LIMIT).ok()
        })
    }

    pub fn key(&self) -> &ClusterKey {
        &self.key
    }

    /// Lists a few ways into the cluster, beginning with the way to the driver's own node. The others lead to as many
    /// different machines as possible.
    pub fn addresses<'m>(&self, own: &Member, members: impl Iterator<Item = &'m Arc<Member>>) -> Vec<String> {
        let mut machines = Set::from_iter([own.id.machine()]);
        let mut others: Vec<_> = members.filter(|member| member.id != own.id).collect();
        others.sort_by_cached_key(|_| treadle_net::random::<8>());
        others.sort_by_cached_key(|member| !machines.insert(member.id.machine()));
        let mut addresses = vec![self.given_address_of(own).cloned().unwrap_or_else(|| own.address())];
        addresses.extend(others.iter().take(MOST_OTHER_ADDRESSES).map(|member| member.address()));
        addresses.extend(self.given_address.clone().filter(|given| !addresses.contains(given)));
        addresses
    }

    fn given_address_of(&self, node: &Member) -> Option<&String> {
        let was_there = node.id == self.first_node || Some(node.id) == lock(&self.progress).at_given_address;
        self.given_address.as_ref().filter(|&given| was_there && *given != node.address())
    }

    fn count_dial(&self) -> (OwnerId, u32) {
        let mut progress = lock(&self.progress);
        progress.dials += 1;
        (self.driver, progress.dials)
    }

    fn dial(&self, address: &str) -> treadle_net::Result<Connection> {
        let returning = self.count_dial();
        let hello = match lock(&self.progress).isolation {
            Some(isolation) => Hello::DriverOfIsolatedNode { returning, isolation },
            None => Hello::Driver { returning: Some(returning) },
        };
        treadle_net::connect_with_key(address, &self.key, hello, self.dial_limit)
    }
}
