//! What an attempt may have done beside making its result, and what its worker had seen beside its inputs.

use serde::{Deserialize, Serialize};

use crate::protocol::ids::OwnerId;

/// Whether a worker finds out if a function's attempts have side effects. Only the tasks that ask for that pay for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EffectPolicy {
    #[default]
    Ignored,
    Watched,
}

/// One reason why an attempt's result cannot stand in for running it. Using the network and printing are not among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SideEffect {
    Unknown,
    WroteFile,
    StartedProcess,
    LeftThread,
    CalledTreadle,
    ReadNewFile,
    UnknownModule,
    SawTooMuch,
    ChangedGlobal,
}

impl SideEffect {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Unknown => "its worker could not tell whether it had an effect",
            Self::WroteFile => "it changed a file, or its worker had one open for writing",
            Self::StartedProcess => "it or an earlier task of its worker started a process",
            Self::LeftThread => "its worker had a thread that was still to finish",
            Self::CalledTreadle => {
                "it or an earlier task of its worker submitted or cancelled a task, used an actor, or pickled a ref"
            }
            Self::ReadNewFile => {
                "its worker had looked at a file or a folder that is newer than the start of the script"
            }
            Self::ChangedGlobal => "it or an earlier task of its worker changed a global of one of your modules",
            Self::SawTooMuch => "its worker had looked at more paths than can be recorded",
            Self::UnknownModule => {
                "its worker had a module of yours that the driver has not found, or has another copy of"
            }
        }
    }
}

/// What a call finds out about a folder. For a file the two are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Look {
    Contents,
    Existence,
}

/// What a worker has found at a path, as a hash that only the extension can make.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sighting {
    Path {
        path: Vec<u8>,
        look: Look,
        state: u64,
    },
    /// Python's source goes by its text, since each machine may have its own copy.
    Source {
        path: Vec<u8>,
        text: u64,
    },
    /// A machine's own libraries and settings can be compared only by a driver that has the same `view` of the file systems.
    MachinesOwn {
        path: Vec<u8>,
        look: Look,
        state: u64,
        view: u64,
    },
    /// Data in a node's copy of the job's files. Each life gets new copies, and each call's key covers what they start with.
    ShippedFiles,
}

/// A worker's first so many sightings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub worker: OwnerId,
    pub count: usize,
}

/// What a worker had seen when it made a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sightings {
    pub horizon: Horizon,
    /// The last ones, which came with none of its earlier results.
    pub latest: Vec<Sighting>,
}

impl Sightings {
    pub(crate) fn bytes(&self) -> usize {
        let of_path = |sighting: &Sighting| match sighting {
            Sighting::Path { path, .. } | Sighting::Source { path, .. } | Sighting::MachinesOwn { path, .. } => {
                path.len()
            }
            Sighting::ShippedFiles => 0,
        };
        size_of_val(&self.latest[..]) + self.latest.iter().map(of_path).sum::<usize>()
    }
}
