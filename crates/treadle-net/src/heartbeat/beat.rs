//! One heartbeat datagram: five numbers and a proof of the key.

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Beat {
    pub kind: Kind,
    pub from: NodeId,
    pub to: NodeId,
    /// When the ping was due, on its sender's clock. No two pings between the same nodes share one, and the answer
    /// repeats it, so an answer cannot be used twice.
    pub stamp: Time,
    pub notice: Option<StallNotice>,
}

/// The bits of the word that holds a notice. Its upper half is the degraded edition.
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

impl Beat {
    pub fn seal(self, key: &ClusterKey) -> Vec<u8> {
        let notice = self.notice.map_or(0, encode_notice);
        let words = [self.kind as u64, self.from.bits(), self.to.bits(), self.stamp.0, notice].map(u64::to_le_bytes);
        [words.as_flattened(), &key.prove(Purpose::Heartbeat, words.as_flattened())].concat()
    }

    pub fn open(datagram: &[u8], key: &ClusterKey) -> Option<Self> {
        let (body, proof) = datagram.split_at_checked(BODY_BYTES)?;
        let [kind, from, to, stamp, notice] =
            <[[u8; 8]; 5]>::try_from(body.as_chunks().0).ok()?.map(u64::from_le_bytes);
        let kind = if kind == Kind::Ping as u64 { Kind::Ping } else { Kind::Answer };
        let beat = Self {
            kind,
            from: NodeId::from_bits(from),
            to: NodeId::from_bits(to),
            stamp: Time(stamp),
            notice: decode_notice(notice),
        };
        key.accepts(Purpose::Heartbeat, body, proof).then_some(beat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_untouched_beat_with_our_key_opens() {
        let key = ClusterKey::generate();
        let notice = Some(StallNotice { is_sending_stalled: true, degraded_incarnation: Some(7) });
        let beat =
            Beat { kind: Kind::Answer, from: NodeId::from_bits(1), to: NodeId::from_bits(2), stamp: Time(3), notice };
        let sealed = beat.seal(&key);
        assert_eq!(Beat::open(&sealed, &key), Some(beat));
        assert_eq!(Beat::open(&sealed, &ClusterKey::generate()), None);
        for position in 0..BYTES {
            let mut changed = sealed.clone();
            changed[position] ^= 1;
            assert_eq!(Beat::open(&changed, &key), None);
            assert_eq!(Beat::open(&sealed[..position], &key), None);
        }
    }
}
