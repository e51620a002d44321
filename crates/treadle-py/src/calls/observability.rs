//! Asks the cluster why an object is pending, and what has run or is running. Also records the program's metrics.

use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::Map;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId};
use treadle_core::protocol::message::{ExplainTarget, Explanation, Listed, ListingOf, PastRun, PendingReason};
use treadle_core::protocol::metrics::{Measurement, MetricKind, MetricValue, Series};
use treadle_core::protocol::task::Kind;

use crate::clock;
use crate::convert::{amounts, parse_node_id};
use crate::refs::ObjectRef;
use crate::session::waiting::SlotPolicy;
use crate::session::{self, Session};

/// A node or a process that takes longer than this to answer is reported as silent.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_CHAIN: usize = 100_000;

pub fn ask_with_timeout(
    py: Python<'_>,
    session: &Session,
    ask: impl FnOnce(&mut Owner) -> Step,
) -> PyResult<Option<Answer>> {
    session.ask_until(py, clock::now() + ANSWER_TIMEOUT, ask, |_| SlotPolicy::Keep)
}

/// Follows the chain of reasons that keep a ref pending. Each owner, node or worker that is asked names the next to
/// ask.
#[pyfunction]
pub fn explain<'py>(py: Python<'py>, r#ref: &ObjectRef) -> PyResult<Vec<Bound<'py, PyDict>>> {
    let (object, session) = r#ref.locate()?;
    session.flush();
    let (mut chain, mut seen, mut next) = (Vec::new(), Map::default(), Some(ExplainTarget::Owner(object.record)));
    let mut last_way_out = None;
    while let Some(target) = next.take().filter(|_| chain.len() < LONGEST_CHAIN) {
        if let Some(first_step) = seen.insert(target, chain.len()) {
            chain.push(describe_step(py, target, if last_way_out >= Some(first_step) { "loop" } else { "cycle" })?);
            break;
        }
        chain.push(match ask_with_timeout(py, &session, |owner| owner.explain(target))? {
            None => describe_step(py, target, "silent")?,
            Some(Answer::Explanation(explanation)) => {
                next = explanation.next;
                if explanation.cause == PendingReason::BlockedWithWayOut {
                    last_way_out = Some(chain.len());
                }
                describe_explanation(py, target, &explanation)?
            }
            Some(answer) => unreachable!("a finding came as {answer:?}"),
        });
    }
    Ok(chain)
}

fn describe_step<'py>(py: Python<'py>, target: ExplainTarget, cause: &str) -> PyResult<Bound<'py, PyDict>> {
    let node: NodeId = match target.endpoint() {
        Endpoint::Node(node) => node,
        Endpoint::Owner(owner) => owner.home,
    };
    let asked = match target {
        ExplainTarget::Owner(_) => "owner",
        ExplainTarget::Node(..) => "node",
        ExplainTarget::Worker(..) => "worker",
    };
    let step = PyDict::new(py);
    step.set_item("asked", asked)?;
    step.set_item("node_id", node.to_string())?;
    step.set_item("cause", cause)?;
    Ok(step)
}

