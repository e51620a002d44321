//! The background thread, which keeps the owner answering other processes while Python is busy.
//!
//! It never takes the GIL, and wakes only when the socket is ready or the alarm rings. It also starts a driver's
//! failover.

use std::net::UdpSocket;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::{io, process, thread};

use treadle_core::protocol::member::Member;
use treadle_net::Connection;

use super::Session;
use super::failover::Failover;
use crate::{clock, threads};

pub fn start(session: Arc<Session>) -> io::Result<()> {
    let run = move || {
        threads::block_signals();
        // If only this thread ended, other processes would wait for ever on an owner that still looks alive.
        if panic::catch_unwind(AssertUnwindSafe(|| serve(&session))).is_err() {
            process::abort();
        }
    };
    thread::Builder::new().name("treadle-link".into()).spawn(run).map(drop)
}

fn serve(session: &Arc<Session>) {
    let mut events = Vec::with_capacity(2);
    while session.is_connected() {
        session.flush();
        start_failover_if_requested(session);
        let readable = session.link.wait_in_background(&mut events);
        session.drop_queue.alarm.silence();
        if readable && !session.copiers.stand_back() && session.is_connected() {
            session.receive();
        }
    }
}

/// Dialling can take seconds, so a failover runs on a thread of its own.
fn start_failover_if_requested(session: &Arc<Session>) {
    let Some(failover) = &session.failover else { return };
    let Some(candidates) = failover.begin_dialling() else { return };
    let dialling = Arc::clone(session);
    let dial = move || {
        let session = dialling;
        let failover = session.failover.as_ref().expect("only a session with a failover starts this thread");
        move_to_first_that_answers(&session, failover, &candidates);
        failover.end_dialling();
    };
    if let Err(error) = thread::Builder::new().name("treadle-dial".into()).spawn(dial) {
        failover.end_dialling();
        session.warnings.add(format!("cannot start a thread to reach another node: {error}"));
    }
}

fn move_to_first_that_answers(session: &Session, failover: &Failover, candidates: &[Arc<Member>]) {
    if shares_network_with_degraded_node(session) {
        return;
    }
    let mut worth_trying = candidates.iter().take_while(|_| session.is_connected());
    let connection = worth_trying.find_map(|node| failover.connect_to(node)).or_else(|| {
        let (known, last_node) = {
            let owner = &session.state.lock().owner;
            (owner.known_members().map(|member| member.id.to_string()).collect(), owner.node().id)
        };
        let began_beside_its_node = session.arena.is_some();
        (began_beside_its_node && session.is_connected())
            .then(|| failover.connect_to_new_local_node(&known, last_node))?
    });
    let Some(Connection { welcome, sender, receiver, is_remote }) = connection.filter(|_| session.is_connected())
    else {
        return;
    };
    let tell_owner = || {
        let owner = &mut session.state.lock().owner;
        owner.set_remote(is_remote);
        owner.reattached(clock::now(), Arc::new(welcome.member));
    };
    session.link.replace(sender, receiver, tell_owner);
    session.flush();
}

/// Whether the driver's node is only degraded, and runs on the driver's own machine. Such a driver would lose packets
/// on the way to any other node too, so it does better to stay.
fn shares_network_with_degraded_node(session: &Session) -> bool {
    let degraded = {
        let state = session.state.lock();
        state.owner.node_is_only_degraded().then(|| state.owner.node().clone())
    };
    // Binding succeeds only for an address of this machine.
    degraded.is_some_and(|node| UdpSocket::bind((node.host.as_str(), 0)).is_ok())
}
