//! Tests handshakes and frames over real sockets, against a server that echoes.

use std::future::poll_fn;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixListener;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::wire::{Blob, Blobs, DeduplicatedBlob, SHARE_FROM_BYTES};
use treadle_net::memory::{self, Buffer, fill_blocks};
use treadle_net::{
    AuthenticatedCaller, ClusterKey, Connection, Connector, Error, Hello, Result, Version, Welcome, connect_tls,
    connect_unix,
};

const TIMEOUT: Duration = Duration::from_secs(60);

struct Server {
    key: ClusterKey,
    address: String,
    socket: PathBuf,
    _folder: tempfile::TempDir,
}

impl Server {
    fn start() -> Self {
        Self::start_echoing::<Blobs>()
    }

    fn start_echoing<T: Serialize + DeserializeOwned + Send + 'static>() -> Self {
        let (key, folder) = (ClusterKey::generate(), tempfile::tempdir().unwrap());
        let socket = folder.path().join("socket");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _inside = runtime.enter();
        let (tcp, unix) =
            (treadle_net::listen(([127, 0, 0, 1], 0).into()).unwrap(), UnixListener::bind(&socket).unwrap());
        let (address, connector) = (tcp.local_addr().unwrap().to_string(), Arc::new(Connector::new(key.clone())));
        let serve = async move {
            loop {
                let connector = connector.clone();
                tokio::select! {
                    Ok((caller, _)) = tcp.accept() => tokio::spawn(async move { echo::<T>(connector.answer_tcp(caller).await?).await }),
                    Ok((caller, _)) = unix.accept() => tokio::spawn(async move { echo::<T>(connector.answer_unix(caller).await?).await }),
                };
            }
        };
        thread::spawn(move || runtime.block_on(serve));
        Self { key, address, socket, _folder: folder }
    }

    fn connect_both_ways(&self, key: &ClusterKey) -> [Result<Connection>; 2] {
        [connect_unix(&self.socket, key, Hello::Admin, TIMEOUT), connect_tls(&self.address, key, Hello::Admin, TIMEOUT)]
    }

    /// Returns everything that the server sends in answer to these bytes.
    fn answer_to(&self, bytes: &[u8]) -> Vec<u8> {
        let mut stream = UnixStream::connect(&self.socket).unwrap();
        let mut answer = Vec::new();
        // The server may hang up at any point.
        let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
        let _ = stream.read_to_end(&mut answer);
        answer
    }
}

async fn echo<T: Serialize + DeserializeOwned>(caller: AuthenticatedCaller) -> Result<()> {
    let (id, host, resources) = (NodeId::from_bits(1), "loom".to_owned(), Default::default());
    let member = Member {
        id,
        host,
        port: 1,
        http_port: 2,
        pid: 3,
        resources,
        labels: [].into(),
        store_bytes: 4,
        python: Some((3, 11)),
        hash_seed: 0,
        loopback: None,
    };
    let mut link = caller.welcome(&Welcome { member, owner: None }).await?;
    let mut frames = Vec::<T>::new();
    loop {
        poll_fn(|cx| link.poll_receive(cx, &mut frames)).await?;
        frames.drain(..).for_each(|frame| link.queue(&frame));
        while !link.is_flushed() {
            poll_fn(|cx| link.poll_send(cx)).await?;
        }
    }
}

fn patterned(mut buffer: Buffer) -> Bytes {
    fill_blocks(&mut buffer, 4099, |offset, block| block.fill(offset as u8));
    buffer.freeze()
}

/// The inode of the memory file that holds these bytes, if one does.
fn file_behind(bytes: &[u8]) -> Option<String> {
    let holds = |line: &&str| {
        let mut bounds = line.split(['-', ' ']).map(|hex| usize::from_str_radix(hex, 16).unwrap());
        (bounds.next().unwrap()..bounds.next().unwrap()).contains(&bytes.as_ptr().addr())
    };
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let line = maps.lines().filter(|line| line.contains("memfd:")).find(holds)?;
    line.split_whitespace().nth(4).map(str::to_owned)
}

