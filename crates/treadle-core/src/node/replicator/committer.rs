//! Makes the first two replicas of a result.
//!
//! This is what makes a result saved. It is told which sink should have which pieces, and keeps count of who has acknowledged
//! them. It knows nothing of links, packets or when bytes leave.
//!
//! The result is stored whole on this node, and is cut into stripes that are pushed to other nodes. The commit ends
//! when the store has decided on the first replica and every stripe has been placed. If this node has no room, each
//! stripe goes to one more node instead. If that fails too, and this node's disk is only stalled, the commit waits for
//! the disk. If the disk is full, the store is asked to make room at the cost of lineage, and is tried once more.
//! While it is a peer's disk that is stalled, this node's store and the peers are tried in turn.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::pusher::{EndedPush, PushReason, Pusher, Queueing, Replica};
use super::replica_table::ReplicaSet;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Admission, ReplyTo, Role, Store, StripeId};
use crate::protocol::ids::{AttemptId, JobId};
use crate::protocol::message::LostStripes;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::segment::Segment;
use crate::protocol::striping::{StagePlan, Striping};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, RETRY_REPAIR_AFTER};
use crate::{Map, Set};

/// Asks for a result to be stored.
#[derive(Debug)]
pub(crate) struct CommitRequest {
    pub attempt_id: AttemptId,
    pub segment: Segment,
    /// The result should have two replicas, and not just one.
    pub second_copy: bool,
    /// The program asked for one replica. So if the other nodes are full, the second is left to a repair.
    pub accepts_one_copy: bool,
    /// The value is already saved in a process's memory. One replica is then better than waiting for a suspect node, or
    /// than failing because the other nodes are full. The second replica is left to a repair.
    pub is_already_saved: bool,
    /// The job of the process that created the result's record, if that is known.
    pub job: Option<JobId>,
    /// The result is from a task that may be run again.
    pub is_recomputable: bool,
    pub waits_for_room: bool,
    /// The result repeats an earlier one, of which only these stripes need to be stored.
    pub restores: Option<Arc<LostStripes>>,
}

