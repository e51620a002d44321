//! Finds out why an object is pending. Each owner, node or worker that is asked names whom to ask next.

use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::{Answer, Owner};
use treadle_core::protocol::ids::{Endpoint, NodeId};
use treadle_core::protocol::message::{ExplainTarget, Explanation, PendingReason};
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use crate::clock;
use crate::convert::amounts;
use crate::refs::ObjectRef;
use crate::session::Session;
use crate::session::waiting::SlotPolicy;
use crate::timing::ANSWER_TIMEOUT;

const LONGEST_CHAIN: usize = 100_000;

/// The answers that lead on from a ref, and the endpoint at which they stop, if that gives no answer of its own.
struct Chain {
    links: Vec<(ExplainTarget, Explanation)>,
    end: Option<(ExplainTarget, End)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Silent,
    Deadlock,
    /// The chain leads back to itself through a wait that can end in another way.
    Loop,
}

/// Returns a chain of reasons that keep a ref pending: one that ends in a deadlock if there is one, and else the first.
#[pyfunction]
pub fn explain<'py>(py: Python<'py>, r#ref: &ObjectRef) -> PyResult<Vec<Bound<'py, PyDict>>> {
    let (object, session) = r#ref.locate()?;
    session.flush();
    let start = ExplainTarget::Owner(object.record);
    let mut chain = first_chain(py, &session, start)?;
    let branches = chain.links.iter().any(|(_, it)| !it.also_awaited.is_empty());
    if branches && chain.end.is_none_or(|(_, end)| end == End::Loop) {
        chain = find_deadlock(py, &session, start)?.unwrap_or(chain);
    }
    let end = chain.end.map(|(target, end)| match end {
        End::Silent => describe_step(py, target, "silent"),
        End::Deadlock => describe_step(py, target, "cycle"),
        End::Loop => describe_step(py, target, "loop"),
    });
    chain.links.iter().map(|(target, it)| describe_explanation(py, *target, it)).chain(end).collect()
}

fn ask(py: Python<'_>, session: &Session, target: ExplainTarget, deadline: Time) -> PyResult<Option<Explanation>> {
    let question = |owner: &mut Owner| owner.explain(target);
    Ok(session.ask_until(py, deadline, question, |_| SlotPolicy::Keep)?.map(|answer| match answer {
        Answer::Explanation(explanation) => explanation,
        answer => unreachable!("a finding came as {answer:?}"),
    }))
}

fn first_chain(py: Python<'_>, session: &Session, start: ExplainTarget) -> PyResult<Chain> {
    let (mut links, mut seen, mut next, mut last_way_out) = (Vec::new(), Map::default(), Some(start), None);
    while let Some(target) = next.filter(|_| links.len() < LONGEST_CHAIN) {
        if let Some(first_step) = seen.insert(target, links.len()) {
            let end = if last_way_out >= Some(first_step) { End::Loop } else { End::Deadlock };
            return Ok(Chain { links, end: Some((target, end)) });
        }
        let Some(explanation) = ask(py, session, target, clock::now() + ANSWER_TIMEOUT)? else {
            return Ok(Chain { links, end: Some((target, End::Silent)) });
        };
        if explanation.cause == PendingReason::BlockedWithWayOut {
            last_way_out = Some(links.len());
        }
        next = explanation.next;
        links.push((target, explanation));
    }
    Ok(Chain { links, end: None })
}

/// Searches, depth first, all that the ref cannot do without. The whole search has the time of one answer.
fn find_deadlock(py: Python<'_>, session: &Session, start: ExplainTarget) -> PyResult<Option<Chain>> {
    let deadline = clock::now() + ANSWER_TIMEOUT;
    let mut links: Vec<(ExplainTarget, Explanation)> = Vec::new();
    let (mut to_ask, mut asked, mut on_path) = (vec![(0, start)], Set::default(), Set::default());
    while let Some((depth, target)) = to_ask.pop().filter(|_| clock::now() < deadline) {
        links.drain(depth..).for_each(|(left, _)| _ = on_path.remove(&left));
        if on_path.contains(&target) {
            return Ok(Some(Chain { links, end: Some((target, End::Deadlock)) }));
        }
        if asked.insert(target)
            && let Some(explanation) = ask(py, session, target, deadline)?
            && explanation.cause != PendingReason::BlockedWithWayOut
        {
            let awaited = explanation.also_awaited.iter().copied().map(ExplainTarget::Owner);
            to_ask.extend(explanation.next.into_iter().chain(awaited).map(|it| (depth + 1, it)));
            on_path.insert(target);
            links.push((target, explanation));
        }
    }
    Ok(None)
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
        PendingReason::WaitingForRoom(_) => ("room", None),
        PendingReason::GroupPending { missing, is_feasible: true } => ("group_busy", Some(missing)),
        PendingReason::GroupPending { missing, is_feasible: false } => ("group_infeasible", Some(missing)),
        PendingReason::SentOnward => ("handed_on", None),
        PendingReason::Fetching => ("fetching", None),
        PendingReason::WorkerStarting => ("worker_starting", None),
        PendingReason::Quarantined => ("quarantined", None),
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
    if let PendingReason::WaitingForRoom(what) = &explanation.cause {
        step.set_item("room", what)?;
    }
    if let PendingReason::KeptDuringSilence(_, job) = &explanation.cause {
        step.set_item("job_id", job.to_string())?;
    }
    step.set_item("resources", resources.map(amounts))?;
    Ok(step)
}
