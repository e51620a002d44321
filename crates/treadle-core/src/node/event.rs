//! What the shell gives a node, and what the node asks the shell to do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::Map;
use crate::Set;
use crate::node::run_layout::{KeptRow, RunRow};
use crate::protocol::frame::{Frame, Lane};
use crate::protocol::ids::RecordId;
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::job::DriverReport;
use crate::protocol::link_quality::{LinkSample, StallNotice};
use crate::protocol::member::Member;
use crate::protocol::metrics::{Measurement, Series};
use crate::protocol::piece;
use crate::protocol::segment::{self, Contents};
use crate::protocol::speed::Speed;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub enum Event {
    /// `link` is the endpoint at the other end of the link, which need not be the endpoint that wrote the frame.
    Frame { link: Endpoint, frame: Frame },
    /// A handshake with this member succeeded, whichever side dialled.
    HandshakeCompleted(Arc<Member>),
    /// This member answered at the address through which the node was told to join.
    JoinThrough(Arc<Member>),
    /// Nothing listens at that node's address. A firewall can also refuse a connection, so this is no proof of death.
    Refused(NodeId),
    /// That node's address is its own socket on this machine's loopback, and it does not answer there.
    ProvedDead(NodeId),
    /// Another node that advertises the same address answers there.
    Replaced { node: NodeId, by: NodeId },
    /// A node dialled this node's address but wanted a different node, so no link was made.
    MisdirectedDial { caller: Arc<Member>, wanted: NodeId },
    /// These nodes answered a heartbeat after these round trips, and their core loops are making progress.
    Heartbeats(Vec<(NodeId, Duration)>),
    /// A heartbeat from that node carried a stall notice.
    StallNotice(NodeId, StallNotice),
    /// The shell has sampled the link to a node. It reports every bad sample, and reports good samples while a test
    /// transfer is under way.
    LinkSample { node: NodeId, lane: Lane, sample: LinkSample },
    /// A long transfer over a direct link to this node, in either direction, has moved on. The shell says so a few times a
    /// second at most.
    TransferProgress(NodeId),
    /// A speed test has ended. `burned` is the CPU time that the test itself used.
    SpeedMeasured { speed: Speed, burned: Duration },
    /// A worker that this node started, or a driver, now has a link to this node. `moves` counts a driver's earlier
    /// attachments.
    Attached { owner: OwnerId, moves: u32 },
    /// Bytes have come from this driver that do not yet make a whole frame. The shell says so at most once in each
    /// heartbeat interval.
    MidFrame(OwnerId),
    /// A driver's link has closed. That is only silence, because a proxy or a firewall can close the link of a living
    /// driver.
    Detached(OwnerId),
    /// The operating system says that a signal has stopped this worker.
    WorkerStopped(OwnerId),
    /// This worker's permit has run out, so its silence is this node's own doing. The shell says so about once a second.
    WorkerSuspended(OwnerId),
    /// The process has exited, or could not be started. This event comes after the last frame that the process sent.
    Exited { owner: OwnerId, reason: String },
    /// A driver has shut down, and has said so over a new connection. It may have been attached to another node.
    DriverLeft(OwnerId),
    /// A driver has reported that its program ended well, so its run, if it has one, is not to be resumed.
    DriverSucceeded(OwnerId),
    /// An I/O job is still moving bytes to or from the disk. A long job says so about once in each heartbeat interval.
    IoProgress(IoJobId),
    /// An I/O job has ended. Each kind of [`IoJob`] says what results it gives.
    IoDone { id: IoJobId, results: Vec<IoResult> },
    /// The spill files together may take this many bytes. The shell says so after writes, and now and then after reads.
    DiskMeasured(u64),
    /// The same, for the cluster's admission of jobs. The shell says so at the start, and whenever the size has changed.
    DiskSurveyed(crate::protocol::room::DiskSize),
    /// A scaler has asked for this node's load.
    ScalerSeen,
    /// The shell has failed to read these spill files. It looks for such files if the node has several disks.
    FilesFailing(Set<FileId>),
    /// The machine is short of memory, so the node should retire idle workers and shrink its cache.
    MemoryPressure,
    /// The shell has measured the workers' memory. It does so for as long as [`Node::is_busy`](super::Node::is_busy).
    MemorySampled(MemorySample),
    /// The kernel, or the shell just ahead of it, has killed this worker for lack of memory. `Exited` follows.
    KilledForMemory(OwnerId),
    /// A worker's link has ended, and the last attempt that the worker started had this fingerprint. `Exited` follows.
    LastStarted(OwnerId, u64),
    /// Someone has asked to end this job on every node. The job's driver is told so.
    StopJob(JobId),
    /// This job was stopped before, and gossip may not have that. Unlike `StopJob`, this leaves its run to be resumed.
    StopJobAgain(JobId),
    /// A later life has taken the place of this submitted command. Every node stops the jobs of that command's drivers.
    CommandReplaced(JobId),
    /// The shell has something to tell this job's driver, if that is still there.
    WarnDriver(JobId, String),
    /// This many submitted commands are now running on this node. A drain waits for them as it does for actors.
    SubmittedJobs(usize),
    /// This node's job records have changed, or another node has taken them.
    JobRecordCopies(JobRecordCopies),
    /// The shell cannot dial that node, so this message about job records must take whatever route the router finds.
    SendJobHistory { to: NodeId, message: Blob },
    /// The machine is shutting down. The node drains with the default timeout, and leaves at once if no other node is
    /// staying.
    Drain,
    /// The node takes no more work, gives its present work this long, moves its replicas to other nodes, and then
    /// leaves.
    DrainWithin(Duration),
    /// Gives the drain that is under way a deadline: the node has left within this time, whatever it still holds. An earlier
    /// deadline stands.
    LeaveWithin(Duration),
    /// Someone has declared these nodes gone for good. One that is still running leaves as soon as it is heard from.
    Forget(Vec<NodeId>),
    /// The node tells its neighbours that it is leaving, and leaves at once.
    Leave,
}

