//! The faults so far, as far as they bear on what was promised.

use std::time::Duration;

use treadle_core::ids::OwnerId;
use treadle_core::time::Time;

use crate::ledger::{HEALING_TIME, Ledger};
use crate::world::{Site, Sites};

/// Failures this far apart count as single ones.
const REPAIR_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HarmKind {
    /// Of one Python process.
    Crash,
    /// Of a node or a machine.
    Death,
    /// A cut, or a pause too long to be harmless.
    Silence,
    /// Such a pause of a daemon alone. The drivers beside it can move to another.
    Freeze,
    Drain,
    Rot,
    /// Full or stalled.
    UselessDisk,
}

#[derive(Debug)]
pub struct Harm {
    pub kind: HarmKind,
    pub sites: Sites,
    pub from: Time,
    pub until: Time,
    /// It is more than one failure, or it left no node to hold a second copy.
    pub beyond_promise: bool,
}

impl Harm {
    /// Whether it can explain an error for a reader who asked at this time.
    pub(crate) fn lingers_at(&self, asked: Time) -> bool {
        matches!(self.kind, HarmKind::Death | HarmKind::Rot) || asked <= self.until + HEALING_TIME
    }

    fn threatens_copies(&self) -> bool {
        !matches!(self.kind, HarmKind::Crash | HarmKind::Drain)
    }

    /// Rot is found only by a reader, so there is no saying when it is repaired.
    fn is_repaired_by(&self, time: Time) -> bool {
        self.kind != HarmKind::Rot && self.until + REPAIR_TIME <= time
    }

    fn is_close_to(&self, other: &Harm) -> bool {
        !std::ptr::eq(self, other) && !other.is_repaired_by(self.from) && !self.is_repaired_by(other.from)
    }
}

impl Ledger {
    pub fn harmed(&mut self, harm: Harm) {
        self.harms.push(harm);
    }

    pub(crate) fn may_be_taken_for_dead(&self, driver: OwnerId) -> bool {
        self.lives[&driver.into()].link_was_reset
            && self.harms.iter().any(|harm| matches!(harm.kind, HarmKind::Silence | HarmKind::Freeze))
    }

    pub fn is_lax_and_harmed(&self) -> bool {
        !self.harms.is_empty()
    }

    pub fn is_being_harmed(&self, site: Site) -> bool {
        self.harms.iter().any(|harm| harm.sites.contains(site) && self.now < harm.until)
    }

    /// One useless disk is no cause while two other nodes can take the copies.
    pub(crate) fn room_may_have_run_out(&self) -> bool {
        let takes_room = |harm: &&Harm| !matches!(harm.kind, HarmKind::Crash | HarmKind::Rot);
        let several = self.harms.iter().filter(takes_room).count() > 1;
        self.harms.iter().any(|harm| harm.kind == HarmKind::UselessDisk && (several || harm.beyond_promise))
    }

    /// How many attempts at one task the faults can have cost.
    pub(crate) fn setbacks(&self) -> u32 {
        let cost = |harm: &Harm| if harm.beyond_promise { u32::MAX } else { 1 };
        self.harms.iter().map(cost).fold(0, u32::saturating_add)
    }

    pub(crate) fn one_copy_at_risk(&self, asked: Time) -> bool {
        self.harms.iter().any(|harm| harm.threatens_copies() && harm.lingers_at(asked))
    }

    pub(crate) fn both_copies_at_risk(&self, asked: Time) -> bool {
        let threats = || self.harms.iter().filter(|harm| harm.threatens_copies());
        let compounded = |harm: &Harm| {
            // A drain may keep a copy that has rotted unseen, or have nowhere to put a second.
            let leaves_one =
                |drain: &Harm| harm.kind == HarmKind::Rot || drain.beyond_promise && harm.is_close_to(drain);
            let meets_a_drain = self.harms.iter().any(|other| other.kind == HarmKind::Drain && leaves_one(other));
            harm.beyond_promise || meets_a_drain || threats().any(|other| harm.is_close_to(other))
        };
        threats().any(|harm| harm.lingers_at(asked) && compounded(harm))
    }

    /// Whether this process has been unable to hear, or to be heard.
    pub(crate) fn was_silenced(&self, owner: OwnerId, since: Time) -> bool {
        let site = self.site_of(owner.into());
        let silences = |harm: &Harm| match harm.kind {
            HarmKind::Silence | HarmKind::Freeze if harm.beyond_promise => true,
            HarmKind::Silence => harm.sites.contains(site),
            HarmKind::Freeze => harm.sites.contains(site) && !owner.is_driver(),
            _ => false,
        };
        self.harms.iter().any(|harm| silences(harm) && harm.lingers_at(since))
    }
}
