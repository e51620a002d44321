//! Tests of rules that involve several components. The simulator has the tests that need several processes.

use std::sync::Arc;

use bytes::Bytes;

use super::Owner;
use super::samples::{sample_member, sample_node, stored_on, stored_result};
use super::session::Inbound;
use super::types::{Answer, Effect, Status, Step};
use crate::protocol::frame::{Frame, PeerHealth};
use crate::protocol::ids::{Attempt, AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{AttemptReport, Message, NodeToOwner, OwnerToNode, RequestId};
use crate::protocol::task::Job;
use crate::protocol::time::Time;
use crate::protocol::timing::{FLUSH_REPORTS_WITHIN, HEARTBEAT_INTERVAL, SUSPECT_AFTER, TICK};

const HERE: u32 = 1;
const HOME: u32 = 2;
const SECOND: u32 = 3;
const NEW: u32 = 4;

fn member_state(number: u32, status: MemberStatus, incarnation: u32) -> MemberState {
    MemberState::new(sample_member(number, 1), incarnation, status)
}

fn new_worker() -> Owner {
    Owner::worker(OwnerId::worker(sample_node(HERE), 1), sample_member(HERE, 1), 0, Time(0))
}

/// The node that is accused hears nothing of it across the partition, and so does not refute it.
#[test]
fn a_driver_takes_its_own_nodes_word_for_who_is_silent_over_that_of_a_node_which_it_has_left() {
    for accusation in [MemberStatus::Silent, MemberStatus::Expired] {
        for is_heard_late in [false, true] {
            let driver = OwnerId::driver(sample_node(HERE), 0);
            let job = Job { id: JobId { driver }, origin: Default::default(), setup: Default::default() };
            let mut owner = Owner::driver(job, sample_member(HERE, 1), 0, Time(0));
            let list = |owner: &mut Owner, from, status| {
                let states = [NEW, SECOND].map(|node| member_state(node, status, 1)).into();
                let message = Message::NodeToOwner(NodeToOwner::Membership(states));
                owner.on_inbound(Inbound::Message(sample_node(from).into(), message));
            };
            list(&mut owner, HERE, if is_heard_late { MemberStatus::Alive } else { accusation });
            owner.reattached(Time(0), sample_member(NEW, 1));
            list(&mut owner, NEW, MemberStatus::Alive);
            if is_heard_late {
                list(&mut owner, HERE, accusation);
            }
            let statuses = [NEW, SECOND].map(|node| owner.ctx.cluster().status(sample_node(node)));
            assert_eq!(statuses, [Some(MemberStatus::Alive); 2], "{accusation:?}, heard late: {is_heard_late}");
        }
    }
}

/// A worker with one large put, whose result has yet to arrive.
struct LargePut {
    owner: Owner,
    attempt_id: AttemptId,
    now: Time,
    latest_search: Option<RequestId>,
}

impl LargePut {
    fn new() -> Self {
        let mut owner = new_worker();
        let record = owner.put(Bytes::from(vec![0; 1 << 20]), Vec::new(), true).record;
        let mut put =
            Self { owner, attempt_id: AttemptId { record, attempt: Attempt(0) }, now: Time(0), latest_search: None };
        put.set_status(&[HERE, HOME, SECOND, NEW], MemberStatus::Alive, 0);
        put
    }

    fn saved() -> Self {
        let mut put = Self::new();
        put.receive_result();
        put
    }

    fn receive(&mut self, from: u32, message: NodeToOwner) {
        self.owner.on_inbound(Inbound::Message(sample_node(from).into(), Message::NodeToOwner(message)));
    }

    fn set_status(&mut self, nodes: &[u32], status: MemberStatus, incarnation: u32) {
        self.receive(
            HERE,
            NodeToOwner::Membership(nodes.iter().map(|&it| member_state(it, status, incarnation)).collect()),
        );
    }

    fn receive_result(&mut self) {
        let report = AttemptReport::new(self.attempt_id, stored_result(stored_on(0, [HOME, SECOND]), 0));
        self.receive(HERE, NodeToOwner::AttemptEnded(report));
    }

    fn receive_report(&mut self) {
        self.receive(NEW, NodeToOwner::ReplicaReport { reported_up_to: 7, replicas: vec![(self.attempt_id, 0..1)] });
    }

    fn lose_both_holders(&mut self) {
        self.set_status(&[HOME, SECOND], MemberStatus::Dead, 0);
    }

    /// Returns what the owner sends to the nodes meanwhile.
    fn run_for(&mut self, ticks: u32) -> Vec<OwnerToNode> {
        let mut effects = Vec::new();
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.owner.handle(self.now, Frame::HealthReport(Default::default()));
            self.owner.poll(self.now, &mut effects);
            self.owner.check_invariants();
        }
        let packets = effects.into_iter().filter_map(|effect| match effect {
            Effect::Send(Frame::Packet(packet)) => packet.messages,
            _ => None,
        });
        let request = |message| if let Message::OwnerToNode(request) = message { Some(request) } else { None };
        let sent: Vec<_> = packets.flat_map(Arc::unwrap_or_clone).filter_map(request).collect();
        let searches = sent.iter().map(|it| if let OwnerToNode::FlushReports(id) = it { Some(*id) } else { None });
        self.latest_search = searches.fold(self.latest_search, Option::max);
        sent
    }

    fn answer_search(&mut self, number: u32) {
        self.receive(number, NodeToOwner::ReportsFlushed(self.latest_search.expect("a search has begun")));
    }

    fn holders(&self) -> Vec<NodeId> {
        self.owner.objects[self.attempt_id.record].locations().expect("the put is saved").all_holders()
    }

    fn is_lost_for_good(&self) -> bool {
        matches!(self.owner.status(self.attempt_id.record), Status::Failed(failure) if !failure.is_transient())
    }

    fn is_lost(&self) -> bool {
        matches!(self.owner.status(self.attempt_id.record), Status::Failed(_))
    }
}

