# Trimmed runs, early release and several disks, under faults

A tester who wrote none of this code read it, and ran these on real processes at `c794b593` and after, on a busy machine. Every value was compared. No run gave a wrong answer,
and no piece that had a ref was punched out.

## What broke

- [Packing the highest index overflowed](../bugs/packing-the-highest-index-overflowed.md). After the fix, 9.9 million fuzzed segments passed.
- [The first trims freed nothing without holes](../bugs/first-trims-freed-nothing-without-holes.md).
- [One dead disk of several went unnoticed](../bugs/one-dead-disk-of-several-went-unnoticed.md). For a disk that hangs, this is still open.
- [One hung disk of several held results up](../bugs/one-hung-disk-of-several-held-results-up.md).

## What early release costs

A shuffle of 32 x 32 had its maps' results on two nodes of five. Nodes were killed when 29 reducers had finished, and the disks had gone from 104 MiB to 14.

| Maps | Killed | Maps run again | Outcome |
|---|---|---|---|
| Deterministic, nondeterministic, or with no retries | One holder of the maps' results | 0 | Right |
| Deterministic, with plain or streamed readers | The three other nodes | All | Right |
| With no retries, so that nothing was released | The three other nodes | 0 | Right |
| Nondeterministic | The three other nodes | All | The 11 results with both copies there are lost, with a final error. The rest are right. |

The last row is within the promises, and would happen anyway once the stage had ended. Early release makes it possible while the stage still runs.

## What held

| Tried | Result |
|---|---|
| A minute of ragged results that cannot be rerun, freed by column and at random, beside readers, borrowers and eight drains, with two folders a node | Right, with no copy counted as corrupt. The disks ended empty. |
| The same on `ramfs`, which has no holes and no direct I/O | The same |
| One of two disks full, or its folder deleted | New objects went to the other disk, and old ones were read. |
| A lone job with a store of 8 MiB and a limit of 100 | It keeps 101 objects of 1 MiB, against 106 before the shares. One of 99 MiB still fits. |
| Filling nine tenths of that and freeing it, ten times, with puts and with tasks | Never refused |

A large `put` that directly follows a refusal and the freeing of everything can be refused again. It was before these changes too.

## The tests that were changed

| Change | Verdict |
|---|---|
| The simulator also inspects when a task is sent an input that was never seen saved. | As strict. It only reads the owners' and stores' real state more often, and no rule changed. |
| A spilled part loses its freed pieces with no I/O, where it was compacted file by file. | Rightly replaced |
| Readers leave exactly one band of each run, where they left none. | Rightly replaced. The bound on memory is still checked at each step. |
| The known issue of a full disk became a test, with `--spill-limit` for a mounted disk. | Rightly replaced. The store is given the same error by both. |
