//! A lock that takes turns. With a plain one, a thread that submits in a loop takes the lock back each time before the
//! link's thread has woken, and the owner answers nobody for as long as the loop lasts.

use std::sync::{Mutex, MutexGuard};

use crate::lock;

#[derive(Debug)]
pub struct Turnstile<T> {
    /// Held by whoever is next, so that nobody can push in front of them.
    next: Mutex<()>,
    inside: Mutex<T>,
}

impl<T> Turnstile<T> {
    pub fn new(value: T) -> Self {
        Self { next: Mutex::new(()), inside: Mutex::new(value) }
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        let _next = lock(&self.next);
        lock(&self.inside)
    }
}
