use proptest::prelude::*;

use super::*;
use crate::protocol::ids::NodeId;
use crate::protocol::message::{NodeToNode, PushResult, RequestId};
use crate::protocol::timing::TICK;

/// Both ends of a channel, and the packets that are on their way from each end.
#[derive(Default)]
struct Pair {
    now: Time,
    ends: [Channel; 2],
    under_way: [VecDeque<Packet>; 2],
    sent: [u64; 2],
    /// How many of each end's messages the other end has been given.
    delivered: [u64; 2],
}

#[derive(Clone, Debug)]
enum Step {
    Send {
        weight: usize,
    },
    Flush,
    Deliver,
    Lose,
    Duplicate,
    /// A change of route lets a later packet arrive first.
    Overtake,
    ChangeRoute,
    Tick,
}

impl Pair {
    fn take(&mut self, end: usize, step: Step) {
        let packets = &mut self.under_way[end];
        match step {
            Step::Send { weight } => {
                let message = NodeToNode::Pushed { id: RequestId(self.sent[end]), push_result: PushResult::Stored };
                self.ends[end].send(Message::NodeToNode(message), weight);
                self.sent[end] += 1;
            }
            Step::Flush => {
                let (endpoint, mut flushed) = (|end: usize| NodeId::from_bits(end as u64).into(), Vec::new());
                self.ends[end].flush(self.now, (endpoint(end), endpoint(1 - end), Lane::Main), &mut flushed);
                packets.extend(flushed);
            }
            Step::Deliver => packets.pop_front().into_iter().for_each(|packet| self.deliver(end, packet)),
            Step::Lose => drop(packets.pop_front()),
            Step::Duplicate => packets.extend(packets.front().cloned()),
            Step::Overtake => packets.pop_back().into_iter().for_each(|packet| self.deliver(end, packet)),
            Step::ChangeRoute => self.ends[end].resend(),
            Step::Tick => {
                self.now = self.now + TICK;
                self.ends.iter_mut().for_each(|channel| channel.tick(self.now));
            }
        }
    }

    /// Hands a packet to the other end, and checks that its messages arrive exactly once and in order.
    fn deliver(&mut self, from: usize, packet: Packet) {
        for message in self.ends[1 - from].receive(self.now, packet).messages {
            let Message::NodeToNode(NodeToNode::Pushed { id, .. }) = message else { panic!("nobody sent that") };
            assert_eq!(id.0, self.delivered[from]);
            self.delivered[from] += 1;
        }
    }

    /// Runs for one tick with no faults.
    fn run_well(&mut self) {
        self.take(0, Step::Tick);
        for end in [0, 1, 0, 1] {
            self.take(end, Step::Flush);
            (0..self.under_way[end].len()).for_each(|_| self.take(end, Step::Deliver));
        }
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => prop_oneof![9 => 1..1000_usize, 1 => Just(PACKET_BYTES), 1 => Just(WINDOW_BYTES / 2)]
            .prop_map(|weight| Step::Send { weight }),
        4 => Just(Step::Flush),
        4 => Just(Step::Deliver),
        2 => Just(Step::Lose),
        1 => Just(Step::Duplicate),
        1 => Just(Step::Overtake),
        1 => Just(Step::ChangeRoute),
        2 => Just(Step::Tick),
    ]
}

proptest! {
    #[test]
    fn every_message_arrives_once_and_in_order_whatever_the_link_did(
        steps in prop::collection::vec((0..2_usize, step()), 0..400),
    ) {
        let mut pair = Pair::default();
        for (end, step) in steps {
            pair.take(end, step);
            prop_assert!(pair.ends[end].in_flight_bytes < WINDOW_BYTES + PACKET_BYTES + WINDOW_BYTES / 2);
            pair.ends.iter().for_each(Channel::check_invariants);
        }
        (0..200).for_each(|_| pair.run_well());
        prop_assert_eq!(pair.delivered, pair.sent);
        for channel in &pair.ends {
            prop_assert!(channel.has_credit() && !channel.needs_ticks() && !channel.has_output());
        }
    }
}

#[test]
fn a_silent_peer_is_sent_only_empty_probes_with_backoff() {
    let (mut pair, mut probed_at) = (Pair::default(), Vec::new());
    pair.take(0, Step::Send { weight: 1 });
    pair.take(0, Step::Flush);
    pair.take(0, Step::Lose);
    for _ in 0..50 {
        pair.take(0, Step::Tick);
        pair.take(0, Step::Flush);
        for packet in pair.under_way[0].drain(..) {
            assert!(packet.flags.probe && packet.messages.is_none());
            probed_at.push((pair.now - Time(0)).as_millis());
        }
    }
    assert_eq!(probed_at, [500, 1500, 3500, 6000, 8500, 11000]);

    pair.ends[0].forget_probes();
    (0..3).for_each(|_| pair.run_well());
    assert_eq!(pair.delivered[0], 1, "once the backoff is reset, the loss is repaired within a heartbeat interval");
}

#[test]
fn several_reports_of_one_gap_cause_one_retransmission() {
    let mut pair = Pair::default();
    for _ in 0..5 {
        pair.take(0, Step::Send { weight: 1 });
        pair.take(0, Step::Flush);
    }
    pair.take(0, Step::Lose);
    pair.take(0, Step::Deliver);
    pair.take(1, Step::Flush);
    pair.under_way[0].clear();
    (0..3).for_each(|_| pair.take(1, Step::Duplicate));
    for _ in 0..4 {
        pair.take(1, Step::Deliver);
        pair.take(0, Step::Flush);
    }
    assert_eq!(pair.under_way[0].len(), 5);
}

#[test]
fn a_withdrawn_message_is_not_sent_again_and_its_packet_is_still_acknowledged() {
    let mut pair = Pair::default();
    [Step::Send { weight: 1 }, Step::Flush, Step::Lose].into_iter().for_each(|step| pair.take(0, step));
    pair.ends[0].withdraw(|_| true);
    (0..20).for_each(|_| pair.run_well());
    assert!(pair.ends[0].is_delivered() && pair.delivered == [0, 0]);
}
