//! Running tasks, in a worker.
//!
//! In the order to read them: `work`, `interrupts`, `retirement`.

pub(super) mod interrupts;
pub(super) mod retirement;
pub(super) mod work;
