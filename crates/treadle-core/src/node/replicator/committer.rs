//! Makes the first two replicas of a result.
//!
//! The result is stored whole on this node, and is cut into stripes that are pushed to other nodes. The commit ends
//! when the store has decided on the first replica and every stripe has been placed. If this node has no room, each
//! stripe goes to one more node instead. If that fails too, and this node's disk is only stalled, the commit waits for
//! the disk. If the disk is full, the store is asked to make room at the cost of lineage, and is tried once more.

use std::collections::VecDeque;

use super::pusher::{EndedPush, PushReason, Pusher, Replica};
use super::replica_table::ReplicaSet;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Admission, ReplyTo, Role, Store, StripeId};
use crate::protocol::ids::{AttemptId, JobId};
use crate::protocol::replica_locations::{Holders, ReplicaLocations, StripeRow};
use crate::protocol::segment::Segment;
use crate::protocol::time::Time;
use crate::protocol::timing::RETRY_REPAIR_AFTER;
use crate::{Map, Set};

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
    /// The commits that wait for nothing but this node's disk, to move or to be given room.
    stalled: Set<AttemptId>,
    offer_again_at: Time,
    ended: VecDeque<(AttemptId, Result<ReplicaLocations, NoRoom>)>,
}

#[derive(Debug)]
struct Commit {
    locations: ReplicaLocations,
    /// The pushes that have not ended, plus one while the store has not decided on the first replica. It is zero only
    /// while the commit is stalled.
    answers_awaited: u32,
    /// What the store has decided about the first replica.
    admission: Option<Admission>,
    /// The result's bytes, which are kept until the store has admitted them.
    segment: Option<Segment>,
    /// The store has refused the first replica, and its stripes have been offered to other nodes.
    is_first_replica_pushed: bool,
    lacks_first_replica: bool,
    /// A second replica could not be placed because the nodes were full, so the commit will fail.
    lacks_room_for_second_replica: bool,
    has_asked_for_room: bool,
    second_copy: bool,
    is_already_saved: bool,
}

