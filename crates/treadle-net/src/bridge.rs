//! A thread that proxies between a Unix socket and a TLS link, for a process that has no node on its machine.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use treadle_core::protocol::link_quality::DriverLinkSample;
use treadle_core::protocol::timing::{CONNECT_LIMIT, LINK_SAMPLE_PERIOD};

use crate::error::{Error, Result};
use crate::framing::FRAGMENT_BYTES;
use crate::handshake::{self, Duplex, Hello, Welcome};
use crate::key::ClusterKey;
use crate::link::{DriverLinkMeter, start_tls};
use crate::{socket, tls};

const BUFFER_BYTES: usize = 256 << 10;
/// Further samples are dropped while this many have not been taken.
const MOST_UNTAKEN_SAMPLES: usize = 4;
/// The handshake that follows TLS takes up to this many round trips, because its identities are padded.
const HANDSHAKE_ROUND_TRIPS: u32 = 4;

pub(crate) type Samples = mpsc::Receiver<DriverLinkSample>;

static IS_EXITING: AtomicBool = AtomicBool::new(false);
static THREADS_SEEDING: AtomicUsize = AtomicUsize::new(0);

/// Lets no further TLS link be opened. Call this before the C library's destructors run, because the TLS library aborts the
/// process if a thread draws its first random bytes after its own destructor.
pub fn stop_dialling() {
    IS_EXITING.store(true, Ordering::SeqCst);
    // A forked child may have inherited the count of a thread that it lacks.
    let deadline = Instant::now() + Duration::from_secs(1);
    while THREADS_SEEDING.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
        thread::yield_now();
    }
}

/// Draws this thread's first random bytes, and returns false if it is too late for that.
fn seed_this_thread() -> bool {
    THREADS_SEEDING.fetch_add(1, Ordering::SeqCst);
    let is_seeded = !IS_EXITING.load(Ordering::SeqCst) && aws_lc_rs::rand::fill(&mut [0]).is_ok();
    THREADS_SEEDING.fetch_sub(1, Ordering::SeqCst);
    is_seeded
}

/// Dials the node and starts the thread. The thread ends, and closes the Unix socket, when either side closes or the
/// TLS link breaks.
pub(crate) fn open(
    address: &str,
    key: ClusterKey,
    hello: Hello,
    timeout: Duration,
) -> Result<(UnixStream, Welcome, Samples)> {
    let (near, far) = UnixStream::pair()?;
    socket::prepare_unix(&near)?;
    socket::prepare_unix(&far)?;
    // Whatever lies between the process's writer and the network can no longer be overtaken, so it is kept short.
    sockopt::set_socket_send_buffer_size(&near, FRAGMENT_BYTES)?;
    far.set_nonblocking(true)?;
    let ((report, outcome), (sampled, samples)) = (mpsc::sync_channel(1), mpsc::sync_channel(MOST_UNTAKEN_SAMPLES));
    let address = address.to_owned();
    let bridge = async move {
        match dial(&address, &key, &hello, timeout).await {
            Ok((stream, welcome)) => {
                let socket = stream.get_ref().0.as_fd();
                socket::limit_unsent(socket, FRAGMENT_BYTES);
                // The task ends with this thread's runtime.
                let _sampling = socket.try_clone_to_owned().map(|socket| tokio::spawn(sample(socket, sampled)));
                let _ = report.send(Ok(welcome));
                // Whatever ends the relay, the local process sees its socket close.
                let _ = relay(far, stream).await;
            }
            Err(error) => drop(report.send(Err(error))),
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new()
        .name("treadle-bridge".into())
        .spawn(move || seed_this_thread().then(|| runtime.block_on(bridge)))?;
    Ok((near, outcome.recv().map_err(|_| Error::Closed)??, samples))
}

/// A node has `timeout` for each answer, and not for all of them, so that a short timeout can find a node that is far away.
async fn dial(
    address: &str,
    key: &ClusterKey,
    hello: &Hello,
    timeout: Duration,
) -> Result<(TlsStream<TcpStream>, Welcome)> {
    let timed_out = |_| socket::unreachable(address, io::ErrorKind::TimedOut.into());
    let addresses = tokio::time::timeout(timeout, socket::resolve(address)).await.map_err(timed_out)??;
    let (config, is_hello_spent) = (&Arc::new(tls::client_config()), &AtomicBool::new(false));
    let call = |one| async move {
        let socket = socket::dial(address, one, timeout.min(CONNECT_LIMIT)).await?;
        let began = Instant::now();
        let (mut stream, binding) =
            tokio::time::timeout(timeout, start_tls(config.clone(), socket)).await.map_err(timed_out)??;
        if is_hello_spent.swap(hello.is_a_move(), Ordering::Relaxed) {
            return Err(Error::Closed);
        }
        let timeout = timeout + began.elapsed() * HANDSHAKE_ROUND_TRIPS;
        let welcome = tokio::time::timeout(timeout, handshake::call(&mut stream, key, &binding, hello))
            .await
            .map_err(timed_out)??;
        Ok((stream, welcome))
    };
    socket::first_to_answer(address, addresses, call).await
}

/// Sampling also tunes the socket to the path.
async fn sample(socket: OwnedFd, sampled: mpsc::SyncSender<DriverLinkSample>) {
    let mut meter = DriverLinkMeter::new();
    while let Some(sample) = meter.sample(socket.as_fd(), LINK_SAMPLE_PERIOD) {
        let _ = sampled.try_send(sample);
        tokio::time::sleep(LINK_SAMPLE_PERIOD).await;
    }
}

async fn relay(local: UnixStream, mut remote: impl Duplex) -> io::Result<()> {
    let mut local = tokio::net::UnixStream::from_std(local)?;
    tokio::io::copy_bidirectional_with_sizes(&mut local, &mut remote, FRAGMENT_BYTES, BUFFER_BYTES).await.map(drop)
}
