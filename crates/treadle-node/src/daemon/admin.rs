//! What a holder of the key may ask of a node: connect with `Hello::Admin`, then call `Connection::request`.

use std::future::poll_fn;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use treadle_core::ids::JobId;
use treadle_core::job::Share;
use treadle_core::member::Listing;
use treadle_core::node::{Incident, Report};
use treadle_net::Link;

use super::inbox::Inbox;
use crate::logs::{Log, Mark, Tail};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Roster,
    Account,
    /// The end of this log, or what follows the mark.
    Log(Log, Option<Mark>),
    /// Any node will do: it tells the others.
    StopJob(JobId),
    /// Move the copies away, and then leave. Also what SIGTERM does, the first time.
    Drain,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Roster(Vec<Listing>),
    Account(Box<Account>),
    Log(Result<Tail, String>),
    /// The node has begun to do it. If it is leaving, the link closes when it has gone.
    Accepted,
}

/// All that a node can say of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub report: Report,
    pub shares: Vec<Share>,
    pub incidents: Vec<Recent>,
    /// Of the last few seconds.
    pub slowest_heartbeat: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recent {
    pub incident: Incident,
    pub count: u64,
    /// Since it last happened. Unlike a time of day, that means the same on a machine whose clock is wrong.
    pub age: Duration,
}

pub(super) async fn serve(mut link: Link, inbox: Inbox) -> Option<()> {
    let mut requests = Vec::new();
    loop {
        poll_fn(|cx| link.poll_receive(cx, &mut requests)).await.ok()?;
        for request in requests.drain(..) {
            send(&mut link, &inbox.ask(request).await?).await?;
        }
    }
}

/// As `Connection::request`, for one node that asks another.
pub(super) async fn ask(link: &mut Link, request: Request) -> Option<Reply> {
    send(link, &request).await?;
    let mut replies = Vec::new();
    while replies.is_empty() {
        poll_fn(|cx| link.poll_receive(cx, &mut replies)).await.ok()?;
    }
    replies.pop()
}

async fn send(link: &mut Link, frame: &impl Serialize) -> Option<()> {
    link.queue(frame);
    while !link.is_flushed() {
        poll_fn(|cx| link.poll_send(cx)).await.ok()?;
    }
    Some(())
}
