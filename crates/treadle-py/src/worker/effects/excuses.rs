//! The looks at paths that count against no task.

use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use pyo3::prelude::*;
use treadle_core::protocol::effects::Look;

use crate::path_states::{self, MISSING};

static EXCUSED_THREAD: AtomicU32 = AtomicU32::new(0);
static PACKAGES: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// A job's own packages are installed after it has begun, and are part of each call's key.
#[pyfunction]
pub fn excuse_packages(folders: Vec<PathBuf>) {
    _ = PACKAGES.set(folders);
}

/// Only one thread at a time is excused. A second one is judged as usual, which can cost only time.
pub(super) fn excusing<T>(looks: impl FnOnce() -> T) -> T {
    let thread = rustix::thread::gettid().as_raw_nonzero().get() as u32;
    let is_first = EXCUSED_THREAD.compare_exchange(0, thread, Ordering::SeqCst, Ordering::SeqCst).is_ok();
    let found = looks();
    if is_first {
        EXCUSED_THREAD.store(0, Ordering::SeqCst);
    }
    found
}

#[pyfunction]
pub fn excusing_looks<'py>(call: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    excusing(|| call.call0())
}

pub(super) fn covers_call(thread: u32, name: &[u8]) -> bool {
    name.is_empty() || EXCUSED_THREAD.load(Ordering::SeqCst) == thread
}

/// A traceback tries in vain to open the source of code whose file is given as `<string>` or the like.
pub(super) fn is_search_for_source(path: &Path, look: Look) -> bool {
    look == Look::Contents
        && path.file_name().is_some_and(|it| matches!(it.as_encoded_bytes(), [b'<', b'a'..=b'z', .., b'>']))
        && path_states::of(path, look, 0) == MISSING
}

pub(super) fn covers_path(path: &Path) -> bool {
    let is_the_kernels = ["/proc", "/sys", "/dev"].iter().any(|it| stays_within(path, it));
    (is_the_kernels && !path.starts_with("/dev/shm"))
        || PACKAGES.get().into_iter().flatten().any(|it| stays_within(path, it))
}

fn stays_within(path: &Path, folder: impl AsRef<Path>) -> bool {
    let step = |depth: usize, it| if it == Component::ParentDir { depth.checked_sub(1) } else { Some(depth + 1) };
    path.strip_prefix(folder).is_ok_and(|rest| rest.components().try_fold(0, step).is_some())
}