#[test]
fn a_report_that_overtakes_its_result_is_applied_afterwards() {
    let mut put = LargePut::new();
    put.receive_report();
    put.run_for(2);
    put.receive_result();
    let sent = put.run_for(2);
    assert_eq!(put.holders(), [HOME, SECOND, NEW].map(sample_node));
    assert!(!sent.iter().any(|request| matches!(request, OwnerToNode::DeleteOrphans { .. })));
}

#[test]
fn only_a_turn_for_the_worse_has_a_readable_record_examined() {
    let mut put = LargePut::saved();
    put.run_for(1);
    let mut is_examined_after = |health: Option<Health>| {
        put.set_status(&[NEW], MemberStatus::Alive, 1);
        let (endpoint, silent_for) = (sample_node(HOME).into(), SUSPECT_AFTER);
        let report = health.map(|health| PeerHealth { endpoint, health, may_have_left_results: false, silent_for });
        put.owner.on_inbound(Inbound::HealthReport(report.into_iter().collect()));
        let changes = put.owner.session.take_health_changes(&mut put.owner.ctx);
        put.owner.on_health_changes(changes);
        let is_examined = put.owner.recovery.has_records_to_examine(&put.owner.objects);
        put.owner.poll(put.now, &mut Vec::new());
        is_examined
    };
    let reports = [None, Some(Health::Suspect), Some(Health::GivenUp), None, Some(Health::GivenUp)];
    assert_eq!(reports.map(&mut is_examined_after), [false, true, true, false, true]);
}

#[test]
fn a_replica_that_was_made_while_its_object_was_being_freed_is_dropped() {
    let mut put = LargePut::saved();
    put.owner.release(put.attempt_id.record.span(0..1));
    put.run_for(2);
    put.receive_report();
    assert!(
        put.run_for(1).iter().any(|request| matches!(request, OwnerToNode::DeleteOrphans { reported_up_to: 7, .. }))
    );
}

#[test]
fn a_report_that_lags_behind_the_deaths_of_all_known_holders_prevents_the_loss() {
    let mut put = LargePut::saved();
    put.lose_both_holders();
    put.run_for(3);
    put.answer_search(HERE);
    put.run_for(2);
    assert!(!put.is_lost());
    put.receive_report();
    put.answer_search(NEW);
    put.run_for(2);
    assert!(!put.is_lost() && put.holders().contains(&sample_node(NEW)));
}

#[test]
fn the_loss_is_declared_once_every_node_has_answered_or_the_time_is_up() {
    let ticks_in_limit = FLUSH_REPORTS_WITHIN.div_duration_f64(TICK) as u32;
    for (answering, ticks) in [(&[HERE, NEW][..], 1), (&[HERE], ticks_in_limit)] {
        let mut put = LargePut::saved();
        put.lose_both_holders();
        put.run_for(3);
        answering.iter().for_each(|&number| put.answer_search(number));
        put.run_for(ticks);
        assert!(put.is_lost());
    }
}

#[test]
fn the_loss_is_final_only_once_a_silent_node_has_said_that_it_has_no_replica_either() {
    let mut put = LargePut::saved();
    put.set_status(&[NEW], MemberStatus::Silent, 0);
    put.lose_both_holders();
    put.run_for(3);
    put.answer_search(HERE);
    put.run_for(100);
    assert!(put.is_lost() && !put.is_lost_for_good());

    put.set_status(&[NEW], MemberStatus::Alive, 1);
    put.run_for(3);
    [HERE, NEW].into_iter().for_each(|number| put.answer_search(number));
    put.run_for(2);
    assert!(put.is_lost_for_good());
}

#[test]
fn a_worker_that_is_deaf_behind_a_long_frame_tells_its_node_that_it_is_alive() {
    let (mut worker, mut effects) = (new_worker(), Vec::new());
    for now in (1..=20).map(|nth| Time(0) + HEARTBEAT_INTERVAL * nth / 4) {
        worker.mid_frame(now);
        worker.poll(now, &mut effects);
    }
    assert_eq!(effects.iter().filter(|effect| matches!(effect, Effect::Send(Frame::KeepAlive))).count(), 5);
}

#[test]
fn a_node_is_reported_silent_only_once_it_has_had_time_to_refute_that() {
    let reported = |owner: &mut Owner| match owner.membership() {
        Step::Done(Answer::Membership(states)) => states[0].status,
        step => panic!("the membership has arrived, and yet the answer is {step:?}"),
    };
    let mut owner = new_worker();
    for (status, incarnation) in [(MemberStatus::Silent, 0), (MemberStatus::Alive, 1), (MemberStatus::Silent, 1)] {
        let news = NodeToOwner::Membership(vec![member_state(HERE, status, incarnation)]);
        owner.on_inbound(Inbound::Message(sample_node(HERE).into(), Message::NodeToOwner(news)));
        assert_eq!(reported(&mut owner), MemberStatus::Alive);
    }
    let mut now = Time(0);
    while now <= Time(0) + SUSPECT_AFTER + TICK {
        now = owner.poll(now, &mut Vec::new()).map_or(Time(u64::MAX), |at| at.max(now + TICK));
    }
    assert_eq!(reported(&mut owner), MemberStatus::Silent);
}
