//! Lets Python ask whether another user of this machine could choose what a path leads to.

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;
use treadle_net::trust::{self, Trust};

#[pyfunction]
#[pyo3(signature = (path, job_user, *, trust_owners = false))]
pub fn weak_spot(py: Python<'_>, path: PathBuf, job_user: Option<&str>, trust_owners: bool) -> Option<OsString> {
    let trust = if trust_owners { Trust::ItsOwners } else { Trust::Ourselves };
    py.detach(|| trust::weak_spot(&path, trust, job_user)).map(PathBuf::into_os_string)
}

#[pyfunction]
pub fn this_user(py: Python<'_>) -> Option<String> {
    py.detach(trust::this_user)
}

#[pyfunction]
pub fn path_identity(py: Python<'_>, path: PathBuf) -> Option<String> {
    py.detach(|| trust::identity(&path))
}
