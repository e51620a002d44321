//! Placeholder: the signatures are final, the bodies are coming.
#![allow(unused)]
mod api;
pub use api::*;
use std::{sync::Arc, time::Duration};
use bytes::Bytes;
use crate::{frame::Frame, ids::*, member::Member, task::Job, time::Time};

#[derive(Debug)]
pub struct Owner;
impl Owner {
    // ---- the shell
    pub fn driver(job: Job, node: Arc<Member>, seed: u64, now: Time) -> Self { todo!() }
    pub fn worker(id: OwnerId, node: Arc<Member>, seed: u64, now: Time) -> Self { todo!() }
    pub fn id(&self) -> OwnerId { todo!() }
    pub fn node(&self) -> &Arc<Member> { todo!() }
    /// A worker knows its job from before its first task.
    pub fn job(&self) -> Option<&Arc<Job>> { todo!() }
    pub fn handle(&mut self, now: Time, frame: Frame) { todo!() }
    /// Does a bounded amount of work, and returns when it wants to be called again: `now` or earlier if there is more,
    /// `None` if only a frame or a call can give it any. Every other method only changes state: nothing is sent and
    /// nobody is woken until `poll` is called.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Option<Time> { todo!() }
    /// A driver's link broke: it asks to be reattached at once.
    pub fn link_broke(&mut self) { todo!() }
    pub fn reattached(&mut self, now: Time, node: Arc<Member>) { todo!() }
    /// The process is about to end in good order. Poll, and send what comes out.
    pub fn leave(&mut self) { todo!() }
    // ---- refs. Each ObjectRef in Python stands for one count on one object.
    /// Counts one more ref to each object: for refs that were just unpickled.
    pub fn acquire(&mut self, spans: &[Span], hints: Hints) { todo!() }
    pub fn release(&mut self, span: Span) { todo!() }
    /// What to send along with these refs. Hints differ between attempts, so keep them out of tasks' results.
    pub fn hints(&self, spans: &[Span]) -> Hints { todo!() }
    // ---- making objects. The caller gets one count on each object made.
    pub fn submit(&mut self, submission: Submission) -> Result<RecordId, Backpressure> { todo!() }
    /// A small value is saved on return. A large one is pending until it is stored, and fails if there is no room.
    pub fn put(&mut self, piece: Bytes, nested: Vec<Span>, second_copy: bool) -> ObjectId { todo!() }
    /// The next item of a stream whose record the caller holds. It fails with `EndOfStream` if there is none; if the
    /// task fails, the first item that it did not yield carries the failure, and the one after is the end.
    pub fn next_item(&mut self, task: RecordId) -> ObjectId { todo!() }
    /// The generator is gone: items not yet taken are dropped. Call before releasing the task's own record.
    pub fn close_stream(&mut self, task: RecordId) { todo!() }
    pub fn cancel(&mut self, record: RecordId, force: bool, recursive: bool) -> Result<(), CannotForce> { todo!() }
    // ---- asking. The caller must hold what it asks about until it has the answer or forgets the ticket.
    pub fn status(&self, record: RecordId) -> Status { todo!() }
    pub fn progress(&self, record: RecordId) -> Progress { todo!() }
    pub fn wait(&mut self, spans: &[Span], needed: usize) -> Waited { todo!() }
    /// `Pieces` once all are saved and here, or `Failed` as soon as one fails. After a checksum fails, ask again
    /// with `careful`: nodes then check their copies, drop the bad one and use another.
    pub fn get(&mut self, spans: &[Span], careful: bool) -> Step { todo!() }
    pub fn take_answer(&mut self, ticket: Ticket) -> Option<Answer> { todo!() }
    /// Ends a ticket of any kind. Harmless if it has ended.
    pub fn forget(&mut self, ticket: Ticket) { todo!() }
    /// A feed reports records as they stop being pending, at a cost that does not grow with their number.
    /// Its ticket is woken whenever it goes from empty to not.
    pub fn open_feed(&mut self) -> Ticket { todo!() }
    pub fn follow(&mut self, feed: Ticket, record: RecordId, token: u64) { todo!() }
    pub fn take_tokens(&mut self, feed: Ticket, most: usize) -> Vec<u64> { todo!() }
    pub fn roster(&mut self) -> Step { todo!() }
    pub fn reports(&mut self) -> Step { todo!() }
    pub fn census(&self) -> Census { todo!() }
    // ---- actors
    /// Sets aside the id of the next actor, so that a name can be claimed before any constructor runs.
    pub fn reserve_actor(&mut self) -> RecordId { todo!() }
    /// The caller gets one count on object zero of `actor`, and the actor ends when no counts or calls are left.
    pub fn create_actor(&mut self, actor: RecordId, submission: Submission, named: bool) { todo!() }
    pub fn kill_actor(&mut self, actor: RecordId, restart: bool) { todo!() }
    /// Looks a name up at the job's driver and, if it is free and there is a `claim`, takes it.
    /// `Answer::Name`, or `Answer::Failed` if the driver is lost.
    pub fn resolve_name(&mut self, name: String, claim: Option<NamedActor>) -> Step { todo!() }
    // ---- running tasks
    pub fn next_task(&mut self, now: Time) -> Option<Assignment> { todo!() }
    /// Whether the next task is known to be so brief that the last result may wait for it and share a packet.
    pub fn next_task_is_brief(&self) -> bool { todo!() }
    pub fn yield_item(&mut self, task: RecordId, output: Output) { todo!() }
    /// Release the task's arguments first, so that refs it did not keep need not be registered with their owners.
    pub fn finish(&mut self, task: RecordId, ending: Ending, took: Duration) { todo!() }
    /// An input failed its checksum. `Pieces` to check again, or `Failed`: then finish with `Ending::Unreadable`.
    pub fn reread_inputs(&mut self, task: RecordId) -> Step { todo!() }
    /// A function's main thread is blocked in get or wait, or no longer is. Not for actors.
    pub fn set_blocked(&mut self, blocked: bool) { todo!() }
}
/// A method cannot be cancelled by force.
#[derive(Debug)]
pub struct CannotForce;
