//! Has every node remember that a command with an `--id` was started, and that it succeeded, in memory and as empty files in
//! the history's folder.
//!
//! Only a few nodes have the job's record, and no membership can say whether those are present: after a restart of the whole
//! cluster it lists only the nodes that are back. So a census knows that it lacks a record if it finds a start without one.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::job_history::{JobRecord, JobState, Stamp, digest_of_id};
use treadle_core::protocol::ids::JobId;

use super::database::{Error, PAUSE_AFTER_FAILURE};
use super::routed::{self, TIME_TO_ANSWER};
use super::{Context, JobRequest, LONGEST_WAIT_FOR_DISK, empty_files};

const PREFIX: &str = "started-";
/// This is two for each record that the history has room for.
const MOST_STARTS: usize = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Start {
    pub at: Stamp,
    pub record: JobId,
    digest_of_id: u64,
    /// A start is noted a second time when it succeeds, since a copy of its record from before that proves nothing.
    pub has_succeeded: bool,
}

impl Start {
    pub fn of(record: &JobRecord) -> Option<Self> {
        let digest_of_id = digest_of_id(record.submission_id.as_ref()?);
        Some(Self {
            at: record.started_at,
            record: record.id,
            digest_of_id,
            has_succeeded: record.state == JobState::Succeeded,
        })
    }

    fn name(&self) -> String {
        format!("{}-{}-{}-{}", self.at.0, self.record, self.digest_of_id, self.has_succeeded)
    }

    fn parse(name: &str) -> Option<Self> {
        let [at, record, digest, has_succeeded] = Vec::from_iter(name.split('-')).try_into().ok()?;
        Some(Self {
            at: Stamp(at.parse().ok()?),
            record: JobId::parse(record)?,
            digest_of_id: digest.parse().ok()?,
            has_succeeded: has_succeeded.parse().ok()?,
        })
    }
}

#[derive(Debug)]
pub struct Starts {
    has_disk: bool,
    known: watch::Sender<BTreeSet<Start>>,
    /// This is `None` until the disk has answered.
    saved: watch::Sender<Option<BTreeSet<Start>>>,
}

impl Starts {
    pub fn new(has_disk: bool) -> Self {
        Self { has_disk, known: Default::default(), saved: watch::Sender::new((!has_disk).then(BTreeSet::new)) }
    }

    pub fn add(&self, starts: impl IntoIterator<Item = Start>) {
        self.known.send_if_modified(|known| {
            let added = starts.into_iter().filter(|&start| known.insert(start)).count();
            while known.len() > MOST_STARTS {
                known.pop_first();
            }
            added > 0
        });
    }

    pub fn all(&self) -> Vec<Start> {
        self.known.borrow().iter().copied().collect()
    }

    pub fn with_id(&self, id: &str) -> Vec<Start> {
        let digest = digest_of_id(id);
        self.known.borrow().iter().filter(|start| start.digest_of_id == digest).copied().collect()
    }

    /// Returns once the latest of these starts is on the disk, or the disk has proved too slow.
    pub async fn save(&self, starts: &[Start]) {
        self.add(starts.iter().copied());
        let Some(latest) = starts.iter().max().filter(|_| self.has_disk) else { return };
        let is_done = |saved: &Option<BTreeSet<Start>>| saved.as_ref().is_some_and(|it| it.contains(latest));
        let _ = timeout(LONGEST_WAIT_FOR_DISK, self.saved.subscribe().wait_for(is_done)).await;
    }

    /// Returns whether the disk has been read in time.
    pub async fn await_loaded(&self) -> bool {
        timeout(LONGEST_WAIT_FOR_DISK, self.saved.subscribe().wait_for(Option::is_some)).await.is_ok()
    }
}

/// Tells every node what this node's record of the command says now, if that has an id.
pub async fn publish(context: &Arc<Context>, command: JobId) {
    let start = context.jobs.recorder.borrow().table().get(command).and_then(|record| Start::of(record));
    if let Some(start) = start {
        save_everywhere(context, vec![start]).await;
    }
}

async fn save_everywhere(context: &Arc<Context>, starts: Vec<Start>) {
    let others = routed::ask_all_others(context, JobRequest::SaveStarts(starts.clone()), TIME_TO_ANSWER);
    tokio::join!(context.jobs.starts.save(&starts), others);
}

/// Tells every node of the starts that only this node's records show, as after a backup of its file was restored.
pub async fn publish_those_of_old_records(context: Arc<Context>) {
    context.jobs.starts.await_loaded().await;
    let known = BTreeSet::from_iter(context.jobs.starts.all().iter().map(|start| (start.record, start.has_succeeded)));
    let mut found = Vec::from_iter(context.jobs.recorder.borrow().table().records().filter_map(|it| Start::of(it)));
    found.retain(|start| !known.contains(&(start.record, start.has_succeeded)));
    if !found.is_empty() {
        save_everywhere(&context, found).await;
    }
}

pub async fn keep_saved(folder: PathBuf, context: Arc<Context>) -> Option<()> {
    let (starts, mut known) = (&context.jobs.starts, context.jobs.starts.known.subscribe());
    loop {
        // The disk is read before anything is written, since a full one can still be read.
        let new = match (&*known.borrow_and_update(), &*starts.saved.borrow()) {
            (known, Some(saved)) => known - saved,
            (_, None) => BTreeSet::new(),
        };
        let folder = folder.clone();
        match spawn_blocking(move || save(&folder, &new)).await.ok()? {
            Ok(saved) => {
                starts.add(saved.iter().copied());
                if starts.saved.send_replace(Some(saved)).is_some() {
                    known.changed().await.ok()?;
                }
            }
            Err(error) => {
                tracing::debug!(%error, "cannot save which ids were started. This node tries again");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

/// Adds these starts to the folder, removes the earliest if there are too many, and returns those that it then has.
fn save(folder: &Path, new: &BTreeSet<Start>) -> Result<BTreeSet<Start>, Error> {
    let mut found = empty_files::add_and_list(folder, PREFIX, new.iter().map(Start::name).collect(), Start::parse)?;
    found.sort_unstable();
    // Another node that shares the folder may have removed a file already.
    found.drain(..found.len().saturating_sub(MOST_STARTS)).for_each(|(_, path)| drop(fs::remove_file(path)));
    Ok(found.into_iter().map(|(start, _)| start).collect())
}
