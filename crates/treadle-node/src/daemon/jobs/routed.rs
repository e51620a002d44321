//! Carries requests about job records over the core's channels, which get round a partial partition as no dial can.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::wire::{self, Blob};
use treadle_net::random;

use super::{Context, JobReply, JobRequest, answer};

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    Request(u64, JobRequest),
    Reply(u64, JobReply),
}

/// The requests that await their replies. Each has its own id, so a late reply is never taken for that of another.
#[derive(Debug, Default)]
pub struct RoutedRequests(Mutex<Map<u64, oneshot::Sender<JobReply>>>);

impl RoutedRequests {
    fn awaited(&self) -> MutexGuard<'_, Map<u64, oneshot::Sender<JobReply>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends a request to another node and waits for the reply. The caller must add a timeout.
pub async fn ask(context: &Context, node: NodeId, request: JobRequest) -> Option<JobReply> {
    let (id, (reply, replied)) = (u64::from_le_bytes(random()), oneshot::channel());
    context.jobs.routed.awaited().retain(|_, reply| !reply.is_closed());
    context.jobs.routed.awaited().insert(id, reply);
    send(context, node, Message::Request(id, request)).await;
    replied.await.ok()
}

pub async fn receive(context: Arc<Context>, from: NodeId, message: Blob) {
    match wire::from_bytes(&message) {
        Ok(Message::Request(id, request)) => {
            let reply = answer(&context, request).await;
            send(&context, from, Message::Reply(id, reply)).await;
        }
        Ok(Message::Reply(id, reply)) => drop(context.jobs.routed.awaited().remove(&id).map(|to| to.send(reply))),
        Err(error) => tracing::warn!(node = %from, %error, "cannot read a message about job records"),
    }
}

async fn send(context: &Context, to: NodeId, message: Message) {
    context.inbox.send(Event::SendJobHistory { to, message: wire::to_bytes(&message).into() }).await;
}
