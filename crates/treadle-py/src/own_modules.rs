//! What each submission and each task must ask about the program's own modules. `python/treadle/_modules` does the rest.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pyo3::prelude::*;

static CHANGES: AtomicU64 = AtomicU64::new(0);
static HAS_UNPINNED: AtomicBool = AtomicBool::new(false);

#[pyfunction]
pub fn note_module_change() {
    CHANGES.fetch_add(1, Ordering::Relaxed);
}

/// What Python has said of the modules holds for as long as this stays the same.
pub fn changes() -> u64 {
    CHANGES.load(Ordering::Relaxed)
}

#[pyfunction]
pub fn note_unpinned_module() {
    HAS_UNPINNED.store(true, Ordering::Relaxed);
}

pub fn has_unpinned() -> bool {
    HAS_UNPINNED.load(Ordering::Relaxed)
}
