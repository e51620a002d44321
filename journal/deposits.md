# Payloads of any size cross between worker and node through a few pages

## The problem

An [arena](shared-memory-arena.md) held 24 MiB. Reading the path of a map of 64 MB, and of a reducer of as much, showed four costs:

1. What did not fit, and every streamed input, went through the socket, where the kernel copied each byte three times.
2. **One piece of 1 MiB put its task's whole output in a memory file,** and each stripe of 1 MiB in another on its receiver. Those
   pages are always fresh. With skewed pieces of 32 KiB, most maps have such a piece.
3. Inputs arrived in fresh buffers, and were [then copied](inputs-held-once.md) to values on other fresh pages.
4. glibc gave the values' pages back after each task.

### The roofline, derived afterwards from recorded figures

A byte is copied at least four times: into the arena, to the store, back into the arena, and to its value. At
[0.11 CPU seconds a GiB](warm-store.md), that is about 1 s for these 2.3 GB. The faults below stood for about 4.7 GiB of fresh pages
before, or 2.4 s, and for 0.8 GiB or 0.4 s after. So little is left to gain from pages for maps. The totals also have the job's own
Python and the links between nodes, which were not measured apart.

## The options

| For outputs | Outcome |
|---|---|
| A larger arena | Not built. Each worker would hold its output twice, in shared pages that are fresh for each job. |
| Workers write into the store | Not built. In a prototype, mapping the store's pages into each job's workers cost as much as the copy. |
| Steps, paced by sending a little through the socket when the arena is full | Not built. It needs no message, but the socket holds 8 MiB, so half of the bytes would take it. |
| **Steps, and a receipt when the sender has run out of room** | Chosen (733440a2). |

| For inputs | Outcome |
|---|---|
| The link's thread copies each piece to the C heap | Not built. A `bytes` would be copied once more, and two threads' heaps share no pages. |
| The task starts first, and pulls its inputs | Not built. A missing input would then fail a task that has started. |
| **Whichever Python thread is blocked copies what arrives, and leaves a ticket in its place** | Chosen (dabacd61). It serves tasks and `get` alike, and whatever drops a read drops its values. |

## The choice

A *deposit* goes ahead of its frame in steps of up to 1 MiB. A worker writes and sums its pieces straight into the steps, and its owner
gets a stand-in of the same length. The node keeps the deposit until the stand-in is dropped, so channels may retransmit as ever. A
result of several values gets a memory file only if a reader could map one of them, or one has 16 MiB.

Bulk inputs come in messages of 1 MiB, under a window of 2 MiB. The blocked thread copies `bytes` and arrays to their final memory before
it acknowledges them. Other pieces move to a private buffer, since nothing may be decoded until the whole list has been verified.
A worker's heap keeps up to 160 MiB, or a 24th of a core's share of the memory, until it has been idle for 7 s.
Where that would be under 64 MiB, glibc's own rule stays, as it does [for actors and fractional tasks](bugs/kept-heaps-got-actors-killed.md).

The second job on four one-core nodes, 2.3 GB. Three runs in turn, in the `quick` profile, on a host with a load of over 100. Each row
includes those above it, and the last rows include other work on the store.

| Maps of 64 MB | All CPU seconds | Faults of a node; of its workers, thousands |
|---|---|---|
| ce3a812a | 14.7, 13.7, 13.0 | 124 to 146; 171 to 181 |
| Deposits, and no file for copied values | 7.8, 8.3, 7.5 | 14 to 23; 29 to 34 |
| All | 8.3, 7.6, 8.1 | 21 to 30; 24 to 26 |

| Reducers of 72 MB | All CPU seconds | Faults of a node's workers, thousands |
|---|---|---|
| ce3a812a | 13.2, 13.4, 11.9 | 275 to 293 |
| Deposits in place of the socket | 13.2, 12.3, 11.7 | 267 to 292 |
| Copied on arrival | 11.5, 10.8, 10.9 | 104 to 161 |
| The heap is kept | 10.2, 8.6, 11.2 | 58 to 120 |

Maps and reducers of 4 MB cost the same as before. A reducer of 1,811 MiB grew its worker by 1,868.

What it costs: a task whose output is over 8 MiB waits for its node. A node has about 4 MiB more for each process that is reading in
bulk. Pickles and tables are still encoded whole before their first step, because the node must know the length.

## Wrong guesses

- We took the socket for the main cost of large inputs. Replacing it gained 3%, within the noise. The cost was the pages.
- We thought that steps were short enough for a node's only thread to copy. With four CPUs that thread fell behind, and an embedded
  shuffle took 5.3, 5.3 and 4.7 s against 4.1, 4.6 and 3.9. With the copies on other threads again it took 4.2, 4.2 and 5.4.
- A ticket for every piece made a task with 60,000 inputs of 500 bytes take 118 ms against 80. Pieces under 2 KiB now get none: 84, 120
  and 78 ms against 85, 63 and 79.
- A window of 4 MiB, with eight readers, put a node 2 MB over the memory that it promises. With 2 MiB it is 35 MB under.

## Measuring it again

```sh
python bench/node_cost.py --pin --nodes 4 --pause 1 --size 36 --reduces 2000 --mean-bytes 32768
python bench/node_cost.py --pin --nodes 4 --pause 1 --size 1200 --reduces 32 --mean-bytes 60000
```
