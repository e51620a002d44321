//! The part of the extension that only workers use: it takes tasks from the owner, runs them, and reports how they
//! ended.
//!
//! Each task is ended exactly once, and a cancellation interrupts only the call that it was meant for. Python decides
//! what to call for a task and on which thread, in `treadle._worker`.

pub mod output;
pub mod serve;
pub mod task;
pub mod zeroed_arrays;

mod children;
pub mod current_group;
pub mod debts;
mod functions;
pub mod kept_files;
pub mod mapped_files;
mod peak_memory;
mod priority;
mod title;
