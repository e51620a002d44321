//! Serves `/targets`, which lists every node's metrics address in the format of Prometheus's HTTP service discovery.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use serde_json::{Value, json};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_net::token::Scope;

use super::{Context, Denial, admit};

pub async fn list(
    State(context): State<Arc<Context>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Denial> {
    admit(&context, Scope::Targets, &uri, &headers)?;
    context.await_join().await;
    let membership = context.inbox.membership().await.ok_or(Denial::Leaving)?;
    // A silent node stays in the list, so that Prometheus finds it down and raises an alert.
    let staying = membership.iter().filter(|member_state| member_state.status != MemberStatus::Dead);
    Ok(([(CONTENT_TYPE, "application/json")], staying.map(group).collect::<Value>().to_string()))
}

fn group(MemberState { member, .. }: &MemberState) -> Value {
    json!({ "targets": [member.http_address()], "labels": { "instance": member.address() } })
}
