//! Lists the missing bundles, which further nodes could take.

use super::Groups;
use crate::Map;
use crate::protocol::backlog::{Domain, Waiting};
use crate::protocol::groups::{Bundle, GroupStrategy};
use crate::protocol::labels::LabelSelector;

impl Groups {
    pub fn backlog(&self) -> impl Iterator<Item = Waiting> {
        let mut counts: Map<_, u64> = Map::default();
        for view in self.pending.keys().map(|id| &self.own[id].view) {
            let missing = view.unplaced().map(|(_, bundle)| bundle);
            let is_spread = view.shape.strategy == GroupStrategy::StrictSpread;
            let spread = is_spread.then(|| (view.id, Vec::from_iter(view.nodes.iter().flatten().copied())));
            let host = view.nodes.iter().flatten().next().copied();
            let domain = view.shape.domain_label.clone().map(|label| Domain { group: view.id, label, host });
            match view.shape.strategy {
                GroupStrategy::StrictPack => *counts.entry((as_one(missing), None, domain)).or_default() += 1,
                _ => missing.for_each(|bundle| {
                    *counts.entry((bundle.clone(), spread.clone(), domain.clone())).or_default() += 1
                }),
            }
        }
        counts.into_iter().map(|((Bundle { resources, label_selector }, spread, domain), count)| Waiting {
            resources,
            label_selector,
            count,
            spread,
            domain,
        })
    }
}

/// A bundle's selector has no fallbacks, so the requirements of several can simply be joined.
fn as_one<'b>(bundles: impl Iterator<Item = &'b Bundle> + Clone) -> Bundle {
    let requirements = Vec::from_iter(bundles.clone().flat_map(|it| it.label_selector.alternatives.concat()));
    let alternatives = Vec::from_iter(Some(requirements).filter(|it| !it.is_empty()));
    Bundle { resources: bundles.map(|it| &it.resources).sum(), label_selector: LabelSelector { alternatives } }
}
