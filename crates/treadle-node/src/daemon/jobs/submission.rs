//! What a client submits, and why a node may refuse it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::share::Priority;
use treadle_core::protocol::wire::Blob;

pub const MOST_RUNNING: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Nothing is started if a job with this id is running or has succeeded.
    pub id: Option<String>,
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
            "may_be_replaced": self.id.is_some() || self.retries > 0,
            "runtime_env": self.runtime_env,
        });
        [format!("{header}\n").as_bytes(), &self.working_dir].concat().into()
    }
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
    #[error("job {0} has that --id, and is still being stopped. Try again in a few seconds")]
    StillStopping(JobId),
    #[error(
        "job {0} has that --id, and may be running or have succeeded on a node that does not answer. Try again when that \
         node is back, or after `treadle stop {0}`"
    )]
    Unheard(JobId),
    #[error("it cannot tell whether a job has that --id: some nodes did not answer in time. Try again")]
    NoAnswer,
    #[error(
        "it cannot tell whether a job has that --id: half of the nodes are silent, or the job history cannot be read. \
         Try again when `treadle status` shows that they answer, or give --address another node"
    )]
    OutOfTouch,
    #[error(
        "a job with that --id has been started, and no node that answers knows what became of it. Try again when the nodes \
         that kept the job history are back. If they are gone for good, check that job's results, and give another --id"
    )]
    RecordMissing,
}

impl SubmitError {
    /// Whether a job with the submission's id may be running.
    pub fn leaves_outcome_unknown(&self) -> bool {
        matches!(
            self,
            Self::StillStopping(_) | Self::Unheard(_) | Self::NoAnswer | Self::OutOfTouch | Self::RecordMissing
        )
    }

    /// Whether the cause lies in the node, so that another might take the job.
    pub fn is_about_the_node(&self) -> bool {
        matches!(self, Self::Leaving | Self::Full | Self::NoRunner(_) | Self::CannotUnpack(_))
    }
}
