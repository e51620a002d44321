//! Chooses a node for each of a group's missing bundles, given what each node is thought to have.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use crate::Map;
use crate::protocol::groups::{Bundle, GroupStrategy, GroupView};
use crate::protocol::ids::NodeId;
use crate::protocol::labels::LabelSelector;
use crate::protocol::member::Member;
use crate::protocol::resources::{GPU, Resources, UNIT};

/// Unlike bundles pose a problem of bin packing, so the search takes back only this many of its choices.
const MOST_BACKTRACKS: usize = 2000;

/// The indices of the bundles that each node is to have.
pub(super) type Plan = BTreeMap<NodeId, Vec<u32>>;

/// A node, with what it has left.
#[derive(Clone, Debug)]
pub(super) struct Site<'m> {
    pub member: &'m Member,
    room: Resources,
    gpus: u64,
    gpus_of_bundles: Vec<u64>,
    /// How many of the group's bundles it has.
    bundles: usize,
}

impl<'m> Site<'m> {
    pub fn new(member: &'m Member, room: Resources) -> Self {
        Self { member, gpus: room.get(GPU), room, gpus_of_bundles: Vec::new(), bundles: 0 }
    }

    fn fits(&self, resources: &Resources) -> bool {
        self.room.fits(resources) > 0 && (resources.get(GPU) == 0 || self.has_gpus_for(resources.get(GPU)))
    }

    /// A fraction must come from a single GPU, so the total does not tell. This packs the shares as a node does.
    fn has_gpus_for(&self, more: u64) -> bool {
        let mut wanted = Vec::from_iter(self.gpus_of_bundles.iter().copied().chain([more]).filter(|&it| it > 0));
        wanted.sort_unstable_by_key(|&amount| Reverse(amount));
        let mut free = Vec::from_iter((0..self.gpus.div_ceil(UNIT)).map(|nth| (self.gpus - nth * UNIT).min(UNIT)));
        let mut shares =
            wanted.into_iter().flat_map(|amount| (0..amount.div_ceil(UNIT)).map(move |_| amount.min(UNIT)));
        shares.all(|share| free.iter_mut().filter(|it| **it >= share).min().map(|it| *it -= share).is_some())
    }

    fn add(&mut self, resources: &Resources) {
        self.room.subtract(resources);
        self.gpus_of_bundles.push(resources.get(GPU));
        self.bundles += 1;
    }

    fn take_back(&mut self, resources: &Resources) {
        self.room.add(resources);
        self.gpus_of_bundles.pop();
        self.bundles -= 1;
    }
}

struct Problem<'p> {
    sites: Vec<Site<'p>>,
    /// Which sites each label selector allows.
    allowed: Map<&'p LabelSelector, Vec<bool>>,
}

/// Of sites that are equally good, the earliest is used.
pub(super) fn plan<'p>(view: &'p GroupView, mut sites: Vec<Site<'p>>) -> Option<Plan> {
    let total: Resources = view.unplaced().map(|(_, bundle)| &bundle.resources).sum();
    if !total
        .iter()
        .all(|(name, amount)| sites.iter().map(|it| u128::from(it.room.get(name))).sum::<u128>() >= amount.into())
    {
        return None;
    }
    for &node in view.nodes.iter().flatten() {
        sites.iter_mut().filter(|site| site.member.id == node).for_each(|site| site.bundles += 1);
    }
    let (mut allowed, mut choices) = (Map::default(), Map::default());
    for (_, Bundle { label_selector, .. }) in view.unplaced() {
        let allows = |site: &Site| label_selector.rank(|| site.member.all_labels()).is_some();
        allowed.entry(label_selector).or_insert_with(|| sites.iter().map(allows).collect());
    }
    let mut problem = Problem { sites, allowed };
    let mut missing = Vec::from_iter(view.unplaced());
    missing.sort_by_cached_key(|&(_, it)| {
        (
            *choices.entry(it).or_insert_with(|| problem.sites_for(it).count()),
            Reverse((it.resources.get(GPU), &it.resources)),
        )
    });
    let bundles = Vec::from_iter(missing.iter().map(|&(_, bundle)| bundle));
    let has_some = bundles.len() < view.nodes.len();
    let chosen = match view.shape.strategy {
        GroupStrategy::StrictPack => problem.on_one_site(&bundles, has_some),
        GroupStrategy::Pack => problem.on_one_site(&bundles, has_some).or_else(|| problem.search(&bundles, true)),
        GroupStrategy::StrictSpread => problem.one_on_each_site(&bundles),
        GroupStrategy::Spread => problem.one_on_each_site(&bundles).or_else(|| problem.search(&bundles, false)),
    }?;
    let mut plan = Plan::new();
    missing
        .iter()
        .zip(chosen)
        .for_each(|(&(index, _), site)| plan.entry(problem.sites[site].member.id).or_default().push(index));
    plan.values_mut().for_each(|indices| indices.sort_unstable());
    Some(plan)
}

