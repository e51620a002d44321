//! Makes the first two replicas of a result.
//!
//! The result is stored whole on this node, and is cut into stripes that are pushed to other nodes. The commit ends
//! when the store has decided on the first replica and every stripe has been placed. If this node has no room, each
//! stripe goes to one more node instead.

use std::collections::VecDeque;

use super::pusher::{EndedPush, PushReason, Pusher, Replica};
use super::replica_table::ReplicaSet;
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{ReplyTo, Role, Store, StripeId};
use crate::protocol::ids::{AttemptId, JobId};
use crate::protocol::replica_locations::{ReplicaLocations, StripeRow};
use crate::protocol::segment::Segment;

/// Asks for a result to be stored.
#[derive(Debug)]
pub(crate) struct CommitRequest {
    pub attempt_id: AttemptId,
    pub segment: Segment,
    /// The result should have two replicas, and not just one.
    pub second_copy: bool,
    /// The value is already saved in a process's memory. One replica is then better than waiting for a suspect node, or
    /// than failing because the other nodes are full. The second replica is left to a repair.
    pub is_already_saved: bool,
    /// The job of the process that created the result's record, if that is known.
    pub job: Option<JobId>,
}

/// A commit has failed because this node and the nodes that it tried were full.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct NoRoom;

#[derive(Debug, Default)]
pub(super) struct Committer {
    under_way: Map<AttemptId, Commit>,
    ended: VecDeque<(AttemptId, Result<ReplicaLocations, NoRoom>)>,
}

#[derive(Debug)]
struct Commit {
    locations: ReplicaLocations,
    /// The pushes that have not ended, plus one while the store has not decided on the first replica. It is never zero.
    answers_awaited: u32,
    is_awaiting_store: bool,
    /// The result's bytes. They are kept until the store has admitted them, or they have been pushed elsewhere instead.
    unplaced_first_replica: Option<Segment>,
    /// Some replica could not be placed because the nodes were full, so the commit will fail.
    lacked_room: bool,
    second_copy: bool,
}

