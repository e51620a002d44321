//! The named runs that can be resumed, added up from what each node reports.

use std::collections::BTreeMap;

use serde::Serialize;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::resume::{ResumableRun, RunName};

#[derive(Debug, Serialize)]
pub struct RunRow {
    pub name: String,
    pub user: String,
    /// The job of the run's latest life.
    #[serde(skip)]
    pub id: JobId,
    pub job_id: String,
    /// The size of all replicas of its results.
    pub bytes: u64,
    /// This is `None` while the driver is only silent.
    pub expires_in_s: Option<u64>,
}

pub(crate) fn rows<'a>(parts: impl Iterator<Item = &'a ResumableRun>) -> Vec<RunRow> {
    let mut rows = BTreeMap::new();
    for ResumableRun { name: run, latest, bytes, expires_in } in parts {
        let RunName { user, name } = run.clone();
        let new = RunRow { name, user, id: *latest, job_id: latest.to_string(), bytes: 0, expires_in_s: None };
        let row = rows.entry(run).or_insert(new);
        row.bytes += bytes;
        row.expires_in_s = row.expires_in_s.into_iter().chain(expires_in.map(|it| it.as_secs())).min();
    }
    rows.into_values().collect()
}
