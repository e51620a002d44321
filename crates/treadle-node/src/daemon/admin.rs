//! What a holder of the key may ask of a node: connect with `Hello::Admin`, then call `Connection::request`.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use treadle_core::node::Incident;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::JobStats;
use treadle_core::protocol::member::MemberState;
use treadle_core::protocol::report::{DrainReport, NodeReport};
use treadle_net::Link;

use super::Context;
use crate::logs::{Log, Mark, Tail};

const BETWEEN_DRAIN_REPORTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Membership,
    Account,
    /// The end of this log, or what follows the mark.
    Log(Log, Option<Mark>),
    /// Any node will do: it tells the others.
    StopJob(JobId),
    /// Give the work that is here this long, move the copies away, and then leave.
    Drain(Duration),
    /// Answered by `Left` as soon as the node has left, or else after a second by its `Account`. A node that was asked
    /// this does not exit until it has said `Left` on the same link, so a link that just closes means a crash.
    AwaitDeparture,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Membership(Vec<MemberState>),
    Account(Box<Account>),
    Log(Result<Tail, String>),
    /// The node has begun to do it.
    Accepted,
    /// What ended with the node.
    Left(DrainReport),
}

/// All that a node can say of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub report: NodeReport,
    pub shares: Vec<JobStats>,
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

pub(super) async fn serve(mut link: Link, context: Arc<Context>) -> Option<()> {
    let (mut requests, mut departure) = (Vec::new(), None);
    loop {
        poll_fn(|cx| link.poll_receive(cx, &mut requests)).await.ok()?;
        for request in requests.drain(..) {
            if matches!(request, Request::Drain(_) | Request::AwaitDeparture) {
                departure.get_or_insert_with(|| context.departure.subscribe());
            }
            if let (Request::AwaitDeparture, Some(departure)) = (request, &mut departure) {
                let _ = timeout(BETWEEN_DRAIN_REPORTS, departure.wait_for(Option::is_some)).await;
            }
            let Some(reply) = context.inbox.ask(request).await else {
                let departure = departure.take()?;
                let report = departure.borrow().clone()?;
                send(&mut link, &Reply::Left(report)).await?;
                drop(departure);
                // The link stays open until the daemon ends, so that the caller can tell when its ports are free.
                return pending().await;
            };
            send(&mut link, &reply).await?;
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
