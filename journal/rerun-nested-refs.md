# Lineage does not keep nested refs alive

## The problem

The simulator showed that a task which was run again could be given refs to objects that had been freed. The refs came
from three places: the task's own arguments, a small input that was kept for reruns after the refs inside it had been
released, and a borrower's copy of a small value whose owner had died.

## The options

Only the second option was built (f3f7fc8), and neither was measured.

| Option | Result |
|---|---|
| Keep every such object alive for as long as any lineage names it | A whole shuffle of puts would stay in memory for as long as one of its results was held. |
| **Never leave a value readable, or a task repeatable, once the refs inside it have been released** | Chosen. |

## The choice

- A piece is deleted when the refs inside it are released, and is computed again if it is needed.
- A task is not run again once its owner has dropped a ref that is nested inside its arguments.
- A borrower reads a value that has refs inside it from its owner each time, unless another process would
  [inherit](inheritance.md) the value.

The price is that a few results which a rerun might have saved now rely on their two replicas alone.

## Wrong guesses

We first took these errors for a limit of the design, and had the simulator excuse them.
[The stricter simulator](strict-simulator.md) removed that excuse.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- search 5000 --from 3000000000
```
