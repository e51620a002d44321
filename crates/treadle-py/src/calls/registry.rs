//! Reads and writes the cluster's registry of shared names. `treadle._registry` is the interface to use.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use treadle_core::owner::Answer;
use treadle_core::protocol::registry::{Entry, RegistryCall, RegistryError, RegistryReply, Version};
use treadle_core::protocol::timing::REGISTRY_CALLER_WAITS_FOR;

use crate::session::waiting::SlotPolicy;
use crate::{clock, hooks, session};

type Row = (String, Version, Vec<u8>);

#[pyfunction]
pub fn registry_read(py: Python<'_>, key: String, is_prefix: bool) -> PyResult<Vec<Row>> {
    match ask(py, if is_prefix { RegistryCall::List { prefix: key } } else { RegistryCall::Get { key } })? {
        RegistryReply::Entries(entries) => Ok(entries.into_iter().map(row).collect()),
        reply => unreachable!("a read was answered by {reply:?}"),
    }
}

#[pyfunction]
pub fn registry_probe(py: Python<'_>) -> PyResult<()> {
    ask(py, RegistryCall::Probe).map(drop)
}

#[pyfunction]
pub fn registry_write(
    py: Python<'_>,
    key: String,
    expected: Version,
    value: Option<&[u8]>,
) -> PyResult<(Option<Version>, Option<Row>)> {
    match ask(py, RegistryCall::Write { key, expected, value: value.map(Vec::from) })? {
        RegistryReply::Written(version) => Ok((Some(version), None)),
        RegistryReply::Conflict(entry) => Ok((None, entry.map(row))),
        reply => unreachable!("a write was answered by {reply:?}"),
    }
}

fn row(Entry { key, version, value }: Entry) -> Row {
    (key, version, value)
}

pub(super) fn ask(py: Python<'_>, call: RegistryCall) -> PyResult<RegistryReply> {
    answer_to(py, call)?.map_err(|error| exception(py, error))
}

pub(super) fn answer_to(py: Python<'_>, call: RegistryCall) -> PyResult<Result<RegistryReply, RegistryError>> {
    let (session, unanswered) = (session::connect::current(py)?, call.unanswered());
    let deadline = clock::now() + REGISTRY_CALLER_WAITS_FOR;
    Ok(match session.ask_until(py, deadline, |owner| owner.call_registry(call), |_| SlotPolicy::Keep)? {
        Some(Answer::Registry(answer)) => answer,
        Some(answer) => unreachable!("the registry answered {answer:?}"),
        None => Err(unanswered),
    })
}

pub(super) fn exception(py: Python<'_>, error: RegistryError) -> PyErr {
    match error {
        RegistryError::TooLarge => PyValueError::new_err(error.to_string()),
        _ => hooks::error(py, "registry_error", (error.to_string(), error == RegistryError::OutcomeUnknown)),
    }
}
