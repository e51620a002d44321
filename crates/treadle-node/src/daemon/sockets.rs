//! Binds all the sockets that a node listens on.

use std::net::{SocketAddr, UdpSocket};
use std::{fs, io};

use tokio::net::{TcpListener, UnixListener};

use super::{Config, Error};

/// A node needs the same port for TCP and UDP. A port that is free for TCP is nearly always free for UDP, so a few
/// tries suffice.
const MOST_TRIES_AT_A_PORT: usize = 32;

pub struct Sockets {
    pub tcp: TcpListener,
    pub udp: UdpSocket,
    pub http: TcpListener,
    pub unix: UnixListener,
}

impl Sockets {
    pub fn bind(config: &Config) -> Result<Self, Error> {
        let address = config.listen;
        let cannot_listen = |address| {
            move |cause: io::Error| match cause.kind() {
                io::ErrorKind::AddrInUse => Error::PortInUse(address),
                _ => Error::Listen { address, cause },
            }
        };
        let retries = if address.port() == 0 { MOST_TRIES_AT_A_PORT } else { 0 };
        let pair = (0..retries).fold(bind_pair(address), |pair, _| pair.or_else(|_| bind_pair(address)));
        let (tcp, udp) = pair.map_err(cannot_listen(address))?;
        let http = SocketAddr::new(address.ip(), config.http_port);
        let http = treadle_net::listen(http).map_err(cannot_listen(http))?;
        // An earlier node may have left its socket here. If that socket cannot be removed, the bind below reports the
        // error.
        let _ = fs::remove_file(&config.socket);
        let unix =
            UnixListener::bind(&config.socket).map_err(|cause| Error::File { path: config.socket.clone(), cause })?;
        Ok(Self { tcp, udp, http, unix })
    }
}

fn bind_pair(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let tcp = treadle_net::listen(address)?;
    let udp = UdpSocket::bind(tcp.local_addr()?)?;
    Ok((tcp, udp))
}
