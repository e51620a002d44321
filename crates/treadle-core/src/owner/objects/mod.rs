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
