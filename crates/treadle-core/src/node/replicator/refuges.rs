//! Keeps a replica of each irreplaceable stripe off the nodes that are *exposed* to suspect work. See `node/quarantine.rs`.
//!
//! An exposed node asks its co-holders for a *pledge*: to allow no suspect work until they have another refuge for what the two share.
//! A stripe for which nobody has pledged is *endangered*, and the planner copies it until somebody has, or every node holds it.
//! A pledge covers a node or its whole machine. For want of the latter, a stripe is copied only until every machine holds it.
//!
//! Pledges must not go round in a circle. So each exposure has a ticket, as in Ricart and Agrawala's mutual exclusion. A node pledges
//! only to a ticket that is earlier than its own, and takes its later tickets after all that it has seen. No node keeps a gate, and no
//! clock matters.

use super::replica_table::{ReplicaSet, ReplicaTable};
use super::targets::can_take_replicas;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{NodeToNode, Pledge, RefugeMessage};
use crate::protocol::time::Time;
use crate::protocol::timing::{GUARD_RECOMPUTABLE_FOR, REFUGE_STALLED_AFTER};
use crate::{Map, Set};

/// The suspect work of this node, and of the other nodes of its machine.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Danger {
    /// Some of it waits for this node to find refuges.
    pub waits: bool,
    pub has_own_work: bool,
    pub runs_here: bool,
    pub runs_on_machine: bool,
}

#[derive(Debug, Default)]
pub(super) struct Refuges {
    latest_ticket: u64,
    own: Option<Exposure>,
    /// The other nodes that are known to be exposed.
    exposed: Set<NodeId>,
    /// The nodes that know this one to be.
    told: Set<NodeId>,
    /// The groups that lacked a pledge at the last review, and for which an answer may yet bring one.
    undecided: Set<ReplicaSet>,
}

#[derive(Debug)]
struct Exposure {
    ticket: u64,
    began_at: Time,
    danger: Danger,
    wait: Option<Wait>,
    /// Each node that has been asked, with its answer.
    answers: Map<NodeId, Option<Pledge>>,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    began_at: Time,
    /// The least that has been left to copy, and when that was reached.
    least_left: (u64, Time),
}

/// These methods follow this node's own exposure.
impl Refuges {
    pub fn set_danger(&mut self, ctx: &mut Context, danger: Danger) {
        let (now, is_exposed) = (ctx.now(), danger.waits || danger.runs_on_machine);
        // Work of its own changes what a node can pledge, and so needs a new ticket.
        if self.own.take_if(|own| !is_exposed || own.danger.has_own_work != danger.has_own_work).is_some() {
            self.told.drain().for_each(|node| send(ctx, node, RefugeMessage::ExposureEnded));
        }
        if is_exposed {
            let own = self.own.get_or_insert_with(|| {
                self.latest_ticket += 1;
                Exposure { ticket: self.latest_ticket, began_at: now, danger, wait: None, answers: Map::default() }
            });
            let wait = own.wait.unwrap_or(Wait { began_at: now, least_left: (u64::MAX, now) });
            (own.danger, own.wait) = (danger, danger.waits.then_some(wait));
        }
    }

    /// Notes how much is left to copy. Returns whether copying has made no headway for so long that it is not worth waiting for.
    pub fn has_stalled(&mut self, now: Time, bytes_left: u64, is_amid_a_long_copy: bool) -> bool {
        let Some(Wait { least_left, .. }) = self.own.as_mut().and_then(|own| own.wait.as_mut()) else { return false };
        if bytes_left < least_left.0 || is_amid_a_long_copy {
            *least_left = (bytes_left.min(least_left.0), now);
        }
        now - least_left.1 >= REFUGE_STALLED_AFTER
    }

    pub fn exposed_since(&self) -> Option<Time> {
        self.own.as_ref().map(|own| own.began_at)
    }

    pub fn is_exposed(&self) -> bool {
        self.own.is_some()
    }

