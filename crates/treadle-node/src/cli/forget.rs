//! `treadle forget`: declares that nodes are gone for good, so that nothing waits for them any longer.

use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_node::timing::LIVE_NODE_ANSWERS_WITHIN;

use super::cluster::{ClusterOptions, in_parallel};
use super::{Error, count_nodes, say};

#[derive(Debug, clap::Args)]
pub struct Forget {
    /// Each node's address or id, as `treadle status` lists them
    #[arg(value_name = "NODE", required_unless_present = "absent")]
    nodes: Vec<String>,
    /// Forget the nodes that have not come back since the cluster's restart, or that died while they were silent. An --id that
    /// only they knew of can then run again
    #[arg(long, conflicts_with = "nodes")]
    absent: bool,
    /// Do not check first that the nodes have stopped answering, which takes a second
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Forget {
    pub fn run(self) -> Result<(), Error> {
        let mut first = self.cluster.connect_to_cluster()?;
        if self.absent {
            return say(format_args!("Forgot {}.", count_nodes(first.forget_absent()?)));
        }
        let (membership, directory) = (first.membership()?, self.cluster.directory()?);
        if let Some(unknown) = self.nodes.iter().find(|name| !membership.iter().any(|it| is_called(it, name))) {
            return Err(Error::NoSuchNode(unknown.clone()));
        }
        let living = membership.iter().filter(|it| it.status != MemberStatus::Dead);
        let (gone, mut others): (Vec<_>, Vec<_>) =
            living.partition(|it| self.nodes.iter().any(|name| is_called(it, name)));
        // Behind a tunnel, this command reaches no node at the address that it advertises, so the cluster dials each one too.
        let answers = |member: &Member, is_direct: bool| {
            let reached = if is_direct {
                let node = directory.connect(&member.id.to_string(), &member.address(), LIVE_NODE_ANSWERS_WITHIN);
                node.ok().map(|node| node.member().id)
            } else {
                let near = self.cluster.connect(&self.cluster.address);
                near.ok().and_then(|near| near.dial(member.address(), LIVE_NODE_ANSWERS_WITHIN))
            };
            reached == Some(member.id)
        };
        let checked = gone.iter().filter(|_| !self.force);
        let checks = Vec::from_iter(checked.flat_map(|it| [(&it.member, true), (&it.member, false)]));
        let answering = in_parallel(&checks, |&(it, is_direct)| answers(it, is_direct).then(|| it.address()));
        if let Some(address) = answering.into_iter().flatten().next() {
            return Err(Error::StillAnswering(address));
        }

        // Gossip would spread the news too, but the nodes that are gone may have been all of the first one's neighbours.
        let ids = Vec::from_iter(gone.iter().map(|it| it.member.id));
        let first_knows = !ids.contains(&first.member().id) && first.forget(&ids).is_ok();
        others.retain(|it| it.status.is_running() && it.member.id != first.member().id);
        let told = in_parallel(&others, |it| directory.connect_to(&it.member)?.forget(&ids).ok());
        if !first_knows && !told.contains(&Some(())) {
            return Err(Error::NobodyToForget);
        }
        say(format_args!("Forgot {}.", count_nodes(ids.len())))
    }
}

fn is_called(state: &MemberState, name: &str) -> bool {
    state.member.id.to_string() == name || state.member.address() == name
}
