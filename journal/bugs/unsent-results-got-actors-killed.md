# Results that waited for a paused driver got an idle actor killed

## How it showed

A driver with 40,000 queued calls, each of which returned 30 kB, was paused for 8 s. The node ran out of memory, and killed an actor that had nothing to do with them.

Found by a black-box test of memory.

## The cause

A small result travels in its report, and nothing bounded or spilled the reports that waited for an owner.

## The fix

An actor starts no call while 32 MiB of messages wait for its caller (`executor/call_pacing.rs`). One that has others' calls too is held back only while the node's memory is nearly full.

Two attempts were undone after a black-box test of them. The first stored small results behind a full channel. They then counted as large: a resumed run skipped their tasks, a full store failed them, and they could die with their node. The second held actors back for their job's commits, so a peer's stalled disk stopped every call.

## The cost

An actor runs no faster than such a caller takes its results. On a node that is nearly out of memory, the actor's other callers wait too, for as long as that lasts.

## The test

`tests/fixed_issues/short_pause_of_a_driver_kills_actors_for_its_unsent_results.py`.

In `tests/fixed_issues`: `resumed_run_skips_small_tasks_after_a_drivers_pause.py`, `short_pause_of_a_driver_fails_small_results_for_disk.py`, `small_results_that_were_ready_are_lost_after_a_drivers_pause.py`, `peers_stalled_disk_stops_an_actors_small_calls.py`.
