//! Records, and how long each lives.
//!
//! In the order to read them: `record`, `records`, `puts`, `lifetime`, `pins`, `nested`, `freeing`, `drops`.

pub(super) mod drops;
pub(super) mod freeing;
pub(super) mod lifetime;
pub(super) mod nested;
pub(super) mod pins;
pub(super) mod puts;
pub(super) mod record;
pub(super) mod records;

/// A worklist may have held millions, so its memory goes with its last item.
fn take_next<T>(worklist: &mut Vec<T>) -> Option<T> {
    let item = worklist.pop()?;
    if worklist.is_empty() {
        worklist.shrink_to_fit();
    }
    Some(item)
}
