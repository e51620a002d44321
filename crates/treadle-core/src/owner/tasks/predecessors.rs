//! Keeps a restarted actor from dying for a name that its own earlier instance still has.
//!
//! A halted instance's process stays for the tasks that it submitted, and its groups and actors keep their names meanwhile. The new
//! constructor does not wait for such a name, since it may mean to catch the error and use the holder. But if it fails for that, it
//! runs once more when the earlier process has gone.

use super::Tasks;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::member::Health;

#[derive(Debug, Default)]
pub(super) struct Predecessors {
    /// The process of each restarted actor's last instance, until a constructor has waited for it.
    of_actors: Map<RecordId, OwnerId>,
    awaited: Map<RecordId, Vec<OwnerId>>,
}

impl Predecessors {
    pub fn forget(&mut self, id: RecordId) {
        if !self.of_actors.is_empty() || !self.awaited.is_empty() {
            self.of_actors.remove(&id);
            self.awaited.remove(&id);
        }
    }
}

impl Tasks {
    pub fn note_predecessor(&mut self, actor: RecordId, process: OwnerId) {
        self.predecessors.of_actors.insert(actor, process);
    }

    /// A constructor has found a name taken in `worker`, which may itself have other names. Returns whether it is to run again.
    pub(super) fn await_predecessor(&mut self, ctx: &mut Context, id: RecordId, worker: Option<OwnerId>) -> bool {
        let Some(process) = self.predecessors.of_actors.remove(&id) else { return false };
        self.predecessors.awaited.insert(id, worker.into_iter().chain([process]).collect());
        self.parked.back_off_further(ctx.now(), id.serial);
        let class = self.table[id].template.name.trim_end_matches(".__init__");
        ctx.warn(format!(
            "Actor {class} ({id}) found a name taken as it restarted. Its constructor runs again once its earlier process \
             has exited, which waits for the tasks and calls that it submitted. To restart at once, make the name unique."
        ));
        true
    }

    /// Whether a parked constructor must stay parked.
    pub(super) fn waits_for_predecessor(&mut self, ctx: &Context, id: RecordId) -> bool {
        let is_there =
            self.predecessors.awaited.get(&id).into_iter().flatten().any(|&it| ctx.health(it) < Health::GivenUp);
        if !is_there {
            self.predecessors.awaited.remove(&id);
        }
        is_there
    }

    /// The processes whose deaths this process must hear of.
    pub fn awaited_predecessors(&self) -> impl Iterator<Item = OwnerId> {
        self.predecessors.awaited.values().flatten().copied()
    }
}
