//! Connects Treadle's processes to each other. This crate has the cluster key, handshakes, framing, bulk memory and
//! heartbeats. It never interprets the frames that it carries.
//!
//! A daemon holds [`Link`]s, which run on tokio. Drivers, workers and commands call [`connect`] and get a
//! [`Connection`], which needs no runtime.

mod blocking;
mod bridge;
mod client;
pub mod copies;
pub mod courier;
pub mod discovery;
mod error;
pub mod framing;
mod handshake;
pub mod heartbeat;
pub mod kept_files;
mod key;
mod link;
pub mod loss_notices;
mod machine;
pub mod memory;
pub mod memory_limits;
mod socket;
mod spin;
mod system;
pub mod timing;
mod tls;
pub mod token;
pub mod trust;
mod version;

pub use bridge::stop_dialling;
pub use client::{Connection, Receiver, Sender, connect, connect_tls, connect_unix, connect_with_key};
pub use error::{Error, Result};
pub use handshake::{Hello, LinkEnd, Welcome};
pub use key::ClusterKey;
pub use link::{AuthenticatedCaller, Connector, Link, ProgressMeter, Trunk};
pub use machine::Machine;
pub use socket::{listen, nodes_behind};
pub use spin::Spin;
pub use system::{BURST_STACK_BYTES, boot_id, cores, host_name, now, pid_namespace, random, unix_seconds};
pub use version::Version;
