use bytes::Bytes;

use super::*;
use crate::owner::{Effect, Status};
use crate::protocol::frame::Frame;
use crate::protocol::ids::{Attempt, OwnerId};
use crate::protocol::member::{Member, MemberState, MemberStatus};
use crate::protocol::message::{AttemptReport, AttemptResult, Message, OutputBody, TaskOutput};
use crate::protocol::timing::TICK;

const HERE: u32 = 1;
const HOME: u32 = 2;
const SECOND: u32 = 3;
const NEW: u32 = 4;

fn node(machine: u32) -> NodeId {
    NodeId::new(machine, 0)
}

fn member_state(machine: u32, status: MemberStatus) -> MemberState {
    MemberState { member: Member::sample(node(machine)), incarnation: 0, status }
}

/// An owner with one large put, whose result has yet to arrive.
struct Scene {
    owner: Owner,
    attempt_id: AttemptId,
    now: Time,
}

impl Scene {
    fn new() -> Self {
        let mut owner = Owner::worker(OwnerId::worker(node(HERE), 1), Member::sample(node(HERE)), 0, Time(0));
        owner.on_membership([HERE, HOME, SECOND, NEW].map(|machine| member_state(machine, MemberStatus::Alive)).into());
        let record = owner.put(Bytes::from(vec![0; 1 << 20]), Vec::new(), true).record;
        Self { owner, attempt_id: AttemptId { record, attempt: Attempt(0) }, now: Time(0) }
    }

    fn saved() -> Self {
        let mut scene = Self::new();
        scene.receive_result();
        scene
    }

    fn receive_result(&mut self) {
        let (home, row) = (node(HOME), [node(SECOND)].into());
        let locations =
            ReplicaLocations { attempt: Attempt(0), pieces: 1, bytes: 1 << 20, home, row, moved: Vec::new() };
        let output = TaskOutput { body: OutputBody::Stored(locations.into()), digest: 0, nested: None };
        self.owner.on_attempt_ended(node(HERE), AttemptReport::new(self.attempt_id, AttemptResult::Succeeded(output)));
    }

    fn receive_report(&mut self) {
        self.owner.on_replica_report(node(NEW), 7, vec![(self.attempt_id, 0..1)]);
    }

    fn lose_both_holders(&mut self) {
        self.owner.on_membership([HOME, SECOND].map(|machine| member_state(machine, MemberStatus::Dead)).into());
    }

    /// Returns what the owner sends to the nodes meanwhile.
    fn run_for(&mut self, ticks: u32) -> Vec<OwnerToNode> {
        let mut effects = Vec::new();
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.owner.handle(self.now, Frame::HealthReport(Default::default()));
            self.owner.poll(self.now, &mut effects);
        }
        let packets = effects.into_iter().filter_map(|effect| match effect {
            Effect::Send(Frame::Packet(packet)) => packet.messages,
            _ => None,
        });
        let request = |message| if let Message::OwnerToNode(request) = message { Some(request) } else { None };
        packets.flat_map(Arc::unwrap_or_clone).filter_map(request).collect()
    }

    fn answer_flush(&mut self, machine: u32) {
        let id = self.owner.repairs.flush.as_ref().expect("a flush is running").id;
        self.owner.on_reports_flushed(node(machine), id);
    }

    fn holders(&self) -> Vec<NodeId> {
        self.owner.locations_of(self.attempt_id).expect("it is saved").all_holders()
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
    let mut scene = Scene::new();
    scene.receive_report();
    scene.run_for(2);
    scene.receive_result();
    let sent = scene.run_for(2);
    assert_eq!(scene.holders(), [HOME, SECOND, NEW].map(node));
    assert!(!sent.iter().any(|request| matches!(request, OwnerToNode::DeleteOrphans { .. })));
}

#[test]
fn a_replica_that_was_made_while_its_object_was_being_freed_is_dropped() {
    let mut scene = Scene::saved();
    scene.owner.release(scene.attempt_id.record.span(0..1));
    scene.run_for(2);
    scene.receive_report();
    assert!(scene.run_for(1).iter().any(|request| matches!(request, OwnerToNode::DeleteOrphans { stamp: 7, .. })));
}

#[test]
fn a_report_that_lags_behind_the_deaths_of_all_known_holders_prevents_the_loss() {
    let mut scene = Scene::saved();
    scene.lose_both_holders();
    scene.run_for(3);
    scene.answer_flush(HERE);
    scene.run_for(2);
    assert!(!scene.is_lost());
    scene.receive_report();
    scene.answer_flush(NEW);
    scene.run_for(2);
    assert!(!scene.is_lost() && scene.holders().contains(&node(NEW)));
}

#[test]
fn the_loss_is_declared_once_every_node_has_answered_or_the_time_is_up() {
    let ticks_in_limit = FLUSH_REPORTS_WITHIN.div_duration_f64(TICK) as u32;
    for (answering, ticks) in [(&[HERE, NEW][..], 1), (&[HERE], ticks_in_limit)] {
        let mut scene = Scene::saved();
        scene.lose_both_holders();
        scene.run_for(3);
        answering.iter().for_each(|&machine| scene.answer_flush(machine));
        scene.run_for(ticks);
        assert!(scene.is_lost());
    }
}

#[test]
fn the_loss_is_final_only_once_a_silent_node_has_said_that_it_has_no_replica_either() {
    let mut scene = Scene::saved();
    scene.owner.on_membership(vec![member_state(NEW, MemberStatus::Silent)]);
    scene.lose_both_holders();
    scene.run_for(3);
    scene.answer_flush(HERE);
    scene.run_for(100);
    assert!(scene.is_lost() && !scene.is_lost_for_good());

    scene.owner.on_membership(vec![MemberState { incarnation: 1, ..member_state(NEW, MemberStatus::Alive) }]);
    scene.run_for(3);
    [HERE, NEW].into_iter().for_each(|machine| scene.answer_flush(machine));
    scene.run_for(2);
    assert!(scene.is_lost_for_good());
}
