//! Subscribes to the outcomes of records on behalf of this node's processes.
//!
//! The node subscribes to a record once, however many of its processes wait for it, and passes the outcome on to each
//! of them. A long list of records is taken in over several polls, so it never delays a short list.
//!
//! This component does not tell a watcher that a record's owner has died. The watcher learns that from its health
//! reports.

use std::collections::VecDeque;
use std::mem;

use smallvec::SmallVec;

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::{IdRuns, LIST_LIMIT, NodeToOwner, SHORT_LIST, Sources};
use crate::protocol::outcome::Outcome;
use crate::{BUDGET, Map};

/// The local processes that wait for each record of one owner, keyed by the record's serial and item.
type Watchers = Map<(u64, u32), SmallVec<[OwnerId; 1]>>;

#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    /// No owner's map is empty, and no record's list of watchers is empty.
    by_owner: Map<OwnerId, Watchers>,
    /// The records that have got their first watcher since the last poll, by owner.
    unsent: Map<OwnerId, Vec<RecordId>>,
    /// Long lists that have not been taken in yet, each with its watcher. They are bounded by the number of refs that
    /// local processes wait for.
    long_lists: VecDeque<(OwnerId, Vec<RecordId>)>,
}

impl Subscriptions {
    pub fn count(&self) -> usize {
        self.by_owner.values().map(Map::len).sum()
    }

    pub fn watch(&mut self, ctx: &Context, watcher: OwnerId, records: Vec<RecordId>) {
        if records.len() <= SHORT_LIST {
            self.add_watcher(ctx, watcher, records);
        } else {
            self.long_lists.push_back((watcher, records));
        }
    }

    fn add_watcher(&mut self, ctx: &Context, watcher: OwnerId, records: Vec<RecordId>) {
        for record in records.into_iter().filter(|record| !ctx.is_dead(record.owner)) {
            let watchers =
                self.by_owner.entry(record.owner).or_default().entry((record.serial, record.item)).or_default();
            if watchers.is_empty() {
                self.unsent.entry(record.owner).or_default().push(record);
            }
            if !watchers.contains(&watcher) {
                watchers.push(watcher);
            }
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || !self.long_lists.is_empty()
    }

    pub fn send(&mut self, ctx: &mut Context) {
        // Short lists go in messages of their own, so that the owner can also serve them ahead of long lists.
        self.send_unsent(ctx);
        let mut taken = 0;
        while let Some((watcher, records)) = self.long_lists.pop_front_if(|_| taken < BUDGET) {
            taken += records.len();
            self.add_watcher(ctx, watcher, records);
        }
        self.send_unsent(ctx);
    }

    fn send_unsent(&mut self, ctx: &mut Context) {
        for (owner, records) in mem::take(&mut self.unsent) {
            for records in records.chunks(LIST_LIMIT) {
                ctx.send_to_owner(owner, NodeToOwner::Subscribe(IdRuns::of(records)));
            }
        }
    }

    pub fn on_outcomes(&mut self, ctx: &mut Context, owner: OwnerId, outcomes: Vec<(RecordId, Outcome)>) {
        let Some(watchers) = self.by_owner.get_mut(&owner) else { return };
        let mut batches = Map::<OwnerId, Vec<_>>::default();
        for (record, outcome) in outcomes {
            for watcher in watchers.remove(&(record.serial, record.item)).unwrap_or_default() {
                batches.entry(watcher).or_default().push((record, outcome.clone()));
            }
        }
        if watchers.is_empty() {
            self.by_owner.remove(&owner);
        }
        for (watcher, batch) in batches {
            ctx.send_to_owner(watcher, NodeToOwner::Outcomes(Sources(batch)));
        }
    }

    /// Drops the subscriptions to an owner that has died.
    pub fn remove_owner(&mut self, owner: OwnerId) {
        self.by_owner.remove(&owner);
    }

    /// Drops the subscriptions to the workers of a node that has died. The cluster reports a worker's death only if
    /// this node has a channel to the worker, and a recent subscription may not have opened one yet.
    pub fn remove_workers_of(&mut self, node: NodeId) {
        self.by_owner.retain(|owner, _| owner.is_driver() || owner.home != node);
    }

    /// Drops the subscriptions to silent owners for which only dead processes were waiting. No answer would remove
    /// them.
    pub fn prune(&mut self, ctx: &Context, peers: &Peers) {
        self.by_owner.retain(|&owner, watchers| {
            if !peers.status(peers.node_of(owner)).is_running() {
                watchers.retain(|_, waiting| !waiting.iter().all(|&watcher| ctx.is_dead(watcher)));
            }
            !watchers.is_empty()
        });
    }

    pub fn check_invariants(&self, ctx: &Context) {
        for (&owner, watchers) in &self.by_owner {
            assert!(!ctx.is_dead(owner), "a subscription outlived its owner: {owner:?}");
            assert!(!watchers.is_empty(), "an owner without subscriptions is listed: {owner:?}");
            assert!(watchers.values().all(|waiting| !waiting.is_empty()), "a subscription has no watcher: {owner:?}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::Set;
    use crate::node::testing::{attempt, context, driver, node, sent_to_owners};

    fn records(serials: Range<u64>) -> Vec<RecordId> {
        serials.map(|serial| attempt(serial).record).collect()
    }

    fn subscribed_counts(ctx: &mut Context) -> Vec<usize> {
        let count = |(_, message)| if let NodeToOwner::Subscribe(runs) = message { runs.count() } else { 0 };
        sent_to_owners(ctx).into_iter().map(count).collect()
    }

    #[test]
    fn two_watchers_share_one_subscription_and_each_gets_the_outcome() {
        let (mut ctx, mut subscriptions) = (context(), Subscriptions::default());
        let watchers = [1, 2].map(|nth| OwnerId::worker(node(0), nth));
        watchers.into_iter().for_each(|watcher| subscriptions.watch(&ctx, watcher, records(0..1)));
        subscriptions.send(&mut ctx);
        assert_eq!(subscribed_counts(&mut ctx), [1]);
        subscriptions.check_invariants(&ctx);

        subscriptions.on_outcomes(&mut ctx, driver(), vec![(attempt(0).record, Outcome::WithOwner)]);
        let told: Set<OwnerId> = sent_to_owners(&mut ctx).into_iter().map(|(to, _)| to).collect();
        assert_eq!((told, subscriptions.count()), (Set::from_iter(watchers), 0));
    }

    #[test]
    fn a_short_list_overtakes_long_lists_which_are_taken_in_over_several_polls() {
        let (mut ctx, mut subscriptions, watcher) = (context(), Subscriptions::default(), OwnerId::worker(node(0), 1));
        let budget = BUDGET as u64;
        for serials in [0..budget, budget..2 * budget, 2 * budget..2 * budget + 1] {
            subscriptions.watch(&ctx, watcher, records(serials));
        }
        subscriptions.send(&mut ctx);
        assert_eq!(subscribed_counts(&mut ctx), [1, BUDGET]);
        assert!(subscriptions.has_unsent());
        subscriptions.send(&mut ctx);
        assert!(!subscriptions.has_unsent());
    }
}
