//! What each submission and each task must ask about the program's own modules and classes. `python/treadle/_modules` and
//! `_serialization/definitions/class_changes.py` do the rest.

use std::collections::BTreeMap;
use std::mem;
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyType, PyWeakrefReference};

use crate::sync::lock;

static CHANGES: AtomicU64 = AtomicU64::new(0);
static HAS_CLASSES: AtomicBool = AtomicBool::new(false);
static MUST_PREPARE: AtomicBool = AtomicBool::new(false);
/// The key is the class's address. This is locked only while the GIL is held.
static CLASSES: Mutex<BTreeMap<usize, Watched>> = Mutex::new(BTreeMap::new());

struct Watched {
    class: Py<PyWeakrefReference>,
    members: u64,
    has_changed: bool,
}

/// Hashes the addresses of a class's members. Python keeps the members alive, so that no other can have those.
fn addresses_in(class: &Bound<'_, PyAny>) -> u64 {
    let (mut hash, mut position, mut name, mut member) = (0u64, 0, null_mut(), null_mut());
    // SAFETY: the GIL is held, a class has a dict, and nothing can change that before this returns.
    unsafe {
        let dict = Bound::from_owned_ptr(class.py(), ffi::PyObject_GenericGetDict(class.as_ptr(), null_mut()));
        while ffi::PyDict_Next(dict.as_ptr(), &raw mut position, &raw mut name, &raw mut member) != 0 {
            let pair = (name.addr() as u64).rotate_left(32) ^ member.addr() as u64;
            hash = (hash.rotate_left(23) ^ pair).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        }
    }
    hash
}

#[pyfunction]
pub fn watch_class(class: &Bound<'_, PyType>) -> PyResult<()> {
    let watched =
        Watched { class: PyWeakrefReference::new(class)?.unbind(), members: addresses_in(class), has_changed: false };
    lock(&CLASSES).insert(class.as_ptr().addr(), watched);
    HAS_CLASSES.store(true, Ordering::Relaxed);
    Ok(())
}

#[pyfunction]
pub fn unwatch_classes() {
    HAS_CLASSES.store(false, Ordering::Relaxed);
    lock(&CLASSES).clear();
}

#[pyfunction]
pub fn take_changed_classes(py: Python<'_>) -> Vec<Bound<'_, PyAny>> {
    let changed = |it: &mut Watched| mem::take(&mut it.has_changed).then(|| it.class.bind(py).upgrade())?;
    lock(&CLASSES).values_mut().filter_map(changed).collect()
}

#[pyfunction]
pub fn note_code_change() {
    CHANGES.fetch_add(1, Ordering::Relaxed);
}

/// What Python has said of the modules and classes holds for as long as this stays the same.
pub fn changes(py: Python<'_>) -> u64 {
    if HAS_CLASSES.load(Ordering::Relaxed) {
        lock(&CLASSES).retain(|_, watched| {
            let Some(members) = watched.class.bind(py).upgrade().map(|class| addresses_in(&class)) else {
                return false;
            };
            if mem::replace(&mut watched.members, members) != members {
                watched.has_changed = true;
                note_code_change();
            }
            true
        });
    }
    CHANGES.load(Ordering::Relaxed)
}

#[pyfunction]
pub fn prepare_each_task() {
    MUST_PREPARE.store(true, Ordering::Relaxed);
}

pub fn must_prepare() -> bool {
    MUST_PREPARE.load(Ordering::Relaxed)
}
