//! Asking the cluster why a future is pending, and what has run.

use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::Set;
use treadle_core::owner::{Answer, Owner, Step};
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId};
use treadle_core::protocol::message::{ExplainTarget, Explanation, PastRun, PendingReason};

use crate::clock;
use crate::convert::{amounts, parse_node_id};
use crate::refs::ObjectRef;
use crate::session::{self, Session};

/// A party that takes longer to answer is reported as silent.
const PATIENCE: Duration = Duration::from_secs(3);
const MOST_CLUES: usize = 100_000;

fn inquire(py: Python<'_>, session: &Session, ask: impl FnOnce(&mut Owner) -> Step) -> PyResult<Option<Answer>> {
    session.ask_idly(py, clock::now() + PATIENCE, ask, |_| false)
}

#[pyfunction]
pub fn explain<'py>(py: Python<'py>, r#ref: &ObjectRef) -> PyResult<Vec<Bound<'py, PyDict>>> {
    let (object, session) = r#ref.locate()?;
    session.flush();
    let (mut chain, mut seen, mut next) = (Vec::new(), Set::default(), Some(ExplainTarget::Owner(object.record)));
    while let Some(target) = next.take().filter(|_| chain.len() < MOST_CLUES) {
        if !seen.insert(target) {
            chain.push(describe_clue(py, target, "cycle")?);
            break;
        }
        chain.push(match inquire(py, &session, |owner| owner.explain(target))? {
            None => describe_clue(py, target, "silent")?,
            Some(Answer::Finding(explanation)) => {
                next = explanation.next;
                describe_finding(py, target, &explanation)?
            }
            Some(answer) => unreachable!("a finding came as {answer:?}"),
        });
    }
    Ok(chain)
}

fn describe_clue<'py>(py: Python<'py>, target: ExplainTarget, cause: &str) -> PyResult<Bound<'py, PyDict>> {
    let node: NodeId = match target.endpoint() {
        Endpoint::Node(node) => node,
        Endpoint::Owner(owner) => owner.home,
    };
    let witness = match target {
        ExplainTarget::Owner(_) => "owner",
        ExplainTarget::Node(..) => "node",
        ExplainTarget::Worker(..) => "worker",
    };
    let clue = PyDict::new(py);
    clue.set_item("witness", witness)?;
    clue.set_item("node_id", node.to_string())?;
    clue.set_item("cause", cause)?;
    Ok(clue)
}

fn describe_finding<'py>(
    py: Python<'py>,
    target: ExplainTarget,
    explanation: &Explanation,
) -> PyResult<Bound<'py, PyDict>> {
    let (cause, demand) = match &explanation.cause {
        PendingReason::Ready => ("ready", None),
        PendingReason::WaitingForInput => ("input", None),
        PendingReason::WaitingForActor => ("actor", None),
        PendingReason::WaitingForEarlierCall => ("earlier_call", None),
        PendingReason::Infeasible(demand) => ("infeasible", Some(demand)),
        PendingReason::WaitingForResources(demand) => ("busy", Some(demand)),
        PendingReason::SentOnward => ("handed_on", None),
        PendingReason::Fetching => ("fetching", None),
        PendingReason::WorkerStarting => ("worker_starting", None),
        PendingReason::Running => (if explanation.next.is_some() { "blocked" } else { "running" }, None),
        PendingReason::InTransit => ("in_transit", None),
    };
    let clue = describe_clue(py, target, cause)?;
    clue.set_item("name", &explanation.name)?;
    clue.set_item("seconds", explanation.lasted.map(|lasted| lasted.as_secs_f64()))?;
    clue.set_item("demand", demand.map(amounts))?;
    Ok(clue)
}

/// Name, worker, microseconds since it ended, microseconds that it took, and whether it failed.
type Run = (String, u32, u128, u128, bool);

#[pyfunction]
pub fn history(py: Python<'_>, node_id: &str, before: u64) -> PyResult<Option<(Vec<Run>, u64)>> {
    let (node, session) = (parse_node_id(node_id)?, session::connect::current(py)?);
    let describe = |run: &PastRun| {
        let worker = OwnerId { home: node, number: run.worker }.nth();
        (run.name.to_string(), worker, run.ended_ago.as_micros(), run.took.as_micros(), run.failed)
    };
    Ok(inquire(py, &session, |owner| owner.history(node, before))?.map(|answer| match answer {
        Answer::History(page) => (page.runs.iter().map(describe).collect(), page.earlier),
        answer => unreachable!("history came as {answer:?}"),
    }))
}
