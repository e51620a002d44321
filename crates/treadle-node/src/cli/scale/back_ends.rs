//! The commands with which machines are started, stopped and listed.

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, io};

use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::{Value, json};
use treadle_node::timing::MACHINE_LISTING_LIMIT;

use super::planner::{Listed, Listing};
use super::{JOIN_VARIABLE, MACHINE_LABEL, MACHINE_VARIABLE};
use crate::cli::Error;

#[derive(Debug)]
pub enum BackEnd {
    /// Each machine is a job that runs this script.
    Slurm(PathBuf),
    /// Each machine is a Pod made from this manifest. A controller would choose for itself which Pod to remove.
    Kubernetes(Value),
    Commands {
        start: String,
        stop: String,
    },
}

impl BackEnd {
    pub fn slurm(script: &Path) -> Result<Self, Error> {
        script.canonicalize().map(Self::Slurm).map_err(Error::file(script))
    }

    pub fn kubernetes(path: &Path) -> Result<Self, Error> {
        let invalid = |cause: String| Error::PodManifest { path: path.to_owned(), cause };
        let text = fs::read_to_string(path).map_err(Error::file(path))?;
        let pod: Value = read_as_kubectl_does(&text).map_err(|error| invalid(error.to_string()))?;
        let is_map = |value: &Value| value.is_null() || value.is_object();
        let is_container = |it: &Value| it.is_object() && (it["env"].is_null() || it["env"].is_array());
        if pod["kind"] != "Pod" {
            Err(invalid(format!("its kind is {}", pod["kind"])))
        } else if !is_map(&pod["metadata"]) || !is_map(&pod["metadata"]["labels"]) {
            Err(invalid("its metadata and its labels must be maps".to_owned()))
        } else if !pod["spec"]["containers"].as_array().is_some_and(|all| all.iter().all(is_container)) {
            Err(invalid("it needs a list of containers, each with a list as its `env`".to_owned()))
        } else {
            Ok(Self::Kubernetes(pod))
        }
    }

    pub fn start(&self, machine: &str, join: &str) -> io::Result<Command> {
        let variables = [(MACHINE_VARIABLE, machine), (JOIN_VARIABLE, join)];
        let mut start = match self {
            Self::Slurm(script) => {
                let mut sbatch = command(&["sbatch", "--quiet", "--export=ALL", "--no-requeue", "--job-name", machine]);
                sbatch.arg(script);
                sbatch
            }
            Self::Kubernetes(template) => {
                let mut manifest = fs::File::from(memfd_create("pod", MemfdFlags::CLOEXEC)?);
                manifest.write_all(pod(template, machine, &variables).to_string().as_bytes())?;
                manifest.rewind()?;
                let mut create = kubectl(template, &["create", "--filename=-"]);
                create.stdin(manifest);
                create
            }
            Self::Commands { start, .. } => command(&["sh", "-c", start]),
        };
        start.envs(variables);
        Ok(start)
    }

    pub fn stop(&self, machine: &str) -> Command {
        let mut stop = match self {
            Self::Slurm(_) => unfiltered("SCANCEL_", &["scancel", "--me", "--name", machine]),
            Self::Kubernetes(pod) => kubectl(pod, &["delete", "pod", machine, "--wait=false", "--ignore-not-found"]),
            Self::Commands { stop, .. } => command(&["sh", "-c", stop]),
        };
        stop.env(MACHINE_VARIABLE, machine);
        stop
    }

    /// Lists the machines of every pool, or returns `None` if this back end cannot.
    pub fn list(&self) -> Result<Option<Listing>, Error> {
        Ok(match self {
            Self::Slurm(_) => {
                let jobs = output_of(
                    unfiltered("SQUEUE_", &["squeue", "--me", "--all", "--noheader", "--format=%T %j"]),
                    MACHINE_LISTING_LIMIT,
                )?;
                let state_of = |state| match state {
                    "PENDING" | "CONFIGURING" => Listed::Queued,
                    "COMPLETING" => Listed::Stopping,
                    _ => Listed::Running,
                };
                let jobs = jobs.lines().filter_map(|line| line.split_once(' '));
                Some(jobs.map(|(state, name)| (name.to_owned(), state_of(state))).collect())
            }
            Self::Kubernetes(template) => {
                let pods = output_of(
                    kubectl(template, &["get", "pods", "--output=json", "--selector", MACHINE_LABEL]),
                    MACHINE_LISTING_LIMIT,
                )?;
                let unreadable = || Error::BackEnd { program: "kubectl".into(), cause: "it listed no Pods".into() };
                let pods: Value = serde_json::from_str(&pods).map_err(|_| unreadable())?;
                Some(pods["items"].as_array().ok_or_else(unreadable)?.iter().filter_map(listed_pod).collect())
            }
            Self::Commands { .. } => None,
        })
    }
}

