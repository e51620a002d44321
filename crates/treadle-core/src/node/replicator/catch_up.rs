//! Keeps a node that has joined catching up until the next machine can be restarted without losing anything.
//!
//! That is so once every saved object and job record has the copies that it asked for, on two machines where there are
//! two. No node knows that alone, so the joining node asks every node, itself included, and `repair_waiters` answers
//! for each. A node takes its answer back if it finds a shortage later. Meanwhile the joining node takes work and
//! replicas like any other node.
//!
//! A node that does not answer is waited for until it is listed as silent. It is then *absent*, and the owners must say
//! whether the cluster can do without it. Nothing else is excused, so the wait lasts for as long as a replica cannot be
//! replaced.
//!
//! Nothing begins the wait afresh. Answers from before a loss or a wait are kept, and are confirmed together once nothing
//! else is awaited, which takes one exchange and reads no replica. Otherwise a machine that had vanished since its answer
//! would count until it was suspected. A node that comes back costs only its own answer.
//!
//! A driver whose own node is absent or dead cannot be asked. While only one machine is missing, each of its objects
//! has a holder that speaks for it. Otherwise the driver is waited for, until it is heard again or its job is stopped.

use std::mem;
use std::time::Duration;

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::message::RequestId;
use crate::protocol::report::Obstacle;
use crate::protocol::time::Time;
use crate::protocol::timing::ANSWERS_ARE_OLD_AFTER;
use crate::{Map, Set};

/// A joining node has at most this many questions open to nodes that have never answered it, and watches those nodes.
const QUESTIONS_AT_ONCE: usize = 64;
/// It watches only this many of the nodes that have said why it must wait, which may be all of them for minutes.
const HELD_UP_WATCHED: usize = 4;

#[derive(Debug, Default)]
pub(super) enum CatchUp {
    #[default]
    NotBegun,
    UnderWay(Progress),
    Done,
}

#[derive(Debug)]
pub(super) struct Progress {
    /// The question about `absent` as it is now. Ids increase.
    id: RequestId,
    /// The first question since the latest loss. Answers to earlier ones must be confirmed.
    counts_from: RequestId,
    /// Some node has given a reason to wait since the answers were last confirmed, so the others' answers are old.
    has_waited: bool,
    has_confirmed: bool,
    /// When the questions began that may be the last, and how long they may take. That doubles, so that a slow cluster ends too.
    round: (Time, Duration),
    absent: Set<NodeId>,
    /// The nodes of the drivers that are waited for because they cannot be asked.
    lost_hosts: Set<NodeId>,
    /// The nodes that have been asked, each with its question and with what it last gave as the reason to wait.
    answers: Map<NodeId, (RequestId, Option<Obstacle>)>,
}

#[derive(Debug)]
pub(super) struct Question {
    pub id: RequestId,
    pub absent: Vec<NodeId>,
    pub to: Vec<NodeId>,
}

