//! Has every node remember that a command with an `--id` was started, and that it succeeded, in memory and as empty files in
//! the history's folder.
//!
//! Only a few nodes have the job's record, and no membership can say whether those are present: after a restart of the whole
//! cluster it lists only the nodes that are back. So a census knows that it lacks a record if it finds a start without one.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::Map;
use treadle_core::job_history::{JobRecord, JobState, Stamp, digest_of_id};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::MemberStatus;

use super::census::status_of;
use super::database::{Error, PAUSE_AFTER_FAILURE};
use super::id_facts::{self, Fact};
use super::routed::{self, TIME_TO_ANSWER};
use super::{Context, JobRequest, LONGEST_WAIT_FOR_DISK, empty_files};

const PREFIX: &str = "started-";
/// This is two for each record that the history has room for.
const MOST_STARTS: usize = 4000;
const LOOK_FOR_RETURN_EVERY: Duration = Duration::from_millis(500);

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

/// What one node knows of ids. Nodes share all of it, and each keeps the union.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    latest: BTreeSet<Start>,
    lasting: BTreeSet<Fact>,
}

impl Notes {
    fn of(starts: impl IntoIterator<Item = Start>) -> Self {
        let latest = BTreeSet::from_iter(starts);
        let lasting = latest.iter().filter(|it| it.has_succeeded).map(|it| Fact::Succeeded(it.digest_of_id)).collect();
        Self { latest, lasting }
    }

    /// Returns whether anything was new.
    fn add(&mut self, other: &Self) -> bool {
        let added = other.latest.iter().filter(|&&start| self.latest.insert(start)).count()
            + other.lasting.iter().filter(|&&fact| self.lasting.insert(fact)).count();
        while self.latest.len() > MOST_STARTS {
            self.latest.pop_first();
        }
        added > 0
    }

    fn without(&self, other: &Self) -> Self {
        Self { latest: &self.latest - &other.latest, lasting: &self.lasting - &other.lasting }
    }
}

#[derive(Debug)]
pub struct Starts {
    has_disk: bool,
    known: watch::Sender<Notes>,
    /// This is `None` until the disk has answered.
    saved: watch::Sender<Option<Notes>>,
    /// What this node was told as it joined.
    of_seeds: Mutex<Option<Notes>>,
    /// What has yet to reach the nodes that did not answer.
    owed: Mutex<Map<NodeId, Notes>>,
}

impl Starts {
    pub fn new(has_disk: bool) -> Self {
        let (known, of_seeds, owed) = Default::default();
        Self { has_disk, known, saved: watch::Sender::new((!has_disk).then(Notes::default)), of_seeds, owed }
    }

    fn add(&self, notes: &Notes) {
        self.known.send_if_modified(|known| known.add(notes));
    }

    pub fn add_those_of_seed(&self, notes: Notes) {
        self.add(&notes);
        lock(&self.of_seeds).get_or_insert(notes);
    }

    /// The job's own node may crash or leave before it has told this one, and the record will be dropped in the end.
    pub fn note_successes(&self, records: &[Arc<JobRecord>]) {
        let Notes { lasting, .. } = Notes::of(records.iter().filter_map(|record| Start::of(record)));
        self.add(&Notes { lasting, ..Notes::default() });
    }

    pub fn all(&self) -> Notes {
        self.known.borrow().clone()
    }

    pub fn with_id(&self, id: &str) -> Vec<Start> {
        let digest = digest_of_id(id);
        self.known.borrow().latest.iter().filter(|start| start.digest_of_id == digest).copied().collect()
    }

    pub fn knows(&self, fact: Fact) -> bool {
        self.known.borrow().lasting.contains(&fact)
    }

    pub fn on_node_gone(&self, node: NodeId) {
        if self.known.borrow().latest.iter().any(|start| start.record.driver.home == node) {
            self.add(&Notes { lasting: [Fact::HeardToItsEnd(node)].into(), ..Notes::default() });
        }
    }

    /// Returns once the latest of these starts is on the disk, or the disk has proved too slow.
    pub async fn save(&self, notes: &Notes) {
        self.add(notes);
        let Some(latest) = notes.latest.last().filter(|_| self.has_disk) else { return };
        let is_done = |saved: &Option<Notes>| saved.as_ref().is_some_and(|it| it.latest.contains(latest));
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
        save_everywhere(context, Notes::of([start])).await;
    }
}