fn describe_explanation<'py>(
    py: Python<'py>,
    target: ExplainTarget,
    explanation: &Explanation,
) -> PyResult<Bound<'py, PyDict>> {
    let (cause, resources) = match &explanation.cause {
        PendingReason::Ready => ("ready", None),
        PendingReason::WaitingForInput => ("input", None),
        PendingReason::WaitingForActor => ("actor", None),
        PendingReason::WaitingForEarlierCall => ("earlier_call", None),
        PendingReason::Infeasible(resources, _) => ("infeasible", Some(resources)),
        PendingReason::WaitingForResources(resources) => ("busy", Some(resources)),
        PendingReason::KeptDuringSilence(resources, _) => ("kept", Some(resources)),
        PendingReason::WaitingForGroup => ("group", None),
        PendingReason::GroupPending { missing, is_feasible: true } => ("group_busy", Some(missing)),
        PendingReason::GroupPending { missing, is_feasible: false } => ("group_infeasible", Some(missing)),
        PendingReason::SentOnward => ("handed_on", None),
        PendingReason::Fetching => ("fetching", None),
        PendingReason::WorkerStarting => ("worker_starting", None),
        PendingReason::InstallingPackages => ("installing", None),
        PendingReason::Running => (if explanation.next.is_some() { "blocked" } else { "running" }, None),
        PendingReason::BlockedWithWayOut => ("blocked", None),
        PendingReason::InTransit => ("in_transit", None),
    };
    let step = describe_step(py, target, cause)?;
    step.set_item("name", &explanation.name)?;
    step.set_item("seconds", explanation.lasted.map(|lasted| lasted.as_secs_f64()))?;
    if let PendingReason::Infeasible(_, selector) = &explanation.cause {
        step.set_item("label_selector", selector.to_string())?;
    }
    if let PendingReason::KeptDuringSilence(_, job) = &explanation.cause {
        step.set_item("job_id", job.to_string())?;
    }
    step.set_item("resources", resources.map(amounts))?;
    Ok(step)
}

/// A finished attempt: its name, its worker's number, the microseconds since it ended, the microseconds that it took,
/// and whether it failed.
type Run = (String, u32, u128, u128, bool);

#[pyfunction]
pub fn history(py: Python<'_>, node_id: &str, before: u64) -> PyResult<Option<(Vec<Run>, u64)>> {
    let (node, session) = (parse_node_id(node_id)?, session::connect::current(py)?);
    let describe = |run: &PastRun| {
        let worker = OwnerId { home: node, number: run.worker }.nth();
        (run.name.to_string(), worker, run.ended_ago.as_micros(), run.took.as_micros(), run.failed)
    };
    Ok(ask_with_timeout(py, &session, |owner| owner.history(node, before))?.map(|answer| match answer {
        Answer::History(page) => (page.runs.iter().map(describe).collect(), page.earlier),
        answer => unreachable!("history came as {answer:?}"),
    }))
}

#[pyfunction]
pub fn listing<'py>(
    py: Python<'py>,
    node_id: &str,
    of_actors: bool,
) -> PyResult<Option<(Vec<Bound<'py, PyDict>>, bool)>> {
    let (node, session) = (parse_node_id(node_id)?, session::connect::current(py)?);
    let what = if of_actors { ListingOf::Actors } else { ListingOf::Tasks };
    let describe = |entry: &Listed| {
        let dict = PyDict::new(py);
        dict.set_item("id", entry.attempt_id.record.to_string())?;
        dict.set_item("attempt", entry.attempt_id.attempt.0)?;
        dict.set_item("name", &*entry.name)?;
        dict.set_item("is_constructor", entry.kind == Kind::Actor)?;
        dict.set_item("actor_id", entry.actor.map(|actor| actor.to_string()))?;
        dict.set_item("worker_id", entry.worker.map(|worker| worker.to_string()))?;
        dict.set_item("is_running", entry.is_running)?;
        Ok(dict)
    };
    match ask_with_timeout(py, &session, |owner| owner.list(node, what))? {
        None => Ok(None),
        Some(Answer::Listing(listing)) => {
            Ok(Some((listing.entries.iter().map(describe).collect::<PyResult<_>>()?, listing.is_complete)))
        }
        Some(answer) => unreachable!("a listing came as {answer:?}"),
    }
}

#[pyfunction]
pub fn record_metric(
    kind: &str,
    name: String,
    description: String,
    tags: Vec<(String, String)>,
    value: f64,
    bounds: Vec<f64>,
) {
    let Some(session) = session::connect::existing() else { return };
    let (kind, value) = match kind {
        "counter" => (MetricKind::Counter, MetricValue::Counter(value)),
        "gauge" => (MetricKind::Gauge, MetricValue::Gauge(value)),
        _ => (MetricKind::Histogram, MetricValue::observation(value, &bounds)),
    };
    _ = session.with(|owner| owner.record_metric(Series { name, kind, tags }, Measurement { description, value }));
    session.flush_later();
}
