# The flush after a group's removal overwrote a retry's file

## How it showed

A program gave up on a hung writer, removed its group, and wrote the same path again. 5 s later the old buffer overwrote the retry's closed file. The job succeeded.

Found by a black-box test of the actors.

## The cause

The writer's handle had gone out of scope, so it counted as dropped, and was flushed before its halt. The removal had long returned.

## The fix

[A later design](../debts.md) has replaced this fix.

That flush is undone, with its message `WasDropped`. Two repairs were weighed, and neither was built:

- To pass over a file whose size is beyond the descriptor's offset misses a retry that has yet to flush, or that has written less.
- To have the removal wait for the halt is sound, but the remover need not be the creator, and knows of neither the actor nor its worker.

The flush at a job's end can overwrite a retry's file in the same way, and always could. That is a known issue.

## The cost

[The bug that the flush had fixed](removal-cut-a-dropped-actor-short-unflushed.md) is open again. It loses only the buffers of an actor whose group the program has removed, and no closed file.

## The test

`tests/fixed_issues/removed_groups_hung_writer_overwrites_its_retrys_file.py`. The open case is `tests/fixed_issues/flush_at_a_jobs_end_overwrites_a_retrys_file.py`.
