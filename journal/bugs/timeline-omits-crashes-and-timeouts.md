# `timeline` left out the tasks that timed out or whose worker died

## How it showed

Two tasks ran for a second. One then timed out, and the other's worker exited. The timeline had neither, and no title
said that anything was missing.

Found by an independent tester of operations.

## The cause

A node recorded a run only from the times in the worker's own report.

## The fix

When a worker exits or its program is stopped, the node records the runs that it had begun as failed. It takes each to
have begun when it was sent, or when the worker's previous run ended if that was later.

## The cost

Eight bytes for each task on a node. The start of such a run is an estimate. An actor's
[concurrent calls](timeline-omits-a-killed-actors-calls.md) were added later.

## The test

`test_runs_that_end_with_their_worker_are_shown_as_failed_and_calls_that_never_began_are_not` in
`tests/observability/test_timeline.py`.
