//! How Treadle's processes reach each other: the key, handshakes, framing, bulk memory and heartbeats. Nothing here
//! knows what a frame means.
//!
//! A daemon holds [`Link`]s, which run on tokio. Everyone else calls [`connect`] and gets a [`Connection`], which needs
//! no runtime.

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
mod tls;
pub mod token;

pub use client::{Connection, Receiver, Sender, connect, connect_tls, connect_unix};
pub use error::{Error, Result};
pub use handshake::{Hello, Welcome};
pub use key::ClusterKey;
pub use link::{Arrival, Endpoint, Link};
pub use socket::listen;
pub use spin::Spin;

use rustix::time::{ClockId, clock_gettime};
use treadle_core::time::Time;

/// The time to give the state machines.
pub fn now() -> Time {
    let now = clock_gettime(ClockId::Boottime);
    Time(now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1000)
}

/// Bytes from the kernel's generator, so they differ between forked processes too.
pub fn random<const N: usize>() -> [u8; N] {
    const { assert!(N <= 256, "a longer read may be cut short") };
    let mut bytes = [0; N];
    rustix::io::retry_on_intr(|| rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty()))
        .expect("Linux has had getrandom since 3.17");
    bytes
}
