# Small results got their driver killed

## How it showed

A driver limited to 512 MiB kept the refs of 20,000 results of 30 kB, and the kernel killed it.

Found by a black-box test of memory limits.

## The cause

An owner kept up to 512 MiB of small values, whatever its memory.

## The fix

A driver keeps an eighth of its memory, between 16 and 512 MiB, and stores the rest.
The first version held workers to their share too. An independent test found that an actor's 100,000 small puts then took 20 s, and not one.

## The cost

A driver with under 4 GiB begins to store small values sooner, and each small put is then about fifty times as slow.

## The test

`tests/fixed_issues/small_results_that_nobody_reads_get_their_driver_killed.py`.