impl CatchUp {
    /// A node catches up only once.
    pub fn start(&mut self, ctx: &mut Context) {
        if matches!(self, Self::NotBegun) {
            *self = Self::UnderWay(Progress::new(ctx));
        }
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self, Self::UnderWay(_))
    }

    /// Returns the most telling of the reasons to wait, with the node that gave it.
    pub fn obstacle(&self) -> Option<(Obstacle, NodeId)> {
        let Self::UnderWay(progress) = self else { return None };
        progress.awaited().chain(progress.lost_hosts.iter().map(|&node| (Obstacle::DriverOutOfReach, node))).max()
    }

    pub fn on_answer(&mut self, node: NodeId, id: RequestId, obstacle: Option<Obstacle>) {
        if let Self::UnderWay(progress) = self
            && let Some(answer) = progress.answers.get_mut(&node).filter(|answer| answer.0 == id)
        {
            answer.1 = obstacle;
            // A node says that it is verifying whenever it asks its owners, which it does for every confirmation too.
            progress.has_waited |= obstacle.is_some_and(|it| it != Obstacle::Verification || !progress.has_confirmed);
        }
    }

    /// Returns the question that the caller must send now, if the node is still catching up.
    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) -> Option<Question> {
        if !self.is_under_way() {
            return None;
        }
        // Gossip from a node that was isolated lists healthy nodes as silent, so this node must find them silent too.
        let is_absent = |&node: &NodeId| peers.status(node) == MemberStatus::Silent && !peers.is_healthy(ctx, node);
        let members = peers.membership().member_states().filter(|state| state.status < MemberStatus::Expired);
        let (absent, present) = members.map(|state| state.member.id).partition(is_absent);
        let lost_hosts = lost_hosts(peers, &absent);
        let question = self.advance(ctx, &present, absent, lost_hosts);
        if let Self::UnderWay(progress) = self {
            // Only a node that is watched can be found absent.
            let listed = progress.awaited().map(|(_, node)| node).filter(|&node| !peers.status(node).is_running());
            let watched = Vec::from_iter(progress.watched().chain(listed.take(QUESTIONS_AT_ONCE)));
            watched.into_iter().for_each(|node| peers.watch(ctx, node));
        }
        question
    }

    fn advance(
        &mut self,
        ctx: &mut Context,
        present: &Set<NodeId>,
        absent: Set<NodeId>,
        lost_hosts: Set<NodeId>,
    ) -> Option<Question> {
        let Self::UnderWay(progress) = self else { return None };
        progress.note_changes(ctx, present, absent, lost_hosts);
        let unasked = present.iter().copied().filter(|node| !progress.answers.contains_key(node));
        let mut to = Vec::from_iter(unasked.take(QUESTIONS_AT_ONCE.saturating_sub(progress.unanswered().count())));
        // What an owner cannot do without may have come back.
        let is_outdated = |id, obstacle| id != progress.id && obstacle == Some(Obstacle::ReplicasOutOfReach);
        to.extend(progress.answers.iter().filter(|(_, it)| is_outdated(it.0, it.1)).map(|(&node, _)| node));
        if to.is_empty() && progress.awaited().next().is_none() {
            let (has_waited, (began_at, limit)) = (mem::take(&mut progress.has_waited), progress.round);
            if has_waited || ctx.now() - began_at > limit {
                progress.round = (ctx.now(), if progress.has_confirmed && !has_waited { 2 * limit } else { limit });
                progress.id = ctx.new_request_id();
                (progress.counts_from, progress.has_confirmed) = (progress.id, true);
            }
            to.extend(progress.answers.iter().filter(|(_, it)| it.0 < progress.counts_from).map(|(&node, _)| node));
            if to.is_empty() && progress.lost_hosts.is_empty() {
                *self = Self::Done;
                return None;
            }
        }
        progress.answers.extend(to.iter().map(|&node| (node, (progress.id, Some(Obstacle::NoAnswer)))));
        // Members tell by this order that two joining nodes ask the same.
        let mut absent = Vec::from_iter(progress.absent.iter().copied());
        absent.sort_unstable();
        Some(Question { id: progress.id, absent, to })
    }
}

/// Returns the absent and dead nodes to which drivers were last attached, if an object may have lost one replica and
/// have the other on an absent node. A node that has drained took no replica with it.
fn lost_hosts(peers: &Peers, absent: &Set<NodeId>) -> Set<NodeId> {
    let Some(first) = absent.iter().next() else { return Set::default() };
    let is_crashed = |state: &MemberState| state.status == MemberStatus::Dead && !state.has_drained();
    let is_second_loss = absent.iter().any(|node| node.machine() != first.machine())
        || peers.membership().member_states().any(is_crashed);
    let is_lost = |node: &NodeId| absent.contains(node) || peers.status(*node) == MemberStatus::Dead;
    peers.membership().nodes_of_drivers().filter(|node| is_second_loss && is_lost(node)).collect()
}

impl Progress {
    fn new(ctx: &mut Context) -> Self {
        let (id, (absent, lost_hosts, answers)) = (ctx.new_request_id(), Default::default());
        Self {
            id,
            counts_from: id,
            has_waited: false,
            has_confirmed: false,
            round: (ctx.now(), ANSWERS_ARE_OLD_AFTER),
            absent,
            lost_hosts,
            answers,
        }
    }

