//! Asks every node of a cluster for its load, over links that are kept from one look to the next.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_node::daemon::admin::NodeStatus;

use super::MACHINE_LABEL;
use super::planner::{Look, Pool};
use super::sizing::{Offer, Origin, WorkingNode};
use crate::cli::Error;
use crate::cli::cluster::{Admin, ClusterOptions, Directory, in_parallel};

/// Work that reaches a node just as it is drained runs to its end, however long that takes.
const TIME_FOR_WORK: Duration = Duration::from_secs(u32::MAX as u64);
const ADDRESSES_TO_JOIN: usize = 3;

#[derive(Debug)]
pub struct Survey {
    address: String,
    directory: Directory,
    /// The nodes that were working at the last look, those that are likeliest to stay first.
    contacts: Vec<Arc<Member>>,
    links: Mutex<Map<NodeId, Admin>>,
}

impl Survey {
    pub fn connect(cluster: &ClusterOptions) -> Result<Self, Error> {
        let first = cluster.connect_to_cluster()?;
        Ok(Self {
            address: cluster.address.clone(),
            directory: cluster.directory()?,
            contacts: vec![Arc::new(first.member().clone())],
            links: Mutex::new(Map::from_iter([(first.member().id, first)])),
        })
    }

    /// Returns `None` if no node answers.
    pub fn look(&mut self, pool: &Pool) -> Option<Look> {
        let membership = self.membership()?;
        let running = Vec::from_iter(membership.iter().filter(|it| it.status.is_running()).map(|it| &it.member));
        let links = self.links.get_mut().expect("asking a node does not panic");
        links.retain(|&id, _| running.iter().any(|member| member.id == id));
        let statuses = in_parallel(&running, |member| self.ask(member, Admin::node_status));

        let (mut look, mut contacts) = (Look::default(), Vec::new());
        for MemberState { member, status, .. } in &membership {
            if let Some(machine) = member.labels.get(MACHINE_LABEL).filter(|machine| pool.contains(machine)) {
                look.members.entry(machine.clone()).or_default().push((member.id, *status));
            }
        }
        for NodeStatus { report, commands, .. } in statuses.into_iter().flatten() {
            look.usage.waiting.extend(report.load.waiting);
            if let Some(drain) = report.drain {
                look.usage.arriving_bytes += drain.bytes_to_move;
                continue;
            }
            let member = report.member_state.member;
            let origin = match member.labels.get(MACHINE_LABEL) {
                Some(machine) if pool.contains(machine) => Origin::ThisPool,
                Some(_) => Origin::OtherPool,
                None => Origin::Unmanaged,
            };
            let offer =
                Offer { resources: report.available, labels: member.all_labels(), store_bytes: member.store_bytes };
            if origin == Origin::ThisPool {
                look.offer =
                    Some(Offer { resources: member.resources.clone(), labels: member.labels.clone(), ..offer });
            }
            // The scaler's next start needs the node that it was pointed at.
            let has_residents = report.load.has_residents || !commands.is_empty() || member.address() == self.address;
            let (tasks, stored_bytes) = (report.tasks_running + report.tasks_queued, report.load.replica_bytes);
            look.usage.nodes.push(WorkingNode { id: member.id, origin, offer, tasks, stored_bytes, has_residents });
            contacts.push(((origin != Origin::Unmanaged, !has_residents, member.id), member));
        }
        contacts.sort_by_key(|(rank, _)| *rank);
        contacts.first()?;
        self.contacts = contacts.into_iter().map(|(_, member)| member).collect();
        Some(look)
    }

    /// The known nodes come before `--address`, where a node may have been restarted as a cluster of its own.
    fn membership(&self) -> Option<Vec<MemberState>> {
        let of_contact = self.contacts.iter().find_map(|member| self.ask(member, Admin::membership));
        let has_joined =
            |all: &Vec<MemberState>| all.iter().any(|it| it.status != MemberStatus::Dead && !it.is_catching_up);
        of_contact.or_else(|| self.directory.reconnect(&self.address)?.membership().ok().filter(has_joined))
    }

    /// Returns a value for `--join`.
    pub fn addresses_to_join(&self) -> String {
        Vec::from_iter(self.contacts.iter().take(ADDRESSES_TO_JOIN).map(|member| member.address())).join(",")
    }

    pub fn drain(&self, node: NodeId) -> Option<()> {
        let member = self.contacts.iter().find(|member| member.id == node)?;
        self.directory.connect_to(member)?.begin_drain(TIME_FOR_WORK).ok()
    }

    pub fn forget(&self, node: NodeId) -> Option<()> {
        self.contacts.iter().find_map(|member| self.ask(member, |link| link.forget(&[node])))
    }

    /// A link is kept only after an answer, so a late answer is never taken for the next one.
    fn ask<T>(&self, member: &Member, question: impl Fn(&mut Admin) -> Result<T, Error>) -> Option<T> {
        let links = || self.links.lock().expect("asking a node does not panic");
        let kept = links().remove(&member.id);
        let mut link = kept.or_else(|| self.directory.connect_to(member))?;
        let answer = question(&mut link).ok()?;
        links().insert(member.id, link);
        Some(answer)
    }
}
