//! `treadle recover-names`, and what `treadle status` says of the registry of shared names.

use std::collections::BTreeMap;

use serde::Serialize;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::publishing::ListedVersion;
use treadle_core::protocol::registry::{Notice, Phase, RegistryCall, Remains, is_majority};

use super::cluster::{Admin, ClusterOptions, in_parallel};
use super::{Error, published, say, say_meanwhile};

#[derive(Debug, Serialize)]
pub struct RegistryView {
    state: State,
    voters: Vec<Voter>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Forming,
    Available,
    NoMajority,
    Lost,
    Split,
}

#[derive(Debug, Serialize)]
struct Voter {
    node_id: String,
    address: Option<String>,
    state: &'static str,
    is_leader: bool,
}

fn find(membership: &[MemberState], node: NodeId) -> Option<&MemberState> {
    membership.iter().find(|it| it.member.id == node)
}

/// A node that is no longer listed has been dead or silent for an hour.
fn status(membership: &[MemberState], node: NodeId) -> MemberStatus {
    find(membership, node).map_or(MemberStatus::Dead, |it| it.status)
}

impl RegistryView {
    /// Goes by what gossip has told this node. Returns `None` if no shared name has ever been used.
    pub fn at(node: &mut Admin) -> Result<Option<Self>, Error> {
        let mut notices = node.registries()?;
        let Some(phase) = notices.iter().map(|it| it.phase).max() else { return Ok(None) };
        notices.retain(|it| it.phase == phase);
        let membership = &node.membership()?;
        let state = match &notices[0].voters {
            _ if notices.len() > 1 && phase == Phase::Open => State::Split,
            voters if !is_majority(voters, |it| status(membership, it) != MemberStatus::Dead) => State::Lost,
            voters if !is_majority(voters, |it| status(membership, it).is_running()) => State::NoMajority,
            _ if phase == Phase::Forming => State::Forming,
            _ => State::Available,
        };
        let voter = |notice: &Notice, node: NodeId| Voter {
            node_id: node.to_string(),
            address: find(membership, node).map(|it| it.member.address()),
            state: status(membership, node).name(),
            is_leader: node == notice.leader,
        };
        let voters = notices.iter().flat_map(|notice| notice.voters.iter().map(move |&node| voter(notice, node)));
        Ok(Some(Self { state, voters: voters.collect() }))
    }

    pub fn describe(&self) -> String {
        let name = |voter: &Voter| {
            let name = voter.address.as_ref().unwrap_or(&voter.node_id);
            if voter.state == MemberStatus::Alive.name() { name.clone() } else { format!("{name} ({})", voter.state) }
        };
        let advice = match self.state {
            State::Available => "",
            State::Forming => " They wait for most nodes to answer. Run `treadle forget` for any that is gone.",
            State::NoMajority => " They wait for most of these to answer. Run `treadle forget` for any that is gone.",
            State::Lost => " Too many of these nodes are gone for good. Run `treadle recover-names`.",
            State::Split => " Clusters that each had names have merged. Run `treadle recover-names`.",
        };
        format!("Shared names are kept by {}.{advice}", Vec::from_iter(self.voters.iter().map(name)).join(", "))
    }
}

#[derive(Debug, clap::Args)]
pub struct RecoverNames {
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl RecoverNames {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect_to_cluster()?;
        let probe = || RegistryCall::Get { key: String::new() };
        let notices = node.registries()?;
        if notices.is_empty() {
            return say("This cluster has no shared names, so there is nothing to recover.");
        }
        say_meanwhile("Checking that the registry does not answer, which takes up to 20 s.");
        match node.call_registry(probe()) {
            Ok(_) => return say("The registry answers, so there is nothing to recover."),
            Err(Error::Registry(_)) => {}
            Err(error) => return Err(error),
        }
        let (remains, versions) = self.collect_remains(&node.membership()?, &notices)?;
        let mut entries = BTreeMap::new();
        let latest = |notice: &Notice| remains.iter().filter(|it| it.id == notice.id).max_by_key(|it| it.recency);
        let mut tables = Vec::from_iter(notices.iter().filter_map(latest).map(|it| &it.entries));
        tables.sort_by_key(|table| table.len());
        for entry in tables.iter().copied().flatten() {
            if entries.insert(entry.key.clone(), entry.clone()).is_some_and(|other| other.value != entry.value) {
                say_meanwhile(format_args!("{:?} was in two registries. The one with more names keeps it.", entry.key));
            }
        }
        published::restore(&mut entries, tables.into_iter().flatten(), versions);
        let count = entries.len();
        node.recover_registry(notices.iter().map(|it| it.id).collect(), entries.into_values().collect())?;
        node.call_registry(probe())?;
        say(format_args!(
            "The registry answers again. Entries recovered: {count}. The last changes before the loss may be missing."
        ))
    }

    /// Every node is asked, since a former voter may have the only copy that is left.
    fn collect_remains(
        &self,
        membership: &[MemberState],
        notices: &[Notice],
    ) -> Result<(Vec<Remains>, Vec<ListedVersion>), Error> {
        let directory = self.cluster.directory()?;
        let living = Vec::from_iter(membership.iter().filter(|it| it.status != MemberStatus::Dead));
        // This command may reach nodes that the new registry's founder cannot, and which would never hear of it.
        let answers = in_parallel(&living, |it| {
            it.status.is_running().then(|| directory.connect_to(&it.member)?.registry_remains().ok()).flatten()
        });
        let mut unheard =
            Vec::from_iter(living.iter().zip(&answers).filter(|(_, it)| it.is_none()).map(|(it, _)| &it.member));
        // Behind a partition, the old registry may be working.
        if 2 * unheard.len() < living.len() {
            unheard.retain(|member| notices.iter().any(|it| it.voters.contains(&member.id)));
        }
        if !unheard.is_empty() {
            return Err(Error::RegistryMayLive(Vec::from_iter(unheard.iter().map(|it| it.address())).join(" ")));
        }
        let (remains, versions): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        Ok((remains.concat(), versions.concat()))
    }
}
