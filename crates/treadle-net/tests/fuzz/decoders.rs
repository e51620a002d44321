//! The targets that need no socket: messages, frames, segments, pieces and tokens.

use std::fmt::Debug;

use bytes::Bytes;
use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{ObjectId, RecordId};
use treadle_core::protocol::message::{AttemptReport, Message, Sources};
use treadle_core::protocol::piece::{self, IdHash};
use treadle_core::protocol::segment::{Contents, Segment};
use treadle_core::protocol::wire::{self, Blob, DeduplicatedBlob};
use treadle_net::framing::{FrameReader, FrameWriter};
use treadle_net::token::Scope;
use treadle_net::{ClusterKey, Hello, Welcome};

use crate::allocations::in_proportion_to;
use crate::fuzz;
use crate::generate::{boundary_number, value};
use crate::mutate::mutated;

fn encode<T: Serialize>(value: &T) -> (Vec<u8>, Vec<Bytes>) {
    let encoded = wire::encode(value);
    (encoded.head, encoded.attachments.iter().map(|slices| slices.concat().into()).collect())
}

fn assert_survives_a_round_trip<T: Serialize + DeserializeOwned + Debug>(value: &T) {
    let (head, attachments) = encode(value);
    assert_eq!(format!("{:?}", wire::decode::<T>(&head, attachments).unwrap()), format!("{value:?}"));
}

/// A node encodes again what it relays, so a damaged value that decodes must survive a round trip too.
fn decode_mutated<T: Serialize + DeserializeOwned + Debug>(rng: &mut Rng) {
    let original: T = value(rng);
    assert_survives_a_round_trip(&original);
    let (head, mut attachments) = encode(&original);
    if let Some(last) = attachments.pop_if(|_| rng.bool()) {
        attachments.extend(rng.bool().then(|| last.slice(..rng.usize(..last.len()))));
    }
    let head = mutated(rng, &head);
    if let Ok(decoded) = in_proportion_to(head.len(), || wire::decode::<T>(&head, attachments)) {
        assert_survives_a_round_trip(&decoded);
    }
}

#[test]
fn messages() {
    fuzz(30_000, |rng| match rng.u8(..10) {
        0 => decode_mutated::<(Hello, Welcome)>(rng),
        1 => decode_mutated::<Sources>(rng),
        2 => decode_mutated::<Frame>(rng),
        3 => decode_mutated::<AttemptReport>(rng),
        _ => decode_mutated::<Message>(rng),
    });
}

#[test]
fn the_generator_reaches_the_messages_that_are_hardest_to_make_valid() {
    let mut rng = Rng::with_seed(0);
    // As many of each as the test of messages draws. Each new kind of message makes the others rarer.
    let mut messages: String = (0..18_000).map(|_| format!("{:?}", value::<Message>(&mut rng))).collect();
    messages.extend((0..3000).map(|_| format!("{:?}", value::<AttemptReport>(&mut rng))));
    for part in ["Push {", "Put {", "Inline(Segment", "Execution {", "Stored(ReplicaLocations", "<9000 bytes>"] {
        assert!(messages.contains(part), "{part}");
    }
}

#[test]
fn frames() {
    fuzz(10_000, |rng| {
        let (repeated, mut writer, mut stream) = (value::<DeduplicatedBlob>(rng), FrameWriter::default(), Vec::new());
        (0..rng.u8(1..4)).for_each(|_| writer.queue(&(&repeated, value::<Frame>(rng))));
        while !writer.is_empty() {
            writer.write_with(|slices, _| std::io::Write::write_vectored(&mut stream, slices)).unwrap();
        }
        let stream = mutated(rng, &stream);
        let read_in_portions_of = |portion| {
            let (mut reader, mut frames) = (FrameReader::default(), Vec::<(Blob, Frame)>::new());
            let feed = || stream.chunks(portion).try_for_each(|bytes| reader.feed(bytes, &mut frames));
            (in_proportion_to(stream.len(), feed).is_ok(), format!("{frames:?}"))
        };
        assert_eq!(read_in_portions_of(rng.usize(1..100)), read_in_portions_of(usize::MAX));
    });
}

/// Returns the encoding of a segment whose data has the right length, though its layout may be invalid.
fn encoded_segment(rng: &mut Rng) -> Vec<u8> {
    let mut indices: Vec<u32> = (0..rng.u8(..5)).map(|_| boundary_number(rng) as u32).collect();
    indices.sort_unstable();
    indices.dedup();
    let packed = Contents::packed(indices.into_iter().map(|index| (index, rng.u64(..40))));
    let contents = if rng.bool() { packed } else { value(rng) };
    let data = Blob::from(vec![rng.u8(..); contents.bytes().min(200) as usize]);
    wire::to_bytes(&(contents, data))
}

#[test]
fn segments() {
    fuzz(30_000, |rng| {
        let encoded = encoded_segment(rng);
        let encoded = if rng.bool() { mutated(rng, &encoded) } else { encoded };
        let Ok(segment) = in_proportion_to(encoded.len(), || wire::from_bytes::<Segment>(&encoded)) else { return };
        let _ = (segment.digest(), segment.is_intact(value::<RecordId>(rng)));
        assert_eq!(segment.contents.iter().count(), segment.contents.count());
        for (index, place) in segment.contents.iter() {
            assert!(index < segment.contents.index_limit());
            assert_eq!(segment.piece(index).map(|piece| piece.len() as u64), Some(place.end - place.start));
        }
        // The indices that a reader asks for come from a peer too.
        let [start, end] = [(); 2].map(|()| boundary_number(rng) as u32);
        let _ = segment.piece(start);
        let part = segment.slice(start..end);
        assert_eq!(part.data.len() as u64, segment.contents.bytes_within(start..end));
        assert_survives_a_round_trip(&part);
    });
}

#[test]
fn pieces() {
    fuzz(30_000, |rng| {
        let (object, tag, mut stored) = (value::<ObjectId>(rng), rng.u8(..), Vec::new());
        let body: Vec<u8> = (0..rng.usize(..100)).map(|_| rng.u8(..)).collect();
        piece::write(&mut stored, tag, &body);
        piece::bind(&mut stored, IdHash::of(object));
        let damaged = mutated(rng, &stored);
        let opened = in_proportion_to(0, || piece::open(&damaged, object));
        assert!(opened.is_none_or(|opened| opened == (tag, &body[..])), "a damaged piece passed its checksum");
    });
}

#[test]
fn tokens() {
    let key = ClusterKey::generate();
    fuzz(5000, |rng| {
        let expires = boundary_number(rng);
        let token = mutated(rng, Scope::Dashboard.issue(&key, expires).as_bytes());
        let token = String::from_utf8_lossy(&token);
        assert!(Scope::Dashboard.check(&key, &token, expires).is_err(), "a token outlived its expiry");
        assert!(Scope::Targets.check(&key, &token, 0).is_err(), "a token changed its scope");
    });
}
