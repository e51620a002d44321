//! The targets that talk to the real code over a socket: the handshake, descriptors on a Unix link, and heartbeats.

use std::future::poll_fn;
use std::hint::black_box;
use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use aws_lc_rs::hmac;
use fastrand::Rng;
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::runtime::Runtime;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire::{self, Blob};
use treadle_net::heartbeat::{Heartbeats, Metrics};
use treadle_net::{AuthenticatedCaller, ClusterKey, Connector, Hello, Result, Version};

use crate::allocations::in_proportion_to;
use crate::fuzz;
use crate::generate::{boundary_number, value};
use crate::mutate::mutated;

const SECRET: &[u8] = b"the fuzzer knows this key";
const CALLER_PURPOSE: u8 = 0;
const HEARTBEAT_PURPOSE: u8 = 2;

fn key() -> ClusterKey {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(SECRET).unwrap();
    ClusterKey::load(file.path()).unwrap()
}

fn proof(purpose: u8, subject: &[u8]) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, SECRET), &[&[purpose], subject].concat()).as_ref().to_vec()
}

fn greeting() -> Vec<u8> {
    [&b"treadle\n"[..], &Version::OURS.0.to_le_bytes(), &proof(CALLER_PURPOSE, &[0; 32])].concat()
}

fn handshake_of(hello: &Hello) -> Vec<u8> {
    let identity = wire::to_bytes(hello);
    [&greeting()[..], &(identity.len() as u32).to_le_bytes(), &identity].concat()
}

/// The answering side of Unix links.
struct Server(Runtime, Connector);

impl Server {
    fn new() -> Self {
        Self(tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap(), Connector::new(key()))
    }

    /// Answers a caller that has already written everything that it will send.
    fn answer(&self, caller: &UnixStream, socket: UnixStream) -> Result<AuthenticatedCaller> {
        caller.shutdown(Shutdown::Write).unwrap();
        socket.set_nonblocking(true).unwrap();
        self.0.block_on(async { self.1.answer_unix(tokio::net::UnixStream::from_std(socket).unwrap()).await })
    }
}

#[test]
fn handshakes() {
    let server = Server::new();
    fuzz(3000, |rng| {
        let (original, (mut caller, socket)) = (handshake_of(&value(rng)), UnixStream::pair().unwrap());
        let stream = mutated(rng, &original);
        caller.write_all(&stream).unwrap();
        let is_accepted = in_proportion_to(stream.len(), || server.answer(&caller, socket)).is_ok();
        assert!(!is_accepted || stream.starts_with(&greeting()), "a caller without the proof was accepted");
        assert!(is_accepted || stream != original);
    });
}

fn memory_file(rng: &mut Rng) -> OwnedFd {
    let file = fs::memfd_create("fuzz", MemfdFlags::ALLOW_SEALING).unwrap();
    fs::ftruncate(&file, [0, 5000, 32 << 20, 33 << 20, 33 << 20][rng.usize(..5)]).unwrap();
    fs::fcntl_add_seals(&file, if rng.u8(..8) == 0 { SealFlags::empty() } else { SealFlags::SHRINK }).unwrap();
    file
}

/// Returns the arena's marker, perhaps a deposit, and one frame, whose attachments claim to be at any place in the arena or in a file.
fn frame_with_shared_attachments(rng: &mut Rng) -> Vec<u8> {
    let count = rng.u8(1..3);
    let mut stream = b"\0\0\0\0htch".to_vec();
    for kind in 0..rng.u64(..8).saturating_sub(4) {
        let [len, offset] = [(); 2].map(|()| if rng.bool() { rng.u64(..3) << 12 } else { boundary_number(rng) });
        stream.extend([u64::from_le_bytes(*b"\0\0\0\0note"), kind, len, offset].map(u64::to_le_bytes).as_flattened());
    }
    stream.extend([&[count + 1, 0, 0, 0, count, 0, 0, 0, count][..], &vec![1; count.into()]].concat());
    for _ in 0..count {
        let kind = [2, 3, 3 | 0x80, 4, 5][rng.usize(..5)];
        let [len, offset] = [(); 2].map(|()| if rng.bool() { rng.u64(..3) << 12 } else { boundary_number(rng) });
        stream.extend([len << 8 | kind, offset].map(u64::to_le_bytes).as_flattened());
    }
    stream
}

