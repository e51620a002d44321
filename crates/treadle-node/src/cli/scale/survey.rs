//! Asks every node of a cluster for its load, over links that are kept from one look to the next.

use std::sync::{Arc, Mutex};

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_core::{Map, Set};
use treadle_node::daemon::admin::NodeStatus;

use super::MACHINE_LABEL;
use super::planner::{Look, Pool};
use super::sizing::{Offer, Origin, WorkingNode};
use crate::cli::Error;
use crate::cli::cluster::{Admin, ClusterOptions, Directory, in_parallel};

const ADDRESSES_TO_JOIN: usize = 3;

/// Whom to ask for the membership. Asking every node costs the square of the cluster's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Every node is still asked if that one has lost touch with a node that was working at the last look.
    OneNode,
    EveryNode,
}

/// The members that any of the asked nodes knows.
#[derive(Debug, Default)]
struct View {
    members: Map<NodeId, MemberState>,
    is_partial: bool,
}

#[derive(Debug)]
pub struct Survey {
    address: String,
    /// How the node at `address` spells its own address, unless `address` stands for any local node.
    advertised_address: Option<String>,
    directory: Directory,
    /// The nodes that were working at the last look, those that are likeliest to stay first.
    contacts: Vec<Arc<Member>>,
    links: Mutex<Map<NodeId, Admin>>,
}

impl View {
    fn merge(&mut self, states: Vec<MemberState>) {
        for state in states {
            if self.members.get(&state.member.id).is_none_or(|known| state.supersedes(known)) {
                self.members.insert(state.member.id, state);
            }
        }
    }
}

impl Survey {
    pub fn connect(cluster: &ClusterOptions) -> Result<Self, Error> {
        let first = cluster.connect_to_cluster()?;
        Ok(Self {
            address: cluster.address.clone(),
            advertised_address: (cluster.address != treadle_net::discovery::AUTO).then(|| first.member().address()),
            directory: cluster.directory()?,
            contacts: vec![Arc::new(first.member().clone())],
            links: Mutex::new(Map::from_iter([(first.member().id, first)])),
        })
    }

    /// Returns `None` if no node answers.
    pub fn look(&mut self, pool: &Pool, depth: Depth) -> Option<Look> {
        let View { members, is_partial } = self.view(depth)?;
        let running = Vec::from_iter(members.values().filter(|it| it.status.is_running()).map(|it| &it.member));
        let links = self.links.get_mut().expect("asking a node does not panic");
        links.retain(|&id, _| running.iter().any(|member| member.id == id));
        let statuses = in_parallel(&running, |member| self.ask(member, Admin::status_for_scaler));

        let (mut look, mut contacts) = (Look { is_partial, ..Look::default() }, Vec::new());
        for state @ MemberState { member, status, .. } in members.values() {
            match member.labels.get(MACHINE_LABEL) {
                Some(machine) if pool.contains(machine) => {
                    look.members.entry(machine.clone()).or_default().push((member.id, *status));
                    look.drained.extend(state.has_drained().then_some(member.id));
                }
                None if *status < MemberStatus::Expired => look.absent_unmanaged += 1,
                _ => {}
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
            let offer = Offer {
                resources: report.available,
                parts_of_gpus: report.load.parts_of_gpus,
                labels: member.all_labels(),
                store_bytes: member.store_bytes,
            };
            if origin == Origin::ThisPool {
                look.offer = Some(Offer {
                    resources: member.resources.clone(),
                    parts_of_gpus: Vec::new(),
                    labels: member.labels.clone(),
                    ..offer
                });
            }
            look.absent_unmanaged -= usize::from(origin == Origin::Unmanaged);
            // The scaler's next start needs the node that it was pointed at.
            let has_residents =
                report.load.has_residents || !commands.is_empty() || Some(member.address()) == self.advertised_address;
            let (tasks, stored_bytes) = (report.load.tasks, report.load.replica_bytes);
            look.usage.nodes.push(WorkingNode { id: member.id, origin, offer, tasks, stored_bytes, has_residents });
            contacts.push(((origin != Origin::Unmanaged, !has_residents, member.id), member));
        }
        contacts.sort_by_key(|(rank, _)| *rank);
        contacts.first()?;
        self.contacts = contacts.into_iter().map(|(_, member)| member).collect();
        Some(look)
    }

    fn view(&self, depth: Depth) -> Option<View> {
        let mut view = View::default();
        view.merge(self.membership()?);
        let is_in_touch =
            |it: &Arc<Member>| view.members.get(&it.id).is_some_and(|it| it.status != MemberStatus::Silent);
        if depth == Depth::EveryNode || !self.contacts.iter().all(is_in_touch) {
            self.ask_every_node(&mut view);
        }
        Some(view)
    }

    fn ask_every_node(&self, view: &mut View) {
        let (mut asked, mut own_states) = (Set::default(), Map::default());
        loop {
            let known = self.contacts.iter().chain(view.members.values().map(|it| &it.member));
            let may_live = |id| view.members.get(id).is_none_or(|it| it.status != MemberStatus::Dead);
            let next = Vec::from_iter(known.filter(|it| may_live(&it.id) && asked.insert(it.id)).cloned());
            if next.is_empty() {
                break;
            }
            for (member, answer) in next.iter().zip(in_parallel(&next, |it| self.ask(it, Admin::membership))) {
                let answer = answer.unwrap_or_default();
                own_states.extend(answer.iter().find(|it| it.member.id == member.id).map(|it| (member.id, it.clone())));
                view.merge(answer);
            }
        }
        // A node that answers is not silent, whatever the far side of a partition says.
        for (id, state) in view.members.iter_mut().filter(|(_, it)| it.status != MemberStatus::Dead) {
            match own_states.remove(id) {
                Some(own) => *state = own,
                None => view.is_partial |= state.status != MemberStatus::Expired,
            }
        }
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

    pub fn drain(&self, node: &WorkingNode) -> Option<()> {
        let member = self.contacts.iter().find(|member| member.id == node.id)?;
        self.directory.connect_to(member)?.drain_if_spare(node.tasks > 0).ok()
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
