//! Asks the core loop for the node's status on behalf of callers that have no key.
//!
//! Making a status takes the core loop a time that grows with the node's tasks. So the requests that have arrived share one
//! status, and a pause after each leaves the loop most of its time, however many requests there are.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::MOST_CONNECTIONS;
use crate::daemon::admin::NodeStatus;
use crate::daemon::inbox::Inbox;
use crate::timing::LONGEST_STATUS_PAUSE;

/// The pause is this many times as long as the status took, up to the limit.
const PAUSE_FACTOR: u32 = 4;

#[derive(Clone, Debug)]
pub struct SharedStatus(mpsc::Sender<oneshot::Sender<Arc<NodeStatus>>>);

impl SharedStatus {
    pub fn start(inbox: Inbox) -> Self {
        let (sender, mut requests) = mpsc::channel::<oneshot::Sender<_>>(MOST_CONNECTIONS);
        tokio::spawn(async move {
            let mut callers = Vec::new();
            while requests.recv_many(&mut callers, MOST_CONNECTIONS).await > 0 {
                let asked_at = Instant::now();
                let Some(status) = inbox.node_status().await.map(Arc::new) else { return };
                callers.drain(..).for_each(|caller| drop(caller.send(status.clone())));
                sleep((asked_at.elapsed() * PAUSE_FACTOR).min(LONGEST_STATUS_PAUSE)).await;
            }
        });
        Self(sender)
    }

    /// Returns a status that was made after this call began, or `None` if the node has left.
    pub async fn get(&self) -> Option<Arc<NodeStatus>> {
        let (caller, answer) = oneshot::channel();
        self.0.send(caller).await.ok()?;
        answer.await.ok()
    }
}
