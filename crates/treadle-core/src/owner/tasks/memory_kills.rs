//! Ends the retries of an actor's call or constructor that keeps being killed for memory, whoever makes those retries.
//!
//! Such a kill is reported as the actor's death, which this process or a library above it answers by trying again. So the kills are
//! counted for each call, and for each method since it last returned. A task needs none of this, since it fails once it has not fitted alone.

use super::Tasks;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::AttemptId;
use crate::protocol::message::AttemptResult;
use crate::protocol::task::Kind;
use crate::protocol::time::Time;

/// The first kill may be for what earlier calls have leaked, and the next for what ran beside the call.
const MOST_KILLS: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct MemoryKills {
    /// By serial.
    of_calls: Map<u64, u32>,
    of_methods: Map<String, Streak>,
    /// The attempts that end with this reason once they are reported.
    last_tries: Map<AttemptId, String>,
}

#[derive(Debug, Default)]
struct Streak {
    kills: u32,
    /// When the latest that counts became known. A call that was ready before then is no retry.
    killed_at: Time,
}

impl Tasks {
    /// The attempt's worker has been killed for memory. Its report, if it gets one, follows.
    pub fn on_killed_for_memory(&mut self, ctx: &mut Context, attempt_id: AttemptId, reason: String) {
        let id = attempt_id.record;
        let Some(task) = self.table.get(id).filter(|it| it.template.kind != Kind::Function) else { return };
        let MemoryKills { of_calls, of_methods, last_tries } = &mut self.memory_kills;
        of_calls.retain(|&serial, _| self.table.get(ctx.own_record(serial)).is_some());
        last_tries.retain(|&it, _| self.in_flight.contains(it));
        let streak = of_methods.entry(task.template.name.clone()).or_insert_with(|| {
            ctx.warn(format!("{reason}. This is said only once, and `treadle jobs --profile` counts every such kill."));
            Streak::default()
        });
        if task.ready_at >= streak.killed_at {
            *streak = Streak { kills: streak.kills + 1, killed_at: ctx.real_now() };
        }
        let of_call = of_calls.entry(id.serial).or_default();
        *of_call += 1;
        if streak.kills.max(*of_call) >= MOST_KILLS {
            last_tries.insert(attempt_id, format!("{reason}. That has happened {MOST_KILLS} times in a row"));
        }
    }

    /// Returns the result that counts for an attempt which is being reported.
    #[inline]
    pub(super) fn heed_memory_kills(&mut self, attempt_id: AttemptId, result: AttemptResult) -> AttemptResult {
        let MemoryKills { of_calls, of_methods, last_tries } = &mut self.memory_kills;
        if of_methods.is_empty() {
            return result;
        }
        let reason = last_tries.remove(&attempt_id);
        if let (AttemptResult::Succeeded(_), Some(task)) = (&result, self.table.get(attempt_id.record)) {
            of_calls.remove(&attempt_id.record.serial);
            of_methods.get_mut(&task.template.name).into_iter().for_each(|streak| streak.kills = 0);
            return result;
        }
        reason.map_or(result, |reason| AttemptResult::failed(Failure::OutOfMemory { reason }))
    }
}
