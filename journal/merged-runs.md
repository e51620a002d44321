# Merge spilled stripes into runs, by index and then by task, and read them in bands

## The problem

At d757a03a a spilled shuffle made a file for each stripe, and one `pread` for each piece. A stress test counted 87,519 files
and 2.4 million disk reads of 10 KiB for 20,000 x 200, and two to three times the data was read, since only the kernel's
read-ahead made reads large. One spilled stripe also sent every piece of a list through a request of its own on the core loop.

## The roofline

The disk must take two copies and give one back. For 7.6 GiB that is 11 s on the fast disk, and 196 s on a volume of 125 MB
and 3,000 operations a second. On that volume a read must be 42 KB to keep up.

Reducers read columns, and maps write rows. With *M* stripes appended as they are and *B* bytes of memory for reading
ahead, a read can be no larger than *B / M*. With a store of 384 MiB, of which a fifth is free, that is 40 KiB for 2,000 maps
and 4 KiB for 20,000. If *k* stripes are ordered by index in one file, it is *k* times as large. A run of an eighth of the
store gives about 75 files for either job, and so reads of 512 KiB.

## The choice

1. **Parts of many pieces are merged as they are spilled,** into runs of an eighth of the store, up to 128 MiB. Parts
   whose pieces average over 256 KiB keep a file each. Backups are merged like stripes. We had planned a plain log for them,
   but a backup holds its node's own stripe, which is read at once, and after a failure the rest is read by column too.
2. **The store does not know the order.** It addresses a run as if its parts lay back to back, and `RunLayout` translates on
   the I/O threads, for 4 bytes a piece. So repair, scrubbing, compaction and the marking of damage did not change at all.
3. **Bands are a cache in the I/O layer,** and not a plan made from the queue of readers. Arguments, ragged lists, refs got a
   few at a time and other nodes' fetches all gain alike. A band is dropped when it has been used up, and bands narrow while
   they go unused. They borrow the store's free room, or 16 MiB. If a band cannot be read, the wanted pieces are read alone.
4. **A read's small pieces on the local disk are loaded together,** with no request for each. One that fails becomes a pull.
5. **Runs bypass the kernel's cache once it could not hold them all.** Early spills always do.

The simulator's disk uses the same layout, and a test demands that its first seeds merge, load, copy and verify runs. It does
not reach the band cache, which has unit tests.

## What each step gained

All are single runs in the `quick` profile, on a machine that others kept at a load of 50 to 200. Trust the counts more than
the seconds. Most cases were shrunk, for lack of disk: `--shrink N` divides the maps, the stores and the memory. Runs
shrink with the store but their number does not, so the mean read shrinks too.

| 4,000² x 64 bytes, stores of 64 MiB | Seconds | The nodes' CPU seconds | Read calls | Files |
|---|---|---|---|---|
| Before | 32.8 | 224 | 14.3 million | 17,331 |
| Runs and bands | 28.4 | 69 | 58,000 | 296 |
| And local loads, with no request for each piece | 6.3, 6.5 | 43, 44 | 54,000 | 295 |
| And trying the last index before searching a row | 9.4 | 25 | 43,000 | 295 |

The same job took 5.1 s unspilled on a quiet machine. In `bench/counts.py spilled`, a piece costs 0.35 system calls, where the limit was 1.8.

## The layouts

The loser is ec665397, on the branch `runs-appended`. It has the same files and bands, with stripes appended as they are.
These are on the limited volume, where three times the data take 49 s with `--shrink 4` and 98 s with `--shrink 2`.

| Case | Layout | Seconds | Disk reads | Mean read, KiB | Read over data |
|---|---|---|---|---|---|
| 2 KiB, a quarter | A file for each stripe | 83 | 102,000 | 66 | 3.34 |
| | Appended | 58 | 74,000 | 42 | 1.55 |
| | **By index** | 44 | 10,000 | 187 | 0.95 |
| 2 KiB, a half | **By index** | 92, 106 | 12,500, 19,000 | 300, 248 | 0.94, 1.18 |
| Tall, a quarter | A file for each stripe, and appended | stopped at 200 | | | |
| | **By index** | 53 | 22,400 | 116 | 1.30 |

On the fast disk, the device's counts include other programs' reads. No floor was measured.

| Case | Layout | Seconds | Disk reads | Mean read, KiB | Read over data |
|---|---|---|---|---|---|
| Tall, a quarter | A file for each stripe | 25.7 | 831,000 | 9 | 3.8 |
| | Appended | 25.0 | 750,000 | 6 | 2.4 |
| | **By index** | 7.4 | 20,000 | 157 | 1.57 |
| 2 KiB, full size | **By index** | 19.7 | 22,800 | 374 | 1.06 |
| Ragged, full size | **By index** | 21.4 | 22,100 | 366 | 1.01 |
| 32 KiB, full size | **By index** | 29.5 | 16,700 | 439 | 0.91 |
| 1 MiB, a half | **By index** | 14.6 | 11,100 | 401 | 1.12 |
| Tall, a half | **By index** | 14.3 | 19,100 | 234 | 1.12 |

A quarter leaves four nodes only 1 GiB. On the limited volume 32 KiB then had ten workers killed for memory, against four
with the old code, and 1 MiB was stopped after 150 s. We did not find out why. Nothing was killed in the larger runs.

## What failed

- **Always bypassing the kernel's cache.** With 3.8 GiB spilled and 4 GiB of memory, the limited volume took 50 s for either
  shape, where the old code had taken 19 and 13 s, since most of its files never reached the disk. With rule 5 they take 19 and 8 s.
- **Searching a row for each piece** was 65% of the nodes' time, nearly all of it misses of the CPU's cache.
- **One cursor for the order of spilling** hid new backups for as long as any spill ran, which on a slow disk is always. Stripes
  then went out a few at a time. A cursor for each priority took the files of one job from 385 to 313.
- **Letting repairs narrow the bands.** A repair wants a few parts of each run, so its bands looked wasted and shrank to a
  block. Repairing 1.1 GB on the limited volume had not ended after 150 s. Whole parts are now read in the widest bands, and
  their neighbours are found in the cache.

## The price, and what is left

[Spills without copies](spills-without-copies.md) and [trimmed runs](trimmed-runs.md) have since taken up the first three.

- **Repairs read more.** That repair now reads 3.6 times what it copies and takes 46 s, against 23 s from a file for each
  stripe. Choosing all the wanted parts of one run together would bring it near the share of each run that is wanted.
- A freed part's space comes back only when half of its run is free. A read that hangs holds up all of a run's pieces.
- The core loop still runs two short loops over a read's pieces. A read of over 16 MiB, and another node's fetch, still make a
  request for each piece, since only those are paced.
- Reducers that get their refs 16 at a time start before their inputs exist, block, and are replaced by more: 70 workers on
  a node of one CPU, whose memory emptied the store. That run was stopped after three minutes, and a smaller one after
  100 s with the old code and the new alike. [Another entry](list-readers.md) has the cure.

## Measuring it again

```sh
python bench/out_of_core/run.py 2KiB tall --cloud-disk
python bench/out_of_core/run.py cached
python bench/counts.py spilled
```
