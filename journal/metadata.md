# Metadata is small, grows smoothly, and shares a budget with the data

## The problem

A stored result of 300 bytes cost each of its holders about 700 bytes that nothing counted, and that spilling did not give
back. [That killed nodes](bugs/small-results-killed-every-node.md). Counting alone would have turned the kill into an error
at 600,000 results on a machine of 1 GiB, and the job that showed it has 1.9 million.

## The options

Only the last was built. The sizes of the others are arithmetic.

| Option | Bytes for a result | Why not |
|---|---|---|
| Keep results of up to 1 KiB with their owner | none | It moves the failure to results of 1,100 bytes, and to the driver. |
| The owner packs small values into one stored record | under 10 | A checksum covers its piece's id, and locations, reruns, repairs and frees are all by record. Each would need a second kind of address. |
| Hash tables in shards | 400 to 700 | That removes the doubling, but keeps three keys of 32 bytes and the empty slots. |
| A second, compact table for spilled parts | about 80 | Every reader of the store would handle two kinds of part. |
| **One kind of part, made small, in trees whose leaves hold the low bits of each key** | **150** | Chosen. |

## The choice

- `store/attempt_map.rs` is a B+-tree with leaves of up to 128 entries and keys of 8 bytes. A first sketch filed entries by
  blocks of 256 serials, with keys of one byte. That is back at 700 bytes for a node of a large cluster, which holds one in 200 of a
  job's results, and for short generators. Leaves that split by count cost the same however the ids are spread.
- A part takes 80 bytes. What only a part in memory or a damaged part needs is boxed. A replica set is shared by its stripes.
- The tables are ordered, so reports to owners, repairs and repacking go through them with a cursor, and make no list.
- Replicas in memory and metadata share half of the machine, or the store's size if that is more. Metadata is not counted against
  the store's size itself: a store of 100 MiB on a large machine, through which a large shuffle spills, would then refuse it.
- Parts under 64 KiB are spilled up to 1 MiB at a time. A file that is less than half in use has its remaining parts loaded, and
  is deleted. Loading, unlike copying to a new file, works on a full disk.

## The measurements

Two machines with default stores, and a driver that already held 512 MiB. Single runs of the `quick` profile, on a host with a
load of 40 to 70 on 32 cores, so the times say little. No process was killed in any of them.

| Each machine | Results | Outcome | Spill files | Largest daemon, MiB |
|---|---|---|---|---|
| 1 GiB | 1.92 million of 300 bytes | right, in 45 s (d757a03a: both nodes killed at 900,000) | 1,478 | 675 |
| 320 MiB | 600,000 of 300 bytes | right, in 14 s (d757a03a: killed at 250,000, with 93,620 files) | 462 | 232 |
| 320 MiB | the same from an actor; from generators; as puts | right | 522; 462; 470 | 215; 253; 232 |
| 320 MiB | 3 million of 40 bytes, ten from each task | right | 364 | 205 |
| 320 MiB | 2 million of 300 bytes | `OutOfMemoryError` at 980,000 and 140 MiB of metadata. All that was saved could be read. | 946 | 263 |

After 49 of every 50 results had been dropped, no spill file was left within 15 s in any of the last three rows.

A 2,000² shuffle of 256-byte pieces on four nodes took the daemons 6.0 to 6.9 s of CPU, against 6.3 to 8.1 s for d757a03a, in four
alternate runs each. Wall times ranged from 1.6 to 11 s with the host's load, and show nothing.

## What the first version missed

- Tasks with 5,000 small stored inputs each killed two of four nodes of 256 MiB. They were brief, so a node was sent very many at once, and
  held a list and fetches for each. A stored input now counts for 384 bytes of a node's window.
- Repairing 400,000 small results took 120 s. The planner looked at 2,048 stripes after each copy, with its budget full. It now takes about 20 s.
- We expected trimming the heap earlier, with a third of the machine left, to lower a daemon's peak. It did not.

## What is left

The count is of live bytes, and the heap is larger: 210 MiB for about 135 MiB, during such a repair on machines of 320 MiB. There the node
killed an actor for memory in one run, and in another, before the planner's fix, the kernel killed a node. Reads and repairs of small pieces take their
memory without a reservation.

A disk that fails as a whole gives each part an entry in the inspector and in the reports of unreadable pieces, and those are not
counted. The end of a job removes all of its parts in one turn of the core loop. A result with many returns is cut into stripes however
small it is, and each stripe has its own metadata.

## Measuring it again

```sh
.venv/bin/pytest tests/faults/test_small_memory.py -k small_results
```
