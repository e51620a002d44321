//! Tells the descriptors that the program has opened from those that Treadle keeps in its process.

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Mutex;

use pyo3::prelude::*;

use crate::sync::lock;

static OWN: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

#[pyfunction]
pub fn note_own_descriptor(descriptor: RawFd) {
    lock(&OWN).push(descriptor);
}

/// Lists the links in `/proc` of all the descriptors but Treadle's own files. A link's mode is that in which its target was opened.
fn of_program() -> std::io::Result<Vec<PathBuf>> {
    let (own, mut links) = (lock(&OWN).clone(), Vec::new());
    for entry in fs::read_dir("/proc/self/fd")? {
        let entry = entry?;
        if !entry.file_name().to_string_lossy().parse().is_ok_and(|it| own.contains(&it)) {
            links.push(entry.path());
        }
    }
    Ok(links)
}

/// Names a file that the program has open for writing, and that will outlast it. This needs no GIL.
pub fn any_file_being_written() -> Option<PathBuf> {
    let is_written = |link: &PathBuf| {
        fs::symlink_metadata(link).is_ok_and(|it| !it.permissions().readonly())
            && fs::metadata(link).is_ok_and(|it| it.is_file() && it.nlink() > 0)
    };
    let mut files = of_program().ok()?.into_iter().filter(is_written).filter_map(|link| fs::read_link(link).ok());
    // Shared memory is mapped, and has no buffer.
    files.find(|it| it.parent() != Some("/dev/shm".as_ref()))
}
