use std::collections::VecDeque;

use proptest::prelude::*;

use super::*;
use crate::protocol::frame::Frame;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::message::{FetchStatus, NodeToNode, PushResult, RequestId};
use crate::protocol::timing::TICK;
use crate::protocol::wire::Blobs;

const NODES: usize = 3;

fn node(nth: usize) -> Endpoint {
    NodeId::from_bits(nth as u64).into()
}

/// Returns a message that takes the given lane, and that carries its own number.
fn numbered(number: u64, lane: Lane) -> Message {
    let payload = vec![0; if lane == Lane::Bulk { BULK_FROM_BYTES } else { 0 }];
    let (id, pieces) = (RequestId(number), Blobs(vec![payload.into()]));
    Message::NodeToNode(NodeToNode::Fetched { id, pieces, status: FetchStatus::Whole })
}

/// A few transports, and one queue of all the packets that are on their way between them.
struct Network {
    now: Time,
    transports: [Transport; NODES],
    packets: VecDeque<Packet>,
    /// For each sender, receiver and lane, the numbers of messages that were sent and that were delivered.
    counts: Map<(Endpoint, Endpoint, Lane), (u64, u64)>,
    /// Each receipt with its sender, and with the number of messages that it covers on each lane.
    receipts: Vec<(usize, Receipt, [u64; 2])>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Send(Lane),
    RequestReceipt,
    Flush,
    Deliver,
    Lose,
    Delay,
    ChangeRoute,
    Tick,
    MarkDead,
}

impl Network {
    fn new() -> Self {
        let (now, packets, counts, receipts) = Default::default();
        Self { now, transports: std::array::from_fn(|nth| Transport::new(node(nth))), packets, counts, receipts }
    }

    fn counts(&mut self, from: Endpoint, to: Endpoint, lane: Lane) -> &mut (u64, u64) {
        self.counts.entry((from, to, lane)).or_default()
    }

    fn take(&mut self, from: usize, to: Endpoint, step: Step) {
        match step {
            Step::Send(lane) => {
                let (sent, _) = self.counts(node(from), to, lane);
                let message = numbered(std::mem::replace(sent, *sent + 1), lane);
                self.transports[from].send(to, message);
            }
            Step::RequestReceipt => {
                let sent = [Lane::Main, Lane::Bulk].map(|lane| self.counts(node(from), to, lane).0);
                self.receipts.push((from, self.transports[from].request_receipt(to), sent));
            }
            Step::Flush => self.packets.extend(self.transports[from].flush(self.now)),
            Step::Deliver => self.packets.pop_front().into_iter().for_each(|packet| self.deliver(packet)),
            Step::Lose => drop(self.packets.pop_front()),
            Step::Delay => self.packets.rotate_left(self.packets.len().min(1)),
            Step::ChangeRoute => self.transports[from].resend(|peer| peer == to),
            Step::Tick => {
                self.now = self.now + TICK;
                self.transports.iter_mut().filter(|it| it.needs_ticks()).for_each(|it| it.tick(self.now));
            }
            Step::MarkDead => _ = self.transports[from].mark_dead(self.now, to),
        }
        self.transports.iter().for_each(Transport::check_invariants);
    }

    fn deliver(&mut self, packet: Packet) {
        let Packet { from, to, lane, .. } = packet;
        let receiver = self.transports.iter_mut().find(|transport| transport.me == to).unwrap();
        let messages = receiver.receive(self.now, packet).messages;
        assert!(messages.is_empty() || !receiver.is_dead(from), "a dead peer's message was delivered");
        for message in messages {
            let Message::NodeToNode(NodeToNode::Fetched { id, .. }) = message else { panic!("nobody sent that") };
            let (_, delivered) = self.counts(from, to, lane);
            assert_eq!(id.0, std::mem::replace(delivered, *delivered + 1));
        }
    }

