# Touch fewer fresh pages: spill backups early, and keep freed pages

> [warm-store.md](warm-store.md) later changed how long freed pages are kept.

## The problem

When many main jobs run at once on separate groups of ten machines, each one-core machine makes 760 MB, receives as
much, and is busy for 15 s. A profile of one gave 35% to the network, 21% to the kernel supplying pages, and 13% to the
job's own Python. Those machines hand free memory back to their host after 2 s. Filling 1.25 GiB took them 2.8 to 4.1 s
after a rest, and 0.5 s straight after freeing as much.

Reproducing it showed a second cause that the profile had hidden. A 4 GiB machine's store spills from 1.26 GiB, and the
job needs 1.52 GiB. The oldest data was spilled first, and nine in ten of those files were stripes. So each reducer read
about 400 pieces of 2 KB from as many files, which is more than a node keeps open.

## The options

We built the three changes that are described under "The choice" (7e37d8f, 327b393, 37461af).

All figures are the median node's CPU seconds for one job, without its workers. Nodes were pinned one to a core, in the
`quick` profile, on a machine that others kept at a load of 25 to 100. Differences under 0.4 s are noise.

| Ten nodes, 2,000 x 2,000 | Seconds | Page faults, thousands |
|---|---|---|
| As it was, 4 s between jobs | 4.34, 3.97 | 338 |
| Backups first | 3.42, 3.66 | 338 |
| And pages kept, 2 s between jobs: the first job; the second | 3.26; 2.77 | 338; 9 |
| And early spills: the first job; the second | 3.33; 2.82 | 334; 26 |
| Later, every answer checked, 3 s and the check between jobs: as it was | 3.88, 4.68, 4.88 | 335 |
| The same with all three | 3.74, 3.71, 4.34 | 328, 281, 280 |

Ten nodes are too many for this machine's one disk, so their early spills fell behind and saved few faults. With four
nodes they fell from 220 to 147 thousand.

Small pages are cheap here, since they come from fragments that the host still backs. To get memory that is as costly as
on the one-core machines, we forced huge pages, which the host has always taken back:

| Five nodes, 1,414 x 1,414, costly memory, in turn | Seconds |
|---|---|
| Spills from 80% | 5.80, 4.86, 5.31 |
| **Early spills** | 4.14, 4.39, 4.38 |

Two more changes lost. The first is in 37461af, and the second has no commit.

| Tried | Result |
|---|---|
| Huge pages, when `/proc/buddyinfo` shows no fragments left | The one-core machines fill 1.25 GiB in 2.4 to 3.5 s with them, so they would save 0.5 s at best. Forced here, a first job cost 7.3 s against 3.0, and later jobs the same as before. |
| `MSG_MORE`, so that one write fills the last packet of the one before | 23.0 packets a MiB against 23.5. Not kept. |

## The choice

1. **Backups spill first.** A *backup* is the whole replica that a map leaves on its own node. It is read only after a
   failure, except for its node's own stripe.
2. **They spill early, past the kernel's cache.** From a half-full store, three at a time are written with `O_DIRECT`,
   and new copies take their pages. A write through the cache would need a fresh page for each one that it set free. The
   node's own stripe does go through the cache, since its reducers will read it. Nobody waits for these writes, so a
   slow disk only does fewer of them. Nodes that share a machine do not spill early, because they share its disk.
3. **A node keeps freed pages for 7 s, not 2,** unless memory is short. That is as long as fits in the 10 s within which
   an idle node must be small again, which now takes 5.3 to 6.4 s. A range's age is the mean age of its bytes, so a
   steady stream of small buffers does not keep a long range alive. That replaced a rule which gave everything back
   every 20 s.

There is a price. Where memory is cheap, early spills gain nothing, and with four nodes, whose own stripe is a quarter,
they cost up to 0.45 s. A node writes about 750 MB for each job instead of 300. After a failure some pieces come from
the disk: with one of six nodes killed, the job took 8.9 and 8.6 s, against 9.1 and 7.8 without early spills. None of
this has been compared on the one-core machines themselves.

### What is left

A node copies for 0.44 s, into its store and out to its reducers. A worker spends about 1.3 s beside the job's Python,
on checksums, copies and `malloc`. A hot reducer's 80 MB are touched twice in its worker. One packet in ten only
acknowledges a stripe.

## Wrong guesses

- **We suspected encryption.** TLS records already have the 16 KiB that TLS allows, and go in writes of 256 KiB.
  Encrypting and decrypting take 0.18 s of a node's job, and the copies around them 0.23 s. A record layer of our own
  could save part of the second, and [was built later](tls-records.md).
- **We suspected the starting of workers.** With a [node set](node-sets.md) of its own, a job starts one worker on each
  node, and that worker's whole life costs 0.1 s in a small job.
- **Huge pages seemed to change nothing** at first. The allocator turns them off for the whole process, and workers
  inherit that.

## Measuring it again

```sh
python bench/node_cost.py --pin                          # each node has the load of a one-core machine
python bench/node_cost.py --pin --nodes 5 --size 1414    # the same, for a slower disk
```