fn greeting(version: u32, proof: &[u8]) -> Vec<u8> {
    [b"treadle\n", &version.to_le_bytes()[..], proof].concat()
}

#[test]
fn payloads_of_every_kind_come_back() {
    let server = Server::start();
    let private = [0, 100, 9000, 125_000, 4 << 20].map(|len| patterned(Buffer::private(len).unwrap()));
    let shared = patterned(Buffer::shared(9 << 20).unwrap());
    let sent = Blobs(private.into_iter().chain([shared.slice(5000..), shared.slice(..50_000), shared]).collect());
    for connection in server.connect_both_ways(&server.key) {
        let mut connection = connection.unwrap();
        assert_eq!(connection.welcome.member.host, "loom");
        for _ in 0..3 {
            assert_eq!(connection.request::<Blobs>(&sent, TIMEOUT).unwrap(), sent);
        }
    }
}

#[test]
fn shared_memory_crosses_a_unix_link_uncopied() {
    let server = Server::start();
    let shared = patterned(Buffer::shared(2 * SHARE_FROM_BYTES).unwrap());
    // There are more descriptors here than one write can carry.
    let sent = Blobs((0..300).map(|nth| shared.slice(nth * 48..nth * 48 + SHARE_FROM_BYTES)).collect());
    let mut connection = connect_unix(&server.socket, &server.key, Hello::Admin, TIMEOUT).unwrap();
    let received: Blobs = connection.request(&sent, TIMEOUT).unwrap();
    assert_eq!(received, sent);
    assert_eq!(file_behind(&received.0[299]).unwrap(), file_behind(&shared).unwrap());
}

#[test]
fn a_block_is_not_filled_again_while_it_is_held_and_a_full_arena_holds_nobody_up() {
    let server = Server::start();
    let mut connection = connect_unix(&server.socket, &server.key, Hello::Admin, TIMEOUT).unwrap();
    let mut echo = |byte: u8| {
        let sent = Blobs(vec![vec![byte; 700_000].into(), vec![!byte; 300_000].into()]);
        connection.request::<Blobs>(&sent, TIMEOUT).unwrap().0.remove(0)
    };
    let reused = echo(0).as_ptr();
    let held: Vec<Bytes> = (0..60).map(&mut echo).collect();
    assert_eq!(held[0].as_ptr(), reused);
    assert!(file_behind(&held[0]).is_some() && file_behind(&held[59]).is_none());
    // The sleep is long enough for unreferenced blocks to be given back to the kernel.
    thread::sleep(Duration::from_millis(1600));
    assert!((0..).zip(&held).all(|(nth, bytes)| bytes.iter().all(|&byte| byte == nth)));

    let kept = memory::private_view(&held[1]).unwrap().unwrap();
    assert!(kept == held[1] && file_behind(&kept).is_none());
}

#[test]
fn what_is_kept_outlasts_the_block_or_the_address_that_it_had() {
    type Frame = (DeduplicatedBlob, DeduplicatedBlob, Blob);
    let server = Server::start_echoing::<Frame>();
    let filled = |byte: u8| Blob::from(vec![byte; 200_000]);
    let shared = DeduplicatedBlob(Blob(patterned(Buffer::shared(SHARE_FROM_BYTES).unwrap())));
    for connection in server.connect_both_ways(&server.key) {
        let (mut connection, lasting) = (connection.unwrap(), DeduplicatedBlob(filled(255)));
        for round in 0..40 {
            // The other payloads have the same size and are dropped each time, so each new payload would fit where any
            // earlier one was.
            let passing = if round % 3 == 0 { shared.clone() } else { DeduplicatedBlob(filled(round)) };
            let sent = (lasting.clone(), passing, filled(100 + round));
            assert!(connection.request::<Frame>(&sent, TIMEOUT).unwrap() == sent, "round {round}");
        }
    }
}

#[test]
fn offsets_and_lengths_may_pass_four_gibibytes() {
    let server = Server::start();
    let mut sparse = Buffer::shared(9 << 30).unwrap();
    *sparse.last_mut().unwrap() = 7;
    let sent = Blobs(vec![sparse.freeze().slice(4 << 30..)]);
    let mut connection = connect_unix(&server.socket, &server.key, Hello::Admin, TIMEOUT).unwrap();
    let received: Blobs = connection.request(&sent, TIMEOUT).unwrap();
    assert_eq!((received.bytes(), received.0[0].last()), (5 << 30, Some(&7)));
}