#[derive(Debug)]
pub enum Effect {
    /// Frames for one link and lane must stay in order. If the link is down, the shell dials it, and may drop frames
    /// meanwhile.
    Send { link: Endpoint, frame: Frame },
    /// That node is dead. The shell closes its links and stops dialling it.
    Forget(NodeId),
    /// That node has left the membership, but may dial again. The shell closes its links and drops what is queued for
    /// it.
    Disconnect(NodeId),
    /// From now on, the shell sends heartbeats to exactly these nodes.
    Watch(Vec<Arc<Member>>),
    /// From now on, the heartbeats to exactly these nodes carry these notices.
    StallNotices(Vec<(NodeId, StallNotice)>),
    /// The shell measures how much CPU time this node can get, adding no load beyond `enough`, and answers with
    /// `SpeedMeasured`.
    TestSpeed { enough: Speed },
    /// The shell answers with `Attached` or `Exited`. `preload` is from the template of the task for which the worker
    /// is started.
    StartWorker { worker: OwnerId, job: JobId, preload: Blob },
    /// The shell answers with `Exited`.
    KillWorker(OwnerId),
    /// The shell answers with `IoDone`. It may run I/O jobs concurrently and in any order.
    Io { id: IoJobId, job: IoJob },
    /// The store no longer uses this file.
    Delete(FileId),
    /// Record this in the job history, if it concerns one of this node's drivers or submitted commands.
    Job { job: JobId, event: JobEvent },
    /// A program has recorded these, and the shell serves their totals.
    Metrics { job: JobId, changes: Vec<(Series, Measurement)> },
    /// A drain has run out of time. The shell ends the submitted commands, and reports that with `SubmittedJobs`.
    EndSubmittedJobs,
    /// The shell has the history's replicas confirm again that they have this node's job records.
    ConfirmJobRecords,
    /// That node's shell has sent this message with `SendJobHistory`.
    JobHistory { from: NodeId, message: Blob },
    /// The node has received the membership of the cluster that it joined.
    Joined,
    /// The node has said goodbye. The shell sends what is queued, and exits.
    Left,
}

/// How far the shell has got in sending this node's job records to other nodes. The times are by the shell's clock.
#[derive(Clone, Debug, Default)]
pub struct JobRecordCopies {
    /// When the records last changed, or `None` if there are none.
    pub changed_at: Option<Time>,
    /// Each of these nodes has all that this node had at that time, and has said so since, while it was not draining.
    pub complete_at: Map<NodeId, Time>,
    /// The shell is still waiting for its disk, which may have records that no other node has.
    pub is_reading_disk: bool,
    /// The records as they are now have been saved in a folder that is meant to outlive the node.
    pub is_on_lasting_disk: bool,
    /// This node knows of ids or stops, and no node that is staying has said since the drain began that it has them all.
    pub has_facts_to_hand_over: bool,
}

