//! Keeps a replica of each irreplaceable stripe off the nodes that are *exposed* to suspect work. See `node/quarantine.rs`.
//!
//! An exposed node asks its co-holders for a *pledge*: to start no suspect work until they have another refuge for what the two share.
//! A stripe for which nobody has pledged is *endangered*, and the planner copies it until somebody has, or every node holds it.
//!
//! Pledges must not go round in a circle. So each exposure has a ticket, as in Ricart and Agrawala's mutual exclusion. A node pledges
//! only to a ticket that is earlier than its own, and takes its later tickets after all that it has seen. No node keeps a gate, and no
//! clock matters.

use super::replica_table::{ReplicaSet, ReplicaTable};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{NodeToNode, RefugeMessage};
use crate::protocol::time::Time;
use crate::protocol::timing::{GUARD_RECOMPUTABLE_FOR, REFUGE_STALLED_AFTER};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Refuges {
    latest_ticket: u64,
    own: Option<Exposure>,
    /// The other nodes that are known to be exposed.
    exposed: Set<NodeId>,
    /// The nodes that know this one to be.
    told: Set<NodeId>,
}

#[derive(Debug)]
struct Exposure {
    ticket: u64,
    began_at: Time,
    has_running_work: bool,
    /// It is set while work waits for refuges.
    wait: Option<Wait>,
    answers: Map<NodeId, Answer>,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    began_at: Time,
    /// The least that has been left to copy, and when that was reached.
    least_left: (u64, Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Awaited,
    Pledged,
    Refused,
}

/// These methods follow this node's own exposure.
impl Refuges {
    /// Returns when the exposure began.
    pub fn begin_or_go_on_waiting(&mut self, now: Time) -> Time {
        let own = self.own.get_or_insert_with(|| {
            self.latest_ticket += 1;
            let (has_running_work, wait, answers) = Default::default();
            Exposure { ticket: self.latest_ticket, began_at: now, has_running_work, wait, answers }
        });
        own.wait.get_or_insert(Wait { began_at: now, least_left: (u64::MAX, now) });
        own.began_at
    }

    pub fn stop_waiting(&mut self, ctx: &mut Context, has_running_work: bool) {
        match &mut self.own {
            Some(own) if has_running_work => (own.has_running_work, own.wait) = (true, None),
            Some(_) => {
                self.own = None;
                self.told.drain().for_each(|node| send(ctx, node, RefugeMessage::ExposureEnded));
            }
            None => {}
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

    pub fn is_exposed(&self) -> bool {
        self.own.is_some()
    }

    /// A task that may be run again may yet prove not to be deterministic, so its result is copied too if that is quickly done.
    fn guards(&self, now: Time, set: &ReplicaSet) -> bool {
        let is_early = |own: &Exposure| own.wait.is_some_and(|it| now - it.began_at < GUARD_RECOMPUTABLE_FOR);
        set.is_irreplaceable() || (set.second_copy() && self.own.as_ref().is_some_and(is_early))
    }

    /// Asks for the pledges that are missing, and returns the groups for which none can be expected.
    pub fn endangered(&mut self, ctx: &mut Context, peers: &Peers, table: &ReplicaTable) -> Set<ReplicaSet> {
        let mut endangered = Set::default();
        if self.own.is_none() && !peers.is_leaving() {
            return endangered;
        }
        let now = ctx.now();
        for set in Vec::from_iter(table.groups().map(|(set, _)| set).filter(|set| self.guards(now, set))) {
            let holders = Vec::from_iter(set.whole().filter(|&node| is_dependable(ctx, peers, node)));
            // A node that leaves may be the refuge on which the others rely.
            let is_left_to_exposed = !holders.is_empty() && holders.iter().all(|node| self.exposed.contains(node));
            let mut has_hope = !(peers.is_leaving() && is_left_to_exposed);
            if let Some(own) = &mut self.own {
                has_hope &= holders.iter().any(|node| own.answers.get(node) != Some(&Answer::Refused));
                for &node in &holders {
                    own.answers.entry(node).or_insert_with(|| {
                        self.told.insert(node);
                        send(ctx, node, RefugeMessage::Ask { ticket: own.ticket });
                        Answer::Awaited
                    });
                }
            }
            endangered.extend((!has_hope).then(|| set.clone()));
        }
        endangered
    }

    /// Whether this node's death could lose these stripes, as far as it has been told.
    pub fn lacks_refuge(&self, ctx: &Context, peers: &Peers, set: &ReplicaSet) -> bool {
        let has_pledged = |node| self.own.as_ref().is_some_and(|own| own.answers.get(&node) == Some(&Answer::Pledged));
        self.guards(ctx.now(), set) && !set.whole().any(|node| has_pledged(node) && is_dependable(ctx, peers, node))
    }
}

/// These methods follow the exposures of other nodes.
impl Refuges {
    pub fn on_message(&mut self, ctx: &mut Context, from: NodeId, message: RefugeMessage) {
        match message {
            RefugeMessage::Ask { ticket } => {
                self.latest_ticket = self.latest_ticket.max(ticket);
                self.exposed.insert(from);
                let yields = |own: &Exposure| !own.has_running_work && (ticket, from) < (own.ticket, ctx.me());
                let has_pledged = self.own.as_ref().is_none_or(yields);
                self.told.extend((!has_pledged).then_some(from));
                send(ctx, from, RefugeMessage::Answer { ticket, has_pledged });
            }
            RefugeMessage::Answer { ticket, has_pledged } => {
                self.exposed.extend((!has_pledged).then_some(from));
                if let Some(own) = self.own.as_mut().filter(|own| own.ticket == ticket) {
                    own.answers.insert(from, if has_pledged { Answer::Pledged } else { Answer::Refused });
                }
            }
            RefugeMessage::ExposureEnded => {
                self.exposed.remove(&from);
                if let Some(own) = self.own.as_mut().filter(|own| own.answers.get(&from) == Some(&Answer::Refused)) {
                    own.answers.remove(&from);
                }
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
