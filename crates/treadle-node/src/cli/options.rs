//! The options that `treadle up` and `treadle node` share, and their defaults.

use std::collections::BTreeMap;
use std::env;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;

use bytesize::ByteSize;
use treadle_core::protocol::labels::{ACCELERATOR_TYPE_LABEL, Labels, ZONE_LABEL, check_label};
use treadle_core::protocol::resources::{CPU, GPU, MEMORY, Resources};
use treadle_net::{ClusterKey, discovery};

use super::scale::{MACHINE_LABEL, MACHINE_VARIABLE};
use super::{labels, machine};

/// The store's default share leaves the larger part of the memory to the workers.
const STORE_PERCENT: u64 = 40;
const SMALLEST_STORE: ByteSize = ByteSize::mib(1);
/// This limit is far beyond any real amount, and small enough that a whole cluster's amounts add up without overflow.
const LARGEST_AMOUNT: f64 = 1e12;

pub type Amounts = BTreeMap<String, f64>;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// CPUs for each node [default: the machine's, shared out]
    #[arg(long, value_name = "N", value_parser = amount, allow_negative_numbers = true)]
    pub cpus: Option<f64>,
    /// GPUs for each node [default: the machine's for a single node, else 0]
    #[arg(long, value_name = "N", value_parser = amount, allow_negative_numbers = true)]
    pub gpus: Option<f64>,
    /// Custom resources for each node, as '{"licence": 2}' or as licence=2,ssd=1
    #[arg(long, value_name = "AMOUNTS", value_parser = amounts)]
    pub resources: Option<Amounts>,
    /// The rack, availability zone or spot pool that may fail as a whole. An object's two copies go to two zones
    #[arg(long, value_name = "NAME", value_parser = labels::zone)]
    pub zone: Option<String>,
    /// Labels for each node, by which tasks and actors select nodes, as in team=a,disk=ssd
    #[arg(long, value_name = "LABELS", value_parser = labels::from_text)]
    pub labels: Option<Labels>,
    /// A YAML file of labels for each node. --labels overrides it
    #[arg(long, value_name = "FILE", value_parser = labels::from_file)]
    pub labels_file: Option<Labels>,
    /// Memory for each node's objects, as in 4GiB or 10%; more spills to disk [default: 40%, shared out]
    #[arg(long, value_name = "SIZE", value_parser = memory_bytes)]
    pub object_store_memory: Option<u64>,
    // This spares a first job the first touch of its pages, which costs 0.4 to 2.5 s for each GiB. It is off on a machine
    // that has other uses, where an idle node should be small. Turn it on in a container with a memory limit of its own. See
    // journal/warm-store.md.
    /// How much of that memory each node obtains in advance, and keeps until something else needs it [default: all, if
    /// the nodes have all of the machine's CPUs and listen beyond loopback; else 0]
    #[arg(long, value_name = "SIZE", value_parser = byte_size)]
    pub warm_memory: Option<u64>,
    /// Disk for each node's spilled objects, as in 100GiB [default: all that is free, but for a reserve of up to 2 GiB]
    #[arg(long, value_name = "SIZE", value_parser = byte_size)]
    pub spill_limit: Option<u64>,
    /// Memory for each node's workers, as in 8GiB or 50%; beyond it, a task is killed [default: all that is free]
    #[arg(long, value_name = "SIZE", value_parser = memory_bytes)]
    pub memory: Option<u64>,
    /// How many nodes share this machine. `treadle up` passes it to its nodes, which divide the `memory` resource by it.
    #[arg(long, hide = true, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_on_machine: u16,
    /// Join the cluster of the node at this address, instead of starting a new one. Of several, separated by commas,
    /// one that answers is enough, and the node's own is passed over
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub join: Vec<String>,
    // Listening beyond loopback lets other machines join and connect, so there is no gain to measure. It is off for a
    // new cluster so that one started for local work offers nothing to the network. Turn it on for a cluster of several
    // machines, or for remote drivers. See journal/security.md.
    /// The IP address to listen on [default: 127.0.0.1, or the one that faces --join]
    #[arg(long, value_name = "IP")]
    pub listen: Option<IpAddr>,
    /// The first node's port, for both TCP and UDP; further nodes count up from it [default: any free]
    #[arg(long, visible_alias = "first-port")]
    pub port: Option<u16>,
    /// The first node's port for metrics and the dashboard; further nodes count up from it [default: any free]
    #[arg(long, value_name = "PORT")]
    pub http_port: Option<u16>,
    /// The name by which other machines reach this one [default: the listen address; for 0.0.0.0, the host name]
    #[arg(long, value_name = "HOST", value_parser = host)]
    pub advertise: Option<String>,
    /// The cluster's key, made by `treadle key` [default: that of the local cluster joined, else TREADLE_KEY_FILE,
    /// else a new one]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// The folder in which the history of jobs outlives a restart of every node. Nodes may share one [default: inside
    /// --dir; else, for a cluster with a key file, inside ~/.local/state/treadle; else the history ends with the cluster]
    #[arg(long, value_name = "FOLDER", overrides_with = "history_dir")]
    pub history_dir: Option<PathBuf>,
    // With a deadline, a node hands over what it can before its machine is taken away, and the cluster hears at once that it
    // has gone. There is none by default, because a drain that is cut short can lose data. Set it wherever SIGTERM is followed by
    // a kill. See journal/drain-deadlines.md.
    /// After SIGTERM, leave within this time, even if something is lost. Give the notice that the machine gets before it is
    /// taken away [default: stay until everything is handed over]
    #[arg(long, value_name = "SECONDS")]
    pub drain_deadline: Option<u32>,
    /// The name that `treadle scale` gave this machine, by which it stops the machine once the node has left
    #[arg(long, value_name = "NAME", env = MACHINE_VARIABLE, value_parser = machine_name)]
    pub machine_name: Option<String>,
    /// The Python that runs tasks. It must have Treadle installed
    #[arg(long, value_name = "PROGRAM", env = "TREADLE_PYTHON", default_value = "python3")]
    pub python: PathBuf,
}

