//! Makes a daemon's links, by dialling other nodes and by answering callers. These functions have no timeouts, so their
//! callers must add one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::{fmt, io};

use rustix::process::Pid;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use treadle_core::protocol::timing::CONNECT_LIMIT;

use super::{Encrypted, Link, LinkSocket};
use crate::error::{Error, Result};
use crate::handshake::{self, Binding, Duplex, Hello, UNBOUND, Welcome};
use crate::key::ClusterKey;
use crate::socket;
use crate::tls::{self, Secrets, WholeRecords};

/// The key and the TLS configurations that a daemon needs in order to make links.
pub struct Connector {
    key: ClusterKey,
    server: ServerConfig,
    client: ClientConfig,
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
    Tls(Box<server::TlsStream<WholeRecords>>, Arc<Secrets>),
}

impl Connector {
    pub fn new(key: ClusterKey) -> Self {
        Self { key, server: tls::server_config(), client: tls::client_config() }
    }

    pub async fn dial(&self, address: &str, hello: &Hello) -> Result<(Link, Welcome)> {
        let addresses = socket::resolve(address).await?;
        socket::first_to_answer(address, addresses, |one| self.call(address, one, hello)).await
    }

    async fn call(&self, name: &str, address: SocketAddr, hello: &Hello) -> Result<(Link, Welcome)> {
        let (socket, secrets) = (WholeRecords::new(socket::dial(name, address, CONNECT_LIMIT).await?), Secrets::new());
        let (mut stream, binding) = start_tls(secrets.of_client(&self.client), socket).await?;
        let welcome = handshake::call(&mut stream, &self.key, &binding, hello).await?;
        let (socket, session) = stream.into_inner();
        Ok((Link::new(LinkSocket::Tls(Encrypted::new(socket, session, &secrets)?)), welcome))
    }

    pub async fn answer_tcp(&self, socket: TcpStream) -> Result<AuthenticatedCaller> {
        let secrets = Secrets::new();
        let acceptor = TlsAcceptor::from(secrets.of_server(&self.server));
        let mut stream = acceptor.accept(WholeRecords::new(socket)).await.map_err(tls_failure)?;
        let binding = tls::binding(stream.get_ref().1)?;
        let hello = handshake::answer(&mut stream, &self.key, &binding).await?;
        Ok(AuthenticatedCaller { hello, pid: None, stream: Stream::Tls(Box::new(stream), secrets) })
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
            Stream::Tls(mut stream, secrets) => {
                handshake::send_identity(&mut *stream, welcome).await?;
                let (socket, session) = stream.into_inner();
                Ok(Link::new(LinkSocket::Tls(Encrypted::new(socket, session, &secrets)?)))
            }
        }
    }
}

pub(crate) async fn start_tls<S: Duplex>(
    config: Arc<ClientConfig>,
    socket: S,
) -> Result<(client::TlsStream<S>, Binding)> {
    let stream = TlsConnector::from(config).connect(tls::server_name(), socket).await.map_err(tls_failure)?;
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
