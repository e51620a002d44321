//! Accepts connections, runs their handshakes, and hands the resulting links to the core loop. Until a caller has
//! proved that it has the cluster key, it is subject to a timeout. A caller over TCP also counts against a
//! [`ConnectionLimiter`]. One on the Unix socket does not, because only the node's own user can reach that socket.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::net::{TcpListener, UnixListener};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::node::Event;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_net::{AuthenticatedCaller, Error, Hello, Trunk, Welcome, now};

use super::connection_limiter::ConnectionLimiter;
use super::inbox::Input;
use super::{Context, admin, jobs};
use crate::timing::{BETWEEN_REFUSAL_WARNINGS, HANDSHAKE_LIMIT, PAUSE_AFTER_FAILED_ACCEPT};

const MOST_HANDSHAKES: usize = 2048;

pub async fn with_handshake_timeout<T>(handshake: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(HANDSHAKE_LIMIT, handshake).await.unwrap_or(Err(Error::TimedOut))
}

pub fn start(tcp: TcpListener, unix: UnixListener, context: Arc<Context>) {
    let acceptor = Arc::new(Acceptor { context, next_warning: AtomicU64::new(0) });
    tokio::spawn(acceptor.run(tcp, unix));
}

struct Acceptor {
    context: Arc<Context>,
    next_warning: AtomicU64,
}

impl Acceptor {
    async fn run(self: Arc<Self>, tcp: TcpListener, unix: UnixListener) {
        let mut handshakes = ConnectionLimiter::new(MOST_HANDSHAKES);
        loop {
            match self.clone().accept(&tcp, &unix).await {
                Ok(Some((from, handshake))) => handshakes.add(from, handshake),
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a caller");
                    sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                }
            }
        }
    }

    /// Starts the next caller's handshake, and returns it if the caller may be a stranger.
    async fn accept(
        self: Arc<Self>,
        tcp: &TcpListener,
        unix: &UnixListener,
    ) -> io::Result<Option<(IpAddr, AbortHandle)>> {
        tokio::select! {
            caller = tcp.accept() => {
                let (socket, from) = caller?;
                let greet = async move { self.greet(self.context.connector.answer_tcp(socket)).await };
                Ok(Some((from.ip(), tokio::spawn(greet).abort_handle())))
            }
            caller = unix.accept() => {
                let (socket, _) = caller?;
                let greet = async move { self.greet(self.context.connector.answer_unix(socket)).await };
                tokio::spawn(greet);
                Ok(None)
            }
        }
    }

    async fn greet(&self, handshake: impl Future<Output = Result<AuthenticatedCaller, Error>>) {
        let called_at = Instant::now();
        match async { self.admit(with_handshake_timeout(handshake).await?, called_at).await }.await {
            Ok(()) => {}
            Err(error @ (Error::WrongKey | Error::WrongVersion { .. })) if self.may_warn() => {
                tracing::warn!(%error, "refused a caller");
            }
            Err(error) => tracing::debug!(%error, "a handshake failed"),
        }
    }

    fn may_warn(&self) -> bool {
        let now = now();
        let postpone = |next| (next <= now.0).then_some((now + BETWEEN_REFUSAL_WARNINGS).0);
        self.next_warning.fetch_update(Ordering::Relaxed, Ordering::Relaxed, postpone).is_ok()
    }

    async fn admit(&self, caller: AuthenticatedCaller, called_at: Instant) -> Result<(), Error> {
        let Context { member: us, inbox, .. } = &*self.context;
        let (hello, pid) = (caller.hello.clone(), caller.pid);
        if let Hello::Strand { of } = hello {
            let trunk = Trunk::find(of).ok_or(Error::Closed)?;
            let strand = caller.welcome(&Welcome { member: us.clone(), owner: None }).await?;
            trunk.add(strand, &self.context.threads.of(Lane::Bulk));
            return Ok(());
        }
        if !matches!(hello, Hello::Node { .. } | Hello::Admin | Hello::Worker { .. } | Hello::StoppedDriver { .. }) {
            self.context.await_join().await;
        }
        if matches!(hello, Hello::Driver { .. }) && inbox.is_closed() {
            return Err(Error::Closed);
        }
        if let Hello::DriverOfIsolatedNode { isolation, .. } = hello
            && !inbox.is_better_off_than(isolation).await
        {
            return Err(Error::Closed);
        }
        if let Hello::SearchingDriver { last_node, .. } = hello
            && !inbox.membership().await.is_some_and(|states| states.iter().any(|it| it.member.id == last_node))
        {
            return Err(Error::Closed);
        }
        if let Hello::StoppedDriver { submission } = hello {
            self.context.jobs.stop_command(submission);
        }
        let owner_identity = self.owner_identity(&hello);
        if let Some((driver, 1..)) = owner_identity
            && jobs::may_be_stopped(&self.context, JobId { driver }).await
        {
            if self.may_warn() {
                tracing::warn!(
                    "a driver from before the cluster's restart must wait until the other nodes are back, since it may have been \
                 stopped. If they are gone for good, run `treadle forget --absent`"
                );
            }
            return Err(Error::Closed);
        }
        let welcome = Welcome { member: us.clone(), owner: owner_identity.map(|(owner, _)| owner) };
        let link = Box::new(caller.welcome(&welcome).await?);
        match (hello, owner_identity) {
            (_, Some((owner, moves))) => {
                jobs::stop_if_revived(&self.context, JobId { driver: owner }).await;
                inbox.send(Input::OwnerLinked { owner, moves, pid, link }).await;
            }
            (Hello::Node { member, connection, to }, _) if to.is_none_or(|to| to == us.id) && member.id != us.id => {
                inbox.send(Input::PeerLinked { member: Arc::new(member), connection, called_at, link }).await;
            }
            // The caller was looking for another node. It learns of its mistake from the id in this node's `Welcome`.
            (Hello::Node { member, to: Some(wanted), .. }, _) => {
                inbox.send(Event::MisdirectedDial { caller: Arc::new(member), wanted }).await;
            }
            (Hello::Admin, _) => drop(tokio::spawn(admin::serve(*link, self.context.clone()))),
            (Hello::ExitingDriver { job }, _) => {
                drop(tokio::spawn(jobs::take_last_report(*link, self.context.clone(), job)))
            }
            _ => {}
        }
        Ok(())
    }

    /// If the caller is a driver or a worker, returns its id and the number of times that it has attached before.
    fn owner_identity(&self, hello: &Hello) -> Option<(OwnerId, u32)> {
        let home = self.context.member.id;
        let new_driver = || (self.context.new_driver_id(), 0);
        match *hello {
            Hello::Driver { returning } => Some(returning.unwrap_or_else(new_driver)),
            Hello::DriverOfIsolatedNode { returning, .. } | Hello::SearchingDriver { returning, .. } => Some(returning),
            Hello::Worker { number } => Some((OwnerId { home, number }, 0)),
            Hello::Node { .. }
            | Hello::Strand { .. }
            | Hello::Admin
            | Hello::ExitingDriver { .. }
            | Hello::StoppedDriver { .. } => None,
        }
    }
}
