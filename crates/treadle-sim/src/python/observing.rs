//! The calls with which a program records metrics and looks at its job. None of them may change an outcome.

use treadle_core::owner::{ActorPhase, Owner, Step};
use treadle_core::protocol::message::ListingOf;
use treadle_core::protocol::metrics::{Measurement, MetricKind, MetricValue, Series};

pub(super) fn look_around(owner: &mut Owner) {
    let change = Measurement { description: String::new(), value: MetricValue::Counter(1.0) };
    owner.record_metric(Series { name: "looks".to_owned(), kind: MetricKind::Counter, tags: Vec::new() }, change);
    for what in [ListingOf::Tasks, ListingOf::Actors] {
        if let Step::Pending(operation) = owner.list(owner.node().id, what) {
            owner.forget(operation);
        }
    }
    for actor in owner.own_actors() {
        let (phase, node) = owner.phase_of(actor).expect("the actor is this process's own");
        assert_eq!(phase == ActorPhase::Alive, node.is_some());
    }
}
