//! Asks the cluster what has run or is running. Also records the program's metrics.

use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::OwnerId;
use treadle_core::protocol::message::{Listed, ListingOf, PastRun};
use treadle_core::protocol::metrics::{Measurement, MetricKind, MetricValue, Series};
use treadle_core::protocol::task::Kind;

use crate::clock;
use crate::convert::parse_node_id;
use crate::session::waiting::SlotPolicy;
use crate::session::{self, Session};
use crate::timing::ANSWER_TIMEOUT;

pub fn ask_with_timeout(
    py: Python<'_>,
    session: &Session,
    ask: impl FnOnce(&mut Owner) -> Step,
) -> PyResult<Option<Answer>> {
    session.ask_until(py, clock::now() + ANSWER_TIMEOUT, ask, |_| SlotPolicy::Keep)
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
