use std::iter;

use super::*;
use crate::node::cluster::Cluster;
use crate::node::testing::{MIB, attempt, cluster_with, node, sent_to_nodes, sent_to_owners};
use crate::protocol::ids::Attempt;
use crate::protocol::message::{NodeToNode, NodeToOwner};

/// A reader with an empty store. Every object has its first replica on `node(1)` and its second on `node(2)`.
struct Fixture {
    ctx: Context,
    cluster: Cluster,
    store: Store,
    reader: Reader,
}

/// The attempt whose inputs the tests gather.
fn task() -> AttemptId {
    attempt(1000)
}

impl Fixture {
    fn new() -> Self {
        let (ctx, cluster) = cluster_with((1..=5).map(node));
        Self { reader: Reader::new(ctx.member()), ctx, cluster, store: Store::default() }
    }

    /// Asks for `count` inputs of this size, for an attempt that has no worker yet and no room to prefetch.
    fn gather(&mut self, attempt_id: AttemptId, count: u64, bytes: u64) {
        let (home, striping) = (node(1), crate::protocol::striping::Striping::even(&[node(2)], 1));
        let locations = Arc::new(ReplicaLocations {
            attempt: Attempt(0),
            pieces: 1,
            bytes,
            largest_kib: 0,
            home,
            striping,
            moved: Vec::new(),
            origin: None,
        });
        let sources =
            Sources((0..count).map(|serial| (attempt(serial).record, Outcome::Stored(locations.clone()))).collect());
        let request = InputRequest {
            attempt_id,
            input_list: InputListId(0),
            sources: sources.into(),
            input_indices: InputIndices::Same(0),
            recipient: None,
            prefetch_bytes: 0,
        };
        self.reader.gather_inputs(&mut self.ctx, self.cluster.peers(), &mut self.store, request);
    }

    /// Returns the holder and the id of each fetch that the reader sends.
    fn fetches(&mut self) -> Vec<(NodeId, RequestId)> {
        self.reader.send_pulls(&mut self.ctx, self.cluster.peers_mut(), &mut self.store);
        self.reader.check_invariants(&self.store);
        let fetch = |(to, message)| if let NodeToNode::Fetch { id, .. } = message { Some((to, id)) } else { None };
        sent_to_nodes(&mut self.ctx).into_iter().filter_map(fetch).collect()
    }

    fn only_fetch_goes_to(&mut self, holder: NodeId) -> RequestId {
        let fetches = self.fetches();
        assert!(matches!(fetches[..], [(to, _)] if to == holder), "{fetches:?}");
        fetches[0].1
    }

    /// Answers a fetch with one piece of this size. An empty piece means that the holder has no replica.
    fn answer(&mut self, id: RequestId, bytes: u64) -> Vec<ReaderEvent> {
        let pieces = Blobs(vec![vec![1; bytes as usize].into()]);
        self.reader.on_fetched(
            &mut self.ctx,
            self.cluster.peers_mut(),
            &mut self.store,
            id,
            pieces,
            FetchStatus::Whole,
        );
        self.reader.check_invariants(&self.store);
        iter::from_fn(|| self.reader.next_event()).collect()
    }
}

#[test]
fn a_read_tries_each_holder_and_misses_when_none_has_the_piece() {
    let mut fixture = Fixture::new();
    fixture.gather(task(), 1, 100);
    let id = fixture.only_fetch_goes_to(node(2));
    assert!(fixture.answer(id, 0).is_empty() && fixture.reader.has_new_pulls());
    let id = fixture.only_fetch_goes_to(node(1));
    assert!(matches!(fixture.answer(id, 0)[..], [ReaderEvent::InputsGathered(_, Err(miss))] if !miss.cut_off));
}

#[test]
fn a_read_turns_away_from_a_holder_that_becomes_suspect_and_ignores_its_late_answer() {
    let mut fixture = Fixture::new();
    fixture.gather(task(), 1, 100);
    let late = fixture.only_fetch_goes_to(node(2));
    fixture.cluster.on_connection_refused(&fixture.ctx, node(2));
    fixture.reader.review_pulls(&mut fixture.ctx, fixture.cluster.peers_mut(), &mut fixture.store);
    let id = fixture.only_fetch_goes_to(node(1));
    assert!(fixture.answer(late, 100).is_empty());
    assert!(matches!(fixture.answer(id, 100)[..], [ReaderEvent::InputsGathered(_, Ok(_))]));
}

#[test]
fn readers_of_the_same_piece_share_one_fetch_even_if_the_first_is_abandoned() {
    let mut fixture = Fixture::new();
    (1000..1003).for_each(|serial| fixture.gather(attempt(serial), 1, 100));
    fixture.reader.abandon_inputs(attempt(1000));
    let id = fixture.only_fetch_goes_to(node(2));
    assert_eq!(fixture.answer(id, 100).len(), 2);

    fixture.gather(attempt(1003), 1, 100);
    assert!(matches!(fixture.reader.next_event(), Some(ReaderEvent::InputsGathered(_, Ok(_)))));
    assert_eq!(fixture.fetches(), []);
}

#[test]
fn a_bulk_read_waits_for_its_worker_and_is_then_streamed_to_it() {
    let (mut fixture, worker) = (Fixture::new(), OwnerId::worker(node(0), 1));
    fixture.gather(task(), 10, 4 * MIB);
    assert!(fixture.fetches().is_empty() && fixture.reader.are_inputs_paused(&fixture.ctx, task()));

    fixture.reader.set_input_recipient(task(), Some(worker));
    assert!(fixture.reader.has_new_pulls());
    let fetches = fixture.fetches();
    assert!((1..10).contains(&fetches.len()), "a window bounds what is in flight");
    assert!(matches!(fixture.answer(fetches[0].1, 4 * MIB)[..], [ReaderEvent::InputsStreamed(_, to)] if to == worker));
    assert!(matches!(sent_to_owners(&mut fixture.ctx)[..], [(_, NodeToOwner::Streamed { .. })]));
}

#[test]
fn a_holder_serves_two_readers_of_a_large_piece_and_redirects_the_next_to_the_first() {
    let Fixture { mut ctx, cluster, mut store, mut reader } = Fixture::new();
    let options = FetchOptions { redirect: Redirect::Accepted, ..FetchOptions::default() };
    for asker in [3, 4, 5].map(node) {
        reader.serve(&mut ctx, cluster.peers(), &mut store, (asker, RequestId(1)), &[(attempt(0), 0)], options);
    }
    let redirect = |(_, message)| if let NodeToNode::Redirect { to, .. } = message { Some(to) } else { None };
    assert_eq!(sent_to_nodes(&mut ctx).into_iter().map(redirect).collect::<Vec<_>>(), [None, None, Some(node(3))]);
}

#[test]
fn a_holder_that_lacks_a_piece_tells_the_owner() {
    let Fixture { mut ctx, cluster, mut store, mut reader } = Fixture::new();
    reader.serve(
        &mut ctx,
        cluster.peers(),
        &mut store,
        (node(3), RequestId(1)),
        &[(attempt(0), 0)],
        FetchOptions::default(),
    );
    assert!(matches!(sent_to_owners(&mut ctx)[..], [(_, NodeToOwner::ReplicaLost { .. })]));
}
