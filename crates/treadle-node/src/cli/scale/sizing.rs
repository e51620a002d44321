//! Works out, from one look at a cluster, how many nodes it lacks and which ones it could do without.

use treadle_core::Set;
use treadle_core::protocol::backlog::{Domain, Waiting};
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::labels::{LabelRequirement, Labels, NODE_ID_LABEL};
use treadle_core::protocol::resources::{GPU, Resources, UNIT};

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
    /// How much of those resources' GPUs lies on each GPU that is partly in use.
    pub parts_of_gpus: Vec<u64>,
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
    fn take(&self, node: Option<NodeId>, waiting: &mut Vec<Waiting>) -> bool {
        let (mut free, mut has_taken) = (self.resources.clone(), false);
        let whole_gpus = free.get(GPU).saturating_sub(self.parts_of_gpus.iter().sum()).div_ceil(UNIT);
        let mut gpus = [&self.parts_of_gpus[..], &vec![UNIT; whole_gpus as usize]].concat();
        let mut spread_groups = Vec::new();
        for work in waiting.iter_mut().filter(|work| work.label_selector.rank(|| self.labels.clone()).is_some()) {
            let mut count = free.fits(&work.resources).min(work.count);
            if let Some((group, hosts)) = &work.spread {
                let has_one = spread_groups.contains(group) || node.is_some_and(|it| hosts.contains(&it));
                count = count.min(u64::from(!has_one));
            }
            if let wanted @ 1.. = work.resources.get(GPU) {
                count = (0..count).take_while(|_| take_gpus(&mut gpus, wanted)).count() as u64;
            }
            spread_groups.extend(work.spread.as_ref().filter(|_| count > 0).map(|(group, _)| *group));
            let taken = work.resources.amounts().map(|(name, amount)| (name, amount * count as f64));
            free.subtract(&Resources::from_amounts(taken));
            work.count -= count;
            has_taken |= count > 0;
        }
        waiting.retain(|work| work.count > 0);
        has_taken
    }
}

/// A part of a GPU must lie on one GPU. `free` has what is left of each.
fn take_gpus(free: &mut [u64], wanted: u64) -> bool {
    let (count, of_each) = (wanted.div_ceil(UNIT) as usize, wanted.min(UNIT));
    free.sort_unstable();
    let first = free.partition_point(|&left| left < of_each);
    free.get_mut(first..first + count).map(|chosen| chosen.iter_mut().for_each(|left| *left -= of_each)).is_some()
}

/// Confines a group's bundles to the domain that it is in, or else to one that can take them all, or else to that of new nodes.
fn choose_domain(domain: &Domain, new: &Offer, nodes: &[WorkingNode], waiting: &mut [Waiting]) {
    let is_its = |work: &Waiting| work.domain.as_ref() == Some(domain);
    let value_of = |node: &WorkingNode| node.offer.labels.get(&domain.label).cloned();
    let takes_all = |value: &String| {
        let mut left = Vec::from_iter(waiting.iter().filter(|it| is_its(it)).cloned());
        for node in nodes.iter().filter(|it| it.offer.labels.get(&domain.label) == Some(value)) {
            node.offer.take(Some(node.id), &mut left);
        }
        left.is_empty()
    };
    let value = nodes.iter().find(|it| Some(it.id) == domain.host).and_then(value_of);
    let value = value.or_else(|| nodes.iter().filter_map(value_of).find(takes_all));
    let value = value.or_else(|| new.labels.get(&domain.label).cloned());
    let requirement = if value.is_none() && nodes.iter().all(|it| it.origin != Origin::ThisPool) {
        // Machines may label themselves, which only the first will show.
        let values = nodes.iter().map(|it| it.id.to_string()).collect();
        LabelRequirement { key: NODE_ID_LABEL.into(), values, is_negated: true }
    } else {
        LabelRequirement { key: domain.label.clone(), values: value.into_iter().collect(), is_negated: false }
    };
    for work in waiting.iter_mut().filter(|it| is_its(it)) {
        // A bundle's selector has no fallbacks.
        work.label_selector.alternatives.resize_with(1, Vec::new);
        work.label_selector.alternatives[0].push(requirement.clone());
    }
}

/// `new` is what each further node would offer.
pub fn size(limits: Limits, new: &Offer, usage: &Usage) -> Sizing {
    let mut waiting = usage.waiting.clone();
    for domain in Set::from_iter(usage.waiting.iter().filter_map(|it| it.domain.as_ref())) {
        choose_domain(domain, new, &usage.nodes, &mut waiting);
    }
    // The work that is hardest to place goes first, and to the nodes that are dearest to lose.
    waiting.sort_by_key(|it| (it.resources.named().count(), !it.label_selector.is_empty(), it.resources.cpu));
    waiting.reverse();
    let must_stay = |node: &WorkingNode| node.origin != Origin::ThisPool || node.has_residents;
    let mut nodes = Vec::from_iter(&usage.nodes);
    nodes.sort_by_key(|node| (must_stay(node), node.tasks, node.stored_bytes, node.id));
    let mut nodes = Vec::from_iter(
        nodes.into_iter().rev().map(|it| (it.offer.take(Some(it.id), &mut waiting) || it.tasks > 0, it)),
    );
    nodes.reverse();
    nodes.sort_by_key(|&(has_work, _)| has_work);

    let stored = usage.arriving_bytes + usage.nodes.iter().map(|node| node.stored_bytes).sum::<u64>();
    let store_needed = (stored * 100).div_ceil(limits.fill_percent);
    let mut store: u64 = usage.nodes.iter().map(|node| node.offer.store_bytes).sum();
    // A stored object needs two nodes for its two copies.
    let least = limits.min.max(if stored > 0 { 2 } else { 1 }).min(limits.max);

    let (size, room) = (usage.size(), limits.max.saturating_sub(usage.size()));
    let for_work = (0..room).take_while(|_| new.take(None, &mut waiting)).count();
    let for_bytes = store_needed.saturating_sub(store).div_ceil(new.store_bytes.max(1)) as usize;
    let lacking = for_work.max(for_bytes).max(least.saturating_sub(size)).min(room);

    // Once a stored object has its copies in two zones, they stay in two.
    let zones_without = |leaving: &[NodeId]| {
        let staying = usage.nodes.iter().filter(|node| !leaving.contains(&node.id));
        Set::from_iter(staying.filter_map(|node| node.id.zone())).len()
    };
    let needs_two_zones = stored > 0 && zones_without(&[]) >= 2;

    let mut spare = Vec::new();
    for (has_work, node) in nodes.into_iter().filter(|(_, node)| !must_stay(node)) {
        let (left, store_left) = (size - spare.len(), store - node.offer.store_bytes);
        let is_needless = !has_work && left > least && store_needed * 100 <= store_left * SHRINK_BELOW_PERCENT;
        let is_in_needed_zone = || needs_two_zones && zones_without(&[&spare[..], &[node.id]].concat()) < 2;
        if (is_needless && !is_in_needed_zone()) || left > limits.max {
            spare.push(node.id);
            store = store_left;
        }
    }
    Sizing { lacking, spare }
}
