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