#[derive(Debug)]
pub enum JobEvent {
    /// The job's driver has sent this node a report.
    Reported(Box<DriverReport>),
    /// The driver has left this node for another, and has now moved this many times.
    DriverMovedOn { moves: u32 },
    /// The job has ended. A job that was stopped is reported on every node, and any job on the nodes that served it.
    Ended { was_stopped: bool },
}

/// One measurement of the memory that the node's workers use, and of the memory that is left. All amounts are in bytes.
#[derive(Clone, Debug, Default)]
pub struct MemorySample {
    /// What each attached worker and its child processes use, not counting the stored objects that they have mapped.
    pub workers: Vec<(OwnerId, u64)>,
    /// The shared memory that each worker has mapped, which is mostly the objects that it reads and writes. It is
    /// measured only while little memory is left.
    pub shared: Vec<(OwnerId, u64)>,
    /// What the objects in the node's store and cache take.
    pub stored: u64,
    /// What has been read ahead from the disk, and is dropped as soon as memory is short.
    pub read_ahead: u64,
    /// The size of the machine's memory, or a control group's limit if that is less.
    pub limit: u64,
    /// What is left of the machine's memory, or of a control group's memory if that is less.
    pub available: u64,
    /// The most that the workers may use together, if the node was started with such a limit.
    pub allowance: Option<u64>,
}

impl MemorySample {
    /// The workers must leave this fraction of the memory that they could reach unused. The margin thus grows with a
    /// node's own use. Of several nodes on one machine the node that uses most acts first, and a node that uses little
    /// does not kill its tasks for the sake of some other program.
    const MARGIN_DIVISOR: u64 = 16;
    /// A sixteenth of a small limit is used up between two samples. So the margin is at least this, or a quarter of all
    /// that the node uses if that is less.
    const SMALL_MARGIN: u64 = 64 << 20;

    /// Returns how much more the workers may use.
    pub fn headroom(&self) -> u64 {
        self.limit_after_freeing(0).saturating_sub(self.used())
    }

    pub(crate) fn are_workers_near_their_limit(&self) -> bool {
        self.headroom() < self.used() / 3
    }

    /// Returns whether less than twice the margin is left, so that every other use of memory should give way.
    pub fn is_machine_short(&self) -> bool {
        self.available < 2 * self.margin(self.used())
    }

    /// Returns how much memory the store keeps free by spilling. It is twice the workers' margin, counting the store as
    /// theirs, so that the store gives way before they reach their limit.
    pub fn kept_free(&self) -> u64 {
        2 * self.margin((self.used() + self.stored + self.read_ahead).saturating_add(self.available))
    }

    /// Returns the memory that all workers together may use, if `bytes` more become available than this sample shows.
    pub(crate) fn limit_after_freeing(&self, bytes: u64) -> u64 {
        let reachable = (self.used() + bytes).saturating_add(self.available);
        reachable.saturating_sub(self.margin(reachable)).min(self.allowance.unwrap_or(u64::MAX))
    }

    fn margin(&self, reachable: u64) -> u64 {
        (reachable / Self::MARGIN_DIVISOR).max(Self::SMALL_MARGIN.min((self.used() + self.in_objects()) / 4))
    }

    /// Returns what the node's objects take. A stored object that workers have mapped is counted more than once.
    pub(crate) fn in_objects(&self) -> u64 {
        self.stored + self.shared.iter().map(|&(_, bytes)| bytes).sum::<u64>()
    }