async fn save_everywhere(context: &Arc<Context>, notes: Notes) {
    let others = routed::ask_all_others(context, JobRequest::SaveStarts(notes.clone()), TIME_TO_ANSWER);
    let ((), replies) = tokio::join!(context.jobs.starts.save(&notes), others);
    for (state, _) in replies.iter().filter(|(state, reply)| reply.is_none() && state.status != MemberStatus::Dead) {
        let begin = || {
            tokio::spawn(tell_when_back(context.clone(), state.member.id));
            Notes::default()
        };
        lock(&context.jobs.starts.owed).entry(state.member.id).or_insert_with(begin).add(&notes);
    }
}

async fn tell_when_back(context: Arc<Context>, node: NodeId) -> Option<()> {
    loop {
        sleep(LOOK_FOR_RETURN_EVERY).await;
        let status = status_of(&context.inbox.membership().await?, node);
        let notes = lock(&context.jobs.starts.owed).get(&node)?.clone();
        let told = timeout(TIME_TO_ANSWER, routed::ask(&context, node, JobRequest::SaveStarts(notes.clone())));
        let has_answered = status.is_running() && matches!(told.await, Ok(Some(_)));
        let mut owed = lock(&context.jobs.starts.owed);
        if status == MemberStatus::Dead || (has_answered && owed.get(&node) == Some(&notes)) {
            return owed.remove(&node).map(drop);
        }
    }
}

/// Tells every node what only this node's disk shows. That includes the starts that only its records show, as after a backup of its
/// file was restored.
pub async fn publish_those_of_old_disk(context: Arc<Context>) -> Option<()> {
    let starts = &context.jobs.starts;
    starts.saved.subscribe().wait_for(Option::is_some).await.ok()?;
    let known =
        BTreeSet::from_iter(starts.known.borrow().latest.iter().map(|start| (start.record, start.has_succeeded)));
    let mut found = Vec::from_iter(context.jobs.recorder.borrow().table().records().filter_map(|it| Start::of(it)));
    found.retain(|start| !known.contains(&(start.record, start.has_succeeded)));
    starts.add(&Notes::of(found));
    let news = starts.all().without(&lock(&starts.of_seeds).replace(Notes::default()).unwrap_or_default());
    if news != Notes::default() {
        save_everywhere(&context, news).await;
    }
    Some(())
}

pub async fn keep_saved(folder: PathBuf, context: Arc<Context>) -> Option<()> {
    let (starts, mut known, me) = (&context.jobs.starts, context.jobs.starts.known.subscribe(), context.member.id);
    loop {
        // The disk is read before anything is written, since a full one can still be read.
        let earlier = starts.saved.borrow().clone();
        let mut new = earlier.as_ref().map(|saved| known.borrow_and_update().without(saved)).unwrap_or_default();
        // Whoever reads this disk next has all that this node has said. Until then it is no fact, so it is not shared.
        new.lasting.extend(new.latest.iter().any(|it| it.record.driver.home == me).then_some(Fact::HeardToItsEnd(me)));
        let (folder, is_first) = (folder.clone(), earlier.is_none());
        match spawn_blocking(move || save(&folder, earlier, &new)).await.ok()? {
            Ok(saved) => {
                starts.add(&Notes::of(saved.latest.iter().copied()));
                if is_first {
                    starts.add(&saved);
                }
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

/// Adds these notes to the folder, removes the earliest starts if there are too many, and returns what it then has.
fn save(folder: &Path, earlier: Option<Notes>, new: &Notes) -> Result<Notes, Error> {
    let mut lasting = earlier.map_or_else(|| id_facts::read(folder), |it| Ok(it.lasting))?;
    let names = new.latest.iter().map(Start::name).collect();
    let mut found = empty_files::add_and_list(folder, PREFIX, names, Start::parse)?;
    id_facts::append(folder, new.lasting.difference(&lasting))?;
    lasting.extend(&new.lasting);
    found.sort_unstable();
    // Another node that shares the folder may have removed a file already.
    found.drain(..found.len().saturating_sub(MOST_STARTS)).for_each(|(_, path)| drop(fs::remove_file(path)));
    Ok(Notes { latest: found.into_iter().map(|(start, _)| start).collect(), lasting })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the daemon")
}
