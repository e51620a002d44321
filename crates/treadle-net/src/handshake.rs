//! The first words on a link. Each side proves the key in a greeting of fixed size, and only then says who it is.
//!
//! A proof covers the TLS session that it is made in, so it can be neither replayed nor relayed.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use treadle_core::PROTOCOL_VERSION;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::member::Member;
use treadle_core::protocol::wire;

use crate::error::{Error, Result};
use crate::key::{ClusterKey, Proof, Purpose};

/// Who is calling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// `to` is whom the caller expects to answer, unless it is joining.
    Node {
        member: Member,
        lane: Lane,
        to: Option<NodeId>,
    },
    /// A driver that was attached before brings its id, and the count of its earlier attachments.
    Driver {
        returning: Option<(OwnerId, u32)>,
    },
    /// `number` is that of the worker's [`OwnerId`].
    Worker {
        number: u32,
    },
    Admin,
}

/// Who answered, and what a driver or worker is to call itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub member: Member,
    pub owner: Option<OwnerId>,
}

/// What one end of a link says about itself.
pub(crate) trait Introduction: Serialize {
    fn is_on_a_drivers_link(&self) -> bool;
}

impl Introduction for Hello {
    fn is_on_a_drivers_link(&self) -> bool {
        matches!(self, Self::Driver { .. })
    }
}

impl Introduction for Welcome {
    fn is_on_a_drivers_link(&self) -> bool {
        self.owner.is_some_and(|owner| owner.is_driver())
    }
}

/// What both ends of one session know, and no end of another.
pub(crate) type Binding = [u8; 32];
/// On a Unix socket the kernel vouches for the other end, and nobody can stand in between.
pub(crate) const UNBOUND: Binding = [0; 32];

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Duplex for S {}

const MAGIC: [u8; 8] = *b"treadle\n";
const LONGEST_INTRODUCTION: usize = 64 << 10;
/// The introductions on a driver's link are padded to more than one jumbo frame. An attachment counts as a sign of life,
/// so it must not succeed over a path that loses full-size packets, on which nothing else would ever arrive.
const SHORTEST_DRIVER_INTRODUCTION: usize = 10 << 10;

/// Its layout must never change, or versions could not tell each other apart.
struct Greeting {
    version: u32,
    proof: Proof,
}

impl Greeting {
    async fn send(stream: &mut impl Duplex, proof: Proof) -> Result<()> {
        send_all(stream, &[&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &proof].concat()).await
    }

    async fn receive(stream: &mut impl Duplex) -> Result<Self> {
        let mut magic = [0; MAGIC.len()];
        stream.read_exact(&mut magic).await?;
        if magic != MAGIC {
            return Err(Error::NotTreadle);
        }
        let mut greeting = Self { version: stream.read_u32_le().await?, proof: Proof::default() };
        stream.read_exact(&mut greeting.proof).await?;
        Ok(greeting)
    }

    fn check(&self, key: &ClusterKey, purpose: Purpose, binding: &Binding) -> Result<()> {
        if self.version != PROTOCOL_VERSION {
            return Err(Error::WrongVersion { theirs: self.version });
        }
        key.accepts(purpose, binding, &self.proof).then_some(()).ok_or(Error::WrongKey)
    }
}

pub(crate) async fn call(stream: &mut impl Duplex, key: &ClusterKey, to: &Binding, hello: &Hello) -> Result<Welcome> {
    Greeting::send(stream, key.prove(Purpose::Caller, to)).await?;
    Greeting::receive(stream).await?.check(key, Purpose::Answerer, to)?;
    introduce(stream, hello).await?;
    introduction(stream).await
}

/// The caller then waits to be told a [`Welcome`] by [`introduce`].
pub(crate) async fn answer(stream: &mut impl Duplex, key: &ClusterKey, binding: &Binding) -> Result<Hello> {
    let verdict = Greeting::receive(stream).await?.check(key, Purpose::Caller, binding);
    // From our version and a blank proof, a refused caller works out why, and learns nothing else.
    let proof = if verdict.is_ok() { key.prove(Purpose::Answerer, binding) } else { Proof::default() };
    Greeting::send(stream, proof).await?;
    verdict?;
    introduction(stream).await
}

pub(crate) async fn introduce(stream: &mut impl Duplex, who: &impl Introduction) -> Result<()> {
    let mut body = wire::to_bytes(who).to_vec();
    if who.is_on_a_drivers_link() {
        body.resize(body.len().max(SHORTEST_DRIVER_INTRODUCTION), 0);
    }
    send_all(stream, &[&(body.len() as u32).to_le_bytes()[..], &body].concat()).await
}

async fn introduction<T: DeserializeOwned>(stream: &mut impl Duplex) -> Result<T> {
    let length = stream.read_u32_le().await? as usize;
    if length > LONGEST_INTRODUCTION {
        return Err(Error::BadFrame("an introduction is too long"));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok(wire::from_bytes(&body)?)
}

async fn send_all(stream: &mut impl Duplex, bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}
