//! Tests the frame reader and writer, with no socket between them.

#![expect(clippy::disallowed_types, reason = "garbage is decoded as the type that a daemon expects")]

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::wire::{Blob, Blobs, DeduplicatedBlob};
use treadle_net::Error;
use treadle_net::framing::{FrameReader, FrameWriter};

type Value = (u64, Blob, Blobs);

/// Generates sizes on both sides of each threshold at which payloads are treated differently.
fn payload() -> impl Strategy<Value = Bytes> {
    let len = prop_oneof![4 => 0..20usize, 2 => 1000..1050usize, 2 => 8180..8200usize, 1 => 32_000..70_000usize];
    (len, any::<u8>()).prop_map(|(len, seed)| (0..len).map(|nth| (nth % 251) as u8 ^ seed).collect())
}

fn values() -> impl Strategy<Value = Vec<Value>> {
    vec((any::<u64>(), payload().prop_map(Blob), vec(payload(), 0..4).prop_map(Blobs)), 1..6)
}

/// Returns the bytes that a socket would carry if its writes took these amounts in turn.
fn stream_of(values: &[impl serde::Serialize], portions: &[usize]) -> Vec<u8> {
    let mut writer = FrameWriter::default();
    let mut stream = Vec::new();
    let mut portions = portions.iter().cycle();
    let mut write_once = |writer: &mut FrameWriter| {
        let (before, portion) = (stream.len(), *portions.next().unwrap());
        let take = writer.write_with(|slices, _| {
            stream.extend(slices.iter().flat_map(|slice| slice.iter()).take(portion));
            Ok(stream.len() - before)
        });
        take.unwrap();
    };
    for value in values {
        writer.queue(value);
        write_once(&mut writer);
    }
    while !writer.is_empty() {
        write_once(&mut writer);
    }
    stream
}

fn portions() -> impl Strategy<Value = Vec<usize>> {
    vec(prop_oneof![1..40usize, 1..100_000usize], 1..6)
}

proptest! {
    #[test]
    fn values_survive_any_cutting(values in values(), writes in portions(), reads in portions()) {
        let stream = stream_of(&values, &writes);
        let (mut reader, mut received, mut rest) = (FrameReader::default(), Vec::<Value>::new(), &stream[..]);
        for &portion in reads.iter().cycle() {
            let Some(read) = rest.split_off(..portion.min(rest.len())).filter(|read| !read.is_empty()) else { break };
            reader.feed(read, &mut received).unwrap();
        }
        prop_assert_eq!(&received, &values);
        for (_, blob, _) in received.iter().filter(|(_, blob, _)| blob.len() >= 8192) {
            prop_assert_eq!(blob.as_ptr().addr() % 16, 0);
        }
    }

    #[test]
    fn both_ends_agree_on_what_is_cached(
        sizes in vec(prop_oneof![Just(10), Just(9000), Just(400_000), Just(1 << 20)], 7),
        frames in vec(vec(0..7usize, 1..4), 1..12),
    ) {
        let payloads: Vec<Blob> = sizes.into_iter().zip(0u8..).map(|(len, byte)| vec![byte; len].into()).collect();
        let frame = |picks: &Vec<usize>| picks.iter().map(|&pick| DeduplicatedBlob(payloads[pick].clone())).collect();
        let sent: Vec<Vec<DeduplicatedBlob>> = frames.iter().map(frame).collect();
        let mut received = Vec::<Vec<DeduplicatedBlob>>::new();
        FrameReader::default().feed(&stream_of(&sent, &[usize::MAX]), &mut received).unwrap();
        prop_assert_eq!(received, sent);
    }

    #[test]
    fn a_truncated_stream_gives_only_whole_values(values in values(), cut in any::<Index>()) {
        let stream = stream_of(&values, &[usize::MAX]);
        let mut received = Vec::<Value>::new();
        FrameReader::default().feed(&stream[..cut.index(stream.len())], &mut received).unwrap();
        prop_assert!(received.len() < values.len() && values.starts_with(&received));
    }

    #[test]
    fn damage_never_panics(values in values(), damage in vec((0..200usize, any::<u8>()), 1..4)) {
        let mut stream = stream_of(&values, &[usize::MAX]);
        let len = stream.len();
        damage.into_iter().for_each(|(position, byte)| stream[position % len] = byte);
        let _ = FrameReader::default().feed::<Value>(&stream, &mut Vec::new());
    }

    #[test]
    fn garbage_never_panics(head in vec(prop_oneof![0..4u8, any::<u8>()], 1..300), attached in 0..3u32, rest in vec(any::<u8>(), 0..64)) {
        let stream = [&(head.len() as u32).to_le_bytes()[..], &attached.to_le_bytes(), &head, &rest].concat();
        let _ = FrameReader::default().feed::<Frame>(&stream, &mut Vec::new());
    }
}

#[test]
fn deduplicated_payloads_cross_each_link_once_even_when_they_are_passed_on() {
    let (function, table) = (DeduplicatedBlob(vec![1; 70_000].into()), DeduplicatedBlob(vec![2; 90_000].into()));
    let mut frames = vec![(function, table); 100];
    for _hop in 0..2 {
        let (stream, mut received) = (stream_of(&frames, &[usize::MAX]), Vec::new());
        assert!(stream.len() < 170_000, "{}", stream.len());
        FrameReader::default().feed(&stream, &mut received).unwrap();
        assert_eq!(received, frames);
        frames = received;
    }
}

#[test]
fn impossible_frames_are_refused_before_their_bodies_come() {
    let with_header = |header: u128| [&[1, 0, 0, 0, 1, 0, 0, 0, 0][..], &header.to_le_bytes()].concat();
    let streams = [
        ("an empty head", vec![0; 8]),
        ("a huge head", vec![255, 255, 255, 255, 0, 0, 0, 0]),
        ("too many attachments", vec![1, 0, 0, 0, 255, 255, 255, 255]),
        ("a huge attachment", with_header(1 << 60)),
        ("an unknown kind", with_header(1 << 8 | 6)),
        ("a deposit that was not made", with_header(1 << 8 | 5)),
        ("a repeat of nothing", with_header(1 << 8 | 4)),
        ("a block with no arena", with_header(1 << 8 | 3)),
        ("an arena that was not sent", b"\0\0\0\0htch".to_vec()),
        ("a descriptor that was not sent", with_header(1 << 8 | 2)),
    ];
    for (name, stream) in streams {
        let result = FrameReader::default().feed::<Value>(&stream, &mut Vec::new());
        assert!(matches!(result, Err(Error::BadFrame(_))), "{name}: {result:?}");
    }
}
