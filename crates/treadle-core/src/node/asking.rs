//! Asking owners for tasks. An owner says that it has some; this node asks for them only when it has a slot to spare.

use std::time::Duration;

use super::Node;
use crate::ids::{JobId, OwnerId};
use crate::message::NodeToOwner;
use crate::resources::Resources;
use crate::time::Time;

/// A job with nothing running here is asked for one task after this long, slot or no slot.
const OVERDRAW_AFTER: Duration = Duration::from_millis(10);
/// How long a slot is kept for an owner that has not answered.
const KEEP_SLOT_FOR: Duration = Duration::from_millis(50);
const MOST_SLOTS_AN_ASK: u64 = 1024;

#[derive(Debug)]
pub(super) struct Offer {
    pub owner: OwnerId,
    job: JobId,
    demand: Resources,
    /// When it was made, or asked about.
    since: Time,
    /// The slots that an unanswered ask was for.
    asked: u64,
}

impl Node {
    /// Also the end of an answer to an ask.
    pub(super) fn on_offer(&mut self, owner: OwnerId, demand: Resources, has_tasks: bool) {
        self.dispatch.offers.retain(|offer| (offer.owner, &offer.demand) != (owner, &demand));
        if let Some(job) = self.client(owner).job().filter(|_| has_tasks) {
            self.dispatch.offers.push(Offer { owner, job, demand, since: self.now, asked: 0 });
        }
        self.dispatch.stir();
    }

    /// Returns when to look again.
    pub(super) fn ask_for_tasks(&mut self) -> Option<Time> {
        let mut offers = std::mem::take(&mut self.dispatch.offers);
        offers.retain(|offer| self.jobs.contains_key(&offer.job));
        offers.sort_by_key(|offer| (self.jobs[&offer.job].cpu_used, self.jobs[&offer.job].last_turn));
        let kept = offers.iter().filter(|offer| offer.asked > 0 && self.now - offer.since < KEEP_SLOT_FOR);
        let mut again = kept.clone().map(|offer| offer.since + KEEP_SLOT_FOR).min();
        let mut kept_cpu: u64 = kept.map(|offer| offer.asked * offer.demand.cpu).sum();
        for offer in offers.iter_mut().filter(|offer| offer.asked == 0) {
            let job = &self.jobs[&offer.job];
            if self.is_leaving() || job.queue(&offer.demand).is_some() || !self.slots.fits_but_for_cpus(&offer.demand) {
                continue;
            }
            let room = self.slots.cpu_room(&offer.demand).min(MOST_SLOTS_AN_ASK);
            let mut slots = room.saturating_sub(kept_cpu.div_ceil(offer.demand.cpu.max(1)));
            if slots == 0 && job.cpu_used == 0 {
                let due = offer.since + OVERDRAW_AFTER;
                slots = u64::from(due <= self.now);
                again = again.into_iter().chain((slots == 0).then_some(due)).min();
            }
            if slots > 0 {
                (offer.asked, offer.since) = (slots, self.now);
                kept_cpu += slots * offer.demand.cpu;
                self.tell_owner(offer.owner, NodeToOwner::Ask { demand: offer.demand.clone(), slots: slots as u32 });
            }
        }
        self.dispatch.offers = offers;
        again
    }
}
