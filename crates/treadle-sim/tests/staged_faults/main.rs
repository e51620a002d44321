//! Sequences of faults that once broke a promise, staged step by step.
//!
//! A seed means something else after any change to the core, and most of these sequences come up in only one seed of
//! many thousands. Nothing here is random, so each test goes on meeting the case that it was written for.

#[expect(dead_code, reason = "the tests of the owner's part are still to come")]
mod cluster;
mod damaged_replicas;
mod passing_errors;
