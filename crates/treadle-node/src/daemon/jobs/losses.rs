//! What a job's end has destroyed or set aside on a node, and the node's list of the latest such losses.

use std::collections::VecDeque;
use std::fmt;
use std::mem::discriminant;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use treadle_core::protocol::ids::JobId;
use treadle_net::kept_files;
use treadle_net::loss_notices::LOSS_PREFIX;

const MOST_KEPT: usize = 1024;
const MOST_KEPT_OF_A_KIND: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub what: Lost,
    pub job: JobId,
    /// The submitted command that started the job's driver.
    pub command: Option<JobId>,
    address: String,
    /// Where that node keeps files.
    kept_in: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lost {
    /// Tasks wrote files in a copy. This has one of them, by its path there, and the folder in which they are kept.
    Files(String, String),
    /// The same for a copy that has not been cleared yet, from which a task may still remove them.
    AtRisk(String),
    /// Tasks made links in a copy, or files in the folder of a trial, and those are kept in this folder. That fails no job.
    Kept(String),
    /// The copies could not be searched.
    Unknown,
    Processes(String),
    /// Nothing is lost, but the files in this folder are not where the driver would look for them.
    Elsewhere(String),
}

impl Loss {
    pub fn as_notice(&self) -> String {
        format!("{LOSS_PREFIX}{}", serde_json::json!(self))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let address = &self.address;
        match &self.what {
            Lost::Processes(names) => write!(
                f,
                "A worker at {address} has ended, so what its tasks had left running was killed: {names}. Have the task wait \
                 for such a process."
            ),
            Lost::Files(name, folder) => write!(
                f,
                "Tasks wrote files in the job's copy of its folder at {address}, such as {name:?}. They are not in your folder, \
                 but are kept in {folder:?} on that machine. Write results by absolute paths."
            ),
            Lost::AtRisk(name) => write!(
                f,
                "Tasks wrote files in the job's copy of its folder at {address}, such as {name:?}. They are not in your folder. If \
                 that node's disk survives, they go to {:?} there once the node has ended the job or been cleared up. Write \
                 results by absolute paths.",
                self.kept_in
            ),
            Lost::Kept(folder) => write!(
                f,
                "What tasks left in the folder that they ran in at {address} is kept in {folder:?} on that machine."
            ),
            Lost::Unknown => write!(
                f,
                "The node at {address} could not search the job's copy of its folder, so tasks may have written files there. \
                 If that node's disk survives, they go to {:?} on it.",
                self.kept_in
            ),
            Lost::Elsewhere(folder) => write!(
                f,
                "The node at {address} could not use your folder, so the files that tasks wrote by relative paths are in \
                 {folder:?} on its machine."
            ),
        }
    }
}

#[derive(Debug)]
pub struct Losses {
    address: String,
    kept_in: String,
    latest: Mutex<VecDeque<Loss>>,
}

impl Losses {
    /// `code` is the node's folder for copies of code.
    pub fn new(code: &Path, address: String) -> Self {
        let kept_in = kept_files::folder_for(code.parent().unwrap_or(code)).display().to_string();
        Self { address, kept_in, latest: Mutex::default() }
    }

    pub fn describe(&self, job: JobId, command: Option<JobId>, what: Lost) -> Loss {
        Loss { what, job, command, address: self.address.clone(), kept_in: self.kept_in.clone() }
    }

    pub fn keep(&self, loss: Loss) {
        let mut latest = self.lock();
        let is_alike = |it: &&Loss| it.job == loss.job && discriminant(&it.what) == discriminant(&loss.what);
        if latest.iter().filter(is_alike).count() < MOST_KEPT_OF_A_KIND {
            latest.push_front(loss);
            latest.truncate(MOST_KEPT);
        }
    }

    pub fn recorded(&self, ids: &[JobId]) -> Vec<Loss> {
        let is_meant = |loss: &&Loss| ids.iter().any(|&id| loss.job == id || loss.command == Some(id));
        self.lock().iter().filter(is_meant).cloned().collect()
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Loss>> {
        self.latest.lock().expect("a panic ends the daemon")
    }
}
