//! Tells a submitted command's node of a driver's left work, and of a loss on a node that is no part of its cluster,
//! through the pipe of the job's notices.

use std::env;
use std::fs::File;
use std::io::Write;

use treadle_core::protocol::ids::JobId;

/// Such a notice begins like this, and goes on in JSON.
pub const LOSS_PREFIX: &str = "loss: ";

/// Such a notice begins like this. It goes on with the id of the driver's job, and with the words that fail the job unless a later notice
/// of that driver's has none.
pub const LEFT_WORK_PREFIX: &str = "left work: ";

/// Returns `None` if the line is no such notice, or if this process cannot reach its command's node.
pub fn pass_on(line: &str) -> Option<()> {
    line.starts_with(LOSS_PREFIX).then(|| send(line))?
}

/// Says what would be lost if this driver's job ended now.
pub fn state_left_work(job: JobId, work: Option<&str>) -> Option<()> {
    env::var_os("TREADLE_SUBMISSION")?;
    send(&format!("{LEFT_WORK_PREFIX}{job} {}", work.unwrap_or_default().replace(char::is_control, " ")))
}

fn send(line: &str) -> Option<()> {
    let path = env::var_os("TREADLE_JOB_FAILURES")?;
    File::options().append(true).open(path).ok()?.write_all(format!("{line}\n").as_bytes()).ok()
}