impl Committer {
    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.under_way.contains_key(&attempt_id)
    }

    pub fn next_ended(&mut self) -> Option<(AttemptId, Result<ReplicaLocations, NoRoom>)> {
        self.ended.pop_front()
    }

    /// Stores a result on this node, and begins to push its stripes. If there is no stripe to push, this returns the
    /// whole result as one stripe with no other holders, for the replica table.
    pub fn start(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        pusher: &mut Pusher,
        CommitRequest { attempt_id, segment, second_copy, is_already_saved, job }: CommitRequest,
    ) -> Option<(StripeId, ReplicaSet)> {
        store.note_job_of(ctx, attempt_id, job);
        let (pieces, bytes, home) = (segment.contents.index_limit(), segment.contents.bytes(), ctx.me());
        let row = if second_copy {
            pusher.targets().row_for(ctx, peers, store.job_of(attempt_id), pieces)
        } else {
            StripeRow::default()
        };
        let locations = ReplicaLocations { attempt: attempt_id.attempt, pieces, bytes, home, row, moved: Vec::new() };
        let with_target = |stripe| Some((stripe, locations.indices_of(stripe), locations.second_holder(stripe)?));
        let stripes: Vec<_> = (0..locations.stripes()).filter_map(with_target).collect();
        let own_stripe = (0..).zip(locations.row.iter()).find(|(_, node)| **node == home);
        let read_here = own_stripe.map_or(0..0, |(stripe, _)| locations.indices_of(stripe));
        let role = if stripes.len() > 1 { Role::Backup { read_here } } else { Role::Primary };

        let commit = Commit {
            locations,
            answers_awaited: 1 + stripes.len() as u32,
            is_awaiting_store: true,
            unplaced_first_replica: Some(segment.clone()),
            lacked_room: false,
            second_copy,
        };
        self.under_way.insert(attempt_id, commit);
        let whole = StripeId { attempt_id, indices: 0..pieces };
        store.insert(ctx, whole.clone(), segment.clone(), role, ReplyTo::Commit(attempt_id));
        let unstriped = stripes.is_empty().then(|| (whole, ReplicaSet::new([], second_copy)));
        for (stripe, indices, target) in stripes {
            let replica = Replica::slice(attempt_id, &segment, indices);
            pusher.push_second_replica(ctx, peers, store, replica, (stripe, target), is_already_saved);
        }
        unstriped
    }

    pub fn on_first_replica_decided(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        attempt_id: AttemptId,
        is_admitted: bool,
    ) {
        let commit = self.commit_mut(attempt_id);
        commit.is_awaiting_store = false;
        commit.unplaced_first_replica.take_if(|_| is_admitted);
        self.on_push_or_store_ended(ctx, peers, store, pusher, attempt_id);
    }

    pub fn on_push_ended(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        ended: EndedPush,
    ) {
        let (attempt_id, holder) = (ended.stripe.attempt_id, ended.holder);
        let Commit { locations, lacked_room, .. } = self.commit_mut(attempt_id);
        match ended.reason {
            PushReason::SecondReplica { stripe, is_optional, .. } => {
                if holder != locations.second_holder(stripe) {
                    locations.set_holders(stripe, holder.into_iter().chain([locations.home]).collect());
                }
                // One replica is enough if the other nodes are gone, but not if they are full.
                *lacked_room |= holder.is_none() && ended.met_full_nodes && !is_optional;
            }
            PushReason::FirstReplica { stripe } => {
                let others = locations.holders(stripe).into_iter().filter(|&node| node != locations.home);
                locations.set_holders(stripe, others.chain(holder).collect());
                *lacked_room |= holder.is_none();
            }
            PushReason::Repair(_) => unreachable!("a repair belongs to no commit"),
        }
        self.on_push_or_store_ended(ctx, peers, store, pusher, attempt_id);
    }

    fn commit_mut(&mut self, attempt_id: AttemptId) -> &mut Commit {
        self.under_way.get_mut(&attempt_id).expect("a commit lasts until all its answers have come")
    }

    /// Notes that one of a commit's pushes, or the store's decision, has ended. The commit ends with the last of them,
    /// unless its first replica was refused and must now be pushed too.
    fn on_push_or_store_ended(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        attempt_id: AttemptId,
    ) {
        let commit = self.commit_mut(attempt_id);
        commit.answers_awaited -= 1;
        if commit.answers_awaited > 0 {
            return;
        }
        // A first replica that the store refused is pushed only now, so that it can be kept apart from the second.
        if let Some(segment) = commit.unplaced_first_replica.take() {
            let locations = &commit.locations;
            commit.lacked_room |=
                !locations.row.is_empty() && (0..locations.stripes()).any(|it| locations.holders(it).len() < 2);
            if !commit.lacked_room {
                commit.answers_awaited = locations.stripes();
                for stripe in 0..locations.stripes() {
                    let second = locations.holders(stripe).into_iter().find(|&node| node != locations.home);
                    let replica = Replica::slice(attempt_id, &segment, locations.indices_of(stripe));
                    pusher.push_first_replica(
                        ctx,
                        peers,
                        store,
                        replica,
                        stripe,
                        &ReplicaSet::new(second, commit.second_copy),
                    );
                }
                return;
            }
        }
        let Commit { locations, lacked_room, .. } =
            self.under_way.remove(&attempt_id).expect("the commit was just seen");
        self.ended.push_back((attempt_id, if lacked_room { Err(NoRoom) } else { Ok(locations) }));
    }

    pub fn check_invariants(&self, pusher: &Pusher) {
        let mut pushes = Map::<AttemptId, u32>::default();
        for (stripe, _) in pusher.pushes().filter(|(_, reason)| !matches!(reason, PushReason::Repair(_))) {
            *pushes.entry(stripe.attempt_id).or_default() += 1;
        }
        for (attempt_id, commit) in &self.under_way {
            let coming = pushes.remove(attempt_id).unwrap_or(0) + u32::from(commit.is_awaiting_store);
            assert!(coming > 0 && coming == commit.answers_awaited, "a commit would never end: {attempt_id:?}");
        }
        assert!(pushes.is_empty(), "a push has outlived its commit: {pushes:?}");
    }
}
