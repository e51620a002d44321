//! A node's HTTP server, which serves its metrics, its readiness, the list of nodes for Prometheus, and the dashboard.
//! No request changes anything.
//!
//! Anyone may connect, so each connection has a timeout and a bounded buffer, and counts against a
//! [`ConnectionLimiter`].

mod dashboard;
mod job_pages;
mod metrics;
mod overview_poller;
mod shared_status;
mod targets;

use std::sync::Arc;

use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::time::sleep;
use treadle_net::token::{Refusal, Scope};

pub use self::shared_status::SharedStatus;
use super::Context;
use super::connection_limiter::ConnectionLimiter;
use crate::timing::{PAUSE_AFTER_FAILED_ACCEPT, TIME_FOR_AN_HTTP_REQUEST};

const MOST_CONNECTIONS: usize = 128;
const LONGEST_REQUEST: usize = 16 << 10;
/// The kernel would otherwise keep megabytes of each unread response, which count against the node's memory.
const SEND_BUFFER_BYTES: usize = 64 << 10;

pub async fn serve(listener: TcpListener, context: Arc<Context>) {
    let routes = Router::new()
        .route("/metrics", get(metrics::scrape))
        .route("/ready", get(super::readiness::probe))
        .layer(Extension(SharedStatus::start(context.inbox.clone())))
        .route("/targets", get(targets::list))
        .with_state(context.clone())
        .merge(dashboard::routes(context))
        .fallback((StatusCode::NOT_FOUND, "Nothing is here. `treadle dashboard` prints a link to the dashboard.\n"));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(TIME_FOR_AN_HTTP_REQUEST).max_buf_size(LONGEST_REQUEST);
    let mut connections = ConnectionLimiter::new(MOST_CONNECTIONS);
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            continue;
        };
        let _ = rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES);
        let connection = http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes.clone()));
        connections.add(from.ip(), tokio::spawn(connection).abort_handle());
    }
}

#[derive(Debug)]
enum Denial {
    Token(Scope, Refusal),
    Leaving,
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        let Self::Token(scope, refusal) = self else {
            return (StatusCode::SERVICE_UNAVAILABLE, "This node is leaving. Try another.\n").into_response();
        };
        let advice = match scope {
            Scope::Dashboard | Scope::DashboardWithDetails => "`treadle dashboard` prints a link with a new one",
            Scope::Targets => "`treadle prometheus` prints a configuration with a new one",
        };
        (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], format!("{refusal}. {advice}.\n")).into_response()
    }
}

/// Checks the request's token, which is taken from a bearer header if there is one, and otherwise from the query.
fn admit(context: &Context, scope: Scope, uri: &Uri, headers: &HeaderMap) -> Result<(), Denial> {
    let borne = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    let token = borne.or_else(|| uri.query()?.split('&').find_map(|pair| pair.strip_prefix("token=")));
    let now = treadle_net::unix_seconds();
    scope.check(&context.key, token.unwrap_or_default(), now).map_err(|refusal| Denial::Token(scope, refusal))
}

/// Checks that the request has either kind of token for the dashboard, and returns that token's scope.
fn admit_viewer(context: &Context, uri: &Uri, headers: &HeaderMap) -> Result<Scope, Denial> {
    match admit(context, Scope::DashboardWithDetails, uri, headers) {
        Err(Denial::Token(_, Refusal::Wrong)) => {
            admit(context, Scope::Dashboard, uri, headers).map(|()| Scope::Dashboard)
        }
        checked => checked.map(|()| Scope::DashboardWithDetails),
    }
}
