//! How the rest of the daemon speaks to the core loop. Senders that find the inbox full wait their turn, in order.

use std::sync::Arc;

use rustix::process::Pid;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use treadle_core::node::Event;
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::member::{Member, MemberState};
use treadle_net::Link;

use super::admin::{Account, Reply, Request};

/// Small, so that a link that floods cannot get far ahead of the others.
pub const CAPACITY: usize = 64;

#[derive(Debug)]
pub enum Input {
    Event(Event),
    /// What one read of a link brought.
    Frames(Endpoint, Vec<Frame>),
    /// A link to a node that we did not dial for its own sake: it called us, or we joined through it.
    PeerLinked {
        member: Arc<Member>,
        lane: Lane,
        /// When the handshake began.
        called_at: Instant,
        link: Box<Link>,
    },
    OwnerLinked {
        owner: OwnerId,
        moves: u32,
        pid: Option<Pid>,
        link: Box<Link>,
    },
    /// The link of a driver's attachment number `moves` has ended.
    DriverUnlinked {
        owner: OwnerId,
        moves: u32,
    },
    /// From the zygote. The worker's last frames may still be in its link.
    WorkerEnded {
        owner: OwnerId,
        reason: String,
    },
    Admin(Request, oneshot::Sender<Reply>),
}

impl From<Event> for Input {
    fn from(event: Event) -> Self {
        Self::Event(event)
    }
}

/// Once the node has left, whatever is sent here is dropped.
#[derive(Clone, Debug)]
pub struct Inbox(mpsc::Sender<Input>);

pub fn channel() -> (Inbox, mpsc::Receiver<Input>) {
    let (sender, receiver) = mpsc::channel(CAPACITY);
    (Inbox(sender), receiver)
}

impl Inbox {
    pub async fn send(&self, input: impl Into<Input>) {
        self.send_with(|| input.into()).await;
    }

    /// Makes the input only once there is room, so nothing is lost if the wait is cancelled.
    pub async fn send_with(&self, make: impl FnOnce() -> Input) {
        let room = self.0.reserve().await;
        let input = make();
        if let Ok(room) = room {
            room.send(input);
        }
    }

    pub async fn ask(&self, request: Request) -> Option<Reply> {
        let (reply, replied) = oneshot::channel();
        self.send(Input::Admin(request, reply)).await;
        replied.await.ok()
    }

    pub async fn membership(&self) -> Option<Vec<MemberState>> {
        if let Reply::Membership(membership) = self.ask(Request::Membership).await? { Some(membership) } else { None }
    }

    pub async fn account(&self) -> Option<Account> {
        if let Reply::Account(account) = self.ask(Request::Account).await? { Some(*account) } else { None }
    }
}
