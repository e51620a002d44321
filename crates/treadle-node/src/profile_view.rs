//! A job's profile as users see it, and the causes of slowness that it shows. These types are also the JSON of
//! `treadle jobs JOB --profile`.
//!
//! A cause is named only if it has cost at least a twentieth of the time in which the job ran tasks. A kill for memory always is.

use std::cmp::Reverse;
use std::sync::Arc;

use bytesize::ByteSize;
use serde::Serialize;
use treadle_core::job_history::JobRecord;
use treadle_core::protocol::profile::{DriverTime, FunctionProfile, NotableRun, Profile};

const LEAST_SHARE_OF_JOB: f64 = 0.05;
/// Every job spends some time in its driver, so that is named only from this share of the whole.
const LEAST_SHARE_OF_DRIVER: f64 = 0.25;
/// A task that has this many times the median input, and takes this many times the median time, has a hot key.
const HOT_INPUT_RATIO: u64 = 3;
const HOT_TIME_RATIO: u64 = 2;
const LEAST_HOT_INPUT_BYTES: u64 = 64 << 10;
const LEAST_COST_OF_HOT_KEY_US: u64 = 100_000;
const STRAGGLER_RATIO: u64 = 4;
/// A worker's first task may take nearly this much longer than the rest, since it imports the libraries.
const LEAST_UNEXPLAINED_US: u64 = 1_000_000;

#[derive(Debug, Default, Serialize)]
pub struct ProfileView {
    /// The likeliest cause in a sentence, or that there is none.
    pub verdict: String,
    /// The dearest cause comes first.
    pub causes: Vec<Cause>,
    /// The functions in the order in which they began. One that several of a job's drivers ran is listed for each.
    pub functions: Vec<FunctionView>,
    pub spilled_bytes: u64,
    /// The lives of all the job's drivers together, and the same in a sentence. That is empty if they are not known.
    pub time: DriverTime,
    pub account: String,
}

#[derive(Debug, Serialize)]
pub struct FunctionView {
    #[serde(flatten)]
    pub profile: FunctionProfile,
    pub repeated: u64,
    /// When the function's driver started, counted from the start of the job.
    pub driver_start_us: u64,
}

