//! Serves the dashboard: a page that is built into the program, and the overview that the page requests about once a
//! second.

use std::sync::Arc;

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use axum::routing::get;
use treadle_net::token::Scope;

use super::overview_poller::OverviewPoller;
use super::{Context, Denial, admit};

/// This policy makes the browser load nothing from other hosts, and lets no script turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const PAGE: &str = include_str!("../../../web/index.html");
/// These files are the same for every cluster, so they need no token.
const FILES: [(&str, &str, &str); 7] = [
    ("/style.css", "text/css; charset=utf-8", include_str!("../../../web/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../../../web/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../../../web/main.js")),
    ("/draw.js", SCRIPT, include_str!("../../../web/draw.js")),
    ("/nodes.js", SCRIPT, include_str!("../../../web/nodes.js")),
    ("/jobs.js", SCRIPT, include_str!("../../../web/jobs.js")),
    ("/heartbeats.js", SCRIPT, include_str!("../../../web/heartbeats.js")),
];

pub fn routes(context: Arc<Context>) -> Router {
    let poller = OverviewPoller::start(context.clone());
    let admit = move |uri: Uri, headers: HeaderMap| admit(&context, Scope::Dashboard, &uri, &headers);
    let page = {
        let admit = admit.clone();
        async move |uri, headers| admit(uri, headers).map(|()| respond("text/html; charset=utf-8", PAGE))
    };
    let overview = async move |uri, headers| {
        admit(uri, headers)?;
        poller.overview().await.map(|json| respond("application/json", json)).ok_or(Denial::Leaving)
    };
    let routes = Router::new().route("/", get(page)).route("/overview", get(overview));
    FILES
        .into_iter()
        .fold(routes, |routes, (path, kind, text)| routes.route(path, get(async move || respond(kind, text))))
}

fn respond(kind: &'static str, body: impl IntoResponse) -> impl IntoResponse {
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, POLICY),
        (CACHE_CONTROL, "no-store"),
        (REFERRER_POLICY, "no-referrer"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, body)
}
