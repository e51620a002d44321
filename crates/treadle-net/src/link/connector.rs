//! Makes a daemon's links, by dialling other nodes and by answering callers. These functions have no timeouts, so their
//! callers must add one.

use std::net::SocketAddr;
use std::{fmt, io};

use rustix::process::Pid;
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use treadle_core::protocol::timing::CONNECT_LIMIT;

use super::{Encrypted, Link, LinkSocket};
use crate::error::{Error, Result};
use crate::handshake::{self, Binding, Hello, UNBOUND, Welcome};
use crate::key::ClusterKey;
use crate::{socket, tls};

/// The key and the TLS configurations that a daemon needs in order to make links.
pub struct Connector {
    key: ClusterKey,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

/// A caller that has proved that it has the cluster key, and is waiting for its [`Welcome`].
#[derive(Debug)]
pub struct AuthenticatedCaller {
    pub hello: Hello,
    /// The caller's process id, which is known only on the Unix socket.
    pub pid: Option<Pid>,
    stream: Stream,
}

#[derive(Debug)]
enum Stream {
    Unix(UnixStream),
    Tls(Box<server::TlsStream<TcpStream>>),
}

impl Connector {
    pub fn new(key: ClusterKey) -> Self {
        Self { key, acceptor: tls::acceptor(), connector: tls::connector() }
    }

    pub async fn dial(&self, address: &str, hello: &Hello) -> Result<(Link, Welcome)> {
        let addresses = socket::resolve(address).await?;
        socket::first_to_answer(address, addresses, |one| self.call(address, one, hello)).await
    }

    async fn call(&self, name: &str, address: SocketAddr, hello: &Hello) -> Result<(Link, Welcome)> {
        let socket = socket::dial(name, address, CONNECT_LIMIT).await?;
        let (mut stream, binding) = start_tls(&self.connector, socket).await?;
        let welcome = handshake::call(&mut stream, &self.key, &binding, hello).await?;
        let (socket, session) = stream.into_inner();
        Ok((Link::new(LinkSocket::Tls(Encrypted::new(socket, session.into()))), welcome))
    }

    pub async fn answer_tcp(&self, socket: TcpStream) -> Result<AuthenticatedCaller> {
        let mut stream = self.acceptor.accept(socket).await.map_err(tls_failure)?;
        let binding = tls::binding(stream.get_ref().1)?;
        let hello = handshake::answer(&mut stream, &self.key, &binding).await?;
        Ok(AuthenticatedCaller { hello, pid: None, stream: Stream::Tls(Box::new(stream)) })
    }

    pub async fn answer_unix(&self, mut socket: UnixStream) -> Result<AuthenticatedCaller> {
        let pid = socket::prepare_unix(&socket)?;
        let hello = handshake::answer(&mut socket, &self.key, &UNBOUND).await?;
        Ok(AuthenticatedCaller { hello, pid, stream: Stream::Unix(socket) })
    }
}

impl AuthenticatedCaller {
    pub async fn welcome(self, welcome: &Welcome) -> Result<Link> {
        match self.stream {
            Stream::Unix(mut socket) => {
                handshake::send_identity(&mut socket, welcome).await?;
                Ok(Link::new(LinkSocket::Unix(socket)))
            }
            Stream::Tls(mut stream) => {
                handshake::send_identity(&mut *stream, welcome).await?;
                let (socket, session) = stream.into_inner();
                Ok(Link::new(LinkSocket::Tls(Encrypted::new(socket, session.into()))))
            }
        }
    }
}

pub(crate) async fn start_tls(
    connector: &TlsConnector,
    socket: TcpStream,
) -> Result<(client::TlsStream<TcpStream>, Binding)> {
    let stream = connector.connect(tls::server_name(), socket).await.map_err(tls_failure)?;
    let binding = tls::binding(stream.get_ref().1)?;
    Ok((stream, binding))
}

fn tls_failure(error: io::Error) -> Error {
    if error.kind() == io::ErrorKind::InvalidData { Error::NotTreadle } else { error.into() }
}

impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connector").finish_non_exhaustive()
    }
}