    fn used(&self) -> u64 {
        self.workers.iter().map(|&(_, bytes)| bytes).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct IoJobId(pub u64);

/// Names a spill file. One run of a node never reuses an id, and no run trusts the files of another run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct FileId(pub u64);

/// Work on bytes that is too slow for the core's thread.
#[derive(Debug)]
pub enum IoJob {
    /// Writes a new file that holds the extents back to back. It gives one empty result. A failure leaves no file.
    Spill { file: FileId, extents: Vec<Extent> },
    /// Works like `Spill`, but writes a run: see [`RunLayout`](super::RunLayout). Each row comes with its data. Unless
    /// the run `is_cached`, it is written and read past the kernel's page cache, which affects only speed.
    SpillRun { file: FileId, rows: Vec<RunRow>, data: Vec<Bytes>, is_cached: bool },
    /// Writes the next bytes of a file that will have this size. The first step makes the file, or leaves none if it fails. It gives
    /// one empty result.
    WriteStep { file: FileId, size: u64, from: u64, data: Bytes },
    /// Makes a file that holds only these rows of another, without moving a byte: the two share their blocks, and those
    /// that `to` does not need are freed when `from` is deleted. It gives one result: see [`IoJob::trimmed_to`].
    Trim { from: FileId, to: FileId, rows: Vec<KeptRow> },
    /// Gives one result for each extent.
    Load(Vec<Extent>, Access),
    /// Gives one result: a new buffer that holds the extents back to back.
    Pack(Vec<Extent>),
    /// Gives one result for each replica, which is what [`StoredPieces::verify`] returns.
    Verify(Vec<StoredPieces>),
}

/// Says what loaded bytes are for. It affects only speed and memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Pieces that are passed on to a reader, whose neighbours the next reader will want. A result may keep several times
    /// its size in memory.
    Passing,
    /// Such pieces, for one step of a bulk read. Nothing is read ahead for it where one index is worth a read by itself.
    Bulk,
    /// Pieces that may also be kept in a cache.
    Keeping,
    /// Whole parts or stripes, for which nothing is read ahead.
    Parts,
}

impl IoJob {
    /// A `Verify` has no more than this in memory.
    pub const VERIFY_AT_ONCE_BYTES: u64 = 16 << 20;

    /// Returns the result of a `Trim` after which the file will take this much of the disk.
    pub fn trimmed_to(size: u64) -> IoResult {
        Ok(Bytes::copy_from_slice(&size.to_be_bytes()))
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Spill { .. } | Self::SpillRun { .. } | Self::WriteStep { .. })
    }
}

/// Pieces of one record that lie back to back in the store.
#[derive(Debug)]
pub struct StoredPieces {
    pub record: RecordId,
    pub contents: Contents,
    pub extent: Extent,
}

impl StoredPieces {
    /// Checks every piece against its checksum, and gives an empty result or [`IoError::Damaged`]. It asks `read` for
    /// no more than a block at a time, so a piece of any size needs little memory.
    pub fn verify(&self, mut read: impl FnMut(Extent) -> IoResult) -> IoResult {
        let (mut window, mut window_start) = (Bytes::new(), 0);
        let mut bytes_at = |range: Range<u64>| {
            if range.end > window_start + window.len() as u64 {
                let end = self.extent.bytes().min(range.start + piece::BLOCK_BYTES as u64);
                (window, window_start) = (read(self.extent.slice(range.start..end))?, range.start);
            }
            Ok(segment::slice(&window, range.start - window_start..range.end - window_start))
        };
        for (index, place) in self.contents.iter() {
            if !piece::is_intact_at(place, self.record.object(index), &mut bytes_at)? {
                return Err(IoError::Damaged);
            }
        }
        Ok(Bytes::new())
    }
}

#[derive(Clone, Debug)]
pub enum Extent {
    Memory(Bytes),
    Disk { file: FileId, range: Range<u64> },
}

impl Extent {
    /// The part of this extent that lies at `place`, counting from its start.
    pub fn slice(&self, place: Range<u64>) -> Self {
        match self {
            Self::Memory(bytes) => Self::Memory(segment::slice(bytes, place)),
            Self::Disk { file, range } => {
                Self::Disk { file: *file, range: range.start + place.start..range.start + place.end }
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Disk { range, .. } => range.end - range.start,
        }
    }
}

pub type IoResult = Result<Bytes, IoError>;

/// Says why an I/O job failed, and so whether the replica that the job was reading is still worth keeping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoError {
    /// A spill file is missing, or is shorter than it was written. The bytes that were asked for are lost.
    Damaged,
    /// A write has found no space on the disk.
    Full,
    /// Any other error, such as a lack of descriptors or memory, or an `EIO`. It says nothing about the replica.
    Transient,
}
