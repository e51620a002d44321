//! Gives Python the node's own rule for which files in a copy of a job's folder were written by the job.

use std::path::PathBuf;

use pyo3::prelude::*;
use treadle_net::copies;

#[pyfunction]
pub fn unpacked_time(path_in_copy: PathBuf, size: u64) -> i64 {
    copies::unpacked_time(&path_in_copy, size)
}

#[pyfunction]
pub fn copy_within(enclosure: PathBuf) -> std::ffi::OsString {
    enclosure.join(copies::COPY).into_os_string()
}

#[pyfunction]
pub fn seal_copy(py: Python<'_>, enclosure: PathBuf) -> std::io::Result<()> {
    py.detach(|| copies::seal(&enclosure))
}

#[pyfunction]
pub fn written_file(py: Python<'_>, enclosure: PathBuf) -> Option<std::ffi::OsString> {
    py.detach(|| copies::written_file(&enclosure, |_| {})).map(PathBuf::into_os_string)
}