    fn note_changes(&mut self, ctx: &mut Context, present: &Set<NodeId>, absent: Set<NodeId>, lost_hosts: Set<NodeId>) {
        // A node that has died since it was asked may have taken replicas with it, which the others must look for.
        let has_lost_a_node = self.answers.extract_if(|node, _| !present.contains(node)).count() > 0;
        let needs_confirming = has_lost_a_node || !absent.is_subset(&self.absent) || lost_hosts != self.lost_hosts;
        if needs_confirming || absent != self.absent {
            self.id = ctx.new_request_id();
        }
        if needs_confirming {
            self.counts_from = self.id;
        }
        (self.absent, self.lost_hosts) = (absent, lost_hosts);
    }

    fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.awaited().filter(|(obstacle, _)| *obstacle == Obstacle::NoAnswer).map(|(_, node)| node)
    }

    fn watched(&self) -> impl Iterator<Item = NodeId> {
        let held_up = self.awaited().filter(|(obstacle, _)| *obstacle != Obstacle::NoAnswer).map(|(_, node)| node);
        self.unanswered().take(QUESTIONS_AT_ONCE).chain(held_up.take(HELD_UP_WATCHED))
    }

    fn awaited(&self) -> impl Iterator<Item = (Obstacle, NodeId)> {
        self.answers.iter().filter_map(|(&node, &(_, obstacle))| Some((obstacle?, node)))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::node::testing::{context, node};
    use crate::protocol::timing::TICK;

    fn nodes(machines: Range<u32>) -> Set<NodeId> {
        machines.map(node).collect()
    }

    fn started() -> (Context, CatchUp) {
        let (mut ctx, mut catch_up) = (context(), CatchUp::default());
        catch_up.start(&mut ctx);
        (ctx, catch_up)
    }

    #[test]
    fn every_node_is_asked_once_and_only_a_few_at_a_time() {
        let ((mut ctx, mut catch_up), mut asked) = (started(), Vec::new());
        while let Some(Question { id, to, .. }) = catch_up.advance(&mut ctx, &nodes(0..200), nodes(0..0), nodes(0..0)) {
            assert!(to.len() <= QUESTIONS_AT_ONCE);
            to.iter().for_each(|&node| catch_up.on_answer(node, id, None));
            asked.extend(to);
        }
        assert_eq!((asked.len(), asked.into_iter().collect::<Set<_>>()), (200, nodes(0..200)));
        catch_up.start(&mut ctx);
        assert!(!catch_up.is_under_way());
    }

    #[test]
    fn nodes_that_are_verifying_do_not_keep_the_others_from_being_asked() {
        let ((mut ctx, mut catch_up), mut asked) = (started(), 0);
        for _ in 0..4 {
            let Question { id, to, .. } =
                catch_up.advance(&mut ctx, &nodes(0..200), nodes(0..0), nodes(0..0)).expect("no node has finished");
            to.iter().for_each(|&node| catch_up.on_answer(node, id, Some(Obstacle::Verification)));
            asked += to.len();
        }
        assert!(matches!(&catch_up, CatchUp::UnderWay(progress) if progress.watched().count() == HELD_UP_WATCHED));
        assert_eq!(asked, 200);
    }

    #[test]
    fn nodes_that_come_and_go_cost_the_others_one_question_at_the_end() {
        let ((mut ctx, mut catch_up), mut asked) = (started(), Map::<NodeId, Vec<RequestId>>::default());
        for tick in 0..100 {
            let absent = nodes(40 + tick % 7..50);
            let present = &nodes(0..50) - &absent;
            let Question { id, to, .. } = catch_up.advance(&mut ctx, &present, absent, nodes(0..0)).expect("one waits");
            for asked_node in to {
                asked.entry(asked_node).or_default().push(id);
                catch_up.on_answer(asked_node, id, (asked_node == node(0)).then_some(Obstacle::Verification));
            }
        }
        assert!(nodes(0..40).iter().all(|node| asked[node].len() == 1));
        catch_up.on_answer(node(0), asked[&node(0)][0], None);
        let last = catch_up.advance(&mut ctx, &nodes(0..40), nodes(40..50), nodes(0..0)).expect("it must confirm");
        assert_eq!(Set::from_iter(last.to.iter().copied()), nodes(0..40));
        last.to.iter().for_each(|&node| catch_up.on_answer(node, last.id, None));

        let back = catch_up.advance(&mut ctx, &nodes(0..41), nodes(41..50), nodes(0..0)).expect("one has come back");
        assert_eq!(back.to, [node(40)]);
        catch_up.on_answer(node(40), back.id, None);
        assert!(catch_up.advance(&mut ctx, &nodes(0..41), nodes(41..50), nodes(0..0)).is_none());
    }

    #[test]
    fn the_others_are_asked_again_when_a_node_becomes_absent_and_may_take_an_answer_back() {
        let (mut ctx, mut catch_up) = started();
        let first = catch_up.advance(&mut ctx, &nodes(0..2), nodes(0..0), nodes(0..0)).expect("no node has answered");
        catch_up.on_answer(node(0), first.id, None);
        assert_eq!(catch_up.obstacle(), Some((Obstacle::NoAnswer, node(1))));

        let second =
            catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).expect("the answer is out of date");
        assert_eq!((&second.to[..], &second.absent[..]), (&[node(0)][..], &[node(1)][..]));
        for (id, obstacle) in [(second.id, None), (second.id, Some(Obstacle::ShortOfReplicas)), (first.id, None)] {
            catch_up.on_answer(node(0), id, obstacle);
        }
        assert_eq!(catch_up.obstacle(), Some((Obstacle::ShortOfReplicas, node(0))));
        assert!(catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).is_some());
        catch_up.on_answer(node(0), second.id, None);
        let last = catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).expect("it has had to wait");
        catch_up.on_answer(node(0), last.id, None);
        assert!(catch_up.advance(&mut ctx, &nodes(0..1), nodes(1..2), nodes(0..0)).is_none());
    }

    #[test]
    fn a_node_that_vanishes_while_another_verifies_does_not_count_by_its_earlier_answer() {
        let (mut ctx, mut catch_up) = started();
        let mut advance = |catch_up: &mut CatchUp| catch_up.advance(&mut ctx, &nodes(0..2), nodes(0..0), nodes(0..0));
        let first = advance(&mut catch_up).expect("no node has answered");
        catch_up.on_answer(node(1), first.id, None);
        [Some(Obstacle::Verification), None].into_iter().for_each(|it| catch_up.on_answer(node(0), first.id, it));

        let last = advance(&mut catch_up).expect("the first answer is old");
        [Some(Obstacle::Verification), None].into_iter().for_each(|it| catch_up.on_answer(node(0), last.id, it));
        assert!(advance(&mut catch_up).is_some());
        assert_eq!(catch_up.obstacle(), Some((Obstacle::NoAnswer, node(1))));
        catch_up.on_answer(node(1), last.id, None);
        assert!(advance(&mut catch_up).is_none());
    }

    #[test]
    fn slow_questions_are_repeated_until_they_are_quick_or_have_been_given_as_long() {
        for (ticks_a_round, rounds) in [([2, 2, 2, 2, 2], 1), ([14, 14, 2, 2, 2], 3), ([14, 14, 14, 14, 14], 4)] {
            let ((mut ctx, mut catch_up), mut ticks) = (started(), ticks_a_round.into_iter());
            while let Some(Question { id, to, .. }) = catch_up.advance(&mut ctx, &nodes(0..2), nodes(0..0), nodes(0..0))
            {
                (0..ticks.next().expect("the wait ends")).for_each(|_| ctx.advance_clock(ctx.real_now() + TICK));
                to.iter().for_each(|&node| catch_up.on_answer(node, id, None));
            }
            assert_eq!(ticks_a_round.len() - ticks.len(), rounds);
        }
    }
}
