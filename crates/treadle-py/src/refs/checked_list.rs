//! The last long list that this thread has waited for, which had only usable refs, and none twice.
//!
//! A loop that waits for one ref at a time passes nearly the same list again and again. Comparing it with the last is many
//! times quicker than checking it afresh. Every item is compared, so a program may change its list in any way. Nothing here
//! keeps an object alive.

use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use std::{ptr, slice};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyList;
use rustc_hash::FxBuildHasher;

use super::{ObjectRef, Record};

/// Each difference may cost a pass over the entries, so a list with more is checked afresh.
const MOST_DIFFERENCES: usize = 16;

thread_local! {
    static LAST: Cell<CheckedList> = Cell::default();
}

#[derive(Debug, Default)]
struct CheckedList {
    entries: VecDeque<Entry>,
    /// Of each entry's id, since two refs to one object need not share their `Record`.
    hashes: VecDeque<u32>,
}

fn hash_of(reference: &ObjectRef) -> u32 {
    FxBuildHasher.hash_one(reference.object()) as u32
}

/// Stands for one object. A ref's own address could not, since refs are freed and reused.
#[derive(Debug)]
struct Entry {
    /// Keeps any other record from having this address.
    record: Weak<Record>,
    index: u32,
}

impl Entry {
    fn of(reference: &ObjectRef) -> Self {
        Self { record: Arc::downgrade(&reference.record), index: reference.index() }
    }

    #[inline]
    fn is(&self, reference: &ObjectRef) -> bool {
        ptr::eq(self.record.as_ptr(), Arc::as_ptr(&reference.record))
            && self.index == reference.index()
            && !reference.is_parked()
    }
}

/// Remembers a list that has only usable refs, and none twice. No Python code may have run since that was checked.
pub fn remember(items: &Bound<'_, PyList>) {
    let refs = items.iter().filter_map(|item| item.cast_into_exact::<ObjectRef>().ok());
    let (entries, hashes) = refs.map(|it| (Entry::of(it.get()), hash_of(it.get()))).unzip();
    LAST.set(CheckedList { entries, hashes });
}

/// Returns true, and remembers the list, if the last one shows that this too has only usable refs, and none twice.
pub fn confirms(items: &Bound<'_, PyList>) -> bool {
    let mut last = LAST.take();
    let is_confirmed = !last.entries.is_empty() && !items.is_empty() && edit_into(&mut last, items).is_some();
    if is_confirmed {
        LAST.set(last);
    }
    is_confirmed
}

/// Edits the entries until they stand for the items. They never stand for one object twice.
fn edit_into(CheckedList { entries, hashes }: &mut CheckedList, items: &Bound<'_, PyList>) -> Option<()> {
    let mut place = 0;
    for _ in 0..=MOST_DIFFERENCES {
        let from = place;
        place += count_alike(entries, items, from);
        // The entries are all of one session, so one ref tells whether that has ended.
        if place > from {
            usable_ref(items, from)?;
        }
        if place == items.len() {
            entries.truncate(place);
            hashes.truncate(place);
            return Some(());
        }
        let reference = usable_ref(items, place)?;
        let (reference, hash) = (reference.get(), hash_of(reference.get()));
        if hashes.contains(&hash) {
            let removed = place..place + entries.range(place..).position(|entry| entry.is(reference))?;
            entries.drain(removed.clone());
            hashes.drain(removed);
        } else {
            entries.insert(place, Entry::of(reference));
            hashes.insert(place, hash);
        }
    }
    None
}

fn usable_ref<'py>(items: &Bound<'py, PyList>, place: usize) -> Option<Bound<'py, ObjectRef>> {
    items.get_item(place).ok()?.cast_into_exact::<ObjectRef>().ok().filter(|reference| reference.get().is_counted())
}

/// Counts how many items in a row, from this place on, are the refs that the entries there stand for.
fn count_alike(entries: &VecDeque<Entry>, items: &Bound<'_, PyList>, from: usize) -> usize {
    let (py, class) = (items.py(), items.py().get_type::<ObjectRef>().as_type_ptr());
    let differs = |(entry, &item): (&Entry, &*mut ffi::PyObject)| {
        // SAFETY: the list keeps the item alive, and the cast follows a check.
        unsafe { ffi::Py_TYPE(item) != class || !entry.is(Borrowed::from_ptr(py, item).cast_unchecked().get()) }
    };
    // SAFETY: `confirms` has seen that there are items, and no Python code runs here.
    let (items, (front, back)) = (unsafe { slots_of(items) }, entries.as_slices());
    let mut place = from;
    for (start, part) in [(0, front), (front.len(), back)] {
        if let Some(part) = place.checked_sub(start).and_then(|skipped| part.get(skipped..)) {
            let mut pairs = part.iter().zip(&items[place..]);
            let all = pairs.len();
            place += pairs.position(differs).unwrap_or(all);
        }
    }
    place - from
}

/// The stable ABI gives a list's items only one call at a time, which costs twice as much as copying the list: see
/// journal/waiting-one-at-a-time.md. Every CPython has had the pointer to them straight after the header.
///
/// # Safety
///
/// The list is not empty, and does not change while the result is in use.
unsafe fn slots_of<'a>(list: &'a Bound<'_, PyList>) -> &'a [*mut ffi::PyObject] {
    #[repr(C)]
    struct List {
        header: ffi::PyVarObject,
        items: *const *mut ffi::PyObject,
    }
    // SAFETY: a list that is not empty has that many slots there, which the caller leaves as they are.
    unsafe { slice::from_raw_parts((*list.as_ptr().cast::<List>()).items, list.len()) }
}
