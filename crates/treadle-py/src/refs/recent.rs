//! The last few refs that a lazy sequence has made. One that no program has any more becomes the next, as `zip` reuses its tuple.
//!
//! Nothing can tell: a ref has no weak references and no attributes, and a new one could have had the same address.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pyo3::ffi;
use pyo3::prelude::*;

use super::{ObjectRef, RECENT, Record};

/// While `zip(*rows)` makes a column, the loop's variable has the last one, and `zip` may have the one before that.
const KEPT: usize = 3;

#[derive(Debug, Default)]
pub struct RecentRefs([Option<Py<ObjectRef>>; KEPT]);

impl RecentRefs {
    #[inline]
    pub fn reuse<'py>(&self, py: Python<'py>, index: u32) -> Option<Bound<'py, ObjectRef>> {
        let old = self.0[index as usize % KEPT].as_ref()?.bind(py);
        is_only_here(old).then(|| {
            old.get().release();
            old.get().hold.store(RECENT, Ordering::Relaxed);
            old.get().index.store(index, Ordering::Relaxed);
            old.clone()
        })
    }

    /// Runs no Python code, since the collector does not track refs, and none is freed here.
    #[inline]
    pub fn make<'py>(&mut self, py: Python<'py>, record: &Arc<Record>, index: u32) -> PyResult<Bound<'py, ObjectRef>> {
        if let Some(reused) = self.reuse(py, index) {
            return Ok(reused);
        }
        let new = Bound::new(py, ObjectRef { record: Arc::clone(record), index: index.into(), hold: RECENT.into() })?;
        if let Some(old) = self.0[index as usize % KEPT].replace(new.clone().unbind()) {
            give_slot(&old.into_bound(py));
        }
        Ok(new)
    }

    /// Counts the refs that programs still have, as the sequence must before it lets go of its objects.
    pub fn give_slots(&self, py: Python<'_>) {
        self.0.iter().flatten().for_each(|old| give_slot(old.bind(py)));
    }
}

#[inline]
fn is_only_here(reference: &Bound<'_, ObjectRef>) -> bool {
    // SAFETY: the object is alive, and this thread has the GIL.
    unsafe { ffi::Py_REFCNT(reference.as_ptr()) == 1 }
}

fn give_slot(old: &Bound<'_, ObjectRef>) {
    let reference = old.get();
    if !is_only_here(old) && reference.hold.load(Ordering::Relaxed) == RECENT {
        let slot = reference.record.shared_counts(old.py()).add_ref(reference.index());
        reference.hold.store(slot, Ordering::Relaxed);
    }
}
