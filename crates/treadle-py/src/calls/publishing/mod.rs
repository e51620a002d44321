//! Implements `publish`, `lookup` and `unpublish`, as sequences of the owner's calls and the registry's. `protocol/publishing.rs` in
//! the core says why their order is safe.

mod gathering;
pub mod lookup;
mod names;
pub mod publish;
