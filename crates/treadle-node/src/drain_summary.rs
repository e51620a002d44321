//! Says in words what a drain is waiting for, and what its node has left behind.

use bytesize::ByteSize;
use treadle_core::protocol::report::DrainReport;

/// Returns what went with a node that has left, if anything did.
pub fn lost(report: &DrainReport) -> Option<String> {
    let only_copies =
        (report.last_copy_bytes > 0).then(|| format!("{} of only copies", ByteSize(report.last_copy_bytes)));
    let exited = report.abandoned_workers.saturating_sub(report.needed_workers);
    let unfinished = counted(exited, "worker", "").map(|it| format!("the unfinished tasks and the actors of {it}"));
    list([only_copies, needed_workers(report), unfinished, undelivered_stops(report)].into_iter().flatten())
}

/// Adds to [`lost`] what the other nodes can make up for.
pub fn left_behind(report: &DrainReport) -> Option<String> {
    list(lost(report).into_iter().chain(unmoved_copies(report)))
}

pub fn unmoved_copies(report: &DrainReport) -> Option<String> {
    let bytes = report.bytes_to_move.saturating_sub(report.last_copy_bytes);
    (bytes > 0).then(|| format!("{} of objects that other nodes have too, and will copy again", ByteSize(bytes)))
}

pub fn work(report: &DrainReport) -> impl Iterator<Item = String> {
    let kinds = [
        counted(report.retryable_tasks, "task", " that can run again elsewhere at no cost in retries"),
        counted(report.unretryable_tasks, "task", " that cannot be retried"),
        counted(report.actors, "actor", " whose state has no copy"),
        counted(report.submitted_jobs, "submitted job", " that cannot move to another node"),
    ];
    kinds.into_iter().flatten()
}

pub fn undelivered_results(report: &DrainReport) -> Option<String> {
    counted(report.undelivered_results, "result", " that a driver or worker has not acknowledged")
}

pub fn undelivered_stops(report: &DrainReport) -> Option<String> {
    counted(report.undelivered_stops, "call", " of kill() or cancel() that no other node has heard of")
}

pub fn needed_workers(report: &DrainReport) -> Option<String> {
    counted(report.needed_workers, "worker", " with futures that other processes still need")
}

fn counted(count: usize, noun: &str, rest: &str) -> Option<String> {
    (count > 0).then(|| format!("{count} {noun}{}{rest}", if count == 1 { "" } else { "s" }))
}

pub fn list(items: impl Iterator<Item = String>) -> Option<String> {
    items.reduce(|list, item| format!("{list}, and {item}"))
}
