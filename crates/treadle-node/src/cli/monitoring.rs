//! `treadle dashboard` and `treadle prometheus`: issue tokens for people and tools that should see the cluster without
//! having its key.

use treadle_core::protocol::member::MemberStatus;
use treadle_net::token::Scope;

use super::cluster::ClusterOptions;
use super::{Error, say};

/// Prometheus asks this many nodes for the list of targets, so that it does not depend on any one node.
const SOURCES: usize = 3;

#[derive(Debug, clap::Args)]
pub struct Dashboard {
    /// How long the link works. Its token is good at every node, and lets its holder look but change nothing
    #[arg(long, value_name = "N", default_value_t = 24)]
    hours: u32,
    // This lets the link's holder find out why a job failed without the key. That is a convenience, and was not
    // measured. It is off by default because errors and output may hold data or secrets, and the link travels in the
    // clear. Turn it on for a trusted reader on a trusted network. See
    // journal/bugs/dashboard-shows-a-crashed-workers-output.md.
    /// Let the link's holder also read every job's command, errors and output. The link is not encrypted
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Dashboard {
    pub fn run(self) -> Result<(), Error> {
        let address = self.cluster.connect(&self.cluster.address)?.member().http_address();
        let now = treadle_net::unix_seconds();
        let scope = if self.details { Scope::DashboardWithDetails } else { Scope::Dashboard };
        let token = scope.issue(&self.cluster.key()?, now + u64::from(self.hours) * 3600);
        say(format_args!("http://{address}/?token={token}"))
    }
}

#[derive(Debug, clap::Args)]
pub struct Prometheus {
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Prometheus {
    pub fn run(self) -> Result<(), Error> {
        let mut membership = self.cluster.connect_to_cluster()?.membership()?;
        membership.retain(|member_state| member_state.status == MemberStatus::Alive);
        membership.sort_by_key(|member_state| member_state.member.address());
        let token = Scope::Targets.issue(&self.cluster.key()?, u64::MAX);
        say("scrape_configs:\n  - job_name: treadle\n    http_sd_configs:")?;
        // The chosen nodes are far apart in the sorted list, and so on different machines if there are several.
        let count = SOURCES.min(membership.len());
        for member_state in (0..count).map(|nth| &membership[nth * membership.len() / count]) {
            say(format_args!("      - url: http://{}/targets", member_state.member.http_address()))?;
            say(format_args!(
                "        refresh_interval: 15s\n        authorization: {{type: Bearer, credentials: {token}}}"
            ))?;
        }
        Ok(())
    }
}
