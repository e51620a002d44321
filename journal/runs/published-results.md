# Published results under faults

A tester read [the design](../publishing.md) and tried it on real processes, from commit ab18035f, on one busy machine and with at most eleven nodes.
No read gave a wrong byte. The feature had changed no existing test or rule of the check.

## What broke

| Finding | Now |
|---|---|
| [Recovering the names deleted whole results](../bugs/recovering-names-deleted-published-results.md) | Fixed |
| [Publishing copied without a limit](../bugs/publishing-copied-without-a-limit.md) | Refused above 768 MiB |
| [Unfinished versions went one at a time](../bugs/unfinished-versions-went-one-at-a-time.md) | Fixed |
| A `ttl` of 1e13 s was listed as expiring in 1970 | Fixed, with no test |
| A placement group is accepted, and its reader gets `TaskPlacementGroupRemoved` | The manual says so |
| Seventeen killed jobs left seven pending versions in the registry, of about ten bytes each | Open. No node has heard of those versions, so none reviews them. |
| Nine killed remote drivers were only silent, and 2,000 parts stayed. Their own objects are among those. | Open. They may still be reading. |

## What held

- About sixty kinds of value were published, looked up and published again, and then read after a node's death, by local and by remote drivers. They included puts, actors'
  results, generators' items, nested refs, functions and classes that capture refs, slices of Arrow, pandas and Polars tables, and Dask's frames and bags.
  Failed and cancelled results, generators and ordinary actors' handles were refused. Another job also read Ray datasets. `treadle.tables` was not tried.
- Four remote jobs raced to publish, republish, look up, remove and expire three names that shared pieces, on stores of 16 MiB. Nodes were killed, drained,
  paused and cut off meanwhile. In two runs of 100 s, 5,300 operations gave no error, and the run that killed no driver left nothing.
- A reader kept a removed version through the restart of every node, through 45 s in which two holders were cut off, and for a rerun.
- Three lives of a resumed run each published other pieces of what they had adopted.
- With one disk of three stalled, a read took 3 s and a publishing job 6 s. On full disks, `publish` raised `OutOfDiskError` and the last version stayed.
- Without a majority nothing was deleted, and the last node's drain refused to end.
- Losing two nodes of seven at once lost 7 pieces of 107, with final errors. The rest were read.
- 3,000 names expired on time, as did those of a publisher whose clock was decades off. The nodes' clocks were not set.
- Names with control characters, dashes and shell syntax were listed and removed as text.

## The cost to a job that publishes nothing

Release builds of 9677b56d and of the tested code ran in turn on four cores, at a load of about 100. They also differ in other changes, and the noise would hide a tenth.

| | Before | After |
|---|---|---|
| `bench/shuffle.py --size 700 --seed 1 --defer-check`, CPU seconds | 4.16, 4.54, 4.70 | 4.20, 4.30, 4.51 |
| The same, by the clock | 1.28, 1.65, 1.75 s | 1.26, 1.60, 1.48 s |
| `bench/micro.py task_round_trips tasks_from_one_driver small_puts`, CPU seconds | 3.55, 4.58, 3.87 | 4.02, 3.75, 3.88 |
