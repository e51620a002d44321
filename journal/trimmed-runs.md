# Give space back by punching holes in runs, as a stage's readers finish

## The problem

Three shuffles in a chain took 3.88 times one stage's data on the disks, where one stage with its backups takes 2. There were two causes.

- **The owner freed nothing until the stage's last reader had ended.** An input list pins its records whole, since a ref for each of four
  million objects is what lists exist to avoid.
- **A node could free part of a file only by rewriting the rest.** On 100 machines, the end of one job had every machine write 45 MiB a second
  for 25 s with no new data. We infer that those were the other jobs' shares of mixed runs.

### The roofline, derived afterwards from recorded figures

One stage with its backups takes twice its data, and no chain with two copies can hold less. The chosen rule peaks at 2.12 times on the
disks.

## The choice

1. **A run is trimmed in place.** The store asks for a new file that has only the live pieces. The I/O threads make a new layout over the
   same blocks, and punch the holes when the store deletes the old name. The store already deletes a file only when no load needs it, so no
   read can meet a hole, and to the rest of the store a trim looks like a spill.
2. **The running lists release the indices that no unfinished task wants,** each time that an eighth of their tasks has stored a result, and only while some
   store is full. The records of a stage have equal counts, so the result is computed once and shared, and each holder gets one message.
3. **What shares its blocks with live pieces is still repacked:** at half of a file, or at an eighth once the disk is full.

A reader whose result has one copy releases nothing early. One failure would rerun it, and with its inputs gone that would rerun every map.
With two copies that takes two failures, and costs what it already did once the stage had ended.

## The options

The chain is 400 x 400 x 32 KiB, on four pinned cores of a machine at a load of 30 to 110, in the `quick` profile. Each figure is one run.

| | The disks' peak, over one stage | The nodes' CPU for one shuffle of 2 KiB pieces, seconds |
|---|---|---|
| Before | 3.88 | 35 |
| Sixteen steps, after any reader | 2.01 | 51, 63 |
| **Eight steps, after readers that store a result** | 2.12 | 41, and 30 without the kernel's cache |

The first row had a quieter machine. The second lost because a last stage, whose readers return a few bytes, paid for sixteen trims that lowered
no peak: `fallocate` was 6% of all samples. Another 12% went on searching the lists of indices of trimmed parts, so those are now kept as stretches.

We did not build a mask of freed pieces in each part. A dozen places read a part's contents, and a load that was already under way would have read zeros,
and reported them as damage.

## The price, and what is left

- In the chain, `fallocate` is 2.5% of all samples.
- Lists of refs that a task gets itself still pin their records to the end of the stage. An index stays while any running stage wants it, of any record.
- A file system without holes falls back on repacking.

## Measuring it again

```sh
python bench/out_of_core/run.py chain --no-floor
```
