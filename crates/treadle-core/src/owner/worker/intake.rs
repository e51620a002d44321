//! What a worker has taken in beside its tasks' inputs. It may keep any of that for a later task, so none of it is ever forgotten.

use std::mem;

use crate::protocol::effects::{Horizon, SideEffect, Sighting, Sightings};
use crate::protocol::ids::OwnerId;

/// No result brings more sightings than this.
const MOST_BYTES: usize = 2 << 20;

#[derive(Debug, Default)]
pub struct Intake {
    /// Why no later life could tell whether it would take in the same.
    doubt: Option<SideEffect>,
    sightings: usize,
    unsent: Vec<Sighting>,
}

impl Intake {
    pub fn note_doubt(&mut self, why: SideEffect) {
        self.doubt.get_or_insert(why);
    }

    pub fn note_sightings(&mut self, latest: Vec<Sighting>) {
        self.sightings += latest.len();
        self.unsent.extend(latest);
    }

    /// Takes an attempt's own effect, and returns the effect and the sightings of its result.
    pub(super) fn account_for(
        &mut self,
        worker: OwnerId,
        effect: Option<SideEffect>,
    ) -> (Option<SideEffect>, Option<Box<Sightings>>) {
        let effect = effect.or(self.doubt);
        if effect.is_some() || self.sightings == 0 {
            return (effect, None);
        }
        let horizon = Horizon { worker, count: self.sightings };
        let sightings = Sightings { horizon, latest: mem::take(&mut self.unsent) };
        if sightings.bytes() > MOST_BYTES {
            self.note_doubt(SideEffect::SawTooMuch);
            return (self.doubt, None);
        }
        (None, Some(sightings.into()))
    }
}
