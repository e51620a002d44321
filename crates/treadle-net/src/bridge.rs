//! A thread that proxies between a Unix socket and a TLS link, for a process that has no node on its machine.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::net::sockopt;

use crate::error::{Error, Result};
use crate::framing::FRAGMENT_BYTES;
use crate::handshake::{Duplex, Hello, Welcome};
use crate::key::ClusterKey;
use crate::link::dial_tls;
use crate::{socket, tls};

const BUFFER_BYTES: usize = 256 << 10;

/// Dials the node and starts the thread. The thread ends, and closes the Unix socket, when either side closes or the
/// TLS link breaks.
pub(crate) fn open(address: &str, key: ClusterKey, hello: Hello, timeout: Duration) -> Result<(UnixStream, Welcome)> {
    let (near, far) = UnixStream::pair()?;
    socket::prepare_unix(&near)?;
    socket::prepare_unix(&far)?;
    // Whatever lies between the process's writer and the network can no longer be overtaken, so it is kept short.
    sockopt::set_socket_send_buffer_size(&near, FRAGMENT_BYTES)?;
    far.set_nonblocking(true)?;
    let (report, outcome) = mpsc::sync_channel(1);
    let address = address.to_owned();
    let bridge = async move {
        let connector = tls::connector();
        let dialled = tokio::time::timeout(timeout, dial_tls(&connector, &key, &address, &hello)).await;
        match dialled.unwrap_or_else(|_| Err(Error::Unreachable { address, cause: io::ErrorKind::TimedOut.into() })) {
            Ok((stream, welcome)) => {
                socket::limit_unsent(stream.get_ref().0, FRAGMENT_BYTES);
                let _ = report.send(Ok(welcome));
                // Whatever ends the relay, the local process sees its socket close.
                let _ = relay(far, stream).await;
            }
            Err(error) => drop(report.send(Err(error))),
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new().name("treadle-bridge".into()).spawn(move || runtime.block_on(bridge))?;
    Ok((near, outcome.recv().map_err(|_| Error::Closed)??))
}

async fn relay(local: UnixStream, mut remote: impl Duplex) -> io::Result<()> {
    let mut local = tokio::net::UnixStream::from_std(local)?;
    tokio::io::copy_bidirectional_with_sizes(&mut local, &mut remote, FRAGMENT_BYTES, BUFFER_BYTES).await.map(drop)
}
