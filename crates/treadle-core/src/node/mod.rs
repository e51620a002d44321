//! Placeholder: the signatures are final, the bodies are coming.
#![allow(unused)]
mod event;
pub use event::*;
use std::sync::Arc;
use crate::{ids::NodeId, member::{Listing, Member}, time::Time};

#[derive(Debug)]
pub struct Node;
impl Node {
    /// A node that is a cluster of one until it is given `Event::JoinThrough` or another joins it.
    pub fn new(member: Member, seed: u64, now: Time) -> Self { todo!() }
    /// Call `poll` after a batch of these.
    pub fn handle(&mut self, now: Time, event: Event) { todo!() }
    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time { todo!() }
    pub fn member(&self, node: NodeId) -> Option<&Arc<Member>> { todo!() }
    pub fn roster(&self) -> Vec<Listing> { todo!() }
    pub fn report(&self) -> Report { todo!() }
}
