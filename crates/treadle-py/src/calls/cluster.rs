//! Reports the cluster's membership, each node's usage and this owner's table sizes, as Python dicts.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::{Answer, Owner};
use treadle_core::protocol::labels;
use treadle_core::protocol::member::MemberState;
use treadle_core::protocol::report::{Counters, NodeReport};

use super::failure::Failure;
use crate::convert::amounts;
use crate::session;

/// Copies fields of a struct into a dict, under their own names.
macro_rules! fill {
    ($dict:expr, $from:expr, $($field:ident),+) => {{ $($dict.set_item(stringify!($field), &$from.$field)?;)+ }};
}

#[pyfunction]
pub fn membership(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyDict>>> {
    match session::connect::current(py)?.ask(py, Owner::membership)? {
        Answer::Membership(member_states) => {
            member_states.iter().map(|member_state| describe_member_state(py, member_state)).collect()
        }
        Answer::Failed(object, failure) => Err(Failure::new(object, &failure).into_error(py)),
        answer => unreachable!("the membership came as {answer:?}"),
    }
}

#[pyfunction]
pub fn reports(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyDict>>> {
    match session::connect::current(py)?.ask(py, Owner::reports)? {
        Answer::Reports(reports) => reports.iter().map(|report| describe_report(py, report)).collect(),
        Answer::Failed(object, failure) => Err(Failure::new(object, &failure).into_error(py)),
        answer => unreachable!("reports came as {answer:?}"),
    }
}

#[pyfunction]
pub fn census(py: Python<'_>) -> PyResult<Bound<'_, PyDict>> {
    let session = session::connect::current(py)?;
    session.apply_drops()?;
    session.flush();
    let (census, dict) = (session.with(|owner| owner.census())?, PyDict::new(py));
    fill!(dict, census, owned_records, borrowed_records, input_lists, in_transit_pins, operations, backlog_bytes);
    fill!(dict, census, messages_sent, packets_sent, reruns, speculative_attempts);
    Ok(dict)
}

#[pyfunction]
pub fn check_label(key: &str, value: &str) -> PyResult<()> {
    labels::check_label(key, value).map_err(|error| PyValueError::new_err(error.to_string()))
}

fn describe_member_state<'py>(
    py: Python<'py>,
    state @ MemberState { member, status, .. }: &MemberState,
) -> PyResult<Bound<'py, PyDict>> {
    let dict = PyDict::new(py);
    fill!(dict, member, host, port, http_port, pid, store_bytes, python, hash_seed);
    dict.set_item("node_id", member.id.to_string())?;
    dict.set_item("address", member.address())?;
    dict.set_item("resources", amounts(&member.resources))?;
    dict.set_item("labels", member.all_labels())?;
    dict.set_item("status", state.name())?;
    dict.set_item("is_running", status.is_running())?;
    dict.set_item("is_alive", state.is_alive())?;
    Ok(dict)
}

fn describe_report<'py>(py: Python<'py>, report: &NodeReport) -> PyResult<Bound<'py, PyDict>> {
    let dict = describe_member_state(py, &report.member_state)?;
    fill!(dict, report, workers, tasks_queued, tasks_running, stored_parts, memory_bytes, spilled_bytes, subscriptions);
    fill!(dict, report, room_bytes);
    dict.set_item("available", amounts(&report.available))?;
    dict.set_item("jobs", report.jobs.iter().map(|job| job.driver.to_string()).collect::<Vec<_>>())?;
    dict.set_item("counters", describe_counters(py, &report.counters)?)?;
    Ok(dict)
}

fn describe_counters<'py>(py: Python<'py>, counters: &Counters) -> PyResult<Bound<'py, PyDict>> {
    let dict = PyDict::new(py);
    fill!(dict, counters, tasks_finished, workers_started, peers_suspected, peers_given_up);
    fill!(dict, counters, corrupt_copies, bytes_pushed, bytes_fetched);
    Ok(dict)
}
