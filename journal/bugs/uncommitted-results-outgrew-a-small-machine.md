# Results that waited for a slow disk outgrew a small machine

## How it showed

Four nodes with stores of 96 MiB shared 1 GiB and a volume of 125 MB a second. A shuffle of 32 KiB pieces had 1 to 10 workers killed, and one of 1 MiB pieces did not finish.

Found by `python bench/out_of_core/run.py 32KiB 1MiB --cloud-disk --shrink 4`.

## The cause

Each node held 210 MiB. A job may have half a store of uncommitted results, and one more task's. Their commits keep them in memory even once they are spilled, and the
other nodes hold as much again in stripes. That allowance did not shrink when the machine was short. Spills in a shortage could also go to the kernel's cache, where up to
96 MiB were being written back.

The job of 1 MiB pieces does not fit at all. A map needs 176 MiB and makes two copies of 88, and four nodes that take themselves for four machines run four at once. It now ends
with `OutOfMemoryError` in about a minute.

## The fix

In a shortage the allowance is an eighth as large, and runs bypass the kernel's cache. The first job then had nothing killed.

## The cost

On a machine that is short of memory, a map with a large result no longer overlaps with the commit of the one before. The job took 53 s, against 49 and 51 with kills.

## The test

`a_shortage_of_memory_holds_tasks_back_for_fewer_uncommitted_results`, in the executor's tests.
