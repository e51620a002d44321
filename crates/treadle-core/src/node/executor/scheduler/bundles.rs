//! The bundles that placement groups have on this node. Each is a grant from the node's slots, and has slots of its own.

use std::collections::BTreeMap;

use super::slots::{BundleId, Purpose, SlotGrant, Slots};
use crate::protocol::groups::{Claim, Seniority};
use crate::protocol::ids::{JobId, RecordId};
use crate::protocol::resources::{GPU, Resources};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(super) struct Bundles(BTreeMap<BundleId, Bundle>);

#[derive(Debug)]
pub(super) struct Bundle {
    pub job: JobId,
    /// It is surrendered while the group's creator is given up on.
    pub grant: SlotGrant,
    pub slots: Slots,
    /// This is set until the group's creator has said that the whole round has succeeded.
    pub claimed_by: Option<Seniority>,
    /// No task starts after this time, by the clock that includes pauses, since the bundle may then be elsewhere too.
    pub leased_until: Time,
}

impl Bundle {
    pub fn usable_until(&self) -> Time {
        if self.claimed_by.is_some() { Time(0) } else { self.leased_until }
    }
}

impl Bundles {
    pub fn iter(&self) -> impl Iterator<Item = (BundleId, &Bundle)> + Clone {
        self.0.iter().map(|(&id, bundle)| (id, bundle))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (BundleId, &mut Bundle)> {
        self.0.iter_mut().map(|(&id, bundle)| (id, bundle))
    }

    pub fn of_group(&mut self, group: RecordId) -> impl Iterator<Item = (BundleId, &mut Bundle)> {
        self.0.range_mut((group, 0)..=(group, u32::MAX)).map(|(&id, bundle)| (id, bundle))
    }

    /// The bundles that a task has chosen, and that are large enough for it.
    pub fn chosen_by<'b>(&'b self, resources: &Resources) -> impl Iterator<Item = (BundleId, &'b Bundle)> {
        let ranges =
            resources.bundle.iter().map(|it| (it.group, *it.indices().start())..=(it.group, *it.indices().end()));
        let chosen = ranges.flat_map(|range| self.0.range(range)).map(|(&id, bundle)| (id, bundle));
        chosen.filter(|(_, bundle)| bundle.slots.total().fits(resources) > 0)
    }

    /// The first of those that has room for the task, or else the first of all.
    pub fn best_for(&self, resources: &Resources) -> Option<(BundleId, &Bundle)> {
        resources.bundle.as_ref()?;
        self.chosen_by(resources).find(|(_, it)| it.slots.fits(resources)).or_else(|| self.chosen_by(resources).next())
    }

    /// The slots of a bundle, or else those of the node.
    pub fn slots_of<'s>(&'s mut self, bundle: Option<BundleId>, of_node: &'s mut Slots) -> &'s mut Slots {
        bundle.map_or(of_node, |id| &mut self.0.get_mut(&id).expect("a bundle outlasts the grants from it").slots)
    }

    /// Takes all of a claim's bundles from the node's slots, or none. Returns whether it did.
    pub fn reserve(&mut self, now: Time, slots: &mut Slots, job: JobId, claim: &Claim) -> bool {
        let (mut wanted, mut grants) = (Vec::from_iter(&claim.bundles), Vec::new());
        // Fractions of GPUs pack best when the largest go first.
        wanted.sort_by_key(|(_, resources)| std::cmp::Reverse(resources.get(GPU)));
        for (index, resources) in wanted {
            if !slots.fits(resources) || resources.cpu > slots.cpu_outside_bundles() {
                grants.iter().for_each(|(_, grant)| _ = slots.give_back(grant));
                return false;
            }
            grants.push((*index, slots.take_for(now, resources, Purpose::Bundle)));
        }
        for (index, grant) in grants {
            let (slots, claimed_by) = (slots.inside(&grant), Some(claim.seniority));
            let earlier = self.0.insert(
                (claim.seniority.group, index),
                Bundle { job, grant, slots, claimed_by, leased_until: Time(0) },
            );
            assert!(earlier.is_none(), "a creator gives a bundle up before it asks for that again");
        }
        true
    }

    pub fn remove(&mut self, id: BundleId) -> Option<Bundle> {
        self.0.remove(&id)
    }
}
