//! Serves `/metrics` in Prometheus's text format. The endpoint needs no key, so it reveals only amounts and ids, and no
//! names but those that a program gives to its own metrics and their tags.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use treadle_core::protocol::job::JobStats;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::report::{Counters, NodeReport};
use treadle_core::protocol::resources::{MEMORY, UNIT};
use treadle_net::heartbeat;

use super::{Context, Denial, SharedStatus};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn scrape(
    State(context): State<Arc<Context>>,
    Extension(status): Extension<SharedStatus>,
) -> Result<impl IntoResponse, Denial> {
    let node_status = status.get().await.ok_or(Denial::Leaving)?;
    let own = render(context.heartbeats.clone(), &node_status.report, &node_status.job_stats);
    let page = context.program_metrics.render().chain(stream::iter([own]));
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], Body::from_stream(page.map(Ok::<_, Infallible>))))
}

fn render(heartbeats: heartbeat::Metrics, report: &NodeReport, job_stats: &[JobStats]) -> String {
    let mut registry = Registry::with_prefix("treadle");
    registry.register(
        "heartbeat_rtt_seconds",
        "From a heartbeat's scheduled send to its answer",
        heartbeats.round_trips,
    );
    registry.register("heartbeats_missed", "Heartbeats unanswered when the next was due", heartbeats.missed);
    registry.register(
        "heartbeat_handling_seconds",
        "From the kernel's receipt of another node's heartbeat to the sending of its answer",
        heartbeats.handling,
    );
    registry.register(
        "heartbeats_dropped",
        "Datagrams that a full heartbeat socket dropped, and heartbeats that a stuck node did not answer",
        heartbeats.dropped,
    );
    let cpus = report.member_state.member.resources.cpu;
    for (name, help, cpu) in
        [("cpus", "CPUs on offer", cpus), ("cpus_busy", "CPUs in use", cpus - report.available.cpu)]
    {
        registry.register(name, help, ConstGauge::new(cpu as f64 / UNIT as f64));
    }
    let memory_by_job = Family::<[(&str, String); 1], Gauge>::default();
    for stats in job_stats {
        memory_by_job.get_or_create(&[("job_id", stats.job.to_string())]).set(stats.memory_bytes as i64);
    }
    registry.register("job_memory_bytes", "Memory that each job's workers use", memory_by_job);
    for (name, help, value) in gauges(report, job_stats) {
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

fn gauges(report: &NodeReport, job_stats: &[JobStats]) -> Vec<Sample> {
    vec![
        ("draining", "1 while the node drains", u64::from(report.member_state.status == MemberStatus::Draining)),
        (
            "degraded",
            "1 while its transfers with most other nodes fail, or its machine is far slower than theirs",
            u64::from(report.member_state.status == MemberStatus::Degraded),
        ),
        ("catching_up", "1 until this node has found that everything has its copies", report.is_catching_up.into()),
        ("workers", "Worker processes", report.workers as u64),
        ("worker_memory_bytes", "Memory that workers use", job_stats.iter().map(|stats| stats.memory_bytes).sum()),
        ("worker_memory_capacity_bytes", "Memory on offer", report.member_state.member.resources.get(MEMORY) / UNIT),
        ("jobs", "Jobs that have something here", report.jobs.len() as u64),
        ("tasks_queued", "Tasks waiting for inputs or a slot", report.tasks_queued as u64),
        ("tasks_running", "Tasks that workers have", report.tasks_running as u64),
        ("stored_parts", "Segments and stripes in the store", report.stored_parts as u64),
        ("store_capacity_bytes", "Memory that the store may use", report.member_state.member.store_bytes),
        ("store_memory_bytes", "Copies and cached pieces in memory", report.memory_bytes),
        ("store_spilled_bytes", "Copies on disk", report.spilled_bytes),
        ("under_replicated_bytes", "Bytes held here that are short of a second copy", report.under_replicated_bytes),
        ("subscriptions", "Records that local processes are waiting for", report.subscriptions as u64),
    ]
}

fn counters(counters: &Counters) -> Vec<Sample> {
    vec![
        ("tasks_finished", "Tasks that ran here to their end", counters.tasks_finished),
        ("tasks_failed", "Attempts that raised, crashed or timed out here", counters.tasks_failed),
        ("workers_started", "Workers forked", counters.workers_started),
        ("workers_killed_for_memory", "Workers killed because memory ran out", counters.workers_killed_for_memory),
        ("peers_suspected", "Times that a peer fell silent", counters.peers_suspected),
        ("peers_given_up", "Times that a peer was given up on", counters.peers_given_up),
        ("peers_lost", "Nodes that this one found dead, or was the first to call silent", counters.peers_lost),
        (
            "links_stalled",
            "Times that transfers with a peer failed while it answered heartbeats",
            counters.links_stalled,
        ),
        ("found_slow", "Times that this machine was found far slower than others", counters.times_found_slow),
        ("transfers_hedged", "Copies and reads that turned from a slow peer to another", counters.transfers_hedged),
        ("partitions_bypassed", "Times that a peer had to be reached through relays", counters.partitions_bypassed),
        ("relayed_bytes", "Bytes passed on between peers that cannot reach each other", counters.bytes_relayed),
        ("spills_failed", "Writes that the disk refused", counters.spills_failed),
        ("corrupt_copies", "Copies that failed their checksum", counters.corrupt_copies),
        ("pushed_bytes", "Bytes sent as second copies", counters.bytes_pushed),
        ("fetched_bytes", "Bytes fetched from other nodes", counters.bytes_fetched),
    ]
}
