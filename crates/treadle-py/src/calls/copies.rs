//! Gives Python the node's own rule for which files in a copy of a job's folder were written by the job.

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;
use treadle_net::{copies, kept_files};

#[pyfunction]
pub fn unpacked_time(path_in_copy: PathBuf, size: u64) -> i64 {
    copies::unpacked_time(&path_in_copy, size)
}

#[pyfunction]
pub fn copy_within(enclosure: PathBuf) -> OsString {
    enclosure.join(copies::COPY).into_os_string()
}

#[pyfunction]
pub fn seal_copy(py: Python<'_>, enclosure: PathBuf) -> std::io::Result<()> {
    py.detach(|| copies::seal(&enclosure))
}

#[pyfunction]
pub fn discard_files_of(enclosure: PathBuf) -> std::io::Result<()> {
    std::fs::create_dir_all(&enclosure)?;
    std::fs::write(enclosure.join(copies::DISCARD), "")
}

#[pyfunction]
pub fn has_files_to_keep(py: Python<'_>, enclosure: PathBuf) -> bool {
    py.detach(|| kept_files::has_any(&enclosure))
}

#[pyfunction]
pub fn clear_copy(py: Python<'_>, enclosure: PathBuf, job: &str) -> Option<(OsString, Option<OsString>)> {
    let kept = py.detach(|| kept_files::clear(&enclosure, job))?;
    Some((kept.folder.into(), kept.example.map(PathBuf::into_os_string)))
}
