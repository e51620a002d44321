# Relayed lineage doubled in each round while the driver was paused

## How it showed

Three actors returned refs of stored results to each other while their driver was paused. After a dozen calls each had nearly
1 GiB of memory, and a call took seconds.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An heir that stands in for a slow driver treats the lineage that it is sent as its own, and so sends it on to its own heirs.
Those included the workers that it had come from, and each of them queued it again.

## The fix

A worker queues each part of another creator's lineage once, and never a part of its own (`inheritance/bequests.rs`).

## The cost

None.

## The test

`test_workers_that_return_refs_to_each_other_go_on_in_little_memory_while_their_driver_is_paused`.
