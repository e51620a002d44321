//! `treadle status`: prints one node's view of the membership, with the status that each listed node reports about
//! itself.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use treadle_core::protocol::member::{CATCHING_UP, MemberStatus};
use treadle_core::protocol::resources::{CPU, MEMORY};
use treadle_node::overview::{FailureRow, JobRow, NodeRow, Overview, Usage};

use super::cluster::ClusterOptions;
use super::registry::RegistryView;
use super::{Error, count_nodes, say, text};

const HEADINGS: [&str; 13] = [
    "NODE",
    "ADDRESS",
    "STATE",
    "PID",
    "CPUS BUSY",
    "WORKERS",
    "QUEUED",
    "MEMORY",
    "STORE",
    "SPILLED",
    "ONE COPY",
    "HEARTBEAT",
    "OTHER RESOURCES",
];
const JOBS_SHOWN: usize = 10;
const NODES_SHOWN_OF_A_ZONE: usize = 6;
const FAILURES_SHOWN: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Status {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    /// Only list the nodes, without asking each what it is doing. Those that were restarted are still asked
    #[arg(long)]
    brief: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Status {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect(&self.cluster.address)?;
        let registry = RegistryView::at(&mut node)?;
        let Overview { nodes, mut jobs, failures, .. } = if self.brief {
            Overview::new(node.membership()?, &Default::default())
        } else {
            self.cluster.overview(&mut node)?
        };
        if self.json {
            let address = node.member().address();
            return say(format_args!(
                "{:#}",
                serde_json::json!({ "address": address, "nodes": nodes, "jobs": jobs, "failures": failures, "registry": registry })
            ));
        }
        say(text::table(HEADINGS, nodes.iter().map(|row| cells(row, !self.brief))))?;
        let mut zones = BTreeMap::<&str, Vec<&NodeRow>>::new();
        nodes.iter().for_each(|row| zones.entry(row.zone.as_deref().unwrap_or("-")).or_default().push(row));
        if nodes.iter().any(|row| row.zone.is_some()) {
            say(format_args!("\n{}", text::table(["ZONE", "ALIVE", "NODES"], zones.into_iter().map(zone_cells))))?;
        }
        jobs.retain(|job| job.memory_bytes > 0 && !self.brief);
        jobs.sort_by_key(|job| Reverse(job.memory_bytes));
        if !jobs.is_empty() {
            let rows = jobs.iter().take(JOBS_SHOWN).map(job_cells);
            say(format_args!("\n{}", text::table(["JOB", "NAME", "MEMORY"], rows)))?;
        }
        if !failures.is_empty() {
            let rows = failures.iter().take(FAILURES_SHOWN).map(failure_cells);
            say(format_args!("\n{}", text::table(["AGO", "TIMES", "JOB", "RECENT FAILURE"], rows)))?;
        }
        let at_risk: u64 = nodes.iter().filter_map(|row| row.usage.as_ref()).map(|it| it.under_replicated_bytes).sum();
        if at_risk > 0 {
            say(format_args!(
                "\n{} of objects are short of their second copy. Stop no node until that has been made, which needs \
                 a node with room, on another machine and in another zone if there is one.",
                ByteSize(at_risk)
            ))?;
        }
        if let Some((row, why)) = nodes.iter().find_map(|row| Some((row, row.why_catching_up.as_ref()?))) {
            say(format_args!("\n{} is {CATCHING_UP}. {why}", row.address))?;
        }
        if let Some(registry) = registry {
            say(format_args!("\n{}", registry.describe()))?;
        }
        let alive = || nodes.iter().filter(|row| row.alive);
        let cpus: f64 = alive().filter_map(|row| row.resources.get(CPU)).sum();
        let catching_up = match nodes.iter().filter(|row| row.state == CATCHING_UP).count() {
            0 => String::new(),
            count => format!(", and {count} {CATCHING_UP}"),
        };
        say(format_args!("\n{} alive{catching_up}. CPUs in all: {cpus}.", count_nodes(alive().count())))
    }
}

fn cells(row: &NodeRow, asked: bool) -> [String; HEADINGS.len()] {
    let known = |cell: &dyn Fn(&Usage) -> String| row.usage.as_ref().map_or("-".to_owned(), cell);
    let total = row.resources.get(CPU).unwrap_or(&0.0);
    let busy = known(&|usage| text::amount(total - usage.available.get(CPU).unwrap_or(&0.0)));
    let memory = ByteSize(*row.resources.get(MEMORY).unwrap_or(&0.0) as u64);
    let heartbeat = row.usage.as_ref().and_then(|usage| usage.slowest_heartbeat_s);
    let others = row.resources.iter().filter(|(name, _)| ![CPU, MEMORY].contains(&name.as_str()));
    [
        row.node_id.clone(),
        row.address.clone(),
        if asked && row.alive && row.state != MemberStatus::Degraded.name() && row.usage.is_none() {
            "no answer"
        } else {
            row.state
        }
        .to_owned(),
        row.pid.to_string(),
        format!("{busy} of {total}"),
        known(&|usage| usage.workers.to_string()),
        known(&|usage| usage.tasks_queued.to_string()),
        format!("{} of {memory}", known(&|usage| ByteSize(usage.worker_memory_bytes).to_string())),
        format!("{} of {}", known(&|usage| ByteSize(usage.memory_bytes).to_string()), ByteSize(row.store_bytes)),
        known(&|usage| ByteSize(usage.spilled_bytes).to_string()),
        known(&|usage| ByteSize(usage.under_replicated_bytes).to_string()),
        heartbeat.map_or("-".to_owned(), |seconds| format!("{:.1} ms", seconds * 1000.0)),
        others.map(|(name, amount)| format!("{name}={amount}")).collect::<Vec<_>>().join(","),
    ]
}

fn zone_cells((name, rows): (&str, Vec<&NodeRow>)) -> [String; 3] {
    let shown = rows.iter().take(NODES_SHOWN_OF_A_ZONE).map(|row| row.address.as_str());
    let addresses = Vec::from_iter(shown.chain((rows.len() > NODES_SHOWN_OF_A_ZONE).then_some("...")));
    [name.to_owned(), format!("{} of {}", rows.iter().filter(|row| row.alive).count(), rows.len()), addresses.join(" ")]
}

fn job_cells(job: &JobRow) -> [String; 3] {
    let name = job.driver.as_ref().map_or("-".to_owned(), |driver| driver.name.clone());
    [job.job_id.clone(), name, ByteSize(job.memory_bytes).to_string()]
}

fn failure_cells(row: &FailureRow) -> [String; 4] {
    [text::duration(row.age_s), row.count.to_string(), row.job_id.clone().unwrap_or("-".to_owned()), row.what.clone()]
}
