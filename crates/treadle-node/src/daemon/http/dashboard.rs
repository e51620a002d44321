//! Serves the dashboard: two pages that are built into the program, and the data that those pages request about once a
//! second.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

use super::job_pages::JobPages;
use super::overview_poller::OverviewPoller;
use super::{Context, Denial, admit_viewer};

/// This policy makes the browser load nothing from other hosts, and lets no script turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const JSON: &str = "application/json";
const PAGES: [(&str, &str); 2] =
    [("/", include_str!("../../../web/index.html")), ("/job", include_str!("../../../web/job.html"))];
/// These files are the same for every cluster, so they need no token.
const FILES: [(&str, &str, &str); 10] = [
    ("/style.css", "text/css; charset=utf-8", include_str!("../../../web/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../../../web/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../../../web/main.js")),
    ("/draw.js", SCRIPT, include_str!("../../../web/draw.js")),
    ("/nodes.js", SCRIPT, include_str!("../../../web/nodes.js")),
    ("/jobs.js", SCRIPT, include_str!("../../../web/jobs.js")),
    ("/job.js", SCRIPT, include_str!("../../../web/job.js")),
    ("/profile.js", SCRIPT, include_str!("../../../web/profile.js")),
    ("/poll.js", SCRIPT, include_str!("../../../web/poll.js")),
    ("/heartbeats.js", SCRIPT, include_str!("../../../web/heartbeats.js")),
];

#[derive(Debug)]
struct Dashboard {
    context: Arc<Context>,
    poller: OverviewPoller,
    job_pages: JobPages,
}

type Shared = State<Arc<Dashboard>>;

pub fn routes(context: Arc<Context>) -> Router {
    let mut routes =
        Router::new().route("/overview", get(overview)).route("/jobs", get(jobs)).route("/jobs/{id}", get(job));
    for (path, html) in PAGES {
        let page = async move |State(dashboard): Shared, uri: Uri, headers: HeaderMap| {
            admit_viewer(&dashboard.context, &uri, &headers).map(|_| respond("text/html; charset=utf-8", html))
        };
        routes = routes.route(path, get(page));
    }
    for (path, kind, text) in FILES {
        routes = routes.route(path, get(async move || respond(kind, text)));
    }
    let poller = OverviewPoller::start(context.clone());
    let job_pages = JobPages::new(context.clone(), poller.clone());
    routes.with_state(Arc::new(Dashboard { context, poller, job_pages }))
}

async fn overview(State(dashboard): Shared, uri: Uri, headers: HeaderMap) -> Result<Response, Denial> {
    admit_viewer(&dashboard.context, &uri, &headers)?;
    Ok(respond(JSON, dashboard.poller.overview().await.ok_or(Denial::Leaving)?.json.clone()))
}

async fn jobs(State(dashboard): Shared, uri: Uri, headers: HeaderMap) -> Result<Response, Denial> {
    let scope = admit_viewer(&dashboard.context, &uri, &headers)?;
    let (jobs, has_unread_disk) = dashboard.job_pages.past_jobs(scope).await?;
    Ok(respond(JSON, serde_json::json!({ "jobs": jobs, "has_unread_disk": has_unread_disk }).to_string()))
}

async fn job(
    State(dashboard): Shared,
    Path(id): Path<String>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Denial> {
    let scope = admit_viewer(&dashboard.context, &uri, &headers)?;
    Ok(match dashboard.job_pages.job(scope, &id).await? {
        Some(job) => respond(JSON, serde_json::json!(job).to_string()),
        None => (StatusCode::NOT_FOUND, "The cluster has no such job, or no longer remembers it.\n").into_response(),
    })
}

fn respond(kind: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, POLICY),
        (CACHE_CONTROL, "no-store"),
        (REFERRER_POLICY, "no-referrer"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, body).into_response()
}