    fn check_receipts(&mut self) {
        for (from, receipt, sent) in self.receipts.clone() {
            if self.transports[from].is_delivered(receipt) && !self.transports[from].is_dead(receipt.peer) {
                let [main, bulk] = [Lane::Main, Lane::Bulk].map(|lane| self.counts(node(from), receipt.peer, lane).1);
                assert!(main >= sent[0] && bulk >= sent[1], "a receipt came before its messages had arrived");
            }
        }
    }

    fn run_a_tick_without_faults(&mut self) {
        self.take(0, node(1), Step::Tick);
        for from in (0..NODES).chain(0..NODES) {
            self.take(from, node(0), Step::Flush);
            (0..self.packets.len()).for_each(|_| self.take(from, node(0), Step::Deliver));
        }
    }

    fn are_alive_to_each_other(&self, from: Endpoint, to: Endpoint) -> bool {
        !self.transports.iter().any(|it| (it.me == from && it.is_dead(to)) || (it.me == to && it.is_dead(from)))
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        30 => Just(Step::Send(Lane::Main)),
        15 => Just(Step::Send(Lane::Bulk)),
        10 => Just(Step::RequestReceipt),
        40 => Just(Step::Flush),
        50 => Just(Step::Deliver),
        15 => Just(Step::Lose),
        10 => Just(Step::Delay),
        5 => Just(Step::ChangeRoute),
        15 => Just(Step::Tick),
        1 => Just(Step::MarkDead),
    ]
}

proptest! {
    #[test]
    fn living_peers_get_every_message_once_and_in_order_on_each_lane(
        steps in prop::collection::vec((0..NODES, 1..NODES, step()), 0..300),
    ) {
        let mut network = Network::new();
        for (from, distance, step) in steps {
            network.take(from, node((from + distance) % NODES), step);
            network.check_receipts();
        }
        (0..40).for_each(|_| network.run_a_tick_without_faults());
        for (&(from, to, _), (sent, delivered)) in &network.counts {
            prop_assert!(sent == delivered || !network.are_alive_to_each_other(from, to));
        }
        for &(from, receipt, _) in &network.receipts {
            let is_due = network.are_alive_to_each_other(node(from), receipt.peer);
            prop_assert!(network.transports[from].is_delivered(receipt) || !is_due);
        }
    }
}

#[test]
fn a_dead_node_takes_its_workers_channels_with_it_but_not_its_drivers() {
    let (home, mut transport) = (NodeId::from_bits(1), Transport::new(node(0)));
    let [worker, driver] = [OwnerId::worker(home, 0), OwnerId::driver(home, 0)].map(Endpoint::Owner);
    for (peer, lane) in [(node(1), Lane::Main), (node(1), Lane::Bulk), (worker, Lane::Main), (driver, Lane::Main)] {
        transport.send(peer, numbered(0, lane));
    }
    assert!(transport.mark_dead(Time(0), node(1)));
    assert!(!transport.mark_dead(Time(0), worker), "the worker's death is implied");
    transport.send(worker, numbered(1, Lane::Main));
    transport.check_invariants();
    assert_eq!(transport.flush(Time(0)).iter().map(|packet| packet.to).collect::<Vec<_>>(), [driver]);
}

#[test]
#[should_panic(expected = "would not be flushed")]
fn the_invariants_catch_a_lost_wake_up() {
    let mut transport = Transport::new(node(0));
    transport.send(node(1), numbered(0, Lane::Main));
    transport.dirty.clear();
    transport.check_invariants();
}

#[test]
fn an_acknowledgement_that_overtakes_bulk_data_makes_nobody_send_that_data_again() {
    let ([one, other], now) = ([1, 2].map(|number| Endpoint::Node(NodeId::from_bits(number))), Time(0));
    let (mut near, mut far) = (Transport::new(one), Transport::new(other));
    near.send_in_bulk(other, Message::NodeToNode(NodeToNode::AddNeighbour));
    let _held_up = near.flush(now);
    far.send_in_bulk(one, Message::NodeToNode(NodeToNode::AddNeighbour));
    let receipt = far.request_receipt(one);
    far.flush(now).into_iter().for_each(|packet| _ = near.receive(now, packet));

    let [acknowledgement] = near.flush(now).try_into().unwrap();
    assert_eq!(Frame::Packet(acknowledgement.clone()).ordered_within(), None);
    far.receive(now, acknowledgement);
    assert!(far.is_delivered(receipt) && far.flush(now).is_empty());
}

