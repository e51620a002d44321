//! The administrative requests that the command line and the dashboard send to a node. A client that has the cluster
//! key connects with `Hello::Admin`, and then calls `Connection::request`.

use std::future::{pending, poll_fn};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use treadle_core::node::Incident;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::{JobOrigin, JobStats};
use treadle_core::protocol::member::{Member, MemberState};
use treadle_core::protocol::report::{DrainReport, NodeReport};
use treadle_net::{Hello, Link, now};

use super::accept::with_handshake_timeout;
pub use super::jobs::{
    Acceptance, Follower, Gap, JobReply, JobRequest, LiveOutput, Records, Submission, SubmitError, Submitted,
    UnsavedStop,
};
use super::{Context, jobs};
use crate::logs::{Log, LogCursor, Tail};
use crate::timing::{BETWEEN_DRAIN_REPORTS, LONGEST_WAIT_FOR_JOIN};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Membership,
    NodeStatus,
    /// As `NodeStatus`, from a scaler. The node then expects the cluster to grow if jobs lack room.
    Load,
    /// Asks for the end of a log, or for the lines that follow the cursor.
    Log(Log, Option<LogCursor>),
    /// Stops a job on every node. The node that receives this request tells the others.
    StopJob(JobId),
    /// Makes the node give its running work this long to finish, move its replicas to other nodes, and then leave.
    Drain(Duration),
    /// From a scaler, whose look may be out of date: begins a drain with no timeout, unless the node has been given work since.
    DrainIfSpare {
        may_be_busy: bool,
    },
    /// Gives the drain that is under way a deadline.
    LeaveWithin(Duration),
    /// Declares these nodes dead. The node that receives this request tells the others.
    Forget(Vec<NodeId>),
    /// The node answers with `Left` as soon as it has left, or else with its `NodeStatus` after a second. A node that
    /// has received this request does not exit until it has sent `Left` on the same link, so a link that closes without
    /// that reply means a crash.
    AwaitDeparture,
    /// A request about submitted jobs or the job history. The core loop takes no part in answering it.
    Jobs(JobRequest),
    /// From a node that is joining, or from `treadle forget`: asks which node answers at this address. Answered by `Reached`.
    Dial(String),
    /// Waits a few seconds for the node to join its cluster. Answered by `HasJoined`.
    AwaitJoin,
    /// From a node that is about to join. Answered by `Sponsor`.
    TakeIn(Arc<Member>),
    /// Asks how this node lists these. Answered by `Listed`.
    Lists(Vec<NodeId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Membership(Vec<MemberState>),
    NodeStatus(Box<NodeStatus>),
    Log(Result<Tail, String>),
    /// The node has begun to carry out the request.
    Accepted,
    /// The node has left, and the report lists the work and data that ended with it.
    Left(DrainReport),
    Jobs(JobReply),
    Reached(Option<NodeId>),
    HasJoined(bool),
    /// The node through which the newcomer should join, unless that is this one.
    Sponsor(Option<Arc<Member>>),
    Listed(Listed),
}

/// How many of some nodes are listed as alive, and how many as having caught up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Listed {
    pub alive: usize,
    pub caught_up: usize,
}

/// Everything that a node reports about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub report: NodeReport,
    pub job_stats: Vec<JobStats>,
    pub jobs_with_replicas: Vec<JobId>,
    /// The submitted jobs whose commands are running on this node.
    pub commands: Vec<(JobId, JobOrigin)>,
    /// Those of them that are lives of a job with retries, each with that job's id.
    pub lives: Vec<(JobId, JobId)>,
    pub incidents: Vec<RecentIncident>,
    /// The slowest heartbeat round trip of the last few seconds.
    pub slowest_heartbeat: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecentIncident {
    pub incident: Incident,
    pub count: u64,
    /// The time since the incident last happened. Unlike a time of day, an age stays correct when a machine's clock is
    /// wrong.
    pub age: Duration,
}

pub(super) async fn serve(mut link: Link, context: Arc<Context>) -> Option<()> {
    let (mut requests, mut departure) = (Vec::new(), None);
    loop {
        poll_fn(|cx| link.poll_receive(cx, &mut requests)).await.ok()?;
        for request in requests.drain(..) {
            if let Request::Jobs(request) = request {
                send(&mut link, &Reply::Jobs(jobs::answer(&context, request).await)).await?;
                continue;
            }
            if let Request::Dial(address) = request {
                let reached = dial(&context, &address).await.map(|(_, node)| node);
                send(&mut link, &Reply::Reached(reached)).await?;
                continue;
            }
            if let Request::AwaitJoin = request {
                let has_joined = timeout(LONGEST_WAIT_FOR_JOIN, context.await_join()).await.is_ok();
                send(&mut link, &Reply::HasJoined(has_joined)).await?;
                continue;
            }
            if let Request::TakeIn(newcomer) = request {
                // A node that is itself joining could be waiting for the sponsor that it named.
                let assign = || context.sponsors.lock().expect("a panic ends the daemon").assign(now(), newcomer);
                let has_joined = *context.has_joined.borrow();
                send(&mut link, &Reply::Sponsor(has_joined.then(assign).flatten())).await?;
                continue;
            }
            if matches!(request, Request::Drain(_) | Request::AwaitDeparture) {
                departure.get_or_insert_with(|| context.departure.subscribe());
            }
            if let (Request::AwaitDeparture, Some(departure)) = (&request, &mut departure) {
                let _ = timeout(BETWEEN_DRAIN_REPORTS, departure.wait_for(Option::is_some)).await;
            }
            let Some(reply) = context.inbox.ask(request).await else {
                let departure = departure.take()?;
                let report = departure.borrow().clone()?;
                send(&mut link, &Reply::Left(report)).await?;
                // The connection outlasts the daemon, so that the caller can tell when the node's ports and folder are free.
                let connection = link.as_fd().try_clone_to_owned();
                context.drain_callers.lock().expect("a panic ends the daemon").0.extend(connection);
                drop(departure);
                return pending().await;
            };
            send(&mut link, &reply).await?;
        }
    }
}

/// Sends one request to another node and waits for the reply. It dials the node unless `kept_link` holds a link. The
/// link is put back only after a reply, so a late reply is never taken for the reply to the next request.
pub(super) async fn ask_peer(
    context: &Context,
    peer: &Member,
    kept_link: &mut Option<Link>,
    request: Request,
) -> Option<Reply> {
    let mut link = match kept_link.take() {
        Some(link) => link,
        None => dial(context, &peer.address()).await.filter(|&(_, node)| node == peer.id)?.0,
    };
    send(&mut link, &request).await?;
    let mut replies = Vec::new();
    while replies.is_empty() {
        poll_fn(|cx| link.poll_receive(cx, &mut replies)).await.ok()?;
    }
    *kept_link = Some(link);
    replies.pop()
}

async fn dial(context: &Context, address: &str) -> Option<(Link, NodeId)> {
    let dialled = Box::pin(with_handshake_timeout(context.connector.dial(address, &Hello::Admin))).await;
    dialled.ok().map(|(link, welcome)| (link, welcome.member.id))
}

pub(super) async fn send(link: &mut Link, frame: &impl Serialize) -> Option<()> {
    link.queue(frame);
    while !link.is_flushed() {
        poll_fn(|cx| link.poll_send(cx)).await.ok()?;
    }
    Some(())
}
