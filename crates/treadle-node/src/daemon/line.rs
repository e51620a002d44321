//! A bounded line of callers who have not proved the key.
//!
//! When it is full, the oldest caller from the busiest source is dropped, so a flood pushes out its own.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Instant;

use rustix::process::{Resource, getrlimit};
use tokio::task::AbortHandle;

/// A line may use no more than one in this many of the process's descriptors.
const DESCRIPTOR_SHARE: u64 = 4;
/// One machine commonly has all the IPv6 addresses that share these bits.
const IPV6_NETWORK: u128 = u128::MAX << 64;

pub struct Line {
    most: usize,
    /// Counts some that have finished. Each keeps its task's memory, so they are forgotten whenever this has doubled.
    len: usize,
    forget_at_len: usize,
    sources: HashMap<Option<IpAddr>, VecDeque<(Instant, AbortHandle)>>,
}

impl Line {
    pub fn new(most: usize) -> Self {
        Self { most, len: 0, forget_at_len: 0, sources: HashMap::new() }
    }

    /// `from` is `None` for a caller on the Unix socket.
    pub fn join(&mut self, from: Option<IpAddr>, caller: AbortHandle) {
        self.sources.entry(from.map(source)).or_default().push_back((Instant::now(), caller));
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
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn callers_who_have_finished_are_let_go_long_before_the_line_is_full() {
        let mut line = Line::new(200);
        for _ in 0..100 {
            let caller = tokio::spawn(async {});
            line.join(None, caller.abort_handle());
            caller.await.unwrap();
        }
        assert!(line.len < 20, "{}", line.len);
    }

    #[tokio::test]
    async fn a_flood_pushes_out_only_its_own_oldest() {
        let mut line = Line::new(4);
        let mut join = |from: &str| {
            let caller = tokio::spawn(pending::<()>());
            line.join(Some(from.parse().unwrap()), caller.abort_handle());
            caller
        };
        let honest = join("192.0.2.1");
        let mut flood: Vec<_> = (0..20).map(|host| join(&format!("2001:db8::{host}"))).collect();
        let newest = flood.split_off(17);
        for caller in flood {
            assert!(caller.await.unwrap_err().is_cancelled());
        }
        assert!(!honest.is_finished() && newest.iter().all(|caller| !caller.is_finished()));
    }
}