#[test]
fn a_caller_with_another_key_is_told_so() {
    let server = Server::start();
    for refused in server.connect_both_ways(&ClusterKey::generate()) {
        assert!(matches!(refused, Err(Error::WrongKey)), "{refused:?}");
    }
}

#[test]
fn a_caller_with_another_version_is_told_ours_and_nothing_else() {
    let answer = Server::start().answer_to(&greeting(Version::OURS.0 + 1, &[1; 32]));
    assert_eq!(answer, greeting(Version::OURS.0, &[0; 32]));
}

#[test]
fn a_server_of_another_version_or_without_the_key_learns_nothing_of_us() {
    for version in [Version::OURS.0 + 1, Version::OURS.0] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("socket");
        let listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
        let impostor = thread::spawn(move || {
            let (mut caller, mut heard) = (listener.accept().unwrap().0, greeting(0, &[0; 32]));
            caller.read_exact(&mut heard).unwrap();
            caller.write_all(&greeting(version, &heard[12..])).unwrap();
            caller.read_to_end(&mut heard).unwrap()
        });
        match connect_unix(&path, &ClusterKey::generate(), Hello::Admin, TIMEOUT).unwrap_err() {
            Error::WrongVersion { theirs } => assert_eq!((theirs.0, version), (Version::OURS.0 + 1, theirs.0)),
            Error::WrongKey => assert_eq!(version, Version::OURS.0),
            other => panic!("{other}"),
        }
        assert_eq!(impostor.join().unwrap(), 0);
    }
}

#[test]
fn a_port_with_no_listener_is_refused() {
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    assert!(connect_tls(&address, &ClusterKey::generate(), Hello::Admin, TIMEOUT).unwrap_err().is_refused());
}

#[test]
fn a_malformed_frame_closes_only_its_link() {
    let server = Server::start();
    for (good, bad) in server.connect_both_ways(&server.key).into_iter().zip(server.connect_both_ways(&server.key)) {
        assert!(matches!(bad.unwrap().request::<Blobs>(&u64::MAX, TIMEOUT), Err(Error::Closed)));
        good.unwrap().request::<Blobs>(&Blobs::default(), TIMEOUT).unwrap();
    }
}

#[test]
fn strangers_get_nothing_whatever_they_say() {
    let server = Server::start();
    let blank = greeting(Version::OURS.0, &[0; 32]);
    proptest!(|(plausible in 0..=blank.len(), rest in vec(any::<u8>(), 0..200))| {
        let words = [&blank[..plausible], &rest].concat();
        prop_assert!(blank.starts_with(&server.answer_to(&words)));
        let mut tcp = std::net::TcpStream::connect(&server.address).unwrap();
        let _ = tcp.write_all(&[&[22, 3, 1, 0, rest.len() as u8], &rest[..]].concat());
    });
    assert!(server.connect_both_ways(&server.key).iter().all(Result::is_ok));
}

#[test]
fn a_node_that_is_far_away_is_reached_although_the_whole_handshake_takes_longer_than_the_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let (server, proxy) = (Server::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, target) = (proxy.local_addr().unwrap().to_string(), server.address.clone());
    thread::spawn(move || {
        let (mut caller, mut node) = (proxy.accept()?.0, TcpStream::connect(target)?);
        let mut upstream = (caller.try_clone()?, node.try_clone()?);
        thread::spawn(move || io::copy(&mut upstream.0, &mut upstream.1));
        // The node answers three times, and each answer takes half of the timeout.
        let mut answer = vec![0; 1 << 16];
        while node.peek(&mut answer)? > 0 {
            thread::sleep(TIMEOUT / 2);
            let length = node.read(&mut answer)?;
            caller.write_all(&answer[..length])?;
        }
        io::Result::Ok(())
    });
    connect_tls(&address, &server.key, Hello::Admin, TIMEOUT).unwrap();
}