/// Has `near` send bulk data and `far` reply to it, and returns the one packet that `far` sends.
fn push_and_reply([near, far]: &mut [Transport; 2], now: Time) -> Packet {
    near.send(far.me, numbered(0, Lane::Bulk));
    near.flush(now).into_iter().for_each(|packet| _ = far.receive(now, packet));
    far.send_reply(
        near.me,
        Message::NodeToNode(NodeToNode::Pushed { id: RequestId(0), push_result: PushResult::Stored }),
    );
    let [reply] = far.flush(now).try_into().unwrap();
    reply
}

/// Runs both ends for some ticks, and returns how many packets and messages they exchanged.
fn run_for(ticks: u32, ends: &mut [Transport; 2], now: &mut Time) -> (usize, usize) {
    let mut counts = (0, 0);
    for _ in 0..ticks {
        *now = *now + TICK;
        ends.iter_mut().for_each(|end| end.tick(*now));
        for from in [0, 1, 0, 1] {
            for packet in ends[from].flush(*now) {
                counts = (counts.0 + 1, counts.1 + ends[1 - from].receive(*now, packet).messages.len());
            }
        }
    }
    counts
}

#[test]
fn bulk_data_once_a_second_costs_one_packet_in_return_and_the_last_reply_is_acknowledged_too() {
    let (mut ends, mut now) = ([0, 1].map(|number| Transport::new(node(number))), Time(0));
    for _ in 0..10 {
        let reply = push_and_reply(&mut ends, now);
        assert!(ends[0].receive(now, reply).round_trip);
        assert_eq!(run_for(4, &mut ends, &mut now), (0, 0));
    }
    assert_eq!(run_for(20, &mut ends, &mut now), (1, 0));
    assert!(!ends.iter().any(Transport::needs_ticks));
}

#[test]
fn a_lost_reply_is_sent_again_as_soon_as_any_other_message() {
    let (mut ends, mut now) = ([0, 1].map(|number| Transport::new(node(number))), Time(0));
    let _lost = push_and_reply(&mut ends, now);
    assert_eq!(run_for(2, &mut ends, &mut now).1, 1);
}

#[test]
fn a_reply_never_waits_behind_bulk_data() {
    let mut ends = [0, 1].map(|number| Transport::new(node(number)));
    ends[1].send(node(0), numbered(0, Lane::Bulk));
    let _held_up = ends[1].flush(Time(0));
    assert_eq!(push_and_reply(&mut ends, Time(0)).lane, Lane::Main);
}

#[test]
fn messages_that_may_wait_leave_together_at_their_time_or_ahead_of_one_that_may_not() {
    let (mut transport, due) = (Transport::new(node(0)), Time(0) + TICK);
    let sent = |transport: &mut Transport, now| {
        transport.tick(now);
        Vec::from_iter(transport.flush(now).into_iter().filter_map(|packet| Some(packet.messages?.len())))
    };
    transport.send_by(due, node(1), numbered(0, Lane::Main));
    transport.send_by(due + TICK, node(1), numbered(1, Lane::Main));
    assert_eq!([sent(&mut transport, Time(0)), sent(&mut transport, due)], [vec![], vec![2]]);

    transport.send_by(due + TICK, node(1), numbered(2, Lane::Main));
    transport.send(node(1), numbered(3, Lane::Main));
    transport.send_by(due + TICK, node(1), numbered(4, Lane::Main));
    assert_eq!(sent(&mut transport, due), [3]);
}
