//! Creates sockets with the options that every link needs.

use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use futures_util::stream::{FuturesUnordered, StreamExt};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with, sockopt};
use rustix::process::{Pid, geteuid};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use treadle_core::protocol::timing::{LONGEST_RETRANSMISSION_TIMEOUT, UNACKNOWLEDGED_LIMIT};

use crate::error::{Error, Result};
use crate::timing::HEAD_START_OF_A_DIAL;

const BUFFER_BYTES: usize = 4 << 20;
/// The kernel doubles this. A link of 1 Mbit/s carries that much in 8.4 s, which is well before its driver gives up on a round trip.
const SHORT_BUFFER_BYTES: usize = 512 << 10;
const BACKLOG: u32 = 4096;

/// Setting a TCP buffer's size turns off the kernel's own tuning, so it is done only where the whole size is granted.
static LARGEST_BUFFER_ALLOWED: LazyLock<usize> = LazyLock::new(|| {
    let limit = |name| fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse::<usize>().ok();
    limit("rmem_max").min(limit("wmem_max")).unwrap_or_default()
});

/// Creates a TCP socket. Accepted sockets inherit these options from their listener.
fn tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // Outgoing sockets need this option too. Otherwise no node could listen on the ports that they leave in TIME_WAIT.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_LIMIT.as_millis() as u32)?;
    limit_retransmission_backoff(&socket, LONGEST_RETRANSMISSION_TIMEOUT);
    if *LARGEST_BUFFER_ALLOWED >= BUFFER_BYTES {
        sockopt::set_socket_send_buffer_size(&socket, BUFFER_BYTES)?;
        sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
    }
    Ok(socket)
}

/// Kernels before Linux 6.15 refuse this option. There a stalled link waits out its backoff, or is closed and redialled.
pub(crate) fn limit_retransmission_backoff(socket: impl AsFd, longest: Duration) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    set_tcp_option(socket, TCP_RTO_MAX_MS, longest.as_millis() as usize);
}

/// Sets one of the options that rustix lacks, if the kernel has it.
fn set_tcp_option(socket: impl AsFd, option: libc::c_int, value: usize) {
    let (descriptor, value) = (socket.as_fd().as_raw_fd(), value as libc::c_int);
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes, which is the one integer that these options take.
    unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, (&raw const value).cast(), length) };
}

/// Narrows the receive window to twice this size, or with `None` widens it again. A window that the kernel tunes is left alone.
pub(crate) fn set_receive_window(socket: impl AsFd, half_bytes: Option<usize>) {
    if *LARGEST_BUFFER_ALLOWED >= BUFFER_BYTES {
        let _ = sockopt::set_socket_recv_buffer_size(&socket, half_bytes.unwrap_or(BUFFER_BYTES));
        set_tcp_option(socket, libc::TCP_WINDOW_CLAMP, 2 * half_bytes.unwrap_or(BUFFER_BYTES));
    }
}

/// Keeps the kernel from queueing more than this behind the bytes that it has sent, so that the sender can still put a short frame
/// first. The bytes in flight are not limited.
pub(crate) fn limit_unsent(socket: impl AsFd, bytes: usize) {
    set_tcp_option(socket, libc::TCP_NOTSENT_LOWAT, bytes);
}