impl NodeOptions {
    /// Fills in the defaults for one of `nodes` nodes that share the machine.
    pub fn shared_among(self, nodes: u16) -> Self {
        Self {
            cpus: self.cpus.or(Some((machine::cpus() / u32::from(nodes)).max(1).into())),
            gpus: self.gpus.or((nodes > 1).then_some(0.0)),
            object_store_memory: Some(self.object_store_memory.unwrap_or_else(|| default_store(nodes))),
            nodes_on_machine: nodes,
            ..self
        }
    }

    pub fn resources(&self) -> Resources {
        let cpus = self.cpus.unwrap_or_else(|| machine::cpus().into());
        let gpus = self.gpus.unwrap_or_else(|| machine::gpus().into());
        let named = self.resources.iter().flatten().map(|(name, &amount)| (name.as_str(), amount));
        let accelerator = self.gpu_model().map(|model| format!("accelerator_type:{model}"));
        let named = accelerator.iter().map(|name| (name.as_str(), 1.0)).chain(named);
        let share_of_machine = machine::memory() / u64::from(self.nodes_on_machine);
        let memory = self.memory.unwrap_or_else(|| share_of_machine.saturating_sub(self.store_bytes()));
        Resources::from_amounts(named.chain([(CPU, cpus), (GPU, gpus), (MEMORY, memory as f64)]))
    }

    pub fn labels(&self) -> Labels {
        let detected = self.gpu_model().map(|model| (ACCELERATOR_TYPE_LABEL.to_owned(), model));
        detected
            .into_iter()
            .chain([&self.labels_file, &self.labels].into_iter().flatten().flat_map(Labels::clone))
            .chain(self.zone.clone().map(|name| (ZONE_LABEL.to_owned(), name)))
            .chain(self.machine_name.clone().map(|name| (MACHINE_LABEL.to_owned(), name)))
            .collect()
    }

    /// Returns the model of the machine's GPUs, unless the node offers none of them.
    fn gpu_model(&self) -> Option<String> {
        machine::gpu_model().filter(|_| self.gpus.unwrap_or_else(|| machine::gpus().into()) > 0.0)
    }

    pub fn store_bytes(&self) -> u64 {
        self.object_store_memory.unwrap_or_else(|| default_store(1))
    }

    pub fn warm_bytes(&self) -> u64 {
        let cpus = self.cpus.unwrap_or_else(|| machine::cpus().into()) * f64::from(self.nodes_on_machine);
        // SAFETY: this only reads a number. Unlike `machine::cpus`, it counts the CPUs beyond this process's limits too.
        let has_the_machine = cpus >= unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) } as f64;
        let by_default = if has_the_machine && !self.listen().is_loopback() { u64::MAX } else { 0 };
        self.warm_memory.unwrap_or(by_default).min(self.store_bytes())
    }

    pub fn listen(&self) -> IpAddr {
        let facing = || self.join.iter().find_map(|seed| machine::address_facing(seed));
        self.listen.or_else(facing).unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    pub fn advertise(&self) -> String {
        match (&self.advertise, self.listen()) {
            (Some(name), _) => name.clone(),
            (None, listen) if listen.is_unspecified() => treadle_net::host_name(),
            (None, listen) => listen.to_string(),
        }
    }

    /// Returns the folder for the job history of a node that has no folder of its own to keep it in. A cluster is known
    /// by its key, so only a cluster that is given a key file can be started again, and has a default folder.
    pub fn lasting_history_dir(&self) -> Option<PathBuf> {
        self.history_dir.clone().or_else(|| {
            let key = ClusterKey::load(&self.key_file.clone().or_else(discovery::key_file_from_env)?).ok()?;
            let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
            let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
            Some(state.join(format!("treadle/job-history-{:016x}", u64::from_be_bytes(key.fingerprint()))))
        })
    }

    /// Returns the arguments that give `treadle node` these same options.
    pub fn arguments(&self) -> impl Iterator<Item = String> {
        fn flag(name: &str, value: Option<impl ToString>) -> Option<String> {
            value.map(|value| format!("--{name}={}", value.to_string()))
        }
        let flags = [
            flag("cpus", self.cpus),
            flag("gpus", self.gpus),
            flag("resources", self.resources.as_ref().map(|amounts| serde_json::json!(amounts))),
            flag("labels", Some(self.labels()).filter(|it| !it.is_empty()).map(|it| serde_json::json!(it))),
            flag("object-store-memory", self.object_store_memory),
            flag("warm-memory", self.warm_memory),
            flag("spill-limit", self.spill_limit),
            flag("memory", self.memory),
            flag("nodes-on-machine", Some(self.nodes_on_machine)),
            flag("join", (!self.join.is_empty()).then(|| self.join.join(","))),
            flag("listen", self.listen),
            flag("port", self.port),
            flag("http-port", self.http_port),
            flag("advertise", self.advertise.as_ref()),
            flag("key-file", self.key_file.as_ref().map(|path| path.display())),
            flag("history-dir", self.history_dir.as_ref().map(|path| path.display())),
            flag("drain-deadline", self.drain_deadline),
            flag("python", Some(self.python.display())),
        ];
        flags.into_iter().flatten()
    }
}

