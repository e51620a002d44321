# A job got its nodes killed by the kernel

## How it showed

With three nodes in control groups of 512 MiB, a map over values of 50 MiB had the kernel kill two nodes, and unrelated puts
went with them. A task with 700 MiB of inputs killed each node that it was tried on. A result or a remote put of 700 MiB
killed the nodes that received it.

Found by the independent review of a92818d.

## The cause

A node took in every push, put and fetched piece before it asked whether there was room. Its store kept its share however
little was left. The memory monitor did not see shared memory, nor a worker that was still receiving its inputs, and its
margin was a few MiB. The kernel then chose the process with the most pages, which was the node.

## The fix

- `node/memory_gauge.rs` gives out the memory that is really left. A push or a piece of 16 MiB or more, and any put of a
  remote driver, moves only under a reservation (`node/invitations.rs`, `reader/puller.rs`). A smaller push that finds no
  room is dropped and invited again.
- What can never fit is refused at once, and anything else after 10 s in which spilling has not helped. The task or `get` has
  `OutOfMemoryError`, and a result that no other node can take has `OutOfDiskError`.
- The store spills and the cache is emptied while memory is short. A large repair waits for room, and a large compaction
  goes to the disk.
- Beyond 16 MiB of arguments, a caller sends an actor only the calls that it could run at once.
- A function of over 100 MiB is not sent to a node whose whole store is smaller. Its task has `OutOfMemoryError`.
- The choice of a victim counts shared memory and the workers that are receiving inputs, and the margin is up to 64 MiB on a
  small node.
- A victim that used less than half of a full machine is retried, since whatever holds the rest may soon free it.
- Workers have the highest `oom_score_adj`, and zygotes the next. A worker that the kernel kills is treated like one that the
  node killed for its memory.

## The cost

One more round trip for each push or fetch of 16 MiB or more, and for each stored put of a remote driver. A node that
receives replicas now samples its memory once a second, as a node with tasks does. The protocol gains `OfferPush`,
`InvitePush`, `WithdrawPush`, `OfferPut`, `InvitePut`, `FetchStatus::Large`, `FetchOptions::takes_large` and
`ReadMiss::lacks_memory`.

`Template` gains `concurrency`.

## The test

`tests/faults/test_small_memory.py`, in real control groups, and the unit tests of `node/memory_gauge.rs`.
