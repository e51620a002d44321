//! What goes into a node, and what comes out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::protocol::frame::{Frame, Lane};
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::link_quality::{LinkSample, StallNotice};
use crate::protocol::member::Member;
use crate::protocol::speed::Speed;
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub enum Event {
    /// `link` is who is at the other end of the link, not who wrote the frame.
    Frame { link: Endpoint, frame: Frame },
    /// A handshake with this node succeeded, in either direction.
    HandshakeCompleted(Arc<Member>),
    /// The node at the address that we were told to join through is this one.
    JoinThrough(Arc<Member>),
    /// Nothing listens at this node's address. A firewall can say that too, so it is no proof of death.
    Refused(NodeId),
    /// Another node answers at its address, or nothing does and the address is loopback.
    ProvedDead(NodeId),
    /// A node called our address, but wanted another node, and no link was made.
    MisdirectedDial { caller: Arc<Member>, wanted: NodeId },
    /// These nodes answered a heartbeat after these round trips, and their core loops are making progress.
    Heartbeats(Vec<(NodeId, Duration)>),
    /// A heartbeat from this node carried a notice.
    StallNotice(NodeId, StallNotice),
    /// How our link to a node has fared. Every bad sample is reported, and good ones while a test transfer is under way.
    LinkSample { node: NodeId, lane: Lane, sample: LinkSample },
    /// A speed test has ended. `burned` is the CPU time that the test itself used.
    SpeedMeasured { speed: Speed, burned: Duration },
    /// A worker that we started, or a driver, has a link to us. `moves` counts a driver's earlier attachments.
    Attached { owner: OwnerId, moves: u32 },
    /// Bytes have come from this driver that do not yet make a frame. At most once a beat.
    MidFrame(OwnerId),
    /// A driver's link ended. That is only silence: a proxy or a firewall can close the link of a driver that lives.
    Detached(OwnerId),
    /// The operating system says that a signal has stopped this worker.
    WorkerStopped(OwnerId),
    /// The process is gone, or could not be started. Comes after the last frame that it sent.
    Exited { owner: OwnerId, reason: String },
    /// An I/O job is still moving bytes to or from the disk. A long job says so about once a beat.
    IoProgress(IoJobId),
    /// An I/O job has ended. Each kind of [`IoJob`] says what results it gives.
    IoDone { id: IoJobId, results: Vec<IoResult> },
    /// The machine is short of memory: retire idle workers.
    MemoryPressure,
    /// End this job on every node, and tell its driver so.
    StopJob(JobId),
    /// The machine is shutting down: drain with the default timeout, and leave at once if no other node is staying.
    Drain,
    /// Take no more work, give the work that is here this long, move the copies to other nodes, and then leave.
    DrainWithin(Duration),
    /// Tell the neighbours that this node is going, now.
    Leave,
}

#[derive(Debug)]
pub enum Effect {
    /// Frames for one link and lane stay in order. If the link is down, dial it; frames may be dropped meanwhile.
    Send { link: Endpoint, frame: Frame },
    /// This node is dead: close its links, and stop dialling it.
    Forget(NodeId),
    /// This node has left the membership, but may call again: close its links, and drop what is queued for it.
    Disconnect(NodeId),
    /// From now on, send heartbeats to exactly these nodes.
    Watch(Vec<Arc<Member>>),
    /// From now on, the heartbeats to exactly these nodes carry these notices.
    StallNotices(Vec<(NodeId, StallNotice)>),
    /// Measure how much CPU time this node can get, adding no load beyond `enough`. Answered by `SpeedMeasured`.
    TestSpeed { enough: Speed },
    /// Answered by `Attached` or `Exited`. `preload` is from the template of the task that the worker is started for.
    StartWorker { worker: OwnerId, preload: Blob },
    /// Answered by `Exited`.
    KillWorker(OwnerId),
    /// Answered by `IoDone`. I/O jobs may run in any order, and at once.
    Io { id: IoJobId, job: IoJob },
    /// Nobody reads this file any more.
    Delete(FileId),
    /// The node has the roster of the cluster that it joined.
    Joined,
    /// The node has said goodbye: send what is queued, and exit.
    Left,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct IoJobId(pub u64);

/// A spill file. Never reused by one run of a node, and never believed by another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct FileId(pub u64);

/// Work on bytes that is too slow for the core's thread.
#[derive(Debug)]
pub enum IoJob {
    /// Writes a new file that holds the extents back to back. It gives one empty result. A failure leaves no file.
    Spill { file: FileId, extents: Vec<Extent>, caching: Caching },
    /// Gives one result for each extent.
    Load(Vec<Extent>),
    /// Gives one result: a new buffer that holds the extents back to back.
    Pack(Vec<Extent>),
}

/// Which bytes of a new file are worth keeping in the kernel's cache. It affects only speed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caching {
    All,
    Only(Range<u64>),
}

#[derive(Clone, Debug)]
pub enum Extent {
    Memory(Bytes),
    Disk { file: FileId, range: Range<u64> },
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Disk { range, .. } => range.end - range.start,
        }
    }
}

pub type IoResult = Result<Bytes, IoError>;

/// Why an I/O job failed, and so whether the copy that it was reading is still worth keeping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoError {
    /// A spill file is missing, or is shorter than it was written. The copy in it is lost.
    Damaged,
    /// Any other error, such as a lack of descriptors, memory or space, or an `EIO`. It says nothing about the copy.
    Transient,
}
