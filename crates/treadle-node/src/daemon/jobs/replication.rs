//! Sends this node's job records to the history's replicas, and reads records back from the replicas.
//!
//! There is one rule: a node offers every record that it has to every current replica, and sends the records that the
//! replica lacks. That rule delivers a writer's updates, fills a new replica, repairs a missed update from another
//! replica, and merges the disks of a restarted cluster. The core is told which replicas have taken everything, because
//! drains and restarts wait for that. A node that is not a replica then drops its copies of unfinished jobs' records.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, Query, REPLICAS, Version, choose_replicas};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{Member, MemberState};
use treadle_core::{Map, Set};
use treadle_net::Link;

use super::messages::{Gap, JobReply, JobRequest};
use super::routed;
use crate::daemon::Context;
use crate::daemon::admin::{self, Reply, Request};
use crate::timing::{
    CHECK_MEMBERSHIP_EVERY, CLOSE_IDLE_HISTORY_LINK_AFTER, HISTORY_READ_TIMEOUT, HISTORY_REQUEST_TIMEOUT,
    LONGEST_WAIT_FOR_HISTORY_REPLICAS, PAUSE_AFTER_FAILED_HISTORY_PUSH,
};

const BYTES_IN_A_REQUEST: usize = 1 << 20;

/// Runs one task for each replica, from when this node first has a record. A slow replica therefore delays no other.
pub async fn keep_replicated(context: Arc<Context>) -> Option<()> {
    context.jobs.history.recorder.subscribe().wait_for(|recorder| recorder.table().generation() > 0).await.ok()?;
    let (mut tasks, mut pushers) = (JoinSet::new(), Map::<NodeId, AbortHandle>::default());
    loop {
        let must_confirm = context.jobs.history.must_confirm.swap(false, Ordering::AcqRel);
        let membership = context.inbox.membership().await?;
        let replicas = other_replicas(&context, &membership);
        let is_replica = |node: &NodeId| replicas.iter().any(|replica| replica.id == *node);
        context
            .jobs
            .history
            .copies
            .send_if_modified(|copies| copies.complete_at.extract_if(|node, _| !is_replica(node)).count() > 0);
        context.jobs.history.update(|recorder| {
            let copies = context.jobs.history.copies.borrow();
            // Only other nodes are listed, so a node that is itself a replica never counts this many.
            if copies.complete_at.values().filter(|&&at| Some(at) >= copies.changed_at).count() == REPLICAS {
                recorder.forget_unfinished_copies();
            }
        });
        let replaced = pushers.extract_if(|node, _| must_confirm || !is_replica(node));
        replaced.for_each(|(_, pusher)| pusher.abort());
        while tasks.try_join_next().is_some() {}
        for replica in replicas {
            pushers.entry(replica.id).or_insert_with(|| tasks.spawn(Peer::new(&context, replica).keep_up_to_date()));
        }
        let _ = timeout(CHECK_MEMBERSHIP_EVERY, context.jobs.history.review.notified()).await;
    }
}

/// Returns once each replica has this node's records, or has failed to take them. `only` selects one job's records. The
/// caller must add a timeout.
pub async fn push_now(context: &Arc<Context>, membership: &[MemberState], only: Option<JobId>) {
    let push = |replica| {
        let mut peer = Peer::new(context, replica);
        async move { peer.push(only).await }
    };
    other_replicas(context, membership).into_iter().map(push).collect::<JoinSet<_>>().join_all().await;
}

/// Does what [`push_now`] does for the current membership, and stops waiting for replicas that prove too slow.
pub async fn push_with_timeout(context: &Arc<Context>, only: Option<JobId>) {
    let Some(membership) = context.inbox.membership().await else { return };
    let _ = timeout(LONGEST_WAIT_FOR_HISTORY_REPLICAS, push_now(context, &membership, only)).await;
}

/// Collects the copies that this node and the replicas have. For one job, it also asks the nodes that are still writing
/// the job's records, because the replicas have only the last checkpoint. Nodes that do not answer are left out.
pub async fn read_from_replicas(
    context: &Arc<Context>,
    membership: &[MemberState],
    query: Query,
) -> (Vec<JobRecord>, Option<Gap>) {
    let (mut records, mut gap) = read_from(context, other_replicas(context, membership), query).await;
    gap = gap.max(context.jobs.history.gap());
    records.extend(context.jobs.history.recorder.borrow().query(query));
    if let Query::Job(_) = query {
        let writers: Set<NodeId> = records.iter().filter(|it| !it.state.is_final()).map(|it| it.node).collect();
        let running = membership.iter().filter(|state| state.status.is_running()).map(|state| state.member.clone());
        let others = running.filter(|member| member.id != context.member.id && writers.contains(&member.id));
        records.extend(read_from(context, others.collect(), query).await.0);
    }
    (records, gap)
}

