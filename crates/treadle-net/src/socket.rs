//! Creates sockets with the options that every link needs.

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with, sockopt};
use rustix::process::{Pid, geteuid};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use treadle_core::protocol::timing::{CONNECT_LIMIT, LONGEST_RETRANSMISSION_TIMEOUT, UNACKNOWLEDGED_LIMIT};

use crate::error::{Error, Result};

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
    limit_retransmission_backoff(&socket);
    if *LARGEST_BUFFER_ALLOWED >= BUFFER_BYTES {
        sockopt::set_socket_send_buffer_size(&socket, BUFFER_BYTES)?;
        sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
    }
    Ok(socket)
}

/// Kernels before Linux 6.15 refuse this option. There a stalled link waits out its backoff, or is closed and redialled.
fn limit_retransmission_backoff(socket: &TcpSocket) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let limit = LONGEST_RETRANSMISSION_TIMEOUT.as_millis() as libc::c_int;
    let length = size_of_val(&limit) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes, which is the one integer that this option takes.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, (&raw const limit).cast(), length)
    };
}

/// Keeps the kernel from queueing more than this behind the bytes that it has sent, so that the sender can still put a short frame
/// first. The bytes in flight are not limited.
pub(crate) fn limit_unsent(socket: impl AsFd, bytes: usize) {
    let (descriptor, limit) = (socket.as_fd().as_raw_fd(), bytes as libc::c_int);
    let length = size_of_val(&limit) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes, which is the one integer that this option takes.
    unsafe {
        libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, (&raw const limit).cast(), length)
    };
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

/// Tries each IP address that the name resolves to, until one connects.
pub(crate) async fn dial(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in lookup_host(address).await? {
        match connect(address).await {
            // When a free port of this machine is dialled, the kernel can pick that same port to dial from, which
            // connects the socket to itself.
            Ok(stream) if stream.local_addr()? == address => failure = io::ErrorKind::ConnectionRefused.into(),
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    tokio::time::timeout(CONNECT_LIMIT, tcp_socket(address)?.connect(address)).await?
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
