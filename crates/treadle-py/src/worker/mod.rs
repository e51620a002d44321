//! The worker's side: taking tasks from the owner, running them, and handing back how they ended.

pub mod output;
pub mod running;
pub mod serve;
pub mod task;

mod ending;
mod functions;
