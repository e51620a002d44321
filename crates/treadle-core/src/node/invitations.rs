//! Decides on a push, or on a remote driver's put, before its bytes are taken in.
//!
//! As in the rendezvous protocol of MPI, a sender first offers a large value, and sends the bytes once it is invited to. A
//! small push comes at once. If there is no room to keep it, its bytes are dropped and it counts as an offer. Every offer
//! from a sender that still answers is either invited or refused.

use std::mem;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::memory_gauge::{Reservation, Room};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{AttemptReport, AttemptResult, NodeToNode, NodeToOwner, PushResult, RequestId};
use crate::protocol::time::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Offer {
    Push(NodeId, RequestId),
    Put(AttemptId),
}

#[derive(Debug, Default)]
pub(crate) struct Invitations {
    /// The offers that have found no room yet, oldest first, each with its size and the time at which it came.
    waiting: Vec<(Offer, u64, Time)>,
    invited: Map<Offer, Reservation>,
}

impl Invitations {
    pub fn on_offer(&mut self, ctx: &mut Context, offer: Offer, bytes: u64) {
        self.decide(ctx, offer, bytes, ctx.now());
    }

    /// Returns whether the bytes of a push may be kept. If they may not, their sender will be invited or refused.
    pub fn admits(&mut self, ctx: &mut Context, offer: Offer, bytes: u64) -> bool {
        let is_admitted = self.close(offer) || ctx.memory.try_to_keep(bytes);
        if !is_admitted {
            self.on_offer(ctx, offer, bytes);
        }
        is_admitted
    }

    /// Ends an invitation whose bytes have come or will not come, and returns whether there was one.
    pub fn close(&mut self, offer: Offer) -> bool {
        self.invited.remove(&offer).is_some()
    }

    /// Takes back the room that silent senders hold, and decides on the waiting offers again.
    pub fn on_memory_sampled(&mut self, ctx: &mut Context, peers: &Peers) {
        self.invited.retain(|&offer, _| match offer {
            Offer::Push(node, _) => peers.is_healthy(ctx, node),
            Offer::Put(attempt_id) => peers.processes().is_attached(attempt_id.record.owner),
        });
        mem::take(&mut self.waiting)
            .into_iter()
            .for_each(|(offer, bytes, since)| self.decide(ctx, offer, bytes, since));
    }

    fn decide(&mut self, ctx: &mut Context, offer: Offer, bytes: u64, since: Time) {
        let now = ctx.now();
        match ctx.memory.reserve(now, bytes, since) {
            Room::Reserved(reservation) => {
                self.invited.insert(offer, reservation);
                match offer {
                    Offer::Push(node, id) => ctx.send_to_node(node, NodeToNode::InvitePush(id)),
                    Offer::Put(id) => ctx.send_to_owner(id.record.owner, NodeToOwner::InvitePut(id)),
                }
            }
            Room::NotYet => self.waiting.push((offer, bytes, since)),
            Room::Refused => refuse(ctx, offer, bytes),
        }
    }
}

fn refuse(ctx: &mut Context, offer: Offer, bytes: u64) {
    match offer {
        Offer::Push(node, id) => ctx.send_to_node(node, NodeToNode::Pushed { id, push_result: PushResult::NoRoom }),
        Offer::Put(attempt_id) => {
            let failure = Failure::no_memory_for(&format!("a put of {} MiB", bytes >> 20), ctx.member());
            let report = AttemptReport::new(attempt_id, AttemptResult::failed(failure));
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::AttemptEnded(report));
        }
    }
}
