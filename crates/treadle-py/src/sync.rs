//! The locks that this crate uses.
//!
//! They are built on the standard library's mutex, whose whole state is inside the mutex itself. `parking_lot` keeps
//! waiting threads in a table that the whole process shares, so a forked child that starts its own session could hang
//! on an entry that was locked at the fork.

use std::cell::{RefCell, RefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use pyo3::Python;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("an earlier panic left this state half changed")
}

/// A mutex that a thread cannot take back while another thread is next in line for it.
///
/// With a plain mutex, a thread that submits tasks in a loop takes the lock again each time before the background
/// thread has woken. The owner then answers no other process for as long as the loop lasts.
#[derive(Debug)]
pub struct FairMutex<T> {
    /// The thread that is next in line holds this while it waits for `value`, so no other thread can overtake it.
    /// While nobody waits there is no line to join, which halves the cost of locking.
    waiting: AtomicUsize,
    next_in_line: Mutex<()>,
    value: Mutex<T>,
}

impl<T> FairMutex<T> {
    pub fn new(value: T) -> Self {
        Self { waiting: AtomicUsize::new(0), next_in_line: Mutex::new(()), value: Mutex::new(value) }
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        if self.waiting.load(Ordering::Relaxed) == 0
            && let Ok(value) = self.value.try_lock()
        {
            return value;
        }
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let (_next_in_line, value) = (lock(&self.next_in_line), lock(&self.value));
        self.waiting.fetch_sub(1, Ordering::Relaxed);
        value
    }
}

/// State that the GIL protects, for paths on which even an idle mutex costs too much: see journal/lazy-refs.md.
#[derive(Debug, Default)]
pub struct GilCell<T>(RefCell<T>);

// SAFETY: the cell is reached only with a `Python` token, and this module declares that it uses the GIL.
unsafe impl<T: Send> Sync for GilCell<T> {}

impl<T> GilCell<T> {
    pub const fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    /// No Python code may run until the borrow has ended, since it could let another thread in.
    #[inline]
    pub fn get<'a>(&'a self, _: Python<'a>) -> RefMut<'a, T> {
        self.0.borrow_mut()
    }
}
