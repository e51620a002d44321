# A kept stage stayed for as long as its job

## How it showed

After the loss of a node, a shuffle's 24 results were passed in a list to a task with a large result. When all had ended, the nodes held 307 MiB, and not 87.

Found by a tester, by reading.

## The cause

A stage was kept while its results were pinned, which stood for having unfinished readers. A finished task's lineage pins a long list too. So does a named run, for
what it retains, and an actor that may be restarted, for its arguments.

## The fix

A result that the lineage holds counts as read. And every kept stage goes five minutes after the latest loss, whatever pins its results (`kept_stages.rs`).

## The cost

A second loss that comes over five minutes after the first now finds no kept stage, even if the next stage is still running.

## The test

`neither_lineage_nor_a_reader_that_never_ends_keeps_a_stage_for_ever` in `staged_faults/waves.rs`.
