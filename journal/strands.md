# A fast bulk link grows further connections

## The problem

One task served each peer's bulk link, in both directions. Two machines therefore exchanged 0.6 GB/s in all, however many cores they had.
Most of that task's time is the kernel's, under the socket's lock, so more threads on one socket would not help.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Several connections, each with a channel of its own | The core would have to know of them, and messages would lose their order. A large object is one message, so it would still use one. |
| Deal whole frames over the connections, and sort them at the far end | The same for large objects, of which the window admits one at a time. |
| **Keep the frames on one connection, and deal out only their long attachments** | Chosen. |

## The choice

An attachment of 128 KiB or more is cut into *parcels* of 512 KiB. The link's own connection, its *trunk*, and up to 15 *strands* each take the
next parcel when they have room. At the far end each decrypts straight into its part of the one buffer, and obtains that part's pages.
A frame waits for its parcels, and later frames wait behind it, so the core sees the link that it always saw.

- A link doubles its connections whenever it sends 32 MiB for each within half a second. It has at most one for every two CPUs of the smaller node.
  So a node of under four CPUs has none, and nor has a slow path, or a node whose traffic is spread over many peers.
- Strands take no parcels from 2 s after the link was last that fast, since they would crowd out the main connection.
- A strand that breaks ends its link, and the channel sends again what was lost. Idle strands stay open: closing one could lose a parcel in silence.
- The link is judged by the best connection that has anything left to deliver. Samples from all of them would have counted a stall many times.
- A node has a bulk thread for every two CPUs, and a main thread for every four. Neither stops at eight any more.

Two nodes of 16 cores, over veth with an MTU of 1,500, in the `quick` profile on a quiet machine. Each build had three clusters in turn, and each cluster two runs.
The new build also has [its own records](tls-records.md), which save a fifth of the bulk threads' time with pieces and nothing clear with objects.

| Seconds | b26e5de2 | Now | The medians' ratio |
|---|---|---|---|
| 11.8 GB in pieces of 32 KiB | 28.0, 18.5, 18.7, 18.8, 18.0, 18.1 | 5.2, 4.9, 4.3, 4.1, 4.0, 3.7 | 4.4 |
| 48 objects of 128 MiB | 41.1, 15.5, 14.7, 14.8, 14.2, 14.8 | 3.5, 3.6, 3.1, 3.2, 3.0, 3.0 | 4.8 |

## What is left

That is 2.8 and 2.1 GB/s for the pair. Nothing larger than 16 cores was measured, and a channel's window of 16 MiB will be the next limit.
Half of the bulk threads' time for large objects goes on fresh pages of memory files. Reusing those would not have helped this job, which keeps all that it makes.

## Measuring it again

```sh
python bench/links/machines.py --cpus 16 --store 30GiB --warm 14GiB --pause 3 'transfers.py pieces 600 600 32768' 'transfers.py objects 48 128'
```