/// kubectl reads YAML 1.1, in which a file's mode such as 0440 is a number.
fn read_as_kubectl_does(text: &str) -> Result<Value, serde_saphyr::Error> {
    serde_saphyr::from_str_with_options(text, serde_saphyr::options! { legacy_octal_numbers: true })
}

fn pod(template: &Value, machine: &str, variables: &[(&str, &str)]) -> Value {
    let mut pod = template.clone();
    pod["metadata"]["name"] = machine.into();
    pod["metadata"]["labels"][MACHINE_LABEL] = machine.into();
    // A node that was restarted after its drain would take new work, just before its Pod was deleted.
    pod["spec"]["restartPolicy"] = "Never".into();
    for container in pod["spec"]["containers"].as_array_mut().into_iter().flatten() {
        let added = variables.iter().map(|(name, value)| json!({"name": name, "value": value}));
        container["env"] = added.chain(container["env"].as_array().into_iter().flatten().cloned()).collect();
    }
    pod
}

fn listed_pod(pod: &Value) -> Option<(String, Listed)> {
    let state = match pod["status"]["phase"].as_str() {
        _ if !pod["metadata"]["deletionTimestamp"].is_null() => Listed::Stopping,
        Some("Succeeded" | "Failed") => Listed::Ended,
        Some("Pending") if pod["spec"]["nodeName"].is_null() => Listed::Queued,
        _ => Listed::Running,
    };
    Some((pod["metadata"]["name"].as_str()?.to_owned(), state))
}

fn kubectl(pod: &Value, arguments: &[&str]) -> Command {
    let mut kubectl = command(&["kubectl"]);
    kubectl.args(arguments);
    kubectl.args(pod["metadata"]["namespace"].as_str().map(|namespace| format!("--namespace={namespace}")));
    kubectl
}

/// Slurm's commands take filters from the variables with this prefix, which would hide some of the scaler's jobs.
fn unfiltered(prefix: &str, words: &[&str]) -> Command {
    let mut command = command(words);
    for (name, _) in env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(prefix.as_bytes())) {
        command.env_remove(name);
    }
    command
}

fn command(words: &[&str]) -> Command {
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).stdin(Stdio::null());
    command
}

/// Kills the command if it has not ended within `limit`.
#[tokio::main(flavor = "current_thread")]
async fn output_of(command: Command, limit: Duration) -> Result<String, Error> {
    let program = command.get_program().to_string_lossy().into_owned();
    let output = tokio::process::Command::from(command).kill_on_drop(true).output();
    let cause = match tokio::time::timeout(limit, output).await {
        Ok(Ok(output)) if output.status.success() => return Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
        Ok(Ok(output)) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        Ok(Err(error)) => format!("{error}. Check that it is on PATH"),
        Err(_) => format!("it gave no answer in {limit:?}. Check that it can reach its server"),
    };
    Err(Error::BackEnd { program, cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_means_what_it_does_to_kubectl() {
        let read =
            read_as_kubectl_does("a: &a {mode: 0440, text: '0440', flag: yes}\nb: {<<: *a, flag: 'no', cpu: 0.5}");
        let (a, b) = (
            json!({"mode": 288, "text": "0440", "flag": true}),
            json!({"mode": 288, "text": "0440", "flag": "no", "cpu": 0.5}),
        );
        assert_eq!(read.unwrap(), json!({"a": a, "b": b}));
    }

    #[test]
    fn a_listing_that_hangs_is_given_up_on() {
        let error = output_of(command(&["sleep", "600"]), Duration::from_millis(10)).unwrap_err();
        assert!(error.to_string().starts_with("`sleep` failed: it gave no answer"), "{error}");
    }
}
