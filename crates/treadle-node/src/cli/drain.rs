//! `treadle drain`: takes a node out of its cluster without losing what it holds.

use std::thread::sleep;
use std::time::{Duration, Instant};

use treadle_net::Error::{Closed, TimedOut};

use super::cluster::{Admin, ClusterOptions, PATIENCE};
use super::{Error, say};

const POLL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct Drain {
    /// The node's address or id, as `treadle status` lists them
    node: String,
    /// How long to wait for it to leave. It goes on draining afterwards
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Drain {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.connect()?;
        let address = node.member().address();
        node.drain()?;
        let deadline = Instant::now() + Duration::from_secs(self.timeout.into());
        while Instant::now() < deadline {
            match node.account() {
                Ok(_) | Err(Error::Ask { cause: TimedOut, .. }) => sleep(POLL),
                Err(Error::Ask { cause: Closed, .. }) => return say(format_args!("The node at {address} has left.")),
                Err(error) => return Err(error),
            }
        }
        Err(Error::StillDraining(address))
    }

    fn connect(&self) -> Result<Admin, Error> {
        if self.node.contains(':') {
            return self.cluster.connect(&self.node);
        }
        let roster = self.cluster.connect(&self.cluster.address)?.roster()?;
        let listing = roster.iter().find(|listing| listing.member.id.to_string() == self.node);
        let member = &listing.ok_or_else(|| Error::NoSuchNode(self.node.clone()))?.member;
        let node = self.cluster.directory()?.connect(&self.node, &member.address(), PATIENCE)?;
        // Another node may have started at its address since.
        Some(node).filter(|node| node.member().id == member.id).ok_or_else(|| Error::NoSuchNode(self.node.clone()))
    }
}
