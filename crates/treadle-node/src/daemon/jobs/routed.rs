//! Carries requests about jobs over the core's channels, which get round a partial partition as no dial can.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;
use treadle_core::node::Event;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::MemberState;
use treadle_core::protocol::wire;
use treadle_core::{Map, job_starts};
use treadle_net::random;

use super::messages::{JobReply, JobRequest};
use crate::daemon::Context;
use crate::timing::JOB_REQUEST_ANSWERED_WITHIN;

#[derive(Debug, Serialize, Deserialize)]
pub enum Routed {
    Request(u64, JobRequest),
    Reply(u64, JobReply),
    Starts(job_starts::Message),
}

/// The requests that await their replies. Each has its own id, so a late reply is never taken for that of another.
#[derive(Debug, Default)]
pub struct RoutedRequests(Mutex<Map<u64, oneshot::Sender<JobReply>>>);

impl RoutedRequests {
    pub fn on_reply(&self, id: u64, reply: JobReply) {
        self.awaited().remove(&id).map(|to| to.send(reply).ok());
    }

    fn awaited(&self) -> MutexGuard<'_, Map<u64, oneshot::Sender<JobReply>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends a request to another node and waits for the reply. The caller must add a timeout.
pub async fn ask(context: &Context, node: NodeId, request: JobRequest) -> Option<JobReply> {
    let (id, (reply, replied)) = (u64::from_le_bytes(random()), oneshot::channel());
    context.jobs.routed.awaited().retain(|_, reply| !reply.is_closed());
    context.jobs.routed.awaited().insert(id, reply);
    send(context, node, Routed::Request(id, request)).await;
    replied.await.ok()
}

/// Asks every other member, and asks again for as long as it answers that it has not finished. Returns within `patience`,
/// with each one's last reply, or `None` if it does not answer.
pub async fn ask_all_others(
    context: &Arc<Context>,
    request: JobRequest,
    patience: Duration,
) -> Vec<(MemberState, Option<JobReply>)> {
    let ask_one = |state: MemberState| {
        let (context, request) = (context.clone(), request.clone());
        async move {
            let mut last = None;
            let ask_until_finished = async {
                while state.status.is_running() {
                    let asked = ask(&context, state.member.id, request.clone());
                    last = timeout(JOB_REQUEST_ANSWERED_WITHIN, asked).await.ok().flatten();
                    if last.as_ref().is_none_or(JobReply::is_finished) {
                        break;
                    }
                }
            };
            let _ = timeout(patience, ask_until_finished).await;
            (state, last)
        }
    };
    let members = context.inbox.membership().await.unwrap_or_default().into_iter();
    members.filter(|it| it.member.id != context.member.id).map(ask_one).collect::<JoinSet<_>>().join_all().await
}

pub async fn send(context: &Context, to: NodeId, message: Routed) {
    context.inbox.send(Event::SendJobHistory { to, message: wire::to_bytes(&message).into() }).await;
}