    /// Asks for the pledges that are missing, and returns the groups for which none can be expected.
    pub fn review(&mut self, ctx: &mut Context, peers: &Peers, table: &ReplicaTable) -> Set<ReplicaSet> {
        let mut endangered = Set::default();
        self.undecided.clear();
        if self.own.is_none() && !peers.is_leaving() {
            return endangered;
        }
        // A task that may be run again may yet prove not to be deterministic, so its result is copied too if that is quickly done.
        let wait = self.own.as_ref().and_then(|own| own.wait);
        let guards_all = wait.is_some_and(|it| ctx.now() - it.began_at < GUARD_RECOMPUTABLE_FOR);
        let takers = peers.membership().others().filter(|&node| can_take_replicas(ctx, peers, node));
        let machines = Set::from_iter(takers.filter(|&node| !ctx.is_on_this_machine(node)).map(NodeId::machine));
        for (set, _) in table.groups().filter(|(set, _)| set.is_irreplaceable() || (guards_all && set.second_copy())) {
            let holders = Vec::from_iter(set.whole().filter(|&node| is_dependable(ctx, peers, node)));
            // A node that leaves may be the refuge on which the others rely.
            if peers.is_leaving() && !holders.is_empty() && holders.iter().all(|node| self.exposed.contains(node)) {
                endangered.insert(set.clone());
            }
            let Some(own) = &mut self.own else { continue };
            for &node in &holders {
                own.answers.entry(node).or_insert_with(|| {
                    self.told.insert(node);
                    send(ctx, node, RefugeMessage::Ask { ticket: own.ticket });
                    None
                });
            }
            let is_on_every_machine = machines.iter().all(|&it| holders.iter().any(|node| node.machine() == it));
            let suffices = |node: &NodeId| match own.answers[node] {
                Some(Pledge::Machine) if !ctx.is_on_this_machine(*node) => true,
                Some(Pledge::Machine | Pledge::Node) => is_on_every_machine,
                Some(Pledge::Nothing) | None => false,
            };
            if !holders.iter().any(suffices) && (own.danger.has_own_work || !is_on_every_machine) {
                let is_undecided = holders.iter().any(|node| own.answers[node].is_none());
                (if is_undecided { &mut self.undecided } else { &mut endangered }).insert(set.clone());
            }
        }
        endangered
    }

    pub fn is_undecided(&self, set: &ReplicaSet) -> bool {
        self.undecided.contains(set)
    }
}

/// These methods follow the exposures of other nodes.
impl Refuges {
    pub fn on_message(&mut self, ctx: &mut Context, from: NodeId, message: RefugeMessage) {
        match message {
            RefugeMessage::Ask { ticket } => {
                self.latest_ticket = self.latest_ticket.max(ticket);
                self.exposed.insert(from);
                let pledge = self.own.as_ref().map_or(Pledge::Machine, |own| {
                    let is_later = (ticket, from) < (own.ticket, ctx.me());
                    match own.danger {
                        Danger { runs_on_machine: false, .. } if is_later => Pledge::Machine,
                        Danger { runs_here: false, has_own_work, .. } if is_later || !has_own_work => Pledge::Node,
                        _ => Pledge::Nothing,
                    }
                });
                self.told.extend((pledge != Pledge::Machine).then_some(from));
                send(ctx, from, RefugeMessage::Answer { ticket, pledge });
            }
            RefugeMessage::Answer { ticket, pledge } => {
                self.exposed.extend((pledge != Pledge::Machine).then_some(from));
                if let Some(own) = self.own.as_mut().filter(|own| own.ticket == ticket) {
                    own.answers.insert(from, Some(pledge));
                }
            }
            RefugeMessage::ExposureEnded => {
                self.exposed.remove(&from);
                let was_refused =
                    |own: &&mut Exposure| matches!(own.answers.get(&from), Some(Some(Pledge::Node | Pledge::Nothing)));
                self.own.as_mut().filter(was_refused).map(|own| own.answers.remove(&from));
            }
        }
    }

    pub fn note_told(&mut self, node: NodeId) {
        self.told.insert(node);
    }

    pub fn on_turned_away(&mut self, by: NodeId) {
        self.exposed.insert(by);
    }

    pub fn knows_of_exposed_nodes(&self) -> bool {
        !self.exposed.is_empty()
    }

    pub fn is_known_exposed(&self, node: NodeId) -> bool {
        self.exposed.contains(&node)
    }

    /// Whether this node relies on the spare replica that `holder` would like to give up.
    pub fn relies_on(&self, holder: NodeId, set: &ReplicaSet) -> bool {
        self.is_exposed()
            && set.is_irreplaceable()
            && set.whole().all(|node| (node == holder) != self.is_known_exposed(node))
    }

    pub fn on_node_died(&mut self, node: NodeId) {
        self.exposed.remove(&node);
        self.told.remove(&node);
    }
}

fn is_dependable(ctx: &Context, peers: &Peers, node: NodeId) -> bool {
    peers.is_healthy(ctx, node) && peers.membership().member_state(node).is_some_and(|it| !it.has_begun_to_drain())
}

fn send(ctx: &mut Context, to: NodeId, message: RefugeMessage) {
    ctx.send_to_node(to, NodeToNode::Refuge(message));
}
