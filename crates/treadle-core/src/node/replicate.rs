//! Getting a copy onto another node: a stripe of a new result, or a repair that an owner asked for. A node that is
//! silent or full is passed over for another.

use std::ops::Range;

use super::upkeep::{Depositor, Pending};
use super::{Chore, Extent, Node};
use crate::Map;
use crate::ids::{NodeId, Version};
use crate::member::{Health, Standing};
use crate::message::{NodeToNode, NodeToOwner, Reception, RequestId};
use crate::seal::Holders;
use crate::segment::Segment;
use crate::time::{SUSPECT_AFTER, Time};

/// After this many nodes have had no room, the cluster is taken to be full.
const REFUSALS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Pushes {
    /// Each with the node that it was sent to, or `None` while it waits for one.
    open: Map<RequestId, (Push, Option<NodeId>)>,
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
    since: Time,
}

#[derive(Clone, Copy, Debug)]
enum Reason {
    Stripe(u32),
    Repair(RequestId),
}

#[derive(Debug)]
pub(super) struct Repair {
    id: RequestId,
    version: Version,
    indices: Range<u32>,
    holders: Holders,
}

impl Node {
    pub(super) fn may_push_to(&self, node: NodeId) -> bool {
        self.health(node.into()) == Health::Fine && self.roster.standing(node) == Standing::Alive
    }

    pub(super) fn push_stripe(&mut self, version: Version, stripe: u32, cut: Segment, indices: Range<u32>, to: NodeId) {
        let (reason, except) = (Reason::Stripe(stripe), Holders::from_elem(self.me.id, 1));
        let push = Push { version, indices, segment: cut, reason, except, refusals: 0, since: self.now };
        if self.may_push_to(to) { self.send_push(push, Some(to)) } else { self.redirect(push) }
    }

    pub(super) fn on_copy(&mut self, id: RequestId, version: Version, indices: Range<u32>, holders: Holders) {
        let part = self.store.parts_of(version).iter().find(|part| part.indices.contains(&indices.start));
        let cut = part.map(|part| {
            let (contents, place) = part.contents.cut(indices.clone());
            (contents, part.extent(place))
        });
        let repair = Repair { id, version, indices, holders };
        match cut {
            Some((contents, Extent::Memory(data))) => {
                self.start_repair(repair, Some(Segment { contents, data: data.into() }));
            }
            Some((contents, extent)) => {
                self.start_chore(Chore::Pack(vec![extent]), Pending::Repair(repair.into(), contents));
            }
            None => {
                self.tell_owner(
                    version.record.owner,
                    NodeToOwner::CopyLost { version, indices: repair.indices.clone() },
                );
                self.start_repair(repair, None);
            }
        }
    }

    /// A copy that has rotted on disk must not be passed on, least of all to replace a good one.
    pub(super) fn on_loaded_for_repair(&mut self, repair: Repair, segment: Option<Segment>) {
        if segment.as_ref().is_some_and(|segment| !segment.is_intact()) {
            self.drop_spoiled_copy(repair.version, |part| part.indices.contains(&repair.indices.start));
            return self.start_repair(repair, None);
        }
        self.start_repair(repair, segment);
    }

    fn start_repair(&mut self, Repair { id, version, indices, holders }: Repair, segment: Option<Segment>) {
        let Some(segment) = segment else {
            return self.tell_owner(version.record.owner, NodeToOwner::Copied { id, holder: None });
        };
        let reason = Reason::Repair(id);
        self.redirect(Push { version, indices, segment, reason, except: holders, refusals: 0, since: self.now });
    }

    fn send_push(&mut self, push: Push, to: Option<NodeId>) {
        let id = self.new_request();
        if let Some(node) = to {
            let (version, indices, segment) = (push.version, push.indices.clone(), push.segment.clone());
            self.counters.bytes_pushed += segment.contents.bytes();
            self.liveness.watch(self.now, node.into());
            self.tell_node(node, NodeToNode::Push { id, version, indices, segment });
        }
        self.pushes.open.insert(id, (push, to));
    }

    fn redirect(&mut self, push: Push) {
        if push.refusals >= REFUSALS || self.post.is_dead(push.version.record.owner.into()) {
            return self.finish_push(push, None);
        }
        let to = self.pick_holder(&push.except);
        // One copy will do only when every other node is known to be gone. A suspect one may be back in a moment.
        let may_return = |node: NodeId| !push.except.contains(&node) && self.health(node.into()) < Health::GivenUp;
        if to.is_some() || self.roster.others().any(may_return) {
            self.send_push(push, to);
        } else {
            self.finish_push(push, None);
        }
    }

    fn finish_push(&mut self, push: Push, holder: Option<NodeId>) {
        match push.reason {
            Reason::Stripe(stripe) => {
                self.on_stripe_placed(push.version, stripe, holder, holder.is_none() && push.refusals > 0);
            }
            Reason::Repair(id) => self.tell_owner(push.version.record.owner, NodeToOwner::Copied { id, holder }),
        }
    }

    pub(super) fn on_pushed(&mut self, id: RequestId, reception: Reception) {
        let Some((mut push, Some(node))) = self.pushes.open.remove(&id) else { return };
        if reception == Reception::Kept {
            return self.finish_push(push, Some(node));
        }
        push.except.push(node);
        push.refusals += usize::from(reception == Reception::NoRoom);
        self.redirect(push);
    }

    pub(super) fn tend_pushes(&mut self) {
        let (mut stuck, mut long_stuck) = (Vec::new(), false);
        for (&id, (push, to)) in &self.pushes.open {
            match *to {
                Some(node) if self.health(node.into()) == Health::Fine => self.liveness.watch(self.now, node.into()),
                _ => {
                    stuck.push(id);
                    long_stuck |= to.is_none() || self.now - push.since > 2 * SUSPECT_AFTER;
                }
            }
        }
        if long_stuck && self.liveness.few_answer(self.me.id.machine()) {
            // We may be the ones cut off. Judging everyone at once is quicker than trying them one by one. But it means
            // dialling everyone, which is the last thing that a cluster needs if it is merely overloaded.
            self.roster.others().for_each(|node| self.liveness.watch(self.now, node.into()));
        }
        for id in stuck {
            let (push, _) = self.pushes.open.remove(&id).expect("it was just listed");
            self.redirect(push);
        }
    }

    pub(super) fn on_push(&mut self, from: NodeId, id: RequestId, version: Version, indices: Range<u32>, cut: Segment) {
        if self.is_leaving() || self.post.is_dead(version.record.owner.into()) {
            self.tell_node(from, NodeToNode::Pushed { id, reception: Reception::Declined });
        } else {
            self.deposit(version, indices, cut, Depositor::Peer(from, id));
        }
    }
}
