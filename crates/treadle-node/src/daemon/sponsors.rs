//! Spreads the work of taking in a crowd of newcomers that all know only this node's address.
//!
//! To take a node in costs two connections, and answers that grow with the cluster. This node does that for a few at a time.
//! Each of the others is given the name of an earlier newcomer, its *sponsor*, which takes it in once it has joined itself.
//! So the newcomers form a shallow tree, and this node gives most of them one short answer.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use treadle_core::protocol::member::Member;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{OFFER_A_SPONSOR_FOR, TAKE_IN_A_FEW_EVERY};

/// How many newcomers this node takes in at a time, and how many it sends to each sponsor.
const FEW: usize = 8;

#[derive(Debug, Default)]
pub struct Sponsors {
    taken_in: VecDeque<(Time, ())>,
    /// A recent newcomer is listed once for each further one that may be sent to it.
    places: VecDeque<(Time, Arc<Member>)>,
}

impl Sponsors {
    /// Returns `None` if this node is to take the newcomer in itself.
    pub fn assign(&mut self, now: Time, newcomer: Arc<Member>) -> Option<Arc<Member>> {
        expire(&mut self.taken_in, now, TAKE_IN_A_FEW_EVERY);
        expire(&mut self.places, now, OFFER_A_SPONSOR_FOR);
        // A newcomer may ask twice. Sponsors come before those whom they take in, so that none waits for itself.
        let is_new = self.places.iter().all(|(_, earlier)| earlier.id != newcomer.id);
        let place = self.places.pop_front_if(|_| is_new && self.taken_in.len() >= FEW);
        self.taken_in.extend(place.is_none().then_some((now, ())));
        self.places.extend(repeat_n((now, newcomer), if is_new { FEW } else { 0 }));
        place.map(|(_, sponsor)| sponsor)
    }
}

fn expire<T>(entries: &mut VecDeque<(Time, T)>, now: Time, after: Duration) {
    while entries.pop_front_if(|(at, _)| now - *at >= after).is_some() {}
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::ids::NodeId;

    use super::*;

    fn member(nth: u64) -> Arc<Member> {
        Member::sample(NodeId::from_bits(nth))
    }

    #[test]
    fn a_crowd_forms_a_shallow_tree_in_which_no_node_takes_in_more_than_a_few() {
        let (mut sponsors, mut depths, mut taken_in) = (Sponsors::default(), vec![0], vec![0; 1201]);
        for nth in 1..=1200 {
            let host = sponsors.assign(Time(0), member(nth)).map_or(0, |sponsor| sponsor.id.bits() as usize);
            depths.push(depths[host] + 1);
            taken_in[host] += 1;
        }
        assert_eq!((depths.iter().max(), taken_in.iter().max()), (Some(&4), Some(&FEW)));
    }

    #[test]
    fn newcomers_that_come_one_by_one_or_ask_again_are_not_sent_elsewhere() {
        let mut sponsors = Sponsors::default();
        assert!((0..100).all(|nth| sponsors.assign(Time(0) + TAKE_IN_A_FEW_EVERY * nth, member(nth.into())).is_none()));
        let mut sponsors = Sponsors::default();
        assert!((0..100).all(|_| sponsors.assign(Time(0), member(1)).is_none()));
    }
}
