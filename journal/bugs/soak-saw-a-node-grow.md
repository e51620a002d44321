# A soak saw a node's memory grow by 4 MiB

## How it showed

A node's private memory rose from 17 to 21 MiB in a soak of 35 minutes on busy cores.

Found by the soak.

## The cause

A build that counted its allocations grew by 3.7 MiB until the job history had its 2,000 records, and was level for the
ten minutes after that. [The log of soaks](../runs/soaks.md) has the figures.

## The fix

The history is bounded, and needs none. One of three nodes was still rising slowly at first, but in
[a later soak that held the history equal](../runs/soaks.md#with-the-history-held-equal-the-heap-is-nearly-level) the heaps were nearly level.

## The cost

None. A soak that is so slow that the history is still filling after its first quarter can fail on this.

## The test

`make soak`, and `a_full_table_keeps_the_latest_jobs_even_if_an_old_disk_offers_earlier_ones` for the bound.
