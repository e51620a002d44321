//! Works out, from one look at a cluster, how many nodes it lacks and which ones it could do without.

use treadle_core::protocol::backlog::Waiting;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::labels::Labels;
use treadle_core::protocol::resources::Resources;

/// A node is spare only if the others' stores would stay within this share of their limit, so that a few bytes more do not
/// bring it back.
const SHRINK_BELOW_PERCENT: u64 = 75;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub min: usize,
    pub max: usize,
    /// The stored bytes should be at most this share of the stores' memory.
    pub fill_percent: u64,
}

/// What a node has for work and for objects.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    pub resources: Resources,
    pub labels: Labels,
    pub store_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    ThisPool,
    /// Another scaler's node. It can take work, but does not count towards this scaler's limits.
    OtherPool,
    Unmanaged,
}

/// A node that answers and is staying.
#[derive(Clone, Debug)]
pub struct WorkingNode {
    pub id: NodeId,
    pub origin: Origin,
    /// Its `resources` are those that are free.
    pub offer: Offer,
    pub tasks: usize,
    pub stored_bytes: u64,
    /// It has something that a drain cannot move, such as an actor or a driver.
    pub has_residents: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub nodes: Vec<WorkingNode>,
    pub waiting: Vec<Waiting>,
    /// The bytes that draining nodes have yet to move to `nodes`.
    pub arriving_bytes: u64,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Sizing {
    /// How many more nodes there should be. The machines that are starting have not been taken off.
    pub lacking: usize,
    /// The nodes that could all go, the cheapest to lose first.
    pub spare: Vec<NodeId>,
}

impl Usage {
    pub fn size(&self) -> usize {
        self.nodes.iter().filter(|node| node.origin != Origin::OtherPool).count()
    }
}

impl Offer {
    /// Takes as much of the waiting work as fits, and returns whether any did.
    fn take(&self, waiting: &mut Vec<Waiting>) -> bool {
        let (mut free, mut has_taken) = (self.resources.clone(), false);
        for work in waiting.iter_mut().filter(|work| work.label_selector.rank(|| self.labels.clone()).is_some()) {
            let count = free.fits(&work.resources).min(work.count);
            let taken = work.resources.amounts().map(|(name, amount)| (name, amount * count as f64));
            free.subtract(&Resources::from_amounts(taken));
            work.count -= count;
            has_taken |= count > 0;
        }
        waiting.retain(|work| work.count > 0);
        has_taken
    }
}

/// `new` is what each further node would offer.
pub fn size(limits: Limits, new: &Offer, usage: &Usage) -> Sizing {
    // The work that is hardest to place goes first, and to the nodes that are dearest to lose.
    let mut waiting = usage.waiting.clone();
    waiting.sort_by_key(|it| (it.resources.named().count(), !it.label_selector.is_empty(), it.resources.cpu));
    waiting.reverse();
    let must_stay = |node: &WorkingNode| node.origin != Origin::ThisPool || node.has_residents;
    let mut nodes = Vec::from_iter(&usage.nodes);
    nodes.sort_by_key(|node| (must_stay(node), node.tasks, node.stored_bytes, node.id));
    let mut nodes = Vec::from_iter(nodes.into_iter().rev().map(|it| (it.offer.take(&mut waiting) || it.tasks > 0, it)));
    nodes.reverse();
    nodes.sort_by_key(|&(has_work, _)| has_work);

    let stored = usage.arriving_bytes + usage.nodes.iter().map(|node| node.stored_bytes).sum::<u64>();
    let store_needed = (stored * 100).div_ceil(limits.fill_percent);
    let mut store: u64 = usage.nodes.iter().map(|node| node.offer.store_bytes).sum();
    // A stored object needs two nodes for its two copies.
    let least = limits.min.max(if stored > 0 { 2 } else { 1 }).min(limits.max);

    let (size, room) = (usage.size(), limits.max.saturating_sub(usage.size()));
    let for_work = (0..room).take_while(|_| new.take(&mut waiting)).count();
    let for_bytes = store_needed.saturating_sub(store).div_ceil(new.store_bytes.max(1)) as usize;
    let lacking = for_work.max(for_bytes).max(least.saturating_sub(size)).min(room);

    let mut spare = Vec::new();
    for (has_work, node) in nodes.into_iter().filter(|(_, node)| !must_stay(node)) {
        let (left, store_left) = (size - spare.len(), store - node.offer.store_bytes);
        let is_needless = !has_work && left > least && store_needed * 100 <= store_left * SHRINK_BELOW_PERCENT;
        if is_needless || left > limits.max {
            spare.push(node.id);
            store = store_left;
        }
    }
    Sizing { lacking, spare }
}
