//! How Treadle's processes reach each other: the key, handshakes, framing, bulk memory and heartbeats. Nothing here
//! knows what a frame means.
//!
//! A daemon holds [`Link`]s, which run on tokio. Everyone else calls [`connect`] and gets a [`Connection`], which needs
//! no runtime.

mod blocking;
mod bridge;
mod client;
pub mod discovery;
mod error;
pub mod framing;
mod handshake;
pub mod heartbeat;
mod key;
mod link;
pub mod memory;
mod socket;
mod spin;
mod system;
mod tls;
pub mod token;

pub use client::{Connection, Receiver, Sender, connect, connect_tls, connect_unix};
pub use error::{Error, Result};
pub use handshake::{Hello, Welcome};
pub use key::ClusterKey;
pub use link::{Arrival, Connector, Link, ProgressMeter};
pub use socket::listen;
pub use spin::Spin;
pub use system::{BURST_STACK_BYTES, cores, host_name, now, pid_namespace, random, unix_seconds};
