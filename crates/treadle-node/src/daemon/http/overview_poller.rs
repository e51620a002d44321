//! Polls every node for its status while someone has the dashboard open, and builds the overview from the answers.
//!
//! All viewers share one polling session. Each node is polled by its own task, so a slow node delays no other. The
//! links close soon after the last viewer's request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use treadle_core::Map;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{Member, MemberState};

use super::Context;
use crate::daemon::admin::{self, NodeStatus, Reply, Request};
use crate::overview::Overview;
use crate::timing::{
    OVERVIEW_REQUEST_SPACING, OVERVIEW_REQUEST_TIMEOUT, OVERVIEW_SESSION_LINGERS_FOR, SHORTEST_OVERVIEW_PERIOD,
};

const QUEUE: usize = 64;

type Viewer = oneshot::Sender<Arc<Snapshot>>;
/// A node's id and its status, which is `None` if the node did not answer.
type Answer = (NodeId, Option<NodeStatus>);

/// An overview, with the JSON that all of its viewers are sent.
#[derive(Debug)]
pub struct Snapshot {
    pub overview: Overview,
    pub json: Bytes,
}

#[derive(Clone, Debug)]
pub struct OverviewPoller(mpsc::Sender<Viewer>);

impl OverviewPoller {
    pub fn start(context: Arc<Context>) -> Self {
        let (sender, mut viewers) = mpsc::channel(QUEUE);
        tokio::spawn(async move {
            while let Some(first) = viewers.recv().await {
                PollingSession::new(context.clone()).run(first, &mut viewers).await;
            }
        });
        Self(sender)
    }

    /// Returns a recent overview, or `None` if this node is leaving.
    pub async fn overview(&self) -> Option<Arc<Snapshot>> {
        let (viewer, seen) = oneshot::channel();
        self.0.send(viewer).await.ok()?;
        seen.await.ok()
    }
}

struct PollingSession {
    context: Arc<Context>,
    /// Dropping the set aborts the polling tasks, which closes their links.
    tasks: JoinSet<()>,
    pollers: Map<NodeId, AbortHandle>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    node_statuses: Map<NodeId, NodeStatus>,
}

impl PollingSession {
    fn new(context: Arc<Context>) -> Self {
        let (tasks, pollers, node_statuses) = Default::default();
        Self { context, tasks, pollers, answers: mpsc::channel(QUEUE), node_statuses }
    }

    async fn run(mut self, first: Viewer, viewers: &mut mpsc::Receiver<Viewer>) -> Option<()> {
        let mut latest = (self.overview().await?, Instant::now());
        let _ = first.send(latest.0.clone());
        loop {
            tokio::select! {
                Some(answer) = self.answers.1.recv() => self.take(answer),
                viewer = viewers.recv() => {
                    if latest.1.elapsed() >= SHORTEST_OVERVIEW_PERIOD {
                        latest = (self.overview().await?, Instant::now());
                    }
                    let _ = viewer?.send(latest.0.clone());
                }
                () = sleep_until(latest.1 + OVERVIEW_SESSION_LINGERS_FOR) => return Some(()),
            }
        }
    }

    async fn overview(&mut self) -> Option<Arc<Snapshot>> {
        let membership = self.context.inbox.membership().await?;
        // The first answer of a newly polled node is awaited. Otherwise the node would be shown as not answering.
        let mut newcomers = self.follow(&membership);
        while !newcomers.is_empty() {
            let answer = self.answers.1.recv().await?;
            newcomers.retain(|&node| node != answer.0);
            self.take(answer);
        }
        let overview = Overview::new(membership, &self.node_statuses);
        Some(Arc::new(Snapshot { json: serde_json::to_vec(&overview).expect("it is plain data").into(), overview }))
    }

    /// Starts and stops tasks so that exactly the running nodes are polled, and returns the nodes that were not polled
    /// before.
    fn follow(&mut self, membership: &[MemberState]) -> Vec<NodeId> {
        let living = membership.iter().filter(|member_state| member_state.status.is_running());
        let living: Map<_, _> = living.map(|member_state| (member_state.member.id, &member_state.member)).collect();
        self.pollers.extract_if(|node, _| !living.contains_key(node)).for_each(|(_, poller)| poller.abort());
        self.node_statuses.retain(|node, _| living.contains_key(node));
        while self.tasks.try_join_next().is_some() {}

        let period = SHORTEST_OVERVIEW_PERIOD.max(OVERVIEW_REQUEST_SPACING * living.len() as u32);
        let newcomers: Vec<_> = living.keys().copied().filter(|node| !self.pollers.contains_key(node)).collect();
        for (nth, node) in newcomers.iter().enumerate() {
            let (context, member, answers) = (self.context.clone(), living[node].clone(), self.answers.0.clone());
            let poller = NodePoller { context, member, answers, link: None };
            self.pollers.insert(*node, self.tasks.spawn(poller.run(OVERVIEW_REQUEST_SPACING * nth as u32, period)));
        }
        newcomers
    }

    fn take(&mut self, (node, node_status): Answer) {
        match node_status {
            Some(node_status) => self.node_statuses.insert(node, node_status),
            None => self.node_statuses.remove(&node),
        };
    }
}

struct NodePoller {
    context: Arc<Context>,
    member: Arc<Member>,
    answers: mpsc::Sender<Answer>,
    link: Option<treadle_net::Link>,
}

impl NodePoller {
    async fn run(mut self, delay: Duration, period: Duration) {
        sleep(delay).await;
        loop {
            let node_status = timeout(OVERVIEW_REQUEST_TIMEOUT, self.ask()).await.ok().flatten();
            let _ = self.answers.send((self.member.id, node_status)).await;
            sleep(period).await;
        }
    }

    async fn ask(&mut self) -> Option<NodeStatus> {
        if self.member.id == self.context.member.id {
            return self.context.inbox.node_status().await;
        }
        let reply = admin::ask_peer(&self.context, &self.member, &mut self.link, Request::NodeStatus).await?;
        if let Reply::NodeStatus(node_status) = reply { Some(*node_status) } else { None }
    }
}
