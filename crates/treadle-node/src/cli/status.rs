//! `treadle status`: one node's roster, with each listed node's own report.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use treadle_core::member::{Listing, Standing};
use treadle_core::node::{Counters, Report};
use treadle_core::resources::{CPU, Resources};

use super::cluster::{ClusterOptions, Directory, in_parallel};
use super::{Error, count_nodes, say};

const PATIENCE_FOR_EACH: Duration = Duration::from_secs(2);
const HEADINGS: [&str; 10] =
    ["NODE", "ADDRESS", "STATE", "PID", "CPUS BUSY", "WORKERS", "QUEUED", "STORE", "SPILLED", "OTHER RESOURCES"];

#[derive(Debug, clap::Args)]
pub struct Status {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    /// Only list the nodes, without asking each what it is doing
    #[arg(long)]
    brief: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Debug, Serialize)]
struct Row {
    node_id: String,
    address: String,
    pid: u32,
    alive: bool,
    state: &'static str,
    resources: BTreeMap<String, f64>,
    store_bytes: u64,
    metrics_url: String,
    /// None if it was not asked, or did not answer.
    usage: Option<Usage>,
}

#[derive(Debug, Serialize)]
struct Usage {
    available: BTreeMap<String, f64>,
    jobs: usize,
    workers: usize,
    tasks_queued: usize,
    tasks_running: usize,
    stored_parts: usize,
    memory_bytes: u64,
    spilled_bytes: u64,
    subscriptions: usize,
    counters: Counters,
}

impl Status {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect(&self.cluster.address)?;
        let mut roster = node.roster()?;
        roster.sort_by_key(|listing| (listing.standing, listing.member.host.clone(), listing.member.port));
        let mut rows: Vec<Row> = roster.iter().map(Row::from).collect();
        if !self.brief {
            let directory = self.cluster.directory()?;
            let usages = in_parallel(&rows, |row| row.ask(&directory));
            rows.iter_mut().zip(usages).for_each(|(row, usage)| row.usage = usage);
        }
        if self.json {
            return say(format_args!("{:#}", serde_json::json!({ "address": node.member().address(), "nodes": rows })));
        }
        say(table(&rows))?;
        let alive = || rows.iter().filter(|row| row.alive);
        let cpus: f64 = alive().map(|row| cpus(&row.resources)).sum();
        say(format_args!("\n{} alive. CPUs in all: {cpus}.", count_nodes(alive().count())))
    }
}

impl From<&Listing> for Row {
    fn from(Listing { member, standing, .. }: &Listing) -> Self {
        let address = member.address();
        Self {
            node_id: member.id.to_string(),
            pid: member.pid,
            alive: *standing <= Standing::Draining,
            state: match standing {
                Standing::Alive => "alive",
                Standing::Draining => "draining",
                Standing::Silent => "silent",
                Standing::Dead => "dead",
            },
            resources: amounts(&member.resources),
            store_bytes: member.store_bytes,
            metrics_url: format!("http://{}{}/metrics", address.trim_end_matches(|c| c != ':'), member.http_port),
            address,
            usage: None,
        }
    }
}

impl From<Report> for Usage {
    fn from(report: Report) -> Self {
        Self {
            available: amounts(&report.available),
            jobs: report.jobs.len(),
            workers: report.workers,
            tasks_queued: report.tasks_queued,
            tasks_running: report.tasks_running,
            stored_parts: report.stored_parts,
            memory_bytes: report.memory_bytes,
            spilled_bytes: report.spilled_bytes,
            subscriptions: report.subscriptions,
            counters: report.counters,
        }
    }
}

impl Row {
    fn ask(&self, directory: &Directory) -> Option<Usage> {
        if !self.alive {
            return None;
        }
        let report = directory.connect(&self.node_id, &self.address, PATIENCE_FOR_EACH).ok()?.report().ok()?;
        (report.listing.member.id.to_string() == self.node_id).then(|| report.into())
    }

    fn cells(&self) -> [String; HEADINGS.len()] {
        let known = |cell: &dyn Fn(&Usage) -> String| self.usage.as_ref().map_or("-".to_owned(), cell);
        let total = cpus(&self.resources);
        let busy = known(&|usage| (((total - cpus(&usage.available)) * 100.0).round() / 100.0).to_string());
        let others = self.resources.iter().filter(|(name, _)| *name != CPU);
        [
            self.node_id.clone(),
            self.address.clone(),
            self.state.to_owned(),
            self.pid.to_string(),
            format!("{busy} of {total}"),
            known(&|usage| usage.workers.to_string()),
            known(&|usage| usage.tasks_queued.to_string()),
            format!("{} of {}", known(&|usage| ByteSize(usage.memory_bytes).to_string()), ByteSize(self.store_bytes)),
            known(&|usage| ByteSize(usage.spilled_bytes).to_string()),
            others.map(|(name, amount)| format!("{name}={amount}")).collect::<Vec<_>>().join(","),
        ]
    }
}

fn table(rows: &[Row]) -> String {
    let lines: Vec<_> = [HEADINGS.map(String::from)].into_iter().chain(rows.iter().map(Row::cells)).collect();
    let widths: [usize; HEADINGS.len()] =
        std::array::from_fn(|column| lines.iter().map(|cells| cells[column].len()).max().unwrap_or(0));
    let pad = |cells: &[String; HEADINGS.len()]| {
        let line: String = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        line.trim_end().to_owned()
    };
    lines.iter().map(pad).collect::<Vec<_>>().join("\n")
}

fn amounts(resources: &Resources) -> BTreeMap<String, f64> {
    resources.amounts().map(|(name, amount)| (name.to_owned(), amount)).collect()
}

fn cpus(amounts: &BTreeMap<String, f64>) -> f64 {
    amounts.get(CPU).copied().unwrap_or(0.0)
}