impl CommitRequest {
    /// Whether the result's stripes may wait for those of its stage's later results. A crash meanwhile must cost only time.
    pub(super) fn may_wait_under(&self, plan: &StagePlan) -> bool {
        *plan != StagePlan::None && self.second_copy && self.is_recomputable
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Committed {
    At(ReplicaLocations),
    /// The stripes of [`CommitRequest::restores`] are stored here, and their owner has been told.
    Restored,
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
    /// A result has waited for room in vain. Until this time no other does, or each wave of a stage would take as long to fail.
    room_given_up_until: Time,
    ended: VecDeque<(AttemptId, Result<ReplicaLocations, NoRoom>)>,
}

#[derive(Debug)]
struct Commit {
    locations: ReplicaLocations,
    /// The pushes that have not ended.
    pushes: u32,
    first_replica: FirstReplica,
    /// It is an error once some second replica has found the other nodes full. The commit then only waits to fail.
    second_replicas: Result<(), NoRoom>,
    /// The result's bytes, which are kept until the store has admitted them.
    segment: Option<Segment>,
    second_copy: bool,
    accepts_one_copy: bool,
    is_already_saved: bool,
    is_recomputable: bool,
    /// Until this time, full nodes are asked again.
    seeks_room_until: Time,
    resume_at: Time,
}

/// What has become of the replica that this node should keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FirstReplica {
    /// The store has yet to decide.
    Offered(Offer),
    Stored,
    /// The store has refused it. It is pushed once the second replicas have their holders, to be kept apart from them.
    Refused(Refusal),
    /// Its stripes are being pushed, and none has failed to find a holder.
    Pushed(Refusal),
    /// Some stripe has no holder. Once the pushes have ended, the commit waits for this node's disk, or fails.
    Unplaced(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Offer {
    Plain,
    /// Every node was full, so the store has been asked to make room at the cost of lineage.
    WithRequestForRoom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Refusal {
    of: Offer,
    admission: Admission,
}

impl Refusal {
    /// A disk that is no longer full is tried again too, since room may have been made after the refusal.
    fn next_offer(self) -> Option<Offer> {
        match (self.admission, self.of) {
            // After a stall the search for room begins again, since other nodes may have some by now.
            (Admission::Stalled, _) => Some(Offer::Plain),
            (_, Offer::Plain) => Some(Offer::WithRequestForRoom),
            (_, Offer::WithRequestForRoom) => None,
        }
    }
}

impl Commit {
    fn awaits_an_answer(&self) -> bool {
        self.pushes > 0 || matches!(self.first_replica, FirstReplica::Offered(_))
    }

    /// Lists the stripes, each with its holders other than this node.
    fn other_holders(&self) -> Vec<(Range<u32>, Holders)> {
        self.locations.holdings().map(|(indices, holders)| (indices, self.without_home(holders))).collect()
    }

    fn without_home(&self, holders: Holders) -> Holders {
        holders.into_iter().filter(|&node| node != self.locations.home).collect()
    }

    /// Whether some stripe has no second replica, although the commit had nodes to push it to.
    fn lacks_a_second_replica(&self) -> bool {
        !self.locations.striping.is_empty() && !self.locations.is_all_held_by(|node| node != self.locations.home)
    }

    fn refused_segment(&self) -> &Segment {
        self.segment.as_ref().expect("a refused replica is kept")
    }

    fn refusal_of_stalled(&self) -> Refusal {
        let FirstReplica::Unplaced(refusal) = self.first_replica else { unreachable!("only such a commit stalls") };
        refusal
    }

    fn search_again_soon(&mut self, now: Time, refusal: Refusal) {
        self.first_replica = FirstReplica::Unplaced(Refusal { admission: Admission::Stalled, ..refusal });
        self.resume_at = now + RETRY_REPAIR_AFTER;
    }

    /// Pushes each stripe that has too few holders without this node.
    fn push_first_replicas(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        attempt_id: AttemptId,
    ) {
        let wanted = if self.locations.striping.is_empty() { 1 } else { 2 };
        for (indices, others) in self.other_holders() {
            if others.len() >= wanted {
                self.locations.set_holders(indices.start, others);
                continue;
            }
            let replica = Replica::slice(attempt_id, self.refused_segment(), indices);
            let set = ReplicaSet::new(others, self.second_copy).recomputable_if(self.is_recomputable);
            pusher.push_first_replica(ctx, peers, store, replica, self.is_already_saved, &set);
            self.pushes += 1;
        }
    }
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
        request: CommitRequest,
        plan: StagePlan,
    ) -> Option<(StripeId, ReplicaSet)> {
        let may_wait = request.may_wait_under(&plan);
        let CommitRequest {
            attempt_id,
            segment,
            second_copy,
            accepts_one_copy,
            is_already_saved,
            job,
            is_recomputable,
            waits_for_room,
            ..
        } = request;
        store.note_job_of(ctx, attempt_id, job);
        // The owner may have died while the result waited for its stage's plan. Nothing would then remove the replicas.
        if store.is_abandoned(ctx, attempt_id) {
            self.ended.push_back((attempt_id, Err(NoRoom)));
            return None;
        }
        let (pieces, bytes, home) = (segment.contents.index_limit(), segment.contents.bytes(), ctx.me());
        let job = store.job_of(attempt_id);
        let striping = if second_copy {
            pusher.targets().striping_for(ctx, peers, job, pieces, plan)
        } else {
            Striping::default()
        };
        let largest = segment.contents.iter().map(|(_, it)| it.end - it.start).max();
        let locations = ReplicaLocations {
            attempt: attempt_id.attempt,
            pieces,
            bytes,
            largest_kib: (largest.unwrap_or(0) >> 10).try_into().unwrap_or(u32::MAX),
            home,
            striping,
            moved: Vec::new(),
            origin: None,
        };
        let with_sink = |(indices, _): (Range<u32>, _)| locations.sink_of(indices.start).map(|sink| (indices, sink));
        let mut stripes: Vec<_> = locations.holdings().filter_map(with_sink).collect();
        let read_here = stripes.iter().map(|it| it.0.clone()).filter(|it| locations.holders_of(it.start)[0] == home);
        let role = if stripes.len() > 1 { Role::Backup { read_here: read_here.collect() } } else { Role::Primary };

        let seeks_room_until =
            if waits_for_room && ctx.now() >= self.room_given_up_until { ctx.now() + GIVE_UP_AFTER } else { Time(0) };
        let commit = Commit {
            seeks_room_until,
            resume_at: ctx.now(),
            locations,
            pushes: stripes.len() as u32,
            first_replica: FirstReplica::Offered(Offer::Plain),
            second_replicas: Ok(()),
            segment: Some(segment.clone()),
            second_copy,
            accepts_one_copy,
            is_already_saved,
            is_recomputable,
        };
        self.under_way.insert(attempt_id, commit);
        let whole = StripeId { attempt_id, indices: 0..pieces };
        store.insert(ctx, whole.clone(), segment.clone(), role, ReplyTo::Commit(attempt_id));
        let unstriped =
            stripes.is_empty().then(|| (whole, ReplicaSet::new([], second_copy).recomputable_if(is_recomputable)));
        // If every node began with the first stripe, they would all send to the same few sinks at any time.
        let first = if stripes.len() > 1 { ctx.rng.usize(..stripes.len()) } else { 0 };
        stripes.rotate_left(first);
        let stage = (attempt_id.record.owner, pieces);
        let queueing = (stripes.len() > 1).then_some(Queueing { stage, may_wait, since: ctx.now(), has_left: false });
        for (indices, sink) in stripes {
            let replica = Replica::slice(attempt_id, &segment, indices);
            pusher.push_second_replica(
                ctx,
                peers,
                store,
                replica,
                (sink, queueing),
                (is_already_saved, is_recomputable, if accepts_one_copy { Time(0) } else { seeks_room_until }),
            );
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
        let FirstReplica::Offered(of) = commit.first_replica else {
            unreachable!("the store decides once on an offer")
        };
        commit.first_replica = match admission {
            Admission::Admitted => FirstReplica::Stored,
            Admission::Full | Admission::Stalled => FirstReplica::Refused(Refusal { of, admission }),
        };
        commit.segment.take_if(|_| admission == Admission::Admitted);
        self.advance(ctx, peers, store, pusher, attempt_id);
    }

    pub fn on_push_ended(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        ended: EndedPush,
    ) {
        let (attempt_id, index, holder) = (ended.stripe.attempt_id, ended.stripe.indices.start, ended.holder);
        let commit = self.commit_mut(attempt_id);
        commit.pushes -= 1;
        match ended.reason {
            PushReason::SecondReplica { intended, is_optional } => {
                let locations = &mut commit.locations;
                if holder != Some(intended) {
                    locations.set_holders(index, holder.into_iter().chain([locations.home]).collect());
                }
                // One replica is enough if the other nodes are gone, but not if they are full.
                if holder.is_none() && ended.met_full_nodes && !is_optional && !commit.accepts_one_copy {
                    commit.second_replicas = Err(NoRoom);
                }
            }
            PushReason::FirstReplica { .. } => {
                let others = commit.without_home(commit.locations.holders_of(index));
                commit.locations.set_holders(index, others.into_iter().chain(holder).collect());
                if let (None, FirstReplica::Pushed(refusal)) = (holder, commit.first_replica) {
                    commit.first_replica = FirstReplica::Unplaced(refusal);
                }
                if let (true, FirstReplica::Unplaced(refusal)) = (ended.met_stalled_disk, commit.first_replica) {
                    commit.search_again_soon(ctx.now(), refusal);
                }
            }
            PushReason::Repair(_) => unreachable!("a repair belongs to no commit"),
        }
        self.advance(ctx, peers, store, pusher, attempt_id);
    }

    fn commit_mut(&mut self, attempt_id: AttemptId) -> &mut Commit {
        self.under_way.get_mut(&attempt_id).expect("a commit lasts until all its answers have come")
    }

    /// Takes a commit to its next state, once its pushes have ended and the store has decided.
    fn advance(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        pusher: &mut Pusher,
        attempt_id: AttemptId,
    ) {
        let commit = self.commit_mut(attempt_id);
        if commit.awaits_an_answer() {
            return;
        }
        if let (FirstReplica::Refused(refusal), Ok(())) = (commit.first_replica, &commit.second_replicas) {
            if refusal.of == Offer::Plain && !commit.lacks_a_second_replica() {
                commit.first_replica = FirstReplica::Pushed(refusal);
                commit.push_first_replicas(ctx, peers, store, pusher, attempt_id);
                return self.advance(ctx, peers, store, pusher, attempt_id);
            }
            commit.first_replica = FirstReplica::Unplaced(refusal);
        }
        match commit.first_replica {
            FirstReplica::Unplaced(refusal) if refusal.next_offer().is_some() && !commit.is_already_saved => {
                self.stalled.insert(attempt_id);
            }
            FirstReplica::Unplaced(refusal) if ctx.now() < commit.seeks_room_until => {
                commit.search_again_soon(ctx.now(), refusal);
                self.stalled.insert(attempt_id);
            }
            state => {
                let has_failed = commit.second_replicas.is_err() || matches!(state, FirstReplica::Unplaced(_));
                let has_waited = commit.seeks_room_until != Time(0) && ctx.now() >= commit.seeks_room_until;
                if has_failed && (has_waited || ctx.now() < self.room_given_up_until) {
                    self.room_given_up_until = ctx.now() + GIVE_UP_AFTER;
                }
                self.end(attempt_id);
            }
        }
    }

    fn end(&mut self, attempt_id: AttemptId) {
        let commit = self.under_way.remove(&attempt_id).expect("only a commit that is under way ends");
        let result = match commit.first_replica {
            FirstReplica::Stored | FirstReplica::Pushed(_) => commit.second_replicas.map(|()| commit.locations),
            FirstReplica::Refused(_) | FirstReplica::Unplaced(_) => Err(NoRoom),
            FirstReplica::Offered(_) => unreachable!("a commit waits for the store's decision"),
        };
        self.ended.push_back((attempt_id, result));
    }

    /// Offers the first replicas that no node took again, since a node may have come back while the disk is stalled.
    pub fn offer_stalled_again(&mut self, ctx: &mut Context, peers: &mut Peers, store: &Store, pusher: &mut Pusher) {
        if ctx.now() < self.offer_again_at || !store.are_writes_stalled(ctx) {
            return;
        }
        self.offer_again_at = ctx.now() + RETRY_REPAIR_AFTER;
        for attempt_id in std::mem::take(&mut self.stalled) {
            let commit = self.commit_mut(attempt_id);
            let refusal = commit.refusal_of_stalled();
            // A stripe that lacks both of its replicas gets one now, and the other the next time.
            if !commit.lacks_a_second_replica() {
                commit.first_replica = FirstReplica::Pushed(refusal);
            }
            commit.push_first_replicas(ctx, peers, store, pusher, attempt_id);
            if !commit.awaits_an_answer() {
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
            if store.are_writes_stalled(ctx) || ctx.now() < self.commit_mut(attempt_id).resume_at {
                self.stalled.insert(attempt_id);
                continue;
            }
            let commit = self.commit_mut(attempt_id);
            let offer = commit.refusal_of_stalled().next_offer().expect("a commit stalls only to make another offer");
            if offer == Offer::WithRequestForRoom {
                store.on_no_room_anywhere(ctx, attempt_id);
            }
            commit.first_replica = FirstReplica::Offered(offer);
            for (indices, others) in commit.other_holders() {
                // A first replica that another node took meanwhile is surplus, but its holder has announced it.
                commit.locations.set_holders(indices.start, others.iter().copied().chain([ctx.me()]).collect());
                let id = StripeId { attempt_id, indices };
                stripes.push((id, ReplicaSet::new(others, commit.second_copy).recomputable_if(commit.is_recomputable)));
            }
            let whole = StripeId { attempt_id, indices: 0..commit.locations.pieces };
            store.insert(ctx, whole, commit.refused_segment().clone(), Role::Primary, ReplyTo::Commit(attempt_id));
        }
        stripes
    }

    pub fn check_invariants(&self, pusher: &Pusher) {
        let mut pushes = Map::<AttemptId, u32>::default();
        for (stripe, _) in pusher.pushes().filter(|(_, reason)| !matches!(reason, PushReason::Repair(_))) {
            *pushes.entry(stripe.attempt_id).or_default() += 1;
        }
        for (attempt_id, commit) in &self.under_way {
            let will_end = commit.awaits_an_answer() != self.stalled.contains(attempt_id);
            let coming = pushes.remove(attempt_id).unwrap_or(0);
            assert!(will_end && coming == commit.pushes, "a commit would never end: {attempt_id:?}");
        }
        assert!(pushes.is_empty(), "a push has outlived its commit: {pushes:?}");
    }
}
