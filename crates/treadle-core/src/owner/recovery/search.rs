//! Asking every node for a record's replicas, before the owner concludes that the record has none.
//!
//! A node's report of a new replica can lag behind the news of another node's death, above all when the owner has been
//! paused. So the owner makes one round trip to every node, which flushes out any report that is on its way. The round trip
//! also asks who has the replicas, because an heir has missed the reports that went to the record's creator, and because a
//! push that was abandoned for a faster one may have arrived after all.
//!
//! A node that does not answer may have a replica too. The search is then incomplete, and is repeated when that node can
//! answer or is known to be gone. A rerun that repeats effects waits for that, or until the node has been given up on.
//!
//! Among hundreds of busy nodes one is always late, and every node has a stripe of every map, so a repeat would soon make all
//! late. A repeat that follows at once therefore asks no node a second time about a record whose task can be run again.

use std::mem;

use crate::owner::objects::{Objects, Record, SearchResult};
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberState};
use crate::protocol::message::{LIST_LIMIT, OwnerToNode, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::{FLUSH_REPORTS_WITHIN, SUSPECT_AFTER};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct ReplicaSearch {
    round: Option<SearchRound>,
    /// The records for the next round. A round that had begun before a record was missed says nothing about it.
    requested: Set<RecordId>,
    /// The records whose last search was incomplete, and the nodes that did not answer it.
    incomplete: Set<RecordId>,
    unanswered: Set<NodeId>,
    /// Those records that a drain may have moved to one of those nodes, while that is only suspect.
    put_off: Set<RecordId>,
    /// The records whose reruns wait for the `possible_holders`, which have neither answered nor been given up on.
    held_reruns: Set<RecordId>,
    possible_holders: Set<NodeId>,
    /// The records of the round that ended at the last tick.
    just_sought: Set<RecordId>,
    /// The nodes that have been asked about all the records of the latest round, each with the round in which that began, and
    /// with how many answers it has owed since.
    owing: Map<NodeId, (RequestId, u32)>,
}

/// One round trip to every node.
#[derive(Debug)]
struct SearchRound {
    id: RequestId,
    records: Set<RecordId>,
    /// Those of the records that the last round's nodes are not asked about again.
    repeated: Set<RecordId>,
    asked: Set<NodeId>,
    answered: Set<NodeId>,
    ends_at: Time,
}

impl ReplicaSearch {
    pub fn request(&mut self, id: RecordId) {
        self.requested.insert(id);
    }

    /// Whether a record's list of holders is known to be complete. `health` is that of the listed holders. If none of them
    /// is within reach, this starts a search and returns `None`, and the record is examined again when the search ends.
    pub fn result_for(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        id: RecordId,
        health: Health,
    ) -> Option<SearchResult> {
        if health < Health::GivenUp || objects[id].locations().is_none() {
            objects.set_search_result(id, None);
            return Some(SearchResult::Complete);
        }
        let result = objects[id].search_result().or(ctx.has_no_node().then_some(SearchResult::Incomplete));
        if result.is_none() && self.round.as_ref().is_none_or(|round| !round.records.contains(&id)) {
            self.request(id);
        }
        if result == Some(SearchResult::Incomplete) && self.awaits_a_suspect(ctx) && may_have_moved(ctx, objects, id) {
            self.put_off.insert(id);
            return None;
        }
        result
    }

    /// Whether a record's rerun must wait for a node that did not answer its search, and that may have an unreported replica.
    /// A node that fell silent well after the record's `last_good` time has had the chance to report.
    pub fn holds_rerun(&mut self, ctx: &Context, id: RecordId, last_good: Time) -> bool {
        // Nothing watches an idle node until it is asked, so its silence may count only from then.
        let was_silent = |node| ctx.last_known_good(node) <= last_good + SUSPECT_AFTER + FLUSH_REPORTS_WITHIN;
        let may_hold = |&node: &NodeId| ctx.may_be_alive(node) && !ctx.is_given_up(node) && was_silent(node);
        for node in self.unanswered.iter().copied().filter(may_hold) {
            self.possible_holders.insert(node);
            self.held_reruns.insert(id);
        }
        self.held_reruns.contains(&id)
    }

    pub fn possible_holders(&self) -> impl Iterator<Item = NodeId> {
        self.possible_holders.iter().copied()
    }

    fn awaits_a_suspect(&self, ctx: &Context) -> bool {
        self.unanswered.iter().any(|&node| ctx.health(node) == Health::Suspect)
    }

    pub fn on_answer(&mut self, node: NodeId, id: RequestId) {
        self.possible_holders.remove(&node);
        let Some((_, owed)) = self.owing.get_mut(&node).filter(|(first, _)| *first <= id) else { return };
        *owed = owed.saturating_sub(1);
        if let Some(round) = self.round.as_mut().filter(|round| round.id == id) {
            // Answers come in order, so one that is still owed was withheld, and that node must be asked everything again.
            _ = if *owed == 0 { round.answered.insert(node) } else { self.owing.remove(&node).is_some() };
        }
    }

    /// Begins a round of questions to every node if one is wanted, and ends the round when it is answered or out of
    /// time.
    pub fn tick(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let is_incomplete =
            |id: &RecordId| objects.get(*id).and_then(Record::search_result) == Some(SearchResult::Incomplete);
        self.incomplete.retain(is_incomplete);
        self.possible_holders.retain(|&node| ctx.may_be_alive(node) && !ctx.is_given_up(node));
        let put_off = (!self.put_off.is_empty() && !self.awaits_a_suspect(ctx)).then(|| mem::take(&mut self.put_off));
        let held = self.possible_holders.is_empty().then(|| mem::take(&mut self.held_reruns));
        for id in Vec::from_iter(put_off.into_iter().chain(held).flatten().filter(|&id| objects.contains(id))) {
            objects.set_search_result(id, None);
            self.request(id);
        }
        let (just_sought, mut repeated) = (mem::take(&mut self.just_sought), Set::default());
        if self.round.is_none() && self.unanswered.iter().any(|&node| ctx.may_answer(node) || !ctx.may_be_alive(node)) {
            let is_repeat = |id: &RecordId| just_sought.contains(id) && !self.requested.contains(id);
            let can_be_made_again = |&id: &RecordId| objects.owns(id) && objects[id].has_task();
            repeated.extend(self.incomplete.iter().copied().filter(is_repeat).filter(can_be_made_again));
            self.requested.extend(self.incomplete.drain());
            self.unanswered.clear();
        }
        if self.round.is_none() && !self.requested.is_empty() {
            ctx.subscribe_to_membership();
            let (id, records, ends_at) =
                (ctx.new_request(), mem::take(&mut self.requested), ctx.now() + FLUSH_REPORTS_WITHIN);
            if repeated.is_empty() {
                self.owing.clear();
            }
            let (asked, answered) = Default::default();
            self.round = Some(SearchRound { id, records, repeated, asked, answered, ends_at });
        }
        let Some(mut round) = self.round.take() else { return };
        // A node that is learnt of during the round is asked too, because after a pause the membership may be out of date.
        let is_unanswered = |node: &NodeId| ctx.may_be_alive(*node) && !round.answered.contains(node);
        let unanswered: Vec<NodeId> = ctx.cluster().known_nodes().filter(is_unanswered).collect();
        let awaited: Vec<NodeId> = unanswered.iter().copied().filter(|&node| ctx.may_answer(node)).collect();
        if awaited.is_empty() || ctx.now() >= round.ends_at {
            self.owing.retain(|node, _| round.asked.contains(node));
            self.finish(ctx, objects, &round.records, unanswered);
            self.just_sought = round.records;
        } else {
            round.ask(ctx, objects, awaited, &mut self.owing);
            self.round = Some(round);
        }
    }

    /// Records how the search ended for each of these records, and has each of them examined again.
    fn finish(&mut self, ctx: &Context, objects: &mut Objects, records: &Set<RecordId>, unanswered: Vec<NodeId>) {
        let result = if unanswered.is_empty() { SearchResult::Complete } else { SearchResult::Incomplete };
        self.unanswered.extend(unanswered);
        for &id in records {
            let is_judged =
                objects.judges_replicas_of(ctx, id) && objects.get(id).and_then(Record::locations).is_some();
            objects.set_search_result(id, is_judged.then_some(result));
            if is_judged {
                self.incomplete.extend((result == SearchResult::Incomplete).then_some(id));
                objects.examine_soon(id);
            }
        }
    }

    pub fn check_invariants(&self) {
        assert!(
            self.incomplete.is_empty() || !self.unanswered.is_empty(),
            "an incomplete search would never be repeated"
        );
        assert!(self.round.iter().all(|round| round.answered.is_subset(&round.asked)), "a node answered unasked");
    }
}

/// A holder that has left has passed its replica on, and only the receiver says so.
fn may_have_moved(ctx: &Context, objects: &Objects, id: RecordId) -> bool {
    let has_drained = |&node: &NodeId| ctx.cluster().member_state(node).is_some_and(MemberState::has_begun_to_drain);
    objects[id].locations().is_some_and(|it| it.all_holders().iter().any(has_drained))
        && !objects.unavailable().is_overdue(ctx.now(), id)
}

impl SearchRound {
    /// Asks those of these nodes that have not been asked yet whether they have replicas of the round's records.
    fn ask(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        nodes: Vec<NodeId>,
        owing: &mut Map<NodeId, (RequestId, u32)>,
    ) {
        let own_attempt = |id: RecordId| Some(objects.get(id)?.locations()?.stored_as(id));
        let attempt_of = |&id: &RecordId| objects.attempt_as_heir(ctx, id).or_else(|| own_attempt(id));
        let all: Vec<AttemptId> = self.records.iter().filter_map(attempt_of).collect();
        let new: Vec<AttemptId> = self.records.difference(&self.repeated).filter_map(attempt_of).collect();
        for node in nodes.into_iter().filter(|&node| self.asked.insert(node)) {
            let sought = if owing.contains_key(&node) { &new } else { &all };
            owing.entry(node).or_insert((self.id, 0)).1 += 1;
            for attempt_ids in sought.chunks(LIST_LIMIT) {
                ctx.send_to_node(node, OwnerToNode::FindReplicas(attempt_ids.to_vec()));
            }
            ctx.send_to_node(node, OwnerToNode::FlushReports(self.id));
        }
    }
}