impl Committer {
    pub fn is_empty(&self) -> bool {
        self.under_way.is_empty()
    }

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
            admission: None,
            segment: Some(segment.clone()),
            is_first_replica_pushed: false,
            lacks_first_replica: false,
            lacks_room_for_second_replica: false,
            has_asked_for_room: false,
            second_copy,
            is_already_saved,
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
        admission: Admission,
    ) {
        let commit = self.commit_mut(attempt_id);
        commit.admission = Some(admission);
        commit.segment.take_if(|_| admission == Admission::Admitted);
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
        let Commit { locations, lacks_first_replica, lacks_room_for_second_replica, .. } = self.commit_mut(attempt_id);
        match ended.reason {
            PushReason::SecondReplica { stripe, is_optional, .. } => {
                if holder != locations.second_holder(stripe) {
                    locations.set_holders(stripe, holder.into_iter().chain([locations.home]).collect());
                }
                // One replica is enough if the other nodes are gone, but not if they are full.
                *lacks_room_for_second_replica |= holder.is_none() && ended.met_full_nodes && !is_optional;
            }
            PushReason::FirstReplica { stripe, .. } => {
                let others = locations.holders(stripe).into_iter().filter(|&node| node != locations.home);
                locations.set_holders(stripe, others.chain(holder).collect());
                *lacks_first_replica |= holder.is_none();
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
        if let Some(segment) = &commit.segment
            && !commit.lacks_room_for_second_replica
            && !commit.is_first_replica_pushed
        {
            let locations = &commit.locations;
            let second = |stripe| locations.holders(stripe).into_iter().find(|&node| node != locations.home);
            commit.lacks_first_replica = commit.has_asked_for_room
                || (!locations.row.is_empty() && (0..locations.stripes()).any(|stripe| second(stripe).is_none()));
            if !commit.lacks_first_replica {
                (commit.answers_awaited, commit.is_first_replica_pushed) = (locations.stripes(), true);
                for stripe in 0..locations.stripes() {
                    let replica = Replica::slice(attempt_id, segment, locations.indices_of(stripe));
                    let others = locations.holders(stripe).into_iter().filter(|&node| node != locations.home);
                    let set = ReplicaSet::new(others, commit.second_copy);
                    pusher.push_first_replica(ctx, peers, store, replica, (stripe, commit.is_already_saved), &set);
                }
                return;
            }
        }
        // A disk that is no longer full is tried again too, since room may have been made after the refusal.
        let may_get_room = commit.admission == Some(Admission::Stalled) || !commit.has_asked_for_room;
        if commit.lacks_first_replica && may_get_room && !commit.is_already_saved {
            self.stalled.insert(attempt_id);
        } else {
            self.end(attempt_id);
        }
    }

    fn end(&mut self, attempt_id: AttemptId) {
        let commit = self.under_way.remove(&attempt_id).expect("only a commit that is under way ends");
        let lacks_room = commit.lacks_first_replica || commit.lacks_room_for_second_replica;
        self.ended.push_back((attempt_id, if lacks_room { Err(NoRoom) } else { Ok(commit.locations) }));
    }

    /// Offers the first replicas that no node took again, since a node may have come back while the disk is stalled.
    pub fn offer_stalled_again(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, pusher: &mut Pusher) {
        if ctx.now() < self.offer_again_at || !store.are_writes_stalled(ctx) {
            return;
        }
        self.offer_again_at = ctx.now() + RETRY_REPAIR_AFTER;
        for attempt_id in std::mem::take(&mut self.stalled) {
            let commit = self.commit_mut(attempt_id);
            let (locations, segment) = (&commit.locations, commit.segment.as_ref().expect("a refused replica is kept"));
            let wanted = if locations.row.is_empty() { 1 } else { 2 };
            (commit.is_first_replica_pushed, commit.lacks_first_replica) = (true, false);
            for stripe in 0..locations.stripes() {
                let others: Holders =
                    locations.holders(stripe).into_iter().filter(|&it| it != locations.home).collect();
                // A stripe that lacks both of its replicas gets one now, and the other the next time.
                commit.lacks_first_replica |= others.len() + 1 < wanted;
                if others.len() < wanted {
                    let replica = Replica::slice(attempt_id, segment, locations.indices_of(stripe));
                    let set = ReplicaSet::new(others, commit.second_copy);
                    pusher.push_first_replica(ctx, peers, store, replica, (stripe, false), &set);
                    commit.answers_awaited += 1;
                }
            }
            if commit.answers_awaited == 0 {
                self.end(attempt_id);
            }
        }
    }

    /// Gives the first replicas of the stalled commits to the store again, once its disk has moved. Returns their
    /// stripes, for the replica table.
    pub fn resume_stalled(&mut self, ctx: &mut Context, store: &mut Store) -> Vec<(StripeId, ReplicaSet)> {
        let mut stripes = Vec::new();
        for attempt_id in std::mem::take(&mut self.stalled) {
            if store.is_abandoned(ctx, attempt_id) {
                self.end(attempt_id);
                continue;
            }
            if store.are_writes_stalled(ctx) {
                self.stalled.insert(attempt_id);
                continue;
            }
            let commit = self.commit_mut(attempt_id);
            // After a stall the search for room begins again, since other nodes may have some by now.
            commit.has_asked_for_room = commit.admission == Some(Admission::Full);
            if commit.has_asked_for_room {
                store.on_no_room_anywhere(ctx, attempt_id);
            }
            (commit.answers_awaited, commit.admission) = (1, None);
            (commit.is_first_replica_pushed, commit.lacks_first_replica) = (false, false);
            let (locations, home) = (&mut commit.locations, ctx.me());
            for stripe in 0..locations.stripes() {
                // A first replica that another node took meanwhile is surplus, but its holder has announced it.
                let others: Holders = locations.holders(stripe).into_iter().filter(|&node| node != home).collect();
                locations.set_holders(stripe, others.iter().copied().chain([home]).collect());
                let id = StripeId { attempt_id, indices: locations.indices_of(stripe) };
                stripes.push((id, ReplicaSet::new(others, commit.second_copy)));
            }
            let (whole, segment) = (StripeId { attempt_id, indices: 0..locations.pieces }, commit.segment.clone());
            let segment = segment.expect("a refused replica is kept");
            store.insert(ctx, whole, segment, Role::Primary, ReplyTo::Commit(attempt_id));
        }
        stripes
    }

    pub fn check_invariants(&self, pusher: &Pusher) {
        let mut pushes = Map::<AttemptId, u32>::default();
        for (stripe, _) in pusher.pushes().filter(|(_, reason)| !matches!(reason, PushReason::Repair(_))) {
            *pushes.entry(stripe.attempt_id).or_default() += 1;
        }
        for (attempt_id, commit) in &self.under_way {
            let coming = pushes.remove(attempt_id).unwrap_or(0) + u32::from(commit.admission.is_none());
            let will_end = (coming > 0) != self.stalled.contains(attempt_id);
            assert!(will_end && coming == commit.answers_awaited, "a commit would never end: {attempt_id:?}");
        }
        assert!(pushes.is_empty(), "a push has outlived its commit: {pushes:?}");
    }
}
