//! Fetches pieces on behalf of a node that a partial partition separates from their holders.
//!
//! A node that has long heard from none of a piece's holders asks the node of the piece's owner to fetch the piece
//! (`sources`). As long as the owner declares no loss, that node can reach a holder. No replica is made, and the owner
//! is not told. Both nodes use their caches, so the piece crosses each hop once however many readers want it.
//!
//! The proxy holds what it fetches in memory until the reader has acknowledged it, so it works under byte credit.

use super::gather::Gathers;
use super::request::{CacheUse, PullRequest};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::{ByteCredit, Consumer, Grant};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::RequestId;
use crate::protocol::replica_locations::Holders;

#[derive(Debug, Default)]
pub(super) struct Proxy {
    credit: ByteCredit<ProxyFetch>,
}

/// A fetch that waits for credit.
#[derive(Debug)]
struct ProxyFetch {
    fetch: (NodeId, RequestId),
    pieces: Vec<(AttemptId, u32, Holders)>,
    verify: bool,
}

impl Proxy {
    pub fn enqueue(
        &mut self,
        fetch: (NodeId, RequestId),
        pieces: Vec<(AttemptId, u32, Holders)>,
        verify: bool,
        expected_bytes: u64,
    ) {
        self.credit.request(Consumer::Reader(fetch.0.into()), expected_bytes, ProxyFetch { fetch, pieces, verify });
    }

    /// Opens a gather for the next fetch that has credit, and returns the pulls that will fill the gather.
    pub fn start_next(&mut self, gathers: &mut Gathers) -> Option<Vec<PullRequest>> {
        let (grant, ProxyFetch { fetch, pieces, verify }) = self.credit.grant_next()?;
        let first = gathers.open_for_node(fetch, pieces.len(), None, Some(grant));
        let request = |(position, (attempt_id, index, holders))| {
            let mut request = PullRequest::from_holders(attempt_id, index, holders, first.at(position));
            (request.verify, request.is_proxied) = (verify, true);
            request.caching = if verify { CacheUse::Private } else { CacheUse::Shareable };
            request
        };
        Some(pieces.into_iter().enumerate().map(request).collect())
    }

    pub fn settle_credit(&mut self, ctx: &mut Context, spent: Vec<Grant>) {
        spent.into_iter().for_each(|grant| self.credit.release_on_delivery(grant));
        self.credit.settle(&mut ctx.transport);
    }

    pub fn review_credit(&mut self, ctx: &Context, peers: &mut Peers) {
        self.credit.review_readers(ctx, peers);
    }

    pub fn check_invariants<'g>(&'g self, grants_in_use: impl Iterator<Item = &'g Grant>) {
        self.credit.check_invariants(grants_in_use);
    }
}