#[test]
fn descriptors() {
    let (server, mut frames_received) = (Server::new(), 0);
    fuzz(3000, |rng| {
        let (mut caller, socket) = UnixStream::pair().unwrap();
        let stream = frame_with_shared_attachments(rng);
        let stream = if rng.u8(..4) == 0 { mutated(rng, &stream) } else { stream };
        let files: Vec<_> = (0..rng.u8(1..4)).map(|_| memory_file(rng)).collect();
        let (files, mut space) = (files.iter().map(AsFd::as_fd).collect::<Vec<_>>(), [MaybeUninit::uninit(); 64]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&files)));
        caller.write_all(&handshake_of(&Hello::Admin)).unwrap();
        sendmsg(&caller, &[IoSlice::new(&stream)], &mut control, SendFlags::empty()).unwrap();

        let (authenticated, mut frames) = (server.answer(&caller, socket).unwrap(), Vec::<Vec<Blob>>::new());
        let read_to_end = async {
            let mut link = authenticated.welcome(&value(rng)).await.unwrap();
            while poll_fn(|cx| link.poll_receive(cx, &mut frames)).await.is_ok() {}
        };
        in_proportion_to(stream.len(), || server.0.block_on(read_to_end));
        // A view that reaches past the end of its file would crash here.
        frames.iter().flatten().for_each(|blob| _ = black_box((blob.first().copied(), blob.last().copied())));
        frames_received += frames.len();
    });
    assert!(frames_received > 0 || std::env::var_os("FUZZ_SEED").is_some(), "no case got as far as mapping a file");
}

#[test]
fn heartbeats() {
    const PING: u64 = 0;
    const ANSWER: u64 = 1;
    let (fuzzer_id, victim_id) = (1, 2);
    let [fuzzer, victim] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    fuzzer.connect(victim.local_addr().unwrap()).unwrap();
    fuzzer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let thread = Heartbeats::start(victim, key(), NodeId::from_bits(victim_id), Metrics::default(), drop).unwrap();
    thread.note_progress(Time(u64::MAX));
    thread.watch(vec![(NodeId::from_bits(fuzzer_id), fuzzer.local_addr().unwrap())]);

    let body = |kind, from, stamp, notice| [kind, from, victim_id, stamp, notice].map(u64::to_le_bytes).concat();
    let signed = |body: Vec<u8>| [&body[..], &proof(HEARTBEAT_PURPOSE, &body)].concat();
    let mut victims_stamp = 0;
    fuzz(3000, |rng| {
        let stamp = if rng.bool() { victims_stamp } else { boundary_number(rng) };
        let original = body(rng.u64(..3), fuzzer_id, stamp, boundary_number(rng));
        let datagram = match rng.u8(..3) {
            0 => signed(original),
            1 => signed(mutated(rng, &original)),
            _ => mutated(rng, &signed(original)),
        };
        let is_authentic = datagram.get(..40).is_some_and(|body| signed(body.to_vec()) == datagram);
        // The answer to a second, valid ping shows that the thread has handled the datagram and is still running.
        let second_sender = rng.u64(..);
        for datagram in [datagram, signed(body(PING, second_sender, 0, 0))] {
            fuzzer.send(&datagram).unwrap();
        }
        loop {
            let mut words = [[0; 8]; 9];
            fuzzer.recv(words.as_flattened_mut()).expect("the heartbeat thread has stopped");
            match words.map(u64::from_le_bytes) {
                [ANSWER, _, to, ..] if to == second_sender => break,
                [ANSWER, ..] => assert!(is_authentic, "a forged ping was answered"),
                [_, _, _, stamp, ..] => victims_stamp = stamp,
            }
        }
    });
}
