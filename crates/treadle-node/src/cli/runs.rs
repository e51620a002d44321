//! What `treadle jobs` and `treadle stop` do for the named runs that can be resumed.

use bytesize::ByteSize;
use treadle_node::overview::Overview;
use treadle_node::run_view::RunRow;

use super::{Error, say, text};

pub fn list(runs: &[RunRow]) -> Result<(), Error> {
    if runs.is_empty() {
        return Ok(());
    }
    let cells = |run: &RunRow| {
        let expires = run.expires_in_s.map_or_else(|| "not while its driver is only silent".to_owned(), text::duration);
        [run.name.clone(), run.user.clone(), run.job_id.clone(), ByteSize(run.bytes).to_string(), expires]
    };
    let table = text::table(["RESUMABLE RUN", "USER", "LAST JOB", "STORED", "EXPIRES IN"], runs.iter().map(cells));
    say(format_args!("\n{table}"))
}

/// Finds a run by the id of its last job, or by its name unless a job that is running has that name too.
pub fn find<'a>(overview: &'a Overview, wanted: &str) -> Result<Option<&'a RunRow>, Error> {
    let is_a_job = overview.jobs.iter().any(|job| {
        job.job_id == wanted || (job.driver.as_ref().is_some_and(|it| it.name == wanted) && !job.driver_is_silent)
    });
    let runs = overview.runs.iter().filter(|run| !is_a_job && (run.job_id == wanted || run.name == wanted));
    match Vec::from_iter(runs)[..] {
        [] => Ok(None),
        [run] => Ok(Some(run)),
        ref several => Err(Error::SeveralJobs { name: wanted.to_owned(), count: several.len() }),
    }
}
