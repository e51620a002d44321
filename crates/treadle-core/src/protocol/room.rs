//! How jobs tell each other what room they need in the stores and on the disks, and what a node tells its owners of that.
//! `node/room` has the rules. Every size here includes both copies.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::timing::{WAIT_FOR_IDLE_JOBS, WAIT_IN_DEADLOCK};

/// From the state that says most about a job to the one that says least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    /// Tasks wait for room, and nothing is running that could free any.
    Blocked,
    Working,
    /// There is no sign that the room will ever be given back.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomNeed {
    pub job: JobId,
    pub user: Arc<str>,
    /// What the owner's objects take, but for those that would give way.
    pub held: u64,
    /// The part of that which a driver's workers own and have returned to it. Their own claims may count it too.
    pub held_in_workers: u64,
    /// What they will take once its ready tasks have run. It is at least `held`.
    pub need: u64,
    pub activity: Activity,
}

/// A large job's place in the line. The numbers come from a Lamport clock that the claims share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub arrival: u64,
    /// When the job was admitted. For a job that waits, when it arrived, or when an earlier job of its user was last admitted.
    pub turn: u64,
    pub is_admitted: bool,
}

/// One owner's need, as its node gossips it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomClaim {
    pub owner: OwnerId,
    pub sequence: u64,
    /// `None` withdraws the claim.
    pub need: Option<RoomNeed>,
    pub place: Option<Place>,
}

/// What a node's spill files may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSize {
    pub bytes: u64,
    /// The file system whose free space sets that size, and which other nodes of the machine may use too. It is `None` if the
    /// node's own limit sets the size.
    pub device: Option<u64>,
}

/// A node's disk, as the node gossips it. Of a shared file system, `size` has only this node's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskNotice {
    pub node: NodeId,
    pub sequence: u64,
    pub size: DiskSize,
}

/// Why waiting for the jobs that are at work will not give a job its room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impasse {
    TooLarge,
    IdleHolders,
    Deadlock,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    #[default]
    Go,
    Wait,
    /// The job's waiting tasks fail if this ruling lasts.
    Stuck(Impasse),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub job: JobId,
    pub user: Arc<str>,
    pub bytes: u64,
    pub is_idle: bool,
}

/// What a node tells one of its owners.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomVerdict {
    pub ruling: Ruling,
    /// Whether any job waits for room.
    pub is_crowded: bool,
    /// The room of all the nodes that answer. It is zero in a verdict for an owner that has stated no need.
    pub capacity: u64,
    /// Whether no more room can be expected: every node answers and has measured its disk, and no scaler is at work.
    pub is_capacity_final: bool,
    /// What the whole job needs.
    pub need: u64,
    /// How much an owner that waits may store for now, to show that it drops its results.
    pub window: u64,
    /// The other jobs that hold most, or have been promised most. Only a job that waits is told of them.
    pub holders: Vec<Holder>,
    pub further_holders: u32,
}

impl RoomVerdict {
    /// For how long an impasse must last before the job's waiting tasks fail.
    pub fn patience(&self, impasse: Impasse) -> Duration {
        let may_be_given_room = match impasse {
            Impasse::TooLarge => false,
            Impasse::IdleHolders => true,
            Impasse::Deadlock => self.holders.iter().any(|holder| holder.is_idle),
        };
        if may_be_given_room || !self.is_capacity_final { WAIT_FOR_IDLE_JOBS } else { WAIT_IN_DEADLOCK }
    }

    /// The error of the tasks that are refused.
    pub fn refusal(&self, impasse: Impasse) -> String {
        let (need, capacity, seconds) =
            (ByteSize(self.need), ByteSize(self.capacity), self.patience(impasse).as_secs());
        let advice = "Drop refs that are no longer needed, work on less data at a time, add nodes, or give them more space or a \
                      higher --spill-limit";
        match impasse {
            Impasse::TooLarge => format!(
                "This job needs about {need} for its results and their copies, and the cluster's stores and disks hold only \
                 {capacity}. {advice}."
            ),
            Impasse::IdleHolders => format!(
                "This job has waited {seconds} s for {self}. The idle jobs have made no progress in that time. Ask their users \
                 to drop their refs, or end them with `treadle stop JOB`."
            ),
            Impasse::Deadlock => format!(
                "This job waits for {self}. Those jobs have outgrown their estimates and wait too, so this one, the newest, \
                 gives way. Run it again when they have ended."
            ),
        }
    }
}

/// Completes "The job waits for ...".
impl fmt::Display for RoomVerdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (need, capacity) = (ByteSize(self.need), ByteSize(self.capacity));
        write!(formatter, "room in the stores and on the disks: it needs {need} of the cluster's {capacity}")?;
        for (nth, Holder { job, user, bytes, is_idle }) in self.holders.iter().enumerate() {
            let (lead, idle) = (if nth == 0 { "; " } else { ", " }, if *is_idle { "idle " } else { "" });
            write!(formatter, "{lead}{}'s {idle}job {job} has {}", user.escape_debug(), ByteSize(*bytes))?;
        }
        if self.further_holders > 0 {
            write!(formatter, ", and {} more jobs have less", self.further_holders)?;
        }
        Ok(())
    }
}
