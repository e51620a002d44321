//! Made-up values for the components' unit tests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::types::{Submission, Target};
use crate::protocol::ids::{Attempt, FunctionId, JobId, NodeId, ObjectId, OwnerId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::message::{AttemptResult, OutputBody, TaskOutput};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::resources::Resources;
use crate::protocol::segment::Segment;
use crate::protocol::striping::Striping;
use crate::protocol::task::{Function, Job, Kind, Returns, Strategy, Template};
use crate::protocol::time::Time;

/// Each node is on a machine of its own. The process under test is attached to node 1.
pub fn sample_node(number: u32) -> NodeId {
    NodeId::new(number, 0)
}

pub fn sample_member(number: u32, cpus: u64) -> Arc<Member> {
    let mut member = Member::sample(sample_node(number));
    Arc::make_mut(&mut member).resources = cpus_of(cpus);
    member
}

fn cpus_of(count: u64) -> Resources {
    let mut resources = Resources::default();
    resources.cpu = count;
    resources
}

/// A worker on node 2, and so never the process under test.
pub fn other_worker(nth: u32) -> OwnerId {
    OwnerId::worker(sample_node(2), nth)
}

/// A record that `other_worker(1)` created.
pub fn sample_record(serial: u64) -> RecordId {
    RecordId { owner: other_worker(1), serial, item: 0 }
}

pub fn sample_job() -> Job {
    let id = JobId { driver: OwnerId::driver(sample_node(1), 0) };
    Job { id, origin: Default::default(), setup: Default::default() }
}

/// Returns the time this many seconds into a test. Tests begin well after time zero, so that a test can name a time
/// before its own start.
pub fn at_second(second: u64) -> Time {
    Time(0) + Duration::from_secs(1000 + second)
}

/// A template that needs one CPU, and returns one object.
pub fn sample_template(kind: Kind, retries: u32) -> Arc<Template> {
    Arc::new(Template {
        kind,
        function: FunctionId([1; 16]),
        name: "sample".to_owned(),
        returns: Returns::Fixed(1),
        resources: cpus_of(u64::from(kind != Kind::Method)),
        strategy: Strategy::Default,
        label_selector: Default::default(),
        retries,
        is_idempotent: false,
        max_calls: 0,
        timeout: None,
        second_copy: true,
        may_be_passed: false,
        concurrency: 1,
        replaces: None,
        serves_rerun: None,
        refused_nodes: Default::default(),
        suspect_parent: None,
        left_bundle: None,
        tenure: None,
        streams_inputs_from: None,
        concurrency_group: 0,
        details: Default::default(),
        folder: Default::default(),
        preload: Default::default(),
        environment: Default::default(),
    })
}

pub fn sample_submission(template: Arc<Template>, inputs: Vec<ObjectId>) -> Submission {
    let target = Target::Function(Arc::new(Function { id: template.function, code: Default::default() }));
    Submission {
        template,
        target,
        arguments: Bytes::new(),
        inputs,
        put_bytes: 0,
        nested: Vec::new(),
        parent: None,
        call: None,
    }
}

/// The locations of one piece of 1 MiB, whose replicas are on these two nodes.
pub fn stored_on(attempt: u32, [home, second]: [u32; 2]) -> Arc<ReplicaLocations> {
    let (attempt, home, striping) = (Attempt(attempt), sample_node(home), Striping::even(&[sample_node(second)], 1));
    Arc::new(ReplicaLocations {
        attempt,
        pieces: 1,
        bytes: 1 << 20,
        largest_kib: 0,
        home,
        striping,
        moved: Vec::new(),
        origin: None,
    })
}

pub fn inline_result(value: &'static str) -> AttemptResult {
    let body = OutputBody::Inline(Segment::single(Bytes::from(value)));
    AttemptResult::Succeeded(TaskOutput { body, digest: 0, nested: None, rerun_note: None })
}

pub fn stored_result(locations: Arc<ReplicaLocations>, digest: u64) -> AttemptResult {
    AttemptResult::Succeeded(TaskOutput { body: OutputBody::Stored(locations), digest, nested: None, rerun_note: None })
}