async fn read_from(context: &Arc<Context>, nodes: Vec<Arc<Member>>, query: Query) -> (Vec<JobRecord>, Option<Gap>) {
    let read = |node| {
        let mut peer = Peer::new(context, node);
        async move {
            match timeout(HISTORY_READ_TIMEOUT, peer.ask(JobRequest::Records(query))).await {
                Ok(Some(JobReply::Records(answer))) => (answer.records, answer.gap),
                _ => Default::default(),
            }
        }
    };
    let answers = nodes.into_iter().map(read).collect::<JoinSet<_>>().join_all().await;
    let gap = answers.iter().filter_map(|(_, gap)| *gap).max();
    (answers.into_iter().flat_map(|(records, _)| records).collect(), gap)
}

fn other_replicas(context: &Context, membership: &[MemberState]) -> Vec<Arc<Member>> {
    choose_replicas(membership).into_iter().filter(|replica| replica.id != context.member.id).collect()
}

/// Another node, and an administrative link to it.
struct Peer {
    context: Arc<Context>,
    member: Arc<Member>,
    link: Option<Link>,
    /// Whether requests go through the core's router and not over the link.
    is_routed: bool,
    /// The version of each of this node's records that the peer has been offered, and has taken if it wanted to.
    offered: Map<JobId, Version>,
}

impl Peer {
    fn new(context: &Arc<Context>, member: Arc<Member>) -> Self {
        Self { context: context.clone(), member, link: None, is_routed: false, offered: Map::default() }
    }

    /// After each failure it changes between the link and the router, since a partial partition stops only the link.
    async fn keep_up_to_date(mut self) -> Option<()> {
        let mut recorder = self.context.jobs.history.recorder.subscribe();
        loop {
            let began_at = treadle_net::now();
            if self.push(None).await.is_none() {
                self.is_routed = !self.is_routed;
                sleep(PAUSE_AFTER_FAILED_HISTORY_PUSH).await;
                continue;
            }
            self.context
                .jobs
                .history
                .copies
                .send_modify(|copies| _ = copies.complete_at.insert(self.member.id, began_at));
            if timeout(CLOSE_IDLE_HISTORY_LINK_AFTER, recorder.changed()).await.is_err() {
                (self.link, self.is_routed) = (None, false);
                recorder.changed().await.ok()?;
            }
        }
    }

    /// Returns `None` if the peer did not answer, or is leaving.
    async fn push(&mut self, only: Option<JobId>) -> Option<()> {
        let news: Map<JobId, Arc<JobRecord>> = {
            let recorder = self.context.jobs.history.recorder.borrow();
            self.offered.retain(|&job, _| recorder.table().get(job).is_some());
            let selected = recorder.table().records().filter(|record| only.is_none_or(|job| record.listed_id() == job));
            let is_new = |record: &&Arc<JobRecord>| self.offered.get(&record.id) != Some(&record.version());
            selected.filter(is_new).map(|record| (record.id, record.clone())).collect()
        };
        if news.is_empty() {
            return Some(());
        }
        let versions = || news.values().map(|record| (record.id, record.version()));
        let JobReply::Wanted(wanted) = self.ask(JobRequest::Offer(versions().collect())).await? else { return None };
        let mut wanted: Vec<Arc<JobRecord>> = wanted.iter().filter_map(|job| news.get(job).cloned()).collect();
        while !wanted.is_empty() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BYTES_IN_A_REQUEST
                && let Some(record) = wanted.pop()
            {
                bytes += record.bytes();
                batch.push(record);
            }
            let JobReply::Stored(reading) = self.ask(JobRequest::Store(batch)).await? else { return None };
            self.context.jobs.history.update(|recorder| recorder.observe_clock(reading));
        }
        self.offered.extend(versions());
        Some(())
    }

    async fn ask(&mut self, request: JobRequest) -> Option<JobReply> {
        if self.is_routed {
            return timeout(HISTORY_REQUEST_TIMEOUT, routed::ask(&self.context, self.member.id, request)).await.ok()?;
        }
        let asked = admin::ask_peer(&self.context, &self.member, &mut self.link, Request::Jobs(request));
        if let Reply::Jobs(reply) = timeout(HISTORY_REQUEST_TIMEOUT, asked).await.ok()?? { Some(reply) } else { None }
    }
}
