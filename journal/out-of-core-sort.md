# A ready task goes before those that were submitted after it

## The problem

A sort of 100-byte records with `copies=1` should take half of Ray's time. It wrote and read 1.8 times its data, and its files
peaked at 1.7 times, where Ray's peaked at 1.0. Each merged result has a task that checks it. Queues were in the order in which
tasks became ready, so every check waited behind all the merges, and every result was spilled and read back.

## The choice

A task that becomes ready is put before the first younger task among the first 16 of its queue. A fully sorted queue (not built)
would cost a million tasks that become ready in random order a search and a move each.

## The figures

4.2 GiB, four nodes of one CPU, 4 GiB for all. A `quick` build on four cores of a machine at a load of 70 to 100, whose disk
others were using. That is too noisy to trust a ratio to better than a third.

| | Maps and reducers | Seconds | The nodes' CPU seconds | The files' peak over the data |
|---|---|---|---|---|
| Ray | 32; 48; 56; 64; 100; 150 | 37; 18.9, 24.4; 21.1; 42; 72; stopped at 120 | | 1.0 |
| In order of readiness | 100; 200; 400 | 17.9; 15.7, 17.4; 18.6 | 23 to 27 | 1.7 |
| **Older tasks first** | 64; 100; 200; 300; 400 | 15.4; 13.6; 14.9; 13.5, 19.5; 14.8 | 11 to 17 | 0.8 to 1.0 |
| And huge pages in workers (not kept) | 64; 100; 200 | 12.5; 12.5; 10.7 | 10 to 12 | |

Best against best, that is 1.4 times as fast as Ray, and so a miss.

## What is left

The workers now take 70% of the time, and over 40% of theirs goes on faulting in and unmapping the sort's own arrays of 22 MB. NumPy
asks for huge pages for those. But the node's allocator turns huge pages off for its process, and workers inherit that, while
Ray's workers have them. The last row turned them on again with `prctl(PR_SET_THP_DISABLE, 0)` in the job. We did not keep it,
because on small virtual machines [a fresh huge page is six times as slow](store-memory.md), and we had none to measure a first job on.

## Measuring it again

```sh
python bench/out_of_core/run.py sort --no-floor --scale 0.55 --size 200
python bench/out_of_core/run.py sort --no-floor --scale 0.55 --size 48 --runtime ray
```
