//! Has the node look at a file in a job's copy that this worker has written through a mapping, which gives no inotify event.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use pyo3::prelude::*;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};
use treadle_core::Map;

use crate::sync::lock;

struct Watch {
    copies: PathBuf,
    mapped_pages: Option<u64>,
    modified_at: Map<PathBuf, SystemTime>,
}

/// This is locked only with the GIL.
static WATCH: Mutex<Option<Watch>> = Mutex::new(None);

#[pyfunction]
pub fn watch_mapped_files(copies: PathBuf) {
    *lock(&WATCH) = Some(Watch { copies, mapped_pages: None, modified_at: Map::default() });
}

/// Call this before a task's result leaves.
pub fn show_writes(_: Python<'_>) -> Option<()> {
    let mut watch = lock(&WATCH);
    let watch = watch.as_mut()?;
    // Reading the mappings takes far longer than a brief task does.
    let pages = mapped_pages();
    if pages == watch.mapped_pages && watch.modified_at.is_empty() {
        return None;
    }
    let (maps, mut modified_at) = (fs::read("/proc/self/maps").ok()?, Map::default());
    for path in maps.split(|&byte| byte == b'\n').filter_map(writable_file).filter(|it| it.starts_with(&watch.copies)) {
        let Ok(at) = path.metadata().and_then(|it| it.modified()) else { continue };
        if watch.modified_at.get(path) != Some(&at) {
            give_event(path, at);
        }
        modified_at.insert(path.to_owned(), at);
    }
    (watch.mapped_pages, watch.modified_at) = (pages, modified_at);
    Some(())
}

/// Sets the time that the file already has. Opening and closing it would drop the process's locks on it, such as SQLite's.
fn give_event(path: &Path, modified_at: SystemTime) -> Option<()> {
    let last_modification = modified_at.duration_since(SystemTime::UNIX_EPOCH).ok()?.try_into().ok()?;
    let times = Timestamps { last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT }, last_modification };
    utimensat(CWD, path, &times, AtFlags::empty()).ok()
}

/// Leaves out the heap and the stacks, which change all the time.
fn mapped_pages() -> Option<u64> {
    let statm = fs::read_to_string("/proc/self/statm").ok()?;
    let field = |index| statm.split(' ').nth(index)?.parse::<u64>().ok();
    field(0)?.checked_sub(field(5)?)
}

fn writable_file(line: &[u8]) -> Option<&Path> {
    let is_shared_for_writing = matches!(line.split(|&byte| byte == b' ').nth(1)?, [_, b'w', _, b's']);
    let path = &line[line.iter().position(|&byte| byte == b'/')?..];
    is_shared_for_writing.then(|| Path::new(OsStr::from_bytes(path)))
}
