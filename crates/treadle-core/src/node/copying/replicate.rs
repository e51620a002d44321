//! Getting a copy onto another node: a stripe of a new result, or a repair that an owner asked for. A node that is
//! silent or full is passed over for another.

use std::ops::Range;

use crate::Map;
use crate::ids::{NodeId, Version};
use crate::member::{Health, Standing};
use crate::message::{NodeToNode, NodeToOwner, Reception, RequestId};
use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::storing::upkeep::Depositor;
use crate::seal::Holders;
use crate::segment::Segment;

/// After this many nodes have had no room, the cluster is taken to be full.
const REFUSALS: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Pushes {
    /// Each with the node that it was sent to, or `None` while it waits for one.
    open: Map<RequestId, (Push, Option<NodeId>)>,
}

/// These pieces of a version, less any that were freed.
#[derive(Debug)]
pub(crate) struct Replica {
    pub version: Version,
    pub indices: Range<u32>,
    pub segment: Segment,
}

impl Replica {
    pub fn cut(version: Version, whole: &Segment, indices: Range<u32>) -> Self {
        Self { version, segment: whole.cut(indices.clone()), indices }
    }
}

#[derive(Debug)]
struct Push {
    version: Version,
    indices: Range<u32>,
    segment: Segment,
    reason: Reason,
    /// The nodes that have a copy, and then those that refused one.
    except: Holders,
    refusals: usize,
}

impl Push {
    fn new(Replica { version, indices, segment }: Replica, reason: Reason, except: Holders) -> Self {
        Self { version, indices, segment, reason, except, refusals: 0 }
    }
}

#[derive(Clone, Copy, Debug)]
enum Reason {
    /// With the node that it is meant for.
    Stripe(u32, NodeId),
    /// A stripe of a first copy that found no room here. With the node that has the second, or else this one.
    Rehome(u32, NodeId),
    Repair(RequestId),
}

impl Node {
    pub(super) fn may_push_to(&self, node: NodeId) -> bool {
        self.health(node.into()) == Health::Healthy && self.roster.standing(node) == Standing::Alive
    }

    pub(super) fn push_stripe(&mut self, replica: Replica, stripe: u32, to: NodeId) {
        let push = Push::new(replica, Reason::Stripe(stripe, to), Holders::from_elem(self.me.id, 1));
        if self.may_push_to(to) { self.send_push(push, Some(to)) } else { self.redirect(push) }
    }

    pub(super) fn push_first_copy(&mut self, replica: Replica, stripe: u32, except: Holders) {
        let twin = except.iter().copied().find(|&node| node != self.me.id).unwrap_or(self.me.id);
        self.redirect(Push::new(replica, Reason::Rehome(stripe, twin), except));
    }

    pub(super) fn push_repair(&mut self, replica: Replica, id: RequestId, except: Holders) {
        self.redirect(Push::new(replica, Reason::Repair(id), except));
    }

    fn send_push(&mut self, push: Push, to: Option<NodeId>) {
        let id = self.new_request();
        if let Some(node) = to {
            let (version, indices, segment) = (push.version, push.indices.clone(), push.segment.clone());
            self.counters.bytes_pushed += segment.contents.bytes();
            self.liveness.watch(self.now, node.into());
            let job = self.worker_jobs.job_of(version.record.owner);
            self.tell_node(node, NodeToNode::Push { id, version, job, indices, segment });
        }
        self.pushes.open.insert(id, (push, to));
    }

    fn redirect(&mut self, push: Push) {
        if push.refusals >= REFUSALS || self.is_abandoned(push.version) {
            return self.finish_push(push, None);
        }
        let (stand_in, twin) = match push.reason {
            Reason::Stripe(_, node) => (self.stand_in(node, &push.except), self.me.id),
            Reason::Rehome(_, twin) => (None, twin),
            Reason::Repair(_) => (None, self.me.id),
        };
        let to = stand_in.or_else(|| self.way_out(&push)).or_else(|| self.pick_holder(twin, &push.except));
        if to.is_some() || self.awaits_any_but(&push.except) {
            self.send_push(push, to);
        } else {
            self.finish_push(push, None);
        }
    }

    /// A node that can reach few others is sure of one: that of the owner who has just asked it for a copy.
    fn way_out(&self, push: &Push) -> Option<NodeId> {
        let node = self.roster.node_of(self.responsible_for(push.version));
        let is_needed = matches!(push.reason, Reason::Repair(_)) && self.local_health() >= LocalHealth::Degraded;
        let will_do = node.machine() != self.me.id.machine() && !push.except.contains(&node) && self.may_push_to(node);
        (is_needed && will_do).then_some(node)
    }

    /// One copy will do only when every other node is taken to be gone. A suspect one may be back in a moment.
    fn awaits_any_but(&self, except: &[NodeId]) -> bool {
        let all_afar_are_gone = self.local_health() == LocalHealth::LongIsolated;
        let within_reach = |node: &NodeId| !all_afar_are_gone || node.machine() == self.me.id.machine();
        let may_return = |node: NodeId| !except.contains(&node) && self.health(node.into()) < Health::GivenUp;
        self.roster.others().filter(within_reach).any(may_return)
    }

    fn finish_push(&mut self, push: Push, holder: Option<NodeId>) {
        match push.reason {
            Reason::Stripe(stripe, _) => {
                self.on_stripe_placed(push.version, stripe, holder, holder.is_none() && push.refusals > 0);
            }
            Reason::Rehome(stripe, _) => self.on_rehomed(push.version, stripe, holder),
            Reason::Repair(id) => {
                self.tell_owner(self.responsible_for(push.version), NodeToOwner::Copied { id, holder })
            }
        }
    }

    pub(crate) fn on_pushed(&mut self, id: RequestId, reception: Reception) {
        let Some((mut push, Some(node))) = self.pushes.open.remove(&id) else { return };
        if reception == Reception::Kept {
            return self.finish_push(push, Some(node));
        }
        push.except.push(node);
        push.refusals += usize::from(reception == Reception::NoRoom);
        self.redirect(push);
    }

    pub(crate) fn tend_pushes(&mut self) {
        let mut stuck = Vec::new();
        for (&id, (_, to)) in &self.pushes.open {
            match *to {
                Some(node) if self.health(node.into()) == Health::Healthy => self.liveness.watch(self.now, node.into()),
                _ => stuck.push(id),
            }
        }
        if !stuck.is_empty() {
            self.sample_other_nodes();
        }
        for id in stuck {
            let (push, _) = self.pushes.open.remove(&id).expect("it was just listed");
            self.redirect(push);
        }
    }

    pub(crate) fn on_push(&mut self, from: NodeId, id: RequestId, version: Version, indices: Range<u32>, cut: Segment) {
        if self.is_leaving() || self.is_abandoned(version) {
            self.tell_node(from, NodeToNode::Pushed { id, reception: Reception::Declined });
        } else {
            self.deposit(version, indices, cut, Depositor::Peer(from, id));
        }
    }
}
