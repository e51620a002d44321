//! Stores only the lost stripes of a result that has been computed again. See journal/waves.md.
//!
//! The rerun has made the same bytes, so it is one more source for a repair. Its stripes are stored here under the id of the
//! attempt that lost them, and are reported like any repaired replica. The `repair_planner` then gives them their second
//! replicas. If this node cannot take them, the result is committed whole, as a new attempt.

use super::committer::CommitRequest;
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Admission, ReplyTo, Role, Store, StripeId};
use crate::protocol::ids::AttemptId;
use crate::protocol::segment::Segment;

/// The stripes are copied out of the result on the core loop, so that the rest can be freed. More than this would hold it up.
const MOST_BYTES: u64 = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Restorer {
    under_way: Map<AttemptId, Restoration>,
}

#[derive(Debug)]
struct Restoration {
    request: CommitRequest,
    stripes: Vec<StripeId>,
    undecided: usize,
    is_any_refused: bool,
}

pub(super) enum Progress {
    UnderWay,
    Restored,
    Refused(CommitRequest),
}

impl Restorer {
    pub fn under_way(&self) -> impl Iterator<Item = AttemptId> {
        self.under_way.keys().copied()
    }

    /// Returns the request if its result must be committed whole.
    pub fn start(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        request: CommitRequest,
    ) -> Option<CommitRequest> {
        let Some(lost) = &request.restores else { return Some(request) };
        let attempt_id = AttemptId { attempt: lost.attempt, ..request.attempt_id };
        let stripes = Vec::from_iter(lost.stripes.iter().map(|it| StripeId { attempt_id, indices: it.clone() }));
        let bytes: u64 = stripes.iter().map(|it| request.segment.contents.bytes_within(it.indices.clone())).sum();
        if !(1..=MOST_BYTES).contains(&bytes)
            || peers.is_leaving()
            || store.is_abandoned(ctx, attempt_id)
            || stripes.iter().any(|stripe| store.parts().parts_with(stripe).next().is_some())
        {
            return Some(request);
        }
        store.note_job_of(ctx, attempt_id, request.job);
        for (nth, stripe) in (0..).zip(&stripes) {
            let Segment { contents, data } = request.segment.slice(stripe.indices.clone());
            let segment = Segment { contents, data: bytes::Bytes::copy_from_slice(&data).into() };
            store.insert(ctx, stripe.clone(), segment, Role::Primary, ReplyTo::Restoration(request.attempt_id, nth));
        }
        let undecided = stripes.len();
        self.under_way.insert(request.attempt_id, Restoration { request, stripes, undecided, is_any_refused: false });
        None
    }

    /// Returns the stripe, if the store has kept it, and what has become of the whole.
    pub fn on_decided(&mut self, rerun: AttemptId, nth: u32, admission: Admission) -> (Option<StripeId>, Progress) {
        let mut restoration =
            self.under_way.remove(&rerun).expect("it lasts until the store has decided on each stripe");
        let kept = (admission == Admission::Admitted).then(|| restoration.stripes[nth as usize].clone());
        restoration.is_any_refused |= kept.is_none();
        restoration.undecided -= 1;
        if restoration.undecided > 0 {
            self.under_way.insert(rerun, restoration);
            return (kept, Progress::UnderWay);
        }
        (kept, if restoration.is_any_refused { Progress::Refused(restoration.request) } else { Progress::Restored })
    }
}
