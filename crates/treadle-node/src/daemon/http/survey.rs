//! Asking every node for its account, for as long as someone is looking. All viewers share one survey, each node is
//! asked by a task of its own so that none holds up another, and the links close soon after the last look.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use treadle_core::Map;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{Member, MemberState};
use treadle_net::Hello;

use super::Context;
use crate::daemon::admin::{self, Account, Reply, Request};
use crate::overview::Overview;

/// How long after the last look the survey ends.
const LINGER: Duration = Duration::from_secs(6);
/// Between questions to one node, and between overviews.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// Between questions to any nodes, so a larger cluster is asked less often, and costs this node no more.
const SPACING: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(2);
const QUEUE: usize = 64;

type Viewer = oneshot::Sender<Bytes>;
/// `None` from a node that did not answer.
type Answer = (NodeId, Option<Account>);

#[derive(Clone, Debug)]
pub struct Surveyor(mpsc::Sender<Viewer>);

impl Surveyor {
    pub fn start(context: Arc<Context>) -> Self {
        let (sender, mut viewers) = mpsc::channel(QUEUE);
        tokio::spawn(async move {
            while let Some(first) = viewers.recv().await {
                Survey::new(context.clone()).run(first, &mut viewers).await;
            }
        });
        Self(sender)
    }

    /// An [`Overview`] as JSON, or `None` if this node is leaving.
    pub async fn overview(&self) -> Option<Bytes> {
        let (viewer, seen) = oneshot::channel();
        self.0.send(viewer).await.ok()?;
        seen.await.ok()
    }
}

struct Survey {
    context: Arc<Context>,
    /// Dropping these ends them, and closes their links.
    tasks: JoinSet<()>,
    askers: Map<NodeId, AbortHandle>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    accounts: Map<NodeId, Account>,
}

impl Survey {
    fn new(context: Arc<Context>) -> Self {
        let (tasks, askers, accounts) = Default::default();
        Self { context, tasks, askers, answers: mpsc::channel(QUEUE), accounts }
    }

    async fn run(mut self, first: Viewer, viewers: &mut mpsc::Receiver<Viewer>) -> Option<()> {
        let mut latest = (self.overview().await?, Instant::now());
        let _ = first.send(latest.0.clone());
        loop {
            tokio::select! {
                Some(answer) = self.answers.1.recv() => self.take(answer),
                viewer = viewers.recv() => {
                    if latest.1.elapsed() >= SHORTEST_PERIOD {
                        latest = (self.overview().await?, Instant::now());
                    }
                    let _ = viewer?.send(latest.0.clone());
                }
                () = sleep_until(latest.1 + LINGER) => return Some(()),
            }
        }
    }

    async fn overview(&mut self) -> Option<Bytes> {
        let membership = self.context.inbox.membership().await?;
        // A node that is new to the survey is waited for, or it would be shown as one that does not answer.
        let mut newcomers = self.follow(&membership);
        while !newcomers.is_empty() {
            let answer = self.answers.1.recv().await?;
            newcomers.retain(|&node| node != answer.0);
            self.take(answer);
        }
        Some(serde_json::to_vec(&Overview::new(membership, &self.accounts)).expect("it is plain data").into())
    }

    /// Asks exactly the nodes that should answer, and returns those that it was not asking before.
    fn follow(&mut self, membership: &[MemberState]) -> Vec<NodeId> {
        let living = membership.iter().filter(|member_state| member_state.status.is_running());
        let living: Map<_, _> = living.map(|member_state| (member_state.member.id, &member_state.member)).collect();
        self.askers.extract_if(|node, _| !living.contains_key(node)).for_each(|(_, asker)| asker.abort());
        self.accounts.retain(|node, _| living.contains_key(node));
        while self.tasks.try_join_next().is_some() {}

        let period = SHORTEST_PERIOD.max(SPACING * living.len() as u32);
        let newcomers: Vec<_> = living.keys().copied().filter(|node| !self.askers.contains_key(node)).collect();
        for (nth, node) in newcomers.iter().enumerate() {
            let (context, member, answers) = (self.context.clone(), living[node].clone(), self.answers.0.clone());
            let asker = Asker { context, member, answers, link: None };
            self.askers.insert(*node, self.tasks.spawn(asker.run(SPACING * nth as u32, period)));
        }
        newcomers
    }

    fn take(&mut self, (node, account): Answer) {
        match account {
            Some(account) => self.accounts.insert(node, account),
            None => self.accounts.remove(&node),
        };
    }
}

struct Asker {
    context: Arc<Context>,
    member: Arc<Member>,
    answers: mpsc::Sender<Answer>,
    link: Option<treadle_net::Link>,
}

impl Asker {
    async fn run(mut self, delay: Duration, period: Duration) {
        sleep(delay).await;
        loop {
            let account = timeout(PATIENCE, self.ask()).await.ok().flatten();
            let _ = self.answers.send((self.member.id, account)).await;
            sleep(period).await;
        }
    }

    /// The link is kept only if this succeeds, so a late answer is never taken for the next.
    async fn ask(&mut self) -> Option<Account> {
        if self.member.id == self.context.member.id {
            return self.context.inbox.account().await;
        }
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let dialled = Box::pin(self.context.connector.dial(&self.member.address(), &Hello::Admin)).await;
                dialled.ok().filter(|(_, welcome)| welcome.member.id == self.member.id)?.0
            }
        };
        let Reply::Account(account) = admin::ask(&mut link, Request::Account).await? else { return None };
        self.link = Some(link);
        Some(*account)
    }
}
