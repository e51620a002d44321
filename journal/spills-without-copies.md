# Spill backups as they lie, and hand readers slices of their bands

## The problem

In the heavy night a machine of one core writes 12 GB and reads 6, and its CPU is the limit. With [merged runs](merged-runs.md) the I/O threads copied every byte that
they wrote and every byte that they read, which is three copies for each byte of a shuffle. A read of over 16 MiB also made a request for each piece.

## The roofline

The disk moves the bytes itself, so only the order of the stripes needs a copy. That is one for each byte, and the kernel's work to pin each page.

## The choice

1. **Only what a node's own readers will want is merged.** The rest of a backup is placed in the file so that it lies in its blocks as it does in its pages, and is written from there. Its ragged ends are copied, and join it in one `pwritev`.
2. **A reader gets slices of the band** if it takes an eighth of it. Pieces of 256 KiB that are not merged are read straight into their buffers.
3. **Bulk reads from the local disk are a queue of extents,** of which two steps are under way.
4. **Large pieces that have one reader are loaded into the pool.** Shared memory is always fresh pages.
5. **The kernel's cache is used only if the disk takes under 200 MiB a second for each CPU.**
6. **A stripe of one piece goes into a run.** It had a file of its own, which is thousands of files for a hot index.

## What each gained

These are samples of `perf` at 199 a second, on four pinned cores of a machine at a load of 70 to 110, in the `quick` profile. The clock varied twofold from run to run, with other programs'
use of the disk, so only the samples and counts mean much.

| Change | Job | What was counted | Before | After |
|---|---|---|---|---|
| All | 1,000 x 800 x 10 KiB, uneven | The I/O threads | 1,913 | 1,087 |
| 1 and 2 | | Of those, copying | 689 | 234 |
| 2 | | Copying on the way to the worker, which now reads cold memory | 218 | 357 |
| 4 and 5 | 88 x 88 x 1 MiB | The I/O threads | 2,665 | 633 |
| 4 | | Of those, fresh pages | 1,142 | Under 2 |
| 5 | 2,000 x 2,000 x 2 KiB | Reads and writes in the kernel | 2,033 | 569 |

The third change was not measured by itself, nor was the sixth. In another run of the last row other programs slowed the disk, the cache was used, and the count was 2,143.

On the limited volume, with `--shrink 2`, three times the data take 98 s. Halving the stores halves the runs, and so the reads.

| Case | Seconds | Read over data | Mean read, KiB |
|---|---|---|---|
| 2 KiB | 96.9 | 1.09 | 252 |
| 32 KiB | 94.6 | 0.93 | 294 |
| 1 MiB | 90.9 | 0.88 | 343 |
| Tall | 100.9 | 1.19 | 192 |

## Bands that were loaded twice

Counting the nodes' own reads showed up to 1.4 times the data. A log of every band gave three causes. The table above was measured before their cures.

| Cause | Cure | Case | Read over data, before | After |
|---|---|---|---|---|
| The bands at the ends of a long column wait for a whole bulk read, and push each other out. | A bulk read has no bands where columns average 256 KiB. | Tall | 1.09 | 0.92 |
| | | Tall, a half | 1.40, 1.39 | 1.24 |
| A band that has widened goes back over what has been read. | It begins where the last one ended. | 2 KiB | 1.30 | 1.22, 1.18 |
| Some reducers' inputs are read twice, and their band had just been dropped. | A file's last band stays until the next is used up. | 2 KiB | 1.22, 1.18 | 0.97 |

The first cure shortens the tall job's mean read from 491 KiB to 195, or 228 with each 16 MiB of the list sorted by file. We did not find out why those inputs are read twice.

## Wrong guesses

We had merged backups because their pieces are read by column after a failure. With one of four nodes killed before the reducers began, on the limited volume, those reducers and the
repair now took 39 s against 55, in 86,000 reads against 78,000. The repair gains more than the readers lose.

## What is left

- **The core loop still looks up each piece once,** and twice if the read is bulk. That is a miss of the CPU's cache: under 1% of all samples at 10 KiB, and 2% at 2 KiB.
- **A fetch from another node still has a request for each piece.** In the worst job for that, 2 KiB pieces with `copies=1`, the requests were about 3% of all samples and the lookups
  another 3%. We judged that too little for a second set of rules about failing holders.
- A slice keeps its band in memory until its reader has it, which is at most eight times its size.
- About half of what the kernel does for direct I/O is pinning small pages.

## Measuring it again

```sh
python bench/out_of_core/rig.py --gib-each 1.75 python bench/shuffle.py --address auto --size 1000 --reduces 800 --mean-bytes 10240
python bench/out_of_core/run.py 2KiB 32KiB 1MiB tall --cloud-disk --shrink 2
```
