//! What an attempt may have done beside making its result.

use serde::{Deserialize, Serialize};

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
}

impl SideEffect {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Unknown => "its worker could not tell whether it had an effect",
            Self::WroteFile => "it changed a file, or its worker had one open for writing",
            Self::StartedProcess => "it started a process, or its worker had one running",
            Self::LeftThread => "its worker had a thread that was still to finish",
            Self::CalledTreadle => {
                "it submitted or cancelled a task, used an actor or a published name, or pickled a ref"
            }
            Self::ReadNewFile => {
                "its worker had looked at a file or a folder that is newer than the start of the script"
            }
            Self::UnknownModule => {
                "its worker had a module of yours that the driver has not found, or has another copy of"
            }
        }
    }
}
