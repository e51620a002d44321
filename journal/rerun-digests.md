# Accept a recomputed result only if its digest matches

## The problem

When every replica of a result is lost, the owner can run its task again from its lineage. But a task may be
nondeterministic, and someone may already have read the first result. If two reducers read pieces from different runs of
a map that partitions at random, rows are lost or counted twice, with no error. Treadle promises that all readers agree.

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| Assume that tasks are deterministic, as Ray does | Readers can disagree silently. |
| Never recompute, and rely on the two replicas | Two failures would lose what could have been made again. |
| Accept the new result, and recompute everything that read the old one | A value that a program has already got cannot be taken back. |
| **Keep a digest of the first result, and compare the rerun with it** | Chosen. |

## The choice

An owner accepts exactly one attempt of each task: the first whose result arrives. It drops the others, and readers ask
for that attempt by number. That alone makes retries and speculative execution safe, with no consensus.

The owner also keeps a 64-bit digest of the accepted result. The digest is folded from the
[checksums](reader-checksums.md) that the pieces already have, so it needs no further pass over the bytes. A rerun is
accepted only if its digest is the same. Otherwise it is discarded, and waiters get `ObjectLostError`. Actors' calls and
tasks with `max_retries=0` are never run again for this purpose.

In [the simulator](simulator.md), a planted bug that skipped the comparison made readers disagree in 58 of 2,000 seeds.

The cost is that equal values are not enough, because the bytes must be equal. So every encoding must leave out whatever
is not part of the value.

## Wrong guesses

- We took libraries' own pickles to be repeatable. Those of pandas, pyarrow and Polars are not, which is one reason that
  [tables have an encoding of their own](tables.md).
- We treated a rerun that met its task's `timeout` as a failure, so one slow moment lost the object for good. Since
  65b6fb9 such a rerun starts again with twice the time.

## Measuring it again

```sh
pytest -k "computed_again"
```