/// Limits the bytes that are in flight too. A path that suddenly slows down loses nearly all of those, and no later frame arrives
/// until they have been sent again at the new rate.
pub(crate) fn limit_unacknowledged(socket: impl AsFd) {
    if *LARGEST_BUFFER_ALLOWED >= SHORT_BUFFER_BYTES {
        let _ = sockopt::set_socket_send_buffer_size(socket, SHORT_BUFFER_BYTES);
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = tcp_socket(address)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn resolve(address: &str) -> Result<Vec<SocketAddr>> {
    Ok(lookup_host(address).await.map_err(|cause| unreachable(address, cause))?.collect())
}

/// Returns the address of each node if the name leads to several, as a Kubernetes Service's does, and otherwise nothing.
/// One machine may have an address of each family, and several on loopback. This function blocks.
pub fn nodes_behind(name: &str) -> Vec<String> {
    let mut found: Vec<_> = name.to_socket_addrs().into_iter().flatten().filter(|it| !it.ip().is_loopback()).collect();
    let is_ipv4 = found.first().is_some_and(SocketAddr::is_ipv4);
    found.retain(|it| it.is_ipv4() == is_ipv4);
    found.dedup();
    if found.len() > 1 { found.iter().map(SocketAddr::to_string).collect() } else { Vec::new() }
}

/// Returns what the first handshake to succeed gives. The addresses are tried in order, each as soon as the one before it has
/// failed or had its head start, as in RFC 8305. A connection alone shows nothing, since a frozen node's kernel accepts it.
pub(crate) async fn first_to_answer<T, F: Future<Output = Result<T>>>(
    name: &str,
    addresses: Vec<SocketAddr>,
    handshake: impl Fn(SocketAddr) -> F,
) -> Result<T> {
    let (mut untried, mut running) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = unreachable(name, io::Error::other("the name has no address"));
    loop {
        running.extend(untried.next().map(&handshake));
        let ended = if untried.len() == 0 {
            Ok(running.next().await)
        } else {
            timeout(HEAD_START_OF_A_DIAL, running.next()).await
        };
        match ended {
            Ok(Some(Ok(answer))) => return Ok(answer),
            // A wrong key or version says more about what to do than another address's silence.
            Ok(Some(Err(error))) if !failure.is_mismatch() => failure = error,
            Ok(Some(Err(_))) | Err(_) => {}
            Ok(None) => return Err(failure),
        }
    }
}

/// Connects to one of the addresses of `name`.
pub(crate) async fn dial(name: &str, address: SocketAddr, limit: Duration) -> Result<TcpStream> {
    let connect = async {
        let stream = timeout(limit, tcp_socket(address)?.connect(address)).await??;
        // When a free port of this machine is dialled, the kernel can pick that same port to dial from, which connects
        // the socket to itself.
        if stream.local_addr()? == address { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(stream) }
    };
    connect.await.map_err(|cause| unreachable(name, cause))
}

pub(crate) fn unreachable(address: &str, cause: io::Error) -> Error {
    Error::Unreachable { address: address.to_owned(), cause }
}

/// Connects within the timeout. A plain `connect` waits for ever once callers have filled the queue of a paused node.
pub(crate) fn dial_unix(path: &Path, timeout: Duration) -> io::Result<UnixStream> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_timeout(&socket, sockopt::Timeout::Send, Some(timeout))?;
    let address = SocketAddrUnix::new(path)?;
    match retry_on_intr(|| rustix::net::connect(&socket, &address)) {
        Err(Errno::AGAIN) => Err(io::ErrorKind::TimedOut.into()),
        connected => Ok(connected.map(|()| socket.into())?),
    }
}

/// Checks that a Unix socket leads to a process of this user. Returns that process's id if it is in this PID namespace.
pub(crate) fn prepare_unix(socket: impl AsFd) -> Result<Option<Pid>> {
    // rustix's own call cannot express the pid of zero that a peer in another container has.
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (descriptor, mut len) = (socket.as_fd().as_raw_fd(), size_of_val(&peer) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes, and `peer` has the layout that this option gives.
    if unsafe { libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut len) }
        != 0
    {
        return Err(io::Error::last_os_error().into());
    }
    if peer.uid != geteuid().as_raw() {
        return Err(Error::WrongUser { uid: peer.uid });
    }
    sockopt::set_socket_send_buffer_size(&socket, BUFFER_BYTES)?;
    Ok(Pid::from_raw(peer.pid))
}

#[cfg(test)]
mod tests {
    use std::future;

    use super::*;

    /// Port 1 never answers, 2 closes the link, 3 has another key, and any other port gives its number.
    async fn first_of(ports: &[u16]) -> Result<u16> {
        let addresses = ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect();
        let handshake = |address: SocketAddr| async move {
            match address.port() {
                1 => future::pending().await,
                2 => Err(Error::Closed),
                3 => Err(Error::WrongKey),
                port => Ok(port),
            }
        };
        first_to_answer("name", addresses, handshake).await
    }

    #[tokio::test]
    async fn a_name_leads_to_its_first_healthy_node() {
        assert_eq!(first_of(&[1, 2, 3, 4, 5]).await.unwrap(), 4);
        assert!(matches!(first_of(&[2, 3, 2]).await, Err(Error::WrongKey)));
        assert!(matches!(first_of(&[]).await, Err(Error::Unreachable { .. })));
    }
}
