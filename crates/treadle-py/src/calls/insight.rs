//! Asking the cluster why a future is pending, and what has run.

use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::Set;
use treadle_core::ids::{NodeId, OwnerId, Party};
use treadle_core::message::{Cause, Finding, Lead, PastRun};
use treadle_core::owner::{Answer, Owner, Step};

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
    let (mut chain, mut seen, mut next) = (Vec::new(), Set::default(), Some(Lead::Owner(object.record)));
    while let Some(lead) = next.take().filter(|_| chain.len() < MOST_CLUES) {
        if !seen.insert(lead) {
            chain.push(describe_clue(py, lead, "cycle")?);
            break;
        }
        chain.push(match inquire(py, &session, |owner| owner.explain(lead))? {
            None => describe_clue(py, lead, "silent")?,
            Some(Answer::Finding(finding)) => {
                next = finding.next;
                describe_finding(py, lead, &finding)?
            }
            Some(answer) => unreachable!("a finding came as {answer:?}"),
        });
    }
    Ok(chain)
}

fn describe_clue<'py>(py: Python<'py>, lead: Lead, cause: &str) -> PyResult<Bound<'py, PyDict>> {
    let node: NodeId = match lead.witness() {
        Party::Node(node) => node,
        Party::Owner(owner) => owner.home,
    };
    let witness = match lead {
        Lead::Owner(_) => "owner",
        Lead::Node(..) => "node",
        Lead::Worker(..) => "worker",
    };
    let clue = PyDict::new(py);
    clue.set_item("witness", witness)?;
    clue.set_item("node_id", node.to_string())?;
    clue.set_item("cause", cause)?;
    Ok(clue)
}

fn describe_finding<'py>(py: Python<'py>, lead: Lead, finding: &Finding) -> PyResult<Bound<'py, PyDict>> {
    let (cause, demand) = match &finding.cause {
        Cause::Ready => ("ready", None),
        Cause::Input => ("input", None),
        Cause::Actor => ("actor", None),
        Cause::EarlierCall => ("earlier_call", None),
        Cause::Infeasible(demand) => ("infeasible", Some(demand)),
        Cause::Busy(demand) => ("busy", Some(demand)),
        Cause::HandedOn => ("handed_on", None),
        Cause::Fetching => ("fetching", None),
        Cause::WorkerStarting => ("worker_starting", None),
        Cause::Running => (if finding.next.is_some() { "blocked" } else { "running" }, None),
        Cause::InTransit => ("in_transit", None),
    };
    let clue = describe_clue(py, lead, cause)?;
    clue.set_item("name", &finding.name)?;
    clue.set_item("seconds", finding.lasted.map(|lasted| lasted.as_secs_f64()))?;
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
