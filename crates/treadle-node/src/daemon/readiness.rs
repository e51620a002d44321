//! Tells a supervisor that restarts nodes one by one, such as Kubernetes or systemd, when it may go on to the next
//! node.
//!
//! A node is ready once it has joined its cluster and has found that every saved object and job record has its
//! copies. The node runs tasks and accepts replicas before that, so only a rolling restart should wait for readiness.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use sd_notify::NotifyState;
use tokio::time::sleep;

use super::Context;
use super::http::SharedStatus;
use crate::timing::POLL_READINESS_EVERY;

#[derive(Debug, PartialEq, Eq)]
enum Readiness {
    Joining,
    /// This has the reason.
    CatchingUp(String),
    Ready,
    Leaving,
}

async fn readiness(context: &Context, status: &SharedStatus) -> Readiness {
    if !*context.has_joined.borrow() {
        return Readiness::Joining;
    }
    match status.get().await.as_ref().map(|node_status| &node_status.report) {
        Some(report) if report.drain.is_none() => {
            report.why_catching_up_in_public().map_or(Readiness::Ready, Readiness::CatchingUp)
        }
        _ => Readiness::Leaving,
    }
}

/// Serves `/ready`, which needs no key.
pub async fn probe(
    State(context): State<Arc<Context>>,
    Extension(status): Extension<SharedStatus>,
) -> (StatusCode, String) {
    let reason = match readiness(&context, &status).await {
        Readiness::Ready => return (StatusCode::OK, "This node is ready.\n".to_owned()),
        Readiness::Joining => "This node is joining its cluster.\n".to_owned(),
        Readiness::CatchingUp(why) => format!("This node is catching up. {why}\n"),
        Readiness::Leaving => "This node is leaving.\n".to_owned(),
    };
    (StatusCode::SERVICE_UNAVAILABLE, reason)
}

/// Lets `systemctl start` return once the node is ready. It does nothing unless the node runs as a `Type=notify` unit.
pub async fn notify_systemd(context: Arc<Context>) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let status = SharedStatus::start(context.inbox.clone());
    // A node that is drained before it has caught up never becomes ready.
    while readiness(&context, &status).await != Readiness::Ready {
        sleep(POLL_READINESS_EVERY).await;
    }
    if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the node is ready");
    }
}