#[derive(Debug, Serialize)]
pub struct Cause {
    pub kind: CauseKind,
    pub function: Option<Arc<str>>,
    pub node: Option<String>,
    /// A rough estimate, which serves to rank the causes.
    pub cost_us: u64,
    pub sentence: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CauseKind {
    HotKey,
    SlowMachine,
    Straggler,
    Spill,
    OutOfMemory,
    Driver,
    Room,
}

impl ProfileView {
    /// `parts` are all the records of the job whose first record is `main`. Returns `None` if none has a profile.
    pub fn of(main: &JobRecord, parts: &[&JobRecord]) -> Option<Self> {
        let mut view = Self::default();
        for JobRecord { profile, progress, started_at, .. } in parts {
            view.spilled_bytes += profile.spilled_bytes;
            view.time.tasks_us += profile.time.tasks_us;
            view.time.driver_us += profile.time.driver_us;
            view.time.room_us += profile.time.room_us;
            view.time.unplaced_us += profile.time.unplaced_us;
            view.causes.extend(causes_in(profile));
            view.functions.extend(profile.functions.iter().filter(|it| it.attempts > 0).map(|function| {
                let counts = progress.functions.iter().find(|it| it.name == function.name);
                FunctionView {
                    profile: function.clone(),
                    repeated: counts.map_or(0, |it| it.tasks.repeated),
                    driver_start_us: started_at.0.saturating_sub(main.started_at.0),
                }
            }));
        }
        view.functions.sort_by_key(|function| function.driver_start_us + function.profile.first_start_us);
        // A job that has run no task has no profile, however long its driver has lived.
        let has_tasks = view.time.driver_us < view.time.total_us();
        view.causes.extend(time_without_tasks(view.time).filter(|_| has_tasks));
        view.account = account_of(view.time);
        view.causes.sort_by_key(|cause| Reverse(cause.cost_us));
        let none = "No hot key, slow machine, straggler or spilling stands out.";
        view.verdict = view.causes.first().map_or(none, |cause| &cause.sentence).to_owned();
        (!view.functions.is_empty() || view.spilled_bytes > 0 || !view.causes.is_empty()).then_some(view)
    }
}

fn account_of(time: DriverTime) -> String {
    let parts = [
        (time.tasks_us, "with tasks on the nodes"),
        (time.driver_us, "in the driver's own code"),
        (time.room_us, "waiting for room"),
        (time.unplaced_us, "with tasks that waited for a suitable node, a retry or an input"),
    ];
    let parts =
        parts.iter().filter(|(micros, _)| *micros > 0).map(|(micros, what)| format!("{} {what}", brief_time(*micros)));
    match time.total_us() {
        0 => String::new(),
        total_us => format!("The job's {}: {}.", brief_time(total_us), Vec::from_iter(parts).join(", ")),
    }
}

fn time_without_tasks(time: DriverTime) -> impl Iterator<Item = Cause> {
    let causes = [
        (
            CauseKind::Driver,
            time.driver_us,
            LEAST_SHARE_OF_DRIVER,
            "The driver",
            "in its own code, with no task unfinished",
        ),
        (CauseKind::Room, time.room_us, LEAST_SHARE_OF_JOB, "A full cluster", "waiting for room that other jobs held"),
    ];
    causes.into_iter().filter_map(move |(kind, cost_us, least_share, title, how)| {
        let sentence =
            format!("{title}: the job spent {} of its {} {how}.", brief_time(cost_us), brief_time(time.total_us()));
        let cause = Cause { kind, function: None, node: None, cost_us, sentence };
        (cost_us >= LEAST_UNEXPLAINED_US.max((least_share * time.total_us() as f64) as u64)).then_some(cause)
    })
}

fn causes_in(profile: &Profile) -> Vec<Cause> {
    let functions = || profile.functions.iter().filter(|function| function.attempts > 0);
    let (start, end) = (functions().map(|it| it.first_start_us).min(), functions().map(|it| it.last_end_us).max());
    let span_us = end.unwrap_or(0).saturating_sub(start.unwrap_or(0));
    let mut causes: Vec<Cause> = functions().flat_map(|it| [hot_key(it), slow_machine(it)]).flatten().collect();
    causes.extend(spill(profile, span_us));
    causes.sort_by_key(|cause| Reverse(cause.cost_us));
    causes.extend(functions().filter_map(straggler));
    // A slow machine is named once, and explains the stragglers on it.
    let mut named = Vec::<Cause>::new();
    for cause in causes.into_iter().filter(|cause| cause.cost_us as f64 >= LEAST_SHARE_OF_JOB * span_us as f64) {
        let is_on_slow_machine = named.iter().any(|it| it.kind == CauseKind::SlowMachine && it.node == cause.node);
        named.extend((cause.kind == CauseKind::HotKey || !is_on_slow_machine).then_some(cause));
    }
    named.extend(profile.functions.iter().filter_map(out_of_memory));
    named
}

impl Cause {
    fn new(kind: CauseKind, function: &FunctionProfile, node: &str, cost_us: u64, sentence: String) -> Self {
        Self { kind, function: Some(function.name.clone()), node: Some(node.to_owned()), cost_us, sentence }
    }
}

fn has_hot_input(function: &FunctionProfile, run: &NotableRun<String>) -> bool {
    run.input_bytes >= LEAST_HOT_INPUT_BYTES.max(HOT_INPUT_RATIO * function.input_bytes.median)
}

fn hot_key(function: &FunctionProfile) -> Option<Cause> {
    let took_us = |run: &NotableRun<String>| run.running_us + run.fetching_us;
    let hot = function.longest.iter().chain(&function.largest).filter(|run| has_hot_input(function, run));
    let (run, usual_us) =
        (hot.max_by_key(|run| took_us(run))?, function.running_us.median + function.fetching_us.median);
    let cost_us = took_us(run).saturating_sub(usual_us);
    let sentence = format!(
        "A hot key: one call of {} had {} of input where the median call had {}, and took {} where that took {}.",
        function.name,
        ByteSize(run.input_bytes),
        ByteSize(function.input_bytes.median),
        brief_time(took_us(run)),
        brief_time(usual_us),
    );
    (took_us(run) >= HOT_TIME_RATIO * usual_us && cost_us >= LEAST_COST_OF_HOT_KEY_US)
        .then(|| Cause::new(CauseKind::HotKey, function, &run.node, cost_us, sentence))
}

fn slow_machine(function: &FunctionProfile) -> Option<Cause> {
    let slow = function.slow_node.as_ref().filter(|slow| slow.excess_us >= LEAST_UNEXPLAINED_US)?;
    let others = match slow.other_slow_nodes {
        0 => String::new(),
        count => format!(" It is the worst of {} slow nodes.", count + 1),
    };
    let sentence = format!(
        "A slow machine: {} calls of {} on the node at {} took {:.1} times as long as calls with as much input elsewhere.{others}",
        slow.attempts,
        function.name,
        slow.node,
        slow.time_percent as f64 / 100.0,
    );
    // The node may have run many calls at once, but cannot have lost more of the stage than this.
    let stage_us = function.last_end_us.saturating_sub(function.first_start_us);
    let cost_us = slow.excess_us.min(stage_us - stage_us * 100 / slow.time_percent.max(100));
    Some(Cause::new(CauseKind::SlowMachine, function, &slow.node, cost_us, sentence))
}

/// A long call is a straggler only if its stage waited for it. An actor's calls need not be alike, so none of them is one.
fn straggler(function: &FunctionProfile) -> Option<Cause> {
    let run = function.longest.as_ref().filter(|run| !function.is_of_actor && !has_hot_input(function, run))?;
    let usual_us = function.running_us.median;
    let cost_us = run.running_us.saturating_sub(usual_us + function.last_end_us.saturating_sub(run.end_us));
    let sentence = format!(
        "A straggler: one call of {} ran for {} on the node at {} where the median call ran for {}. Their inputs were {} and {}.",
        function.name,
        brief_time(run.running_us),
        run.node,
        brief_time(usual_us),
        ByteSize(run.input_bytes),
        ByteSize(function.input_bytes.median),
    );
    (run.running_us >= STRAGGLER_RATIO * usual_us && cost_us >= LEAST_UNEXPLAINED_US)
        .then(|| Cause::new(CauseKind::Straggler, function, &run.node, cost_us, sentence))
}

fn out_of_memory(function: &FunctionProfile) -> Option<Cause> {
    let sentence = format!(
        "Out of memory: {} was killed for it {}, which wasted {}.",
        function.name,
        if function.memory_kills == 1 { "once".to_owned() } else { format!("{} times", function.memory_kills) },
        brief_time(function.killed_us),
    );
    let (kind, name, cost_us) = (CauseKind::OutOfMemory, Some(function.name.clone()), function.killed_us);
    (function.memory_kills > 0).then_some(Cause { kind, function: name, node: None, cost_us, sentence })
}

/// A full store makes results wait for room, and inputs wait for the disk.
fn spill(profile: &Profile, span_us: u64) -> Option<Cause> {
    let total = |of: fn(&FunctionProfile) -> u64| profile.functions.iter().map(of).sum::<u64>() as f64;
    let waited_us = total(|function| function.fetching_us.total + function.saving_us.total);
    let share = waited_us / (waited_us + total(|function| function.running_us.total)).max(1.0);
    let maker = profile.functions.iter().find(|function| function.spilled_bytes > profile.spilled_bytes / 2);
    let sentence = format!(
        "Spilling: the stores were full, and {} went to disk{}. Tasks spent {:.0}% of their time fetching inputs and saving results.",
        ByteSize(profile.spilled_bytes),
        maker.map_or_else(String::new, |function| format!(", mostly results of {}", function.name)),
        share * 100.0,
    );
    let (function, cost_us) = (maker.map(|function| function.name.clone()), (span_us as f64 * share) as u64);
    (profile.overflowed_bytes as f64
        > LEAST_SHARE_OF_JOB * total(|function| function.input_bytes.total).min(profile.spilled_bytes as f64))
    .then_some(Cause { kind: CauseKind::Spill, function, node: None, cost_us, sentence })
}

/// Formats microseconds with two or three digits.
pub fn brief_time(micros: u64) -> String {
    let seconds = micros as f64 / 1e6;
    match micros {
        0 => "0".to_owned(),
        1..1000 => format!("{micros} µs"),
        1000..10_000 => format!("{:.1} ms", seconds * 1e3),
        10_000..1_000_000 => format!("{:.0} ms", seconds * 1e3),
        1_000_000..120_000_000 => format!("{seconds:.1} s"),
        120_000_000..7_200_000_000 => format!("{:.1} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

#[cfg(test)]
mod tests {
    use treadle_core::protocol::ids::NodeId;
    use treadle_core::protocol::profile::{Measurements, Micros, Run, Usage};

    use super::CauseKind::*;
    use super::*;

    /// Four nodes run ten tasks each. `task` is given the node and the turn, and returns the seconds and the MiB of input.
    fn stage(saving_us: u32, task: impl Fn(u64, u64) -> (u64, u32)) -> Measurements {
        let mut measurements = Measurements::default();
        for node in 1..=4 {
            let mut reported_us = 0;
            for (seconds, input_mib) in (0..10).map(|turn| task(node, turn)) {
                let usage = Usage { input_kib: input_mib << 10, saving: Micros(saving_us), ..Usage::default() };
                let (node, took_us) = (NodeId::from_bits(node), seconds * 1_000_000);
                reported_us += took_us + u64::from(saving_us);
                measurements.add_run("f", Run { node, is_of_actor: false, ready_us: 0, reported_us, took_us, usage });
            }
        }
        measurements
    }

    fn kinds(measurements: &Measurements) -> Vec<CauseKind> {
        causes_in(&measurements.profile(|node| node.to_string())).iter().map(|cause| cause.kind).collect()
    }

    #[test]
    fn equally_long_tasks_are_told_apart_by_their_input_and_their_neighbours() {
        assert_eq!(kinds(&stage(0, |node, turn| (2 + (node + turn) % 3, 8))), []);
        assert_eq!(kinds(&stage(0, |node, turn| if (node, turn) == (2, 9) { (20, 80) } else { (2, 8) })), [HotKey]);
        assert_eq!(kinds(&stage(0, |node, turn| if (node, turn) == (2, 9) { (20, 8) } else { (2, 8) })), [Straggler]);
        assert_eq!(kinds(&stage(0, |node, _| if node == 2 { (20, 8) } else { (2, 8) })), [SlowMachine]);
        assert_eq!(kinds(&stage(0, |node, _| if node == 2 { (20, 80) } else { (2, 8) })), [HotKey]);
        assert_eq!(kinds(&stage(0, |node, turn| if (node, turn) == (2, 9) { (2, 80) } else { (2, 8) })), []);
    }

    #[test]
    fn a_straggler_is_shown_with_its_input_since_a_shared_table_can_hide_a_hot_key() {
        let measurements = stage(0, |node, turn| if (node, turn) == (2, 9) { (20, 70) } else { (2, 50) });
        let causes = causes_in(&measurements.profile(|node| node.to_string()));
        assert!(causes[0].sentence.contains("70.0 MiB"), "{causes:?}");
    }

    #[test]
    fn spilling_is_named_only_if_a_store_was_full_and_tasks_waited() {
        for (saving_us, has_overflowed, expected) in
            [(900_000, true, &[Spill][..]), (900_000, false, &[]), (900, true, &[])]
        {
            let mut measurements = stage(saving_us, |_, _| (2, 8));
            measurements.add_spill(Some("f"), 1 << 30, has_overflowed);
            assert_eq!(kinds(&measurements), expected);
        }
    }
}
