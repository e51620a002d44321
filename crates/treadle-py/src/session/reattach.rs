//! Moving a driver to another node. Dialling can take seconds, so it has a thread of its own while it lasts.

use std::collections::VecDeque;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use treadle_core::member::Member;
use treadle_net::discovery::Home;
use treadle_net::{ClusterKey, Connection, Hello};

use super::{Session, warn};
use crate::{clock, lock};

const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const MOST_ABANDONED: usize = 64;

#[derive(Debug)]
pub struct Reattachment {
    key: ClusterKey,
    moves: Mutex<Moves>,
}

#[derive(Debug, Default)]
struct Moves {
    wanted: Vec<Arc<Member>>,
    dialling: bool,
    /// Tries as well as successes: a node that was paused may yet read the greeting of a try that timed out.
    count: u32,
    /// A node takes the closing of a driver's socket as proof of its death, so the sockets it has left stay open.
    abandoned: VecDeque<Arc<UnixStream>>,
}

impl Reattachment {
    pub fn new(key: ClusterKey) -> Self {
        Self { key, moves: Mutex::default() }
    }

    /// The owner repeats its request, so one that comes while we dial is dropped.
    pub fn request(&self, nodes: &[Arc<Member>], session: &Session) {
        let mut moves = lock(&self.moves);
        if !moves.dialling {
            moves.wanted = nodes.to_vec();
            session.ledger.alarm.ring_by(clock::now());
        }
    }

    fn dial(&self, session: &Session, node: &Member) -> treadle_net::Result<Connection> {
        let count = {
            let mut moves = lock(&self.moves);
            moves.count += 1;
            moves.count
        };
        let hello = Hello::Driver { returning: Some((session.state.lock().owner.id(), count)) };
        match Home::open()?.find(&node.address())? {
            Some(local) => treadle_net::connect_unix(&local.socket, &self.key, hello, DIAL_TIMEOUT),
            None => treadle_net::connect_tls(&node.address(), &self.key, hello, DIAL_TIMEOUT),
        }
    }

    fn move_to_first_of(&self, session: &Session, nodes: &[Arc<Member>]) {
        let mut worth_trying = nodes.iter().take_while(|_| session.ledger.is_open());
        let connection = worth_trying.find_map(|node| self.dial(session, node).ok());
        let Some(Connection { welcome, sender, receiver }) = connection.filter(|_| session.ledger.is_open()) else {
            return;
        };
        let tell_owner = || session.state.lock().owner.reattached(clock::now(), Arc::new(welcome.member));
        let old = session.link.replace(sender, receiver, tell_owner);
        session.flush();
        let mut moves = lock(&self.moves);
        moves.abandoned.extend(old);
        if moves.abandoned.len() > MOST_ABANDONED {
            moves.abandoned.pop_front();
        }
    }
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
