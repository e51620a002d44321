//! The handshake at the start of every link. Each side proves that it has the cluster key in a greeting of fixed size,
//! and only then sends its identity.
//!
//! A proof is an HMAC over the channel binding of its TLS session, so it can be neither replayed nor relayed.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use treadle_core::protocol::frame::Connection;
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::{Isolation, Member};
use treadle_core::protocol::wire;

use crate::error::{Error, Result};
use crate::key::{ClusterKey, Proof, Purpose};
use crate::version::Version;

/// Names one end of a link. Only the two ends know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkEnd(pub(crate) [u8; 16]);

/// The identity of the side that dialled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// Another node. `to` is the node that the caller expects to answer, or `None` if the caller is joining the
    /// cluster.
    Node {
        member: Member,
        connection: Connection,
        to: Option<NodeId>,
    },
    /// A driver. One that was attached before sends its id and the number of its earlier attachments.
    Driver {
        returning: Option<(OwnerId, u32)>,
    },
    /// A returning driver whose present node still answers, but is isolated. A node that is no better off refuses it.
    DriverOfIsolatedNode {
        returning: (OwnerId, u32),
        isolation: Isolation,
    },
    /// A returning driver that has never heard of this node, and does not know whether it belongs to the same cluster. The node
    /// refuses it unless it lists `last_node`, whether as alive or as dead.
    SearchingDriver {
        returning: (OwnerId, u32),
        last_node: NodeId,
    },
    /// A worker. `number` is the number in the worker's [`OwnerId`].
    Worker {
        number: u32,
    },
    Admin,
    /// A driver that has shut down. It sends its last report, and the node answers with a `Receipt` and any warnings.
    ExitingDriver {
        job: JobId,
    },
    /// A driver that has heard that its job was stopped, to the node that runs the job's command. The node ends that command.
    StoppedDriver {
        submission: JobId,
    },
    /// A further connection of another node's link to this one.
    Strand {
        of: LinkEnd,
    },
}

impl Hello {
    /// Whether this numbers a driver's move. Two nodes that were given one number would both claim the driver.
    pub(crate) fn is_a_move(&self) -> bool {
        matches!(
            self,
            Self::Driver { returning: Some(_) } | Self::DriverOfIsolatedNode { .. } | Self::SearchingDriver { .. }
        )
    }
}

/// The identity of the node that answered. If the caller is a driver or a worker, `owner` is the caller's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub member: Member,
    pub owner: Option<OwnerId>,
}

/// A [`Hello`] or a [`Welcome`].
pub(crate) trait Identity: Serialize {
    fn is_on_a_drivers_link(&self) -> bool;
}

impl Identity for Hello {
    fn is_on_a_drivers_link(&self) -> bool {
        matches!(self, Self::Driver { .. } | Self::SearchingDriver { .. })
    }
}

impl Identity for Welcome {
    fn is_on_a_drivers_link(&self) -> bool {
        self.owner.is_some_and(|owner| owner.is_driver())
    }
}

/// A secret that both ends of one TLS session know, and that differs for every session.
pub(crate) type Binding = [u8; 32];
/// A Unix socket needs no binding, because the kernel identifies the other end and nobody can intercept the traffic.
pub(crate) const UNBOUND: Binding = [0; 32];

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Duplex for S {}

const MAGIC: [u8; 8] = *b"treadle\n";
const LONGEST_IDENTITY: usize = 64 << 10;
/// The identities on a driver's link are padded to more than one jumbo frame. A successful attachment counts as a sign
/// of life, so it must not succeed over a path that loses full-size packets, on which nothing else would ever arrive.
const SHORTEST_DRIVER_IDENTITY: usize = 10 << 10;

/// The first bytes that each side sends. This layout must never change, or different versions could not recognise each
/// other.
struct Greeting {
    version: Version,
    proof: Proof,
}

impl Greeting {
    async fn send(stream: &mut impl Duplex, proof: Proof) -> Result<()> {
        send_all(stream, &[&MAGIC[..], &Version::OURS.0.to_le_bytes(), &proof].concat()).await
    }

    async fn receive(stream: &mut impl Duplex) -> Result<Self> {
        let mut magic = [0; MAGIC.len()];
        stream.read_exact(&mut magic).await?;
        if magic != MAGIC {
            return Err(Error::NotTreadle);
        }
        let mut greeting = Self { version: Version(stream.read_u32_le().await?), proof: Proof::default() };
        stream.read_exact(&mut greeting.proof).await?;
        Ok(greeting)
    }

    fn check(&self, key: &ClusterKey, purpose: Purpose, binding: &Binding) -> Result<()> {
        if self.version != Version::OURS {
            return Err(Error::WrongVersion { theirs: self.version });
        }
        key.accepts(purpose, binding, &self.proof).then_some(()).ok_or(Error::WrongKey)
    }
}

pub(crate) async fn call(stream: &mut impl Duplex, key: &ClusterKey, to: &Binding, hello: &Hello) -> Result<Welcome> {
    Greeting::send(stream, key.prove(Purpose::Caller, to)).await?;
    Greeting::receive(stream).await?.check(key, Purpose::Answerer, to)?;
    send_identity(stream, hello).await?;
    receive_identity(stream).await
}

/// Runs the answering side of the handshake. The caller then waits for a [`Welcome`], which [`send_identity`] sends.
pub(crate) async fn answer(stream: &mut impl Duplex, key: &ClusterKey, binding: &Binding) -> Result<Hello> {
    let checked = Greeting::receive(stream).await?.check(key, Purpose::Caller, binding);
    // A refused caller is sent this node's version and a blank proof. From those it works out why it was refused, and
    // learns nothing else.
    let proof = if checked.is_ok() { key.prove(Purpose::Answerer, binding) } else { Proof::default() };
    Greeting::send(stream, proof).await?;
    checked?;
    receive_identity(stream).await
}

pub(crate) async fn send_identity(stream: &mut impl Duplex, who: &impl Identity) -> Result<()> {
    let mut body = wire::to_bytes(who).to_vec();
    if who.is_on_a_drivers_link() {
        body.resize(body.len().max(SHORTEST_DRIVER_IDENTITY), 0);
    }
    send_all(stream, &[&(body.len() as u32).to_le_bytes()[..], &body].concat()).await
}

async fn receive_identity<T: DeserializeOwned>(stream: &mut impl Duplex) -> Result<T> {
    let length = stream.read_u32_le().await? as usize;
    if length > LONGEST_IDENTITY {
        return Err(Error::BadFrame("an identity is too long"));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok(wire::from_bytes(&body)?)
}

async fn send_all(stream: &mut impl Duplex, bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}
