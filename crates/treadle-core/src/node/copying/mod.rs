//! Giving a result its second copy.
//!
//! In the order to read them: `sealing`, `grid`, `replicate`, `repairs`.

pub(super) mod grid;
pub(super) mod repairs;
pub(super) mod replicate;
pub(super) mod sealing;
