//! Tells a submitted command's node of a loss on a node that is no part of its cluster, through the pipe of the job's notices.

use std::env;
use std::fs::File;
use std::io::Write;

/// Such a notice begins like this, and goes on in JSON.
pub const LOSS_PREFIX: &str = "loss: ";

/// Returns `None` if the line is no such notice, or if this process cannot reach its command's node.
pub fn pass_on(line: &str) -> Option<()> {
    let path = env::var_os("TREADLE_JOB_FAILURES").filter(|_| line.starts_with(LOSS_PREFIX))?;
    File::options().append(true).open(path).ok()?.write_all(format!("{line}\n").as_bytes()).ok()
}
