//! Limits the number of connections whose callers have not proved that they have the cluster key.
//!
//! At the limit, the oldest connection from the source address with the most connections is dropped. A flood from one
//! machine therefore evicts only that machine's own connections.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Instant;

use rustix::process::{Resource, getrlimit};
use tokio::task::AbortHandle;

/// A limiter's connections may use no more than one in this many of the process's descriptors.
const DESCRIPTOR_SHARE: u64 = 4;
/// One machine commonly has all the IPv6 addresses that share these bits, so such addresses count as one source.
const IPV6_NETWORK: u128 = u128::MAX << 64;
/// Any user of this machine can call from millions of loopback addresses, so all but the usual one count as this one.
const OTHER_LOOPBACK: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 0);

pub struct ConnectionLimiter {
    most: usize,
    /// The number of tracked connections, including some that have finished. Each finished connection keeps its task's
    /// memory, so finished ones are removed whenever this number has doubled.
    len: usize,
    forget_at_len: usize,
    sources: HashMap<IpAddr, VecDeque<(Instant, AbortHandle)>>,
}

impl ConnectionLimiter {
    pub fn new(most: usize) -> Self {
        Self { most, len: 0, forget_at_len: 0, sources: HashMap::new() }
    }

    /// Tracks a new connection, and evicts others if the limit is exceeded.
    pub fn add(&mut self, from: IpAddr, caller: AbortHandle) {
        self.sources.entry(source(from)).or_default().push_back((Instant::now(), caller));
        self.len += 1;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most = (descriptors / DESCRIPTOR_SHARE).min(self.most as u64) as usize;
        if self.len > most.min(self.forget_at_len) {
            self.forget_finished();
        }
        while self.len > most {
            let busiest = self
                .sources
                .values_mut()
                .max_by_key(|callers| (callers.len(), callers.front().map(|(came, _)| Reverse(*came))));
            let (_, oldest) = busiest.and_then(VecDeque::pop_front).expect("they have been counted");
            oldest.abort();
            self.len -= 1;
        }
    }

    fn forget_finished(&mut self) {
        self.sources.retain(|_, callers| {
            callers.retain(|(_, caller)| !caller.is_finished());
            !callers.is_empty()
        });
        self.len = self.sources.values().map(VecDeque::len).sum();
        self.forget_at_len = 2 * self.len;
    }
}

fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_NETWORK).into(),
        IpAddr::V4(address) if address.is_loopback() && address != Ipv4Addr::LOCALHOST => OTHER_LOOPBACK.into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn finished_connections_are_forgotten_long_before_the_limit_is_reached() {
        let mut limiter = ConnectionLimiter::new(200);
        for _ in 0..100 {
            let caller = tokio::spawn(async {});
            limiter.add(Ipv4Addr::LOCALHOST.into(), caller.abort_handle());
            caller.await.unwrap();
        }
        assert!(limiter.len < 20, "{}", limiter.len);
    }

    #[tokio::test]
    async fn a_flood_from_many_loopback_addresses_spares_this_machines_own_callers() {
        let mut limiter = ConnectionLimiter::new(8);
        let mut add = |from: [u8; 4]| {
            let caller = tokio::spawn(pending::<()>());
            limiter.add(from.into(), caller.abort_handle());
            caller
        };
        let honest = [add([127, 0, 0, 1]), add([127, 0, 0, 1])];
        let flood: Vec<_> = (0..20).map(|host| add([127, 1, host, 1])).collect();
        for caller in flood.into_iter().take(12) {
            assert!(caller.await.unwrap_err().is_cancelled());
        }
        assert!(honest.iter().all(|caller| !caller.is_finished()));
    }

    #[tokio::test]
    async fn a_flood_pushes_out_only_its_own_oldest() {
        let mut limiter = ConnectionLimiter::new(4);
        let mut add = |from: &str| {
            let caller = tokio::spawn(pending::<()>());
            limiter.add(from.parse().unwrap(), caller.abort_handle());
            caller
        };
        let honest = add("192.0.2.1");
        let mut flood: Vec<_> = (0..20).map(|host| add(&format!("2001:db8::{host}"))).collect();
        let newest = flood.split_off(17);
        for caller in flood {
            assert!(caller.await.unwrap_err().is_cancelled());
        }
        assert!(!honest.is_finished() && newest.iter().all(|caller| !caller.is_finished()));
    }
}
