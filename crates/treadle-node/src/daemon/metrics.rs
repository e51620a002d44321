//! `/metrics`, in Prometheus's text format. It needs no key, so it tells only amounts.

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use treadle_core::node::{Counters, Report};
use treadle_net::heartbeat;

use super::admin::{Reply, Request};
use super::inbox::Inbox;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn serve(listener: TcpListener, heartbeats: heartbeat::Metrics, inbox: Inbox) {
    let scrape = async move || match inbox.ask(Request::Report).await {
        Some(Reply::Report(report)) => Ok(([(CONTENT_TYPE, OPEN_METRICS)], render(heartbeats, &report))),
        _ => Err(StatusCode::SERVICE_UNAVAILABLE),
    };
    if let Err(error) = axum::serve(listener, Router::new().route("/metrics", get(scrape))).await {
        tracing::error!(%error, "stopped serving metrics");
    }
}

fn render(heartbeats: heartbeat::Metrics, report: &Report) -> String {
    let mut registry = Registry::with_prefix("treadle");
    registry.register(
        "heartbeat_rtt_seconds",
        "From a heartbeat's scheduled send to its answer",
        heartbeats.round_trips,
    );
    registry.register("heartbeats_missed", "Heartbeats unanswered when the next was due", heartbeats.missed);
    for (name, help, value) in gauges(report) {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, value) in counters(&report.counters) {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

type Sample = (&'static str, &'static str, u64);

fn gauges(report: &Report) -> Vec<Sample> {
    vec![
        ("workers", "Worker processes", report.workers as u64),
        ("jobs", "Jobs that have something here", report.jobs.len() as u64),
        ("tasks_queued", "Tasks waiting for inputs or a slot", report.tasks_queued as u64),
        ("tasks_running", "Tasks that workers have", report.tasks_running as u64),
        ("stored_parts", "Segments and stripes in the store", report.stored_parts as u64),
        ("store_capacity_bytes", "Memory that the store may use", report.listing.member.store_bytes),
        ("store_memory_bytes", "Copies and cached pieces in memory", report.memory_bytes),
        ("store_spilled_bytes", "Copies on disk", report.spilled_bytes),
        ("subscriptions", "Records that local processes are waiting for", report.subscriptions as u64),
    ]
}

fn counters(counters: &Counters) -> Vec<Sample> {
    vec![
        ("tasks_finished", "Tasks that ran here to their end", counters.tasks_finished),
        ("workers_started", "Workers forked", counters.workers_started),
        ("peers_suspected", "Times that a peer fell silent", counters.peers_suspected),
        ("peers_given_up", "Times that a peer was given up on", counters.peers_given_up),
        ("corrupt_copies", "Copies that failed their checksum", counters.corrupt_copies),
        ("pushed_bytes", "Bytes sent as second copies", counters.bytes_pushed),
        ("fetched_bytes", "Bytes fetched from other nodes", counters.bytes_fetched),
    ]
}
