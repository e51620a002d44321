//! Asks the kernel whether a worker's functions have kept files open. Only then does `treadle._worker.kept_files` judge them.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering};

use pyo3::prelude::*;

use crate::interpreter::Cached;
use crate::{descriptors, hooks, outputs};

/// Python follows some file, which every task may write to.
static ARE_ANY: AtomicBool = AtomicBool::new(false);
static YOUNG_OBJECTS: AtomicIsize = AtomicIsize::new(0);

pub fn are_any() -> bool {
    ARE_ANY.load(Ordering::Relaxed)
}

/// Whether objects have been kept since the last such call, as a file's would be. This takes no system call.
pub fn has_heap_changed(py: Python<'_>) -> bool {
    static COUNT: Cached<Py<PyAny>> = Cached::new();
    let young = COUNT.import(py, "gc", "get_count").and_then(|count| count.call0()?.extract::<(isize, isize, isize)>());
    young.map_or(true, |(young, ..)| YOUNG_OBJECTS.swap(young, Ordering::Relaxed) != young)
}

/// What the kernel shows of the program.
pub struct Open {
    outputs: Vec<RawFd>,
    /// An upload has no file, but it has a connection.
    may_upload: bool,
    pub has_new_descriptors: bool,
}

impl Open {
    pub fn now(py: Python<'_>) -> Self {
        let new = descriptors::new();
        let mut outputs = outputs::among(&new.may_be_files);
        if !outputs.is_empty() && !are_any() {
            outputs::note_logs(py);
            outputs = outputs::among(&new.may_be_files);
        }
        Self {
            outputs: outputs.into_iter().map(|(descriptor, _)| descriptor).collect(),
            may_upload: new.has_others,
            has_new_descriptors: new.has_others || !new.may_be_files.is_empty(),
        }
    }

    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Names a file that only this worker's exit would finish.
    pub fn debt(self, py: Python<'_>, has_returned: bool, is_between_results: bool) -> PyResult<Option<String>> {
        if !(are_any() || (has_returned && (self.has_outputs() || self.may_upload))) {
            return Ok(None);
        }
        let found = hooks::call(py, "review_kept_files", (self.outputs, has_returned, is_between_results))?;
        let (debt, are_any) = found.extract()?;
        ARE_ANY.store(are_any, Ordering::Relaxed);
        Ok(debt)
    }
}

pub fn before_task(py: Python<'_>, may_be_a_repeat: bool) {
    if are_any() {
        _ = hooks::call(py, "guard_kept_files", (may_be_a_repeat,));
    }
}
