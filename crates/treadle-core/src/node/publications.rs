//! Keeps published results for as long as the registry lists them, or some job reads them.
//!
//! Only a pin's own publisher or reader, or a push of its replica, tells a node of it. So nothing is gossiped, and a node that has
//! nothing published never asks the registry anything. Without an answer from the registry, everything stays.
//!
//! The store keeps the pins (`store/published.rs`), and the replicator repairs pinned replicas like any others.

use std::sync::Arc;

use super::cluster::Peers;
use super::context::Context;
use super::registry::{Caller, Registry};
use super::replicator::Replicator;
use super::store::Store;
use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::publishing::{
    KEY_PREFIX, NameEntry, PinReply, PinRequest, Review, RoundId, VersionId, fingerprint,
};
use crate::protocol::registry::{RegistryAnswer, RegistryCall, RegistryReply};
use crate::protocol::time::Time;
use crate::protocol::timing::{AWAIT_LATE_READERS_FOR, REVIEW_EXPIRED_EVERY, REVIEW_PUBLISHED_EVERY};

#[derive(Debug, Default)]
pub(crate) struct Publications {
    reviewed_at: Time,
    /// When a review next covers the versions whose time is not up, too.
    full_review_at: Option<Time>,
    /// The number of calls that the registry has yet to answer.
    unanswered: usize,
    /// The versions that a review has not found in the registry, and when that was.
    unlisted: Map<VersionId, Time>,
}

pub(super) fn on_request(
    ctx: &mut Context,
    peers: &Peers,
    store: &mut Store,
    replicator: &mut Replicator,
    from: OwnerId,
    request: PinRequest,
) {
    match request {
        PinRequest::Pin { round, tenure, blocks, absent } => {
            let id = tenure.id;
            store.pin(ctx, tenure, &blocks);
            store.attempts_of_version(id).into_iter().for_each(|it| replicator.on_pinned(ctx, store, it, &absent));
            reply(ctx, peers, store, (from, round), id);
        }
        PinRequest::Read { round, id } => {
            store.pins_mut().add_reader(ctx, id, JobId { driver: from });
            reply(ctx, peers, store, (from, round), id);
        }
        PinRequest::StopReading(id) => store.pins_mut().remove_reader(id, JobId { driver: from }),
        PinRequest::Committed(version) => store.pins_mut().on_committed(version),
        PinRequest::Withdraw(id) => store.pins_mut().withdraw(id),
    }
}

fn reply(ctx: &mut Context, peers: &Peers, store: &Store, (to, round): (OwnerId, RoundId), id: VersionId) {
    let running = || peers.membership().member_states().filter(|it| it.status.is_running()).map(|it| it.member.id);
    let running = if fingerprint(running()) == round.running { Vec::new() } else { running().collect() };
    let holdings = store.list_holdings(store.attempts_of_version(id));
    ctx.send_to_owner(to, NodeToOwner::Pinned(Arc::new(PinReply { round, holdings, running })));
}

impl Publications {
    pub fn tick(&mut self, ctx: &mut Context, peers: &Peers, registry: &mut Registry, store: &mut Store) {
        let now = ctx.now();
        // A node that has missed a withdrawal may have been out of reach when a reader came, too.
        for (id, _) in self.unlisted.extract_if(|_, since| now - *since >= AWAIT_LATE_READERS_FOR) {
            store.pins_mut().withdraw(id);
        }
        store.free_unwanted_versions(ctx);
        // A node that has yet to hear of the registry would found an empty one by asking.
        if store.pins().is_empty() || peers.membership().registries().next().is_none() {
            self.full_review_at = None;
            return;
        }
        if self.unanswered > 0 || now - self.reviewed_at < REVIEW_EXPIRED_EVERY {
            return;
        }
        self.reviewed_at = now;
        // All the nodes hear of a version at once, and must not all ask about it at once.
        self.full_review_at.get_or_insert_with(|| now + REVIEW_PUBLISHED_EVERY.mul_f64(1.0 - ctx.rng.f64() / 2.0));
        let is_full_review = self.full_review_at.take_if(|at| *at <= now).is_some();
        let is_due = |it: &Review| (is_full_review || it.has_expired) && !self.unlisted.contains_key(&it.id);
        let reviews = Vec::from_iter(store.pins().listed(ctx).filter(is_due));
        let call = match &reviews[..] {
            [] => return,
            [only] => NameEntry::call_to_read(&only.label.name),
            _ => NameEntry::call_to_list(),
        };
        self.call(ctx, registry, reviews, call);
    }

    fn call(&mut self, ctx: &mut Context, registry: &mut Registry, reviews: Vec<Review>, call: RegistryCall) {
        self.unanswered += 1;
        registry.call(ctx, Caller::Publications(reviews), call);
    }

    /// The reviews were made before the registry was read, so each version had been announced by then. A write that fails is made
    /// again after the next review, by this node or another.
    pub fn on_registry_answer(
        &mut self,
        ctx: &mut Context,
        registry: &mut Registry,
        store: &mut Store,
        reviews: Vec<Review>,
        answer: RegistryAnswer,
    ) {
        self.unanswered -= 1;
        let Ok(RegistryReply::Entries(entries)) = answer else { return };
        let entries = Map::from_iter(entries.iter().map(|it| (it.key.strip_prefix(KEY_PREFIX), it)));
        // Of several writes in place of one entry, only the first would count.
        let mut by_name = Map::<&str, Vec<&Review>>::default();
        reviews.iter().for_each(|review| by_name.entry(&review.label.name).or_default().push(review));
        for (name, reviews) in by_name {
            let found = entries.get(&Some(name)).copied();
            let before = NameEntry::of(found);
            self.unlisted.extend(reviews.iter().filter(|it| !before.lists(it.id)).map(|it| (it.id, ctx.now())));
            // A publisher's machine may have been destroyed before it could say so.
            before.current.iter().for_each(|it| store.pins_mut().on_committed(it.clone().into()));
            let mut after = before.clone();
            reviews.into_iter().for_each(|review| after.apply(review));
            if after != before {
                self.call(ctx, registry, Vec::new(), after.call_to_write(name, found));
            }
        }
    }
}
