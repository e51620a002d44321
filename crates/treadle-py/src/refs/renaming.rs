//! Gives the refs inside a published value the ids by which the reading job knows their objects.
//!
//! The value's bytes keep the publisher's ids, so the refs are renamed as they are decoded.

use std::cell::RefCell;

use treadle_core::Map;
use treadle_core::protocol::ids::{RecordId, Span};

pub type Renaming = Map<RecordId, RecordId>;

thread_local! {
    /// The innermost is last. There are several if what was looked up has been published again.
    static RENAMINGS: RefCell<Vec<Renaming>> = const { RefCell::new(Vec::new()) };
}

pub fn with<T>(renaming: Renaming, decode: impl FnOnce() -> T) -> T {
    RENAMINGS.with_borrow_mut(|all| all.push(renaming));
    let result = decode();
    RENAMINGS.with_borrow_mut(Vec::pop);
    result
}

/// Returns whether a published value is being decoded.
pub fn apply(spans: &mut [Span]) -> bool {
    RENAMINGS.with_borrow(|all| {
        for renaming in all.iter().rev() {
            spans.iter_mut().for_each(|span| span.record = *renaming.get(&span.record).unwrap_or(&span.record));
        }
        !all.is_empty()
    })
}
