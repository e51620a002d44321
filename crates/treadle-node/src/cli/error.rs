//! The errors of the command line. Each message says what the user can do about it.

use std::io;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::registry::RegistryError;
use treadle_net::discovery::DiscoveryError;
use treadle_node::daemon;
use treadle_node::daemon::admin::SubmitError;

/// The status that a shell reports for a process that SIGTERM has ended.
const STATUS_OF_STOPPED_JOB: u8 = 143;
/// This is `EX_TEMPFAIL` of `sysexits.h`.
const STATUS_OF_UNKNOWN_OUTCOME: u8 = 75;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Discovery(#[from] DiscoveryError),
    #[error(transparent)]
    Net(#[from] treadle_net::Error),
    #[error(transparent)]
    Daemon(#[from] daemon::Error),
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error(
        "the registry may still be working on nodes that do not answer, so nothing was changed. Bring them back, or if they are \
         gone for good, run `treadle forget {0}`"
    )]
    RegistryMayLive(String),
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error(
        "cannot keep the job history in {path}: {cause}. Give --history-dir a folder of yours that no other user can \
         write to, such as a new one inside that folder"
    )]
    HistoryFolder { path: PathBuf, cause: String },
    #[error("the node at {0} has not joined its cluster yet. Try again, or give --address another node")]
    StillJoining(String),
    #[error("another node is using {0}. Stop it, or give this one a different --dir")]
    FolderInUse(PathBuf),
    #[error("{0} is too long a path to hold a Unix socket. Choose a shorter TREADLE_HOME or --dir")]
    FolderTooLong(PathBuf),
    #[error("cannot find the program {0}. Give --python a Python that has Treadle installed")]
    NoPython(PathBuf),
    #[error("{nodes} ports from {first} would pass 65535. Choose a lower --port or --http-port")]
    TooFewPorts { first: u16, nodes: u16 },
    #[error("cannot launch a node: {0}. Try fewer nodes, or raise the limits on processes and files (ulimit -a)")]
    Launch(io::Error),
    /// A launched node failed to start, and sent this message.
    #[error("{0}")]
    NodeRefused(String),
    #[error("the launcher has been told why")]
    Reported,
    #[error("a node ended, or hung, as it started. Run `treadle node` with the same options to see why")]
    NodeSilent,
    #[error(
        "the node at {address} still lacks {missing} of the others. Check that they can reach each other by the name \
         in --advertise, over both TCP and UDP"
    )]
    NotJoined { address: String, missing: usize },
    #[error("cannot ask the node at {address}: {cause}")]
    Ask { address: String, cause: treadle_net::Error },
    #[error("the node at {0} gave an answer that does not fit the question. Install the same Treadle everywhere")]
    WrongReply(String),
    #[error("the cluster has no node {0}. `treadle status` lists those that it has")]
    NoSuchNode(String),
    #[error(
        "the node at {0} still answers, so no node was forgotten. `treadle drain` takes it out without losing anything, and \
         --force forgets it with all that it holds"
    )]
    StillAnswering(String),
    #[error("no node that is to stay has answered, so no node was forgotten. Give --address one of those")]
    NobodyToForget,
    #[error("--min is {min}, which is more than --max. Lower the one, or raise the other")]
    MinAboveMax { min: u16 },
    #[error("{path} is not the manifest of one Pod: {cause}. deploy/kubernetes/scaled-pod.yaml is an example")]
    PodManifest { path: PathBuf, cause: String },
    #[error("`{program}` failed: {cause}")]
    BackEnd { program: String, cause: String },
    #[error(
        "the node at {address} cannot move the last {bytes} of its copies. It goes on draining, and will leave once \
         other nodes have taken them. Add a node, or check in `treadle status` that the others answer and have room"
    )]
    StillDraining { address: String, bytes: ByteSize },
    #[error(
        "the node at {0} cannot hand over the job history. It goes on draining, and will leave once other nodes have \
         taken it. Add a node, or check in `treadle status` that the others answer"
    )]
    HistoryNotMoved(String),
    #[error(
        "the node at {0} cannot hand over the shared names. It goes on draining, and will leave once other nodes have \
         taken them. `treadle status` says which nodes are needed"
    )]
    NamesNotMoved(String),
    #[error(
        "the node at {address} cannot leave, because it has {workers}. It goes on draining, and will leave once the \
         tasks and actors that those workers created have ended, their values have found room, and their driver \
         answers. If one of those workers is paused, resume it. To leave without them, stop \
         their job, or drain the node again with --deadline"
    )]
    StillNeeded { address: String, workers: String },
    #[error(
        "lost touch with the node at {address} before it had finished draining: {cause}. Stop no other node until \
         `treadle status` shows that no object is short of a copy"
    )]
    DrainUnconfirmed { address: String, cause: treadle_net::Error },
    #[error(
        "the node at {0} was made to leave before it had finished draining. Stop no other node until `treadle status` \
         shows that no object is short of a copy"
    )]
    DrainCutShort(String),
    #[error("the node at {address} has left, and {lost} went with it. Jobs that need those will get errors")]
    LostInDrain { address: String, lost: String },
    #[error("the node at {address} cannot read its log: {cause}")]
    Log { address: String, cause: String },
    #[error("the cluster has no job {0}. `treadle jobs --all` lists those that it has")]
    NoSuchJob(String),
    #[error("job {job} has already ended ({outcome}). `treadle jobs` lists those that are running")]
    JobHasEnded { job: String, outcome: &'static str },
    #[error("cannot pack --working-dir: {0}")]
    Pack(String),
    #[error("cannot run {}: {cause}", python.display())]
    RunPython { python: PathBuf, cause: io::Error },
    #[error("the node at {address} cannot run the job, because {cause}")]
    SubmitRefused { address: String, cause: SubmitError },
    #[error("{0}. The job may have started all the same, so look in `treadle jobs` before you submit it again")]
    SubmitUnconfirmed(Box<Self>),
    #[error("job {job} failed with exit status {status}. `treadle jobs {job}` says more")]
    JobFailed { job: JobId, status: u8 },
    #[error("cannot stop job {job}, which may still be running: {cause}")]
    CannotStop { job: JobId, cause: Box<Self> },
    #[error("cannot read the client's part of the submission: {0}")]
    FromClient(io::Error),
    #[error("job {0} was stopped")]
    JobStopped(JobId),
    #[error(
        "job {0} is lost: its node has left, has died or is cut off. In the last case the job may still finish, so \
         check `treadle jobs {0}` before you submit it again"
    )]
    JobLost(JobId),
    #[error("lost touch with the cluster while following job {0}, which may still be running. See `treadle jobs {0}`")]
    CannotFollow(JobId),
    #[error(
        "job {job} has been submitted, but its output or its id could not be written: {cause}. See `treadle jobs {job}`"
    )]
    OutputLost { job: JobId, cause: io::Error },
    #[error("job {0} succeeded, but its output above is not complete or not exact. Have the job write it to a file")]
    OutputMissed(JobId),
    #[error("{count} jobs are called {name}. Give the id of one, as `treadle jobs --all` lists it")]
    SeveralJobs { name: String, count: usize },
    #[error("nothing is published as {0:?}. `treadle published` lists the names")]
    NotPublished(String),
    #[error("some nodes have not yet heard that job {0} is stopped. They will when the others can reach them")]
    StillStopping(String),
    #[error("process {0} survived SIGKILL. It may be stuck on a disk; run `treadle down` again once it has gone")]
    Unkillable(u32),
    #[error("cannot write to standard output: {0}")]
    Output(io::Error),
}

impl Error {
    pub fn exit_status(&self) -> u8 {
        match self {
            Self::JobFailed { status, .. } => *status,
            Self::JobStopped(_) => STATUS_OF_STOPPED_JOB,
            Self::JobLost(_)
            | Self::CannotFollow(_)
            | Self::CannotStop { .. }
            | Self::SubmitUnconfirmed(_)
            | Self::OutputLost { .. }
            | Self::OutputMissed(_) => STATUS_OF_UNKNOWN_OUTCOME,
            Self::SubmitRefused { cause, .. } if cause.leaves_outcome_unknown() => STATUS_OF_UNKNOWN_OUTCOME,
            _ => 1,
        }
    }

    pub fn file(path: &Path) -> impl Fn(io::Error) -> Self + '_ {
        |cause| Self::File { path: path.to_owned(), cause }
    }
}
