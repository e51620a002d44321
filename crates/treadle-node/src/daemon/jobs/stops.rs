//! Keeps the ids of stopped jobs on every node's disk, as empty files in the history's folder.
//!
//! Only a few nodes have a job's record. After a restart of the whole cluster, a stopped driver that was paused meanwhile
//! may come to any node, and perhaps none of those few is running.

use std::cmp::Reverse;
use std::fs;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::Set;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::member::{MemberState, MemberStatus};

use super::database::{Error, PAUSE_AFTER_FAILURE};
use super::{Context, JobReply, JobRequest, LONGEST_WAIT_FOR_DISK, empty_files, routed};

const PREFIX: &str = "stopped-";
const MOST_STOPS: usize = 2000;
/// A disk that takes longer than this is reported as stalled or full.
const TIME_TO_SAVE: Duration = Duration::from_secs(15);

/// The addresses of the nodes that may not have a stop on their disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnsavedStop {
    pub not_answering: Vec<String>,
    pub with_bad_disks: Vec<String>,
}

#[derive(Debug)]
pub struct Stops {
    has_disk: bool,
    /// This is `None` until the disk has answered.
    saved: watch::Sender<Option<Set<JobId>>>,
    unsaved: watch::Sender<Set<JobId>>,
}

impl Stops {
    pub fn new(has_disk: bool) -> Self {
        Self { has_disk, saved: watch::Sender::new((!has_disk).then(Set::default)), unsaved: Default::default() }
    }

    pub fn add(&self, job: JobId) {
        self.unsaved.send_if_modified(|unsaved| unsaved.len() < MOST_STOPS && unsaved.insert(job));
    }

    pub fn is_saved(&self, job: JobId) -> bool {
        self.saved.borrow().as_ref().is_some_and(|saved| saved.contains(&job))
    }

    /// Returns whether these stops have reached the disk within the time.
    pub async fn save_within(&self, jobs: &[JobId], time: Duration) -> bool {
        jobs.iter().filter(|&&job| !self.is_saved(job)).for_each(|&job| self.add(job));
        let has_all =
            |saved: &Option<Set<JobId>>| saved.as_ref().is_some_and(|it| jobs.iter().all(|job| it.contains(job)));
        !self.has_disk || timeout(time, self.saved.subscribe().wait_for(has_all)).await.is_ok()
    }

    /// Waits until the disk has been read, or has proved too slow.
    pub async fn await_loaded(&self) {
        let _ = timeout(LONGEST_WAIT_FOR_DISK, self.saved.subscribe().wait_for(Option::is_some)).await;
    }
}

/// Returns once every node that answers has these stops on its disk, or has proved unable to save them.
pub async fn save_everywhere(context: &Arc<Context>, jobs: Vec<JobId>) -> UnsavedStop {
    let (is_saved_here, others) = tokio::join!(
        context.jobs.stops.save_within(&jobs, TIME_TO_SAVE),
        routed::ask_all_others(context, JobRequest::SaveStops(jobs.clone()), TIME_TO_SAVE)
    );
    let is_dead = |state: &MemberState| state.status == MemberStatus::Dead;
    let living = others.iter().filter(|(state, _)| !is_dead(state)).map(|(state, _)| state.member.address());
    let in_use: Set<String> = living.chain([context.member.address()]).collect();
    let mut unsaved = UnsavedStop::default();
    unsaved.with_bad_disks.extend((!is_saved_here).then(|| context.member.address()));
    for (state, reply) in others {
        match reply {
            Some(JobReply::StopsSaved(true)) => {}
            Some(_) => unsaved.with_bad_disks.push(state.member.address()),
            None if is_dead(&state) && in_use.contains(&state.member.address()) => {} // It has been restarted.
            None => unsaved.not_answering.push(state.member.address()),
        }
    }
    unsaved
}

pub async fn keep_saved(folder: PathBuf, context: Arc<Context>) -> Option<()> {
    let (stops, mut unsaved) = (&context.jobs.stops, context.jobs.stops.unsaved.subscribe());
    let mut new = Set::default();
    loop {
        let (folder, jobs) = (folder.clone(), new.clone());
        match spawn_blocking(move || save(&folder, &jobs)).await.ok()? {
            Ok(saved) => {
                stops.saved.send_replace(Some(saved));
                unsaved.wait_for(|unsaved| !unsaved.is_empty()).await.ok()?;
                stops.unsaved.send_modify(|unsaved| new = mem::take(unsaved));
            }
            Err(error) => {
                tracing::debug!(%error, "cannot save which jobs were stopped. This node tries again");
                stops.saved.send_modify(|saved| _ = saved.get_or_insert_default());
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

/// Adds these stops to the folder, removes the oldest if there are too many, and returns those that it then has.
fn save(folder: &Path, new: &Set<JobId>) -> Result<Set<JobId>, Error> {
    let mut found =
        empty_files::add_and_list(folder, PREFIX, new.iter().map(JobId::to_string).collect(), JobId::parse)?;
    if found.len() > MOST_STOPS {
        found.sort_by_cached_key(|(_, path)| Reverse(path.metadata().and_then(|metadata| metadata.modified()).ok()));
        // Another node that shares the folder may have removed a file already.
        found.drain(MOST_STOPS..).for_each(|(_, path)| drop(fs::remove_file(path)));
    }
    Ok(found.into_iter().map(|(job, _)| job).collect())
}
