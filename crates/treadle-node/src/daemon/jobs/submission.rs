//! What a client submits, and why a node may refuse it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treadle_core::job_history::JobState;
use treadle_core::job_starts::{Absence, Refusal};
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::output_tail::OutputTail;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::share::Priority;
use treadle_core::protocol::wire::Blob;

pub const MOST_RUNNING: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Nothing is started if a job with this id is running or has succeeded.
    pub id: Option<String>,
    /// The client has made that id up for this submission.
    pub is_id_new: bool,
    /// How often the command is started again when its node is lost.
    pub retries: u32,
    /// What the runner applies to the command, as JSON. It may hold secrets, and is not kept in the history.
    pub runtime_env: Option<String>,
    pub metadata: BTreeMap<String, String>,
    pub name: String,
    pub user: String,
    pub priority: Priority,
    pub patience: Patience,
    pub command: Vec<String>,
    /// A zip archive of the folder in which to run the command. It is empty if no folder is shipped.
    pub working_dir: Blob,
    /// The client's current folder. Without an archive, the command runs there if the node's machine has that folder.
    pub client_folder: Vec<u8>,
    /// What [`treadle_net::trust`] says of that folder and of the client's user, on the client's machine.
    pub client_folder_identity: Option<String>,
    pub client_user: Option<String>,
    /// Whether the client is going to print the command's output.
    pub is_followed: bool,
    /// The user has asked that what the command leaves running be ended, and not waited for.
    pub kill_leftovers: bool,
    /// The user has said that the files which the job writes in its copies are not needed.
    pub discard_files: bool,
}

impl Submission {
    pub(super) fn is_leased(&self) -> bool {
        self.id.is_some() || self.retries > 0
    }

    /// Returns a line of JSON, followed by the archive. Every user of the machine could read the runner's arguments.
    pub(super) fn runner_input(&self) -> Bytes {
        let header = serde_json::json!({
            "command": self.command,
            "archive_bytes": self.working_dir.len(),
            "client_folder": self.client_folder,
            "client_folder_identity": self.client_folder_identity,
            "client_user": self.client_user,
            "kill_leftovers": self.kill_leftovers,
            "discard_files": self.discard_files,
            "may_be_replaced": self.is_leased(),
            "runtime_env": self.runtime_env,
        });
        [format!("{header}\n").as_bytes(), &self.working_dir].concat().into()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Submitted {
    pub job: JobId,
    /// The record of the job's latest life, and the node on which that runs or ran.
    pub life: JobId,
    pub node: NodeId,
    pub life_number: u32,
    pub how: Acceptance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acceptance {
    /// `lacks_standby` means that the job has retries, but no other node would start it again yet.
    Started { lacks_standby: bool },
    /// An earlier job has the id.
    Attached { has_succeeded: bool, has_other_command: bool },
}

/// Who asks for a command's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Follower {
    /// The command waits for its submitter, as it would for the reader of a pipe.
    Submitter,
    Onlooker,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LiveOutput {
    /// The text stands for exactly the bytes that the command printed. See [`crate::exact_text`].
    pub output: OutputTail,
    /// All that Treadle has had to say about the job. It is kept out of the output, which may be data.
    pub notices: Vec<String>,
    /// The job's state and exit status. They are set once the job has ended, and no output follows `output`.
    pub ending: Option<(JobState, Option<i32>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum SubmitError {
    #[error("it is leaving the cluster. Give --address another node")]
    Leaving,
    #[error("it already runs {MOST_RUNNING} submitted jobs. Wait for one to end, or give --address another node")]
    Full,
    #[error("it cannot start Python: {0}. Start the node with --python")]
    NoRunner(String),
    #[error("it cannot write the job's files to its disk: {0}. Make room there, or give --address another node")]
    CannotUnpack(String),
    #[error("another user's job, {0}, has that --id. Choose another")]
    IdOfAnotherUser(JobId),
    #[error("{}", explain(.0))]
    Undecided(Refusal),
}

fn explain(refusal: &Refusal) -> String {
    match refusal {
        Refusal::StillStopping(job) => format!("job {job} has that --id, and is still being stopped. Try again in a few seconds"),
        Refusal::Unheard(job) => format!(
            "job {job} has that --id, and may be running or have succeeded on a node that does not answer. Try again when that \
             node is back, or after you have given the id to `treadle stop`"
        ),
        Refusal::NoAnswer | Refusal::Needless => {
            "it cannot tell whether a job has that --id: some nodes did not answer in time. Try again".to_owned()
        }
        Refusal::NoMajority => "it cannot tell whether the job would run only once: half of the nodes are silent, cannot read the \
            job history's folder, or died while they were silent. Try again when they are back, or give --address another node. If \
            they are gone for good, give the silent ones to `treadle forget`, and run `treadle forget --absent`"
            .to_owned(),
        Refusal::Absent(Absence { count, address }) => format!(
            "it cannot tell whether a job has had that --id: {count} of the nodes from before the cluster's restart, such as \
             {address}, are not back. Start them again, or run `treadle forget --absent` if they are gone for good"
        ),
        Refusal::NoDisk => "no node could note that --id in the job history's folder. Make room there".to_owned(),
        Refusal::SucceededLongAgo => "a job with that --id succeeded under an earlier version of Treadle, which did not keep whose \
            it was. Check that job's results, and give another --id to run yours"
            .to_owned(),
    }
}

impl SubmitError {
    /// Whether a job with the submission's id may be running, or have succeeded.
    pub fn leaves_outcome_unknown(&self) -> bool {
        matches!(self, Self::Undecided(_))
    }

    /// Whether the cause lies in the node, so that another might take the job.
    pub fn is_about_the_node(&self) -> bool {
        matches!(self, Self::Leaving | Self::Full | Self::NoRunner(_) | Self::CannotUnpack(_))
    }
}