fn byte_size(text: &str) -> Result<u64, String> {
    text.parse().map(|size: ByteSize| size.as_u64()).map_err(|_| "give a size, as in 100GiB".to_owned())
}

fn default_store(nodes: u16) -> u64 {
    (machine::memory() / 100 * STORE_PERCENT / u64::from(nodes)).max(SMALLEST_STORE.as_u64())
}

pub fn amount(text: &str) -> Result<f64, String> {
    let amount = text.trim().parse().ok().filter(|amount| (0.0..=LARGEST_AMOUNT).contains(amount));
    amount.ok_or_else(|| format!("give a number from 0 to {LARGEST_AMOUNT:e}"))
}

pub fn amounts(text: &str) -> Result<Amounts, String> {
    let pairs: Option<Vec<(String, String)>> = match serde_json::from_str::<Amounts>(text) {
        Ok(amounts) => Some(amounts.into_iter().map(|(name, amount)| (name, amount.to_string())).collect()),
        Err(_) => text.split(',').map(|pair| pair.split_once('=').map(|(a, b)| (a.trim().into(), b.into()))).collect(),
    };
    let check = |(name, text): (String, String)| match name.as_str() {
        CPU | GPU => Err(format!("set {name}s with --{}s", name.to_lowercase())),
        MEMORY => Err("set memory with --memory".to_owned()),
        "" => Err("every resource needs a name".to_owned()),
        _ => amount(&text).map(|amount| (name, amount)),
    };
    pairs.ok_or(r#"write it as '{"licence": 2}' or as licence=2,ssd=1"#)?.into_iter().map(check).collect()
}

fn memory_bytes(text: &str) -> Result<u64, String> {
    let bytes = match text.strip_suffix('%') {
        Some(percent) => amount(percent).ok().map(|percent| (machine::memory() as f64 * percent / 100.0) as u64),
        None => text.parse().ok().map(|size: ByteSize| size.as_u64()),
    };
    let bytes = bytes.filter(|&bytes| bytes >= SMALLEST_STORE.as_u64());
    bytes.ok_or_else(|| format!("give at least {SMALLEST_STORE}, as in 500MB, 4GiB or 10%"))
}

fn machine_name(text: &str) -> Result<String, String> {
    check_label(MACHINE_LABEL, text).map(|()| text.to_owned()).map_err(|error| error.to_string())
}

fn host(text: &str) -> Result<String, String> {
    let is_name = !text.is_empty() && !text.contains([':', '/', ' ']);
    let valid = is_name || text.parse::<IpAddr>().is_ok();
    valid.then(|| text.to_owned()).ok_or_else(|| "give a name or an IP address, with no port".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resources_are_json_or_pairs() {
        let expected = Amounts::from([("licence".to_owned(), 2.0), ("ssd".to_owned(), 0.5)]);
        assert_eq!(amounts(r#"{"licence": 2, "ssd": 0.5}"#), Ok(expected.clone()));
        assert_eq!(amounts("licence=2, ssd=0.5"), Ok(expected));
        for bad in ["licence", "licence=-1", "licence=nan", "=1", "CPU=1", r#"{"licence": -1}"#, "[1]"] {
            assert!(amounts(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_store_is_a_size_or_a_share() {
        assert_eq!(memory_bytes("2GiB"), Ok(2 << 30));
        assert_eq!(memory_bytes("78643200"), Ok(75 << 20));
        assert_eq!(memory_bytes("100%"), Ok(machine::memory()));
        assert!(memory_bytes("12").is_err() && memory_bytes("plenty").is_err());
    }
}
