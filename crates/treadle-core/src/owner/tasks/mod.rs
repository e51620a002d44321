//! A task and its inputs, from its submission to its end.
//!
//! In the order to read them: `task`, `permit`, `submit`, `loose`, `input_lists`, `gates`, `review`, `cancel`, `ending`.

pub(super) mod cancel;
pub(super) mod ending;
pub(super) mod gates;
pub(super) mod input_lists;
pub(super) mod loose;
pub(super) mod permit;
pub(super) mod review;
pub(super) mod submit;
pub(super) mod task;
