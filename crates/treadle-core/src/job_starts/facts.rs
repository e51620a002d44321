//! What a node never forgets. A fact gives way only to a greater one about the same thing, so facts may arrive in any order,
//! and one from an old disk does no harm.

use std::collections::BTreeMap;
use std::mem;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Map;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::wire;

const BUCKETS: usize = 1 << u8::BITS;
const BUCKETS_OF_NODES: usize = 32;

/// What must not run twice at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// All the jobs whose `--id` has this digest.
    Id(u64),
    /// The lives of a job that has no such id.
    Job(JobId),
}

impl Subject {
    pub fn of_id(id: &str) -> Self {
        Self::Id(digest(id.as_bytes()))
    }
}

/// Digests are stored, so this must stay the same in every version.
fn digest(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ballot {
    /// An earlier version of Treadle stored the life, with this place in its order of starts.
    Imported(u64),
    /// A number, and the claim that chose it.
    Cast(u64, JobId),
}

impl Ballot {
    pub(super) fn number(self) -> u64 {
        if let Self::Cast(number, _) = self { number } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    /// The life's node ended it, or never began it. Only this outcome leaves the job its retries.
    Lost,
    Stopped,
    Failed,
    Succeeded,
}

/// Digests of who submitted a job, and of what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Submitter {
    pub user: u64,
    pub command: u64,
}

impl Submitter {
    pub fn new(user: &str, command: &[String]) -> Self {
        Self { user: digest(user.as_bytes()), command: digest(command.join("\0").as_bytes()) }
    }
}

/// The order of the fields says which of two counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LatestLife {
    pub subject: Subject,
    /// The life has succeeded, and the voters have agreed on that. Nothing can follow it.
    pub is_settled: bool,
    pub ballot: Ballot,
    pub outcome: Option<Outcome>,
    /// An earlier version may not have kept this.
    pub submitter: Option<Submitter>,
    pub job: JobId,
    /// This is also the id of the life's record, and names the node that runs it.
    pub life: JobId,
    /// The first life is number 1.
    pub number: u32,
    pub retries_left: u32,
    /// The job's earlier lives, whose tasks may still be running.
    pub replaced: Vec<JobId>,
}

impl LatestLife {
    pub fn node(&self) -> NodeId {
        self.life.driver.home
    }
}

/// Says that a node has joined, or that nobody need wait for what it knew. The order of the fields says which of two counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Presence {
    pub node: NodeId,
    /// A node raises this if it hears that it has left.
    pub turn: u32,
    pub has_left: bool,
    pub has_vote: bool,
    pub address: String,
}

/// Facts are saved as JSON, and must stay readable after an upgrade.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    Life(LatestLife),
    /// Someone has stopped this job, life or driver.
    Stopped(JobId),
    Node(Presence),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Topic {
    Life(Subject),
    Stop(JobId),
    Node(NodeId),
}

impl Topic {
    fn of(fact: &Fact) -> Self {
        match fact {
            Fact::Life(latest) => Self::Life(latest.subject),
            Fact::Stopped(job) => Self::Stop(*job),
            Fact::Node(presence) => Self::Node(presence.node),
        }
    }

    /// Buckets are fetched in order, so whoever hears that a node has left has what that node knew of jobs.
    fn bucket(self) -> usize {
        let digest = digest(&wire::to_bytes(&self)) as usize;
        if let Self::Node(_) = self {
            BUCKETS - 1 - digest % BUCKETS_OF_NODES
        } else {
            digest % (BUCKETS - BUCKETS_OF_NODES)
        }
    }
}

/// The facts are in buckets, each with a digest, so that two nodes can find what one lacks without listing it all.
#[derive(Debug)]
pub(super) struct Facts {
    buckets: Vec<BTreeMap<Topic, Fact>>,
    digests: Vec<u64>,
    /// The nodes that have joined and not left.
    present: Map<NodeId, Presence>,
    has_jobs: bool,
    /// This counts the facts that were news.
    serial: u64,
    news: Vec<Fact>,
}

impl Facts {
    pub fn new() -> Self {
        let (present, has_jobs, serial, news) = Default::default();
        Self { buckets: vec![BTreeMap::new(); BUCKETS], digests: vec![0; BUCKETS], present, has_jobs, serial, news }
    }

    pub fn add(&mut self, fact: Fact) {
        let (topic, digest_of) = (Topic::of(&fact), |fact: &Fact| digest(&wire::to_bytes(fact)));
        if self.get(topic) >= Some(&fact) {
            return;
        }
        match &fact {
            Fact::Node(presence) if presence.has_left => _ = self.present.remove(&presence.node),
            Fact::Node(presence) => _ = self.present.insert(presence.node, presence.clone()),
            Fact::Life(_) | Fact::Stopped(_) => self.has_jobs = true,
        }
        let (bucket, earlier) = (topic.bucket(), self.get(topic).map_or(0, digest_of));
        self.digests[bucket] ^= earlier ^ digest_of(&fact);
        self.buckets[bucket].insert(topic, fact.clone());
        self.serial += 1;
        self.news.push(fact);
    }

    pub fn see_off(&mut self, node: NodeId) {
        let known = self.presence(node).cloned();
        let (turn, address) = known.map(|known| (known.turn, known.address)).unwrap_or_default();
        self.add(Fact::Node(Presence { node, turn, has_left: true, has_vote: false, address }));
    }

    fn get(&self, topic: Topic) -> Option<&Fact> {
        self.buckets[topic.bucket()].get(&topic)
    }

    pub fn latest(&self, subject: Subject) -> Option<&LatestLife> {
        if let Fact::Life(latest) = self.get(Topic::Life(subject))? { Some(latest) } else { None }
    }

    pub fn is_stopped(&self, job: JobId) -> bool {
        self.get(Topic::Stop(job)).is_some()
    }

    pub fn is_life_stopped(&self, latest: &LatestLife) -> bool {
        self.is_stopped(latest.job) || self.is_stopped(latest.life)
    }

    pub fn presence(&self, node: NodeId) -> Option<&Presence> {
        if let Fact::Node(presence) = self.get(Topic::Node(node))? { Some(presence) } else { None }
    }

    pub fn presence_of(&self, node: NodeId) -> Option<Fact> {
        self.get(Topic::Node(node)).cloned()
    }

    pub fn has_left(&self, node: NodeId) -> bool {
        self.presence(node).is_some_and(|presence| presence.has_left)
    }

    pub fn present(&self) -> impl Iterator<Item = &Presence> {
        self.present.values()
    }

    /// Returns the subject's latest life, and its stops.
    pub fn about(&self, subject: Subject) -> Vec<Fact> {
        let Some(latest) = self.latest(subject) else { return Vec::new() };
        let topics = [Topic::Life(subject), Topic::Stop(latest.job), Topic::Stop(latest.life)];
        topics.into_iter().filter_map(|topic| self.get(topic).cloned()).collect()
    }

    pub fn all(&self) -> impl Iterator<Item = &Fact> {
        self.buckets.iter().flat_map(BTreeMap::values)
    }

    pub fn in_bucket(&self, bucket: u8) -> impl Iterator<Item = &Fact> {
        self.buckets[usize::from(bucket)].values()
    }

    pub fn digests(&self) -> &[u64] {
        &self.digests
    }

    pub fn has_jobs(&self) -> bool {
        self.has_jobs
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    pub fn take_news(&mut self) -> Vec<Fact> {
        mem::take(&mut self.news)
    }
}