/// Each solution has the position of a site for each of the bundles.
impl Problem<'_> {
    fn sites_for(&self, bundle: &Bundle) -> impl Iterator<Item = usize> {
        let allowed = &self.allowed[&bundle.label_selector];
        (0..self.sites.len()).filter(move |&site| allowed[site] && self.sites[site].fits(&bundle.resources))
    }

    fn on_one_site(&self, bundles: &[&Bundle], beside_the_others: bool) -> Option<Vec<usize>> {
        let takes_all = |&position: &usize| {
            let mut site = self.sites[position].clone();
            (site.bundles > 0 || !beside_the_others)
                && bundles.iter().all(|bundle| {
                    let fits = self.allowed[&bundle.label_selector][position] && site.fits(&bundle.resources);
                    site.add(&bundle.resources);
                    fits
                })
        };
        self.sites_for(bundles.first()?).find(takes_all).map(|site| vec![site; bundles.len()])
    }

    /// Finds a matching by augmenting paths, so it fails only if there is none.
    fn one_on_each_site(&self, bundles: &[&Bundle]) -> Option<Vec<usize>> {
        if bundles.len() > self.sites.len() {
            return None;
        }
        let (mut site_of, mut bundle_on) = (vec![0; bundles.len()], vec![None; self.sites.len()]);
        for new in 0..bundles.len() {
            let (mut reached_by, mut queue) = (vec![None; self.sites.len()], VecDeque::from([new]));
            let mut site = 'search: loop {
                let bundle = queue.pop_front()?;
                for site in self.sites_for(bundles[bundle]).filter(|&site| self.sites[site].bundles == 0) {
                    if reached_by[site].is_none() {
                        reached_by[site] = Some(bundle);
                        let Some(other) = bundle_on[site] else { break 'search site };
                        // A bundle just like this one could go nowhere else.
                        queue.extend((bundles[other] != bundles[bundle]).then_some(other));
                    }
                }
            };
            while let Some(bundle) = reached_by[site] {
                bundle_on[site] = Some(bundle);
                site = std::mem::replace(&mut site_of[bundle], site);
                if bundle == new {
                    break;
                }
            }
        }
        Some(site_of)
    }

    fn search(&mut self, bundles: &[&Bundle], packs: bool) -> Option<Vec<usize>> {
        // If all bundles are alike, no other choice could make room for more.
        let mut backtracks = if bundles.iter().all(|it| *it == bundles[0]) { 0 } else { MOST_BACKTRACKS };
        let (mut chosen, mut tried) = (Vec::new(), None);
        while let Some(bundle) = bundles.get(chosen.len()) {
            let rank = |position: usize| {
                let Site { bundles, room, .. } = &self.sites[position];
                if packs {
                    (usize::MAX - bundles, u64::MAX - room.fits(&bundle.resources), position)
                } else {
                    (*bundles, 0, position)
                }
            };
            if let Some(best) = self.sites_for(bundle).map(rank).filter(|&it| Some(it) > tried).min() {
                self.sites[best.2].add(&bundle.resources);
                chosen.push(best);
                tried = None;
            } else {
                let last = chosen.pop()?;
                self.sites[last.2].take_back(&bundles[chosen.len()].resources);
                (backtracks, tried) = (backtracks.checked_sub(1)?, Some(last));
            }
        }
        Some(chosen.into_iter().map(|(.., position)| position).collect())
    }
}
