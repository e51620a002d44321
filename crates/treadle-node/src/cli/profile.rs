//! `treadle jobs JOB --profile`.

use bytesize::ByteSize;
use treadle_core::protocol::profile::Spread;
use treadle_node::profile_view::{FunctionView, ProfileView, brief_time};

use super::{Error, say, text};

const HEADINGS: [&str; 12] = [
    "FUNCTION", "ATTEMPTS", "REPEATED", "FROM", "UNTIL", "RUNNING", "INPUT", "MEMORY", "QUEUED", "FETCHING", "SAVING",
    "SPILLED",
];

pub fn describe(profile: Option<&ProfileView>) -> Result<(), Error> {
    let Some(profile) = profile else {
        return say("This job has no profile. None of its tasks has ended, or it ran before Treadle kept profiles.");
    };
    say(text::escape_controls(&profile.verdict))?;
    profile.causes.iter().skip(1).try_for_each(|cause| say(text::escape_controls(&cause.sentence)))?;
    if !profile.account.is_empty() {
        say(format_args!("\n{}", profile.account))?;
    }
    say(format_args!("\n{}", text::table(HEADINGS, profile.functions.iter().map(cells))))?;
    let spilled = ByteSize(profile.spilled_bytes);
    say(format_args!(
        "\nA pair is the median and the greatest. With its puts and second copies, the job spilled {spilled}."
    ))
}

fn cells(FunctionView { profile, repeated, driver_start_us }: &FunctionView) -> [String; HEADINGS.len()] {
    let size = |bytes| ByteSize(bytes).to_string();
    let pair = |spread: Spread, format: fn(u64) -> String| match spread.max {
        0 => "-".to_owned(),
        max => format!("{} / {}", format(spread.median), format(max)),
    };
    [
        profile.name.to_string(),
        profile.attempts.to_string(),
        repeated.to_string(),
        brief_time(driver_start_us + profile.first_start_us),
        brief_time(driver_start_us + profile.last_end_us),
        pair(profile.running_us, brief_time),
        pair(profile.input_bytes, size),
        pair(profile.memory_bytes, size),
        pair(profile.queued_us, brief_time),
        pair(profile.fetching_us, brief_time),
        pair(profile.saving_us, brief_time),
        size(profile.spilled_bytes),
    ]
}
