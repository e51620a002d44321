//! Proxy fetches, which get round a partial partition. A node that has long heard from none of a piece's holders asks the
//! node of the piece's owner to fetch it (`sources`). While the owner declares no loss, that node can reach a holder.
//!
//! No copy is made, and the owner is not told. Both nodes use their caches, so the piece crosses each hop once however
//! many want it, and the readers of a large one pass it on to each other. The proxy holds what it fetches in memory until
//! the reader has acknowledged it, so it works under byte credit.

use super::gather::Purpose;
use super::request::{PullRequest, Sharing};
use crate::node::Node;
use crate::node::credit::Consumer;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{FetchOptions, RequestId};
use crate::protocol::replica_locations::Holders;

/// A request that waits for credit.
#[derive(Debug)]
pub(crate) struct ProxyFetch {
    purpose: Purpose,
    pieces: Vec<(AttemptId, u32, Holders)>,
    verify: bool,
}

impl Node {
    pub(crate) fn on_proxy_fetch(
        &mut self,
        reader: NodeId,
        id: RequestId,
        pieces: Vec<(AttemptId, u32, Holders)>,
        options: FetchOptions,
        expected_bytes: u64,
    ) {
        if let [(attempt_id, index, _)] = pieces[..]
            && self.try_to_redirect(reader, id, attempt_id.record.object(index), options)
        {
            return;
        }
        let fetch = ProxyFetch { purpose: Purpose::Serve(reader, id), pieces, verify: options.verify };
        self.proxy_credit.request(Consumer::Reader(reader.into()), expected_bytes, fetch);
    }

    pub(super) fn start_proxy_fetches(&mut self) {
        while let Some((grant, ProxyFetch { purpose, pieces, verify })) = self.proxy_credit.grant_next() {
            let first = self.gathering.open_for_node(purpose, pieces.len(), None, Some(grant));
            for (position, (attempt_id, index, holders)) in pieces.into_iter().enumerate() {
                let mut request = PullRequest::from_holders(attempt_id, index, holders, first.at(position));
                (request.verify, request.is_proxied) = (verify, true);
                if verify {
                    self.cache.remove(request.object());
                } else {
                    request.sharing = Sharing::Shareable;
                }
                self.start_pull(request);
            }
        }
    }
}
