# Memory for payloads

The main job lands 8 to 16 GB in buffers of 125 KB (stripes) and 4 MB (segments), and an idle node may keep 15 MiB.
Copying into memory that is already there runs at 6 to 7 GiB/s on one core. Copying into fresh memory runs at 0.4 to
3, so the first touch of each page, not the copy, is the cost of storing anything.

All numbers are from a 32-core Firecracker guest (Linux 6.18, huge pages on request only) that others were using, with
load averages of 1 to 15. Each is a single run unless it is a range. Differences under a third are noise.
`cargo run --release -p treadle-net --example measure` repeats the first table, but for the row that was dropped.

## Private buffers

GiB/s to fill, keep and free a GiB on each thread: after 10 s of rest, and again at once.

| | 125 KB, 1 thread | 4 MiB, 1 thread | 125 KB, 8 threads | 4 MiB, 8 threads |
|---|---|---|---|---|
| `malloc` | 1.7, 1.7 | 1.7, 1.7 | 7.2, 7.5 | 7.5, 8.0 |
| A memory file for each | | 1.3, 1.1 | | 1.4, 2.0 (another run: 3.6, 3.9) |
| A pool of huge pages | 0.45, 6.3 | 0.40, 7.1 | 2.3, 29 | 2.6, 37 |
| **A pool of small pages, populated a buffer at a time** | 2.7, 7.0 | 2.3, 6.2 | 3.9, 27 | 12.6, 36 |

**The wrong guess was huge pages.** We built that pool first, sure that one fault for 2 MiB would beat 512. Cold, it was
three times slower than `malloc`. This guest reports free blocks of 2 MiB to its host, which takes them back, so a
fresh huge page has to be faulted in again by the host. Small pages come first from fragments too small to have been
reported. A small C program that touches one GiB after another shows both sides:

| GiB/s, one thread | The host still backs the memory | It does not |
|---|---|---|
| Small pages, a fault for each | 1.8-2.2 (the first 8 GiB) | 0.33-0.44 (the next 8) |
| Small pages, `MADV_POPULATE_WRITE` | 2.4-3.2 | not measured |
| Huge pages | 6.0-6.2 (just freed) | 0.46-0.51 |

Sixteen processes that touch a GiB each, twice over: 0.9 and 2.1 s with populated small pages, 1.0 and 1.1 s with
faults, 2.7 and 4.2 s with huge pages.

So huge pages would save about 0.15 core-seconds a GiB where memory is always backed, and here they cost up to 1.9. We
chose small pages. That also made the pool simpler: a huge page stays whole for the sake of any live part of it, and the
kernel refills holes to make new ones, and both had needed code to prevent. On bare metal the choice should be measured
again.

The pool lends a freed range again for two seconds, which is what makes a worker's second task, or a job that follows
another, several times cheaper. Then the pages go back to the kernel, from a thread that exists only until they have.

A node now keeps them for seven seconds: see [fresh-pages.md](fresh-pages.md).

No allocator helps with memory that the host has taken back. There the only remedy is to touch less of it.

## Shared buffers

A value of 1 MiB or more goes in a memory file, so that readers map it instead of copying it. GiB/s to fill 256 MiB,
three runs each:

| Threads | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| `pwrite` | 2.4-2.6 | 1.8-2.6 | 1.8-2.3 | 1.6-2.2 | 1.5-1.7 |
| **A mapping** | 1.3-1.4 | 2.4-2.5 | 2.9-4.4 | 2.7-3.4 | 3.9-4.3 |
| A mapping, populated first | 1.7 | 2.8-2.9 | 2.6-3.6 | 2.6-3.5 | 2.7-3.6 |

`pwrite` is the fastest on one thread and gains nothing from more. We write through a mapping: populated first when
one thread fills it, and on up to eight threads otherwise, each summing a block while it is in its cache. With checksums
that gave 2.3-3.6 GiB/s in two sets of five, and 1.9-2.4 in a third. Unmapping and closing such a file takes about 25 ms, so
a view of 16 MiB or more is dropped on a thread of its own.

## Links

With both ends on one thread, a TLS handshake and the proofs of the key take 0.24-0.30 ms. A process's first took 47 ms
while AWS-LC gathered CPU jitter for its seed, and 11-21 ms with that turned off in `.cargo/config.toml`.
