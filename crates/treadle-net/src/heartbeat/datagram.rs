//! The encoding of one heartbeat datagram: five numbers, followed by an HMAC made with the cluster key.

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::time::Time;

use crate::key::{ClusterKey, Proof, Purpose};

const BODY_BYTES: usize = 5 * size_of::<u64>();
pub(super) const BYTES: usize = BODY_BYTES + size_of::<Proof>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Ping,
    Answer,
    /// A ping that also says what an answer would: its sender's core loop works, and the receiver answered the ping before.
    VouchingPing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Datagram {
    pub kind: Kind,
    pub from: NodeId,
    pub to: NodeId,
    /// The time at which the ping was due, on its sender's clock. No two pings between the same nodes have the same
    /// stamp, and the answer repeats the stamp, so a replay of either can be recognised.
    pub stamp: Time,
    pub notice: Option<StallNotice>,
}

/// The flags of the word that holds a [`StallNotice`]. The upper half of that word is the degraded incarnation.
const HAS_NOTICE: u64 = 1;
const SENDING_STALLED: u64 = 2;
const DEGRADED: u64 = 4;

fn encode_notice(notice: StallNotice) -> u64 {
    let degraded = notice.degraded_incarnation.map_or(0, |incarnation| DEGRADED | u64::from(incarnation) << 32);
    HAS_NOTICE | degraded | if notice.is_sending_stalled { SENDING_STALLED } else { 0 }
}

fn decode_notice(word: u64) -> Option<StallNotice> {
    let degraded_incarnation = (word & DEGRADED != 0).then_some((word >> 32) as u32);
    (word & HAS_NOTICE != 0)
        .then_some(StallNotice { is_sending_stalled: word & SENDING_STALLED != 0, degraded_incarnation })
}

impl Datagram {
    pub fn encode(self, key: &ClusterKey) -> Vec<u8> {
        let notice = self.notice.map_or(0, encode_notice);
        let words = [self.kind as u64, self.from.bits(), self.to.bits(), self.stamp.0, notice].map(u64::to_le_bytes);
        [words.as_flattened(), &key.prove(Purpose::Heartbeat, words.as_flattened())].concat()
    }

    pub fn decode(bytes: &[u8], key: &ClusterKey) -> Option<Self> {
        let (body, proof) = bytes.split_at_checked(BODY_BYTES)?;
        let [kind, from, to, stamp, notice] =
            <[[u8; 8]; 5]>::try_from(body.as_chunks().0).ok()?.map(u64::from_le_bytes);
        let kind = [Kind::Ping, Kind::Answer, Kind::VouchingPing].into_iter().find(|&it| it as u64 == kind)?;
        let datagram = Self {
            kind,
            from: NodeId::from_bits(from),
            to: NodeId::from_bits(to),
            stamp: Time(stamp),
            notice: decode_notice(notice),
        };
        key.accepts(Purpose::Heartbeat, body, proof).then_some(datagram)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_untouched_datagram_with_the_cluster_key_decodes() {
        let key = ClusterKey::generate();
        let notice = Some(StallNotice { is_sending_stalled: true, degraded_incarnation: Some(7) });
        let datagram = Datagram {
            kind: Kind::Answer,
            from: NodeId::from_bits(1),
            to: NodeId::from_bits(2),
            stamp: Time(3),
            notice,
        };
        let encoded = datagram.encode(&key);
        assert_eq!(Datagram::decode(&encoded, &key), Some(datagram));
        assert_eq!(Datagram::decode(&encoded, &ClusterKey::generate()), None);
        for position in 0..BYTES {
            let mut changed = encoded.clone();
            changed[position] ^= 1;
            assert_eq!(Datagram::decode(&changed, &key), None);
            assert_eq!(Datagram::decode(&encoded[..position], &key), None);
        }
    }
}
