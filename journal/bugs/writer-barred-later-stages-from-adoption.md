# A task that wrote output barred all later stages from adoption

## How it showed

A script loaded four tables, wrote them with `to_parquet`, and computed a further stage. The next life ran that stage again. So it did after `to_csv`, `write_table`, `makedirs` and `TemporaryDirectory`.

Found by a tester of [the fix for listings](resume-missed-a-listing.md), before which all five were adopted.

## The cause

Each of those examines the place that it writes to, which is new. That counted against the worker for good.

## The fix

What an attempt that wrote files has only listed, examined or missed is not held against later attempts. A file that it has opened for reading still is, and so is all that any other attempt has seen.

That left a gap: a task that both writes and leaves such a listing in a global. Those looks are now [compared in the next life](resume-missed-what-a-later-life-changed.md),
so a writer that looks for its file before it writes it does cost its worker's later tasks their adoption again.

## The cost

One more `statx` for each look at a new path, in watched workers only.

## The test

`test_a_task_that_writes_output_costs_no_later_task_of_its_worker_its_adoption`.
