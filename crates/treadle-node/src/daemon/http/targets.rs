//! `/targets`: every node's metrics address, as Prometheus's HTTP service discovery wants it.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use serde_json::{Value, json};
use treadle_core::member::{Listing, Standing};
use treadle_net::token::Scope;

use super::{Context, Denial, admit};

pub async fn list(
    State(context): State<Arc<Context>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Denial> {
    admit(&context, Scope::Targets, &uri, &headers)?;
    let roster = context.inbox.roster().await.ok_or(Denial::Leaving)?;
    // A silent node stays, so that Prometheus finds it down and raises the alarm.
    let staying = roster.iter().filter(|listing| listing.standing != Standing::Dead);
    Ok(([(CONTENT_TYPE, "application/json")], staying.map(group).collect::<Value>().to_string()))
}

fn group(Listing { member, .. }: &Listing) -> Value {
    json!({ "targets": [member.http_address()], "labels": { "instance": member.address() } })
}
