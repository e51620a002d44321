//! The end of a task that was held back because an earlier life of its run may have finished it: it is adopted, or it runs.

use super::Tasks;
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::RecordId;

impl Tasks {
    pub fn release_held(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, id: RecordId) {
        self.table[id].is_held = false;
        placement.on_submitted(ctx, id.serial, &self.table[id].template);
        self.advance(ctx, objects, placement, id);
    }

    /// Finishes a held task as if an attempt had given this result.
    pub fn adopt(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        (state, digest): (RecordState, u64),
    ) {
        // The lineage knows a task's inputs only by their list.
        if self.has_inline_inputs(id) {
            self.replace_inline_inputs_with_list(ctx, objects, id);
        }
        (self.table[id].digest, self.table[id].attempts) = (digest, 1);
        if let RecordState::Stored(locations) = &state {
            self.table[id].attempts += locations.attempt.0;
            placement.on_adopted(ctx, locations);
        }
        self.resolve(ctx, objects, id, state);
        self.finish(ctx, objects, placement, id, true);
    }
}
