//! Moving a driver to another node. Dialling can take seconds, so it has a thread of its own while it lasts.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::timing::FAILOVER_DIAL_LIMIT;
use treadle_net::discovery::Home;
use treadle_net::{ClusterKey, Connection, Hello};

use super::{Session, warn};
use crate::{clock, lock};

#[derive(Debug)]
pub struct Reattachment {
    key: ClusterKey,
    /// The address that the user gave, unless that was "auto". It may be a proxy's, and the only way in.
    given_address: Option<String>,
    /// The node that answered there first.
    first: NodeId,
    moves: Mutex<Moves>,
}

#[derive(Debug, Default)]
struct Moves {
    wanted: Vec<Arc<Member>>,
    dialling: bool,
    /// Tries as well as successes: a node that was paused may yet read the greeting of a try that timed out.
    count: u32,
    /// The node that has answered at the given address since the first one did.
    at_given_address: Option<NodeId>,
}

impl Reattachment {
    pub fn new(key: ClusterKey, given_address: Option<String>, first: NodeId) -> Self {
        Self { key, given_address, first, moves: Mutex::default() }
    }

    /// The owner repeats its request, so one that comes while we dial is dropped.
    pub fn request(&self, nodes: &[Arc<Member>], session: &Session) {
        let mut moves = lock(&self.moves);
        if !moves.dialling {
            moves.wanted = nodes.to_vec();
            session.ledger.alarm.ring_by(clock::now());
        }
    }

    /// Tries the given address if it has led to this node before, and then the address that the node advertises.
    fn reach(&self, session: &Session, node: &Member) -> Option<Connection> {
        let was_there = node.id == self.first || Some(node.id) == lock(&self.moves).at_given_address;
        let given = self.given_address.as_ref().filter(|&given| was_there && *given != node.address());
        let through_given = given.and_then(|address| self.dial(session, address).ok());
        through_given
            .inspect(|connection| lock(&self.moves).at_given_address = Some(connection.welcome.member.id))
            .or_else(|| self.dial(session, &node.address()).ok())
    }

    fn dial(&self, session: &Session, address: &str) -> treadle_net::Result<Connection> {
        let count = {
            let mut moves = lock(&self.moves);
            moves.count += 1;
            moves.count
        };
        let hello = Hello::Driver { returning: Some((session.state.lock().owner.id(), count)) };
        match Home::open()?.find(address)? {
            Some(local) => treadle_net::connect_unix(&local.socket, &self.key, hello, FAILOVER_DIAL_LIMIT),
            None => treadle_net::connect_tls(address, &self.key, hello, FAILOVER_DIAL_LIMIT),
        }
    }

    fn move_to_first_of(&self, session: &Session, nodes: &[Arc<Member>]) {
        if shares_network_with_degraded_node(session) {
            return;
        }
        let mut worth_trying = nodes.iter().take_while(|_| session.ledger.is_open());
        let connection = worth_trying.find_map(|node| self.reach(session, node));
        let Some(Connection { welcome, sender, receiver }) = connection.filter(|_| session.ledger.is_open()) else {
            return;
        };
        let tell_owner = || session.state.lock().owner.reattached(clock::now(), Arc::new(welcome.member));
        session.link.replace(sender, receiver, tell_owner);
        session.flush();
    }
}

/// A driver that runs on a degraded node's own machine would lose packets to any other node too, so it had better stay.
fn shares_network_with_degraded_node(session: &Session) -> bool {
    let degraded = {
        let state = session.state.lock();
        state.owner.node_is_only_degraded().then(|| state.owner.node().clone())
    };
    // Only an address of this machine can be bound.
    degraded.is_some_and(|node| UdpSocket::bind((node.host.as_str(), 0)).is_ok())
}

/// Starts dialling, if the owner has asked for that.
pub fn attend(session: &Arc<Session>) {
    let Some(reattachment) = &session.reattachment else { return };
    let mut moves = lock(&reattachment.moves);
    if moves.wanted.is_empty() {
        return;
    }
    let (session, nodes) = (Arc::clone(session), std::mem::take(&mut moves.wanted));
    let dial = move || {
        let reattachment = session.reattachment.as_ref().expect("it was there a moment ago");
        reattachment.move_to_first_of(&session, &nodes);
        lock(&reattachment.moves).dialling = false;
    };
    match thread::Builder::new().name("treadle-dial".into()).spawn(dial) {
        Ok(_) => moves.dialling = true,
        Err(error) => warn(&format!("cannot start a thread to reach another node: {error}")),
    }
}
