//! The bounded queue through which the rest of the daemon sends inputs to the core loop. Senders that find the queue
//! full wait in the order of their arrival.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Pid;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use treadle_core::node::{Event, MemorySample};
use treadle_core::protocol::frame::{Connection, Frame};
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::member::{Isolation, Member, MemberState};
use treadle_core::protocol::time::Time;
use treadle_net::Link;

use super::admin::{NodeStatus, Reply, Request};

/// The queue is short, so that a link which floods the node cannot get far ahead of the other links.
pub const CAPACITY: usize = 64;

#[derive(Debug)]
pub enum Input {
    Event(Event),
    /// The frames that one read of a link produced.
    Frames(Endpoint, Vec<Frame>),
    /// A link to a node that `Peers` did not dial. Either that node dialled this one, or this node joined the cluster
    /// through it.
    PeerLinked {
        member: Arc<Member>,
        connection: Connection,
        /// The time at which the handshake began.
        called_at: Instant,
        link: Box<Link>,
    },
    OwnerLinked {
        owner: OwnerId,
        moves: u32,
        pid: Option<Pid>,
        link: Box<Link>,
    },
    /// A driver's link has closed. `moves` identifies which of the driver's attachments the link belonged to.
    DriverUnlinked {
        owner: OwnerId,
        moves: u32,
    },
    /// A worker of a life may run until this time.
    Permit {
        worker: OwnerId,
        until: Time,
    },
    /// The zygote reports that a worker has exited. The worker's last frames may still be in its link.
    WorkerEnded {
        owner: OwnerId,
        reason: String,
    },
    MemorySampled {
        sample: MemorySample,
        /// How long the sampler should wait before the next sample.
        pause: Duration,
    },
    Admin(Request, oneshot::Sender<Reply>),
    /// A driver would leave a node that is so isolated, and asks whether this node is better off.
    CompareIsolation(Isolation, oneshot::Sender<bool>),
}

impl From<Event> for Input {
    fn from(event: Event) -> Self {
        Self::Event(event)
    }
}

/// The sending end of the queue. Once the node has left, inputs are dropped.
#[derive(Clone, Debug)]
pub struct Inbox(mpsc::Sender<Input>);

pub fn channel() -> (Inbox, mpsc::Receiver<Input>) {
    let (sender, receiver) = mpsc::channel(CAPACITY);
    (Inbox(sender), receiver)
}

impl Inbox {
    /// Whether the node has left, and takes no more input.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    pub async fn send(&self, input: impl Into<Input>) {
        self.send_with(|| input.into()).await;
    }

    /// Calls `make` only once the queue has room, so no input is lost if the wait is cancelled.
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

    pub async fn is_better_off_than(&self, isolation: Isolation) -> bool {
        let (reply, replied) = oneshot::channel();
        self.send(Input::CompareIsolation(isolation, reply)).await;
        replied.await.unwrap_or(false)
    }

    pub async fn membership(&self) -> Option<Vec<MemberState>> {
        if let Reply::Membership(membership) = self.ask(Request::Membership).await? { Some(membership) } else { None }
    }

    pub async fn node_status(&self) -> Option<NodeStatus> {
        if let Reply::NodeStatus(node_status) = self.ask(Request::NodeStatus).await? {
            Some(*node_status)
        } else {
            None
        }
    }
}
