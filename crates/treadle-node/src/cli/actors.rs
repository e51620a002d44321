//! `treadle actors`, and what the keepers of detached actors need of the command line. The rules for shared names are in
//! the Python package, so the command runs that as a driver.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use treadle_core::protocol::ids::JobId;

use super::cluster::ClusterOptions;
use super::{Error, say};

#[derive(Debug, clap::Args)]
pub struct Actors {
    /// End the detached actor or placement group that has this name, or this job
    #[arg(long, value_name = "NAME")]
    end: Option<String>,
    /// Look only in this namespace
    #[arg(long)]
    namespace: Option<String>,
    /// Print the list as JSON
    #[arg(long, conflicts_with = "end")]
    json: bool,
    #[arg(long, hide = true, env = "TREADLE_PYTHON", default_value = "python3")]
    python: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Actors {
    pub fn run(self) -> Result<(), Error> {
        self.cluster.connect_to_cluster()?;
        let request = serde_json::json!({
            "address": self.cluster.address,
            "end": self.end,
            "namespace": self.namespace,
            "as_json": self.json,
        });
        let mut command = Command::new(&self.python);
        command.args(["-P", "-m", "treadle._detached.command"]).arg(request.to_string()).args(self.cluster.key_file);
        let cause = command.env("TREADLE_JOB_NAME", "treadle-actors").env_remove("TREADLE_RESUME").exec();
        Err(Error::RunPython { python: self.python, cause })
    }
}

/// Prints whether a submitted job has ended and will not be started again.
#[derive(Debug, clap::Args)]
pub struct HasEnded {
    #[arg(value_parser = |id: &str| JobId::parse(id).ok_or("it is not a job's id"))]
    job: JobId,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl HasEnded {
    pub fn run(self) -> Result<(), Error> {
        say(self.cluster.connect_to_cluster()?.has_ended(self.job)?)
    }
}
