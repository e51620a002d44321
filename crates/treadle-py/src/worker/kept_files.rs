//! Asks the kernel whether a worker's functions have kept files open. Only then does `treadle._worker.kept_files` judge them.

use std::ffi::{CStr, OsStr, c_void};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{mem, ptr};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyType;

use crate::{descriptors, hooks, outputs};

/// Python follows some file, which every task may write to.
static ARE_ANY: AtomicBool = AtomicBool::new(false);
/// No library that makes uploads has been imported, and no brief task could import one.
static CANNOT_UPLOAD: AtomicBool = AtomicBool::new(false);

pub fn are_any() -> bool {
    ARE_ANY.load(Ordering::Relaxed)
}

/// What the kernel shows of the program.
pub struct Open {
    outputs: Vec<RawFd>,
    /// An upload has no file, but it has a connection.
    pub has_new_descriptors: bool,
}

impl Open {
    pub fn now(py: Python<'_>) -> Self {
        Self::among(py, descriptors::new())
    }

    pub fn after_a_brief_task(py: Python<'_>, took: Duration) -> Self {
        Self::among(py, descriptors::new_after(took))
    }

    fn among(py: Python<'_>, new: descriptors::New) -> Self {
        let mut outputs = outputs::among(&new.may_be_files);
        if !outputs.is_empty() && !are_any() {
            outputs::note_logs(py);
            outputs = outputs::among(&new.may_be_files);
        }
        Self {
            outputs: outputs.into_iter().map(|(descriptor, _)| descriptor).collect(),
            has_new_descriptors: new.has_others || !new.may_be_files.is_empty(),
        }
    }

    pub fn may_write(&self) -> bool {
        !self.outputs.is_empty() || (self.has_new_descriptors && !CANNOT_UPLOAD.load(Ordering::Relaxed))
    }

    /// Names a file that only this worker's exit would finish.
    pub fn debt(self, py: Python<'_>, has_returned: bool, is_between_results: bool) -> PyResult<Option<String>> {
        if !(are_any() || (has_returned && self.has_new_descriptors)) {
            CANNOT_UPLOAD.store(false, Ordering::Relaxed);
            return Ok(None);
        }
        let found = hooks::call(py, "review_kept_files", (self.outputs, has_returned, is_between_results))?;
        let (debt, are_any, cannot_upload) = found.extract()?;
        CANNOT_UPLOAD.store(cannot_upload, Ordering::Relaxed);
        ARE_ANY.store(are_any, Ordering::Relaxed);
        Ok(debt)
    }
}

pub fn before_task(py: Python<'_>, may_be_a_repeat: bool) {
    if are_any() {
        _ = hooks::call(py, "guard_kept_files", (may_be_a_repeat,));
    }
}

#[pyfunction]
pub fn open_outputs() -> Vec<RawFd> {
    outputs::among(&descriptors::new().may_be_files).into_iter().map(|(descriptor, _)| descriptor).collect()
}

#[pyfunction]
pub fn library_that_frees(kind: &Bound<'_, PyType>) -> Option<PathBuf> {
    let library_of = |code: *const c_void| {
        // SAFETY: this only looks the address up. Python never unloads an extension, so the name lasts.
        unsafe {
            let mut found: libc::Dl_info = mem::zeroed();
            (libc::dladdr(code, &mut found) != 0).then(|| CStr::from_ptr(found.dli_fname))
        }
    };
    // SAFETY: the type is alive, and every type has this slot.
    let library = library_of(unsafe { ffi::PyType_GetSlot(kind.as_type_ptr(), ffi::Py_tp_dealloc) })?;
    let known = [ffi::PyType_GetSlot as *const c_void, are_any as *const c_void].map(library_of);
    (!known.contains(&Some(library))).then(|| OsStr::from_bytes(library.to_bytes()).into())
}

#[pyfunction]
pub fn run_c_exit_handlers() {
    unsafe extern "C" {
        fn __cxa_finalize(library: *mut c_void);
    }
    // SAFETY: a null pointer stands for all libraries, as in `exit`. The caller uses none of them afterwards.
    unsafe { __cxa_finalize(ptr::null_mut()) }
}
